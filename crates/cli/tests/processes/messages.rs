//! What the program tells its operator must be true.

use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use swarmcast_node::http_client::probe;

use crate::ingest::listening;
use crate::rig::internet::Internet;
use crate::rig::*;

#[test]
fn a_viewer_says_nothing_of_its_port_before_anyone_has_answered() {
    let rig = Rig::new();
    drop(rig.origin("--listen 127.0.0.1:0 --cap 12Mbit"));
    let viewer = Viewer::recording(&rig.link(), "");
    viewer.process.wait_to_say("connecting: ");
    assert!(!viewer.process.said().contains("port open"));
}

#[test]
fn encoders_are_sent_to_the_advertised_host() {
    // In a network of its own, the origin sets no rule in the machine's firewall.
    Internet::run(0, |_| {
        for (flags, start) in [
            (
                "--input rtmp://0.0.0.0:0 --trust-input-network --advertise live.example.org:9",
                "rtmp://live.example.org:",
            ),
            (
                "--input udp://0.0.0.0:0 --trust-input-network --advertise 2001:db8::1",
                "udp://[2001:db8::1]:",
            ),
            ("--input udp://127.0.0.1:0 --advertise live.example.org", "udp://127.0.0.1:"),
        ] {
            let (_origin, url) = listening(&Rig::new(), flags);
            assert!(url.starts_with(start) && !url.contains(":9/"), "{url}");
        }
    });
}

#[test]
fn the_printed_watch_command_gives_a_shell_the_whole_link() {
    let rig = Rig::new();
    let options = "--standby 127.0.0.1:9 --edge http://[::1]:9 --edge-budget 9Mbit";
    let origin = rig.origin(&format!("--listen 127.0.0.1:0 --cap 12Mbit {options}"));
    origin.wait_to_say("Watch with");
    let said = origin.said();
    let link = said.split("swarmcast watch ").nth(1).unwrap().lines().next().unwrap();
    let echo = Command::new("sh").args(["-c", &format!("printf %s {link}")]).output().unwrap();
    assert!(rig.link().contains('&'));
    assert_eq!(String::from_utf8(echo.stdout).unwrap(), rig.link());
}

#[test]
fn the_origin_counts_its_whole_audience_apart_from_those_that_it_feeds() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 4Mbit");
    let (_encoder, _viewers) = (Encoder::start(&mut origin), rig.viewers(8));
    origin.wait_to_say("live: 8 watching, 0 queued, in ");
}

#[test]
fn a_viewer_with_an_earlier_broadcasts_link_says_so() {
    let (old, new) = (Rig::new(), Rig::new());
    drop(old.origin("--listen 127.0.0.1:0 --cap 12Mbit"));
    let _origin = new.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let viewer = Viewer::recording(&old.link().replace(&old.address(), &new.address()), "");
    viewer.process.wait_to_say("its server now has another broadcast");
}

#[test]
fn once_its_log_says_that_an_origin_is_live_so_does_its_status() {
    let rig = Rig::new();
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 100Mbit");
    origin.wait_to_say("waiting for input:");
    // A pause puts its readings half a second out of step with its next line. Input begins between them.
    origin.signal(Signal::STOP);
    thread::sleep(Duration::from_millis(1_300));
    origin.signal(Signal::CONT);
    thread::sleep(Duration::from_millis(3_100));
    let _encoder = Encoder::start(&mut origin);
    origin.wait_to_say("live:");
    let status = probe::get(&format!("http://{}/status", rig.address())).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&status.body).unwrap()["has_begun"], true);
}
