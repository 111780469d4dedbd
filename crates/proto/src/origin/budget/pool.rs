//! One rate, a cap or an edge's budget, divided among a server's streams. See journal 1233.
//!
//! Each stream takes its share when it likes, and gets no more than the others have let go of. So
//! the shares in force never exceed the whole, though streams run on threads of their own.

use std::collections::BTreeMap;

use crate::Rate;
use crate::fair_share::{Demand, divide};

/// Streams' first needs may take this share of the whole from those who are watching others.
const LEAST_SHARE: f64 = 0.25;

/// Places are never taken back, so paid streams keep this share of an edge free for buyers who have yet to come.
const BUYERS_SHARE: f64 = 0.25;

/// What one stream asks of a [`Pool`]. Each of the first four includes those before it.
#[derive(Clone, Copy, Debug, Default)]
pub struct PoolDemand {
    /// Without this nobody can watch it at all.
    pub least: Rate,
    /// What those who are watching rely on. As far as it has that already, it keeps it.
    pub in_use: Rate,
    /// Room for them to come and go. Streams share this equally.
    pub needed: Rate,
    /// What would let more in. Streams share this, and all that is left, by their audiences.
    pub wanted: Rate,
    /// Less than this more is of no use to it, as with half a place on the edge.
    pub grain: Rate,
    /// Those who are watching or waiting.
    pub audience: f64,
    /// Anyone can fill a free stream, so one that is paid for is given room for more before any of those.
    pub is_paid: bool,
}

/// A rate that streams share. Each has a number of its caller's choosing.
pub struct Pool {
    /// The whole. After it is lowered, shares fit again once each stream has taken its own.
    pub total: Rate,
    /// Each one's last demand, and the share that it holds.
    streams: BTreeMap<u64, (PoolDemand, Rate)>,
}

impl Pool {
    /// With no streams.
    pub fn new(total: Rate) -> Self {
        Self { total, streams: BTreeMap::new() }
    }

    /// The share to which `stream` must keep from now on.
    pub fn take(&mut self, stream: u64, demand: PoolDemand) -> Rate {
        self.streams.entry(stream).or_default().0 = demand;
        let most_least = self.total.scaled(LEAST_SHARE / self.streams.len() as f64);
        let paid = self.streams.values().filter(|(it, _)| it.is_paid && it.grain > Rate::ZERO);
        let for_buyers = self.total.scaled(BUYERS_SHARE / paid.count().max(1) as f64);
        let steps = |(&stream, &(it, held)): (&u64, &(PoolDemand, Rate))| {
            let (crowd, mut reached) = (it.audience + 1.0, Rate::ZERO);
            let least = if most_least < it.grain { Rate::ZERO } else { it.least.min(most_least) };
            let next_grain = if it.grain > Rate::ZERO {
                it.needed.min(it.in_use + it.grain)
            } else {
                Rate::ZERO
            };
            let shared = |step| (step, Rate::ZERO, 0);
            // Room to come and go is for those who are watching, so on the cap a free stream's is not put last.
            let is_after_buyers = !it.is_paid && it.grain > Rate::ZERO;
            let free = if is_after_buyers { 2 } else { 0 };
            let has_places = it.is_paid && it.grain > Rate::ZERO;
            let for_buyers = if has_places { it.in_use + for_buyers } else { Rate::ZERO };
            [
                (shared(0), least, 1.0),
                (shared(1), it.in_use.min(held), 1.0),
                // Equal parts of what is left might each be too small, so the poorest is served whole.
                ((2 + free, it.in_use, stream), next_grain, 1.0),
                (shared(3 + free), it.needed.max(it.in_use).max(for_buyers), 1.0),
                (shared(6 + u8::from(!it.is_paid)), it.wanted, crowd),
                (shared(8), self.total, crowd),
            ]
            .map(|(priority, level, weight)| {
                let wanted = level.less(reached);
                reached = reached.max(level);
                Demand { priority, wanted, weight }
            })
        };
        let demands = Vec::from_iter(self.streams.iter().map(steps));
        let granted = divide(self.total, demands.as_flattened());
        let place = self.streams.range(..stream).count();
        let fair: Rate =
            granted.chunks(demands[0].len()).nth(place).into_iter().flatten().copied().sum();

        let all_held: Rate = self.streams.values().map(|&(_, held)| held).sum();
        let (_, held) = self.streams.get_mut(&stream).expect("it was added above");
        *held = fair.min(*held + self.total.less(all_held));
        *held
    }

    /// Frees the share of `stream`.
    pub fn leave(&mut self, stream: u64) {
        self.streams.remove(&stream);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn demand([least, in_use, needed, wanted]: [u64; 4], audience: f64) -> PoolDemand {
        let [least, in_use, needed, wanted] = [least, in_use, needed, wanted].map(Rate::kbps);
        PoolDemand { least, in_use, needed, wanted, grain: Rate::ZERO, audience, is_paid: false }
    }

    /// Each stream's share in kbit/s, once all have taken theirs twice.
    fn settle<const N: usize>(pool: &mut Pool, demands: [PoolDemand; N]) -> [u64; N] {
        let mut round = || std::array::from_fn(|nth| pool.take(nth as u64, demands[nth]));
        let _: [Rate; N] = round();
        round().map(|share| (share.as_bytes_per_sec() + 62) / 125)
    }

    #[test]
    fn what_nobody_needs_follows_the_audience() {
        let mut pool = Pool::new(Rate::kbps(1_000));
        assert_eq!(settle(&mut pool, [demand([0; 4], 0.0)]), [1_000]);
        assert_eq!(settle(&mut pool, [demand([0; 4], 89.0), demand([0; 4], 9.0)]), [900, 100]);
        assert_eq!(settle(&mut pool, [demand([0; 4], 9.0), demand([0; 4], 89.0)]), [100, 900]);
    }

    #[test]
    fn neither_a_rush_nor_a_huge_input_takes_what_another_streams_viewers_rely_on() {
        let (mut pool, quiet) = (Pool::new(Rate::kbps(1_000)), demand([50, 700, 0, 0], 50.0));
        settle(&mut pool, [quiet, demand([50, 0, 0, 0], 1.0)]);
        assert_eq!(settle(&mut pool, [quiet, demand([90_000; 4], 1e6)]), [700, 300]);
    }

    #[test]
    fn a_budget_that_holds_two_places_is_not_split_into_three_that_hold_none() {
        let waiting = PoolDemand { grain: Rate::kbps(400), ..demand([400, 0, 400, 1_200], 5.0) };
        assert_eq!(settle(&mut Pool::new(Rate::kbps(1_000)), [waiting; 3]), [400, 400, 200]);
    }

    #[test]
    fn a_rush_to_a_free_stream_leaves_room_for_buyers_and_keeps_what_it_has() {
        let on_edge =
            |rates, is_paid| PoolDemand { grain: Rate::kbps(10), is_paid, ..demand(rates, 50.0) };
        let mut pool = Pool::new(Rate::kbps(1_000));
        let rush = on_edge([10, 0, 9_000, 9_000], false);
        assert_eq!(settle(&mut pool, [rush, on_edge([10, 50, 50, 70], true)]), [700, 300]);
        let rush = on_edge([10, 600, 9_000, 9_000], false);
        assert_eq!(settle(&mut pool, [rush, on_edge([10, 300, 900, 900], true)]), [600, 400]);
    }

    proptest! {
        #[test]
        fn the_shares_in_force_never_exceed_the_whole(
            turns in prop::collection::vec((0..5_usize, [0..2_000_u64, 0..2_000, 0..2_000, 0..2_000], 0.0..1e4), 0..60),
        ) {
            let (mut pool, mut shares) = (Pool::new(Rate::kbps(1_000)), [Rate::ZERO; 5]);
            for (stream, rates, audience) in turns {
                shares[stream] = pool.take(stream as u64, demand(rates, audience));
                prop_assert!(shares.into_iter().sum::<Rate>() <= pool.total);
            }
        }
    }
}
