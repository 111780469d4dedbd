//! Every mistake gets one line that says how to mend it, and a failing exit.

use std::fs;
use std::io::Write;
use std::net::{TcpListener, UdpSocket};

use crate::rig::*;

#[test]
fn a_mistake_in_the_command_gets_one_line_with_the_remedy() {
    let rig = Rig::new();
    let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
    let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
    let (busy_udp, busy_tcp) = (udp.local_addr().unwrap(), tcp.local_addr().unwrap());
    fs::write(rig.path("file"), "neither a key nor a folder").unwrap();
    let link = format!("swarmcast://{}@{busy_udp}", "ab".repeat(32));
    let origin = "origin --listen 127.0.0.1:0 --cap 1Mbit --data";

    for (arguments, remedy) in [
        ("wach", "'watch'"),
        ("origin --data data", "--cap <RATE>"),
        ("origin --data data --cap 12", "such as 12Mbit"),
        ("origin --data data --cap 1Mbit --listen 7000", "write IP:PORT"),
        (&format!("origin --data data --cap 1Mbit --listen {busy_udp}"), "choose another"),
        (&format!("{origin} data --retian 1GB"), "'--retain'"),
        (&format!("{origin} data --retain 1"), "such as 2GB"),
        (&format!("{origin} file"), "check the path"),
        (&format!("{origin} data --key file"), "is not a key file"),
        (&format!("{origin} data --key nowhere/key"), "check the path"),
        (&format!("{origin} data --input nothing"), "check --input"),
        (&format!("{origin} data --tracker no-port"), "HOST:PORT"),
        (&format!("{origin} data --input ftp://example.org"), "srt://, rtmp:// or udp://"),
        (
            &format!("{origin} data --input http://example.org/a.m3u8 --ladder"),
            "its own renditions",
        ),
        (
            &format!("{origin} data --input http://127.0.0.1:9/a.m3u8"),
            "--require-tickets, or --public-input",
        ),
        (&format!("{origin} data --public-input"), "is for an HLS playlist"),
        (&format!("{origin} data --input srt://127.0.0.1:1?mode=caller"), "cannot call an encoder"),
        (&format!("{origin} data --input srt://192.0.2.1:9000"), "cannot call an encoder"),
        (&format!("{origin} data --input srt://0.0.0.0:1?passphrase=x"), "--input-key"),
        (&format!("{origin} data --input srt://127.0.0.1:0 --input-key short"), "10 to 64"),
        (&format!("{origin} data --subtitles match.vtt"), "as in fr=match.vtt"),
        (&format!("{origin} data --subtitles fr=missing.vtt"), "check --subtitles"),
        (&format!("{origin} data --input udp://127.0.0.1:0 --input-key 0123456789"), "use srt://"),
        (&format!("{origin} data --input udp://0.0.0.0:0"), "--trust-input-network"),
        (&format!("{origin} data --input udp://[::]:0 --input-from ::1"), "--trust-input-network"),
        (&format!("{origin} data --input udp://10.0.0.1:0"), "--trust-input-network"),
        (&format!("{origin} data --input rtmp://0.0.0.0:0"), "use rtmps://, or add --trust-input"),
        (&format!("{origin} data --input rtmp://[::]:0"), "--trust-input-network"),
        (&format!("{origin} data --input rtmps://127.0.0.1:0"), "add --domain or --tls-cert"),
        (&format!("{origin} data --input srt://{busy_udp}"), "another address with --input"),
        (&format!("{origin} data --input rtmp://{busy_tcp}"), "another address with --input"),
        (&format!("{origin} data --ladder 2Mbit,50kbit"), "150kbit or more"),
        (&format!("{origin} data --ladder tall:2Mbit"), "720p:2Mbit"),
        (&format!("{origin} data --ladder --input a --input b"), "--input once"),
        (&format!("{origin} data --input - --input -"), "named twice"),
        (&format!("{origin} data --config nowhere"), "check --config"),
        (&format!("watch {link} --max-upload 100kbit"), "--no-upload"),
        ("watch http://example.org", "swarmcast://KEY@HOST:PORT"),
        ("watch swarmcast://abc@127.0.0.1:1", "copy the link again"),
        (&format!("watch {link} --http {busy_tcp}"), "--http"),
        (&format!("watch {link} --events nowhere/events"), "check --events"),
        (&format!("watch {link} --no-upload --max-upload 1Mbit"), "cannot be used with"),
        (&format!("tracker {link} --listen {busy_udp}"), "--listen"),
        ("verify nowhere", "--data folder"),
        ("export nowhere", "--data folder"),
        ("export data --input 128", "check the folder, --input"),
    ] {
        let mut process = rig.spawn(arguments);
        process.fails_with(remedy);
        assert_eq!(process.said().lines().count(), 1, "{arguments}");
    }
}

#[test]
fn input_that_is_not_a_transport_stream_is_refused_while_it_still_flows() {
    let rig = Rig::new();
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 1Mbit");
    // The write fails if the origin has left already.
    let _ = origin.child.stdin.as_mut().unwrap().write_all(&b"GET / HTTP/1.1\r\n".repeat(10_000));
    origin.fails_with("-f mpegts");
}

#[test]
fn a_second_origin_on_one_data_folder_is_refused_and_changes_nothing() {
    let rig = Rig::new();
    let _first = rig.origin("--listen 127.0.0.1:0 --cap 1Mbit");
    let link = rig.link();
    rig.spawn("origin --data data --listen 127.0.0.1:0 --cap 1Mbit").fails_with("another origin");
    assert_eq!(rig.link(), link);
}

#[test]
fn hls_never_turns_tickets_off_wherever_they_are_asked_for() {
    let rig = Rig::new();
    fs::write(rig.path("paid.toml"), "[origin]\nrequire-tickets = true").unwrap();
    for (tickets, words) in
        [("--config paid.toml", "?paid"), ("--ticket-issuer shop.pem", "--require-tickets")]
    {
        let flags = "--data data --listen 127.0.0.1:0 --cap 1Mbit --hls";
        let mut origin = rig.spawn(&format!("origin {flags} {tickets}"));
        drop(origin.child.stdin.take());
        origin.wait_to_say(words);
    }
}
