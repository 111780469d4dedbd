//! Real ffmpeg publishes in each way that the origin offers, and plays what a viewer serves.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use swarmcast_node::clock;
use swarmcast_proto::Rate;
use swarmcast_server::{Ingest, IngestTimestamper, Input, Renditions, Rung};

use crate::rig::*;

const ORIGIN: &str = "origin --data data --listen 127.0.0.1:0 --cap 12Mbit";

/// An origin that listens for an encoder, and the URL that it gives out, with `KEY` in it.
pub fn listening(rig: &Rig, flags: &str) -> (Process, String) {
    let origin = rig.spawn(&format!("{ORIGIN} {flags}"));
    origin.wait_to_say("Watch with");
    let said = origin.said();
    let url = said.split("Publish to ").nth(1).unwrap().split(' ').next().unwrap();
    (origin, url.to_owned())
}

fn stored_key(rig: &Rig) -> String {
    fs::read_to_string(rig.path("data/input-key")).unwrap().trim().to_owned()
}

/// Publishes, and as OBS does, tries again until the origin has taken it.
pub fn go_live(origin: &Process, publisher: impl Fn() -> Command) -> Process {
    let arrivals = || origin.said().matches("An encoder connected").count();
    let (before, mut encoder) = (arrivals(), Process::spawn(&mut publisher()));
    wait_until("the encoder has connected", || {
        if encoder.child.try_wait().unwrap().is_some() {
            encoder = Process::spawn(&mut publisher());
        }
        arrivals() > before
    });
    encoder
}

fn assert_refused(rig: &Rig, origin: &Process, url: &str) {
    assert!(!Process::spawn(&mut Footage::shoot(rig, 9).publisher(url)).exit().success());
    origin.wait_to_say("Refused an encoder");
    assert!(!origin.said().contains("connected") && rig.logged().is_empty());
}

/// One encoder is killed and another takes over, while the same players stay on both outputs.
fn assert_players_outlast_the_encoder(rig: &Rig, origin: &Process, url: &str) {
    let (takes, viewers) = ([1, 2].map(|take| Footage::shoot(rig, take)), rig.viewers(3));
    let mut encoder = go_live(origin, || takes[0].publisher(url));
    watch_on(&viewers, 5);
    let stream = viewers[0].url();
    let screens = [&stream, &stream.replace(".ts", ".m3u8")].map(|url| Screen::playing(url));
    screens.iter().for_each(|screen| screen.wait_to_show(&takes[0]));

    drop(encoder);
    encoder = go_live(origin, || takes[1].publisher(url));
    screens.iter().for_each(|screen| screen.wait_to_show(&takes[1]));
    watch_on(&viewers, 5);
    assert!(viewers.iter().all(|viewer| !viewer.has_reported("skipped")));
    drop(encoder);
}

#[test]
fn srt_takes_only_its_passphrase_and_players_outlast_the_encoder() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input srt://127.0.0.1:0");
    assert_refused(&rig, &origin, &url.replace("KEY", "not-the-passphrase"));
    assert_refused(&rig, &origin, &url.replace("passphrase=KEY&", ""));
    assert_players_outlast_the_encoder(&rig, &origin, &url.replace("KEY", &stored_key(&rig)));

    assert!(!origin.said().contains(&stored_key(&rig)));
    assert_eq!(rig.path("data/input-key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn an_srt_encoder_is_not_dropped_for_a_pause_or_for_a_stranger() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input srt://127.0.0.1:0 --input-key the-passphrase");
    let (footage, viewers) = (Footage::shoot(&rig, 1), rig.viewers(1));
    let encoder = go_live(&origin, || footage.publisher(&url.replace("KEY", "the-passphrase")));
    encoder.signal(Signal::STOP);
    thread::sleep(Duration::from_millis(1_500));
    encoder.signal(Signal::CONT);
    Process::spawn(&mut footage.publisher(&url.replace("KEY", "not-the-passphrase"))).exit();
    watch_on(&viewers, 20);
    assert!(!origin.said().contains("The encoder has gone"));
}

#[test]
fn rtmp_takes_only_its_stream_key_and_players_outlast_the_encoder() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let config = "[origin]\ninput = 'rtmp://127.0.0.1:0'\ninput-key = 'the-stream-key'";
    fs::write(rig.path("match.toml"), config).unwrap();
    let (origin, url) = listening(&rig, "--config match.toml");
    assert_refused(&rig, &origin, &url.replace("KEY", "the-stream-ke"));
    assert_players_outlast_the_encoder(&rig, &origin, &url.replace("KEY", "the-stream-key"));
}

#[test]
fn an_rtmp_encoder_is_not_dropped_for_the_origins_own_pause() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input rtmp://127.0.0.1:0 --input-key the-stream-key");
    let (footage, viewers) = (Footage::shoot(&rig, 1), rig.viewers(1));
    let _encoder = go_live(&origin, || footage.publisher(&url.replace("KEY", "the-stream-key")));
    watch_on(&viewers, 5);
    origin.signal(Signal::STOP);
    thread::sleep(Duration::from_secs(11));
    origin.signal(Signal::CONT);
    watch_on(&viewers, 20);
    assert!(!origin.said().contains("The encoder has gone"));
}

/// Two origins compare these, and their two ladders would make different pictures.
#[test]
fn a_ladder_names_its_keyframes_by_the_encoders_own_pictures() {
    let (_turn, clip) = (take_turn(), clip(3));
    let first_keyframe = |renditions| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let mut builder = Ingest::builder(renditions, Waker::noop().clone()).unwrap();
        builder.read(OwnedFd::from(reader).into(), IngestTimestamper::since(clock::now()));
        let (mut ingest, clip) = (builder.build(), clip.clone());
        thread::spawn(move || writer.write_all(&clip));
        let mut found = None;
        loop {
            match ingest.poll().unwrap() {
                Some(Input::Media(part)) => found = found.or(ingest.source_keyframe(&part)),
                Some(Input::End) => return found.expect("it has keyframes").1,
                None => thread::sleep(Duration::from_millis(1)),
            }
        }
    };
    let ladder = Renditions::Ladder(vec![Rung::at(Rate::kbps(300))]);
    assert!(first_keyframe(ladder) == first_keyframe(Renditions::Tracks));
}

#[test]
fn udp_is_taken_and_players_outlast_the_encoder() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input udp://127.0.0.1:0");
    assert_players_outlast_the_encoder(&rig, &origin, &url);
}

#[test]
fn udp_is_taken_only_from_the_addresses_that_are_named() {
    let rig = Rig::new();
    let (origin, url) = listening(&rig, "--input udp://127.0.0.1:0 --input-from 192.0.2.1");
    let footage = Footage::shoot(&rig, 1);
    let _stranger = Process::spawn(&mut footage.publisher(&url));
    origin.wait_to_say("it is not in --input-from");
    assert!(!origin.said().contains("connected"));

    let rig = Rig::new();
    let (origin, url) = listening(&rig, "--input udp://127.0.0.1:0 --input-from 127.0.0.1");
    go_live(&origin, || footage.publisher(&url));
}

/// Forwards datagrams between one caller and `server`, and loses every 20th of the caller's.
fn lossy_relay(server: SocketAddr) -> SocketAddr {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let address = socket.local_addr().unwrap();
    thread::spawn(move || {
        let (mut buffer, mut caller, mut count) = ([0; 1_500], server, 0);
        while let Ok((len, from)) = socket.recv_from(&mut buffer) {
            if from == server {
                let _ = socket.send_to(&buffer[..len], caller);
                continue;
            }
            (caller, count) = (from, count + 1);
            if count % 20 != 0 {
                let _ = socket.send_to(&buffer[..len], server);
            }
        }
    });
    address
}

#[test]
fn srt_needs_no_ffmpeg_and_loses_no_picture_to_lost_packets_or_a_change_of_key() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    let flags = "--input srt://127.0.0.1:0 --input-key the-passphrase --end-after 0";
    let mut origin = Process::spawn(rig.command(&format!("{ORIGIN} {flags}")).env("PATH", ""));
    let url = crate::containers::publishing_urls(&origin).remove(0);
    let relay = lossy_relay(url.split(['/', '?']).nth(2).unwrap().parse().unwrap());
    // The key changes halfway through the footage. That is sent twice, since a loss shows only by what follows.
    let options =
        "passphrase=the-passphrase&latency=3000000&pbkeylen=32&kmrefreshrate=200&kmpreannounce=90";
    let tape = footage.path.display();
    let publisher =
        format!("-re -stream_loop 1 -i {tape} -c copy -f mpegts srt://{relay}?{options}");
    Process::spawn(&mut ffmpeg(&publisher)).succeeds();
    origin.succeeds();

    assert!(pictures_of_both_exports(&rig).iter().all(|it| it.starts_with(&footage.pictures)));
}

#[test]
fn the_srt_address_that_is_given_out_loses_nothing_as_the_encoder_ends() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    let flags = "--input srt://127.0.0.1:0 --input-key the-passphrase --end-after 0";
    let (mut origin, url) = listening(&rig, flags);
    // At this rate much of it is still unsent when ffmpeg has written the last.
    let (tape, url) = (footage.path.display(), url.replace("KEY", "the-passphrase"));
    let publisher = format!("-i {tape} -c copy -f mpegts {url}&maxbw=2000000");
    Process::spawn(&mut ffmpeg(&publisher)).succeeds();
    origin.succeeds();

    assert!(pictures_of_both_exports(&rig).iter().all(|it| *it == footage.pictures));
}

pub fn pictures_of_both_exports(rig: &Rig) -> [Vec<String>; 2] {
    crate::recording::EXPORTS.map(|export| {
        std::fs::write(rig.path("aired.ts"), rig.output_of(export)).unwrap();
        let mut screen = Screen::playing(rig.path("aired.ts").to_str().unwrap());
        screen.process.exit();
        screen.pictures()
    })
}

#[test]
fn an_mp4_is_broadcast_whole_at_its_own_pace_without_being_re_encoded() {
    let (rig, began) = (Rig::new(), Instant::now());
    let footage = Footage::shoot(&rig, 1);
    let shot = began.elapsed();
    rig.spawn(&format!("{ORIGIN} --input take-1.mp4")).succeeds();
    assert!((began.elapsed() - shot).as_secs_f64() > 3.5);

    rig.output_of("export data --output aired.ts");
    let mut screen = Screen::playing(rig.path("aired.ts").to_str().unwrap());
    screen.process.succeeds();
    assert_eq!(screen.pictures(), footage.pictures);

    fs::write(rig.path("notes.mp4"), "not a film\n".repeat(100)).unwrap();
    rig.spawn(&format!("{ORIGIN} --input notes.mp4")).fails_with("ffmpeg says");
}

#[test]
fn strangers_on_the_rtmp_port_keep_no_encoder_out_and_the_broadcast_ends_after_it_leaves() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (mut origin, url) = listening(&rig, "--input rtmp://127.0.0.1:0 --end-after 1");
    let connect = || TcpStream::connect(url.split('/').nth(2).unwrap()).unwrap();
    let _silent: Vec<_> = (0..100).map(|_| connect()).collect();
    for depth in [2_000, 1_000_000] {
        let mut stranger = connect();
        stranger.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
        let outcome = stranger.write_all(&nested_command(depth)).map_err(|error| error.kind());
        assert_ne!(outcome, Err(ErrorKind::WouldBlock), "it was neither read nor cut off");
        let _ = stranger.shutdown(std::net::Shutdown::Write);
        let _ = stranger.read_to_end(&mut Vec::new());
    }

    let mut viewers = rig.viewers(1);
    let url = url.replace("KEY", &stored_key(&rig));
    let footage = Footage::shoot(&rig, 1);
    let encoder = go_live(&origin, || footage.publisher(&url));
    watch_on(&viewers, 10);
    drop(encoder);
    origin.succeeds();
    viewers[0].process.succeeds();
}

/// A handshake, and one command of objects within objects, made to overflow a parser's stack.
fn nested_command(depth: usize) -> Vec<u8> {
    let body = b"\x03\0\x01k".repeat(depth);
    let [_, len @ ..] = (body.len() as u32).to_be_bytes();
    let one_chunk = b"\x02\0\0\0\0\0\x04\x01\0\0\0\0\0\xff\xff\xff";
    [&[3][..], &[0; 2 * 1536], one_chunk, b"\x03\0\0\0", &len, b"\x14\0\0\0\0", &body].concat()
}

#[test]
fn a_killed_origin_leaves_its_srt_port_free_and_keeps_its_passphrase() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input srt://127.0.0.1:0");
    let (address, key) = (url.split(['/', '?']).nth(2).unwrap(), stored_key(&rig));
    assert_refused(&rig, &origin, &url.replace("KEY", "shows-that-it-listens"));
    // Any user can read these.
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let arguments = fs::read(process.path().join("cmdline")).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&arguments).contains(&key));
    }
    drop(origin);
    wait_until("the port is free", || UdpSocket::bind(address).is_ok());

    let (origin, url) = listening(&rig, &format!("--input srt://{address}"));
    let footage = Footage::shoot(&rig, 1);
    go_live(&origin, || footage.publisher(&url.replace("KEY", &key)));
}

#[test]
fn an_encoder_that_returns_after_the_end_begins_another_broadcast_even_after_a_restart() {
    let shooting = Rig::new();
    let takes = [1, 2, 3].map(|take| Footage::shoot(&shooting, take));
    for (scheme, format) in [("rtmp", "flv"), ("udp", "mpegts")] {
        let rig = Rig::new();
        let flags = format!("--input {scheme}://127.0.0.1:0 --rewind 1h --end-after 0");
        let play = |(origin, url): &(Process, String), take: &Footage| {
            let ends = || origin.said().matches("now plays the replay").count();
            let url =
                if scheme == "rtmp" { url.replace("KEY", &stored_key(&rig)) } else { url.clone() };
            let (before, tape) = (ends(), take.path.display());
            Process::spawn(&mut ffmpeg(&format!("-re -i {tape} -c copy -f {format} {url}")))
                .succeeds();
            wait_until("that broadcast has ended", || ends() > before);
        };
        let mut first = listening(&rig, &flags);
        takes[..2].iter().for_each(|take| play(&first, take));
        first.0.signal(rustix::process::Signal::TERM);
        first.0.succeeds();
        let restarted = listening(&rig, &flags);
        restarted.0.wait_to_say("now plays the replay");
        play(&restarted, &takes[2]);
        let expected = Vec::from_iter(takes.iter().flat_map(|it| it.pictures.clone()));
        for pictures in pictures_of_both_exports(&rig) {
            assert!(pictures == expected, "{scheme}: {} pictures of 300", pictures.len());
        }
    }
}

#[test]
fn smooth_streaming_is_played_and_a_file_with_no_times_is_refused_with_its_remedy() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    for name in ["take.ismv", "take.h264"] {
        let mut copy = ffmpeg(&format!("-i {} -c copy", footage.path.display()));
        Process::spawn(copy.arg(rig.path(name))).succeeds();
    }
    rig.spawn(&format!("{ORIGIN} --input take.h264")).fails_with("add --ladder");
    rig.spawn(&format!("{ORIGIN} --input take.ismv")).succeeds();
    assert!(pictures_of_both_exports(&rig).iter().all(|it| *it == footage.pictures));
}
