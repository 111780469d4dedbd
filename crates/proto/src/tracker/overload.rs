//! Naming fewer parents to each caller, when the budget cannot name a dozen to all of them.
//! Neighbours then name the rest. See `journal/33-introductions.md`.

use std::ops::Range;

use super::peer_table::Entry;
use super::reachability::Route;
use crate::Rate;
use crate::tuning::{PARENTS, TICK};

/// A crush deepens as the share of the budget in use goes through this range...
const SPENT: Range<f64> = 0.88..0.98;
/// ...and as the share that naming takes goes through this one, whichever is behind.
const NAMING: Range<f64> = 0.3..0.5;
/// At its worst this many are named. With fewer, a viewer would rest too much on its neighbours' word.
const FEWEST: f64 = 4.0;
/// About what an answer takes, and what each contact and each introduction adds, in IP bytes.
const ANSWER_BYTES: u64 = 41;
const CONTACT_BYTES: u64 = 39;
const INTRODUCTION_BYTES: u64 = 45;
/// The weight of one tick in the average.
const SMOOTHING: f64 = 0.125;

/// It is told only of proven callers within their range's share, so a flood alone cannot bring it on.
#[derive(Default)]
pub(super) struct Overload {
    /// Since the last tick.
    bytes: u64,
    /// The share of the budget that naming has taken lately.
    share: f64,
}

impl Overload {
    pub fn note(&mut self, named: &[(Entry, Route)]) {
        let introduced = named.iter().filter(|(_, route)| route.needs_punch).count() as u64;
        self.bytes +=
            ANSWER_BYTES + CONTACT_BYTES * named.len() as u64 + INTRODUCTION_BYTES * introduced;
    }

    pub fn tick(&mut self, budget: Rate) {
        let latest = Rate::of(std::mem::take(&mut self.bytes), TICK).ratio(budget);
        self.share += SMOOTHING * (latest - self.share);
    }

    /// The most parents to name if there is a crush, when `spent` is the share of the budget in use.
    pub fn most_parents(&self, spent: f64) -> Option<usize> {
        let left = |range: Range<f64>, share| (range.end - share) / (range.end - range.start);
        let ease = left(SPENT, spent).max(left(NAMING, self.share)).max(0.0);
        (ease < 1.0).then(|| (FEWEST + (PARENTS as f64 - FEWEST) * ease).round() as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_deep_a_crush_four_parents_are_named() {
        let named = |share, spent| Overload { bytes: 0, share }.most_parents(spent);
        assert_eq!([named(0.2, 1.0), named(0.4, 1.0), named(3.0, 3.0)], [None, Some(8), Some(4)]);
    }
}
