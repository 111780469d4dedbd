//! What `/readyz` and the warnings say of a server that is in trouble, and what it does meanwhile.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Instant;

use rustix::process::Signal;

use crate::homes::origin_on;
use crate::rig::internet::Internet;
use crate::rig::*;

const FLAGS: &str = "--listen 127.0.0.1:0 --cap 12Mbit --dashboard 127.0.0.1:0";

fn get(address: &str, path: &str) -> String {
    let (mut stream, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").unwrap();
    stream.read_to_string(&mut reply).unwrap();
    reply
}

fn dashboard(origin: &Process) -> String {
    let said = origin.said();
    said.split_once("Dashboard at http://").unwrap().1.split_once('/').unwrap().0.into()
}

fn figure(origin: &Process, name: &str) -> f64 {
    let (metrics, name) = (get(&dashboard(origin), "/metrics"), format!("swarmcast_{name} "));
    metrics.lines().find_map(|it| it.strip_prefix(&name)).unwrap().parse().unwrap()
}

/// An origin that `wrapper` runs in its own place, with the folder `data`.
fn origin_under(rig: &Rig, wrapper: &str, data: &str, flags: &str) -> Process {
    let mut words = wrapper.split(' ');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).arg(swarmcast().get_program()).args(["origin", "--data", data]);
    command.args(flags.split(' ')).current_dir(rig.path(""));
    let origin = Process::spawn(command.stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    origin
}

#[test]
fn a_hung_disk_is_soon_warned_of_and_nothing_goes_out_as_hls_meanwhile() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let hang = "strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync \
        -e inject=fdatasync:delay_enter=20s";
    let mut origin = origin_under(&rig, hang, "data", &format!("{FLAGS} --hls"));
    let (_encoder, began) = (Encoder::start(&mut origin), Instant::now());
    origin.wait_to_say("Warning (slow_disk)");
    assert!(began.elapsed().as_secs() < 18);
    assert!(get(&dashboard(&origin), "/readyz").contains("waiting for the disk"));
    let playlist = get(&rig.address(), "/hls/stream.m3u8");
    assert!(!playlist.contains(".ts"), "{playlist}");
}

#[test]
fn the_names_of_a_new_data_folder_and_of_those_above_it_are_synced() {
    let rig = Rig::new();
    let _origin = origin_under(&rig, "strace -D -y -o calls -e trace=fsync", "new/data", FLAGS);
    let top = rig.path("").canonicalize().unwrap();
    for folder in [top.join("new"), top] {
        let call = format!("<{}>)", folder.display());
        wait_until("it is synced", || {
            fs::read_to_string(rig.path("calls")).unwrap().contains(&call)
        });
    }
}

#[test]
fn a_standby_whose_disk_has_filled_is_not_ready() {
    Internet::run(0, |internet| {
        let (rig, hosts) = (Rig::new(), [(); 2].map(|()| internet.server("100mbit")));
        let mut origin = origin_on(&hosts[0], &rig, "--cap 12Mbit --standby 11.2.0.2:7350");
        let _encoder = Encoder::start(&mut origin);
        origin.wait_to_say("live:");
        fs::create_dir(rig.path("small")).unwrap();
        let mut mount = Command::new("mount");
        mount.args("-n -t tmpfs -o size=80m none".split(' ')).arg(rig.path("small"));
        Process::spawn(&mut mount).succeeds();
        let flags = "origin --data small --key data/key --cap 12Mbit --standby-for 11.1.0.2:7350 \
            --dashboard 0.0.0.0:7390 --dashboard-token 0123456789abcdef";
        let mut standby = Process::spawn(hosts[1].adopt(&rig.command(flags)).stdin(Stdio::piped()));
        let _encoder = Encoder::start(&mut standby);
        standby.wait_to_say("standing by:");
        let readyz = || get("11.2.0.2:7390", "/readyz");
        wait_until("it has no stream to serve", || readyz().contains("standing by"));
        assert!(readyz().starts_with("HTTP/1.1 503") && !standby.said().contains("disk"));

        assert!(fs::write(rig.path("small/filler"), vec![1; 90 << 20]).is_err());
        standby.wait_to_say("Warning (disk_unfit)");
        let problems = crate::check::problems(&hosts[0], &rig, "data/link");
        assert!(problems["standby state"].starts_with("failed"), "{problems:#?}");
        fs::remove_file(rig.path("small/filler")).unwrap();
        standby.wait_to_say("The warning disk_unfit has passed");
    });
}

#[test]
fn relays_that_have_only_each_other_are_not_ready() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin(FLAGS);
    let _encoder = Encoder::start(&mut origin);
    fs::write(rig.path("relay-link"), rig.output_of("ticket --data data --relay")).unwrap();
    let relays = [(); 2].map(|()| rig.spawn("relay relay-link --listen 127.0.0.1:0 --cap 20Mbit"));
    relays.iter().for_each(|relay| relay.wait_to_say("to 1 directly"));
    origin.signal(Signal::KILL);
    for relay in &relays {
        wait_until("it says that it has no stream", || {
            relay.said().rsplit("relaying:").next().unwrap().contains("connecting:")
        });
    }
}

#[test]
fn a_relay_is_ready_and_counted_once_though_the_first_rendition_has_stopped() {
    let (_turn, rig) = (take_turn(), Rig::new());
    for (name, seconds) in [("short.ts", 5), ("long.ts", 90)] {
        fs::write(rig.path(name), clip(seconds)).unwrap();
    }
    let origin = rig.spawn(&format!("origin --data data {FLAGS} --input short.ts --input long.ts"));
    origin.wait_to_say("Warning (rendition_stopped)");
    fs::write(rig.path("relay-link"), rig.output_of("ticket --data data --relay")).unwrap();
    let relay = rig.spawn("relay relay-link --listen 127.0.0.1:0 --cap 30Mbit");
    relay.wait_to_say("relaying:");
    let supply = || figure(&origin, "relay_supply_bytes_per_second") * 8e-6;
    wait_until("it is counted", || supply() > 20.0);
    // Each rendition's share is announced by itself.
    let counted = Instant::now();
    wait_until("all have been", || {
        assert!(supply() <= 30.0, "{} Mbit/s", supply());
        counted.elapsed().as_secs() >= 10
    });
}

#[test]
fn those_who_wait_for_a_lease_are_counted_and_warned_of() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 6Mbit --dashboard 127.0.0.1:0");
    let _encoder = Encoder::start(&mut origin);
    origin.wait_to_say("live:");
    let _viewers = [(); 6].map(|()| Viewer::recording(&rig.link(), "--peers none"));
    origin.wait_to_say("Warning (supply_short)");
    wait_until("they are counted", || (3.0..=6.0).contains(&figure(&origin, "queued_viewers")));
}

#[test]
fn a_server_with_no_terminal_carries_on_after_sighup() {
    let rig = Rig::new();
    let mut origin = origin_under(&rig, "setsid", "data", FLAGS);
    origin.signal(Signal::HUP);
    origin.signal(Signal::TERM);
    origin.succeeds();
}
