//! The origin dies, and its disk fails.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;

use crate::rig::*;

fn assert_played_only_what_was_logged(viewer: &Viewer, logged: &BTreeMap<String, String>) {
    for event in viewer.played() {
        assert_eq!(logged.get(&event.generation), event.hash.as_ref(), "{event:?}");
    }
}

/// Waits until every viewer has played two seconds of generations numbered above all of `logged`.
fn watch_beyond(viewers: &[Viewer], logged: &BTreeMap<String, String>) {
    let highest = logged.keys().next_back();
    for viewer in viewers {
        wait_until("every viewer plays the new run", || {
            viewer.played().iter().filter(|event| Some(&event.generation) > highest).count() > 14
        });
    }
}

#[test]
fn viewers_carry_on_when_the_origin_is_killed_and_returns_with_its_own_an_old_or_an_empty_disk() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let start = |address: &str| rig.origin(&format!("--listen {address} --cap 12Mbit --key key"));
    let mut origin = start("127.0.0.1:0");
    let (link, address) = (rig.link(), rig.address());
    let encoder = Encoder::start(&mut origin);
    let mut viewers = rig.viewers(30);
    watch_on(&viewers, 7);
    let (first_segment, mut logged) = (rig.segments().remove(0), BTreeMap::new());
    let backup = fs::read(&first_segment).unwrap();
    let note_log = |logged: &mut BTreeMap<_, _>| {
        for (number, hash) in rig.logged() {
            assert_eq!(logged.entry(number).or_insert(hash.clone()), &hash, "a reissued number");
        }
    };

    for disk in ["kept", "old", "empty"] {
        watch_beyond(&viewers, &logged);
        origin.signal(Signal::KILL);
        origin.exit();
        note_log(&mut logged);
        if disk != "kept" {
            fs::remove_dir_all(rig.path("data")).unwrap();
        }
        if disk == "old" {
            fs::create_dir_all(first_segment.parent().unwrap()).unwrap();
            fs::write(&first_segment, &backup).unwrap();
        }
        origin = start(&address);
        encoder.switch_to(&mut origin);
        assert_eq!(rig.link(), link);
    }
    watch_beyond(&viewers, &logged);
    let tape = encoder.finish();
    origin.succeeds();
    note_log(&mut logged);

    for viewer in &mut viewers {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
        assert_played_only_what_was_logged(viewer, &logged);
    }
}

#[test]
fn a_full_disk_stops_the_origin_and_nothing_unrecorded_is_played() {
    let (_turn, rig) = (take_turn(), Rig::new());
    // No file may outgrow 5,000 blocks of 512 bytes: ten seconds of the stream.
    let script = "ulimit -f 5000; exec \"$0\" origin --data data --listen 127.0.0.1:0 --cap 12Mbit";
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(swarmcast().get_program()).current_dir(rig.path(""));
    let mut origin = Process::spawn(shell.stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    let viewers = rig.viewers(3);
    let encoder = Encoder::start(&mut origin);
    origin.fails_with("free some space");
    let mut logged = rig.logged();
    assert!(viewers.iter().all(|viewer| viewer.has_reported("played")));

    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    assert_eq!(rig.logged(), logged, "recovery must keep every whole record");
    encoder.switch_to(&mut origin);
    watch_beyond(&viewers, &logged);
    origin.signal(Signal::TERM);
    origin.succeeds();
    logged = rig.logged();
    viewers.iter().for_each(|viewer| assert_played_only_what_was_logged(viewer, &logged));
}

#[test]
fn what_waited_in_the_pipe_of_a_paused_origin_is_not_played_as_if_it_were_new() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let encoder = Encoder::start(&mut origin);
    let mut viewers = rig.viewers(3);
    watch_on(&viewers, 20);
    origin.signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(10));
    origin.signal(Signal::CONT);
    watch_on(&viewers, 30);
    let tape = encoder.finish();
    for viewer in &mut viewers {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
    }
}

#[test]
fn what_lay_in_the_pipe_before_the_origin_started_is_recorded_but_not_played() {
    let (_turn, rig, (reader, mut writer)) = (take_turn(), Rig::new(), io::pipe().unwrap());
    drop(rig.origin("--listen 127.0.0.1:0 --cap 12Mbit"));
    let mut viewers = rig.viewers(3);
    let stale = &clip(1)[..300 * 188];
    writer.write_all(stale).unwrap();

    let mut command = rig.command("origin --data data --listen 127.0.0.1:0 --cap 12Mbit");
    let mut origin = Process::spawn(command.stdin(reader));
    origin.wait_to_say("to 3 directly");
    origin.child.stdin = Some(OwnedFd::from(writer).into());
    let encoder = Encoder::start(&mut origin);
    watch_on(&viewers, 20);
    let tape = encoder.finish();
    origin.succeeds();
    assert!(crate::recording::EXPORTS.iter().all(|it| rig.output_of(it).starts_with(stale)));
    for viewer in &mut viewers {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
        // The encoder begins with the same bytes, so only their numbers tell the stale ones apart.
        assert!(viewer.played()[0].generation > *rig.logged().keys().nth(1).unwrap());
    }
}

#[test]
fn idle_connections_cannot_take_the_descriptors_that_the_log_needs() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let script = "ulimit -n 200; exec \"$0\" origin --data data --listen 127.0.0.1:0 --cap 12Mbit";
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(swarmcast().get_program()).current_dir(rig.path(""));
    let mut origin = Process::spawn(shell.stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    let (address, patience) = (rig.address().parse().unwrap(), Duration::from_secs(2));
    let connect = |_| TcpStream::connect_timeout(&address, patience).ok();
    wait_until("the port for browsers is open", || connect(0).is_some());
    let idle: Vec<_> = (0..250).map_while(connect).collect();
    assert!(idle.len() > 100);

    // The first generation needs a new segment file.
    let encoder = Encoder::start(&mut origin);
    watch_on(&rig.viewers(1), 7);
    encoder.finish();
    origin.succeeds();
}

#[test]
fn an_origin_does_not_bill_for_the_time_that_it_stood_still() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 20Mbit");
    let _encoder = Encoder::start(&mut origin);
    let came = std::time::Instant::now();
    let viewers = rig.viewers(1);
    watch_on(&viewers, 24);
    origin.signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(10));
    origin.signal(Signal::CONT);
    watch_on(&viewers, 16);
    origin.signal(Signal::TERM);
    origin.exit();
    let awake_s = came.elapsed().as_secs_f64() - 10.0;
    let report: serde_json::Value =
        serde_json::from_slice(&rig.output_of("report data --json")).unwrap();
    let billed_s = 3600.0 * report["viewer_hours"].as_f64().unwrap();
    assert!(billed_s > 0.0 && billed_s < awake_s + 4.0, "{billed_s} s for {awake_s} s");
}
