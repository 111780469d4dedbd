//! Works a report out from records, of which only a few need be in memory at once.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::Serialize;
use serde_json::json;
use swarmcast_proto::simulation::Fidelity;
use swarmcast_proto::{GenerationId, Instant};

use super::load::Load;
use super::origin_logs::{self, Logged};
use super::record::Record;
use super::trace::{MachineRow, Trace, ViewerRow};
use crate::metrics::{Ledger, Metrics, ViewerSession};
use crate::network::{HostId, HostKind, World};
use crate::observation::{Stamped, ViewerObservation};
use crate::report::{Report, Run};

pub struct Evaluator<'w> {
    world: &'w World,
    ledger: Ledger,
    tally: Tally,
}

/// What some records come to.
#[derive(Default)]
pub struct Tally {
    metrics: Metrics,
    /// What they said of the machines themselves, which is little.
    rest: Record,
    /// Generations that a viewer verified, and that no log has kept.
    unlogged: BTreeSet<GenerationId>,
    trace: Trace,
}

impl Tally {
    pub fn merged(mut self, mut other: Self) -> Self {
        self.metrics.merge(&other.metrics);
        self.rest.append(other.rest);
        self.unlogged.append(&mut other.unlogged);
        self.trace.append(other.trace);
        self
    }
}

impl<'w> Evaluator<'w> {
    /// Begins with the record of the origin's machine, and with all that was `logged`. Every play
    /// is checked against those.
    pub fn new(world: &'w World, mut first: Record, logged: BTreeSet<Logged>) -> Self {
        let mut ledger = Ledger::new(&world.scenario, Fidelity::REAL.block_limit);
        ledger.renditions.iter_mut().for_each(|it| it.source = it.source.as_video());
        for (at, seen) in in_order(&mut first.origin) {
            ledger.observe(at, seen);
        }
        origin_logs::enter(&logged, world, &mut ledger);
        let mut evaluator = Self { world, ledger, tally: Tally::default() };
        evaluator.add(evaluator.judge(0, first));
        evaluator
    }

    /// Holds the `record` of one `machine` against the ledger. Each of its sessions must be whole,
    /// and in no other record.
    pub fn judge(&self, machine: u32, mut record: Record) -> Tally {
        let (Self { world, ledger, .. }, mut tally) = (self, Tally::default());
        for ((host, _), mut seen_of) in mem::take(&mut record.sessions) {
            let host = HostId(host);
            let HostKind::Viewer { group } = world.host(host).kind else { continue };
            let mut session = ViewerSession::new(seen_of.asked, group, ledger);
            let mut ended = seen_of.ended.min(world.scenario.end());
            for (at, seen) in in_order(&mut seen_of.seen) {
                // A viewer outlives its end by the moment that it takes to stop.
                ended = ended.max(at);
                if let ViewerObservation::Verified { id } = seen
                    && !ledger.has(id)
                {
                    tally.unlogged.insert(id);
                }
                session.observe(at, seen, ledger, &mut tally.metrics);
            }
            let outcome = session.close(ended, ledger, &mut tally.metrics);
            let row = |outcome| ViewerRow::new(world, machine, host, &seen_of, outcome);
            tally.trace.viewers.extend(outcome.map(row));
        }
        tally.trace.machines.extend(MachineRow::all_of(machine, &record));
        Tally { rest: record, ..tally }
    }

    pub fn add(&mut self, mut tally: Tally) {
        for (at, seen) in in_order(&mut mem::take(&mut tally.rest.standby)) {
            self.ledger.observe_standby(at, seen);
        }
        self.tally = mem::take(&mut self.tally).merged(tally);
    }

    /// Envelopes sent between machines, and how many of them were received.
    pub fn envelopes(&self) -> (u64, u64) {
        self.tally.rest.incarnations.values().fold((0, 0), |(sent, received), incarnation| {
            (sent + incarnation.envelopes_sent, received + incarnation.envelopes_received)
        })
    }

    pub fn finish(mut self) -> (Report, Trace) {
        let run = self.describe();
        let Tally { mut metrics, rest, unlogged, trace } = self.tally;
        metrics.traffic.merge(&rest.traffic);
        self.ledger.violations.sent_before_durable += unlogged.len() as u64;
        (Report::new(&self.world.scenario, &self.ledger, &metrics, run), trace)
    }

    /// What each server used, over all its starts.
    fn servers(&self) -> BTreeMap<String, ServerCost> {
        let mut servers = BTreeMap::<_, ServerCost>::new();
        for (&(host, _), usage) in &self.tally.rest.servers {
            let cost = servers.entry(self.world.server_name(HostId(host))).or_default();
            cost.cpu_s += usage.cpu_s;
            cost.peak_rss_mb = cost.peak_rss_mb.max(usage.resident_bytes as f64 / 1e6);
        }
        servers
    }

    fn describe(&self) -> Run {
        let load = Load::judge(self.tally.rest.all_lags());
        let incarnations = || self.tally.rest.incarnations.values();
        let costs = || incarnations().map(|incarnation| incarnation.cost);
        let details = [
            ("processes", json!(costs().map(|cost| cost.processes).sum::<usize>())),
            ("viewers_per_process", json!(costs().map(|cost| cost.viewers_per_process).max())),
            ("load", json!(load)),
            ("server_costs", json!(self.servers())),
            ("browsers", json!(Vec::from_iter(self.tally.rest.screens.values()))),
        ];
        Run {
            why: None,
            dashboard: Vec::new(),
            mode: "run".into(),
            payloads: "full".into(),
            seed: self.world.scenario.seed,
            wall_s: incarnations().map(|incarnation| incarnation.wall_s).fold(0.0, f64::max),
            cpu_s: costs().map(|cost| cost.cpu_s).sum::<f64>()
                + self.tally.rest.servers.values().map(|usage| usage.cpu_s).sum::<f64>(),
            peak_rss_mb: costs().map(|cost| cost.peak_resident_bytes as f64 / 1e6).sum(),
            warnings: load.warning().into_iter().collect(),
            details: details.into_iter().map(|(key, value)| (key.into(), value)).collect(),
        }
    }
}

#[derive(Default, Serialize)]
struct ServerCost {
    cpu_s: f64,
    peak_rss_mb: f64,
}

fn in_order<T: Copy>(seen: &mut [Stamped<T>]) -> impl Iterator<Item = (Instant, T)> {
    seen.sort_by_key(Stamped::at);
    seen.iter().map(|stamped| (stamped.at().max(Instant::ZERO), stamped.seen))
}
