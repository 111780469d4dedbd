//! Where the time of a join goes, by the account of the viewers who completed one.

use parking_lot::Mutex;
use serde_json::{Value, json};
use swarmcast_proto::{JoinStep, ViewerStats};

use crate::histogram::Histogram;

#[derive(Default)]
pub struct JoinStats(Mutex<[Histogram; JoinStep::ALL.len()]>);

impl JoinStats {
    pub fn record(&self, stats: &ViewerStats) {
        if stats.join_times.iter().all(Option::is_some) {
            let times = stats.join_times.into_iter().flatten();
            self.0.lock().iter_mut().zip(times).for_each(|(all, time)| all.record(time));
        }
    }

    /// Percentiles of the time from asking to each step.
    pub fn summary(&self) -> Value {
        let describe = |(step, all): (JoinStep, &Histogram)| {
            let at = |per_mille| all.quantile(per_mille).map(|it| it.as_secs_f64());
            (<&str>::from(step), json!({ "p50": at(500), "p90": at(900), "p99": at(990) }))
        };
        JoinStep::ALL.into_iter().zip(&*self.0.lock()).map(describe).collect()
    }
}
