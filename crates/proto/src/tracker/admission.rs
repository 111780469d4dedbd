//! Who may join, judged by the whole swarm's load: the lanes that its viewers need, over the lanes
//! that their uplinks and the origin's can carry.

use super::census::Census;
use crate::Span;
use crate::tuning::{ADMIT_LOAD, ADMIT_PRIORITY, LANES, SHED_LOAD, UPKEEP};
use crate::wire::{Caller, Nat, Verdict};

/// A wait this long earns all the priority that there is.
const FULL_PRIORITY_WAIT_S: f64 = 30.0;
/// A viewer is refused, rather than queued, once it has waited this long with no end in sight.
const PATIENCE_S: u16 = 30;
/// With all its viewers falling behind, a swarm's load is taken to be this much above their figures.
const STRAIN: f64 = 0.5;
/// The origin's rate is known and steady, so it needs less of the margin that viewers' uplinks do.
const CERTAINTY: f64 = 1.08;
/// One uplink may fall this far short; among many, such shortfalls cancel out.
const WOBBLE: f64 = 0.9;
/// A tab's lanes count for this much more, since suppliers keep a wider reserve among tabs.
const TAB_MARGIN: f64 = 0.08;
/// With this share of tabs, a new uplink takes about this long to count: channels must open first.
const MANY_TABS: f64 = 0.25;
const WARMING_S: f64 = 1.5;
/// Nobody is shed unless this share of viewers say that they are falling behind.
const STARVING_SHARE: f64 = 0.1;
/// The weight of one upkeep in the rates below, which makes them averages over two seconds.
const SMOOTHING: f64 = 0.05;

/// It keeps nothing about any one viewer: the queue is the viewers that keep asking.
#[derive(Default)]
pub(super) struct Admission {
    origin_capacity: u32,
    /// The queue's length, and the seconds of waiting handed out since the last upkeep.
    queued: f64,
    waits_given: f64,
    /// Queued viewers admitted a second, and since the last upkeep.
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

    fn load(&self, viewers: usize, census: Census) -> f64 {
        let dependable = 1.0 - WOBBLE / ((census.viewers + 1) as f64).sqrt();
        let strain = 1.0 + STRAIN * census.starving as f64 / (census.viewers + 10) as f64;
        let margin = 1.0 + TAB_MARGIN * census.share_of_tabs();
        margin * strain * viewers as f64 * f64::from(LANES)
            / (census.capacity as f64 * dependable + f64::from(self.origin_capacity) * CERTAINTY)
                .max(1.0)
    }

    /// Whether a viewer brings more upload than it takes.
    fn gives_more(caller: &Caller) -> bool {
        f64::from(caller.strength.unwrap_or(0)) * ADMIT_LOAD >= f64::from(LANES)
    }

    pub fn judge(&mut self, caller: &Caller, census: Census) -> Verdict {
        let strength = f64::from(caller.strength.unwrap_or(0)) / f64::from(LANES);
        let priority = (strength / 2.0 + f64::from(caller.age_s) / FULL_PRIORITY_WAIT_S).min(1.0);
        let limit = if Self::gives_more(caller) {
            f64::INFINITY
        } else {
            ADMIT_LOAD + ADMIT_PRIORITY * priority
        };
        let alone = self.origin_capacity > 0 && census.viewers + census.expected == 0;
        let usable =
            if census.share_of_tabs() > MANY_TABS { self.warm as u64 } else { census.capacity };
        let joined =
            Census { capacity: usable + u64::from(caller.strength.unwrap_or(0)), ..census };
        let load = self.load(census.viewers + census.expected + 1, joined);
        let reachable = Census { capacity: census.open_capacity, ..census };
        let stranded =
            caller.nat == Nat::Symmetric && self.load(census.symmetric + 1, reachable) > ADMIT_LOAD;
        if caller.admitted || alone || (load <= limit && !stranded) {
            self.drained += f64::from(!caller.admitted && caller.strength.is_some());
            return Verdict::Admitted;
        }
        match self.queued / self.drain.max(1e-9) {
            wait_s @ ..250.0 => Verdict::Queued(wait_s.ceil() as u8),
            _ if caller.age_s < PATIENCE_S => Verdict::Queued(0),
            _ => Verdict::Full,
        }
    }

    /// A viewer has been told to ask again after `wait`.
    pub fn turn_away(&mut self, wait: Span) {
        self.waits_given += wait.as_secs_f64();
    }

    /// Whether a current viewer must go, so that the others can watch.
    pub fn sheds(&self, caller: &Caller, census: Census) -> bool {
        // A separate tracker cannot count the origin's upload or the relays', so it must not judge.
        self.origin_capacity > 0
            && f64::from(caller.age_s) < self.shed_age_s
            && !Self::gives_more(caller)
            && self.load(census.viewers, census) > SHED_LOAD
    }

    pub fn upkeep(&mut self, census: Census, origin_capacity: u32) {
        self.origin_capacity = origin_capacity;
        let capacity = census.capacity as f64;
        self.warm =
            capacity.min(self.warm + (capacity - self.warm) * UPKEEP.as_secs_f64() / WARMING_S);
        let period = UPKEEP.as_secs_f64();
        // Little's law: each second of waiting handed out in a second is one viewer in the queue.
        self.queued += SMOOTHING * (std::mem::take(&mut self.waits_given) / period - self.queued);
        self.drain += SMOOTHING * (std::mem::take(&mut self.drained) / period - self.drain);

        let starving = census.starving as f64 > STARVING_SHARE * census.viewers as f64;
        let collapsed = starving && self.load(census.viewers, census) > SHED_LOAD;
        self.shed_age_s = if collapsed { (self.shed_age_s * 1.07).clamp(5.0, 1e6) } else { 0.0 };
    }
}
