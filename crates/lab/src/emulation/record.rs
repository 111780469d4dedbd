//! All that was seen in a run.
//!
//! Nothing is judged while the run lasts. That keeps the orchestrator light, lets notifications
//! arrive in any order, and means that the records of several machines need only be put end to end.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmcast_proto::Instant;

use super::load::{Cost, Lags, Usage};
use super::machine_use::MachineUse;
use super::screen::Screen;
use crate::metrics::Traffic;
use crate::observation::{OriginObservation, Stamped, ViewerObservation};

/// By host, and then by how many viewers it had before.
pub type Sessions = BTreeMap<(u32, u32), SessionRecord>;

/// A whole record, or any part of one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// What was seen of the origin from outside. What it issued is in its log.
    pub origin: Vec<Stamped<OriginObservation>>,
    pub standby: Vec<Stamped<OriginObservation>>,
    /// The most that each server used, by host and then by when it started.
    pub servers: BTreeMap<(u32, i64), Usage>,
    /// The latest of each real browser, by host.
    pub screens: BTreeMap<u32, Screen>,
    /// A file holds these in a form of its own.
    #[serde(skip)]
    pub sessions: Sessions,
    pub traffic: Traffic,
    /// By the second in which they were noted.
    pub lags: BTreeMap<i64, Lags>,
    /// Sampled each second, on one of many machines.
    pub machine_use: Vec<Stamped<MachineUse>>,
    /// By machine, and then by when they began.
    pub incarnations: BTreeMap<(u32, i64), Incarnation>,
}

#[derive(Debug)]
pub struct SessionRecord {
    pub asked: Instant,
    pub ended: Instant,
    pub seen: Vec<Stamped<ViewerObservation>>,
}

impl SessionRecord {
    pub const UNKNOWN: Self =
        Self { asked: Instant::NEVER, ended: Instant::NEVER, seen: Vec::new() };
}

/// One lifetime of an orchestrator. A machine that loses power has several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Incarnation {
    pub began_us: i64,
    pub is_finished: bool,
    pub wall_s: f64,
    pub cost: Cost,
    /// How far its clock may be from the first machine's; `None` if there is no telling.
    pub clock_error_us: Option<i64>,
    /// To and from other machines.
    pub envelopes_sent: u64,
    pub envelopes_received: u64,
}

impl Incarnation {
    pub fn began(&self) -> Instant {
        Instant::from_micros(self.began_us)
    }
}

impl Record {
    pub fn session(&mut self, host: u32, predecessors: u32) -> &mut SessionRecord {
        self.sessions.entry((host, predecessors)).or_insert(SessionRecord::UNKNOWN)
    }

    pub fn lags_at(&mut self, at: Instant) -> &mut Lags {
        self.lags.entry(at.as_micros().div_euclid(1_000_000)).or_default()
    }

    pub fn all_lags(&self) -> Lags {
        let mut all = Lags::default();
        self.lags.values().for_each(|lags| all.merge(lags));
        all
    }

    /// Adds a later part, or another machine's record.
    pub fn append(&mut self, part: Self) {
        self.origin.extend(part.origin);
        self.standby.extend(part.standby);
        self.screens.extend(part.screens);
        for (key, usage) in part.servers {
            self.servers.entry(key).or_default().raise_to(usage);
        }
        for ((host, predecessors), more) in part.sessions {
            let session = self.session(host, predecessors);
            (session.asked, session.ended) =
                (session.asked.min(more.asked), session.ended.min(more.ended));
            session.seen.extend(more.seen);
        }
        self.traffic.merge(&part.traffic);
        for (second, lags) in part.lags {
            self.lags.entry(second).or_default().merge(&lags);
        }
        self.machine_use.extend(part.machine_use);
        self.incarnations.extend(part.incarnations);
    }
}
