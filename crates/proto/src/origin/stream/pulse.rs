//! How long the partner's heartbeats may stop before it is taken for lost. See journal 4502.
//!
//! A busy machine or a bad link makes shorter gaps before it makes long ones, so the limit follows those.

use crate::params::FailoverParams;
use crate::{Instant, TimeDelta};

/// A silence counts once it is this many times the longest recent gap.
const MARGIN: i64 = 2;
/// A gap is remembered for between once and twice this long.
const MEMORY: TimeDelta = TimeDelta::secs(15);

#[derive(Default)]
pub(super) struct Pulse {
    /// The longest gap in the last period, and in this one.
    longest: [TimeDelta; 2],
    period_began: Instant,
    /// When heartbeats of one run last came again after an outage.
    mended: Option<Instant>,
}

impl Pulse {
    /// A heartbeat has come after this `gap`. One that would do for an outage says nothing of load.
    pub fn on_gap(&mut self, now: Instant, gap: TimeDelta, params: &FailoverParams) {
        if now - self.period_began > MEMORY {
            (self.longest, self.period_began) = ([self.longest[1], TimeDelta::ZERO], now);
        }
        if gap < params.timeout {
            self.longest[1] = self.longest[1].max(gap);
        }
    }

    /// The partner's heartbeats have come again after an outage, through which it has lived.
    pub fn on_mended(&mut self, now: Instant) {
        self.mended = Some(now);
    }

    /// Whether the link has lately failed, so that a silence is more likely its fault again than a death.
    pub fn is_unreliable(&self, now: Instant) -> bool {
        self.mended.is_some_and(|it| now - it < MEMORY)
    }

    pub fn patience(&self, params: &FailoverParams) -> TimeDelta {
        (self.longest[0].max(self.longest[1]) * MARGIN).clamp(params.short_silence, params.timeout)
    }
}
