//! A viewer on a household's line, shaped by the kernel and shared with real TCP transfers.

use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::rig::internet::{Home, Host, Internet};
use crate::rig::*;

/// Every congestion control and direction that the household's transfer is tried with.
const TRANSFERS: [&str; 4] = ["-C cubic", "-C cubic --reverse", "-C bbr", "-C bbr --reverse"];

/// A broadcast that has enough upload without the viewer under test, but leans on it if it can.
struct Swarm {
    rig: Rig,
    encoder: Encoder,
    _origin: Process,
    _others: Vec<Viewer>,
}

impl Swarm {
    fn start(internet: &Internet) -> Self {
        let (rig, server) = (Rig::new(), internet.server("20mbit"));
        let mut command = server.adopt(&rig.command("origin --data data --cap 6Mbit"));
        let mut origin = Process::spawn(command.stdin(Stdio::piped()));
        origin.wait_to_say("Watch with");
        let encoder = Encoder::start(&mut origin);
        let others = ["", "", "--no-upload", "--no-upload", "--no-upload", "--no-upload"]
            .map(|flags| internet.server("12mbit").viewer(&rig.link(), flags));
        watch_on(&others, 10);
        Self { rig, encoder, _origin: origin, _others: others.into() }
    }

    fn viewer_in(&self, home: &Home) -> Viewer {
        home.computer.viewer(&self.rig.link(), "--no-port-mapping")
    }

    /// Ends the broadcast. Of the generations from the `first` that it played on, `viewer` must
    /// have played 99%.
    #[track_caller]
    fn assert_played_on(self, viewer: &mut Viewer, first: usize) {
        let tape = self.encoder.finish();
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
        let played = &viewer.played()[first..];
        let number = |at: usize| played[at].generation.rsplit('-').next().unwrap().parse::<usize>();
        let due = number(played.len() - 1).unwrap() - number(0).unwrap() + 1;
        println!("played {} of {due}", played.len());
        assert!(played.len() * 100 >= due * 99, "played {} of {due}", played.len());
    }
}

/// The bit/s by which a count of `bytes` grows in the next `secs`.
fn rate_over(secs: u64, bytes: impl Fn() -> u64) -> u64 {
    let before = bytes();
    sleep(Duration::from_secs(secs));
    (bytes() - before) * 8 / secs
}

/// The bit/s that a TCP transfer of `secs` between a home and `server` delivers.
fn transfer(home: &Home, server: &Host, flags: &str, secs: u32) -> f64 {
    let mut iperf = server.command("iperf3");
    let mut listener = Process::spawn(iperf.args(["--server", "--one-off"]).stdout(Stdio::null()));
    wait_until("iperf3 listens", || server.sh("ss -ltn").contains(":5201"));
    let report =
        home.computer.sh(&format!("iperf3 -c {} -t {secs} -J {flags}", server.public_ip()));
    listener.succeeds();
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    report["end"]["sum_received"]["bits_per_second"].as_f64().unwrap()
}

fn assert_shares_its_line(internet: &Internet, queue: &str) {
    let (home, server) = (internet.home("5mbit", "masquerade"), internet.server("100mbit"));
    home.shape("10mbit", "5mbit", queue);
    let offered = server.sh("cat /proc/sys/net/ipv4/tcp_available_congestion_control");
    let transfers = TRANSFERS.iter().filter(|it| offered.contains("bbr") || !it.contains("bbr"));
    let alone: Vec<_> = transfers.map(|it| (it, transfer(&home, &server, it, 3))).collect();
    if alone.len() < TRANSFERS.len() {
        println!("this kernel has no BBR, so only CUBIC is tried");
    }

    let swarm = Swarm::start(internet);
    let mut viewer = swarm.viewer_in(&home);
    for (flags, alone) in alone {
        // With that much going up already, an upload cannot have half unless the viewer yields.
        wait_until("it fills over half its uplink", || rate_over(2, || home.sent()) > 2_800_000);
        let share = transfer(&home, &server, flags, 10) / alone;
        println!("{flags}: {share:.2} of {:.1} Mbit/s", alone / 1e6);
        assert!(share >= 0.5, "{flags} kept {share:.2} of its rate");
    }
    assert!(!viewer.process.said().contains("too slow"));
    swarm.assert_played_on(&mut viewer, 0);
}

#[test]
fn tcp_keeps_half_its_rate_and_the_viewer_its_picture_behind_a_deep_queue() {
    Internet::run(0, |internet| assert_shares_its_line(internet, "400ms"));
}

#[test]
fn tcp_keeps_half_its_rate_and_the_viewer_its_picture_behind_a_shallow_queue() {
    Internet::run(0, |internet| assert_shares_its_line(internet, "20ms"));
}

#[test]
fn a_viewer_whose_line_is_too_slow_says_so_leaves_it_free_and_comes_back_when_it_is_not() {
    Internet::run(2, |internet| {
        let (swarm, home) = (Swarm::start(internet), internet.home("1mbit", "masquerade"));
        home.shape("1200kbit", "1mbit", "200ms");
        let mut viewer = swarm.viewer_in(&home);
        viewer.process.wait_to_say("your connection is too slow");
        let offered = rate_over(15, || home.offered());
        assert!(offered < 600_000, "it is still sent {offered} bit/s");

        home.shape("10mbit", "1mbit", "200ms");
        let before = viewer.played().len();
        watch_on(std::slice::from_ref(&viewer), 100);
        viewer.process.wait_to_say("live, ");
        swarm.assert_played_on(&mut viewer, before + 30);
    });
}

#[test]
fn a_viewer_short_of_processor_time_forwards_less_and_plays_on() {
    Internet::run(0, |internet| {
        let (swarm, home) = (Swarm::start(internet), internet.home("20mbit", "masquerade"));
        let mut viewer = swarm.viewer_in(&home);
        let forwards = || rate_over(2, || home.sent()) > 2_000_000;
        wait_until("it forwards", forwards);

        // It runs for a tenth of the time, as under a container's processor quota.
        let ration = |secs| {
            for _ in 0..secs * 10 {
                viewer.process.signal(Signal::STOP);
                sleep(Duration::from_millis(90));
                viewer.process.signal(Signal::CONT);
                sleep(Duration::from_millis(10));
            }
        };
        ration(10);
        let before = home.sent();
        ration(4);
        let forwarded = (home.sent() - before) * 8 / 4;
        assert!(forwarded < 500_000, "it still forwards {forwarded} bit/s");

        wait_until("it forwards again", forwards);
        swarm.assert_played_on(&mut viewer, 0);
    });
}

#[test]
fn an_origin_whose_line_is_slower_than_its_cap_keeps_within_the_line() {
    Internet::run(2, |internet| {
        let (rig, server) = (Rig::new(), internet.server("20mbit"));
        let mut command = server.adopt(&rig.command("origin --data data --cap 100Mbit"));
        let mut origin = Process::spawn(command.stdin(Stdio::piped()));
        origin.wait_to_say("Watch with");
        let _encoder = Encoder::start(&mut origin);
        // They want half as much again as the line carries.
        let _viewers =
            [(); 14].map(|()| internet.server("12mbit").viewer(&rig.link(), "--no-upload"));
        sleep(Duration::from_secs(15));
        let (sent, dropped) = server.queue_packets();
        sleep(Duration::from_secs(10));
        let after = server.queue_packets();
        let (sent, dropped) = (after.0 - sent, after.1 - dropped);
        println!("{dropped} packets dropped, {sent} sent");
        assert!(sent > 10_000 && dropped * 10 < sent, "{dropped} packets dropped, {sent} sent");
    });
}
