//! Whether the active origin's video gets to viewers. See journal 583.
//!
//! An origin that reaches nobody cannot tell that from having no audience. So it only says so in its
//! heartbeats, and the passive one takes over if viewers go on calling there meanwhile.

use crate::params::FailoverParams;
use crate::wire::Heartbeat;
use crate::{Instant, TimeDelta};

/// A viewer whose fetches have stopped asks the passive origin more often than this.
const ASKING: TimeDelta = TimeDelta::secs(5);
/// A viewer that lives on leases asks the active origin more often than this.
const RENEWING: TimeDelta = TimeDelta::secs(26);
/// Each change of places for this reason makes both origins this many times as patient...
const BACKOFF: i64 = 4;
/// ...up to this many times over...
const MOST_CHANGES: u32 = 4;
/// ...until there has been none for this long. Viewers may lie, and both uplinks may be slow.
const CHANGE_MEMORY: TimeDelta = TimeDelta::secs(3_600);

pub(super) struct Delivery {
    params: &'static FailoverParams,
    /// Whether any child is heard.
    pub hears_children: bool,
    /// Whether most of them show that our uplink cannot carry the stream.
    pub is_choked: bool,
    /// When a proven address last asked for a lease.
    pub asked: Instant,
    /// The time for which the partner has failed viewers who call us, less the time for which it has not.
    failed_for: TimeDelta,
    /// When that was last brought up to date.
    judged: Instant,
    /// Since when that has been too long.
    overdue: Option<Instant>,
    /// How often the two have lately changed places for this reason, and when they last did.
    changes: (u32, Instant),
}

impl Delivery {
    pub fn new(params: &'static FailoverParams, now: Instant) -> Self {
        Self {
            params,
            hears_children: false,
            is_choked: false,
            asked: Instant::LONG_AGO,
            failed_for: TimeDelta::ZERO,
            judged: now,
            overdue: None,
            changes: (0, Instant::LONG_AGO),
        }
    }

    /// See [`Heartbeat::feeds_no_swarm`].
    pub fn feeds_no_swarm(&self) -> bool {
        self.is_choked || !self.hears_children
    }

    /// See [`Heartbeat::is_deserted`].
    pub fn is_deserted(&self, now: Instant) -> bool {
        !self.hears_children && now - self.asked > RENEWING
    }

    /// Takes in a fresh heartbeat. We are a `candidate` if we are passive, and have a feed.
    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat, is_candidate: bool) {
        let elapsed = (now - std::mem::replace(&mut self.judged, now)).min(self.params.timeout);
        let is_failing = (heartbeat.feeds_no_swarm && self.hears_children)
            || (heartbeat.is_deserted && now - self.asked < ASKING);
        let patience = self.params.delivery_patience * BACKOFF.pow(self.changes(now));
        let failed_for = match is_candidate && heartbeat.is_active && heartbeat.has_input {
            true if is_failing => self.failed_for + elapsed,
            true => self.failed_for - elapsed,
            false => TimeDelta::ZERO,
        };
        self.failed_for = failed_for.clamp(TimeDelta::ZERO, patience);
        // The wait for a keyframe is not begun again at each good moment.
        let reached = (self.failed_for == patience).then_some(now);
        self.overdue = self.overdue.or(reached).filter(|_| self.failed_for > patience / 2);
    }

    /// Since when we should have taken over, if we should.
    pub fn overdue_since(&self) -> Option<Instant> {
        self.overdue
    }

    fn changes(&self, now: Instant) -> u32 {
        let (count, last) = self.changes;
        if now - last < CHANGE_MEMORY { count } else { 0 }
    }

    /// We have taken over or given way.
    pub fn on_change(&mut self, now: Instant, was_failing: bool) {
        if self.overdue.take().is_some() || was_failing {
            self.changes = ((self.changes(now) + 1).min(MOST_CHANGES), now);
        }
        self.failed_for = TimeDelta::ZERO;
    }
}
