//! All that was seen in a run, and the report that follows from it.
//!
//! Nothing is judged while the run lasts. That keeps the conductor light, lets notes arrive in any
//! order, and means that the records of several machines need only be put end to end.

use std::collections::BTreeMap;

use serde_json::json;
use swarmcast_proto::{Fidelity, Instant};

use super::load::{Cost, Lags, Load};
use crate::observation::{OriginObservation, Stamped, ViewerObservation};
use crate::report::{Report, Run};
use crate::scenario::Scenario;
use crate::tally::{Ledger, Life, Tally, Traffic};

#[derive(Debug, Default)]
pub struct Record {
    pub origin: Vec<Stamped<OriginObservation>>,
    /// By host, and then by how many viewers it had before.
    pub lives: BTreeMap<(u32, u32), LifeRecord>,
    pub traffic: Traffic,
    pub lags: Lags,
    pub wall_s: f64,
    pub cost: Cost,
}

#[derive(Debug)]
pub struct LifeRecord {
    pub group: usize,
    pub asked: Instant,
    pub ended: Instant,
    pub seen: Vec<Stamped<ViewerObservation>>,
}

impl Record {
    pub fn life(&mut self, host: u32, predecessors: u32) -> &mut LifeRecord {
        self.lives.get_mut(&(host, predecessors)).expect("a life is entered as it is started")
    }

    pub fn into_report(mut self, scenario: &Scenario) -> Report {
        let run = self.describe(scenario);
        let mut ledger = Ledger::new(scenario, Fidelity::REAL.block_limit);
        for (at, seen) in in_order(&mut self.origin) {
            ledger.observe(at, seen);
        }
        let mut tally = Tally::default();
        tally.traffic.merge(&self.traffic);
        for mut record in self.lives.into_values() {
            let mut life = Life::new(record.asked, record.group, &ledger);
            for (at, seen) in in_order(&mut record.seen) {
                // A viewer outlives its end by the moment that it takes to stop.
                record.ended = record.ended.max(at);
                life.observe(at, seen, &ledger, &mut tally);
            }
            life.close(record.ended, &ledger, &mut tally);
        }
        Report::new(scenario, &ledger, &tally, run)
    }

    fn describe(&self, scenario: &Scenario) -> Run {
        let load = Load::judge(self.lags);
        let details = [
            ("processes", json!(self.cost.processes)),
            ("viewers_per_process", json!(self.cost.viewers_per_process)),
            ("load", json!(load)),
        ];
        Run {
            dashboard: Vec::new(),
            mode: "run".into(),
            payloads: "full".into(),
            seed: scenario.seed,
            wall_s: self.wall_s,
            cpu_s: self.cost.cpu_s,
            peak_rss_mb: self.cost.peak_resident_bytes as f64 / 1e6,
            warnings: load.warning().into_iter().collect(),
            details: details.into_iter().map(|(key, value)| (key.into(), value)).collect(),
        }
    }
}

fn in_order<T: Copy>(seen: &mut [Stamped<T>]) -> impl Iterator<Item = (Instant, T)> {
    seen.sort_by_key(Stamped::at);
    seen.iter().map(move |stamped| (stamped.at().max(Instant::ZERO), stamped.seen))
}
