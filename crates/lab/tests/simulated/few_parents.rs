//! Swarms too small to feed everyone who asks. Whoever is let in must be fed.

use swarmcast_lab::report::Report;

use crate::seeds::{
    Outcome, assert_at_most_two_miss, assert_rate_of_two_in, at_least, first_seeds_that_miss,
    simulate_seed,
};

const TABS: &str = "nat = 'cone', cross_traffic = 0.5";
const CHURN: &str =
    "{ kind = 'crash', during_s = [10, 70], rate_per_min = 0.3, back_after_s = [5, 20] }";

fn simulate(seed: u64, cap_kbps: u32, far_ms: u32, tables: &str) -> Report {
    let rtt_ms = [[30, far_ms], [far_ms, 50]];
    let scenario = format!(
        "duration_s = 70
        origin = {{ cap_kbps = {cap_kbps}, region = 'near' }}
        network = {{ loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = {rtt_ms:?} }}
        {tables}"
    );
    simulate_seed(seed, &scenario)
}

/// Tabs with upload to spare, but few others to take it from.
fn few_tabs(seed: u64, transport: &str, cap_kbps: u32, far_ms: u32, count: u32) -> Report {
    let keys = format!("upload_kbps = [500, 15_000], transport = '{transport}', {TABS}");
    let tables = format!(
        "stream = {{ bitrate_kbps = 2000 }}
        viewers = [
            {{ name = 'early', count = 2, join_s = [0, 8], {keys} }},
            {{ name = 'rush', count = {count}, join_s = [10, 15], {keys} }},
            {{ name = 'takers', count = 3, join_s = [10, 15], behaviour = 'freeload', {keys} }},
        ]
        faults = [{CHURN}]"
    );
    simulate(seed, cap_kbps, far_ms, &tables)
}

fn a_handful_are_fed_or_kept_waiting(seed: u64, transport: &str) -> Outcome {
    let report = few_tabs(seed, transport, 8_000, 110, 7);
    at_least(&report, "on_time", 0.99)?;
    at_least(&report, "viewers.peak_playing", 3.0)
}

#[test]
fn a_handful_of_tabs_are_either_fed_or_kept_waiting() {
    assert_at_most_two_miss(36, |seed| a_handful_are_fed_or_kept_waiting(seed, "webrtc"));
}

#[test]
fn so_are_a_handful_on_data_channels() {
    // Seeds 21 and 32 each miss on every other draw, and would use up both misses of 36.
    assert_rate_of_two_in(36, |seed| a_handful_are_fed_or_kept_waiting(seed, "webrtc_channel"));
}

#[test]
fn so_are_thirty_tabs_on_two_continents() {
    let try_seed = |seed, transport| {
        let report = few_tabs(seed, transport, 12_000, 200, 25);
        at_least(&report, "on_time", 0.99)?;
        at_least(&report, "viewers.peak_playing", 6.0)
    };
    assert_at_most_two_miss(24, |seed| try_seed(seed, "webrtc"));
    // Browsers fall back on the data channel, which carries only a few lanes.
    let missed = first_seeds_that_miss(24, |seed| try_seed(seed, "webrtc_channel"));
    assert!(missed.is_empty(), "of the first seeds, {missed:?} missed");
}

#[test]
fn five_apps_that_can_each_reach_only_some_of_the_others_share_a_narrow_origin() {
    let keys = "upload_kbps = [12_000, 12_000]";
    let tables = format!(
        "stream = {{ bitrate_kbps = 2000, keyframe_every_s = 1 }}
        viewers = [
            {{ name = 'bridge', count = 1, join_s = [2, 2], nat = 'cone', ipv6 = 1.0, {keys} }},
            {{ name = 'phones', count = 3, join_s = [4, 4], nat = 'symmetric', ipv6 = 1.0, {keys} }},
            {{ name = 'old', count = 1, join_s = [4, 4], nat = 'cone', {keys} }},
        ]"
    );
    assert_at_most_two_miss(144, |seed| {
        at_least(&simulate(seed, 3_500, 50, &tables), "on_time", 0.99)
    });
}

#[test]
fn those_let_in_on_the_upload_of_viewers_who_have_just_left_do_not_all_starve() {
    for transport in ["udp", "webrtc", "webrtc_channel"] {
        let keys = format!("upload_kbps = [8_000, 10_000], transport = '{transport}'");
        let tables = format!(
            "stream = {{ bitrate_kbps = 2000 }}
            viewers = [
                {{ name = 'givers', count = 30, join_s = [0, 5], {keys} }},
                {{ name = 'takers', count = 10, join_s = [20.2, 20.6], behaviour = 'freeload', {keys} }},
            ]
            faults = [{{ kind = 'leave', during_s = [20, 20], share = 1 }}]"
        );
        let report = simulate(1, 10_000, 30, &tables);
        at_least(&report, "groups.takers.on_time", 0.99).unwrap();
        at_least(&report, "groups.takers.served", 0.2).unwrap();
    }
}

#[test]
fn an_audience_that_is_all_in_one_prefix_makes_a_mesh() {
    let tables = "stream = { bitrate_kbps = 2000 }
        viewers = [{ name = 'office', count = 6, per_prefix = 6, join_s = [0, 1], upload_kbps = [15_000, 16_000] }]";
    assert_at_most_two_miss(36, |seed| {
        at_least(&simulate(seed, 5_000, 30, tables), "served", 0.99)
    });
}

#[test]
fn four_who_claim_to_have_no_other_parent_neither_starve_viewers_nor_keep_them_out() {
    assert_at_most_two_miss(72, |seed| {
        let cases = [
            ("udp", 1),
            ("udp", 25),
            ("webrtc_channel", 1),
            ("webrtc_channel", 25),
            ("webrtc", 1),
            ("webrtc", 25),
        ];
        let (transport, arrival) = cases[(seed as usize - 1) % cases.len()];
        let tables = format!(
            "stream = {{ bitrate_kbps = 2000 }}
            viewers = [
                {{ name = 'regulars', count = 16, join_s = [4, 10], upload_kbps = [2000, 15_000], transport = '{transport}' }},
                {{ name = 'liars', count = 4, join_s = [{arrival}, {arrival}.9], upload_kbps = [5000, 9000], behaviour = 'lie_shortfall' }},
            ]"
        );
        let report = simulate(seed, 12_000, 110, &tables);
        at_least(&report, "on_time", 0.99)?;
        at_least(&report, "served", 0.9)
    });
}

#[test]
fn three_witnesses_take_a_small_origin_from_polluters_who_came_first() {
    // It is long enough for their first reports to lapse.
    assert_at_most_two_miss(12, |seed| {
        let transport = if seed % 2 == 0 { "udp" } else { "webrtc" };
        let scenario = format!(
            "duration_s = 150
            stream = {{ bitrate_kbps = 2000 }}
            origin = {{ cap_kbps = 4_000, region = 'here' }}
            network = {{ loss = 0, regions = ['here'], rtt_ms = [[10]] }}
            viewers = [
                {{ name = 'liars', count = 3, join_s = [7, 8], upload_kbps = [50_000, 50_000], behaviour = 'pollute' }},
                {{ name = 'honest', count = 3, join_s = [12, 16], upload_kbps = [50_000, 50_000], transport = '{transport}' }},
            ]"
        );
        at_least(&simulate_seed(seed, &scenario), "groups.honest.served", 0.9)
    });
}

#[test]
fn a_quiet_passage_lets_in_no_more_than_a_busy_one_can_carry() {
    // Ten seconds at 2.4 Mbit/s, twenty at 1.4, and then 2.4 again.
    let frame = |index: u32| {
        let bytes = if (250..750).contains(&index) { 7_000 } else { 12_000 };
        format!("{bytes},{}\n", u8::from(index.is_multiple_of(50)))
    };
    let frames = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&frames, (0..1_750).map(frame).collect::<String>()).unwrap();
    let tables = format!(
        "stream = {{ bitrate_kbps = 2114, frames = '{}' }}
        viewers = [
            {{ name = 'givers', count = 30, join_s = [0, 5], upload_kbps = [4_000, 6_000] }},
            {{ name = 'takers', count = 70, join_s = [12, 20], upload_kbps = [200, 400] }},
        ]",
        frames.path().display()
    );
    let report = simulate(1, 12_000, 50, &tables);
    at_least(&report, "on_time", 0.99).unwrap();
    at_least(&report, "groups.takers.viewers.admitted", 10.0).unwrap();
}
