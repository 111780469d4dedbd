//! Replays the committed corpus: inputs that reach the most code, and every one that found a fault.

use std::fs;
use std::path::Path;

fn replay(name: &str, target: fn(&[u8])) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    let paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    for path in paths {
        println!("{}", path.display());
        target(&fs::read(path).unwrap());
    }
}

#[test]
fn no_message_changes_its_meaning_or_is_amplified() {
    replay("wire", swarmcast_fuzz::wire);
}

#[test]
fn no_transport_stream_loses_bytes_unnoticed() {
    replay("ts", swarmcast_fuzz::ts);
}

#[test]
fn no_damage_to_the_log_defeats_recovery() {
    replay("log", swarmcast_fuzz::log);
}

#[test]
fn no_text_upsets_the_watch_link_parser() {
    replay("watch_link", swarmcast_fuzz::watch_link);
}

#[test]
fn no_neighbour_makes_a_viewer_break_a_promise() {
    replay("neighbour", swarmcast_fuzz::neighbour);
}

#[test]
fn no_ticket_is_accepted_for_more_than_it_says() {
    replay("ticket", swarmcast_fuzz::ticket);
}
