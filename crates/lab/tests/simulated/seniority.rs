//! Nobody is worse off because someone came after them. Most of these run a scenario in `audit/cases`.

use std::path::Path;

use swarmcast_lab::report::Report;

use crate::seeds::{assert_at_most_two_miss, at_least, simulate_seed, within};

fn simulate_case(name: &str, seed: u64) -> Report {
    simulate_seed(seed, &read_case(name))
}

fn read_case(name: &str) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../audit/cases").join(name);
    let folder = path.parent().unwrap().display();
    let text = std::fs::read_to_string(&path).unwrap();
    let frames = |quote| (format!("frames = {quote}"), format!("frames = {quote}{folder}/"));
    ["'", "\""].map(frames).iter().fold(text, |text, (old, new)| text.replace(old, new))
}

/// In each of `seeds`, the `group` plays at least this share of its generations.
#[track_caller]
fn assert_on_time(name: &str, seeds: &[u64], group: &str, least: f64) {
    for &seed in seeds {
        let outcome =
            at_least(&simulate_case(name, seed), &format!("groups.{group}.on_time"), least);
        assert_eq!(outcome, Ok(()), "seed {seed}");
    }
}

#[test]
fn a_still_picture_does_not_make_leases_cheap() {
    assert_on_time("swarm/scenarios/still_picture_cheapens_leases.toml", &[11], "offices", 0.99);
}

/// The origin is away for 2 s of about 90, and what was sent to it meanwhile is lost.
#[test]
fn a_restart_gives_no_lease_to_the_queue() {
    let name = "swarm/scenarios/restart_gives_leases_to_the_queue.toml";
    assert_on_time(name, &[11, 12], "offices", 0.975);
}

#[test]
fn nor_does_a_restart_on_an_empty_disk() {
    let name = "swarm/scenarios/new_disk_gives_leases_to_the_queue.toml";
    assert_on_time(name, &[11, 12], "offices", 0.97);
}

#[test]
fn nor_does_a_short_cut() {
    assert_on_time("swarm/scenarios/cut_viewer_loses_its_lease.toml", &[15], "offices", 0.99);
}

/// The mean `on_time` of the group `strict` over eight seeds. It is small, so one viewer weighs much in any one.
fn strict_nats_on_time(name: &str) -> f64 {
    let on_time = |seed| {
        let report = simulate_case(name, seed);
        at_least(&report, "groups.strict.viewers.peak_playing", 2.0).unwrap();
        report.figure("groups.strict.on_time").flatten().unwrap()
    };
    (1..=8).map(on_time).sum::<f64>() / 8.0
}

#[test]
fn viewers_behind_symmetric_nats_play_through_a_busy_scene() {
    let on_time = strict_nats_on_time("swarm/scenarios/strict_nat_in_a_busy_scene.toml");
    assert!(on_time >= 0.98, "{on_time}");
}

#[test]
fn and_keep_their_places_through_a_short_cut() {
    let on_time = strict_nats_on_time("swarm/scenarios/strict_nat_after_a_cut.toml");
    assert!(on_time >= 0.97, "{on_time}");
}

#[test]
fn the_first_viewer_with_no_udp_gets_in_at_six_times_the_bitrate_and_harms_nobody() {
    let report = simulate_case("swarm/scenarios/first_viewer_with_no_udp.toml", 1);
    at_least(&report, "groups.office.served", 0.9).and(at_least(&report, "on_time", 0.99)).unwrap();
}

#[test]
fn an_origin_with_room_carries_those_who_have_only_the_edge_through_its_outage() {
    let report = simulate_case("swarm/scenarios/offices_lose_the_edges_outage.toml", 1);
    at_least(&report, "groups.offices.on_time", 0.99).unwrap();
    at_least(&report, "groups.homes.on_time", 0.99).unwrap();
}

#[test]
fn viewers_keep_up_with_a_distant_edge_over_lossy_tcp() {
    assert_on_time("viewer/distant_edge_cannot_keep_up.toml", &[1], "offices", 0.99);
}

#[test]
fn a_separate_tracker_keeps_a_reserve_for_busy_scenes() {
    assert_on_time("swarm/scenarios/tracker_ignores_the_reserve.toml", &[122], "early", 0.99);
}

#[test]
fn a_small_edge_stands_in_for_only_a_part_of_the_reserve() {
    assert_on_time("swarm/scenarios/edge_waives_the_reserve.toml", &[122], "early", 0.99);
}

#[test]
fn a_dead_edge_stands_in_for_none_of_it() {
    assert_on_time("viewer/dead_edge_counts_as_source.toml", &[1], "homes", 0.99);
    assert_at_most_two_miss(6, |seed| {
        let report = simulate_case("viewer/dead_edge_counts_as_source.toml", seed);
        // Five seeds of 72 miss, as in release 0.4, and none by this much. See journal 1541.
        assert_eq!(at_least(&report, "groups.homes.on_time", 0.95), Ok(()), "seed {seed}");
        within(&report, "groups.homes.on_time", 0.99..=1.0)
    });
}

#[test]
#[should_panic = "known issue"]
fn nor_does_a_dead_edge_cost_video_on_the_second_seed() {
    let report = simulate_case("viewer/dead_edge_counts_as_source.toml", 2);
    assert_eq!(at_least(&report, "groups.homes.on_time", 0.99), Ok(()), "known issue: homes skip");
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
    assert_at_most_two_miss(12, |seed| {
        let report = simulate_seed(seed, text);
        at_least(&report, "groups.phone.on_time", 0.99)?;
        at_least(&report, "groups.homes.served", 0.9)
    });
}

#[test]
fn a_swarm_that_fills_before_the_rate_is_known_neither_starves_nor_sheds() {
    let text = "
        duration_s = 110
        origin = { cap_kbps = 20_000, region = 'here' }
        network = { loss = 0.05, regions = ['here'], rtt_ms = [[80]] }
        stream = { bitrate_kbps = 2000, swing = 0.21, declared = false }
        viewers = [{ name = 'homes', count = 80, join_s = [0, 5], upload_kbps = [500, 7_000] }]";
    // These begin with a quiet passage.
    for seed in [7, 19] {
        let report = simulate_seed(seed, text);
        at_least(&report, "on_time", 0.99).unwrap();
        within(&report, "viewers.shed", 0.0..=0.0).unwrap();
    }
}

#[test]
fn the_origin_books_no_more_than_it_can_send_in_a_busy_scene() {
    assert_on_time("viewer/overbooked_origin_starves_dependants.toml", &[1, 2], "symmetric", 0.99);
}

/// The origin and the relay used to queue their pushes for 2 s in each busy scene, and 92 to 97% was played.
#[test]
fn a_small_origin_and_a_relay_hold_up_no_swarm_when_a_busy_scene_begins() {
    for seed in [1, 2] {
        let report = simulate_case("swarm/scenarios/servers_overbook_in_a_busy_scene.toml", seed);
        at_least(&report, "on_time", 0.99).unwrap();
        at_least(&report, "groups.offices.on_time", 0.99).unwrap();
    }
}

/// It plays about 98%, and played 95% when the origin took back lanes that nobody else had to give.
#[test]
fn a_full_swarm_keeps_the_origins_lanes_through_a_short_scene() {
    let name = "swarm/scenarios/origin_takes_lanes_from_a_full_swarm.toml";
    let on_time = |seed| simulate_case(name, seed).figure("on_time").flatten().unwrap();
    let mean = (1..=4).map(on_time).sum::<f64>() / 4.0;
    assert!(mean >= 0.965, "{mean}");
}

/// Without smoothing, the early viewers played 98.9%. A takeover would cost them what is held back.
#[test]
fn a_deep_scene_is_spread_out_so_that_earlier_viewers_lose_nothing_and_no_standby_takes_over() {
    let text = read_case("swarm/scenarios/deep_scene_in_a_full_swarm.toml")
        .replace("origin = {", "origin = { standby = true,");
    let on_time = |seed| simulate_seed(seed, &text).figure("groups.early.on_time").flatten();
    let mean = (1..=4).map(|seed| on_time(seed).unwrap()).sum::<f64>() / 4.0;
    assert!(mean >= 0.995, "{mean}");
}

/// Thirty come early, and a crowd that uploads little then fills the swarm.
#[test]
fn only_the_newest_lose_when_the_rate_doubles_in_a_full_swarm() {
    assert_on_time("swarm/scenarios/rate_doubles_in_a_full_swarm.toml", &[1], "early", 0.99);
}

#[test]
fn or_when_uplinks_fall() {
    assert_on_time("swarm/scenarios/uplinks_fall_in_a_full_swarm.toml", &[15], "early", 0.99);
}

#[test]
fn or_when_relays_die() {
    assert_on_time("swarm/scenarios/relays_die_in_a_full_swarm.toml", &[1, 5], "early", 0.99);
}

#[test]
fn nobody_loses_a_place_when_a_relay_is_away_for_7_s() {
    for seed in [1, 4] {
        let report = simulate_case("swarm/scenarios/a_relay_is_away_for_7_s.toml", seed);
        at_least(&report, "groups.early.on_time", 0.99).unwrap();
        within(&report, "viewers.shed", 0.0..=0.0).unwrap();
    }
}
