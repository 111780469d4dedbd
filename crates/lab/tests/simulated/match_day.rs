//! Relays, tickets and the dashboard's estimates, in simulated swarms of the shipped core.

use std::ops::Range;

use swarmcast_lab::report::{Report, Second};
use swarmcast_proto::wire::Viewing;
use swarmcast_proto::{Start, SwarmStats, TimeDelta};

use crate::gate::{Draw, Figures, judge};

/// 150 viewers with upload to spare, and then 250 with hardly any.
fn overloaded(draw: Draw, origin: &str, more: &str) -> Report {
    let viewers = "viewers = [
        { name = 'early', count = 150, join_s = [0, 10], upload_kbps = [2000, 8000] },
        { name = 'crowd', count = 250, join_s = [15, 20], upload_kbps = [500, 1000] },
    ]";
    simulate(draw, origin, &format!("{viewers}\n{more}"))
}

fn simulate(draw: Draw, origin: &str, more: &str) -> Report {
    let scenario = format!(
        "duration_s = 60
        stream = {{ bitrate_kbps = 2000 }}
        origin = {{ cap_kbps = 12000, region = 'near', {origin} }}
        network = {{ loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }}
        {more}"
    );
    draw.simulate(&scenario)
}

const RELAYS: &str = "relays = [{ name = 'relays', count = 4, cap_kbps = 300_000 }]";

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

/// By what share of the truth the dashboard is wrong.
fn error(shown: f64, truth: f64) -> f64 {
    (shown / truth - 1.0).abs()
}

/// The report's figures, with the `queue` in the 40th second and the dashboard's errors.
fn with_errors(report: &Report) -> Figures {
    // The dashboard runs about five seconds behind.
    let error_of = |read: fn(&SwarmStats) -> f64, real: fn(&Second) -> f64| {
        error(shown(report, 35..50, read), truth(report, 30..45, real))
    };
    let delay = error_of(
        |it| it.delay_p50.map(TimeDelta::as_secs_f64).unwrap(),
        |it| it.delay_p50_s.unwrap(),
    );
    with_queue(report)
        .with("error.watching", error_of(|it| it.watching as f64, |it| it.playing as f64))
        .with("error.queue", error_of(|it| it.queued, |it| it.queued as f64))
        .with("error.on_time", error_of(|it| it.on_time.unwrap(), |it| it.on_time.unwrap()))
        .with("error.delay", delay)
}

/// A queue shows that the swarm is short of upload, and none that everyone's upload is in it.
fn with_queue(report: &Report) -> Figures {
    Figures::from(report).with("queue", report.series.0[40].queued as f64)
}

#[test]
fn the_dashboard_is_within_a_tenth_of_the_truth_in_a_swarm_with_a_queue() {
    judge("overloaded", |draw| with_errors(&overloaded(draw, "trackers = 0", "")));
}

#[test]
fn the_sample_of_screens_tells_who_has_a_picture_and_why_the_others_have_none() {
    judge("overloaded_with_trackers", |draw| {
        let report = overloaded(draw, "trackers = 2", "");
        let sample = &report.run.dashboard[45].2.respondents;
        let count =
            |state| sample.iter().filter(|it| it.is_present && it.report.viewing == state).count();
        let (playing, queued) = (count(Viewing::Playing) as f64, count(Viewing::Queued) as f64);
        // A failure is known at the viewer's next request, and it takes turns among three trackers.
        let sample = &report.run.dashboard[58].2.respondents;
        let failed =
            sample.iter().filter(|it| it.start == Some(Start::Failed(Viewing::Queued))).count()
                as f64;
        let sampled = Figures::default()
            .with("playing", error(playing, truth(&report, 42..45, |it| it.playing as f64)))
            .with("queued", error(queued, truth(&report, 42..45, |it| it.queued as f64)))
            .with("failed", error(failed, truth(&report, 37..40, |it| it.queued as f64)));
        with_errors(&report).beside("sample_error", sampled)
    });
}

#[test]
fn the_dashboard_is_within_a_tenth_of_the_upload_that_there_is() {
    let tables =
        "viewers = [{ name = 'all', count = 200, join_s = [0, 20], upload_kbps = [2000, 8000] }]
        relays = [{ name = 'relays', count = 2, cap_kbps = 200_000 }]";
    // The mean of a log-uniform draw from a to b is (b - a) / ln(b / a).
    let viewers = 200.0 * 6_000.0 / 4f64.ln();
    judge("supply_shown", |draw| {
        let report = simulate(draw, "", tables);
        let supply = shown(&report, 35..50, |it| it.supply.as_kbps() as f64);
        with_queue(&report)
            .with("error.supply", error(supply, viewers + 400_000.0 + 12_000.0))
            .with("shown.relays", shown(&report, 35..50, |it| it.relays as f64))
    });
}

#[test]
fn so_it_is_of_the_viewers_own_upload_when_most_of_them_are_slow() {
    let viewers = 150.0 * 6_000.0 / 4f64.ln() + 250.0 * 500.0 / 2f64.ln();
    judge("slow_supply_shown", |draw| {
        let report = overloaded(draw, "", RELAYS);
        // Relays state their upload, so counting it would hide errors in what is estimated.
        let supply = shown(&report, 35..50, |it| it.supply.as_kbps() as f64)
            - shown(&report, 35..50, |it| it.relay_supply.as_kbps() as f64);
        with_queue(&report).with("error.supply", error(supply, viewers + 12_000.0))
    });
}

#[test]
fn the_dashboard_is_within_a_tenth_of_the_truth_when_viewers_miss_video() {
    let tables =        "viewers = [
            { name = 'well', count = 40, join_s = [0, 5], upload_kbps = [10_000, 20_000] },
            { name = 'ill', count = 60, join_s = [0, 5], upload_kbps = [5000, 8000], download_kbps = [1900, 2300] },
        ]";
    judge("misses_shown", |draw| {
        let report = simulate(draw, "trackers = 0", tables);
        // A miss is known only once the generation is overdue, so the dashboard is that much later.
        let on_time = truth(&report, 20..50, |it| it.on_time.unwrap());
        let shown = shown(&report, 30..60, |it| it.on_time.unwrap());
        Figures::default().with("on_time", on_time).with("error.on_time", error(shown, on_time))
    });
}

#[test]
fn relays_let_in_a_crowd_that_the_swarm_could_not_carry_even_on_a_paid_stream() {
    // The row `overloaded` shows that the swarm alone could not.
    let one_large = "relays = [{ name = 'relays', count = 1, cap_kbps = 1_000_000 }]";
    judge("one_large_relay", |draw| (&overloaded(draw, "", one_large)).into());
    judge("paid_relays", |draw| (&overloaded(draw, "tickets = true, trackers = 2", RELAYS)).into());
}

#[test]
fn viewers_outlive_the_crash_of_a_relay() {
    let crash =
        "faults = [{ kind = 'crash', group = 'relays', share = 0.25, during_s = [35, 35] }]";
    judge("relay_crashes", |draw| {
        let report = overloaded(draw, "", &format!("{RELAYS}\n{crash}"));
        Figures::from(&report).with("shown.relays", shown(&report, 45..50, |it| it.relays as f64))
    });
}

#[test]
fn a_relay_that_overstates_its_uplink_is_soon_counted_for_what_it_has() {
    let boast = "relays = [{ name = 'relays', count = 1, cap_kbps = 1_000_000, upload_kbps = [100_000, 100_000] }]";
    judge("relay_boasts", |draw| {
        let report = overloaded(draw, "", boast);
        let counted_kbps = shown(&report, 35..50, |it| it.relay_supply.as_kbps() as f64);
        Figures::from(&report).with("shown.relay_kbps", counted_kbps)
    });
}
