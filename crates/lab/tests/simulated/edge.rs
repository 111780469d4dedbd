//! Small simulated swarms with an edge, or with only the origin's own port to fetch from.

use crate::gate::{Draw, Figures, judge};

const SWING: &str = "swing = 0.21";
const OFFICE: &str = "transport = 'webrtc', nat = 'no_udp'";

fn group(name: &str, count: u32, join_s: [u32; 2], keys: &str) -> String {
    format!(
        "{{ name = '{name}', count = {count}, join_s = {join_s:?}, upload_kbps = [5000, 20000], {keys} }},"
    )
}

fn simulate(draw: Draw, cap_kbps: u32, groups: &[String], more: &str) -> Figures {
    draw.figures(&scenario(SWING, 60, cap_kbps, groups, more))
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

#[test]
fn a_storm_of_viewers_with_no_path_fills_the_budget_and_the_rest_queue_without_harming_them() {
    let groups = [group("offices", 60, [10, 11], OFFICE)];
    judge("storm_of_offices", |draw| simulate(draw, 12_000, &groups, "edge.budget_kbps = 60_000"));
}

#[test]
fn the_dashboard_counts_those_who_play_on_a_lease_as_watching_and_not_as_queued() {
    let groups = [group("offices", 8, [3, 6], OFFICE)];
    for (name, edge) in
        [("leases_shown_at_origin", ""), ("leases_shown_at_edge", "edge.budget_kbps = 60_000")]
    {
        judge(name, |draw| {
            let report = draw.simulate(&scenario(SWING, 60, 60_000, &groups, edge));
            let shown = &report.run.dashboard[50].1;
            Figures::default()
                .with("playing", report.series.0[50].playing as f64)
                .with("shown.watching", shown.watching as f64)
                .with("shown.queued", shown.queued.round())
                .with("shown.on_time", shown.on_time)
                .with("shown.delay_s", shown.delay_p50.map(|it| it.as_secs_f64()))
        });
    }
}

#[test]
fn tabs_start_from_the_edge_within_a_second_and_then_leave_it() {
    let groups = [
        group("apps", 20, [0, 5], "nat = 'cone'"),
        group("tabs", 30, [10, 30], "transport = 'webrtc', nat = 'cone'"),
    ];
    let edge = "edge = { budget_kbps = 100_000, price_per_gb = 1 }";
    // The cost is that of thirty quick starts, of about a megabyte each.
    judge("quick_start", |draw| simulate(draw, 12_000, &groups, edge));
}

#[test]
fn when_every_uplink_fails_at_once_the_budget_holds_and_the_edge_carries_whom_it_can() {
    let groups = [group("apps", 60, [0, 10], "nat = 'cone'")];
    let collapse =
        "faults = [{ kind = 'throttle', factor = 0.04, share = 1, during_s = [25, 25] }]";
    judge("uplinks_collapse", |draw| {
        let alone = simulate(draw, 12_000, &groups, collapse);
        let helped =
            simulate(draw, 12_000, &groups, &format!("edge.budget_kbps = 80_000\n{collapse}"));
        let gain =
            helped.get("served").zip(alone.get("served")).map(|(with, without)| with - without);
        helped.with("gain_in_served", gain)
    });
}

#[test]
fn an_outage_of_the_edge_costs_its_viewers_less_than_its_length_and_the_swarm_nothing() {
    let groups = [group("apps", 20, [0, 5], "nat = 'cone'"), group("offices", 8, [5, 6], OFFICE)];
    let outage = "edge.budget_kbps = 60_000\n\
        faults = [{ kind = 'edge_outage', during_s = [25, 25], back_after_s = [10, 10] }]";
    // The offices watch for 46 s, so 10 s of outage may leave them 0.7826.
    judge("edge_outage", |draw| simulate(draw, 12_000, &groups, outage));
}

#[test]
fn with_no_edge_an_origin_with_room_serves_those_with_no_path_and_keeps_them_when_a_crowd_comes() {
    let groups = [
        group("offices", 1, [3, 4], OFFICE),
        group("desks", 1, [3, 4], "nat = 'no_udp'"),
        group("apps", 40, [20, 25], "nat = 'cone'"),
    ];
    judge("origin_keeps_offices", |draw| simulate(draw, 20_000, &groups, ""));
}

#[test]
fn tabs_on_lines_with_room_for_little_but_the_stream_fall_back_on_the_edge_alone() {
    let thin = group("thin", 15, [10, 15], "transport = 'webrtc', download_kbps = [2700, 3200]");
    let groups =
        [group("apps", 30, [0, 5], "nat = 'cone'"), thin.replace("[5000, 20000]", "[150, 300]")];
    judge("thin_tabs_on_the_edge", |draw| {
        simulate(draw, 12_000, &groups, "edge.budget_kbps = 100_000")
    });
}

#[test]
fn viewers_with_no_path_do_not_take_what_the_origin_needs_to_let_a_crowd_in() {
    let groups = [
        group("apps", 20, [0, 3], "nat = 'none'"),
        group("tabs", 500, [8, 18], "transport = 'webrtc', nat = 'cone'"),
        group("offices", 20, [8, 18], OFFICE),
    ];
    judge("offices_in_a_crowd", |draw| draw.figures(&scenario(SWING, 32, 14_000, &groups, "")));
}

#[test]
fn filling_the_edge_does_not_make_a_small_origin_keep_tabs_out_of_the_swarm() {
    let groups = [
        group("apps", 20, [0, 5], "nat = 'cone'"),
        group("offices", 1, [3, 4], OFFICE),
        group("tabs", 60, [10, 20], "transport = 'webrtc', nat = 'cone'"),
    ];
    let ladder = "renditions_kbps = [2000, 1000, 450]";
    let text = scenario(ladder, 45, 12_000, &groups, "edge.budget_kbps = 150_000");
    judge("small_origin_fills_edge", |draw| draw.figures(&text));
}

#[test]
fn with_no_edge_viewers_with_no_path_play_on_after_the_origin_restarts() {
    let groups = [group("offices", 1, [3, 4], OFFICE), group("desks", 1, [3, 4], "nat = 'no_udp'")];
    let restart = "faults = [{ kind = 'origin_crash', during_s = [20, 20], disk = 'kept', back_after_s = [1, 1] }]";
    judge("offices_through_a_restart", |draw| simulate(draw, 30_000, &groups, restart));
}

#[test]
fn viewers_who_are_paused_in_the_middle_of_a_fetch_play_again() {
    let more = "edge = { budget_kbps = 100_000 }\n\
        faults = [{ kind = 'pause', during_s = [15, 17], share = 1, back_after_s = [18, 20] }]";
    let groups = [group("offices", 20, [0, 5], OFFICE)];
    judge("paused_in_a_fetch", |draw| simulate(draw, 20_000, &groups, more));
}
