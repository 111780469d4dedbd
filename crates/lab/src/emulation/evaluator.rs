//! Works a report out from records, taken one at a time so that only one need be in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::Serialize;
use serde_json::json;
use swarmcast_proto::simulation::Fidelity;
use swarmcast_proto::{GenerationId, Instant};

use super::load::Load;
use super::origin_logs::{self, Logged};
use super::record::{Record, Sessions};
use crate::metrics::{Ledger, Metrics, ViewerSession};
use crate::network::{HostId, HostKind, World};
use crate::observation::{Stamped, ViewerObservation};
use crate::report::{Report, Run};

pub struct Evaluator<'w> {
    world: &'w World,
    ledger: Ledger,
    metrics: Metrics,
    /// What the records said of the machines themselves, which is little.
    rest: Record,
    /// Generations that a viewer verified, and that no log has kept.
    unlogged: BTreeSet<GenerationId>,
}

impl<'w> Evaluator<'w> {
    /// Begins with the record of the origin's machine, and with all that was `logged`. Every play
    /// is checked against those.
    pub fn new(world: &'w World, mut first: Record, logged: BTreeSet<Logged>) -> Self {
        let mut ledger = Ledger::new(&world.scenario, Fidelity::REAL.block_limit);
        ledger.renditions.iter_mut().for_each(|it| it.source = it.source.as_video());
        for (at, seen) in in_order(mem::take(&mut first.origin)) {
            ledger.observe(at, seen);
        }
        origin_logs::enter(&logged, world, &mut ledger);
        let (metrics, rest, unlogged) = Default::default();
        let mut evaluator = Self { world, ledger, metrics, rest, unlogged };
        evaluator.add(first);
        evaluator
    }

    /// Each of its sessions must be whole, and in no other record.
    pub fn add(&mut self, mut record: Record) {
        for (at, seen) in in_order(mem::take(&mut record.standby)) {
            self.ledger.observe_standby(at, seen);
        }
        self.count(mem::take(&mut record.sessions));
        self.rest.append(record);
    }

    /// Envelopes sent between machines, and how many of them were received.
    pub fn envelopes(&self) -> (u64, u64) {
        self.rest.incarnations.values().fold((0, 0), |(sent, received), incarnation| {
            (sent + incarnation.envelopes_sent, received + incarnation.envelopes_received)
        })
    }

    pub fn into_report(mut self) -> Report {
        self.metrics.traffic.merge(&self.rest.traffic);
        self.ledger.violations.sent_before_durable += self.unlogged.len() as u64;
        Report::new(&self.world.scenario, &self.ledger, &self.metrics, self.describe())
    }

    fn count(&mut self, sessions: Sessions) {
        let Self { world, ledger, metrics, unlogged, .. } = self;
        for ((host, _), record) in sessions {
            let HostKind::Viewer { group } = world.host(HostId(host)).kind else { continue };
            let mut session = ViewerSession::new(record.asked, group, ledger);
            let mut ended = record.ended.min(world.scenario.end());
            for (at, seen) in in_order(record.seen) {
                // A viewer outlives its end by the moment that it takes to stop.
                ended = ended.max(at);
                if let ViewerObservation::Verified { id } = seen
                    && !ledger.has(id)
                {
                    unlogged.insert(id);
                }
                session.observe(at, seen, ledger, metrics);
            }
            session.close(ended, ledger, metrics);
        }
    }

    /// What each server used, over all its starts.
    fn servers(&self) -> BTreeMap<String, ServerCost> {
        let mut servers = BTreeMap::<_, ServerCost>::new();
        for (&(host, _), usage) in &self.rest.servers {
            let cost = servers.entry(self.world.server_name(HostId(host))).or_default();
            cost.cpu_s += usage.cpu_s;
            cost.peak_rss_mb = cost.peak_rss_mb.max(usage.resident_bytes as f64 / 1e6);
        }
        servers
    }

    fn describe(&self) -> Run {
        let load = Load::judge(self.rest.all_lags());
        let incarnations = || self.rest.incarnations.values();
        let costs = || incarnations().map(|incarnation| incarnation.cost);
        let details = [
            ("processes", json!(costs().map(|cost| cost.processes).sum::<usize>())),
            ("viewers_per_process", json!(costs().map(|cost| cost.viewers_per_process).max())),
            ("load", json!(load)),
            ("server_costs", json!(self.servers())),
        ];
        Run {
            why: None,
            dashboard: Vec::new(),
            mode: "run".into(),
            payloads: "full".into(),
            seed: self.world.scenario.seed,
            wall_s: incarnations().map(|incarnation| incarnation.wall_s).fold(0.0, f64::max),
            cpu_s: costs().map(|cost| cost.cpu_s).sum::<f64>()
                + self.rest.servers.values().map(|usage| usage.cpu_s).sum::<f64>(),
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

fn in_order<T>(mut seen: Vec<Stamped<T>>) -> impl Iterator<Item = (Instant, T)> {
    seen.sort_by_key(Stamped::at);
    seen.into_iter().map(|stamped| (stamped.at().max(Instant::ZERO), stamped.seen))
}
