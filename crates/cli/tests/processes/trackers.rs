//! Separate trackers that are added, killed and withdrawn on air.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::{fs, io, thread};

use rustix::process::Signal;

use crate::rig::*;

/// Makes a key in the file `name`, and returns its id.
fn make_key(rig: &Rig, name: &str) -> String {
    let key = String::from_utf8(rig.output_of("tracker-key --data data")).unwrap();
    fs::write(rig.path(name), &key).unwrap();
    key.split(' ').nth(1).unwrap().into()
}

/// The latest value of a figure, for a server that logs in JSON.
fn figure(server: &Process, name: &str) -> Option<u64> {
    let read = |line: &str| serde_json::from_str::<serde_json::Value>(line).ok()?[name].as_u64();
    server.said().lines().rev().find_map(read)
}

#[test]
fn a_paid_stream_with_an_edge_goes_on_while_trackers_are_added_killed_and_withdrawn() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let [own, first, second] = [(); 3].map(|()| own_address());
    // The origin's own port stands in for a cache that sends every request there.
    let mut origin = rig.origin(&format!(
        "--listen {own} --cap 40Mbit --require-tickets --tracker {first} --log-format json \
         --edge http://{own} --edge-budget 100Mbit"
    ));
    let _encoder = Encoder::start(&mut origin);
    let [_, id] = ["first", "second"].map(|name| make_key(&rig, name));
    let start = |key: &str, at: SocketAddr| {
        let tracker = rig.spawn(&format!("tracker data/link --key {key} --listen {at}"));
        origin.wait_to_say(&format!("The tracker {at} has joined"));
        tracker
    };
    let watch = |flags| {
        let link = String::from_utf8(rig.output_of("ticket --data data")).unwrap();
        Viewer::recording(link.trim(), flags)
    };
    let all_call_trackers = |count: usize| {
        wait_until("the origin counts every viewer at a tracker, and nowhere else", || {
            ["viewers", "viewers_at_trackers"].map(|it| figure(&origin, it))
                == [Some(count as u64); 2]
        });
    };

    let doomed = start("first", first);
    let mut viewers = Vec::from(["", "", "--peers none"].map(watch));
    watch_on(&viewers, 10);
    all_call_trackers(3);

    let added = start("second", second);
    doomed.signal(Signal::KILL);
    origin.wait_to_say(&format!("The tracker {first} has left"));
    viewers.extend(["", "--peers none"].map(watch));
    watch_on(&viewers, 10);
    all_call_trackers(5);
    let checked = rig.command("check data/link").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&checked).contains(&format!("{second} is 127.")));

    rig.output_of(&format!("tracker-key --data data --withdraw {id}"));
    added.wait_to_say("its key has been withdrawn");
    origin.wait_to_say(&format!("The tracker {second} has left"));
    watch_on(&viewers, 10);
}

/// Passes connections on to `server`, as a firewall that drops all UDP would.
fn forward_only_tcp(listener: TcpListener, server: SocketAddr) {
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(server) else { continue };
            let back = (server.try_clone().unwrap(), caller.try_clone().unwrap());
            for (mut from, mut to) in [(caller, server), back] {
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
        }
    });
}

#[test]
fn apps_with_no_udp_call_their_tracker_and_not_the_origin() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let [own, real] = [(); 2].map(|()| own_address());
    let [to_origin, to_tracker] = [(); 2].map(|()| TcpListener::bind("127.50.0.6:0").unwrap());
    let named = to_tracker.local_addr().unwrap();
    let mut origin = rig.origin(&format!(
        "--listen {own} --cap 40Mbit --tracker {named} --edge http://{own} --edge-budget 100Mbit"
    ));
    let _encoder = Encoder::start(&mut origin);
    make_key(&rig, "key");
    let _tracker =
        rig.spawn(&format!("tracker data/link --key key --listen {real} --advertise {named}"));
    origin.wait_to_say("has joined");
    forward_only_tcp(to_tracker, real);

    let link =
        rig.link().replace(&format!("@{own}"), &format!("@{}", to_origin.local_addr().unwrap()));
    watch_on(&[(); 4].map(|()| Viewer::recording(&link, "")), 10);
    to_origin.set_nonblocking(true).unwrap();
    assert!(to_origin.accept().is_err(), "an app called the origin");
}

#[test]
fn a_tracker_that_cannot_prove_itself_says_what_to_do() {
    let rig = Rig::new();
    let _origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let paid = format!("{}?paid", rig.link());
    for (arguments, remedy) in [
        (&*format!("tracker {paid} --listen 127.0.0.1:0"), "swarmcast tracker-key"),
        ("tracker data/link --key data/key", "is not a tracker's key"),
        ("tracker data/link --key missing", "check --key"),
        ("tracker-key --data data --for no-port", "HOST:PORT"),
        ("tracker-key --data data --withdraw 12", "8 hexadecimal digits"),
    ] {
        rig.spawn(arguments).fails_with(remedy);
    }
    rig.spawn("tracker data/link --listen 127.0.0.1:0").wait_to_say("make a key with");
}

#[test]
fn a_withdrawal_that_the_server_would_not_heed_fails() {
    let rig = Rig::new();
    let server = crate::serve::Served::start(&rig, "data", "");
    server.put("derby", &serde_json::json!({}));
    rig.spawn("tracker-key --data data/streams/derby --withdraw 5f3a09c1")
        .fails_with("one stream's");
    fs::write(rig.path("data/withdrawn-trackers"), "# stolen on Friday").unwrap();
    rig.spawn("tracker-key --data data --withdraw 5f3a09c1").fails_with("is not withdrawn yet");
}
