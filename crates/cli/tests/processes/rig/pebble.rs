//! Pebble, the certificate authority that Let's Encrypt publishes for tests.

use std::fs;
use std::process::Command;

use super::internet::Host;
use super::{Process, Rig, wait_until};

/// It refuses to certify this name.
pub const FORBIDDEN_NAME: &str = "forbidden.test";

/// Starts one as `ca.test`, whose certificates last `life_s` seconds. The rig's `ca.crt` then holds
/// what it takes to trust both the authority and what it issues.
pub fn start(host: &Host, rig: &Rig, life_s: u32) -> Process {
    let mut openssl = Command::new("openssl");
    let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=ca.test \
        -addext subjectAltName=DNS:ca.test -addext basicConstraints=CA:FALSE -keyout ca.key -out ca.crt";
    Process::spawn(openssl.args(request.split_whitespace()).current_dir(rig.path(""))).succeeds();
    let config = serde_json::json!({ "pebble": {
        "listenAddress": ":443",
        "managementListenAddress": ":15000",
        "certificate": rig.path("ca.crt"),
        "privateKey": rig.path("ca.key"),
        "tlsPort": 443,
        "certificateValidityPeriod": life_s,
        "domainBlocklist": [FORBIDDEN_NAME],
    }});
    fs::write(rig.path("pebble.json"), config.to_string()).unwrap();
    let mut pebble = host.command("pebble");
    // By default it dawdles and rejects good requests, at random.
    pebble.env("PEBBLE_VA_NOSLEEP", "1").env("PEBBLE_WFE_NONCEREJECT", "0");
    let pebble = Process::spawn(pebble.arg("-config").arg(rig.path("pebble.json")));

    let get = |port, path| {
        host.sh(&format!(
            "printf 'GET {path} HTTP/1.0\\r\\n\\r\\n' | openssl s_client -quiet 127.0.0.1:{port} || true"
        ))
    };
    wait_until("Pebble answers", || {
        get(443, "/dir").contains("newOrder") && get(15_000, "/roots/0").contains("BEGIN")
    });
    let own = fs::read_to_string(rig.path("ca.crt")).unwrap();
    let root = get(15_000, "/roots/0").split_once("\r\n\r\n").unwrap().1.to_owned();
    fs::write(rig.path("ca.crt"), own + &root).unwrap();
    pebble
}
