//! A run, second by second.

use serde::Serialize;
use swarmcast_proto::{Rate, TimeDelta};

use crate::histogram::Histogram;
use crate::metrics::{Audience, Fraction, Ledger, Metrics, TICK};
use crate::scenario::Scenario;
use crate::source::{FRAME_RATE, Source};

const TICKS_PER_SECOND: usize = (TimeDelta::secs(1).as_micros() / TICK.as_micros()) as usize;

/// One second of a run. Viewers are counted as it begins; the figures of frames and generations
/// belong to the second in which the source produced them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Second {
    /// When it begins.
    pub time_s: usize,
    /// Viewers that no fault has hit.
    pub connected: u64,
    /// Those of them with a moving picture.
    pub playing: u64,
    /// Those of them that are connecting, queued or refused.
    pub queued: u64,
    /// The share of wanted frames that were watchable.
    pub served: Option<f64>,
    /// The share of owed generations that were played.
    pub on_time: Option<f64>,
    /// The median time to verify, among the owed generations that were verified.
    pub ready_p50_s: Option<f64>,
    /// Its 99th percentile.
    pub ready_p99_s: Option<f64>,
    /// The median time to play.
    pub delay_p50_s: Option<f64>,
    /// Its 99th percentile.
    pub delay_p99_s: Option<f64>,
    /// What the origin's host sent.
    pub origin_kbps: f64,
    /// The share of received payload that was of no use. Arrivals are only roughly dated.
    pub wasted: Option<f64>,
    /// Wanted frames that were not watchable, counted in viewers: 25 frames make one.
    pub unserved: f64,
    /// What the origin left of its cap.
    pub unused_cap_kbps: f64,
    /// What the edge left of its budget.
    pub unused_budget_kbps: Option<f64>,
    /// What the running relays left of their caps. Only a simulation measures it.
    pub unused_relay_kbps: Option<f64>,
    /// What connected honest viewers left of their uplinks, unless their networks block UDP. Only a
    /// simulation measures it.
    pub unused_upload_kbps: Option<f64>,
}

/// Every whole second of a run.
#[derive(Clone, Debug, PartialEq)]
pub struct Series(pub Vec<Second>);

impl Series {
    pub(super) fn new(
        scenario: &Scenario,
        ledger: &Ledger,
        metrics: &Metrics,
        everyone: &Audience,
    ) -> Self {
        let seconds = (scenario.duration.as_millis() / 1_000) as usize;
        let (ticks, frames) = (seconds * TICKS_PER_SECOND, seconds * FRAME_RATE as usize);
        let timeline = &metrics.timeline;
        let connected = timeline.connected_by_tick.values(ticks);
        let queued = timeline.queued_by_tick.values(ticks);
        let playing = everyone.playing.values(ticks);
        let served = fractions(
            timeline.watchable_by_frame.values(frames),
            timeline.wanted_by_frame.values(frames),
        );
        let wasted = fractions(
            timeline.wasted_by_second.values(seconds),
            timeline.received_by_second.values(seconds),
        );
        let on_time = on_time_by_frame(ledger, metrics);
        let [relay_bytes, upload_bytes] =
            [&timeline.unused_relay_by_second, &timeline.unused_upload_by_second]
                .map(|steps| (!steps.is_empty()).then(|| steps.values(seconds)));
        let second = |time_s: usize| {
            let tick = time_s * TICKS_PER_SECOND;
            let frames = time_s * FRAME_RATE as usize..(time_s + 1) * FRAME_RATE as usize;
            let quantile = |by_second: &[Histogram<_>], per_mille| {
                Some(by_second.get(time_s)?.quantile(per_mille)?.as_millis() as f64 / 1e3)
            };
            let origin_bytes = ledger.egress_by_second[time_s];
            let left_of = |limit: Rate, sent| kbps(limit.as_bytes_per_sec().saturating_sub(sent));
            let unserved = served[frames.clone()].iter().map(|frame| frame.whole - frame.part);
            Second {
                time_s,
                connected: connected[tick],
                playing: playing[tick],
                queued: queued[tick],
                served: pooled(&served[frames.clone()]),
                on_time: pooled(&on_time[frames]),
                ready_p50_s: quantile(&metrics.ready.by_second, 500),
                ready_p99_s: quantile(&metrics.ready.by_second, 990),
                delay_p50_s: quantile(&metrics.delay.by_second, 500),
                delay_p99_s: quantile(&metrics.delay.by_second, 990),
                origin_kbps: kbps(origin_bytes),
                wasted: wasted[time_s].value().map(|share| share.min(1.0)),
                unserved: unserved.sum::<u64>() as f64 / f64::from(FRAME_RATE),
                unused_cap_kbps: left_of(scenario.origin.cap, origin_bytes),
                unused_budget_kbps: (scenario.edge)
                    .map(|edge| left_of(edge.budget, metrics.traffic.edge_bytes_in(time_s))),
                unused_relay_kbps: relay_bytes.as_ref().map(|bytes| kbps(bytes[time_s])),
                unused_upload_kbps: upload_bytes.as_ref().map(|bytes| kbps(bytes[time_s])),
            }
        };
        Self((0..seconds).map(second).collect())
    }

    /// Writes a header and a row for each second. What was not measured is left empty.
    pub fn write_csv(&self, out: impl std::io::Write) -> std::io::Result<()> {
        let mut csv = csv::Writer::from_writer(out);
        self.0.iter().try_for_each(|second| csv.serialize(second))?;
        csv.flush()
    }
}

/// The least `on_time` over every ten seconds. A generation's time is always some frame's, so
/// sliding by frames misses no window.
pub(super) fn worst_on_time(ledger: &Ledger, metrics: &Metrics) -> Option<f64> {
    let mut by_frame = on_time_by_frame(ledger, metrics);
    by_frame.truncate(Source::frame_from(ledger.horizon()) as usize);
    let window = by_frame.len().clamp(1, 10 * FRAME_RATE as usize);
    by_frame.windows(window).filter_map(pooled).min_by(f64::total_cmp)
}

/// The offload of the ten seconds of which most was played.
pub(super) fn offload_at_peak(ledger: &Ledger, metrics: &Metrics) -> Option<f64> {
    let played = metrics.timeline.played_by_second.values(ledger.egress_by_second.len());
    let sent = ledger.egress_by_second.iter().enumerate().map(|(second, by_origin)| {
        by_origin + metrics.traffic.broadcaster_bytes.get(second).unwrap_or(&0)
    });
    let by_second = fractions(sent.collect(), played);
    let windows = by_second.windows(by_second.len().clamp(1, 10));
    let busiest = windows.max_by_key(|window| window.iter().map(|it| it.whole).sum::<u64>())?;
    pooled(busiest).map(|paid| 1.0 - paid)
}

/// Played and owed generations, by the frame in which they start.
fn on_time_by_frame(ledger: &Ledger, metrics: &Metrics) -> Vec<Fraction> {
    let mut by_frame = vec![Fraction::default(); ledger.source().frames() as usize + 1];
    for (rendition, entries) in ledger.renditions.iter().map(|it| &it.entries).enumerate() {
        let by_generation = fractions(
            metrics.timeline.played_by_generation[rendition].values(entries.len()),
            metrics.timeline.owed_by_generation[rendition].values(entries.len()),
        );
        for (entry, on_time) in entries.iter().zip(by_generation) {
            by_frame[entry.frames.start as usize].merge(on_time);
        }
    }
    by_frame
}

fn kbps(bytes_per_sec: u64) -> f64 {
    bytes_per_sec as f64 / 125.0
}

fn fractions(parts: Vec<u64>, wholes: Vec<u64>) -> Vec<Fraction> {
    parts.into_iter().zip(wholes).map(|(part, whole)| Fraction { part, whole }).collect()
}

fn pooled(fractions: &[Fraction]) -> Option<f64> {
    let mut sum = Fraction::default();
    fractions.iter().for_each(|&fraction| sum.merge(fraction));
    sum.value()
}
