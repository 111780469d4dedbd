//! Where the time of scripted browsers' joins went.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmcast_proto::TimeDelta;

use crate::histogram::Histogram;

/// Joins that took within this time of each other are summed together.
const BIN: TimeDelta = TimeDelta::millis(10);

/// The parts of a join, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Until the first connection to a tracker is made, with the page's download if there is one.
    Tcp,
    Tls,
    /// Until the core has a place or a lease.
    Admission,
    FirstParent,
    /// Until it has joined.
    Rest,
}

impl Phase {
    pub const ALL: [Self; 5] =
        [Self::Tcp, Self::Tls, Self::Admission, Self::FirstParent, Self::Rest];
}

/// How long after its arrival one browser ended each phase.
pub type Ends = [Option<TimeDelta>; Phase::ALL.len()];

/// Some joins, and the seconds that all of them spent in each phase.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sums {
    joins: u64,
    seconds: [f64; Phase::ALL.len()],
}

impl Sums {
    fn add(&mut self, other: &Self) {
        self.joins += other.joins;
        self.seconds.iter_mut().zip(other.seconds).for_each(|(sum, more)| *sum += more);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Phases {
    ends: [Histogram; Phase::ALL.len()],
    /// By how many [`BIN`]s the whole join took.
    by_length: BTreeMap<i64, Sums>,
    /// How many never got past each phase.
    stuck: [u64; Phase::ALL.len()],
}

/// One phase in the report. Times are in seconds, and count only browsers that joined.
#[derive(Debug, PartialEq, Serialize)]
pub struct PhaseSummary {
    /// How long after arriving half of them had ended it.
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub last: f64,
    /// Its mean length in the middle fifth of joins.
    pub typical: f64,
    /// The same in the slowest hundredth.
    pub slowest: f64,
    /// How many others never ended it.
    pub stuck: u64,
}

impl Phases {
    /// Counts a browser that has joined, or never will.
    pub fn record(&mut self, mut ends: Ends) {
        // A phase that was passed over, as parents are on a lease, ends with the next.
        for later in (1..ends.len()).rev() {
            ends[later - 1] = ends[later - 1].into_iter().chain(ends[later]).min();
        }
        if let Some(phase) = ends.iter().position(Option::is_none) {
            self.stuck[phase] += 1;
            return;
        }
        let (mut join, mut began) = (Sums { joins: 1, ..Sums::default() }, TimeDelta::ZERO);
        for (phase, end) in ends.into_iter().flatten().enumerate() {
            self.ends[phase].record(end);
            join.seconds[phase] = (end - std::mem::replace(&mut began, end)).as_secs_f64();
        }
        self.by_length.entry(began.as_micros() / BIN.as_micros()).or_default().add(&join);
    }

    pub fn merge(&mut self, other: &Self) {
        self.ends.iter_mut().zip(&other.ends).for_each(|(all, more)| all.merge(more));
        self.stuck.iter_mut().zip(other.stuck).for_each(|(all, more)| *all += more);
        for (&length, more) in &other.by_length {
            self.by_length.entry(length).or_default().add(more);
        }
    }

    pub fn summary(&self) -> BTreeMap<Phase, PhaseSummary> {
        let (typical, slowest) = (self.ranked(400, 600), self.ranked(990, 1_000));
        let describe = |phase: Phase| {
            let index = phase as usize;
            let [p50, p90, p99, last] = [500, 900, 990, 1_000]
                .map(|it| self.ends[index].quantile(it).unwrap_or_default().as_secs_f64());
            let [typical, slowest] =
                [typical, slowest].map(|it| it.seconds[index] / it.joins.max(1) as f64);
            let stuck = self.stuck[index];
            (phase, PhaseSummary { p50, p90, p99, last, typical, slowest, stuck })
        };
        Phase::ALL.map(describe).into()
    }

    /// The joins that rank between these thousandths by their length, in whole bins.
    fn ranked(&self, from: u64, to: u64) -> Sums {
        let all = self.ends[0].count();
        let (mut sums, mut seen) = (Sums::default(), 0);
        for bin in self.by_length.values() {
            if 1_000 * seen < all * to && 1_000 * (seen + bin.joins) > all * from {
                sums.add(bin);
            }
            seen += bin.joins;
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends(ms: [i64; 5]) -> Ends {
        ms.map(|it| (it > 0).then(|| TimeDelta::millis(it)))
    }

    #[test]
    fn the_slowest_joins_are_told_apart_by_the_phase_that_held_them_up() {
        let (mut phases, mut other) = (Phases::default(), Phases::default());
        (0..99).for_each(|_| phases.record(ends([125, 250, 375, 0, 500])));
        other.record(ends([125, 3_250, 3_375, 3_500, 3_500]));
        other.record(ends([125, 0, 0, 0, 0]));
        phases.merge(&other);
        let summary = phases.summary();
        let (p50, p90, p99, last) = (0.25, 0.25, 0.25, 3.25);
        let tls = PhaseSummary { p50, p90, p99, last, typical: 0.125, slowest: 3.125, stuck: 1 };
        assert_eq!(summary[&Phase::Tls], tls);
        assert_eq!([Phase::FirstParent, Phase::Rest].map(|it| summary[&it].typical), [0.125, 0.0]);
    }
}
