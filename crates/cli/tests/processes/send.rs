//! `swarmcast send`, between real ffmpeg and real origins.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::thread;

use rustix::process::Signal;
use serde_json::Value;

use crate::certificates::openssl;
use crate::ingest::{listening, pictures_of_both_exports};
use crate::rig::*;
use crate::serve::{TOKEN, text};

const KEY: &str = "the-stream-key";

/// An origin that ends with its encoder, and the address that has its key.
fn origin(rig: &Rig, scheme: &str, flags: &str) -> (Process, String) {
    let flags = format!("--input {scheme}://127.0.0.1:0 --input-key {KEY} --end-after 0 {flags}");
    let (origin, url) = listening(rig, &flags);
    (origin, url.replace("KEY", KEY))
}

/// It reads a pipe from ffmpeg, which plays `footage` so many `times` in this `format`.
fn piped(rig: &Rig, footage: &Footage, times: u32, format: &str, flags: &str) -> [Process; 2] {
    let (tape, loops) = (footage.path.display(), times - 1);
    let mut encoder = ffmpeg(&format!("-re -stream_loop {loops} -i {tape} -c copy -f {format} -"));
    let mut encoder = Process::spawn(encoder.stdout(Stdio::piped()));
    let mut send = rig.command(&format!("send --input - {flags}"));
    [Process::spawn(send.stdin(encoder.child.stdout.take().unwrap())), encoder]
}

/// Where the encoder is to publish.
fn address_of(send: &Process) -> String {
    send.wait_to_say("with any stream key");
    format!("{}/live", send.said().split("Publish to ").nth(1).unwrap().split(' ').next().unwrap())
}

#[track_caller]
fn assert_has_each_picture_once(rig: &Rig, footage: &Footage, times: usize) {
    let expected = vec![footage.pictures.clone(); times].concat();
    for pictures in pictures_of_both_exports(rig) {
        assert!(pictures == expected, "{} pictures of {}", pictures.len(), expected.len());
    }
}

/// Stands in the path to `url`, and breaks each connection once it has carried so many `bytes`.
/// What it had taken beyond them is lost.
fn breaking_path(url: &str, bytes: u64) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let origin = url.split('/').nth(2).unwrap().to_owned();
    let url = url.replace(&origin, &listener.local_addr().unwrap().to_string());
    thread::spawn(move || {
        for near in listener.incoming().take(100) {
            let (near, Ok(mut far)) = (near.unwrap(), TcpStream::connect(&origin)) else { return };
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || {
                (io::copy(&mut replies, &mut back), back.shutdown(Shutdown::Both))
            });
            let _ = io::copy(&mut (&near).take(bytes), &mut far);
            let _ = (near.shutdown(Shutdown::Both), far.shutdown(Shutdown::Both));
        }
    });
    url
}

#[test]
fn a_link_that_keeps_breaking_loses_no_picture_in_any_container() {
    let footage_rig = Rig::new();
    let footage = Footage::shoot(&footage_rig, 1);
    let mp4 = "mp4 -movflags frag_keyframe+empty_moov+default_base_moof -frag_duration 100000";
    for format in ["flv", "mpegts", mp4] {
        let rig = Rig::new();
        let (mut origin, url) = origin(&rig, "rtmp", "");
        let flags = format!("--to {}", breaking_path(&url, 150_000));
        let [mut send, _encoder] = piped(&rig, &footage, 1, format, &flags);
        send.succeeds();
        origin.succeeds();
        assert!(send.said().matches("Sending to").count() >= 3, "{format}");
        assert_eq!(origin.said().matches("An encoder connected").count(), 1, "{format}");
        assert_has_each_picture_once(&rig, &footage, 1);
    }
}

#[test]
fn an_origin_that_stands_still_holds_up_nothing_and_is_then_sent_all_that_it_lacks() {
    let (_turn, rigs) = (take_turn(), [Rig::new(), Rig::new()]);
    let footage = Footage::shoot(&rigs[0], 1);
    let [(mut prompt, first), (mut paused, second)] =
        rigs.each_ref().map(|it| origin(it, "rtmp", ""));
    let send =
        rigs[0].spawn(&format!("send --input rtmp://127.0.0.1:0 --to {second} --to {first}"));
    let (tape, url) = (footage.path.display(), address_of(&send));
    let mut encoder =
        Process::spawn(&mut ffmpeg(&format!("-re -stream_loop 1 -i {tape} -c copy -f flv {url}")));
    paused.wait_to_say("An encoder connected");
    paused.signal(Signal::STOP);
    encoder.succeeds();
    prompt.succeeds();
    assert_has_each_picture_once(&rigs[0], &footage, 2);
    paused.signal(Signal::CONT);
    paused.succeeds();
    assert_has_each_picture_once(&rigs[1], &footage, 2);
    assert!(!send.said().contains(KEY));
}

#[test]
fn it_verifies_the_origins_certificate() {
    let rig = Rig::new();
    let names = "-subj /CN=localhost -addext subjectAltName=DNS:localhost \
        -addext basicConstraints=CA:FALSE";
    openssl(&rig, &format!("req -x509 -newkey rsa:2048 -nodes {names} -keyout key -out crt"));
    let (mut origin, url) =
        origin(&rig, "rtmps", "--advertise localhost --tls-cert crt --tls-key key");
    let command = format!("send --input rtmp://127.0.0.1:0 --to {}", url.replace(KEY, ""));
    let send = |authorities: &str| {
        let mut command = rig.command(&command);
        Process::spawn(command.env("SWARMCAST_INPUT_KEY", KEY).env("SSL_CERT_FILE", authorities))
    };
    send("none").fails_with("its certificate is not to be trusted");
    let (mut send, footage) = (send("crt"), Footage::shoot(&rig, 1));
    let (tape, url) = (footage.path.display(), address_of(&send));
    Process::spawn(&mut ffmpeg(&format!("-re -i {tape} -c copy -f flv {url}"))).succeeds();
    origin.succeeds();
    assert_has_each_picture_once(&rig, &footage, 1);
    send.signal(Signal::INT);
    send.succeeds();
}

#[test]
fn a_match_of_serve_goes_on_from_the_next_generation_after_a_restart() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (listen, input) = (own_address(), own_address());
    let start = || {
        let flags = format!("--cap 40Mbit --api-token {TOKEN} --input rtmp://{input}");
        let server = rig.spawn(&format!("serve --data data --listen {listen} {flags}"));
        server.wait_to_say("Ready.");
        server
    };
    let (mut server, footage) = (start(), Footage::shoot(&rig, 1));
    wait_until("it has an API", || rig.path("data/api-address").exists());
    let derby: Value =
        serde_json::from_slice(&rig.output_of("stream add derby --data data --json")).unwrap();
    let (link, flags) = (text(&derby["link"]), format!("--to {}", text(&derby["publish"]["main"])));
    let _processes = piped(&rig, &footage, 100, "flv", &flags);
    let viewers = [Viewer::recording(link, "")];
    watch_on(&viewers, 30);
    server.signal(Signal::KILL);
    server.exit();
    let _server = start();
    watch_on(&viewers, 40);
    assert!(!viewers[0].has_reported("skipped"));
    let played = viewers[0].played();
    let numbers = Vec::from_iter(played.iter().map(|it| it.generation.rsplit_once('-').unwrap()));
    assert_ne!(numbers[0].0, numbers[numbers.len() - 1].0, "it is a new term");
    assert!(numbers.is_sorted_by(|a, b| a.1 < b.1), "it is the same epoch: {numbers:?}");
    let hashes = BTreeSet::from_iter(played.iter().map(|it| &it.hash));
    assert_eq!(hashes.len(), played.len());
}

#[test]
fn a_bad_address_key_or_input_is_an_error_that_does_not_show_the_key() {
    let rig = Rig::new();
    let (origin, url) = origin(&rig, "rtmp", "");
    let taken = url.split("/live").next().unwrap();
    fs::write(rig.path("text"), "no video ".repeat(100_000)).unwrap();
    for (flags, remedy) in [
        (format!("--to {url}x"), "refuses the stream key"),
        (format!("--to {}", url.replace("rtmp:", "srt:")), "only rtmps:// and rtmp://"),
        (format!("--to {}", url.replace("rtmp://", "")), "write --to as"),
        (format!("--to {taken}/live"), "the stream key is missing"),
        (format!("--to {url} --to {url}"), "the same origin"),
        (format!("--to {url} --input {taken}"), "cannot listen"),
        (format!("--to {url} --input rtmp://0.0.0.0:0"), "--encoder-key"),
        (format!("--to {url}"), "not MPEG-TS"),
    ] {
        let input = if flags.contains("--input") { "" } else { "--input -" };
        let mut send = rig.command(&format!("send {flags} {input}"));
        let mut send = Process::spawn(send.stdin(fs::File::open(rig.path("text")).unwrap()));
        send.fails_with(remedy);
        assert!(!send.said().contains(KEY), "{flags}");
    }
    assert!(!origin.said().contains("connected"));
}

#[test]
fn an_origins_reason_for_refusing_reaches_the_encoder() {
    let rig = Rig::new();
    let (_origin, url) = listening(&rig, &format!("--input rtmp://127.0.0.1:0 --input-key {KEY}"));
    let send =
        rig.spawn(&format!("send --input rtmp://127.0.0.1:0 --to {}", url.replace("KEY", KEY)));
    let sources = "-re -f lavfi -i testsrc2=size=160x90 -f lavfi -i sine=r=8000 -t 600";
    let codecs = "-c:v libx264 -preset ultrafast -g 25 -c:a pcm_mulaw";
    let mut encoder = ffmpeg(&format!("{sources} {codecs} -f flv {}", address_of(&send)));
    assert!(!Process::spawn(&mut encoder).exit().success());
    send.wait_to_say("no origin takes the stream");
    assert!(send.said().contains("AAC"));
}

#[test]
fn the_encoder_of_a_match_that_has_been_ended_is_told_so_even_after_a_restart() {
    let (rig, flags) = (Rig::new(), format!("--cap 40Mbit --api-token {TOKEN}"));
    let input =
        format!("rtmp://{}", TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap());
    let start = || {
        let server =
            rig.spawn(&format!("serve --data data --listen 127.0.0.1:0 {flags} --input {input}"));
        server.wait_to_say("Ready.");
        server
    };
    let mut server = start();
    wait_until("it has an API", || rig.path("data/api-address").exists());
    let derby: Value =
        serde_json::from_slice(&rig.output_of("stream add derby --data data --json")).unwrap();
    rig.output_of("stream end derby --data data");
    let is_told = || {
        let to = text(&derby["publish"]["main"]);
        let mut send = rig.command(&format!("send --input - --to {to}"));
        let mut send = Process::spawn(send.stdin(Stdio::null()));
        !send.exit().success() && send.said().contains("its match has been ended")
    };
    wait_until("it is told", is_told);
    server.signal(Signal::KILL);
    server.exit();
    let _server = start();
    wait_until("it is told again", is_told);
}

#[test]
fn a_server_that_does_not_know_its_keys_yet_is_called_again() {
    let (rig, flags) = (Rig::new(), format!("--cap 40Mbit --api-token {TOKEN}"));
    // A standby knows no match until its partner has answered, which this one never does.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let partner = silent.local_addr().unwrap();
    let input = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _server = rig.spawn(&format!(
        "serve --data data --listen 127.0.0.1:0 --standby-for {partner} {flags} --input rtmp://{input}"
    ));
    wait_until("it has an API", || rig.path("data/api-address").exists());
    let send =
        rig.spawn(&format!("send --input rtmp://127.0.0.1:0 --to rtmp://{input}/live/{KEY}"));
    let sources =
        "-re -f lavfi -i testsrc2=size=160x90 -t 600 -c:v libx264 -preset ultrafast -g 25";
    let _encoder = Process::spawn(&mut ffmpeg(&format!("{sources} -f flv {}", address_of(&send))));
    send.wait_to_say("again: it refuses the stream: the server is starting");
}
