//! The kernel's limit on an origin's replies, in network namespaces of the test's own.

use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::{env, fs};

use rustix::process::{Pid, Signal, test_kill_process_group};

use crate::check::problems;
use crate::homes::origin_on;
use crate::rig::internet::Internet;
use crate::rig::*;

const AT_12_MBIT: &str = "limit rate over 10001/second burst 135 packets drop";

#[test]
fn an_origin_with_privilege_limits_its_own_ports_by_its_cap_and_leaves_no_rule_when_killed() {
    Internet::run(0, |internet| {
        let (rig, other_rig, server) = (Rig::new(), Rig::new(), internet.server("50mbit"));
        let rules = || server.sh("nft list ruleset");
        let set_cap = |cap| fs::write(rig.path("config"), format!("[origin]\ncap = '{cap}'"));
        let before = rules();
        set_cap("12Mbit").unwrap();
        let input = "--input rtmp://0.0.0.0:1935 --trust-input-network";
        let origin =
            origin_on(&server, &rig, &format!("--config config --listen 11.1.0.2:7350 {input}"));
        let other = origin_on(&server, &other_rig, "--cap 6Mbit --listen [::]:7351");
        wait_until("both have set it", || {
            rules().contains(AT_12_MBIT) && rules().contains("sport 7351")
        });
        assert!(rules().contains("ip saddr 11.1.0.2 tcp sport 7350 "));
        assert!(rules().contains("tcp sport 1935 "));

        set_cap("1Gbit").unwrap();
        wait_until("it follows the cap", || rules().contains("over 833334/second burst 10426"));
        assert!(!rules().contains(AT_12_MBIT) && rules().matches("tcp sport").count() == 3);

        origin.signal(Signal::KILL);
        wait_until("its rules have gone", || !rules().contains("sport 7350"));
        assert!(rules().contains("tcp sport 7351 "));
        other.signal(Signal::TERM);
        wait_until("all have gone", || rules() == before);
    });
}

#[test]
fn an_origin_gets_its_limit_though_the_table_of_the_one_before_has_not_yet_gone() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("50mbit"));
        let tables = || server.sh("nft list ruleset").matches(AT_12_MBIT).count();
        // The first one's `nft` is slow to learn that its input has closed.
        let slow_nft = r#"#!/bin/sh
            [ "$1" = -i ] || exec /usr/sbin/nft "$@"
            { cat; until [ -e go ]; do sleep 0.1; done; } | /usr/sbin/nft -i"#;
        fs::write(rig.path("script"), slow_nft).unwrap();
        server.sh(&format!("cd {}; install script nft", rig.path("").display()));
        let mut command = server.adopt(&rig.command("origin --data data --cap 12Mbit"));
        command.env("PATH", format!("{}:{}", rig.path("").display(), env::var("PATH").unwrap()));
        let mut first = Process::spawn(command.stdin(Stdio::piped()).process_group(0));
        wait_until("it has set its limit", || tables() == 1);
        first.signal(Signal::KILL);
        first.exit();
        let group = Pid::from_child(&first.child);
        wait_until("no signal to its group could end its nft", || {
            test_kill_process_group(group).is_err()
        });

        let _second = origin_on(&server, &rig, "--cap 12Mbit");
        wait_until("the next has set its own", || tables() == 2);
        fs::write(rig.path("go"), "").unwrap();
        wait_until("only that is left", || tables() == 1);
    });
}

#[test]
fn an_origin_with_no_privilege_is_warned_of_until_the_script_has_set_its_limit() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("50mbit"));
        let plain = rig.command("origin --data data --cap 12Mbit");
        let mut command = server.command("setpriv");
        command.args(["--bounding-set=-all", "--inh-caps=-all"]).arg(plain.get_program());
        command.args(plain.get_args()).current_dir(rig.path("")).stdin(Stdio::piped());
        let mut origin = Process::spawn(&mut command);
        origin.wait_to_say("Warning (no_kernel_limit)");
        let _encoder = Encoder::start(&mut origin);
        let found = problems(&internet.server("50mbit"), &rig, "data/link");
        assert!(found["origin cap"].starts_with("warning"), "{found:?}");

        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/swarmcast-limit-replies");
        let cap_file = rig.path("data/cap.toml");
        // The script needs a /proc that has this namespace's process ids.
        server.sh(&format!(
            "unshare --mount-proc {script} origin {} {}",
            origin.child.id(),
            cap_file.display()
        ));
        origin.wait_to_say("no_kernel_limit has passed");
        assert!(server.sh("nft list ruleset").contains(AT_12_MBIT));
    });
}
