//! The figures of one run, and the ways of showing them. `docs/contributor/scenarios.md` defines the main ones.
//!
//! A figure is `None`, and `null` in JSON, when it is infinite or there was nothing to measure.

mod audience;
mod chart;
mod edge;
mod idle;
mod page;
mod run;
mod series;
mod table;

use std::collections::BTreeMap;

pub use audience::{AudienceFigures, ViewerCounts};
pub use chart::{Chart, charts};
pub use edge::EdgeBill;
pub use idle::{Idle, IdleSecond, Unused};
pub use page::page;
pub use run::Run;
use serde::Serialize;
pub use series::{Second, Series};
use swarmcast_proto::TimeDelta;
pub use table::Table;

use crate::check::Violations;
use crate::histogram::Histogram;
use crate::metrics::{Audience, Fraction, Ledger, Metrics, TICK};
use crate::scenario::Scenario;

/// The figures of one run. They cover honest and freeloading viewers.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// `served`, `on_time` and the other figures that each group has too, for everyone.
    #[serde(flatten)]
    pub audience: AudienceFigures,
    /// The least `on_time` in any ten seconds of generations.
    pub on_time_worst_10s: Option<f64>,
    /// From an owed generation's time until it was verified.
    pub ready_s: Percentiles,
    /// From a generation's time until it was played.
    pub delay_s: Percentiles,
    /// As `delay_s`, for a player that never catches up.
    pub steady_delay_s: Percentiles,
    /// The share of received payload that was of no use.
    pub wasted: Option<f64>,
    /// What `wasted` is made of.
    pub waste: Waste,
    /// IP bytes sent for each stream byte verified in time.
    pub wire_cost: Option<f64>,
    /// 1 − the IP bytes that the broadcaster's hosts sent for each stream byte played.
    pub offload: Option<f64>,
    /// The same for the ten seconds of which most was played.
    pub offload_peak: Option<f64>,
    /// The edge's busiest ten seconds, as a share of its budget.
    pub edge_peak: Option<f64>,
    /// What the edge carried, and what that would cost.
    pub edge: Option<EdgeBill>,
    /// The origin's busiest second, as a share of its cap.
    pub origin_peak: f64,
    /// A packet's wait in its sender's uplink queue.
    pub uplink_queue_ms: Percentiles,
    /// What the households' TCP transfers got of their links.
    pub tcp_share: TcpShare,
    /// The upload that existed, over what the audience needed.
    pub supply: Option<f64>,
    /// Broken promises.
    pub violations: Violations,
    /// What `served` lost, and where.
    pub diagnosis: Diagnosis,
    /// What lay unused while viewers waited or skipped.
    pub idle: Idle,
    /// Each group's own figures.
    pub groups: BTreeMap<String, AudienceFigures>,
    /// How the run was made.
    pub run: Run,
    /// The run, second by second.
    #[serde(skip)]
    pub series: Series,
}

/// Points of a distribution, by nearest rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Option<f64>,
    /// Nine in ten are no greater.
    pub p90: Option<f64>,
    /// 99 in a hundred are no greater.
    pub p99: Option<f64>,
    /// 999 in a thousand are no greater.
    pub p999: Option<f64>,
    /// The greatest.
    pub max: Option<f64>,
}

impl Percentiles {
    fn of<const BIN_US: u64>(histogram: &Histogram<BIN_US>, unit: TimeDelta) -> Self {
        let at = |per_mille| {
            Some(histogram.quantile(per_mille)?.as_micros() as f64 / unit.as_micros() as f64)
        };
        Self::from_quantiles(at)
    }

    fn of_values(values: &[f64]) -> Self {
        let mut sorted = values.to_vec();
        sorted.sort_unstable_by(f64::total_cmp);
        Self::from_quantiles(|per_mille| {
            let rank = (sorted.len() * per_mille as usize).div_ceil(1_000);
            Some(sorted[rank.checked_sub(1)?])
        })
    }

    fn from_quantiles(at: impl Fn(u64) -> Option<f64>) -> Self {
        Self { p50: at(500), p90: at(900), p99: at(990), p999: at(999), max: at(1_000) }
    }
}

/// The mean share of a link, after cross traffic, that a TCP transfer got while it ran.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TcpShare {
    /// On uplinks.
    pub up: Option<f64>,
    /// On downlinks.
    pub down: Option<f64>,
}

/// Shares of the received payload, which add up to `wasted`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Waste {
    /// A combination of what was already held.
    pub dependent: Option<f64>,
    /// For a generation that was already complete.
    pub overshoot: Option<f64>,
    /// For a generation that had been given up, or was never asked for.
    pub late: Option<f64>,
    /// Thrown away as corrupt.
    pub polluted: Option<f64>,
    /// Filling for a last block.
    pub padding: Option<f64>,
    /// Useful on arrival, but its generation was never played.
    pub unplayed: Option<f64>,
}

/// Shares of the wanted frames, which add up to 1 − `served`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Diagnosis {
    /// Before a viewer's first picture.
    pub before_first_play: Option<f64>,
    /// Between a viewer's return from a fault and its next picture.
    pub after_return: Option<f64>,
    /// Once it had a picture.
    pub mid_stream: Option<f64>,
}

impl Report {
    /// Works the figures out, once every session has been closed into `metrics`.
    pub fn new(scenario: &Scenario, ledger: &Ledger, metrics: &Metrics, run: Run) -> Self {
        let mut everyone = Audience::default();
        metrics.groups.iter().for_each(|group| everyone.merge(group));
        let ticks = (scenario.duration.as_micros() / TICK.as_micros()) as usize + 1;
        let nobody = Audience::default();
        let groups = scenario.groups.iter().enumerate().map(|(index, group)| {
            let audience = metrics.groups.get(index).unwrap_or(&nobody);
            (group.name.clone(), AudienceFigures::new(audience, ticks))
        });
        let mut ready = metrics.ready.all.clone();
        ready.record_infinite(everyone.on_time.whole.saturating_sub(ready.count()));
        let mut violations = metrics.violations;
        violations.merge(&ledger.violations);
        let origin_sent: u64 = ledger.egress_by_second.iter().sum();
        let sent = origin_sent + metrics.traffic.ip_bytes;
        let paid_for = origin_sent + metrics.traffic.broadcaster_bytes.iter().sum::<u64>();
        let of_received = |part| Fraction { part, whole: metrics.payload.received }.value();
        let of_wanted = |part| Fraction { part, whole: everyone.served.whole }.value();
        let series = Series::new(scenario, ledger, metrics, &everyone);
        Self {
            audience: AudienceFigures::new(&everyone, ticks),
            on_time_worst_10s: series::worst_on_time(ledger, metrics),
            ready_s: Percentiles::of(&ready, TimeDelta::secs(1)),
            delay_s: Percentiles::of(&metrics.delay.all, TimeDelta::secs(1)),
            steady_delay_s: Percentiles::of(&metrics.steady_delay, TimeDelta::secs(1)),
            wasted: of_received(metrics.payload.wasted()),
            waste: Waste {
                dependent: of_received(metrics.payload.dependent),
                overshoot: of_received(metrics.payload.overshoot),
                late: of_received(metrics.payload.late),
                polluted: of_received(metrics.payload.polluted),
                padding: of_received(metrics.payload.padding),
                unplayed: of_received(metrics.payload.unplayed),
            },
            wire_cost: Fraction { part: sent, whole: metrics.verified_in_time_bytes }.value(),
            offload: Fraction { part: paid_for, whole: metrics.played_bytes }
                .value()
                .map(|paid| 1.0 - paid),
            offload_peak: series::offload_at_peak(ledger, metrics),
            edge_peak: scenario.edge.map(|it| edge::peak(&it, &metrics.traffic)),
            edge: scenario.edge.map(|it| EdgeBill::new(&it, scenario, metrics)),
            origin_peak: ledger.caps[0].peak().max(ledger.caps[1].peak()),
            uplink_queue_ms: Percentiles::of(&metrics.traffic.uplink_waits, TimeDelta::millis(1)),
            tcp_share: TcpShare { up: metrics.tcp_up.value(), down: metrics.tcp_down.value() },
            supply: supply(scenario, metrics, ticks),
            violations,
            diagnosis: Diagnosis {
                before_first_play: of_wanted(metrics.unserved.before_first_play),
                after_return: of_wanted(metrics.unserved.after_return),
                mid_stream: of_wanted(metrics.unserved.mid_stream),
            },
            idle: Idle::new(scenario, &series),
            groups: groups.collect(),
            run,
            series,
        }
    }

    /// The figure at a dotted key such as `join_s.p99`. The outer `None` means that there is no
    /// such key.
    pub fn figure(&self, key: &str) -> Option<Option<f64>> {
        let report = serde_json::to_value(self).ok()?;
        let figure = key.split('.').try_fold(&report, |object, name| object.get(name))?;
        (figure.is_number() || figure.is_null()).then(|| figure.as_f64())
    }
}

/// Weighting each moment by its viewers cancels the divisor, and leaves one total over another.
fn supply(scenario: &Scenario, metrics: &Metrics, ticks: usize) -> Option<f64> {
    let connected = metrics.timeline.connected_by_tick.values(ticks);
    let watched = TICK * connected.iter().filter(|&&viewers| viewers > 0).count() as i64;
    let offered = u128::from(scenario.origin.cap.as_bytes_per_sec()) * watched.as_micros() as u128
        + metrics.uplink_microbytes;
    let needed =
        u128::from(scenario.stream.bitrate.as_bytes_per_sec()) * u128::from(metrics.connected_us);
    (needed > 0).then(|| offered as f64 / needed as f64)
}
