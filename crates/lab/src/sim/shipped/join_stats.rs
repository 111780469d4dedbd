//! Where the time of a join goes, by the account of the viewers who completed one.

use parking_lot::Mutex;
use serde_json::{Value, json};
use swarmcast_proto::{Instant, JoinStep, TimeDelta, ViewerStats};

use crate::histogram::Histogram;
use crate::metrics::SessionOutcome;

/// As in the report of a real storm.
const JOIN_LIMIT: TimeDelta = TimeDelta::secs(8);

#[derive(Default)]
pub struct JoinStats {
    steps: Mutex<[Histogram; JoinStep::ALL.len()]>,
    /// How many had a steady picture within the limit, by the second in which they asked.
    pub joined_by_second: Mutex<Vec<u64>>,
}

impl JoinStats {
    pub fn record(&self, stats: &ViewerStats) {
        if stats.join_times.iter().all(Option::is_some) {
            let times = stats.join_times.into_iter().flatten();
            self.steps.lock().iter_mut().zip(times).for_each(|(all, time)| all.record(time));
        }
    }

    pub fn record_outcome(&self, outcome: &SessionOutcome) {
        let second = (outcome.asked - Instant::ZERO).as_millis() as usize / 1_000;
        let counts = &mut *self.joined_by_second.lock();
        counts.resize(counts.len().max(second + 1), 0);
        counts[second] += u64::from(outcome.join.is_some_and(|wait| wait <= JOIN_LIMIT));
    }

    /// Percentiles of the time from asking to each step.
    pub fn summary(&self) -> Value {
        let describe = |(step, all): (JoinStep, &Histogram)| {
            let at = |per_mille| all.quantile(per_mille).map(|it| it.as_secs_f64());
            (<&str>::from(step), json!({ "p50": at(500), "p90": at(900), "p99": at(990) }))
        };
        JoinStep::ALL.into_iter().zip(&*self.steps.lock()).map(describe).collect()
    }
}
