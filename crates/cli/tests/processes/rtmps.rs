//! Real ffmpeg publishes over RTMPS, and verifies the origin's certificate.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::thread::{self, JoinHandle};

use crate::certificates::openssl;
use crate::ingest::{go_live, listening};
use crate::rig::*;

const KEY: &str = "the-stream-key";
const FLAGS: &str = "--input rtmps://127.0.0.1:0 --input-key the-stream-key \
    --advertise localhost --tls-cert crt --tls-key key";

/// Gives the origin a new certificate for `localhost`, which `authority` alone vouches for.
fn issue(rig: &Rig, authority: &str) {
    let names = "-subj /CN=localhost -addext subjectAltName=DNS:localhost";
    openssl(rig, &format!("req -x509 -newkey rsa:2048 -nodes {names} -keyout key -out crt"));
    fs::copy(rig.path("crt"), rig.path(authority)).unwrap();
}

/// Sends `footage` once, as the guide says to.
fn publisher(rig: &Rig, footage: &Footage, authority: &str, url: &str) -> Command {
    let (tape, authority) = (footage.path.display(), rig.path(authority));
    let (verify, url) =
        (format!("-tls_verify 1 -ca_file {}", authority.display()), url.replace("KEY", KEY));
    ffmpeg(&format!("-re -i {tape} -c copy -f flv {verify} {url}"))
}

fn aired(rig: &Rig) -> Vec<String> {
    let [saved, sent] = crate::ingest::pictures_of_both_exports(rig);
    assert!(saved == sent, "{} pictures were saved, and {} sent", saved.len(), sent.len());
    sent
}

/// Stands in the path of one encoder to `url`, and flips a bit of the byte at `offset`. Returns the
/// address to publish to, and all that the encoder sent.
fn faulty_path(url: &str, offset: usize) -> (String, JoinHandle<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let origin = url.split('/').nth(2).unwrap().to_owned();
    let url = url.replace(&origin, &format!("localhost:{}", listener.local_addr().unwrap().port()));
    let path = thread::spawn(move || {
        let (mut encoder, _) = listener.accept().unwrap();
        let mut origin = TcpStream::connect(origin).unwrap();
        let (mut replies, mut back) = (origin.try_clone().unwrap(), encoder.try_clone().unwrap());
        thread::spawn(move || {
            let _ = io::copy(&mut replies, &mut back);
            back.shutdown(Shutdown::Both)
        });
        let (mut sent, mut buffer) = (Vec::new(), [0; 1_500]);
        while let Ok(len @ 1..) = encoder.read(&mut buffer) {
            if (sent.len()..sent.len() + len).contains(&offset) {
                buffer[offset - sent.len()] ^= 1;
            }
            sent.extend_from_slice(&buffer[..len]);
            let Ok(()) = origin.write_all(&buffer[..len]) else { break };
        }
        sent
    });
    (url, path)
}

#[test]
fn rtmps_brings_every_picture_before_and_after_a_renewal() {
    let rig = Rig::new();
    issue(&rig, "first");
    let takes = [1, 2].map(|take| Footage::shoot(&rig, take));
    let (origin, url) = listening(&rig, FLAGS);
    let mut encoder = go_live(&origin, || publisher(&rig, &takes[0], "first", &url));
    issue(&rig, "second");
    origin.wait_to_say("renewed TLS certificate");
    encoder.succeeds();
    origin.wait_to_say("The encoder has gone");
    Process::spawn(&mut publisher(&rig, &takes[1], "second", &url)).succeeds();
    wait_until("both have gone", || origin.said().matches("The encoder has gone").count() == 2);
    origin.wait_to_say("over RTMPS");
    let all = takes.map(|it| it.pictures).concat();
    wait_until("every picture is recorded", || {
        let _ = fs::remove_file(rig.path("aired.ts"));
        crate::ingest::pictures_of_both_exports(&rig).iter().all(|pictures| *pictures == all)
    });
}

#[test]
fn rtmps_takes_no_wrong_key_and_no_plain_rtmp_and_the_encoder_takes_no_wrong_certificate() {
    let rig = Rig::new();
    issue(&rig, "another");
    issue(&rig, "ours");
    let ((origin, url), footage) = (listening(&rig, FLAGS), Footage::shoot(&rig, 1));
    let fails = |authority, url: &str| {
        let mut encoder = Process::spawn(&mut publisher(&rig, &footage, authority, url));
        assert!(!encoder.exit().success());
        encoder.said()
    };
    fails("ours", &url.replace("KEY", "not-the-stream-key"));
    origin.wait_to_say("its stream key is wrong");
    assert!(fails("another", &url).contains("certificate"));
    // Refusals are reported only so often.
    wait_until("plain RTMP is told what to use", || {
        fails("ours", &url.replace("rtmps:", "rtmp:"));
        origin.said().contains("it does not speak TLS; publish to rtmps://")
    });
    assert!(!origin.said().contains("connected") && rig.logged().is_empty());
}

#[test]
fn rtmps_hides_the_key_and_publishes_nothing_from_an_altered_byte_on() {
    let footage_rig = Rig::new();
    let footage = Footage::shoot(&footage_rig, 1);
    let size = footage.path.metadata().unwrap().len() as usize;
    // In RTMP's handshake, which nothing but TLS checks, and halfway through the video.
    for (offset, has_begun) in [(1_500, false), (size / 2, true)] {
        let rig = Rig::new();
        issue(&rig, "ours");
        let (mut origin, url) = listening(&rig, &format!("{FLAGS} --end-after 0"));
        let (url, path) = faulty_path(&url, offset);
        Process::spawn(&mut publisher(&rig, &footage, "ours", &url)).exit();
        origin.wait_to_say("was altered on its way");
        assert!(!path.join().unwrap().windows(KEY.len()).any(|it| it == KEY.as_bytes()));
        if has_begun {
            origin.succeeds();
            let aired = aired(&rig);
            assert!((20..60).contains(&aired.len()) && footage.pictures.starts_with(&aired));
        } else {
            assert!(!origin.said().contains("connected") && rig.logged().is_empty());
        }
    }
}
