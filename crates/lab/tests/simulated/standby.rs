//! Small simulated swarms whose origin is lost, and whose standby takes over.

use swarmcast_lab::soak;

use crate::gate::{Draw, Figures, judge};

#[test]
fn viewers_who_have_only_the_edge_follow_a_takeover_within_a_few_seconds() {
    judge("edge_follows_takeover", |draw| {
        let text = "duration_s = 50\nstream = { bitrate_kbps = 2000 }\n\
             origin = { cap_kbps = 14_000, region = 'near', standby = true }\n\
             network = { loss = 0.02, jitter_ms = 10, regions = ['near'], rtt_ms = [[60]] }\n\
             edge.budget_kbps = 60_000\n\
             faults = [{ kind = 'origin_lost', during_s = [29.7, 29.7] }]\n\
             viewers = [\n\
             { name = 'apps', count = 12, join_s = [0, 5], upload_kbps = [5000, 9000] },\n\
             { name = 'desks', count = 4, join_s = [3, 6], upload_kbps = [5000, 9000], nat = 'no_udp' },\n\
             { name = 'offices', count = 4, join_s = [3, 6], upload_kbps = [5000, 9000], nat = 'no_udp', transport = 'webrtc' },\n\
             ]";
        // Waiting for fetches to time out froze them for 9 to 18% of the time.
        draw.figures(text)
    });
}

#[test]
fn a_keyframe_that_was_missed_or_played_in_another_rendition_is_not_taken_from_the_other_origin() {
    for seed in [2_003_665, 2_003_939, 2_000_491, 2_102_629, 2_202_863] {
        Draw::first_of(seed).simulate(&soak::scenario(seed));
    }
}

/// A browser first reads the origin's time while its WebSocket opens, which makes the reading early.
#[test]
fn a_keyframe_played_just_before_a_takeover_is_not_played_again_by_distant_browsers() {
    let text = "
        duration_s = 34
        stream = { bitrate_kbps = 3500, keyframe_every_s = 1 }
        origin = { cap_kbps = 30_000, region = 'near', standby = true }
        edge.budget_kbps = 300_000
        network = { loss = 0.01, loss_burst = 2, jitter_ms = 8, regions = ['near', 'far'], rtt_ms = [[25, 200], [200, 40]] }
        viewers = [{ name = 'tabs', count = 40, join_s = [2, 12], upload_kbps = [7000, 50_000], download_kbps = [17_500, 175_000], transport = 'webrtc', nat = 'cone' }]
        faults = [{ kind = 'origin_lost', during_s = [24.2, 24.2] }]
    ";
    // A repeat is a violation, which no seed is allowed.
    judge("distant_takeover", |draw| draw.figures(text));
}

#[test]
fn a_passive_standby_lets_in_no_more_of_a_crowd_than_the_origin_would() {
    judge("passive_standby", |draw| {
        let [with, without] = [true, false].map(|standby| {
            let text = format!(
                "duration_s = 90\nstream = {{ bitrate_kbps = 2000, swing = 0.3 }}\n\
                 origin = {{ cap_kbps = 14_000, region = 'near', standby = {standby} }}\n\
                 network = {{ loss = 0.05, jitter_ms = 10, regions = ['near'], rtt_ms = [[60]] }}\n\
                 viewers = [\n\
                 {{ name = 'homes', count = 18, join_s = [0, 10], upload_kbps = [3000, 10_000] }},\n\
                 {{ name = 'crowd', count = 30, join_s = [60, 63], upload_kbps = [400, 400] }},\n\
                 ]"
            );
            draw.figures(&text).get("viewers.peak_playing").unwrap()});
        Figures::default().with("more_playing", with - without)
    });
}

/// Nobody plays the standby's video until it has told them the time, and all ask at once.
#[test]
fn viewers_who_share_a_prefix_follow_a_takeover_as_quickly_as_others() {
    let text = "
        duration_s = 62
        stream = { bitrate_kbps = 250 }
        origin = { cap_kbps = 2500, region = 'near', standby = true }
        network = { loss = 0.02, jitter_ms = 10, regions = ['near'], rtt_ms = [[60]] }
        viewers = [
            { name = 'homes', count = 500, join_s = [0, 35], upload_kbps = [500, 2000] },
            { name = 'carrier', count = 200, join_s = [0, 35], upload_kbps = [500, 2000], nat = 'cone', per_address = 20, per_prefix = 100 },
        ]
        faults = [{ kind = 'origin_lost', during_s = [43.7, 43.7] }]
    ";
    judge("carrier_follows_takeover", |draw| {
        let figures = draw.figures(text);
        let [homes, carrier] = ["homes", "carrier"]
            .map(|group| figures.get(&format!("groups.{group}.stalled")).unwrap());
        figures.with("more_stalled", carrier - homes)
    });
}
