//! The viewers that have room, shelved by NAT and distance, and drawing lots from among them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use rand::Rng;

use super::totals::SwarmTotals;
use crate::Instant;
use crate::tuning::LANES;
use crate::wire::{Nat, RequestHeader};

/// Viewers are grouped by their round trip to the origin, in this many bands...
const BANDS: usize = 8;
/// ...of this many 4 ms units.
const BAND_WIDTH: u8 = 13;
pub(super) const BUCKETS: usize = BANDS * Nat::ALL.len();
/// A draw takes the best of this many at random, which evens out load without a pile-on.
const CHOICES: usize = 3;
/// A new viewer behind a NAT learns which kind it is from open parents, so it is named this many.
const OPEN_PARENTS: usize = 2;

/// What a draw judges an entry by. Shelves hold these, so that the losers need not be fetched.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    /// The entry's place in the pool.
    pub id: u32,
    pub stale: Instant,
    /// Large and idle uplinks first.
    pub score: f32,
}

/// The lots that compete for one place in an answer.
#[derive(Clone, Copy)]
pub(super) struct Choices([Option<Candidate>; CHOICES]);

impl Choices {
    pub fn as_sampled(&self) -> impl Iterator<Item = &Candidate> {
        self.0.iter().flatten()
    }

    pub fn best_first(mut self) -> impl Iterator<Item = Candidate> {
        // Numbers above zero sort as their bits do.
        self.0
            .sort_by_key(|candidate| Reverse(candidate.map(|candidate| candidate.score.to_bits())));
        self.0.into_iter().flatten()
    }
}

/// Each shelf's weight in one caller's draw, added to those before it.
pub(super) struct Weights {
    usual: [f32; BUCKETS],
    open_only: [f32; BUCKETS],
    /// How many hands are dealt from the open shelves first.
    opens: usize,
}

#[derive(Default)]
pub(super) struct Buckets([Vec<Candidate>; BUCKETS]);

pub(super) fn bucket_of(header: &RequestHeader) -> u8 {
    header.reach.nat as u8 * BANDS as u8 + band_of(header)
}

fn band_of(header: &RequestHeader) -> u8 {
    (header.distance / BAND_WIDTH).min(BANDS as u8 - 1)
}

/// How much a caller is to be matched with each viewer on a shelf. Open viewers are the only ones
/// that those behind a symmetric NAT can reach, so the two are kept for each other.
fn affinity(header: &RequestHeader, bucket: usize, totals: SwarmTotals, in_tab: bool) -> f32 {
    let spoken_for =
        (totals.symmetric * usize::from(LANES)) as f32 / totals.open_capacity.max(1) as f32;
    let reach = match (header.reach.nat, Nat::ALL[bucket / BANDS]) {
        (ours, theirs) if !ours.can_reach(theirs) => 0.0,
        (Nat::Open, Nat::Symmetric) => 4.0,
        (Nat::Open | Nat::Cone, Nat::Open) => (0.5 - spoken_for).max(0.03),
        _ => 1.0,
    };
    let nearness = match usize::from(band_of(header)).abs_diff(bucket % BANDS) {
        // What a connection between browsers can carry falls with its round trip.
        0 if in_tab => 150.0,
        1 if in_tab => 12.0,
        0 => 6.0,
        1 => 3.0,
        _ => 1.0,
    };
    reach * nearness
}

impl Buckets {
    pub fn all(&self) -> Vec<Candidate> {
        self.0.concat()
    }

    pub fn bucket_weights(
        &self,
        header: &RequestHeader,
        totals: SwarmTotals,
        in_tab: bool,
    ) -> Weights {
        let mut usual: [f32; BUCKETS] = std::array::from_fn(|bucket| {
            self.0[bucket].len() as f32 * affinity(header, bucket, totals, in_tab)
        });
        let mut open_only = usual;
        open_only[BANDS..].fill(0.0);
        let must_learn = !header.admitted && header.reach.nat == Nat::Cone;
        let can_learn = open_only.iter().any(|&weight| weight != 0.0);
        for weights in [&mut usual, &mut open_only] {
            (1..BUCKETS).for_each(|bucket| weights[bucket] += weights[bucket - 1]);
        }
        Weights { usual, open_only, opens: if must_learn && can_learn { OPEN_PARENTS } else { 0 } }
    }

    /// A hand for each of a draw's `attempts`. In a large pool every lot misses the cache, so all
    /// are picked before any is fetched, and the waits overlap.
    pub fn sample(
        &self,
        bucket_weights: &Weights,
        attempts: Range<usize>,
        rng: &mut impl Rng,
    ) -> VecDeque<Choices> {
        let pick_choices = |attempt| {
            let weights = if attempt < bucket_weights.opens {
                &bucket_weights.open_only
            } else {
                &bucket_weights.usual
            };
            std::array::from_fn(|_| self.pick(weights, rng))
        };
        let picked: Vec<[_; CHOICES]> = attempts.map(pick_choices).collect();
        picked.iter().map(|choices| Choices(choices.map(Option::<&Candidate>::copied))).collect()
    }

    fn pick(&self, cumulative: &[f32; BUCKETS], rng: &mut impl Rng) -> Option<&Candidate> {
        let point = rng.random::<f32>() * cumulative[BUCKETS - 1];
        let bucket = self.0.get(cumulative.partition_point(|&sum| sum <= point))?;
        (!bucket.is_empty()).then(|| &bucket[rng.random_range(0..bucket.len() as u32) as usize])
    }

    pub fn get_mut(&mut self, bucket: u8) -> &mut Vec<Candidate> {
        &mut self.0[usize::from(bucket)]
    }
}
