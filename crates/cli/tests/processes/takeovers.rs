//! Two origins with one encoder. Whatever befalls one, apps play every byte, with hardly a pause.

use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;

use crate::rig::internet::{Host, Internet};
use crate::rig::{Encoder, Process, Rig, Viewer, wait_until, watch_on};

const FAULT_TIME: Duration = Duration::from_secs(4);
/// Until then an app still has some of the cushion that it starts with, which would hide any pause.
const SETTLING_TIME: Duration = Duration::from_secs(52);

struct Server {
    host: Host,
    process: Process,
}

impl Server {
    fn is_broadcasting(&self) -> bool {
        let said = self.process.said();
        said.rfind("now broadcasting") > said.rfind("has taken over")
    }

    /// For a while, the packets that each of these nftables `matches` picks at its hook are lost.
    fn lose(&self, matches: &[(&str, &str)]) {
        self.host.sh("nft add table inet fault");
        for (hook, picked) in matches {
            self.host.sh(&format!(
                "nft add chain inet fault {hook} '{{ type filter hook {hook} priority 0; }}'
                nft add rule inet fault {hook} {picked} drop"
            ));
        }
        sleep(FAULT_TIME);
        self.host.sh("nft delete table inet fault");
    }
}

/// Has the `fault` befall the origin and its standby, and holds every app to no loss and this `longest_ms`.
fn assert_unseen(longest_ms: u64, fault: impl FnOnce(&Server, &Server)) {
    Internet::run(0, |internet| {
        let (rig, hosts) = (Rig::new(), [(); 2].map(|()| internet.server("100mbit")));
        let [first, second] = hosts.each_ref().map(Host::public_ip);
        let mut flags = [
            format!("--data data --standby {second}:7350"),
            format!("--data other --key data/key --standby-for {first}:7350"),
        ]
        .into_iter();
        let [mut origin, mut standby] = hosts.map(|host| {
            let arguments = format!("origin --input - --cap 30Mbit {}", flags.next().unwrap());
            let process =
                Process::spawn(host.adopt(&rig.command(&arguments)).stdin(Stdio::piped()));
            process.wait_to_say("Watch with");
            Server { host, process }
        });
        let encoder = Encoder::start_both([&mut origin.process, &mut standby.process]);
        let viewers = [(); 4].map(|()| internet.server("12mbit").viewer(&rig.link(), ""));
        watch_on(&viewers, 1);
        sleep(SETTLING_TIME);

        // If the machine has stopped the origin meanwhile, the two have rightly changed places.
        if standby.is_broadcasting() {
            std::mem::swap(&mut origin, &mut standby);
        }
        let since_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        fault(&origin, &standby);
        watch_on(&viewers, 40);
        viewers.iter().for_each(|it| it.process.signal(Signal::TERM));
        let tape = encoder.finish();
        for mut viewer in viewers {
            viewer.process.exit();
            let output = viewer.output();
            viewer.assert_kept_its_promises(&output, &tape);
            let still_ms = longest_still_ms(&viewer, &output, since_ms, |it| tape.made_at_ms(it));
            println!("it stood still for {still_ms} ms");
            assert!(!viewer.has_reported("skipped"), "it skipped");
            // It fails unless the whole of the output is one stretch of the input.
            tape.made_at_ms(&output);
            assert!(still_ms <= longest_ms, "it stood still for {still_ms} ms");
        }
    });
}

/// A picture stands still for as long as a generation is later than any before it.
fn longest_still_ms(
    viewer: &Viewer,
    mut output: &[u8],
    since_ms: u64,
    made_at_ms: impl Fn(&[u8]) -> u64,
) -> u64 {
    let (mut delay_ms, mut longest_ms) = (0, 0);
    for event in viewer.played() {
        // The programme repeats, so a generation alone may be in it twice.
        let next_ms = event.unix_ms - made_at_ms(output);
        output = &output[event.bytes.unwrap()..];
        if event.unix_ms < since_ms {
            delay_ms = next_ms;
        }
        longest_ms = longest_ms.max(next_ms.saturating_sub(delay_ms));
        delay_ms = delay_ms.max(next_ms);
    }
    longest_ms
}

#[test]
fn an_origin_that_is_killed_costs_no_frame() {
    assert_unseen(500, |origin, _| origin.process.signal(Signal::KILL));
}

#[test]
fn an_origin_that_loses_power_costs_no_frame() {
    assert_unseen(500, |origin, _| {
        origin.process.signal(Signal::STOP);
        origin.host.sh("ip link set wan down");
        origin.process.signal(Signal::KILL);
    });
}

#[test]
fn an_origin_that_is_paused_costs_no_frame() {
    assert_unseen(500, |origin, _| {
        origin.process.signal(Signal::STOP);
        sleep(FAULT_TIME);
        origin.process.signal(Signal::CONT);
        wait_until("it gives way", || !origin.is_broadcasting());
    });
}

#[test]
fn an_origin_that_is_cut_off_costs_no_frame() {
    assert_unseen(500, |origin, _| origin.lose(&[("input", "iif wan"), ("output", "oif wan")]));
}

#[test]
fn an_origin_that_hears_nothing_costs_no_frame() {
    assert_unseen(500, |origin, _| origin.lose(&[("input", "iif wan")]));
}

#[test]
fn an_origin_that_cannot_send_costs_no_frame() {
    assert_unseen(500, |origin, _| origin.lose(&[("postrouting", "oif wan")]));
}

#[test]
fn origins_that_are_parted_cost_no_frame() {
    assert_unseen(500, |origin, standby| {
        let [from, to] =
            ["saddr", "daddr"].map(|it| format!("ip {it} {}", standby.host.public_ip()));
        origin.lose(&[("input", &from), ("postrouting", &to)]);
    });
}

#[test]
fn a_standby_that_is_killed_costs_no_frame() {
    assert_unseen(500, |_, standby| standby.process.signal(Signal::KILL));
}

#[test]
fn an_origin_whose_disk_hangs_costs_no_frame() {
    assert_unseen(1_500, |origin, standby| {
        // It finds the threads in /proc, which must be that of this namespace.
        let mut strace = Command::new("unshare");
        strace.args(["--mount-proc", "strace"]);
        strace.args("-f -qq -e trace=fdatasync -e inject=fdatasync:delay_enter=4s -p".split(' '));
        let _strace = Process::spawn(strace.arg(origin.process.child.id().to_string()));
        standby.process.wait_to_say("disk had stopped writing");
    });
}
