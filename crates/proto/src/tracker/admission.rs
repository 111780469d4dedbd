//! Who may join, judged by the whole swarm's load: the lanes that its viewers need, over the lanes
//! that their uplinks and the origin's can carry.

use super::totals::SwarmTotals;
use crate::TimeDelta;
use crate::tuning::{ADMIT_LOAD, ADMIT_PRIORITY, LANES, SHED_LOAD, TICK};
use crate::wire::{AdmissionDecision, Nat, RequestHeader};

/// A wait this long earns all the priority that there is.
const FULL_PRIORITY_WAIT_S: f64 = 30.0;
/// A viewer is refused, rather than queued, once it has waited this long with no end in sight.
const PATIENCE_S: u16 = 30;
/// With all its viewers falling behind, a swarm's load is taken to be this much above their figures.
const LAG_PENALTY: f64 = 0.5;
/// The origin's rate is known and steady, so it needs less of the margin that viewers' uplinks do.
const ORIGIN_WEIGHT: f64 = 1.08;
/// One uplink may fall this far short; among many, such shortfalls cancel out.
const CAPACITY_VARIATION: f64 = 0.9;
/// A tab's lanes count for this much more, since parents keep a wider reserve among tabs.
const TAB_MARGIN: f64 = 0.08;
/// With this share of tabs, a new uplink takes about this long to count: channels must open first.
const MANY_TABS: f64 = 0.25;
const WARMING_S: f64 = 1.5;
/// Nobody is shed unless this share of viewers say that they are falling behind.
const STARVING_SHARE: f64 = 0.1;
/// The weight of one tick in the rates below, which makes them averages over two seconds.
const SMOOTHING: f64 = 0.05;

/// It keeps nothing about any one viewer: the queue is the viewers that keep asking.
#[derive(Default)]
pub(super) struct Admission {
    origin_capacity: u32,
    /// The queue's length, and the seconds of waiting handed out since the last tick.
    queued: f64,
    waits_given: f64,
    /// Queued viewers admitted a second, and since the last tick.
    drain: f64,
    drained: f64,
    /// Weak viewers younger than this many seconds are being shed.
    shed_age_s: f64,
    /// The census's capacity, less what has come too lately to be in use among tabs.
    warm: f64,
}

impl Admission {
    pub fn queued(&self) -> f64 {
        self.queued
    }

    fn load(&self, viewers: usize, totals: SwarmTotals) -> f64 {
        let dependable = 1.0 - CAPACITY_VARIATION / ((totals.viewers + 1) as f64).sqrt();
        let strain = 1.0 + LAG_PENALTY * totals.lagging as f64 / (totals.viewers + 10) as f64;
        let margin = 1.0 + TAB_MARGIN * totals.share_of_tabs();
        margin * strain * viewers as f64 * f64::from(LANES)
            / (totals.capacity as f64 * dependable
                + f64::from(self.origin_capacity) * ORIGIN_WEIGHT)
                .max(1.0)
    }

    /// Whether a viewer brings more upload than it takes.
    fn gives_more(header: &RequestHeader) -> bool {
        f64::from(header.upload_lanes.unwrap_or(0)) * ADMIT_LOAD >= f64::from(LANES)
    }

    pub fn judge(&mut self, header: &RequestHeader, totals: SwarmTotals) -> AdmissionDecision {
        let upload_lanes = f64::from(header.upload_lanes.unwrap_or(0)) / f64::from(LANES);
        let priority =
            (upload_lanes / 2.0 + f64::from(header.age_s) / FULL_PRIORITY_WAIT_S).min(1.0);
        let limit = if Self::gives_more(header) {
            f64::INFINITY
        } else {
            ADMIT_LOAD + ADMIT_PRIORITY * priority
        };
        let alone = self.origin_capacity > 0 && totals.viewers + totals.expected == 0;
        let usable =
            if totals.share_of_tabs() > MANY_TABS { self.warm as u64 } else { totals.capacity };
        let joined = SwarmTotals {
            capacity: usable + u64::from(header.upload_lanes.unwrap_or(0)),
            ..totals
        };
        let load = self.load(totals.viewers + totals.expected + 1, joined);
        let reachable = SwarmTotals { capacity: totals.open_capacity, ..totals };
        let stranded = header.reach.nat == Nat::Symmetric
            && self.load(totals.symmetric + 1, reachable) > ADMIT_LOAD;
        if header.admitted || alone || (load <= limit && !stranded) {
            self.drained += f64::from(!header.admitted && header.upload_lanes.is_some());
            return AdmissionDecision::Admitted;
        }
        match self.queued / self.drain.max(1e-9) {
            wait_s @ ..250.0 => AdmissionDecision::Queued(wait_s.ceil() as u8),
            _ if header.age_s < PATIENCE_S => AdmissionDecision::Queued(0),
            _ => AdmissionDecision::Full,
        }
    }

    /// A viewer has been told to ask again after `wait`.
    pub fn turn_away(&mut self, wait: TimeDelta) {
        self.waits_given += wait.as_secs_f64();
    }

    /// Whether a current viewer must go, so that the others can watch.
    pub fn sheds(&self, header: &RequestHeader, totals: SwarmTotals) -> bool {
        // A separate tracker cannot count the origin's upload or the relays', so it must not judge.
        self.origin_capacity > 0
            && f64::from(header.age_s) < self.shed_age_s
            && !Self::gives_more(header)
            && self.load(totals.viewers, totals) > SHED_LOAD
    }

    pub fn tick(&mut self, totals: SwarmTotals, origin_capacity: u32) {
        self.origin_capacity = origin_capacity;
        let capacity = totals.capacity as f64;
        self.warm =
            capacity.min(self.warm + (capacity - self.warm) * TICK.as_secs_f64() / WARMING_S);
        let period = TICK.as_secs_f64();
        // Little's law: each second of waiting handed out in a second is one viewer in the queue.
        self.queued += SMOOTHING * (std::mem::take(&mut self.waits_given) / period - self.queued);
        self.drain += SMOOTHING * (std::mem::take(&mut self.drained) / period - self.drain);

        let lagging = totals.lagging as f64 > STARVING_SHARE * totals.viewers as f64;
        let collapsed = lagging && self.load(totals.viewers, totals) > SHED_LOAD;
        self.shed_age_s = if collapsed { (self.shed_age_s * 1.07).clamp(5.0, 1e6) } else { 0.0 };
    }
}
