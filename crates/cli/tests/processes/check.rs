//! `swarmcast check`, against real servers with one thing wrong at a time.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::homes::origin_on;
use crate::rig::internet::{Host, Internet};
use crate::rig::*;

const TLS: &str = "--tls-cert crt --tls-key key --advertise live.test";
const NO_VIDEO_BY_HTTPS: (&str, &str) = ("viewer https-only", "gets no video");
const NOT_ON_443: (&str, &str) = ("viewer https-only", "cannot reach 11.1.0.2:7350");

/// Has a private authority issue `crt` and `key`.
pub fn issue(rig: &Rig, name: &str, days: u32) {
    issue_with_key(rig, name, days, "ec -pkeyopt ec_paramgen_curve:P-256");
}

fn issue_with_key(rig: &Rig, name: &str, days: u32, key: &str) {
    let request = format!("req -x509 -newkey {key} -nodes");
    let authority = format!("{request} -subj /CN=authority -keyout ca.key -out ca.crt -days 90");
    let leaf = format!(
        "{request} -subj /CN={name} -CA ca.crt -CAkey ca.key -keyout key -out crt -days {days} \
        -addext subjectAltName=DNS:{name} -addext basicConstraints=CA:FALSE"
    );
    for arguments in [authority, leaf].iter().skip(rig.path("ca.crt").exists().into()) {
        let mut openssl = Command::new("openssl");
        Process::spawn(openssl.args(arguments.split_whitespace()).current_dir(rig.path("")))
            .succeeds();
    }
}

/// Each check that did not pass, as `subject check`, with its outcome and its detail.
pub fn problems(host: &Host, rig: &Rig, link: &str) -> BTreeMap<String, String> {
    let mut command = host.adopt(&rig.command(&format!("check --json {link}")));
    let output = command.env("SSL_CERT_FILE", rig.path("ca.crt")).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let checks = report["checks"].as_array().unwrap();
    assert_eq!(output.status.success(), checks.iter().all(|it| it["outcome"] != "failed"));
    assert_eq!(report["ok"], output.status.success());
    let describe = |check: &Value| {
        let text = |field: &str| check[field].as_str().unwrap().to_owned();
        assert!(!text("remedy").is_empty());
        (text("subject") + " " + &text("check"), text("outcome") + ": " + &text("detail"))
    };
    checks
        .iter()
        .filter(|it| it["outcome"] != "ok" && it["outcome"] != "skipped")
        .map(describe)
        .collect()
}

#[track_caller]
pub fn assert_only(found: BTreeMap<String, String>, expected: &[(&str, &str)]) {
    let is_expected =
        |(check, words): &(&str, &str)| found.get(*check).is_some_and(|it| it.contains(words));
    assert!(found.len() == expected.len() && expected.iter().all(is_expected), "{found:#?}");
}

#[test]
fn it_passes_a_sound_broadcast_and_names_a_closed_port_or_a_bad_certificate() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("50mbit"));
        let home = internet.home("20mbit", "masquerade");
        internet.set_names("11.1.0.2 live.test\n2001:db8:1::2 live.test");
        issue(&rig, "live.test", 60);
        let go_live = || {
            let mut origin =
                origin_on(&server, &rig, &format!("--cap 20Mbit --listen [::]:443 {TLS}"));
            let encoder = Encoder::start(&mut origin);
            origin.wait_to_say("live:");
            (origin, encoder)
        };
        let (origin, encoder) = go_live();
        let check = || problems(&home.computer, &rig, "data/link");
        assert_only(check(), &[]);

        server.sh("nft add table inet wall; nft add chain inet wall in '{ type filter hook input priority 0; }'");
        for (rule, expected) in [
            ("tcp dport 443 reject", &[("origin tcp", "failed"), NO_VIDEO_BY_HTTPS][..]),
            ("meta nfproto ipv6 udp dport 443 drop", &[("origin ipv6", "warning")]),
        ] {
            server.sh(&format!("nft add rule inet wall in {rule}"));
            assert_only(check(), expected);
            server.sh("nft flush chain inet wall in");
        }
        issue(&rig, "live.test", 3);
        origin.wait_to_say("renewed TLS");
        assert_only(check(), &[("origin certificate", "warning: it expires")]);
        // One for another name is taken only at a start.
        issue(&rig, "other.test", 60);
        origin.wait_to_say("Keeping the old TLS certificate: the file's is not for live.test");
        drop((origin, encoder));
        let _on_air = go_live();
        assert_only(check(), &[("origin certificate", "another name"), NO_VIDEO_BY_HTTPS]);
        server.sh("nft add rule inet wall in udp dport 443 drop");
        assert!(check()["origin udp"].starts_with("failed"));
    });
}

#[test]
fn after_the_end_it_fetches_the_replay_and_blames_no_network() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("50mbit"));
        internet.set_names("11.1.0.2 live.test\n2001:db8:1::2 live.test");
        issue(&rig, "live.test", 60);
        let flags = format!("--cap 20Mbit --listen [::]:443 --rewind 1h {TLS}");
        let mut origin = origin_on(&server, &rig, &flags);
        let encoder = Encoder::start(&mut origin);
        origin.wait_to_say("live:");
        encoder.finish();
        origin.wait_to_say("now plays the replay");
        assert_only(problems(&internet.server("50mbit"), &rig, "data/link"), &[]);
    });
}

#[test]
fn it_says_that_an_rsa_certificate_is_costly() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("50mbit"));
        internet.set_names("11.1.0.2 live.test");
        issue_with_key(&rig, "live.test", 60, "rsa:2048");
        let origin = origin_on(&server, &rig, &format!("--cap 20Mbit {TLS}"));
        origin.wait_to_say("no_input");
        let found = problems(&internet.server("50mbit"), &rig, "data/link");
        assert!(found["origin certificate"].starts_with("warning: its key is RSA"), "{found:#?}");
    });
}

#[test]
fn it_names_a_missing_encoder_standby_edge_or_name_and_a_stale_link() {
    Internet::run(0, |internet| {
        let (rig, server, home) =
            (Rig::new(), internet.server("50mbit"), internet.server("50mbit"));
        internet.set_names("11.1.0.2 live.test");
        let partners = "--standby 11.1.0.2:7351 --edge http://11.1.0.2:8080 --edge-budget 9Mbit \
            --second-edge http://11.1.0.2:8081";
        let origin =
            origin_on(&server, &rig, &format!("--cap 20Mbit {partners} --tracker gone.test:1"));
        origin.wait_to_say("no_input");
        let stale = rig.link().split_once('@').unwrap().1.to_owned();
        let other_key = swarmcast_proto::SigningKey::from_bytes(&[1; 32]).stream();
        fs::write(rig.path("stale"), format!("swarmcast://{}@{stale}", hex::encode(other_key.0)))
            .unwrap();
        assert_only(
            problems(&home, &rig, "stale"),
            &[
                ("origin udp", "does not hold the link's key"),
                ("origin certificate", "warning: there is none"),
                ("origin state", "failed: waiting for input"),
                ("origin partner", "failed"),
                ("standby udp", "failed"),
                ("standby tcp", "failed"),
                ("tracker name", "failed: cannot find gone.test"),
                ("edge certificate", "warning"),
                ("edge origin", "failed: no answer"),
                ("edge standby", "failed: no answer"),
                ("edge2 certificate", "warning"),
                ("edge2 origin", "failed: no answer from http://11.1.0.2:8081"),
                ("edge2 standby", "failed: no answer"),
                ("viewer stream", "failed: no video"),
                NOT_ON_443,
            ],
        );
    });
}

#[test]
fn it_warns_of_a_symmetric_nat_and_tells_a_viewer_with_no_ticket_so() {
    Internet::run(0, |internet| {
        let (rig, server, open) =
            (Rig::new(), internet.server("50mbit"), internet.server("50mbit"));
        let strict = internet.home("20mbit", "masquerade fully-random");
        let mut origin = origin_on(&server, &rig, "--cap 20Mbit --require-tickets");
        let _encoder = Encoder::start(&mut origin);
        let ticket = || String::from_utf8(rig.output_of("ticket --data data")).unwrap();
        let peers = [open.viewer(ticket().trim(), "")];
        watch_on(&peers, 10);
        origin.wait_to_say("live:");
        let no_tls = ("origin certificate", "warning");
        assert_only(
            problems(&strict.computer, &rig, &ticket()),
            &[no_tls, NOT_ON_443, ("viewer nat", "strict")],
        );
        assert_only(
            problems(&open, &rig, "data/link"),
            &[no_tls, NOT_ON_443, ("viewer stream", "turned away")],
        );
    });
}

#[test]
fn it_fails_a_stream_that_begins_but_does_not_keep_coming() {
    Internet::run(0, |internet| {
        let (rig, server, home) =
            (Rig::new(), internet.server("50mbit"), internet.server("50mbit"));
        let mut origin = origin_on(&server, &rig, "--cap 20Mbit");
        let _encoder = Encoder::start(&mut origin);
        origin.wait_to_say("live:");
        home.sh("nft add table inet wall; nft add chain inet wall in '{ type filter hook input priority 0; }'
            nft add rule inet wall in meta length gt 500 quota over 1000 kbytes drop");
        let found = problems(&home, &rig, "data/link");
        assert!(found.get("viewer stream").is_some_and(|it| it.contains("stopped")), "{found:#?}");
    });
}

#[test]
fn it_fails_an_edge_or_a_tracker_that_belongs_to_another_stream_or_origin() {
    Internet::run(0, |internet| {
        let (rig, other, server) = (Rig::new(), Rig::new(), internet.server("50mbit"));
        let _stranger = origin_on(&server, &other, "--cap 20Mbit --listen 11.1.0.2:7360");
        let partners = "--standby 11.1.0.2:7370 --tracker 11.1.0.2:7351 --tracker 11.1.0.2:7352";
        let origin = origin_on(&server, &rig, &format!("--cap 20Mbit {partners}"));
        let track = |link: &str, port| {
            let tracker = rig.command(&format!("tracker {link} --listen 11.1.0.2:{port}"));
            Process::spawn(&mut server.adopt(&tracker))
        };
        let _trackers = [track(&rig.link(), 7351), track(&other.link(), 7352)];
        origin.wait_to_say("no_input");
        // An origin's own port stands in for a cache that sends every request there.
        let through =
            |port| problems(&server, &rig, &format!("{}&edge=http://11.1.0.2:{port}", rig.link()));
        let (own, strange) = std::thread::scope(|scope| {
            let strange = scope.spawn(|| through(7360));
            (through(7350), strange.join().unwrap())
        });
        for (found, check, words) in [
            (&own, "edge origin", "warning: http://11.1.0.2:7350 reaches the origin"),
            (&own, "edge standby", "asks the origin in place of the standby"),
            (&strange, "edge origin", "another stream's origin"),
            (&own, "tracker link", "failed: it tracks another stream"),
        ] {
            assert!(found.get(check).is_some_and(|it| it.contains(words)), "{found:#?}");
        }
    });
}

#[test]
fn browsers_are_given_the_address_that_the_name_has_now_and_it_checks_that() {
    Internet::run(0, |internet| {
        let (rig, server, home) =
            (Rig::new(), internet.server("50mbit"), internet.server("50mbit"));
        internet.set_names("11.1.0.2 live.test");
        // The origin has its own idea of names.
        let set_own_names = |lines| fs::write(rig.path("hosts"), lines).unwrap();
        set_own_names("11.9.0.2 live.test\n");
        let script = "mount -n --bind hosts /etc/hosts && \
            exec $0 origin --data data --cap 20Mbit --advertise live.test";
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", script]).arg(swarmcast().get_program());
        let mut origin =
            Process::spawn(server.adopt(command.current_dir(rig.path(""))).stdin(Stdio::piped()));
        let _encoder = Encoder::start(&mut origin);
        origin.wait_to_say("live:");
        let complaint = || problems(&home, &rig, "data/link").remove("origin webrtc");
        assert!(complaint().is_some_and(|it| it.contains("11.9.0.2")));

        // Debian writes this for a machine's own name.
        set_own_names("127.0.1.1 live.test\n");
        wait_until("browsers are given an address that answers", || complaint().is_none());
    });
}
