//! The leases of trackers that an origin has not heard since it restarted. See journal 1368.
//!
//! Each tracker is told what all leases come to, and hands that back to the next run. Whatever
//! the trackers that call cannot account for is taken to be in use, until it must have run out.

use super::message::{Report, SHARE_LIFE};
use crate::{Instant, Rate};

pub(super) struct UnheardLeases {
    started: Instant,
    /// The most that any tracker remembers, and until when.
    former: (Rate, Instant),
    accounted_for: Rate,
}

impl UnheardLeases {
    pub fn new(now: Instant) -> Self {
        Self { started: now, former: (Rate::ZERO, now), accounted_for: Rate::ZERO }
    }

    pub fn on_first_report(&mut self, now: Instant, report: &Report) {
        self.accounted_for = self.accounted_for + report.leases.taken;
        // Later than that, it may be this run's own figure.
        if now - self.started < SHARE_LIFE {
            let (rate, life) = report.all_leases;
            self.former = (self.former.0.max(rate), self.former.1.max(now + life));
        }
    }

    pub fn rate(&self, now: Instant) -> Rate {
        if now < self.former.1 { self.former.0.less(self.accounted_for) } else { Rate::ZERO }
    }
}
