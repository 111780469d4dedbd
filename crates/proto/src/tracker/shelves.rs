//! The viewers that have room, shelved by NAT and distance, and drawing lots from among them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use rand::Rng;

use super::census::Census;
use crate::Instant;
use crate::tuning::LANES;
use crate::wire::{Caller, Nat};

/// Viewers are grouped by their round trip to the origin, in this many bands...
const BANDS: usize = 8;
/// ...of this many 4 ms units.
const BAND_WIDTH: u8 = 13;
pub(super) const SHELVES: usize = BANDS * Nat::ALL.len();
/// A draw takes the best of this many at random, which evens out load without a pile-on.
const CHOICES: usize = 3;
/// A new viewer behind a NAT learns which kind it is from open suppliers, so it is named this many.
const OPEN_SUPPLIERS: usize = 2;

/// What a draw judges an entry by. Shelves hold these, so that the losers need not be fetched.
#[derive(Clone, Copy)]
pub(super) struct Lot {
    /// The entry's place in the pool.
    pub id: u32,
    pub stale: Instant,
    /// Large and idle uplinks first.
    pub appeal: f32,
}

/// The lots that compete for one place in an answer.
#[derive(Clone, Copy)]
pub(super) struct Hand([Option<Lot>; CHOICES]);

impl Hand {
    pub fn as_dealt(&self) -> impl Iterator<Item = &Lot> {
        self.0.iter().flatten()
    }

    pub fn best_first(mut self) -> impl Iterator<Item = Lot> {
        // Numbers above zero sort as their bits do.
        self.0.sort_by_key(|lot| Reverse(lot.map(|lot| lot.appeal.to_bits())));
        self.0.into_iter().flatten()
    }
}

/// Each shelf's weight in one caller's draw, added to those before it.
pub(super) struct Odds {
    usual: [f32; SHELVES],
    open_only: [f32; SHELVES],
    /// How many hands are dealt from the open shelves first.
    opens: usize,
}

#[derive(Default)]
pub(super) struct Shelves([Vec<Lot>; SHELVES]);

pub(super) fn shelf_of(caller: &Caller) -> u8 {
    caller.nat as u8 * BANDS as u8 + band_of(caller)
}

fn band_of(caller: &Caller) -> u8 {
    (caller.distance / BAND_WIDTH).min(BANDS as u8 - 1)
}

/// How much a caller is to be matched with each viewer on a shelf. Open viewers are the only ones
/// that those behind a symmetric NAT can reach, so the two are kept for each other.
fn affinity(caller: &Caller, shelf: usize, census: Census, in_tab: bool) -> f32 {
    let spoken_for =
        (census.symmetric * usize::from(LANES)) as f32 / census.open_capacity.max(1) as f32;
    let reach = match (caller.nat, Nat::ALL[shelf / BANDS]) {
        (ours, theirs) if !ours.can_reach(theirs) => 0.0,
        (Nat::Open, Nat::Symmetric) => 4.0,
        (Nat::Open | Nat::Cone, Nat::Open) => (0.5 - spoken_for).max(0.03),
        _ => 1.0,
    };
    let nearness = match usize::from(band_of(caller)).abs_diff(shelf % BANDS) {
        // What a link between browsers can carry falls with its round trip.
        0 if in_tab => 150.0,
        1 if in_tab => 12.0,
        0 => 6.0,
        1 => 3.0,
        _ => 1.0,
    };
    reach * nearness
}

impl Shelves {
    pub fn all(&self) -> Vec<Lot> {
        self.0.concat()
    }

    pub fn odds(&self, caller: &Caller, census: Census, in_tab: bool) -> Odds {
        let mut usual: [f32; SHELVES] = std::array::from_fn(|shelf| {
            self.0[shelf].len() as f32 * affinity(caller, shelf, census, in_tab)
        });
        let mut open_only = usual;
        open_only[BANDS..].fill(0.0);
        let must_learn = !caller.admitted && caller.nat == Nat::Cone;
        let can_learn = open_only.iter().any(|&weight| weight != 0.0);
        for weights in [&mut usual, &mut open_only] {
            (1..SHELVES).for_each(|shelf| weights[shelf] += weights[shelf - 1]);
        }
        Odds { usual, open_only, opens: if must_learn && can_learn { OPEN_SUPPLIERS } else { 0 } }
    }

    /// A hand for each of a draw's `attempts`. In a large pool every lot misses the cache, so all
    /// are picked before any is fetched, and the waits overlap.
    pub fn deal(&self, odds: &Odds, attempts: Range<usize>, rng: &mut impl Rng) -> VecDeque<Hand> {
        let pick_hand = |attempt| {
            let weights = if attempt < odds.opens { &odds.open_only } else { &odds.usual };
            std::array::from_fn(|_| self.pick(weights, rng))
        };
        let picked: Vec<[_; CHOICES]> = attempts.map(pick_hand).collect();
        picked.iter().map(|hand| Hand(hand.map(Option::<&Lot>::copied))).collect()
    }

    fn pick(&self, cumulative: &[f32; SHELVES], rng: &mut impl Rng) -> Option<&Lot> {
        let point = rng.random::<f32>() * cumulative[SHELVES - 1];
        let shelf = self.0.get(cumulative.partition_point(|&sum| sum <= point))?;
        (!shelf.is_empty()).then(|| &shelf[rng.random_range(0..shelf.len() as u32) as usize])
    }

    pub fn get_mut(&mut self, shelf: u8) -> &mut Vec<Lot> {
        &mut self.0[usize::from(shelf)]
    }
}
