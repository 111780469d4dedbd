//! Works a report out from records, taken one at a time so that only one need be in memory.

use std::mem;

use serde_json::json;
use swarmcast_proto::{Fidelity, Instant};

use super::load::Load;
use super::record::{Lives, Record};
use crate::observation::Stamped;
use crate::report::{Report, Run};
use crate::tally::{Ledger, Life, Tally};
use crate::world::{HostId, HostKind, World};

pub struct Judge<'w> {
    world: &'w World,
    ledger: Ledger,
    tally: Tally,
    /// What the records said of the machines themselves, which is little.
    rest: Record,
}

impl<'w> Judge<'w> {
    /// Begins with the record that has the origin's doings, against which every play is checked.
    pub fn new(world: &'w World, mut first: Record) -> Self {
        let mut ledger = Ledger::new(&world.scenario, Fidelity::REAL.block_limit);
        for (at, seen) in in_order(mem::take(&mut first.origin)) {
            ledger.observe(at, seen);
        }
        let mut judge = Self { world, ledger, tally: Tally::default(), rest: Record::default() };
        judge.add(first);
        judge
    }

    /// Each of its lives must be whole, and in no other record.
    pub fn add(&mut self, mut record: Record) {
        self.count(mem::take(&mut record.lives));
        self.rest.append(record);
    }

    /// Parcels sent between machines, and how many of them were received.
    pub fn parcels(&self) -> (u64, u64) {
        self.rest.sittings.values().fold((0, 0), |(sent, received), sitting| {
            (sent + sitting.parcels_sent, received + sitting.parcels_received)
        })
    }

    pub fn into_report(mut self) -> Report {
        self.tally.traffic.merge(&self.rest.traffic);
        Report::new(&self.world.scenario, &self.ledger, &self.tally, self.describe())
    }

    fn count(&mut self, lives: Lives) {
        let Self { world, ledger, tally, .. } = self;
        for ((host, _), record) in lives {
            let HostKind::Viewer { group } = world.host(HostId(host)).kind else { continue };
            let mut life = Life::new(record.asked, group, ledger);
            let mut ended = record.ended.min(world.scenario.end());
            for (at, seen) in in_order(record.seen) {
                // A viewer outlives its end by the moment that it takes to stop.
                ended = ended.max(at);
                life.observe(at, seen, ledger, tally);
            }
            life.close(ended, ledger, tally);
        }
    }

    fn describe(&self) -> Run {
        let load = Load::judge(self.rest.all_lags());
        let sittings = || self.rest.sittings.values();
        let costs = || sittings().map(|sitting| sitting.cost);
        let details = [
            ("processes", json!(costs().map(|cost| cost.processes).sum::<usize>())),
            ("viewers_per_process", json!(costs().map(|cost| cost.viewers_per_process).max())),
            ("load", json!(load)),
        ];
        Run {
            dashboard: Vec::new(),
            mode: "run".into(),
            payloads: "full".into(),
            seed: self.world.scenario.seed,
            wall_s: sittings().map(|sitting| sitting.wall_s).fold(0.0, f64::max),
            cpu_s: costs().map(|cost| cost.cpu_s).sum(),
            peak_rss_mb: costs().map(|cost| cost.peak_resident_bytes as f64 / 1e6).sum(),
            warnings: load.warning().into_iter().collect(),
            details: details.into_iter().map(|(key, value)| (key.into(), value)).collect(),
        }
    }
}

fn in_order<T>(mut seen: Vec<Stamped<T>>) -> impl Iterator<Item = (Instant, T)> {
    seen.sort_by_key(Stamped::at);
    seen.into_iter().map(|stamped| (stamped.at().max(Instant::ZERO), stamped.seen))
}
