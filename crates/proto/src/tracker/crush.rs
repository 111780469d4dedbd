//! Naming fewer suppliers to each caller, when the budget cannot name a dozen to all of them.
//! Neighbours then name the rest. See `journal/33-introductions.md`.

use std::net::SocketAddr;

use super::pool::Entry;
use crate::Rate;
use crate::tuning::{SUPPLIERS, UPKEEP};

/// Naming suppliers may take this share of the budget before anyone is named fewer...
const EASY_SHARE: f64 = 0.4;
/// ...and at this share, since cookies, the time and adverts need the rest...
const FULL_SHARE: f64 = 0.6;
/// ...only this many are named. With fewer, a viewer would rest too much on its neighbours' word.
const FEWEST: f64 = 4.0;
/// About what an answer takes, and what each contact and each introduction adds, in IP bytes.
const ANSWER_BYTES: u64 = 41;
const CONTACT_BYTES: u64 = 39;
const INTRODUCTION_BYTES: u64 = 45;
/// The weight of one upkeep in the average.
const SMOOTHING: f64 = 0.125;

/// It is told only of proven callers within their range's share, so a flood cannot bring it on.
#[derive(Default)]
pub(super) struct Crush {
    /// Since the last upkeep.
    bytes: u64,
    /// The share of the budget that naming has taken lately.
    share: f64,
}

impl Crush {
    pub fn note(&mut self, viewer: SocketAddr, named: &[Entry]) {
        let introduced = named.iter().filter(|it| it.must_punch(viewer)).count() as u64;
        self.bytes +=
            ANSWER_BYTES + CONTACT_BYTES * named.len() as u64 + INTRODUCTION_BYTES * introduced;
    }

    pub fn upkeep(&mut self, budget: Rate) {
        let latest = Rate::of(std::mem::take(&mut self.bytes), UPKEEP).ratio(budget);
        self.share += SMOOTHING * (latest - self.share);
    }

    /// The most suppliers to name, if there is a crush.
    pub fn most_suppliers(&self) -> Option<usize> {
        let ease = ((FULL_SHARE - self.share) / (FULL_SHARE - EASY_SHARE)).max(0.0);
        (ease < 1.0).then(|| (FEWEST + (SUPPLIERS as f64 - FEWEST) * ease).round() as usize)
    }
}
