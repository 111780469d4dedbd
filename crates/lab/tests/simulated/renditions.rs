//! Small swarms with three renditions, simulated.

use swarmcast_lab::soak;

use crate::gate::{Draw, Figures, judge};

const WORLD: &str = "
duration_s = 70
stream = { bitrate_kbps = 2000, renditions_kbps = [2000, 1000, 450] }
origin = { cap_kbps = 20_000, region = 'near' }
network = { loss = 0.03, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }
";

fn scenario(viewers: &str, more: &str) -> String {
    format!("{WORLD}viewers = [{viewers}]\n{more}")
}

#[test]
fn a_crowd_that_cannot_carry_the_best_gets_a_softer_picture_and_takes_nothing_from_those_watching()
{
    let viewers = "{ name = 'early', count = 40, join_s = [0, 8], upload_kbps = [2000, 10_000] },
         { name = 'crowd', count = 200, join_s = [15, 35], upload_kbps = [500, 2500] }";
    judge("softer_picture", |draw| draw.figures(&scenario(viewers, "")));
}

#[test]
fn strong_viewers_carry_the_lowest_rendition_for_thin_lines_that_cannot() {
    let viewers =        "{ name = 'homes', count = 120, join_s = [0, 10], upload_kbps = [2000, 16_000] },
         { name = 'thin', count = 40, join_s = [15, 35], upload_kbps = [150, 300], download_kbps = [700, 1000] }";
    judge("thin_lines_carried", |draw| draw.figures(&scenario(viewers, "")));
}

#[test]
fn the_dashboard_counts_once_a_viewer_who_switches_or_carries_a_second_rendition() {
    let viewers =        "{ name = 'homes', count = 30, join_s = [0, 5], upload_kbps = [4000, 16_000] },
         { name = 'thin', count = 20, join_s = [5, 10], upload_kbps = [150, 300], download_kbps = [700, 1000] }";
    judge("counted_once", |draw| {
        let report = draw.simulate(&scenario(viewers, ""));
        let counts = report.run.dashboard.iter().map(|(_, audience, _)| audience.watching);
        Figures::default().with("shown.most_watching", counts.max().map(|it| it as f64))
    });
}

#[test]
fn tabs_whose_uplinks_cannot_acknowledge_the_best_rendition_take_a_lower_one() {
    let viewers =        "{ name = 'homes', count = 50, join_s = [0, 10], upload_kbps = [4000, 16_000] },
             { name = 'slim', count = 12, join_s = [12, 18], upload_kbps = [85, 110], transport = 'webrtc', nat = 'cone' }";
    judge("slim_tabs", |draw| draw.figures(&scenario(viewers, "")));
}

#[test]
fn a_line_that_barely_carries_a_rendition_takes_the_next_below() {
    let viewers =        "{ name = 'homes', count = 30, join_s = [0, 10], upload_kbps = [4000, 16_000] },
         { name = 'tight', count = 12, join_s = [12, 18], upload_kbps = [2000, 4000], download_kbps = [2450, 2800] }";
    judge("tight_lines", |draw| draw.figures(&scenario(viewers, "")));
}

#[test]
fn with_an_edge_tabs_on_thin_lines_are_not_choked_by_their_own_joins() {
    let viewers =        "{ name = 'homes', count = 50, join_s = [0, 10], upload_kbps = [4000, 16_000] },
         { name = 'thin', count = 40, join_s = [12, 22], upload_kbps = [90, 250], download_kbps = [900, 4000], transport = 'webrtc', nat = 'cone' }";
    judge("thin_joins", |draw| draw.figures(&scenario(viewers, "edge.budget_kbps = 200_000")));
}

#[test]
fn softening_trades_the_quality_of_those_watching_for_a_shorter_queue() {
    let viewers = "viewers = [\
        { name = 'early', count = 40, join_s = [0, 8], upload_kbps = [2500, 6000] },\
        { name = 'crowd', count = 120, join_s = [20, 30], upload_kbps = [300, 500] }]";
    let world = WORLD.replace("1000, 450", "1200, 700");
    for (name, choice) in [("when_full_queue", "queue"), ("when_full_soften", "soften")] {
        judge(name, |draw| {
            let world = world.replace("20_000,", &format!("20_000, when_full = '{choice}',"));
            draw.figures(&format!("{world}{viewers}"))
        });
    }
}

/// See journal 1103.
#[test]
fn a_tab_whose_line_is_filled_by_its_first_fetch_starts_again_on_the_lowest_rendition() {
    let viewers = "viewers = [\
        { name = 'homes', count = 30, join_s = [0, 10], upload_kbps = [4000, 16_000] },\
        { name = 'thin', count = 30, join_s = [12, 22], upload_kbps = [90, 250], download_kbps = [900, 2500], transport = 'webrtc', nat = 'cone' }]";
    let world = WORLD.replace("duration_s = 70", "duration_s = 40");
    let text = format!("{world}{viewers}\nedge.budget_kbps = 200_000");
    judge("first_fetch", |draw| draw.figures(&text));
}

/// In each of these a long busy scene sends most viewers down at once.
#[test]
fn a_crowd_that_steps_down_together_skips_nothing_on_the_way() {
    judge("three_step_downs", |draw| draw.figures(&soak::scenario(draw.seed)));
}

/// In each of these swarms a long busy scene sends viewers down, and each once missed promise 3.
#[test]
fn a_crowd_that_steps_down_together_seldom_skips_on_the_way() {
    judge("twelve_step_downs", |draw| draw.figures(&soak::scenario(draw.seed)));
}

/// A lone viewer's downlink falls from 10 to 1 Mbit/s. The seeds spread that over the time between
/// two keyframes. `more` is added to the fault's keys.
fn with_a_fall(draw: Draw, transport: &str, duration_s: u32, more: &str) -> Figures {
    let fall = 18.0 + 2.0 * ((draw.seed - 1) % FALL_SEEDS + 1) as f64 / FALL_SEEDS as f64;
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
    draw.figures(&scenario)
}

const FALL_SEEDS: u64 = 24;

/// See journal 540.
#[test]
fn the_picture_keeps_moving_whenever_a_downlink_falls_to_half_of_the_best_rendition() {
    // The limit is a second and a half in all.
    judge("apps_downlink_falls", |draw| with_a_fall(draw, "udp", 36, ""));
    // A browser's miss goes with the moment of its join, which only the seed chooses. So each further
    // draw has a new seed with the same fall, or the rate would be that of 24 moments. See journal 5201.
    judge("tabs_downlink_falls", |draw| {
        let seed = draw.seed + FALL_SEEDS * u64::from(draw.redraw);
        with_a_fall(Draw { seed, ..draw }, "webrtc", 36, "")
    });
}

/// See journal 547.
#[test]
fn an_app_is_back_on_the_best_rendition_within_half_a_minute_of_its_downlinks_recovery() {
    judge("downlink_recovers", |draw| {
        with_a_fall(draw, "udp", 85, ", back_after_s = [17.5, 17.5]")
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
    judge("trial_of_the_best", |draw| draw.figures(SCENARIO));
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
    judge("trial_over_long_paths", |draw| draw.figures(SCENARIO));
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
    judge("fetches_fall_behind", |draw| draw.figures(SCENARIO));
}

/// All the fetches that were under way are slow, and those after them are quick. See journal 784.
#[test]
fn one_stall_of_a_good_path_does_not_send_viewers_on_http_to_the_lowest_rendition() {
    for (name, fault) in [("fetches_hiccup", "hiccup"), ("fetches_pause", "origin_pause")] {
        let scenario = format!("
            duration_s = 70
            stream = {{ bitrate_kbps = 2000, swing = 0.2, renditions_kbps = [2000, 1000, 500] }}
            edge = {{ budget_kbps = 120_000 }}
            origin = {{ cap_kbps = 60_000, region = 'here' }}
            network = {{ loss = 0.005, jitter_ms = 5, regions = ['here'], rtt_ms = [[40]] }}
            viewers = [{{ name = 'offices', count = 8, join_s = [3, 15], upload_kbps = [4000, 4000], nat = 'no_udp', transport = 'webrtc', download_kbps = [10_000, 50_000] }}]
            faults = [{{ kind = '{fault}', during_s = [30, 30], back_after_s = [3, 3] }}]");
        judge(name, |draw| draw.figures(&scenario));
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
    judge("flash_crowd", |draw| draw.figures(SCENARIO));
}

/// Promise 3, for tabs whose uplinks have little room beyond their acknowledgements. Keeping them
/// in the queue would not do. A group has five viewers, so one long wait can sink a run (journal 1464).
#[test]
fn a_tab_that_falls_behind_does_not_fill_its_own_uplink_and_stay_there() {
    judge("thin_uplinks", |draw| {
        let figures = draw.figures(include_str!("../../../../scenarios/studies/thin-tabs.toml"));
        let [on_time, served] = ["on_time", "served"].map(|key| {
            let of = |group| figures.get(&format!("groups.{group}.{key}")).unwrap();
            ["up300", "up400", "up500"].map(of).into_iter().fold(1.0, f64::min)
        });
        figures.with("least_on_time", on_time).with("least_served", served)
    });
}
