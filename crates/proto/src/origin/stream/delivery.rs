//! Whether the active origin's video gets to viewers. See journals 583 and 743.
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
/// A newcomer's first fetches are not this slow.
const STARVING: TimeDelta = TimeDelta::secs(8);
/// Over less time than this, what a viewer has fetched is a matter of luck.
const TELLING: TimeDelta = TimeDelta::secs(3);
/// Such reports are added up until they cover this long.
const POOLED: TimeDelta = TimeDelta::secs(15);
/// A line that stays full shows it only in some ticks, with about this long between them.
const CHOKE_MEMORY: TimeDelta = TimeDelta::secs(1);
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
    /// Whether most of them have lately shown that our uplink cannot carry the stream, and when they last did.
    is_choked: bool,
    choked: Instant,
    /// When a proven address last asked for a lease.
    asked: Instant,
    /// When one last showed that it was getting at least half of the stream by its lease.
    served: Instant,
    /// The first and the latest time since then that one showed that it was not.
    starved: Option<(Instant, Instant)>,
    /// The sum of the intakes that were too short to judge, and have yet to be.
    pooled: (TimeDelta, TimeDelta),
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
            choked: Instant::LONG_AGO,
            asked: Instant::LONG_AGO,
            served: Instant::LONG_AGO,
            starved: None,
            pooled: Default::default(),
            failed_for: TimeDelta::ZERO,
            judged: now,
            overdue: None,
            changes: (0, Instant::LONG_AGO),
        }
    }

    /// Says whether children show just `now` that our uplink is choked.
    pub fn on_uplink(&mut self, now: Instant, is_choked: bool) {
        self.choked = if is_choked { now } else { self.choked };
        self.is_choked = now - self.choked < CHOKE_MEMORY;
    }

    /// See [`Heartbeat::feeds_no_swarm`].
    pub fn feeds_no_swarm(&self) -> bool {
        self.is_choked || !self.hears_children
    }

    /// See [`Heartbeat::is_deserted`].
    pub fn is_deserted(&self, now: Instant) -> bool {
        let is_starving = self.starved.is_some_and(|(first, latest)| {
            latest - first > STARVING && now - latest < RENEWING && now - self.served > RENEWING
        });
        !self.hears_children && (now - self.asked > RENEWING || is_starving)
    }

    /// A proven address asks for a lease. If it has lived on one, its `intake` is a span of time
    /// and how much video it fetched in that.
    pub fn on_lease_request(&mut self, now: Instant, intake: Option<(TimeDelta, TimeDelta)>) {
        self.asked = now;
        let Some((mut span, mut video)) = intake else { return };
        if span < TELLING {
            (span, video) = (self.pooled.0 + span, self.pooled.1 + video);
            self.pooled = if span < POOLED { (span, video) } else { Default::default() };
            if span < POOLED {
                return;
            }
        }
        if video * 2 >= span {
            (self.served, self.starved) = (now, None);
        } else {
            let before = self.starved.filter(|&(_, latest)| now - latest < RENEWING);
            self.starved = Some((before.map_or(now, |(first, _)| first), now));
        }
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

    /// Whether the partner has lately been failing viewers who call us.
    pub fn is_partner_failing(&self) -> bool {
        self.failed_for > TimeDelta::ZERO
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
        (self.failed_for, self.starved) = (TimeDelta::ZERO, None);
    }
}
