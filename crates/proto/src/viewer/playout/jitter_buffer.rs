//! How far behind the origin to play: steadily, and just behind the slowest recent generation.

use crate::params::PlayoutParams;
use crate::{Instant, TimeDelta};

/// The slowest generation is remembered for one to two of these.
const MEMORY: TimeDelta = TimeDelta::secs(5);
/// The delay grows by at most this share of the time that passes, unless play stalls.
const GROWTH: f64 = 0.25;

pub(crate) struct JitterBuffer {
    params: &'static PlayoutParams,
    current: TimeDelta,
    floor: TimeDelta,
    ceiling: TimeDelta,
    adjusted: Instant,
    /// The usual age of a generation when it is verified, once one has been.
    usual: Option<TimeDelta>,
    /// The greatest age in the last period and in this one, and when this one began.
    slowest: [TimeDelta; 2],
    period_began: Instant,
}

impl JitterBuffer {
    pub fn new(params: &'static PlayoutParams, ceiling: TimeDelta, now: Instant) -> Self {
        let slowest = [TimeDelta::secs(2), TimeDelta::ZERO];
        Self {
            params,
            current: ceiling,
            floor: TimeDelta::ZERO,
            ceiling,
            adjusted: now,
            usual: None,
            slowest,
            period_began: now,
        }
    }

    pub fn set_ceiling(&mut self, ceiling: TimeDelta) {
        (self.ceiling, self.current) = (ceiling, self.current.min(ceiling));
    }

    pub fn set_floor(&mut self, floor: TimeDelta) {
        self.floor = floor;
    }

    pub fn current(&self) -> TimeDelta {
        self.current
    }

    pub fn target(&self) -> TimeDelta {
        let slowest = self.slowest[0].max(self.slowest[1]);
        let spread = (slowest - self.usual_age() - self.params.headroom).max(TimeDelta::ZERO);
        (slowest + self.params.margin + spread.scaled(self.params.spread_margin))
            .max(self.floor)
            .min(self.ceiling)
    }

    pub fn usual_age(&self) -> TimeDelta {
        self.usual.unwrap_or(self.slowest[0] - self.params.headroom)
    }

    /// Forgets our own figures, and goes by how old generations usually are for our parents.
    pub fn expect(&mut self, now: Instant, parents_age: TimeDelta) {
        (self.usual, self.slowest, self.period_began) =
            (None, [parents_age + self.params.headroom, TimeDelta::ZERO], now);
    }

    /// Nothing is playing, so the delay can jump to its target.
    pub fn restart(&mut self, now: Instant) {
        (self.current, self.adjusted) = (self.target(), now);
    }

    /// What is this old is to be played at once, and the delay then grows back to its target. That
    /// is so of the first picture, and of one after the stream's dates have leapt ahead.
    pub fn shorten_to(&mut self, age: TimeDelta) {
        self.current = self.current.min(age);
    }

    /// A generation that we followed from its first packet has been verified at this age.
    pub fn on_verified(&mut self, now: Instant, age: TimeDelta) {
        if now - self.period_began > MEMORY {
            (self.slowest, self.period_began) = ([self.slowest[1], TimeDelta::ZERO], now);
        }
        self.slowest[1] = self.slowest[1].max(age);
        let usual = self.usual_age();
        self.usual = Some(usual + (age - usual) / 16);
    }

    /// A generation has been played at this age, which is more than the delay after a stall.
    pub fn on_play(&mut self, now: Instant, age: TimeDelta) {
        if age > self.current + TimeDelta::millis(20) {
            self.current = age.min(self.ceiling);
        }
        let elapsed =
            (now - std::mem::replace(&mut self.adjusted, now)).min(TimeDelta::millis(300));
        let decay =
            self.params.delay_decay * (self.current - self.target()).as_secs_f64().clamp(1.0, 2.5);
        self.current = self
            .target()
            .clamp(self.current - elapsed.scaled(decay), self.current + elapsed.scaled(GROWTH));
    }
}
