//! The times at which an origin was not running or could hear nobody. They say nothing of its partner. See journal 342.

use std::collections::VecDeque;
use std::ops::Range;

use crate::{Instant, TimeDelta};

/// Far more than fit into any time that a partner is waited for.
const MOST_KEPT: usize = 256;

#[derive(Default)]
pub(super) struct Standstills(VecDeque<Range<Instant>>);

impl Standstills {
    /// It must end no earlier than the last.
    pub fn add(&mut self, mut standstill: Range<Instant>) {
        while let Some(last) = self.0.back().filter(|it| it.end >= standstill.start) {
            standstill.start = standstill.start.min(last.start);
            self.0.pop_back();
        }
        if self.0.len() == MOST_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(standstill);
    }

    /// How much of the time between `since` and `now` was outside them.
    pub fn awake_since(&self, now: Instant, since: Instant) -> TimeDelta {
        let recent = self.0.iter().rev().take_while(|it| it.end > since);
        recent.fold(now - since, |awake, it| awake - (it.end - it.start.max(since)))
    }
}
