//! Replays the committed corpus: inputs that reach the most code, and every one that found a fault.

use std::fs;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use swarmcast_fuzz::time_limited;

/// The time limit counts the whole process, so only one target runs at once.
static TURN: Mutex<()> = Mutex::new(());

fn replay(name: &str, target: impl Fn(&[u8])) {
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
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
    replay("wire", |input| time_limited(swarmcast_fuzz::wire, input));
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
    replay("ticket", |input| time_limited(swarmcast_fuzz::ticket, input));
}

#[test]
fn no_stun_message_crashes_or_stalls_a_node() {
    replay("stun", |input| time_limited(swarmcast_fuzz::stun, input));
}

#[test]
fn no_dtls_record_crashes_or_stalls_a_node() {
    replay("dtls", |input| time_limited(swarmcast_fuzz::dtls, input));
}

#[test]
fn no_sctp_packet_crashes_or_stalls_a_node() {
    replay("sctp", |input| time_limited(swarmcast_fuzz::sctp, input));
}

#[test]
fn no_signalling_message_crashes_or_stalls_a_node() {
    replay("signal", |input| time_limited(swarmcast_fuzz::signal, input));
}

#[test]
fn no_http_request_crashes_or_stalls_a_node() {
    replay("http", |input| time_limited(swarmcast_fuzz::http, input));
}

#[test]
fn no_rtmp_client_publishes_without_the_key_or_stalls_an_origin() {
    replay("rtmp", |input| time_limited(swarmcast_fuzz::rtmp, input));
}

#[test]
fn no_srt_caller_publishes_without_the_passphrase_or_is_sent_more_than_it_sent() {
    replay("srt", |input| time_limited(swarmcast_fuzz::srt, input));
}

#[test]
fn no_request_to_a_viewers_port_stalls_it_or_names_another_site() {
    replay("player_http", |input| time_limited(swarmcast_fuzz::player_http, input));
}

#[test]
fn no_input_crashes_an_origin() {
    replay("input", swarmcast_fuzz::input);
}

#[test]
fn no_signed_video_crashes_a_viewer() {
    replay("remux", swarmcast_fuzz::remux);
}

#[test]
fn no_claim_crashes_a_tracker_or_overdraws_the_edge() {
    replay("tracker", swarmcast_fuzz::tracker);
}

#[test]
fn no_post_crashes_a_tracker_or_aims_a_browser_at_a_strangers_network() {
    replay("post", swarmcast_fuzz::post);
}

#[test]
fn no_edge_makes_a_viewer_break_a_promise() {
    replay("edge", swarmcast_fuzz::edge);
}

#[test]
fn no_request_crashes_or_stalls_the_dashboard() {
    replay("dashboard", |input| time_limited(swarmcast_fuzz::dashboard, input));
}

#[test]
fn no_playlist_crashes_or_stalls_an_origin() {
    replay("playlist", |input| time_limited(swarmcast_fuzz::playlist, input));
}

#[test]
fn no_request_to_the_api_spoils_its_file_or_a_page() {
    replay("api", swarmcast_fuzz::api);
}

#[test]
fn no_damage_makes_rewind_give_what_was_not_recorded() {
    replay("archive", swarmcast_fuzz::archive);
}

#[test]
fn no_tracker_or_meddler_crashes_a_server() {
    replay("control", swarmcast_fuzz::control);
}

#[test]
fn no_data_folder_crashes_a_command_that_reads_it() {
    replay("folder", swarmcast_fuzz::folder);
}

#[test]
fn no_tracker_or_edge_makes_an_opening_play_wrong_video() {
    replay("opening", swarmcast_fuzz::opening);
}

#[test]
fn no_address_opens_a_paid_replay() {
    replay("replay", swarmcast_fuzz::replay);
}

#[test]
fn no_list_or_key_of_trackers_changes_its_meaning() {
    replay("tracker_files", swarmcast_fuzz::tracker_files);
}
