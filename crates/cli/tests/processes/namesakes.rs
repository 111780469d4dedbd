//! Matches that have had one name are never taken for each other.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::rig::*;
use crate::serve::{Served, TOKEN, text};

fn send(server: &Served, method: &str, path: &str) -> TcpStream {
    let mut connection = TcpStream::connect(server.address.trim_start_matches("http://")).unwrap();
    let headers = format!("Host: a\r\nConnection: close\r\nAuthorization: Bearer {TOKEN}\r\n");
    connection.write_all(format!("{method} {path} HTTP/1.1\r\n{headers}\r\n").as_bytes()).unwrap();
    connection
}

/// The whole response, with no redirect followed.
fn get(server: &Served, path: &str) -> String {
    std::io::read_to_string(send(server, "GET", path)).unwrap()
}

fn site_of(stream: &Value) -> &str {
    text(&stream["id"]).split_once('.').unwrap().0
}

#[test]
fn a_name_has_no_playlists_and_a_removed_match_tells_the_edge_no() {
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "--hls");
    let old = server.put("final", &json!({"tickets": true}));
    server.ok("DELETE", "/api/streams/final", "");
    let new = server.put("final", &json!({}));
    let location = format!("location: ../../{}/hls/master.m3u8?ticket=a\r\n", site_of(&new));
    assert!(get(&server, "/final/hls/master.m3u8?ticket=a").contains(&location));
    assert_ne!(site_of(&old), site_of(&new));
    for site in ["final", site_of(&old)] {
        let question = format!("/{site}/hls/p0/m0-2.m3u8.allowed");
        wait_until("there is a verdict", || {
            get(&server, &question).contains("swarmcast-refusal: 404")
        });
    }

    server.ok("DELETE", "/api/streams/final", "");
    drop(server);
    let server = Served::start(&rig, "data", "--hls");
    server.states();
    let status = server.ok("GET", "/final/status", "");
    assert!(text(&new["audiences"]["stream"]).starts_with(text(&status["stream"])));
}

#[test]
fn a_deletion_is_refused_or_carried_out_and_never_guesses_among_removed_matches() {
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "");
    let [kept, ..] = ["kept", "copied", "foreign"].map(|name| server.put(name, &json!({})));
    let delete =
        |name: &str| rig.spawn(&format!("stream remove {name} --delete-recording --data data"));
    rig.output_of("stream remove kept --data data");
    delete("kept").fails_with(text(&kept["id"]));
    fs::copy(rig.path("data/streams/kept/key"), rig.path("data/streams/foreign/key")).unwrap();
    delete("foreign").fails_with("another stream's");
    fs::set_permissions(rig.path("data/streams/copied/key"), Permissions::from_mode(0o644))
        .unwrap();
    delete("copied").succeeds();
    delete(text(&kept["id"])).succeeds();
    wait_until("both are gone", || fs::read_dir(rig.path("data/streams")).unwrap().count() == 1);
    assert_eq!(server.states(), ["foreign not-begun"]);
}

#[test]
fn a_withdrawal_can_be_read_by_the_servers_user_and_a_mistyped_id_is_pointed_out() {
    let rig = Rig::new();
    Served::start(&rig, "data", "").states();
    let file = rig.path("data/withdrawn-trackers");
    fs::write(&file, "").unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
    let key = String::from_utf8(rig.output_of("tracker-key --data data")).unwrap();
    let id = u32::from_str_radix(key.split(' ').nth(1).unwrap(), 16).unwrap();
    let withdraw = |id: u32| rig.spawn(&format!("tracker-key --data data --withdraw {id:08x}"));
    withdraw(id ^ 0x10).wait_to_say("mistyped");
    let mut right = withdraw(id);
    right.succeeds();
    assert!(!right.said().contains("mistyped"));
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o644);
}

#[test]
fn tickets_are_sold_and_an_abandoned_request_is_dropped_while_the_disk_stalls() {
    let rig = Rig::new();
    let server = Served::start(&rig, "data", "");
    let [derby, _] = ["derby", "cup"].map(|name| server.put(name, &json!({"tickets": true})));
    // A deletion reads the stream's link, and reading a pipe stalls until its writer has gone.
    let link = rig.path("data/streams/derby/link");
    Process::spawn(Command::new("mkfifo").arg(rig.path("pipe"))).succeeds();
    fs::rename(rig.path("pipe"), &link).unwrap();
    let path = format!("/api/streams/{}?recording=delete", text(&derby["id"]));
    let mut deletion = send(&server, "DELETE", &path);
    let stall = fs::File::create(&link).unwrap();
    server.ok("POST", "/api/tickets", r#"{"stream": "cup"}"#);
    deletion.shutdown(Shutdown::Write).unwrap();
    assert_eq!(deletion.read(&mut [0]).unwrap_or(0), 0);
    server.ok("POST", "/api/tickets", r#"{"stream": "cup"}"#);
    drop(stall);
    server.ok("POST", "/api/streams/cup/end", "");
    assert_eq!(server.states(), ["cup over", "derby not-begun"]);
}

#[test]
fn a_servers_own_link_is_kept_from_other_users_and_from_viewers() {
    use std::os::unix::fs::MetadataExt;
    let rig = Rig::new();
    Served::start(&rig, "data", "").put("final", &json!({}));
    assert_eq!(rig.path("data/link").metadata().unwrap().mode() & 0o077, 0);
    let output = rig.command("ticket --data data").output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
}
