//! Small simulated swarms with an edge, or with only the origin's own port to fetch from.

use swarmcast_lab::report::Report;

use crate::seeds::{assert_at_most_two_miss, simulate_seed, within};

const SWING: &str = "swing = 0.21";
const OFFICE: &str = "transport = 'webrtc', nat = 'no_udp'";

fn group(name: &str, count: u32, join_s: [u32; 2], keys: &str) -> String {
    format!(
        "{{ name = '{name}', count = {count}, join_s = {join_s:?}, upload_kbps = [5000, 20000], {keys} }},"
    )
}

fn simulate(cap_kbps: u32, groups: &[String], more: &str) -> Report {
    simulate_seed(1, &scenario(SWING, 60, cap_kbps, groups, more))
}

fn scenario(keys: &str, duration_s: u32, cap_kbps: u32, groups: &[String], more: &str) -> String {
    format!(
        "duration_s = {duration_s}\nstream = {{ bitrate_kbps = 2000, {keys} }}\n\
         origin = {{ cap_kbps = {cap_kbps}, region = 'near' }}\n\
         network = {{ loss = 0.02, jitter_ms = 10, regions = ['near'], rtt_ms = [[60]] }}\n\
         viewers = [{}]\n{more}",
        groups.concat()
    )
}

#[track_caller]
fn assert_within(report: &Report, key: &str, bounds: std::ops::RangeInclusive<f64>) {
    within(report, key, bounds).unwrap();
}

#[test]
fn a_storm_of_viewers_with_no_path_fills_the_budget_and_the_rest_queue_without_harming_them() {
    assert_at_most_two_miss(12, |seed| {
        let report = simulate_seed(
            seed,
            &scenario(
                SWING,
                60,
                12_000,
                &[group("offices", 60, [10, 11], OFFICE)],
                "edge.budget_kbps = 60_000",
            ),
        );
        within(&report, "edge_peak", 0.55..=1.0)?;
        within(&report, "on_time", 0.999..=1.0)?;
        within(&report, "viewers.peak_playing", 15.0..=30.0)?;
        within(&report, "viewers.queued_at_end", 30.0..=45.0)
    });
}

#[test]
fn the_dashboard_counts_those_who_play_on_a_lease_as_watching_and_not_as_queued() {
    for edge in ["", "edge.budget_kbps = 60_000"] {
        let report = simulate(60_000, &[group("offices", 8, [3, 6], OFFICE)], edge);
        assert_eq!(report.series.0[50].playing, 8);
        let audience = &report.run.dashboard[50].1;
        assert_eq!((audience.watching, audience.queued.round()), (8, 0.0), "{edge}");
        assert!(audience.on_time > Some(0.99) && audience.delay_p50.is_some(), "{audience:?}");
    }
}

#[test]
fn tabs_start_from_the_edge_within_a_second_and_then_leave_it() {
    let groups = [
        group("apps", 20, [0, 5], "nat = 'cone'"),
        group("tabs", 30, [10, 30], "transport = 'webrtc', nat = 'cone'"),
    ];
    let report = simulate(12_000, &groups, "edge = { budget_kbps = 100_000, price_per_gb = 1 }");
    assert_within(&report, "groups.tabs.join_s.p50", 0.0..=1.0);
    assert_within(&report, "groups.tabs.on_time", 0.999..=1.0);
    // Thirty quick starts of about a megabyte each.
    assert_within(&report, "edge.cost", 0.015..=0.06);
}

#[test]
fn when_every_uplink_fails_at_once_the_budget_holds_and_the_edge_carries_whom_it_can() {
    let groups = [group("apps", 60, [0, 10], "nat = 'cone'")];
    let collapse =
        "faults = [{ kind = 'throttle', factor = 0.04, share = 1, during_s = [25, 25] }]";
    assert_at_most_two_miss(12, |seed| {
        let alone = simulate_seed(seed, &scenario(SWING, 60, 12_000, &groups, collapse));
        let helped = simulate_seed(
            seed,
            &scenario(
                SWING,
                60,
                12_000,
                &groups,
                &format!("edge.budget_kbps = 80_000\n{collapse}"),
            ),
        );
        within(&helped, "edge_peak", 0.4..=1.0)?;
        within(&helped, "served", alone.audience.served.unwrap() + 0.15..=1.0)
    });
}

#[test]
fn an_outage_of_the_edge_costs_its_viewers_less_than_its_length_and_the_swarm_nothing() {
    let groups = [group("apps", 20, [0, 5], "nat = 'cone'"), group("offices", 8, [5, 6], OFFICE)];
    let outage = "edge.budget_kbps = 60_000\n\
        faults = [{ kind = 'edge_outage', during_s = [25, 25], back_after_s = [10, 10] }]";
    let report = simulate(12_000, &groups, outage);
    assert_within(&report, "groups.apps.on_time", 0.999..=1.0);
    assert_within(&report, "groups.offices.served", 1.0 - 10.0 / 46.0..=0.99);
}

#[test]
fn with_no_edge_an_origin_with_room_serves_those_with_no_path_and_keeps_them_when_a_crowd_comes() {
    let groups = [
        group("offices", 1, [3, 4], OFFICE),
        group("desks", 1, [3, 4], "nat = 'no_udp'"),
        group("apps", 40, [20, 25], "nat = 'cone'"),
    ];
    assert_at_most_two_miss(12, |seed| {
        let report = simulate_seed(seed, &scenario(SWING, 60, 20_000, &groups, ""));
        within(&report, "groups.offices.on_time", 0.999..=1.0)?;
        within(&report, "groups.offices.served", 0.9..=1.0)?;
        within(&report, "groups.desks.served", 0.9..=1.0)?;
        within(&report, "groups.apps.on_time", 0.999..=1.0)
    });
}

#[test]
fn tabs_on_lines_with_room_for_little_but_the_stream_fall_back_on_the_edge_alone() {
    let thin = group("thin", 15, [10, 15], "transport = 'webrtc', download_kbps = [2700, 3200]");
    let groups =
        [group("apps", 30, [0, 5], "nat = 'cone'"), thin.replace("[5000, 20000]", "[150, 300]")];
    let report = simulate(12_000, &groups, "edge.budget_kbps = 100_000");
    assert_within(&report, "groups.thin.served", 0.83..=1.0);
}

#[test]
fn viewers_with_no_path_do_not_take_what_the_origin_needs_to_let_a_crowd_in() {
    let groups = [
        group("apps", 20, [0, 3], "nat = 'none'"),
        group("tabs", 500, [8, 18], "transport = 'webrtc', nat = 'cone'"),
        group("offices", 20, [8, 18], OFFICE),
    ];
    let report = simulate_seed(1, &scenario(SWING, 32, 14_000, &groups, ""));
    assert_within(&report, "groups.tabs.served", 0.98..=1.0);
    assert_within(&report, "groups.apps.on_time", 0.999..=1.0);
}

#[test]
fn filling_the_edge_does_not_make_a_small_origin_keep_tabs_out_of_the_swarm() {
    let groups = [
        group("apps", 20, [0, 5], "nat = 'cone'"),
        group("offices", 1, [3, 4], OFFICE),
        group("tabs", 60, [10, 20], "transport = 'webrtc', nat = 'cone'"),
    ];
    let ladder = "renditions_kbps = [2000, 1000, 450]";
    let report =
        simulate_seed(1, &scenario(ladder, 45, 12_000, &groups, "edge.budget_kbps = 150_000"));
    assert_within(&report, "groups.tabs.served", 0.98..=1.0);
    assert_within(&report, "groups.tabs.quality", 0.99..=1.0);
    assert_within(&report, "offload", 0.78..=1.0);
}

#[test]
fn with_no_edge_viewers_with_no_path_play_on_after_the_origin_restarts() {
    let groups = [group("offices", 1, [3, 4], OFFICE), group("desks", 1, [3, 4], "nat = 'no_udp'")];
    let restart = "faults = [{ kind = 'origin_crash', during_s = [20, 20], disk = 'kept', back_after_s = [1, 1] }]";
    assert_at_most_two_miss(12, |seed| {
        let report = simulate_seed(seed, &scenario(SWING, 60, 30_000, &groups, restart));
        within(&report, "groups.offices.served", 0.85..=1.0)?;
        within(&report, "groups.desks.served", 0.85..=1.0)
    });
}

#[test]
fn viewers_who_are_paused_in_the_middle_of_a_fetch_play_again() {
    let more = "edge = { budget_kbps = 100_000 }\n\
        faults = [{ kind = 'pause', during_s = [15, 17], share = 1, back_after_s = [18, 20] }]";
    let report = simulate(20_000, &[group("offices", 20, [0, 5], OFFICE)], more);
    assert_within(&report, "served", 0.99..=1.0);
}
