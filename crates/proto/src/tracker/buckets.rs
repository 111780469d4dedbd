//! The viewers that have room, bucketed by reachability and distance, and weighted sampling of them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use rand::Rng;

use super::reachability::Caller;
use crate::Instant;
use crate::wire::Reach;

/// Viewers are grouped by their round trip to the origin, in this many bands...
const BANDS: usize = 8;
/// ...of this many 4 ms units.
const BAND_WIDTH: u8 = 13;
pub(super) const BUCKETS: usize = BANDS * Reach::COUNT;
/// A draw takes the best of this many at random, which evens out load without herding.
const CHOICES: usize = 3;

/// What a draw judges an entry by. Buckets hold these, so that the losers need not be fetched.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    /// The entry's index in the table.
    pub id: u32,
    pub stale: Instant,
    /// Large and idle uplinks first.
    pub score: f32,
}

/// The samples that compete to be one parent in a response.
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

/// Each bucket's weight in one caller's draw, added to those before it.
pub(super) struct Weights {
    usual: [f32; BUCKETS],
    open_only: [f32; BUCKETS],
    /// How many parents are first sampled from the open buckets.
    pub opens: usize,
}

pub(super) struct Buckets([Vec<Candidate>; BUCKETS]);

impl Default for Buckets {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Vec::new()))
    }
}

pub(super) fn bucket_of(reach: Reach, distance: u8) -> u8 {
    (reach.index() * BANDS) as u8 + band_of(distance)
}

fn band_of(distance: u8) -> u8 {
    (distance / BAND_WIDTH).min(BANDS as u8 - 1)
}

/// How much a caller is to be matched with each viewer in a bucket.
fn affinity(caller: &Caller, bucket: usize) -> f32 {
    let apart = usize::from(band_of(caller.distance)).abs_diff(bucket % BANDS);
    let nearness = caller.client.nearness.get(apart).unwrap_or(&1.0);
    caller.weights[bucket / BANDS] * nearness
}

impl Buckets {
    pub fn all(&self) -> Vec<Candidate> {
        self.0.concat()
    }

    pub fn bucket_weights(&self, caller: &Caller) -> Weights {
        let mut usual: [f32; BUCKETS] =
            std::array::from_fn(|bucket| self.0[bucket].len() as f32 * affinity(caller, bucket));
        let open_classes =
            if caller.paths.reach.ipv6 && caller.client.prefers_ipv6 { 1 } else { 2 };
        let mut open_only = usual;
        open_only[open_classes * BANDS..].fill(0.0);
        let can_learn = open_only.iter().any(|&weight| weight != 0.0);
        for weights in [&mut usual, &mut open_only] {
            (1..BUCKETS).for_each(|bucket| weights[bucket] += weights[bucket - 1]);
        }
        Weights { usual, open_only, opens: if can_learn { caller.open_probes } else { 0 } }
    }

    /// Choices for each of a draw's `attempts`. In a large table every sample misses the cache, so all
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
