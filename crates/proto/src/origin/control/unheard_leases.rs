//! The leases of trackers that an origin has not heard since it restarted. See journal 1368.
//!
//! Each tracker is told what all leases come to, and hands that back to the next run. The disk has it too. Whatever
//! the trackers that call cannot account for is taken to be in use, until it must have run out.

use super::message::{Report, SHARE_LIFE};
use crate::edge::LeasesOut;
use crate::{Instant, Rate, TimeDelta};

pub(super) struct UnheardLeases {
    started: Instant,
    /// The most that any tracker remembers, and until when.
    former: Option<(Rate, Instant)>,
    /// It is rounded up, so it counts only if no tracker remembers.
    pub on_disk: LeasesOut,
    accounted_for: Rate,
    /// As of the last [review](Self::review).
    pub rate: Rate,
}

impl UnheardLeases {
    pub fn new(now: Instant) -> Self {
        let (former, on_disk, accounted_for, rate) = Default::default();
        Self { started: now, former, on_disk, accounted_for, rate }
    }

    pub fn on_first_report(&mut self, now: Instant, report: &Report) {
        self.accounted_for = self.accounted_for + report.leases.taken;
        // Later than that, it may be this run's own figure.
        let (rate, life) = report.all_leases;
        if now - self.started < SHARE_LIFE && life > TimeDelta::ZERO {
            let (most, until) = self.former.unwrap_or((rate, now));
            self.former = Some((most.max(rate), until.max(now + life)));
        }
    }

    /// Call it in each tick.
    pub fn review(&mut self, now: Instant) {
        let remembered =
            self.former.map(|(rate, until)| if now < until { rate } else { Rate::ZERO });
        self.rate = remembered.unwrap_or(self.on_disk.at(now)).less(self.accounted_for);
    }
}
