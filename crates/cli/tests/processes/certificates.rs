//! Renewing the TLS certificate of a running origin.

use std::fs;
use std::process::{Command, Stdio};

use crate::rig::internet::{Host, Internet};
use crate::rig::*;

pub fn openssl(rig: &Rig, arguments: &str) -> String {
    let mut command = Command::new("openssl");
    command.args(arguments.split(' ')).current_dir(rig.path("")).stdin(Stdio::null());
    String::from_utf8_lossy(&command.output().unwrap().stdout).into_owned()
}

#[test]
fn a_renewed_certificate_is_used_without_a_restart_and_a_bad_one_is_not() {
    let rig = Rig::new();
    for name in ["first", "second"] {
        let files = format!("-keyout {name}.key -out {name}.crt");
        openssl(&rig, &format!("req -x509 -newkey rsa:2048 -nodes -subj /CN={name} {files}"));
    }
    let install = |from: &str, to: &str| fs::rename(rig.path(from), rig.path(to)).unwrap();
    install("first.crt", "crt");
    install("first.key", "key");
    let origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --tls-cert crt --tls-key key");
    let presents = |name: &str| {
        let said = openssl(&rig, &format!("s_client -connect {}", rig.address()));
        said.replace(' ', "").contains(&format!("subject=CN={name}"))
    };
    wait_until("it takes HTTPS", || presents("first"));

    install("second.crt", "crt");
    origin.wait_to_say("Keeping the old TLS certificate");
    assert!(presents("first"));

    install("second.key", "key");
    origin.wait_to_say("renewed TLS certificate");
    assert!(presents("second"));
}

fn origin_trusting(authority: &str, host: &Host, rig: &Rig, flags: &str) -> Process {
    let mut command = host.adopt(&rig.command(&format!("origin --data data {flags}")));
    let origin =
        Process::spawn(command.env("SSL_CERT_FILE", rig.path(authority)).stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    origin
}

#[test]
fn an_app_is_not_locked_out_of_a_paid_stream_by_a_certificate_that_it_would_refuse() {
    Internet::run(0, |internet| {
        let (server, home) = (internet.server("50mbit"), internet.server("50mbit"));
        internet.set_names("11.1.0.2 live.test");
        for (authority, address, flaw) in [
            ("none", "--advertise live.test", "is not from a trusted authority"),
            ("ca.crt", "--listen 11.1.0.2:7351", "is not for 11.1.0.2"),
        ] {
            let rig = Rig::new();
            crate::check::issue(&rig, "live.test", 90);
            let flags =
                format!("--cap 30Mbit --require-tickets --tls-cert crt --tls-key key {address}");
            let mut origin = origin_trusting(authority, &server, &rig, &flags);
            let _encoder = Encoder::start(&mut origin);
            let link = String::from_utf8(rig.output_of("ticket --data data")).unwrap();
            let command = home.adopt(&rig.command(""));
            watch_on(&[Viewer::recording_with(command, link.trim(), "--peers none")], 10);
            origin.wait_to_say(&format!("in the clear, since --tls-cert {flaw}"));
        }
    });
}

#[test]
fn an_app_fetches_a_paid_stream_over_tls_on_any_port() {
    Internet::run(0, |internet| {
        let (rig, server, home) =
            (Rig::new(), internet.server("50mbit"), internet.server("50mbit"));
        internet.set_names("11.1.0.2 live.test");
        crate::check::issue(&rig, "live.test", 90);
        let flags =
            "--cap 30Mbit --require-tickets --tls-cert crt --tls-key key --advertise live.test";
        let mut origin = origin_trusting("ca.crt", &server, &rig, flags);
        let _encoder = Encoder::start(&mut origin);
        // Counts the segments that begin with "GET ", after a header with timestamps.
        server.sh("nft add table inet clear
            nft add chain inet clear in '{ type filter hook input priority 0; }'
            nft add rule inet clear in tcp dport 7350 @th,256,32 0x47455420 counter");
        let is_fetched_in_the_clear = |link: &str| {
            let mut command = home.adopt(&rig.command(""));
            command.env("SSL_CERT_FILE", rig.path("ca.crt"));
            watch_on(&[Viewer::recording_with(command, link.trim(), "--peers none")], 10);
            !server.sh("nft list table inet clear").contains("packets 0 ")
        };
        let ticket = || String::from_utf8(rig.output_of("ticket --data data")).unwrap();
        assert!(!is_fetched_in_the_clear(&ticket()));
        assert!(is_fetched_in_the_clear(&ticket().replace("&tls", "")), "the control");
    });
}

#[test]
fn a_certificate_that_has_expired_is_warned_of() {
    let rig = Rig::new();
    openssl(&rig, "req -newkey rsa:2048 -nodes -subj /CN=old -keyout key -out request");
    fs::write(rig.path("names"), "subjectAltName=DNS:old").unwrap();
    openssl(&rig, "x509 -req -in request -signkey key -days 0 -extfile names -out crt");
    let origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --tls-cert crt --tls-key key");
    origin.wait_to_say("Warning (no_certificate)");
}
