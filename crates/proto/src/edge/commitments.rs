//! The most that leases allow in every sliding window, now and to come. See journal 101.

use super::FETCH_TIMEOUT;
use crate::{Instant, Rate, TimeDelta};

/// The budget is kept over any period this long.
pub(super) const WINDOW: TimeDelta = TimeDelta::secs(10);
/// Windows end this far apart, and are this much longer, so that any other lies inside one.
pub(super) const STEP: TimeDelta = TimeDelta::millis(250);
/// They reach beyond the longest lease that a grant can state.
const WINDOWS: usize = 1_024;

/// What one viewer's token bucket lets through: its `burst`, and what refills meanwhile.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Allowance {
    /// When the viewer may be receiving.
    pub active: (Instant, Instant),
    /// When the bucket refills at `rate`.
    pub refills: (Instant, Instant),
    pub rate: Rate,
    pub burst: u64,
    /// What it drew in all, once that is known.
    pub total: Option<u64>,
    /// It was granted with no budget, and so is entered in no window.
    pub is_unlimited: bool,
}

impl Allowance {
    /// The most that it can draw in a window, as a rate, for as long as it is renewed.
    pub fn peak_rate(&self) -> Rate {
        self.rate + Rate::of(self.burst, WINDOW)
    }

    /// As it would be if renewed, until all that others can draw by now has left the windows.
    pub fn renewed(self) -> Self {
        let extend = |(from, to): (Instant, Instant)| (from, to + WINDOW + FETCH_TIMEOUT);
        Self { active: extend(self.active), refills: extend(self.refills), ..self }
    }

    /// The most bytes in each window that ends at step `from` or later.
    fn by_window(self, from: i64) -> impl Iterator<Item = (usize, u64)> {
        let steps = from.max(step_of(self.active.0))..=step_of(self.active.1 + WINDOW);
        steps.take(if self.is_unlimited { 0 } else { WINDOWS }).map(move |step| {
            let end = Instant::ZERO + STEP * (step + 1);
            let refill = end.min(self.refills.1) - (end - WINDOW - STEP).max(self.refills.0);
            let bytes = self.burst + self.rate.bytes_in(refill.max(TimeDelta::ZERO));
            (index_of(step), bytes.min(self.total.unwrap_or(u64::MAX)))
        })
    }
}

fn step_of(at: Instant) -> i64 {
    at.as_micros().div_euclid(STEP.as_micros())
}

fn index_of(step: i64) -> usize {
    step.rem_euclid(WINDOWS as i64) as usize
}

/// The sum of allowances in each window that has yet to end.
pub(super) struct Commitments {
    bytes: Vec<u64>,
    step: i64,
}

impl Commitments {
    pub fn new(now: Instant) -> Self {
        Self { bytes: vec![0; WINDOWS], step: step_of(now) }
    }

    pub fn advance(&mut self, now: Instant) {
        (self.step..step_of(now)).take(WINDOWS).for_each(|step| self.bytes[index_of(step)] = 0);
        self.step = self.step.max(step_of(now));
    }

    pub fn add(&mut self, allowance: Allowance) {
        allowance.by_window(self.step).for_each(|(index, bytes)| self.bytes[index] += bytes);
    }

    pub fn remove(&mut self, allowance: Allowance) {
        allowance.by_window(self.step).for_each(|(index, bytes)| self.bytes[index] -= bytes);
    }

    pub fn replace(&mut self, old: Option<Allowance>, new: Option<Allowance>) {
        old.inspect(|&old| self.remove(old));
        new.inspect(|&new| self.add(new));
    }

    /// Whether no window would hold more than `limit` allows, with `allowance` added.
    pub fn has_room(&self, allowance: Allowance, limit: Rate) -> bool {
        let limit = limit.bytes_in(WINDOW);
        allowance.by_window(self.step).all(|(index, bytes)| self.bytes[index] + bytes <= limit)
    }

    /// The most that can have been drawn in the window that is ending.
    pub fn current(&self) -> Rate {
        Rate::of(self.bytes[index_of(self.step)], WINDOW)
    }
}
