//! Matches in a data folder that release 0.5 has written to.

use std::fs;

use serde_json::json;

use crate::rig::*;
use crate::serve::{Served, text};

/// Writes the list as 0.5 does, with no checksum. It has the folder's secret, and an open stream for each id.
fn write_old_list(rig: &Rig, ids: &[&str]) {
    let path = rig.path("a/streams.json");
    let list: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let streams = ids.iter().map(|id| (id.to_string(), json!({"stage": "open"})));
    let list = json!({"secret": list["secret"], "streams": serde_json::Map::from_iter(streams)});
    fs::write(path, list.to_string()).unwrap();
}

#[test]
fn a_match_of_release_0_5_comes_back_by_its_id() {
    let rig = Rig::new();
    Served::start(&rig, "a", "").ok("GET", "/api/streams", "");
    write_old_list(&rig, &["derby.2"]);
    let server = Served::start(&rig, "a", "");
    let before = server.ok("GET", "/api/streams/derby", "");
    wait_until("it has a link", || rig.path("a/streams/derby.2/link").exists());
    drop(server);

    write_old_list(&rig, &["derby"]);
    let server = Served::start(&rig, "a", "");
    assert_eq!(server.call("PUT", "/api/streams/derby.2", "{}").0, 409);
    server.ok("DELETE", "/api/streams/derby.1", "");
    assert_eq!(server.call("PUT", "/api/streams/derby.3", "{}").0, 400, "it has no folder");
    let after = server.put("derby.2", &json!({}));
    for field in ["id", "name", "audiences", "recording"] {
        assert_eq!(after[field], before[field]);
    }
}

#[test]
fn a_second_folder_made_by_release_0_5_neither_hides_a_recording_nor_shields_it() {
    ["", "log"].into_iter().for_each(check_second_folder_with);
}

fn check_second_folder_with(empty_folder: &str) {
    let rig = Rig::new();
    let server = Served::start(&rig, "a", "");
    let before = server.put("derby", &json!({}));
    wait_until("it has a link", || rig.path("a/streams/derby/link").exists());
    drop(server);
    let id = text(&before["id"]);
    let second = rig.path("a/streams").join(id.trim_end_matches(".1"));
    fs::create_dir_all(second.join(empty_folder)).unwrap();
    for file in ["key", "link"] {
        fs::copy(rig.path("a/streams/derby").join(file), second.join(file)).unwrap();
    }

    let server = Served::start(&rig, "a", "");
    assert_eq!(server.ok("GET", "/api/streams/derby", "")["recording"], before["recording"]);
    server.ok("DELETE", &format!("/api/streams/{id}?recording=delete"), "");
    wait_until("both are gone", || !second.exists() && !rig.path("a/streams/derby").exists());
}
