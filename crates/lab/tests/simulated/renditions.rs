//! Small swarms with three renditions, simulated.

use swarmcast_lab::report::Report;

use crate::seeds::{assert_at_most_two_miss, simulate_seed, within};

const WORLD: &str = "
duration_s = 70
stream = { bitrate_kbps = 2000, renditions_kbps = [2000, 1000, 450] }
origin = { cap_kbps = 20_000, region = 'near' }
network = { loss = 0.03, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }
";

fn simulate(viewers: &str) -> Report {
    simulate_with(1, viewers, "")
}

fn simulate_with(seed: u64, viewers: &str, more: &str) -> Report {
    simulate_seed(seed, &format!("{WORLD}viewers = [{viewers}]\n{more}"))
}

#[track_caller]
fn assert_within(report: &Report, key: &str, range: std::ops::RangeInclusive<f64>) {
    within(report, key, range).unwrap();
}

#[test]
fn a_crowd_that_cannot_carry_the_best_gets_a_softer_picture_and_takes_nothing_from_those_watching()
{
    let report = simulate(
        "{ name = 'early', count = 40, join_s = [0, 8], upload_kbps = [2000, 10_000] },
         { name = 'crowd', count = 200, join_s = [15, 35], upload_kbps = [500, 2500] }",
    );
    assert_within(&report, "served", 0.98..=1.0);
    assert_within(&report, "on_time", 0.995..=1.0);
    assert_within(&report, "groups.early.quality", 0.95..=1.0);
    assert_within(&report, "groups.crowd.quality", 0.4..=0.8);
    assert_within(&report, "switches_per_min", 0.0..=1.0);
}

#[test]
fn strong_viewers_carry_the_lowest_rendition_for_thin_lines_that_cannot() {
    let report = simulate(
        "{ name = 'homes', count = 120, join_s = [0, 10], upload_kbps = [2000, 16_000] },
         { name = 'thin', count = 40, join_s = [15, 35], upload_kbps = [150, 300], download_kbps = [700, 1000] }",
    );
    assert_within(&report, "groups.thin.served", 0.93..=1.0);
    assert_within(&report, "groups.thin.quality", 0.2..=0.25);
    assert_within(&report, "groups.homes.served", 0.999..=1.0);
    assert_within(&report, "groups.homes.quality", 0.97..=1.0);
}

#[test]
fn the_dashboard_counts_once_a_viewer_who_switches_or_carries_a_second_rendition() {
    let report = simulate(
        "{ name = 'homes', count = 30, join_s = [0, 5], upload_kbps = [4000, 16_000] },
         { name = 'thin', count = 20, join_s = [5, 10], upload_kbps = [150, 300], download_kbps = [700, 1000] }",
    );
    let counts = report.run.dashboard.iter().map(|(_, audience, _)| audience.watching);
    assert_eq!(counts.max(), Some(50));
}

#[test]
fn tabs_whose_uplinks_cannot_acknowledge_the_best_rendition_take_a_lower_one() {
    assert_at_most_two_miss(12, |seed| {
        let report = simulate_with(seed,
        "{ name = 'homes', count = 50, join_s = [0, 10], upload_kbps = [4000, 16_000] },
             { name = 'slim', count = 12, join_s = [12, 18], upload_kbps = [85, 110], transport = 'webrtc', nat = 'cone' }",
"",
    );
        within(&report, "groups.slim.served", 0.75..=1.0)?;
        within(&report, "groups.slim.on_time", 0.95..=1.0)
    });
}

#[test]
fn a_line_that_barely_carries_a_rendition_takes_the_next_below() {
    let report = simulate(
        "{ name = 'homes', count = 30, join_s = [0, 10], upload_kbps = [4000, 16_000] },
         { name = 'tight', count = 12, join_s = [12, 18], upload_kbps = [2000, 4000], download_kbps = [2450, 2800] }",
    );
    assert_within(&report, "groups.tight.on_time", 0.97..=1.0);
    assert_within(&report, "groups.tight.served", 0.92..=1.0);
    assert_within(&report, "groups.tight.stalled", 0.0..=0.11);
}

#[test]
fn with_an_edge_tabs_on_thin_lines_are_not_choked_by_their_own_joins() {
    let report = simulate_with(
1,
        "{ name = 'homes', count = 50, join_s = [0, 10], upload_kbps = [4000, 16_000] },
         { name = 'thin', count = 40, join_s = [12, 22], upload_kbps = [90, 250], download_kbps = [900, 4000], transport = 'webrtc', nat = 'cone' }",
        "edge.budget_kbps = 200_000",
    );
    assert_within(&report, "groups.thin.served", 0.88..=1.0);
}

#[test]
fn softening_trades_the_quality_of_those_watching_for_a_shorter_queue() {
    let viewers = "viewers = [\
        { name = 'early', count = 40, join_s = [0, 8], upload_kbps = [2500, 6000] },\
        { name = 'crowd', count = 120, join_s = [20, 30], upload_kbps = [300, 500] }]";
    let world = WORLD.replace("1000, 450", "1200, 700");
    let [queued, softened] = ["queue", "soften"].map(|choice| {
        let world = world.replace("20_000,", &format!("20_000, when_full = '{choice}',"));
        simulate_seed(1, &format!("{world}{viewers}"))
    });
    assert_within(&queued, "groups.early.quality", 0.95..=1.0);
    assert_within(&queued, "groups.crowd.served", 0.0..=0.35);
    assert_within(&softened, "groups.early.quality", 0.5..=0.9);
    assert_within(&softened, "groups.crowd.served", 0.55..=1.0);
    assert_within(&softened, "on_time", 0.98..=1.0);
}

fn simulate_thin_tabs(seed: u64) -> Report {
    let viewers = "viewers = [\
        { name = 'homes', count = 30, join_s = [0, 10], upload_kbps = [4000, 16_000] },\
        { name = 'thin', count = 30, join_s = [12, 22], upload_kbps = [90, 250], download_kbps = [900, 2500], transport = 'webrtc', nat = 'cone' }]";
    let world = WORLD.replace("duration_s = 70", "duration_s = 40");
    simulate_seed(seed, &format!("{world}{viewers}\nedge.budget_kbps = 200_000"))
}

#[test]
fn tabs_on_thin_lines_are_served_four_fifths_of_their_time_in_ten_swarms_of_twelve() {
    let served = |seed| within(&simulate_thin_tabs(seed), "groups.thin.served", 0.8..=1.0);
    let misses = Vec::from_iter((1..=12).filter(|&seed| served(seed).is_err()));
    assert!(misses.len() <= 2 && !misses.contains(&1), "slow starts on {misses:?}");
}

#[test]
fn a_tab_whose_line_is_filled_by_its_first_fetch_starts_again_on_the_lowest_rendition() {
    let served = |seed| simulate_thin_tabs(seed).figure("groups.thin.served").flatten().unwrap();
    let served = Vec::from_iter((1..=36).map(served));
    // With this mean, about one seed in five is under 0.8. See journal 1103.
    assert!(served.iter().sum::<f64>() / 36.0 >= 0.83, "{served:?}");
    assert!(served.iter().all(|&it| it >= 0.72), "{served:?}");
}

/// In each of these a long busy scene sends most viewers down at once.
#[test]
fn a_crowd_that_steps_down_together_skips_nothing_on_the_way() {
    for seed in [2_002_671, 2_002_692, 2_002_851] {
        let report = simulate_seed(seed, &swarmcast_lab::soak::scenario(seed));
        assert_within(&report, "on_time", 0.99..=1.0);
    }
}

/// In each of these swarms a long busy scene sends viewers down, and each once missed promise 3.
#[test]
fn a_crowd_that_steps_down_together_seldom_skips_on_the_way() {
    let swarms = [823, 1_090, 2_671, 2_692, 2_851, 3_019, 3_130, 3_241, 3_622, 3_718, 4_708, 4_834];
    assert_at_most_two_miss(swarms.len() as u64, |nth| {
        let seed = 2_000_000 + swarms[nth as usize - 1];
        within(&simulate_seed(seed, &swarmcast_lab::soak::scenario(seed)), "on_time", 0.99..=1.0)
    });
}

/// A lone viewer's downlink falls from 10 to 1 Mbit/s. The seeds spread that over the time between
/// two keyframes. `more` is added to the fault's keys.
fn with_a_fall(seed: u64, transport: &str, duration_s: u32, more: &str) -> Report {
    let fall = 18.0 + 2.0 * seed as f64 / FALL_SEEDS as f64;
    let scenario = format!(
        "duration_s = {duration_s}
        stream = {{ bitrate_kbps = 2000, renditions_kbps = [2000, 1000, 500], keyframe_share = 0.08 }}
        origin = {{ cap_kbps = 20_000, region = 'here' }}
        network = {{ loss = 0, regions = ['here'], rtt_ms = [[2]] }}
        faults = [{{ kind = 'throttle', share = 1, factor = 0.1, during_s = [{fall}, {fall}]{more} }}]
        [[viewers]]
        name = 'alone'
        count = 1
        join_s = [2, 3]
        upload_kbps = [50_000, 50_000]
        download_kbps = [10_000, 10_000]
        throttles_download = true
        buffer_ms = [240, 240]
        access_ms = [1, 1]
        nat = 'cone'
        transport = '{transport}'"
    );
    simulate_seed(seed, &scenario)
}

const FALL_SEEDS: u64 = 24;

/// See journal 540.
#[test]
fn the_picture_keeps_moving_whenever_a_downlink_falls_to_half_of_the_best_rendition() {
    for transport in ["udp", "webrtc"] {
        // That is a second and a half in all.
        assert_at_most_two_miss(FALL_SEEDS, |seed| {
            within(&with_a_fall(seed, transport, 36, ""), "stalled", 0.0..=0.045)
        });
    }
}

/// See journal 547.
#[test]
fn an_app_is_back_on_the_best_rendition_within_half_a_minute_of_its_downlinks_recovery() {
    assert_at_most_two_miss(FALL_SEEDS, |seed| {
        let report = with_a_fall(seed, "udp", 85, ", back_after_s = [17.5, 17.5]");
        within(&report, "quality", 0.54..=1.0)
    });
}

/// Each line carries the middle rendition well, and its viewer tries the best one three times.
#[test]
fn a_trial_of_a_better_rendition_seldom_sends_a_viewer_further_down() {
    const SCENARIO: &str = "
        duration_s = 100
        stream = { bitrate_kbps = 2000, renditions_kbps = [2000, 1000, 500] }
        origin = { cap_kbps = 30_000, region = 'here' }
        network = { loss = 0.05, jitter_ms = 5, regions = ['here'], rtt_ms = [[30]] }
        faults = [{ kind = 'throttle', group = 'slowed', share = 1, factor = 0.16, during_s = [20, 20] }]
        viewers = [
          { name = 'slowed', count = 12, join_s = [3, 7], upload_kbps = [4000, 12_000], download_kbps = [10_000, 10_000], buffer_ms = [100, 300], throttles_download = true },
          { name = 'homes', count = 12, join_s = [3, 7], upload_kbps = [4000, 12_000] },
        ]";
    let mean = mean(6, SCENARIO, "switches_per_min");
    assert!(mean <= 0.42, "{mean} switches a minute");
}

/// The mean of a figure over the first so many `seeds`.
fn mean(seeds: u32, scenario: &str, key: &str) -> f64 {
    let figure = |seed: u32| simulate_seed(seed.into(), scenario).figure(key).flatten().unwrap();
    (1..=seeds).map(figure).sum::<f64>() / f64::from(seeds)
}

/// The same over longer paths. The step down itself accounts for about 0.02. See journals 780 and 1117.
#[test]
fn a_trial_that_crowds_out_the_rendition_that_is_playing_is_soon_given_up() {
    const SCENARIO: &str = "
        duration_s = 65
        stream = { bitrate_kbps = 2000, renditions_kbps = [2000, 1000, 500], keyframe_share = 0.08 }
        origin = { cap_kbps = 30_000, region = 'here' }
        network = { loss = 0.05, jitter_ms = 3, regions = ['here'], rtt_ms = [[80]] }
        faults = [{ kind = 'throttle', group = 'slowed', share = 1, factor = 0.16, during_s = [20, 20] }]
        viewers = [
          { name = 'slowed', count = 24, join_s = [3, 7], upload_kbps = { p0 = 500, p50 = 3000, p100 = 20_000 }, download_kbps = [10_000, 10_000], buffer_ms = [220, 220], throttles_download = true },
          { name = 'homes', count = 16, join_s = [3, 7], upload_kbps = [2000, 12_000] },
        ]";
    let stalled = mean(30, SCENARIO, "groups.slowed.stalled");
    assert!(stalled <= 0.034, "they stalled for {stalled} of the time");
}

/// Their fetches share a long and lossy path with a download. See journal 781.
#[test]
fn viewers_on_http_alone_step_down_when_their_fetches_fall_behind() {
    const SCENARIO: &str = "
        duration_s = 84
        stream = { bitrate_kbps = 2000, swing = 0.3, renditions_kbps = [2000, 1000, 500] }
        edge = { budget_kbps = 120_000 }
        origin = { cap_kbps = 33_000, region = 'north' }
        network = { loss = 0.05, jitter_ms = 20, regions = ['north', 'east'], rtt_ms = [[30, 200], [200, 70]] }
        viewers = [{ name = 'far', count = 12, join_s = [5, 45], upload_kbps = [4000, 4000], regions = { east = 1 }, nat = 'no_udp', download_kbps = [6000, 30000], tcp_down = 1 }]";
    let on_time = mean(20, SCENARIO, "on_time");
    assert!(on_time >= 0.965, "they played {on_time}");
}

/// All the fetches that were under way are slow, and those after them are quick. See journal 784.
#[test]
fn one_stall_of_a_good_path_does_not_send_viewers_on_http_to_the_lowest_rendition() {
    for fault in ["hiccup", "origin_pause"] {
        let scenario = format!("
            duration_s = 70
            stream = {{ bitrate_kbps = 2000, swing = 0.2, renditions_kbps = [2000, 1000, 500] }}
            edge = {{ budget_kbps = 120_000 }}
            origin = {{ cap_kbps = 60_000, region = 'here' }}
            network = {{ loss = 0.005, jitter_ms = 5, regions = ['here'], rtt_ms = [[40]] }}
            viewers = [{{ name = 'offices', count = 8, join_s = [3, 15], upload_kbps = [4000, 4000], nat = 'no_udp', transport = 'webrtc', download_kbps = [10_000, 50_000] }}]
            faults = [{{ kind = '{fault}', during_s = [30, 30], back_after_s = [3, 3] }}]");
        let quality = mean(6, &scenario, "quality");
        assert!(quality >= 0.95, "after the {fault}, their quality was {quality}");
    }
}

/// Those who got into the best rendition a moment sooner are part of the same crowd. See journal 785.
#[test]
fn a_flash_crowd_that_the_ladder_has_room_for_is_not_queued() {
    const SCENARIO: &str = "
        duration_s = 30
        stream = { bitrate_kbps = 2000, renditions_kbps = [2000, 1000, 500] }
        origin = { cap_kbps = 20_000, region = 'here' }
        network = { loss = 0.05, jitter_ms = 10, regions = ['here'], rtt_ms = [[60]] }
        viewers = [{ name = 'crowd', count = 100, join_s = [2, 6], upload_kbps = [500, 4000] }]";
    let wait = mean(4, SCENARIO, "join_s.p50");
    assert!(wait <= 5.0, "the median wait for a picture was {wait} s");
}
