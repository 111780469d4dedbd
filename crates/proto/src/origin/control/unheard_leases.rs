//! The leases of trackers that an origin has not heard since it restarted. See journals 1368 and 4350.
//!
//! Each tracker is told what all leases come to, and hands that back to the next run. Whatever the trackers
//! that call cannot account for is taken to be in use, until it must have run out. If none of them remembers,
//! a tracker in the link that has not called may have leased the whole budget.

use super::message::{Report, SHARE_LIFE};
use crate::edge::FETCH_TIMEOUT;
use crate::{Instant, Rate, TimeDelta};

pub(super) struct UnheardLeases {
    started: Instant,
    /// An origin with a new disk leads no lease on from an earlier run.
    has_run_before: bool,
    /// The most that any tracker remembers, and until when.
    former: Option<(Rate, Instant)>,
    accounted_for: Rate,
    /// The names of those that have called.
    heard: Vec<String>,
    /// As of the last [review](Self::review).
    pub rate: Rate,
}

impl UnheardLeases {
    pub fn new(now: Instant, has_run_before: bool) -> Self {
        let (former, accounted_for, heard, rate) = Default::default();
        Self { started: now, has_run_before, former, accounted_for, heard, rate }
    }

    pub fn on_first_report(&mut self, now: Instant, name: String, report: &Report) {
        self.accounted_for = self.accounted_for + report.leases.taken;
        if self.rate > Rate::ZERO || now - self.started < SHARE_LIFE {
            self.heard.push(name);
        }
        // Later than that, it may be this run's own figure.
        let (rate, life) = report.all_leases;
        if now - self.started < SHARE_LIFE && life > TimeDelta::ZERO {
            let (most, until) = self.former.unwrap_or((rate, now));
            self.former = Some((most.max(rate), until.max(now + life)));
        }
    }

    /// Call it in each tick. No lease within the `budget` is longer than the `longest`.
    pub fn review<'a>(
        &mut self,
        now: Instant,
        (budget, longest): (Rate, TimeDelta),
        mut in_link: impl Iterator<Item = &'a String>,
    ) {
        let (rate, until) = self.former.unwrap_or_else(|| {
            let is_unknown = self.has_run_before && in_link.any(|it| !self.heard.contains(it));
            let rate = if is_unknown { budget } else { Rate::ZERO };
            (rate, self.started + SHARE_LIFE + longest + FETCH_TIMEOUT)
        });
        self.rate = if now < until { rate.less(self.accounted_for) } else { Rate::ZERO };
    }
}
