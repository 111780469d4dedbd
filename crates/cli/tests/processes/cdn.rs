//! What an origin and `swarmcast check` do for a CDN. The long runs are in `audit/cases/operations`.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use serde_json::Value;
use swarmcast_node::http_client::probe;
use swarmcast_proto::edge::HLS_PLAYLIST;

use crate::edge::address;
use crate::rig::*;

const FLAGS: &str = "--listen 127.0.0.1:0 --cap 12Mbit --edge-budget 1Gbit";
const CLOUDFRONT: &str = "Via: 1.1 a.cloudfront.net (CloudFront)";

fn origin(rig: &Rig, edge: &str) -> Process {
    let origin = rig.origin(&format!("{FLAGS} --edge {edge}"));
    wait_until("it takes HTTP", || TcpStream::connect(address(rig)).is_ok());
    origin
}

/// The head of the next request or response, which is empty if the connection has closed.
fn read_head(connection: &TcpStream) -> String {
    let lines = BufReader::new(connection).lines().map_while(Result::ok);
    lines.take_while(|line| !line.is_empty()).map(|line| line + "\r\n").collect()
}

#[test]
fn an_edges_idle_connection_outlasts_a_strangers_and_its_errors_have_no_lifetime() {
    let rig = Rig::new();
    let _origin = origin(&rig, "http://edge.test");
    let key = fs::read_to_string(rig.path("data/edge-key")).unwrap();
    let ask = |mut connection: &TcpStream, key: &str| {
        let request =
            format!("GET /hls/none HTTP/1.1\r\nSwarmcast-Edge-Key: {}\r\n\r\n", key.trim());
        connection.write_all(request.as_bytes()).unwrap();
        read_head(connection)
    };
    let [edge, stranger] = [&*key, "guess"].map(|key| {
        let connection = TcpStream::connect(address(&rig)).unwrap();
        assert!(ask(&connection, key).contains("no-store, max-age=0"));
        connection
    });
    stranger.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let end = (&stranger).read(&mut [0]).map_err(|error| error.kind());
    assert!(matches!(end, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "{end:?}");
    assert!(ask(&edge, &key).starts_with("HTTP/1.1 404"));
}

/// What `check` says of a CDN that sends this `header`, and which `answers` given a request and the origin's response.
fn finding(
    header: &'static str,
    answers: impl FnMut(&str, String) -> String + Send + 'static,
) -> String {
    let [found] = findings("", ["origin"], header, answers);
    found
}

/// The same for the edge's checks of these `names`, given the origin's `flags`. One that was not made is empty.
fn findings<const N: usize>(
    flags: &str,
    names: [&str; N],
    header: &'static str,
    mut answers: impl FnMut(&str, String) -> String + Send + 'static,
) -> [String; N] {
    let (rig, listener) = (Rig::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut origin = origin(&rig, &format!("http://{} {flags}", listener.local_addr().unwrap()));
    let server = address(&rig);
    let _encoder = flags.contains("--hls").then(|| {
        let encoder = Encoder::start(&mut origin);
        let playlist = format!("http://{server}{HLS_PLAYLIST}");
        wait_until("it has a playlist", || probe::get(&playlist).is_ok_and(|it| it.status == 200));
        encoder
    });
    thread::spawn(move || {
        for mut caller in listener.incoming().map_while(Result::ok) {
            let request = read_head(&caller);
            let (mut origin, mut response) = (TcpStream::connect(&server)?, Vec::new());
            origin.write_all(format!("{request}Connection: close\r\n\r\n").as_bytes())?;
            // The origin may end with a reset.
            let _ = origin.read_to_end(&mut response);
            let answer = answers(&request, String::from_utf8_lossy(&response).into());
            caller
                .write_all(answer.replacen("\r\n", &format!("\r\n{header}\r\n"), 1).as_bytes())?;
        }
        std::io::Result::Ok(())
    });
    let output = rig.command(&format!("check --json {}", rig.link())).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    names.map(|name| {
        let mut checks = report["checks"].as_array().unwrap().iter();
        let found = checks.find(|it| it["subject"] == "edge" && it["check"] == name);
        found.map(Value::to_string).unwrap_or_default()
    })
}

fn bare(status: &str) -> String {
    format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n")
}

#[test]
fn check_passes_a_firewall_that_wants_a_user_agent_and_names_the_setting_for_the_key() {
    let found = finding("Server: cloudflare", |request, response| {
        if request.contains("user-agent: swarmcast/") { response } else { bare("403 Forbidden") }
    });
    assert!(found.contains("reaches the origin") && found.contains("Transform Rule"), "{found}");
}

#[test]
fn check_fails_a_cdn_that_keeps_errors() {
    let mut kept = None;
    let found =
        finding("Server: cloudflare", move |_, response| kept.get_or_insert(response).clone());
    assert!(found.contains("keeps errors") && found.contains("Edge TTL"), "{found}");
}

#[test]
fn check_names_the_firewall_that_refuses_apps() {
    let found = finding(CLOUDFRONT, |_, _| bare("403 Forbidden"));
    assert!(found.contains("refuses apps") && found.contains("AWS WAF"), "{found}");
}

#[test]
fn check_fails_a_cdn_that_redirects() {
    let found = finding("Location: /elsewhere", |_, _| bare("302 Found"));
    assert!(found.contains("follow no redirect"), "{found}");
}

#[test]
fn check_fails_a_cdn_that_drops_the_cors_header() {
    let found =
        finding("Via: 1.1 varnish", |_, response| response.replace("access-control-", "x-"));
    assert!(found.contains("lets no page read"), "{found}");
}

#[test]
fn check_fails_a_playlist_only_if_the_cdn_does_not_keep_it() {
    let found = |header| findings("--hls", ["hls"], header, |_, response| response);
    let [[kept], [passed]] = ["CF-Cache-Status: MISS", "CF-Cache-Status: DYNAMIC"].map(found);
    assert!(kept.contains(r#""ok""#), "{kept}");
    assert!(passed.contains(r#""failed""#) && passed.contains("Cache Rule"), "{passed}");
}

#[test]
fn check_warns_of_a_cdn_that_ignores_a_playlists_query() {
    let mut kept = None;
    let answers = move |request: &str, response| match request.contains(HLS_PLAYLIST) {
        true => String::clone(kept.get_or_insert(response)),
        false => response,
    };
    let [found] = findings("--hls", ["hls"], CLOUDFRONT, answers);
    assert!(found.contains(r#""warning""#) && found.contains("cache policy"), "{found}");
}

#[test]
fn check_names_the_timeouts_for_failing_over_only_for_cloudfront_with_a_standby() {
    // It closes each connection, so that `check` need not wait for it.
    let standby = TcpListener::bind("127.0.0.1:0").unwrap();
    let flags = format!("--standby {}", standby.local_addr().unwrap());
    thread::spawn(move || standby.incoming().for_each(drop));
    let [[both], [lone], [other]] = thread::scope(|scope| {
        [(&*flags, CLOUDFRONT), ("", CLOUDFRONT), (&*flags, "Via: 1.1 varnish")]
            .map(|(flags, via)| scope.spawn(move || findings(flags, ["failover"], via, |_, it| it)))
            .map(|check| check.join().unwrap())
    });
    assert!(both.contains(r#""skipped""#) && both.contains("1 connection attempt"), "{both}");
    assert_eq!([lone, other], ["", ""]);
}

#[test]
fn an_edge_with_a_budget_has_no_playlist_whose_players_go_uncounted() {
    for (flag, status) in [("", "HTTP/1.1 403"), ("--hls-outside-budget", "HTTP/1.1 200")] {
        let rig = Rig::new();
        let mut origin = origin(&rig, &format!("http://127.0.0.1:1 --hls {flag}"));
        let _encoder = Encoder::start(&mut origin);
        let playlist = format!("http://{}{HLS_PLAYLIST}", address(&rig));
        wait_until("it has a playlist", || probe::get(&playlist).is_ok_and(|it| it.status == 200));
        let key = fs::read_to_string(rig.path("data/edge-key")).unwrap();
        let request = format!("GET {HLS_PLAYLIST} HTTP/1.1\r\nSwarmcast-Edge-Key: {}", key.trim());
        let mut edge = TcpStream::connect(address(&rig)).unwrap();
        edge.write_all((request + "\r\n\r\n").as_bytes()).unwrap();
        assert!(read_head(&edge).starts_with(status), "{flag}");
    }
}
