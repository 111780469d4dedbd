//! Falling back to verified data only, while pollution is about.
//!
//! A mesh in which only half do so serves both halves badly, so the alert spreads from parent to child.
//! It loses a step at every hop, and so dies out unless fresh proof keeps it up.

use crate::token_bucket::TokenBucket;
use crate::tuning::{
    ALERT_STEP, LONE_ALERT, REQUEST_DEFERRAL, TOLERATED_POLLUTION, TOLERATED_POLLUTION_BURST,
    UPLOAD_STEPS,
};
use crate::viewer::parents::Parents;
use crate::viewer::parents::parent::Parent;
use crate::wire::Status;
use crate::{Instant, TimeDelta};

pub(crate) struct PollutionAlert {
    until: Instant,
    /// Until then our own alert is fresh, and parents' alerts confirm it.
    recent_corruption_until: Instant,
    /// How many more generations' worth of packets we can afford to lose to pollution.
    tolerance: TokenBucket,
    seen_corruption: bool,
    /// The alert is never raised.
    exempt: bool,
}

impl PollutionAlert {
    pub fn new(now: Instant) -> Self {
        Self {
            until: Instant::LONG_AGO,
            recent_corruption_until: Instant::LONG_AGO,
            tolerance: TokenBucket::new(TOLERATED_POLLUTION_BURST, now),
            seen_corruption: false,
            exempt: false,
        }
    }

    #[inline]
    pub fn verifies_first(&self, now: Instant) -> bool {
        now < self.until
    }

    /// The alert, as children are told it.
    pub fn level(&self, now: Instant) -> u8 {
        let steps = (self.until - now).as_micros() / ALERT_STEP.as_micros() + 1;
        if self.verifies_first(now) { steps.clamp(1, Status::MAX_ALERT.into()) as u8 } else { 0 }
    }

    /// Whether a parent's packets may be passed on before they are verified. Until some generation
    /// has failed its hash even a new parent's may, which is what lets a newcomer upload at once.
    #[inline]
    pub fn may_forward(&self, parent: &Parent) -> bool {
        !self.seen_corruption || parent.has_verified_data()
    }

    /// Follows what parents say, and who they are.
    pub fn tick(&mut self, now: Instant, parents: &Parents) {
        self.set_exempt(now, !parents.policy().may_verify_first);
        self.follow(now, parents.iter().filter_map(|(_, it)| Some(it.status()?.verify_first)));
    }

    /// Over narrow links verifying first would cost more than any pollution, so such a viewer is
    /// `exempt`, and only repairs what is corrupt.
    pub fn set_exempt(&mut self, now: Instant, exempt: bool) {
        self.exempt = exempt;
        if exempt {
            self.until = self.until.min(now);
        }
    }

    /// How long to leave a generation that only this many `holders` have to viewers with better
    /// uplinks. While nothing is pushed, the first copies should go to those who pass them on fastest.
    pub fn deferral(&self, now: Instant, holders: usize, upload_lanes: u16) -> TimeDelta {
        let steps = UPLOAD_STEPS.iter().filter(|&&step| upload_lanes < step).count();
        let defers = self.verifies_first(now) && holders <= steps;
        REQUEST_DEFERRAL * if defers { steps as i64 } else { 0 }
    }

    fn raise(&mut self, now: Instant, level: u8) {
        let level = if self.exempt { 0 } else { level };
        self.until = self.until.max(now + ALERT_STEP * i64::from(level));
    }

    pub fn on_bad_hash(&mut self) {
        self.seen_corruption = true;
    }

    /// A generation came polluted from parents that only passed it on, and mending it cost this
    /// share of its packets. While that is little, mending is far quicker than verifying first.
    pub fn on_spreading(&mut self, now: Instant, lost: f32) {
        self.tolerance.fill(now, TOLERATED_POLLUTION, TOLERATED_POLLUTION_BURST);
        self.tolerance.take(lost);
        if self.tolerance.level() < 0.0 {
            self.raise(now, LONE_ALERT);
            self.recent_corruption_until = now + ALERT_STEP * 2;
        }
    }

    /// Takes up the parents' alert: from any two of them to keep ours up, from a third to raise it.
    /// The highest is left out, unless it is the only one, or a lone liar could keep it up for ever.
    pub fn follow(&mut self, now: Instant, levels: impl Iterator<Item = u8> + Clone) {
        let alarmed = levels.clone().filter(|&level| level > 0).count();
        let is_widespread = 3 * alarmed > levels.clone().count();
        if is_widespread && now < self.recent_corruption_until {
            self.recent_corruption_until = now;
            self.raise(now, Status::MAX_ALERT);
        }
        if self.verifies_first(now) || is_widespread {
            let is_alone = levels.clone().count() == 1;
            let (highest, next) = levels.fold((0, 0), |(highest, next), level| {
                (level.max(highest), level.min(highest).max(next))
            });
            self.raise(now, if is_alone { highest } else { next }.saturating_sub(2));
        }
    }
}
