//! Relays, tickets and the dashboard's estimates, in simulated swarms of the shipped core.

use std::num::NonZeroUsize;
use std::ops::Range;

use swarmcast_lab::report::{Report, Second};
use swarmcast_lab::sim;
use swarmcast_proto::wire::Viewing;
use swarmcast_proto::{Start, SwarmStats, TimeDelta};

/// 150 viewers with upload to spare, and then 250 with hardly any.
fn overloaded(origin: &str, more: &str) -> Report {
    let viewers = "viewers = [
        { name = 'early', count = 150, join_s = [0, 10], upload_kbps = [2000, 8000] },
        { name = 'crowd', count = 250, join_s = [15, 20], upload_kbps = [500, 1000] },
    ]";
    simulate(origin, &format!("{viewers}\n{more}"))
}

fn simulate(origin: &str, more: &str) -> Report {
    let scenario = format!(
        "duration_s = 60
        stream = {{ bitrate_kbps = 2000 }}
        origin = {{ cap_kbps = 12000, region = 'near', {origin} }}
        network = {{ loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }}
        {more}"
    );
    let options = sim::Options { quiet: true, threads: NonZeroUsize::new(1), ..Default::default() };
    let report = sim::run(&scenario.parse().unwrap(), &options).unwrap();
    assert_eq!(report.violations.total(), 0);
    report
}

const RELAYS: &str = "relays = [{ name = 'relays', count = 4, cap_kbps = 300_000 }]";

fn figure(report: &Report, key: &str) -> f64 {
    report.figure(key).flatten().unwrap()
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let values: Vec<f64> = values.collect();
    values.iter().sum::<f64>() / values.len() as f64
}

fn shown(report: &Report, seconds: Range<usize>, read: impl Fn(&SwarmStats) -> f64) -> f64 {
    let second = |at: swarmcast_proto::Instant| (at.as_micros() / 1_000_000) as usize;
    let during = report.run.dashboard.iter().filter(|(at, ..)| seconds.contains(&second(*at)));
    mean(during.map(|(_, audience, _)| read(audience)))
}

fn truth(report: &Report, seconds: Range<usize>, read: impl Fn(&Second) -> f64) -> f64 {
    mean(report.series.0[seconds].iter().map(read))
}

#[track_caller]
fn assert_within_a_tenth(what: &str, shown: f64, truth: f64) {
    println!("{what}: shown {shown:.4}, truth {truth:.4}");
    assert!((shown / truth - 1.0).abs() <= 0.1, "{what}: shown {shown}, truth {truth}");
}

#[test]
fn the_dashboard_is_within_a_tenth_of_the_truth_in_a_swarm_with_a_queue() {
    for trackers in ["trackers = 0", "trackers = 2"] {
        let report = overloaded(trackers, "");
        let compare = |what, read: fn(&SwarmStats) -> f64, real: fn(&Second) -> f64| {
            // The dashboard runs about five seconds behind.
            assert_within_a_tenth(what, shown(&report, 35..50, read), truth(&report, 30..45, real));
        };
        assert!(report.series.0[40].queued > 50, "the swarm should be short of upload");
        compare("watching", |it| it.watching as f64, |it| it.playing as f64);
        compare("queue", |it| it.queued, |it| it.queued as f64);
        compare("on time", |it| it.on_time.unwrap(), |it| it.on_time.unwrap());
        compare(
            "delay",
            |it| it.delay_p50.map(TimeDelta::as_secs_f64).unwrap(),
            |it| it.delay_p50_s.unwrap(),
        );
    }
}

#[test]
fn the_sample_of_screens_tells_who_has_a_picture_and_why_the_others_have_none() {
    let report = overloaded("trackers = 2", "");
    let sample = &report.run.dashboard[45].2.respondents;
    let count =
        |state| sample.iter().filter(|it| it.is_present && it.report.viewing == state).count();
    let (playing, queued) = (count(Viewing::Playing) as f64, count(Viewing::Queued) as f64);
    assert_within_a_tenth("playing", playing, truth(&report, 42..45, |it| it.playing as f64));
    assert_within_a_tenth("queued", queued, truth(&report, 42..45, |it| it.queued as f64));
    // A failure is known at the viewer's next request, and it takes turns among three trackers.
    let sample = &report.run.dashboard[58].2.respondents;
    let failed = sample.iter().filter(|it| it.start == Some(Start::Failed(Viewing::Queued)));
    assert_within_a_tenth(
        "failed",
        failed.count() as f64,
        truth(&report, 37..40, |it| it.queued as f64),
    );
}

#[test]
fn the_dashboard_is_within_a_tenth_of_the_upload_that_there_is() {
    let report = simulate(
        "",
        "viewers = [{ name = 'all', count = 200, join_s = [0, 20], upload_kbps = [2000, 8000] }]
        relays = [{ name = 'relays', count = 2, cap_kbps = 200_000 }]",
    );
    assert_eq!(report.series.0[40].queued, 0, "everyone's upload should be in the swarm");
    // The mean of a log-uniform draw from a to b is (b - a) / ln(b / a).
    let viewers = 200.0 * 6_000.0 / 4f64.ln();
    let supply = shown(&report, 35..50, |it| it.supply.as_kbps() as f64);
    assert_within_a_tenth("supply", supply, viewers + 400_000.0 + 12_000.0);
    assert_eq!(shown(&report, 35..50, |it| it.relays as f64), 2.0);
}

#[test]
fn so_it_is_of_the_viewers_own_upload_when_most_of_them_are_slow() {
    let report = overloaded("", RELAYS);
    assert_eq!(report.series.0[40].queued, 0, "everyone's upload should be in the swarm");
    let viewers = 150.0 * 6_000.0 / 4f64.ln() + 250.0 * 500.0 / 2f64.ln();
    // Relays state their upload, so counting it would hide errors in what is estimated.
    let supply = shown(&report, 35..50, |it| it.supply.as_kbps() as f64)
        - shown(&report, 35..50, |it| it.relay_supply.as_kbps() as f64);
    assert_within_a_tenth("supply", supply, viewers + 12_000.0);
}

#[test]
fn the_dashboard_is_within_a_tenth_of_the_truth_when_viewers_miss_video() {
    let report = simulate(
        "trackers = 0",
        "viewers = [
            { name = 'well', count = 40, join_s = [0, 5], upload_kbps = [10_000, 20_000] },
            { name = 'ill', count = 60, join_s = [0, 5], upload_kbps = [5000, 8000], download_kbps = [1900, 2300] },
        ]",
    );
    // A miss is known only once the generation is overdue, so the dashboard is that much later.
    let on_time = truth(&report, 20..50, |it| it.on_time.unwrap());
    assert!(on_time < 0.85, "the swarm should be missing video, but plays {on_time}");
    assert_within_a_tenth("on time", shown(&report, 30..60, |it| it.on_time.unwrap()), on_time);
}

#[test]
fn relays_let_in_a_crowd_that_the_swarm_could_not_carry_even_on_a_paid_stream() {
    assert!(figure(&overloaded("", ""), "served") < 0.8);
    let one_large = "relays = [{ name = 'relays', count = 1, cap_kbps = 1_000_000 }]";
    for (origin, relays) in [("", one_large), ("tickets = true, trackers = 2", RELAYS)] {
        let served = figure(&overloaded(origin, relays), "served");
        assert!(served >= 0.95, "{served} with {origin:?}");
    }
}

#[test]
fn viewers_outlive_the_crash_of_a_relay() {
    let crash =
        "faults = [{ kind = 'crash', group = 'relays', share = 0.25, during_s = [35, 35] }]";
    let report = overloaded("", &format!("{RELAYS}\n{crash}"));
    assert_eq!(shown(&report, 45..50, |it| it.relays as f64), 3.0);
    assert!(figure(&report, "on_time_worst_10s") >= 0.99);
}

#[test]
fn a_relay_that_overstates_its_uplink_is_soon_counted_for_what_it_has() {
    let boast = "relays = [{ name = 'relays', count = 1, cap_kbps = 1_000_000, upload_kbps = [100_000, 100_000] }]";
    let report = overloaded("", boast);
    let counted_kbps = shown(&report, 35..50, |it| it.relay_supply.as_kbps() as f64);
    assert!((70_000.0..130_000.0).contains(&counted_kbps), "{counted_kbps}");
    assert!(figure(&report, "on_time") >= 0.99);
}
