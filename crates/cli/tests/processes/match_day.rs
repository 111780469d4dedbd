//! The dashboard, relays and paid streams.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use ed25519_dalek::pkcs8::EncodePublicKey;
use ed25519_dalek::pkcs8::spki::der::pem::LineEnding;
use serde_json::Value;
use swarmcast_proto::{Claims, SigningKey, StreamUrl, Ticket};

use crate::rig::{Encoder, Process, Rig, Viewer, take_turn, wait_until, watch_on};

const ORIGIN: &str = "--listen 127.0.0.1:0 --cap 12Mbit --dashboard 127.0.0.1:0";
const TOKEN: &str = "0123456789abcdef";

/// The `IP:PORT` that follows `words` in what a process has said.
fn address_after(process: &Process, words: &str) -> String {
    let prefix = format!("{words} http://");
    process.wait_to_say(&prefix);
    process.said().split_once(&prefix).unwrap().1.split('/').next().unwrap().to_owned()
}

fn metric(address: &str, name: &str) -> Option<f64> {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {TOKEN}\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response.lines().find_map(|line| line.strip_prefix(&format!("swarmcast_{name} "))?.parse().ok())
}

/// The page, once Chromium has run its scripts.
fn render(rig: &Rig, url: &str) -> String {
    let (page, profile) = (rig.path("page.html"), tempfile::tempdir_in(rig.path("")).unwrap());
    let mut chromium = Command::new("chromium");
    chromium
        .args(["--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--dump-dom"])
        .args([
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--virtual-time-budget=900",
        ])
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .arg(url);
    Process::spawn(chromium.stdin(Stdio::null()).stdout(fs::File::create(&page).unwrap()))
        .succeeds();
    fs::read_to_string(page).unwrap()
}

fn panel<'p>(page: &'p str, id: &str) -> &'p str {
    let after = page.split_once(&format!("<section id=\"{id}\">")).expect(page).1;
    after.split_once("</section>").unwrap().0
}

fn ticket(rig: &Rig, flags: &str) -> String {
    String::from_utf8(rig.output_of(&format!("ticket --data data {flags}"))).unwrap().trim().into()
}

#[test]
fn the_dashboard_shows_the_audience_in_chromium_to_whoever_has_the_token() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin(&format!("{ORIGIN} --dashboard-token {TOKEN}"));
    let address = address_after(&origin, "Dashboard at");
    let with_token = format!("http://{address}/#token={TOKEN}");
    origin.wait_to_say("no_input");
    assert!(render(&rig, &with_token).contains("No video is coming in."));

    let _encoder = Encoder::start(&mut origin);
    let _viewers = rig.viewers(3);
    wait_until("viewers are counted", || metric(&address, "on_time_ratio").is_some());
    let mut page = String::new();
    wait_until("the page shows them", || {
        page = render(&rig, &with_token);
        panel(&page, "audience").contains("<strong>3</strong>") && page.contains(">live</p>")
    });
    assert!(panel(&page, "egress").contains("Cap 12 Mbit/s"));
    for id in ["audience", "on-time", "delay", "supply", "egress", "offload", "input"] {
        let panel = panel(&page, id);
        assert!(panel.contains("class=\"area ") && !panel.contains("NaN"), "{panel}");
    }

    let locked = render(&rig, &format!("http://{address}/"));
    assert!(locked.contains("<form id=\"unlock\">") && !locked.contains("<path"), "{locked}");
}

#[test]
fn a_dashboard_is_not_opened_to_the_network_without_a_token() {
    let origin = "origin --data data --listen 127.0.0.1:0 --cap 1Mbit --dashboard 0.0.0.0:0";
    Rig::new().spawn(origin).fails_with("--dashboard-token");
}

#[test]
fn a_json_log_has_nothing_but_objects_with_figures_warnings_and_the_last_error() {
    let rig = Rig::new();
    let origin = rig.origin(&format!("{ORIGIN} --log-format json"));
    let mut rival = rig.spawn(&format!("origin --data data {ORIGIN} --log-format json"));
    assert_eq!(rival.exit().code(), Some(1));
    origin.wait_to_say("\"warning\"");
    origin.wait_to_say("\"cap_bytes_per_second\":1500000");
    let said = rival.said() + &origin.said();
    let whole_lines = said.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let lines: Vec<Value> = whole_lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines[0]["level"], "error");
    assert!(lines.iter().all(|line| line["time"].is_string() && line["message"].is_string()));
    assert!(lines.iter().any(|line| line["event"] == "warning" && line["code"] == "no_input"));
}

#[test]
fn the_log_and_the_metrics_say_why_a_child_and_a_packet_were_dropped() {
    let rig = Rig::new();
    let mut command = rig.command(&format!("origin --data data --input - {ORIGIN}"));
    let mut origin = Process::spawn(command.env("SWARMCAST_LOG", "debug").stdin(Stdio::piped()));
    let dashboard = address_after(&origin, "Dashboard at");
    origin.wait_to_say("Watch with");
    let _encoder = Encoder::start(&mut origin);
    let viewers = rig.viewers(1);
    origin.wait_to_say("DEBUG ChildAdded");
    drop(viewers);
    origin.wait_to_say("reason: TimedOut");
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[9], rig.address()).unwrap();
    for labels in [r#"what="child",reason="timed_out""#, r#"what="packet",reason="malformed""#] {
        let name = format!("dropped_total{{{labels}}}");
        wait_until(&name, || metric(&dashboard, &name).is_some());
    }
    assert!(!origin.said().contains("PacketDropped"), "a stranger must not fill the debug log");
}

#[test]
fn a_relay_carries_viewers_who_give_nothing_and_whom_the_origin_could_not_feed() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 6Mbit --dashboard 127.0.0.1:0");
    let encoder = Encoder::start(&mut origin);
    rig.spawn("relay data/link --cap 1Gbit --listen 127.0.0.1:0").fails_with("ticket --relay");
    let flags = "--cap 200Mbit --listen 127.0.0.1:0 --metrics 127.0.0.1:0";
    let mut relay = rig.spawn(&format!("relay {} {flags}", ticket(&rig, "--relay")));
    let dashboard = address_after(&origin, "Dashboard at");
    wait_until("the origin counts the relay", || metric(&dashboard, "relays") == Some(1.0));

    let viewers: Vec<_> = (0..8).map(|_| Viewer::recording(&rig.link(), "--no-upload")).collect();
    watch_on(&viewers, 40);
    let relayed = metric(&address_after(&relay, "Metrics at"), "sent_bytes_total").unwrap();
    assert!(relayed > 4e6, "the relay sent only {relayed} bytes");
    let tape = encoder.finish();
    relay.succeeds();
    for mut viewer in viewers {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
    }
}

#[test]
fn each_thread_of_a_relay_is_a_relay_to_the_swarm_and_all_end_with_the_broadcast() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 30Mbit --dashboard 127.0.0.1:0");
    let encoder = Encoder::start(&mut origin);
    let flags = "--cap 90Mbit --threads 3 --listen 127.0.0.1:0 --metrics 127.0.0.1:0";
    let mut relay = rig.spawn(&format!("relay {} {flags}", ticket(&rig, "--relay")));
    let (dashboard, metrics) =
        (address_after(&origin, "Dashboard at"), address_after(&relay, "Metrics at"));
    wait_until("the origin counts three", || metric(&dashboard, "relays") == Some(3.0));
    // No one thread can have more than the origin and the other two.
    wait_until("their figures are summed", || metric(&metrics, "parents") > Some(3.0));
    assert!(metric(&metrics, "uplink_bytes_per_second").unwrap() <= 90e6 / 8.0);
    encoder.finish();
    relay.succeeds();
}

#[test]
fn a_paid_stream_plays_for_tickets_from_the_origin_or_its_shop_and_for_nobody_else() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let shop = ed25519_dalek::SigningKey::from_bytes(&[2; 32]).verifying_key();
    fs::write(rig.path("shop.pem"), shop.to_public_key_pem(LineEnding::LF).unwrap()).unwrap();
    let mut origin = rig.origin(&format!("{ORIGIN} --require-tickets --ticket-issuer shop.pem"));
    let _encoder = Encoder::start(&mut origin);
    let sold_by = |secret: u8| {
        let link: StreamUrl = rig.link().parse().unwrap();
        let claims = Claims { expires_s: u32::MAX.into(), subject: None, relay: false };
        let key = SigningKey::from_bytes(&[secret; 32]);
        let ticket = Ticket::mint(&claims, &link.stream, &key).ok();
        StreamUrl { ticket, ..link }.to_string()
    };

    let paying = [ticket(&rig, ""), sold_by(2)].map(|link| Viewer::recording(&link, ""));
    watch_on(&paying, 10);
    // Just after a second begins, a calendar that runs even slightly slow takes this one for good.
    thread::sleep(Duration::new(0, 1_000_000_000 - UNIX_EPOCH.elapsed().unwrap().subsec_nanos()));
    for (link, complaint) in [
        (ticket(&rig, "--valid 0s").replace("?paid&", "?"), "has expired"),
        (rig.link(), "needs a ticket"),
        (rig.link().replace("?paid&", "?"), "needs a ticket"),
        (sold_by(3), "not good for this broadcast"),
    ] {
        let mut viewer = Viewer::recording(&link, "");
        viewer.process.fails_with(complaint);
        assert_eq!(viewer.output().len(), 0);
    }
    assert!(paying.iter().all(|viewer| !viewer.process.said().contains("ticket=")));
}

#[test]
fn other_users_of_the_machine_cannot_read_the_log() {
    use std::os::unix::fs::PermissionsExt;

    let rig = Rig::new();
    let log = rig.path("data/log");
    std::fs::create_dir_all(&log).unwrap();
    std::fs::set_permissions(&log, std::fs::Permissions::from_mode(0o755)).unwrap();
    let _origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --require-tickets");
    assert_eq!(log.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}
