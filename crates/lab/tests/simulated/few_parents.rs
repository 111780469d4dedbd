//! Swarms too small to feed everyone who asks. Whoever is let in must be fed.

use crate::gate::{Draw, Figures, judge};

const TABS: &str = "nat = 'cone', cross_traffic = 0.5";
const CHURN: &str =
    "{ kind = 'crash', during_s = [10, 70], rate_per_min = 0.3, back_after_s = [5, 20] }";

fn simulate(draw: Draw, cap_kbps: u32, far_ms: u32, tables: &str) -> Figures {
    let rtt_ms = [[30, far_ms], [far_ms, 50]];
    let scenario = format!(
        "duration_s = 70
        origin = {{ cap_kbps = {cap_kbps}, region = 'near' }}
        network = {{ loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = {rtt_ms:?} }}
        {tables}"
    );
    draw.figures(&scenario)
}

/// Tabs with upload to spare, but few others to take it from.
fn few_tabs(draw: Draw, transport: &str, cap_kbps: u32, far_ms: u32, count: u32) -> Figures {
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
    simulate(draw, cap_kbps, far_ms, &tables)
}

#[test]
fn a_handful_of_tabs_are_either_fed_or_kept_waiting() {
    judge("handful_of_tabs", |draw| few_tabs(draw, "webrtc", 8_000, 110, 7));
}

#[test]
fn so_are_a_handful_on_data_channels() {
    judge("handful_on_channels", |draw| few_tabs(draw, "webrtc_channel", 8_000, 110, 7));
}

#[test]
fn so_are_thirty_tabs_on_two_continents() {
    judge("thirty_tabs", |draw| few_tabs(draw, "webrtc", 12_000, 200, 25));
    // Browsers fall back on the data channel, which carries only a few lanes.
    judge("thirty_on_channels", |draw| few_tabs(draw, "webrtc_channel", 12_000, 200, 25));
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
    judge("five_apps", |draw| simulate(draw, 3_500, 50, &tables));
}

#[test]
fn those_let_in_on_the_upload_of_viewers_who_have_just_left_do_not_all_starve() {
    for (name, transport) in
        [("apps_leave", "udp"), ("tabs_leave", "webrtc"), ("channels_leave", "webrtc_channel")]
    {
        let keys = format!("upload_kbps = [8_000, 10_000], transport = '{transport}'");
        let tables = format!(
            "stream = {{ bitrate_kbps = 2000 }}
            viewers = [
                {{ name = 'givers', count = 30, join_s = [0, 5], {keys} }},
                {{ name = 'takers', count = 10, join_s = [20.2, 20.6], behaviour = 'freeload', {keys} }},
            ]
            faults = [{{ kind = 'leave', during_s = [20, 20], share = 1 }}]"
        );
        judge(name, |draw| simulate(draw, 10_000, 30, &tables));
    }
}

#[test]
fn an_audience_that_is_all_in_one_prefix_makes_a_mesh() {
    let tables = "stream = { bitrate_kbps = 2000 }
        viewers = [{ name = 'office', count = 6, per_prefix = 6, join_s = [0, 1], upload_kbps = [15_000, 16_000] }]";
    judge("one_prefix", |draw| simulate(draw, 5_000, 30, tables));
}

#[test]
fn four_who_claim_to_have_no_other_parent_neither_starve_viewers_nor_keep_them_out() {
    judge("false_shortfalls", |draw| {
        let cases = [
            ("udp", 1),
            ("udp", 25),
            ("webrtc_channel", 1),
            ("webrtc_channel", 25),
            ("webrtc", 1),
            ("webrtc", 25),
        ];
        let (transport, arrival) = cases[(draw.seed as usize - 1) % cases.len()];
        let tables = format!(
            "stream = {{ bitrate_kbps = 2000 }}
            viewers = [
                {{ name = 'regulars', count = 16, join_s = [4, 10], upload_kbps = [2000, 15_000], transport = '{transport}' }},
                {{ name = 'liars', count = 4, join_s = [{arrival}, {arrival}.9], upload_kbps = [5000, 9000], behaviour = 'lie_shortfall' }},
            ]"
        );
        simulate(draw, 12_000, 110, &tables)
    });
}

#[test]
fn three_witnesses_take_a_small_origin_from_polluters_who_came_first() {
    // It is long enough for their first reports to lapse.
    judge("three_witnesses", |draw| {
        let transport = if draw.seed % 2 == 0 { "udp" } else { "webrtc" };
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
        draw.figures(&scenario)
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
    judge("quiet_passage", |draw| simulate(draw, 12_000, 50, &tables));
}

/// Three polluters hold the one stream that the origin can send. `told` is how many of the two
/// honest browsers played, or were told why not.
fn among_early_polluters(draw: Draw, scenario: &str) -> Figures {
    let figures = draw.figures(scenario);
    assert_eq!(figures.get("run.shunned.innocent"), Some(0.0), "an honest viewer was banned");
    let count = |key| figures.get(&format!("groups.tabs.viewers.{key}")).unwrap();
    let told = count("admitted") + count("refused") + count("queued_at_end");
    figures.with("told", told)
}

const TWO_WITNESSES: &str =
    include_str!("../../../../audit/cases/security/scenarios/polluters_hold_a_small_origin.toml");
const NO_WITNESS: &str = include_str!(
    "../../../../audit/cases/security/scenarios/polluters_keep_out_those_who_upload_nothing.toml"
);

#[test]
fn polluters_who_hold_a_small_origin_are_found_out_and_their_victims_are_told() {
    judge("two_witnesses", |draw| among_early_polluters(draw, TWO_WITNESSES));
    judge("no_witness", |draw| among_early_polluters(draw, NO_WITNESS));
}

/// The browsers ask for about 68 s, of which the polluters are there for 26. Those that upload nothing
/// wait about 20 s more.
#[test]
fn their_victims_get_in_once_they_have_left() {
    let leave = "faults = [{ kind = 'leave', group = 'liars', share = 1, during_s = [40, 40] }]";
    for (name, text) in [("two_witnesses_after", TWO_WITNESSES), ("no_witness_after", NO_WITNESS)] {
        judge(name, |draw| among_early_polluters(draw, &format!("{text}{leave}")));
    }
}
