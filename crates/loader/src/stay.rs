//! When to be in the swarm: only while that costs the player nothing.

use swarmcast_proto::{Instant, TimeDelta};

use crate::request::Wanted;
use crate::totals::Totals;

/// The swarm is judged on this long a stay, or on this many segments if that is longer.
const TRIAL_TIME: TimeDelta = TimeDelta::secs(30);
const TRIAL_SEGMENTS: i64 = 6;
/// It is left if it supplied less than this share, since the viewer downloads the rest twice.
const LEAST_SHARE: f64 = 0.2;
/// The rest before the next try, which doubles each time until a stay has been worth it.
const LEAST_REST: TimeDelta = TimeDelta::secs(10);
const MOST_REST: TimeDelta = TimeDelta::secs(320);
/// A player that loads nothing within this many segments of the playlist's end is in the past.
const LIVE_SEGMENTS: i64 = 4;
/// A viewer that was receiving, and then gets nothing for this long, has been cut off or frozen.
const OUTAGE: TimeDelta = TimeDelta::secs(2);

/// How things stand outside the loader.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// The viewer allows the swarm, and that has not turned it away for good.
    pub is_allowed: bool,
    /// The player's picture is moving.
    pub is_playing: bool,
    /// A count of the bytes that the swarm has sent, which only grows during one stay.
    pub received: u64,
}

struct Membership {
    trial_began: Instant,
    /// The swarm has brought something.
    is_fed: bool,
    totals_then: Totals,
    received: u64,
    grew_at: Option<Instant>,
}

pub(crate) struct Stay {
    membership: Option<Membership>,
    rests_until: Instant,
    next_rest: TimeDelta,
    /// When the player last asked for live video.
    live_at: Instant,
    target: TimeDelta,
}

impl Default for Stay {
    fn default() -> Self {
        Self {
            membership: None,
            rests_until: Instant::LONG_AGO,
            next_rest: LEAST_REST,
            live_at: Instant::LONG_AGO,
            target: TimeDelta::ZERO,
        }
    }
}

impl Stay {
    pub fn is_member(&self) -> bool {
        self.membership.is_some()
    }

    pub fn on_video_wanted(&mut self, now: Instant, wanted: &Wanted) {
        self.target = wanted.target;
        if wanted.behind_edge + wanted.duration <= wanted.target * LIVE_SEGMENTS {
            self.live_at = now;
        }
    }

    fn is_live(&self, now: Instant) -> bool {
        now - self.live_at < self.target * 2
    }

    /// Joins if the player is watching live and any rest is over. Returns whether it has.
    pub fn try_to_join(&mut self, now: Instant, totals: Totals) -> bool {
        let joins = self.is_live(now) && now >= self.rests_until;
        self.membership = joins.then_some(Membership {
            trial_began: now,
            is_fed: false,
            totals_then: totals,
            received: 0,
            grew_at: None,
        });
        joins
    }

    /// Takes the bytes `received` so far. A frozen viewer learns of its outage in the call after it.
    pub fn is_cut_off(&mut self, now: Instant, received: u64) -> bool {
        let Some(membership) = &mut self.membership else { return false };
        let is_out = membership.grew_at.is_some_and(|at| now - at > OUTAGE);
        if received > membership.received {
            (membership.received, membership.grew_at) = (received, Some(now));
        }
        is_out
    }

    /// Judges a trial that has ended, and begins the next. The first begins only once the swarm `is_feeding`, since a
    /// place in its queue costs a live player nothing, and one that left just after it was let in would starve its children.
    pub fn has_failed_trial(&mut self, now: Instant, totals: Totals, is_feeding: bool) -> bool {
        let is_live = self.is_live(now);
        if let Some(waiting) = self.membership.as_mut().filter(|it| !it.is_fed && is_live) {
            (waiting.trial_began, waiting.totals_then, waiting.is_fed) = (now, totals, is_feeding);
        }
        let length = TRIAL_TIME.max(self.target * TRIAL_SEGMENTS);
        let Some(membership) = self.membership.as_mut().filter(|it| now - it.trial_began >= length)
        else {
            return false;
        };
        let then = std::mem::replace(&mut membership.totals_then, totals);
        membership.trial_began = now;
        let during = Totals {
            from_swarm: totals.from_swarm - then.from_swarm,
            from_cdn: totals.from_cdn - then.from_cdn,
        };
        let has_failed = during.saved() <= LEAST_SHARE;
        if !has_failed {
            self.next_rest = LEAST_REST;
        }
        has_failed
    }

    pub fn leave(&mut self, now: Instant) {
        (self.membership, self.rests_until) = (None, now + self.next_rest);
        self.next_rest = MOST_REST.min(self.next_rest * 2);
    }
}
