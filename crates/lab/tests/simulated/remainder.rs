//! Peers give what they can, and servers send the rest.

use crate::gate::{Draw, Figures, judge};

fn simulate(draw: Draw, stream: &str, viewers: &str, more: &str) -> Figures {
    let scenario = format!(
        "duration_s = 40\nstream = {{ {stream} }}\norigin = {{ cap_kbps = 30_000, region = 'near' }}\n\
         network = {{ loss = 0.01, jitter_ms = 5, regions = ['near'], rtt_ms = [[30]] }}\n\
         viewers = [{viewers}]\n{more}"
    );
    draw.figures(&scenario)
}

const AMPLE_EDGE: &str = "edge.budget_kbps = 400_000";

#[test]
fn viewers_who_upload_half_a_stream_all_get_the_best_rendition_and_go_on_uploading() {
    let stream = "bitrate_kbps = 2000, renditions_kbps = [2000, 500]";
    let phones = "{ name = 'phones', count = 60, join_s = [0, 10], upload_kbps = [1200, 1600] }";
    judge("half_a_stream", |draw| simulate(draw, stream, phones, AMPLE_EDGE));
}

/// Viewers who book more than their uplinks carry are late for all their children, who then fetch the same video.
#[test]
fn viewers_who_upload_about_one_stream_beside_an_edge_are_not_overbooked() {
    let homes = "{ name = 'homes', count = 60, join_s = [0, 10], upload_kbps = [1800, 2400] }";
    judge("not_overbooked", |draw| simulate(draw, "bitrate_kbps = 2000", homes, AMPLE_EDGE));
}

#[test]
fn when_the_strongest_viewers_crash_the_edge_covers_for_them_and_nobody_is_shed() {
    let viewers = "{ name = 'strong', count = 10, join_s = [0, 3], upload_kbps = [10_000, 12_000] }, \
        { name = 'weak', count = 40, join_s = [4, 10], upload_kbps = [600, 1000] }";
    let more = format!(
        "{AMPLE_EDGE}\nfaults = [{{ kind = 'crash', group = 'strong', share = 0.7, during_s = [18, 18] }}]"
    );
    judge("strongest_crash", |draw| simulate(draw, "bitrate_kbps = 2000", viewers, &more));
}

/// The swarm alone can still carry the lowest rendition. See journals 3300 and 3301.
#[test]
fn viewers_play_on_when_uplinks_have_slumped_and_the_edge_then_fails() {
    const SCENARIO: &str = "
        duration_s = 75
        stream = { bitrate_kbps = 1200, renditions_kbps = [1200, 550, 210] }
        origin = { cap_kbps = 10_000, region = 'near' }
        edge = { budget_kbps = 250_000 }
        network = { loss = 0.03, jitter_ms = 10, regions = ['near'], rtt_ms = [[60]] }
        viewers = [{ name = 'homes', count = 100, join_s = [0, 10], upload_kbps = [1000, 3600], transport = 'webrtc', nat = 'cone' }]
        faults = [
          { kind = 'throttle', during_s = [20, 26], share = 0.7, factor = 0.25 },
          { kind = 'edge_outage', during_s = [38, 38], back_after_s = [25, 25] },
        ]";
    judge("slump_then_outage", |draw| draw.figures(SCENARIO));
}

#[test]
fn a_viewer_on_http_makes_at_most_two_requests_a_second_at_any_bitrate() {
    let television = "{ name = 'tv', count = 1, join_s = [0, 0], upload_kbps = [9000, 9000], \
        download_kbps = [90_000, 90_000], transport = 'webrtc', nat = 'no_udp' }";
    for (name, kbps) in [
        ("requests_at_2", 2_000),
        ("requests_at_3", 3_000),
        ("requests_at_6", 6_000),
        ("requests_at_10", 10_000),
    ] {
        judge(name, |draw| {
            // A lone viewer on HTTP draws nothing that matters, so further draws must take new seeds.
            let draw = Draw { seed: draw.seed + u64::from(draw.redraw), ..draw };
            simulate(draw, &format!("bitrate_kbps = {kbps}"), television, AMPLE_EDGE)
        });
    }
}
