//! Whole swarms of the shipped core, in simulated time.

use std::num::NonZeroUsize;

use swarmcast_lab::report::{Report, Run};
use swarmcast_lab::{sim, soak};

use crate::gate::{Draw, Figures, assert_safe, judge};

const SMALL_SWARM: &str = "
    seed = 7
    duration_s = 30
    stream = { bitrate_kbps = 2000 }
    origin = { cap_kbps = 12000, region = 'near', trackers = 1 }
    network = { loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }
    viewers = [{ name = 'all', count = 20, join_s = [0, 5], upload_kbps = [3000, 20000] }]
";

/// The report, without the part that tells how it was made.
fn simulate(scenario: &str, options: sim::Options) -> Report {
    let report = sim::run(&scenario.parse().unwrap(), &sim::Options { quiet: true, ..options });
    let report = report.unwrap();
    assert_safe(&report);
    Report { run: Run::default(), ..report }
}

/// The soak's run of a seed. `complaints` counts all of the soak's, but for that of its latecomers' wait.
fn soaked(draw: Draw) -> Figures {
    let text = soak::scenario(draw.seed);
    let report = draw.simulate(&text);
    let mut complaints = soak::complaints(&text, &report);
    complaints.retain(|it| !it.starts_with("groups.latecomers.served"));
    Figures::from(&report).with("complaints", complaints.len() as f64)
}

#[test]
fn swarms_keep_every_promise_under_random_faults_and_recover_afterwards() {
    judge("soak", soaked);
}

#[test]
fn swarms_keep_every_promise_through_bursts_competing_tcp_and_hiccups_too() {
    judge("soak_with_bursts", soaked);
}

#[test]
fn so_does_the_swarm_whose_latecomers_barely_fit() {
    judge("latecomers_barely_fit", soaked);
}

#[test]
fn viewers_that_were_cut_off_together_do_not_stay_content_with_each_other() {
    judge("cut_off_together", soaked);
}

#[test]
fn a_change_of_rendition_within_a_paused_origins_backlog_reports_what_it_passes_over() {
    for seed in [2_000_180, 2_002_126, 2_002_966, 2_004_365] {
        Draw::first_of(seed).simulate(&soak::scenario(seed));
    }
}

#[test]
fn browsers_carry_a_stream_over_links_that_each_take_a_fifth_of_it() {
    let tabs = SMALL_SWARM.replace("count = 20", "count = 40, transport = 'webrtc_channel'");
    judge("narrow_links", |draw| {
        let [native, tabs] = [SMALL_SWARM, &tabs].map(|it| draw.figures(it));
        let extra =
            tabs.get("wire_cost").zip(native.get("wire_cost")).map(|(tabs, apps)| tabs - apps);
        tabs.with("extra_wire_cost", extra)
    });
}

#[test]
fn browsers_stay_on_time_through_a_rush_with_polluters_among_them() {
    let scenario = "
        duration_s = 40
        stream = { bitrate_kbps = 2000 }
        origin = { cap_kbps = 12000, region = 'near' }
        network = { loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 200], [200, 50]] }
        viewers = [
          { name = 'early', transport = 'webrtc', count = 40, join_s = [0, 4], upload_kbps = [500, 20000] },
          { name = 'crowd', transport = 'webrtc', count = 120, join_s = [12, 16], upload_kbps = [500, 20000] },
          { name = 'liars', transport = 'webrtc', count = 2, join_s = [0, 4], upload_kbps = [5000, 5000], behaviour = 'pollute' },
        ]
        faults = [{ kind = 'cut', during_s = [10, 40], rate_per_min = 0.3, back_after_s = [5, 10] }]
    ";
    judge("rush_with_polluters", |draw| draw.figures(scenario));
}

#[test]
fn browsers_on_very_slim_uplinks_do_not_choke_on_their_own_requests() {
    let scenario = "
        duration_s = 50
        stream = { bitrate_kbps = 300 }
        origin = { cap_kbps = 4000, region = 'near' }
        network = { loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }
        viewers = [
          { name = 'ample', transport = 'webrtc', count = 60, join_s = [0, 4], upload_kbps = [1000, 3000] },
          { name = 'slim', transport = 'webrtc', count = 30, join_s = [8, 12], upload_kbps = [100, 130], cross_traffic = 0.5 },
        ]
    ";
    judge("very_slim_uplinks", |draw| draw.figures(scenario));
}

#[test]
fn an_origin_too_small_to_name_every_parent_still_lets_a_crowd_in() {
    let scenario = "
        duration_s = 30
        stream = { bitrate_kbps = 250 }
        origin = { cap_kbps = 1250, region = 'near' }
        network = { loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }
        viewers = [
          { name = 'early', count = 60, join_s = [0, 4], upload_kbps = [300, 3000] },
          { name = 'crowd', nat = 'cone', count = 600, join_s = [8, 14], upload_kbps = [300, 3000] },
        ]
    ";
    judge("tiny_origin", |draw| draw.figures(scenario));
}

#[test]
fn one_seed_gives_one_report_whatever_the_number_of_threads() {
    let on = |threads| {
        let options = sim::Options { threads: NonZeroUsize::new(threads), ..Default::default() };
        simulate(&soak::scenario(1), options)
    };
    let alone = on(1);
    assert!(alone.figure("served").flatten() > Some(0.0));
    assert_eq!(alone, on(3));
}

#[test]
fn stand_ins_for_payloads_and_cryptography_leave_the_figures_much_as_they_were() {
    judge("stand_ins", |draw| {
        let [stood_in, full] = [false, true].map(|full_payloads| {
            let options = sim::Options { full_payloads, ..draw.options() };
            Figures::from(&draw.simulate_with(SMALL_SWARM, &options))
        });
        let error = |key| (stood_in.get(key).unwrap() / full.get(key).unwrap() - 1.0).abs();
        Figures::default()
            .with("error.on_time", error("on_time"))
            .with("error.wire_cost", error("wire_cost"))
    });
}

#[test]
fn the_trace_has_a_line_a_second_for_each_chosen_viewer() {
    let folder = tempfile::tempdir().unwrap();
    let (trace, trace_every) = (folder.path().join("trace"), NonZeroUsize::new(4));
    simulate(
        SMALL_SWARM,
        sim::Options { trace: Some(trace.clone()), trace_every, ..Default::default() },
    );
    let text = std::fs::read_to_string(trace).unwrap();
    let lines: Vec<_> = text.lines().filter(|line| line.starts_with("t=20 ")).collect();
    assert_eq!(lines.len(), 5);
    assert!(lines[0].starts_with("t=20 host=4 group=all region="), "{}", lines[0]);
}

#[test]
fn frames_made_while_the_origin_is_paused_stay_wanted() {
    let paused_for = |seconds: u32| {
        let fault = format!(
            "kind = 'origin_pause', during_s = [8, 8], back_after_s = [{seconds}, {seconds}]"
        );
        simulate(&format!("{SMALL_SWARM}faults = [{{ {fault} }}]"), Default::default())
    };
    let brief = paused_for(2);
    assert!(brief.delay_s.max > Some(2.0) && brief.series.0[9].served > Some(0.9));
    assert_eq!(paused_for(12).series.0[9].served, Some(0.0));
}

#[test]
fn threads_change_nothing_on_lines_that_tcp_shares() {
    let hiccup = "faults = [{ kind = 'hiccup', during_s = [9, 9], back_after_s = [1, 1] }]";
    let lines =
        SMALL_SWARM.replace("count = 20", "count = 20, tcp_up = 0.3, tcp_down = 0.3") + hiccup;
    let on = |threads| {
        simulate(&lines, sim::Options { threads: NonZeroUsize::new(threads), ..Default::default() })
    };
    let report = on(1);
    for share in [report.tcp_share.up, report.tcp_share.down] {
        assert!((0.1..0.99).contains(&share.unwrap()), "{share:?}");
    }
    assert!(report == on(3));
}

#[test]
fn overrun_counts_what_is_sent_towards_a_viewer_even_if_it_is_lost_on_the_way() {
    // It joins at the start, or how much of the past it fetched would swamp the difference.
    let lone = SMALL_SWARM
        .replace("20, join_s = [0, 5]", "1, join_s = [0, 0], download_kbps = [8000, 8000]");
    let overrun = |loss| {
        let report = simulate(&lone.replace("loss = 0.05", loss), Default::default());
        report.groups["all"].overrun.max.unwrap()
    };
    let (clean, lossy) = (overrun("loss = 0"), overrun("loss = 0.15"));
    assert!((0.25..0.35).contains(&clean) && lossy > clean * 1.1, "{clean} {lossy}");
}
