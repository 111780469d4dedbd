//! Nobody is worse off because someone came after them. Most of these run a scenario in `audit/cases`.

use std::path::Path;

use crate::gate::judge;

#[track_caller]
fn judge_case(scenario: &str, file: &str) {
    judge(scenario, |draw| draw.figures(&read_case(file)));
}

fn read_case(name: &str) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../audit/cases").join(name);
    let folder = path.parent().unwrap().display();
    let text = std::fs::read_to_string(&path).unwrap();
    let frames = |quote| (format!("frames = {quote}"), format!("frames = {quote}{folder}/"));
    ["'", "\""].map(frames).iter().fold(text, |text, (old, new)| text.replace(old, new))
}

#[test]
fn a_still_picture_does_not_make_leases_cheap() {
    judge_case("still_picture", "swarm/scenarios/still_picture_cheapens_leases.toml");
}

/// The origin is away for 2 s of about 90, and what was sent to it meanwhile is lost.
#[test]
fn a_restart_gives_no_lease_to_the_queue() {
    judge_case("restart_keeps_leases", "swarm/scenarios/restart_gives_leases_to_the_queue.toml");
}

#[test]
fn nor_does_a_restart_on_an_empty_disk() {
    judge_case(
        "empty_disk_keeps_leases",
        "swarm/scenarios/new_disk_gives_leases_to_the_queue.toml",
    );
}

#[test]
fn nor_does_a_short_cut() {
    judge_case("cut_keeps_leases", "swarm/scenarios/cut_viewer_loses_its_lease.toml");
}

#[test]
fn viewers_behind_symmetric_nats_play_through_a_busy_scene() {
    judge_case("strict_nats_in_a_scene", "swarm/scenarios/strict_nat_in_a_busy_scene.toml");
}

#[test]
fn and_keep_their_places_through_a_short_cut() {
    judge_case("strict_nats_after_a_cut", "swarm/scenarios/strict_nat_after_a_cut.toml");
}

#[test]
fn the_first_viewer_with_no_udp_gets_in_at_six_times_the_bitrate_and_harms_nobody() {
    judge_case("first_with_no_udp", "swarm/scenarios/first_viewer_with_no_udp.toml");
}

#[test]
fn an_origin_with_room_carries_those_who_have_only_the_edge_through_its_outage() {
    judge_case("origin_covers_outage", "swarm/scenarios/offices_lose_the_edges_outage.toml");
}

#[test]
fn viewers_keep_up_with_a_distant_edge_over_lossy_tcp() {
    judge_case("distant_edge", "viewer/distant_edge_cannot_keep_up.toml");
}

#[test]
fn a_separate_tracker_keeps_a_reserve_for_busy_scenes() {
    judge_case("trackers_reserve", "swarm/scenarios/tracker_ignores_the_reserve.toml");
}

#[test]
fn a_small_edge_stands_in_for_only_a_part_of_the_reserve() {
    judge_case("small_edges_reserve", "swarm/scenarios/edge_waives_the_reserve.toml");
}

#[test]
fn a_dead_edge_stands_in_for_none_of_it() {
    judge_case("dead_edge", "viewer/dead_edge_counts_as_source.toml");
}

#[test]
fn strong_newcomers_get_in_though_the_only_viewer_is_out_of_their_reach() {
    let text = "
        duration_s = 30
        origin = { cap_kbps = 9000, region = 'here' }
        network = { loss = 0.02, regions = ['here'], rtt_ms = [[20]] }
        stream = { bitrate_kbps = 2000, declared = false }
        viewers = [
            { name = 'phone', count = 1, join_s = [0, 0], upload_kbps = [10_000, 10_000], nat = 'symmetric' },
            { name = 'homes', count = 6, join_s = [2, 2.2], upload_kbps = [8000, 8000], nat = 'cone' },
        ]";
    judge("only_viewer_out_of_reach", |draw| draw.figures(text));
}

#[test]
fn a_swarm_that_fills_before_the_rate_is_known_neither_starves_nor_sheds() {
    let text = "
        duration_s = 110
        origin = { cap_kbps = 20_000, region = 'here' }
        network = { loss = 0.05, regions = ['here'], rtt_ms = [[80]] }
        stream = { bitrate_kbps = 2000, swing = 0.21, declared = false }
        viewers = [{ name = 'homes', count = 80, join_s = [0, 5], upload_kbps = [500, 7_000] }]";
    // The row's seeds begin with a quiet passage.
    judge("rate_unknown", |draw| draw.figures(text));
}

#[test]
fn the_origin_books_no_more_than_it_can_send_in_a_busy_scene() {
    judge_case("origin_books", "viewer/overbooked_origin_starves_dependants.toml");
}

/// The origin and the relay used to queue their pushes for 2 s in each busy scene, and 92 to 97% was played.
#[test]
fn a_small_origin_and_a_relay_hold_up_no_swarm_when_a_busy_scene_begins() {
    judge_case("servers_book", "swarm/scenarios/servers_overbook_in_a_busy_scene.toml");
}

/// It plays about 98%, and played 95% when the origin took back lanes that nobody else had to give.
#[test]
fn a_full_swarm_keeps_the_origins_lanes_through_a_short_scene() {
    judge_case("origins_lanes", "swarm/scenarios/origin_takes_lanes_from_a_full_swarm.toml");
}

/// Without smoothing, the early viewers played 98.9%. A takeover would cost them what is held back.
#[test]
fn a_deep_scene_is_spread_out_so_that_earlier_viewers_lose_nothing_and_no_standby_takes_over() {
    let text = read_case("swarm/scenarios/deep_scene_in_a_full_swarm.toml")
        .replace("origin = {", "origin = { standby = true,");
    judge("deep_scene", |draw| draw.figures(&text));
}

/// Thirty come early, and a crowd that uploads little then fills the swarm.
#[test]
fn only_the_newest_lose_when_the_rate_doubles_in_a_full_swarm() {
    judge_case("rate_doubles", "swarm/scenarios/rate_doubles_in_a_full_swarm.toml");
}

#[test]
fn or_when_uplinks_fall() {
    judge_case("uplinks_fall", "swarm/scenarios/uplinks_fall_in_a_full_swarm.toml");
}

#[test]
fn or_when_relays_die() {
    judge_case("relays_die", "swarm/scenarios/relays_die_in_a_full_swarm.toml");
}

#[test]
fn nobody_loses_a_place_when_a_relay_is_away_for_7_s() {
    judge_case("relay_away", "swarm/scenarios/a_relay_is_away_for_7_s.toml");
}
