//! Dividing the edge's budget among trackers, so that the shares never exceed it. See journal 1132.
//!
//! A share is raised only out of what no tracker can be using. A share that has been lowered counts
//! in full until its tracker has said so. A lost tracker's counts until it has expired, and what the tracker
//! can have granted until its last lease has run out. See journal 4350.

use std::collections::VecDeque;

use super::lane_shares::fractions;
use crate::Rate;
use crate::edge::{EdgeShare, LeaseUse};

/// A tracker has at most this many times what it uses, and this share of the budget by its weight,
/// or else half by its weight. The rest is then there for others if it is lost. See journal 1305.
const HEADROOM: (f64, f64) = (1.3, 0.15);
/// Until its next report has been answered, a tracker may grant this much more of the pool, or a few places.
const STEP_SHARE: f64 = 0.08;
/// One that is refusing has as much again as it uses, and room for this many places.
const FEW_PLACES: f64 = 4.0;
/// What is free may be one lease's worth, so those that refuse take turns to have nearly all of it.
const TURN_WEIGHT: f64 = 20.0;
/// A tracker that has not answered so many orders is not hearing them.
const MOST_UNANSWERED: usize = 64;

/// The most of the budget that one tracker can be using.
#[derive(Default)]
pub(super) struct Liability {
    reported: Right,
    /// What it has been sent since, by the serial numbers of the orders.
    unanswered: VecDeque<(u32, Right)>,
    /// It has been silent for so long that none of those is in force.
    pub has_expired: bool,
}

/// See [`EdgeShare::for_anyone`] and [`EdgeShare::ceiling`].
#[derive(Clone, Copy, Default)]
pub(super) struct Right {
    pub share: Rate,
    pub ceiling: Rate,
}

impl Right {
    fn max(self, other: Self) -> Self {
        Self { share: self.share.max(other.share), ceiling: self.ceiling.max(other.ceiling) }
    }
}

impl Liability {
    pub fn get(&self) -> Rate {
        self.most_of(self.reported)
    }

    /// The same by the orders that it has yet to answer.
    pub fn sent(&self) -> Rate {
        self.most_of(Right::default())
    }

    fn most_of(&self, first: Right) -> Rate {
        let most = self.unanswered.iter().map(|&(_, it)| it).fold(first, Right::max);
        if self.has_expired { most.share.min(most.ceiling) } else { most.share }
    }

    pub fn on_sent(&mut self, serial: u32, share: &EdgeShare) {
        let mut right =
            Right { share: share.for_anyone, ceiling: share.ceiling.unwrap_or_default() };
        if self.unanswered.len() == MOST_UNANSWERED {
            right = self.unanswered.pop_back().map_or(right, |(_, last)| last.max(right));
        }
        self.unanswered.push_back((serial, right));
    }

    /// It has had the orders up to `serial`, has this `right`, and has `taken` so much.
    pub fn on_report(&mut self, serial: u32, right: Right, taken: Rate) {
        self.unanswered.retain(|&(sent, _)| sent > serial);
        self.reported = right.max(Right { share: taken, ceiling: taken });
        self.has_expired = false;
    }
}

/// One tracker, which may be the origin's own.
#[derive(Clone, Copy)]
pub(super) struct Grantor {
    pub leases: LeaseUse,
    pub liability: Rate,
    /// The share of newcomers that is sent to it.
    pub weight: f64,
    pub is_lost: bool,
    /// Zero, unless it has lately been lost. It cannot know which of these have moved. See journal 1605.
    pub places_when_lost: Rate,
}

impl Grantor {
    /// The part of its liability that is for holders who may now call another tracker.
    fn moving(&self) -> Rate {
        let places = match self.is_lost {
            true => self.places_when_lost.max(self.leases.places),
            false => self.places_when_lost.less(self.leases.places),
        };
        places.scaled(1.1).min(self.liability)
    }

    /// What it owes to viewers who will not call another.
    fn staying(&self) -> Rate {
        let leaving = if self.is_lost { self.leases.places } else { self.places_when_lost };
        self.leases.places.less(leaving) + self.leases.unplaced
    }
}

/// Each one's part of whatever is free. `turn` rises every second or two.
pub(super) fn claims(all: &[Grantor], turn: usize) -> Vec<f64> {
    let used = |it: &Grantor| it.leases.taken + it.leases.on_own_port;
    let alive = || all.iter().enumerate().filter(|(_, it)| !it.is_lost);
    let total: Rate = alive().map(|(_, it)| used(it)).sum();
    let refusing = Vec::from_iter(alive().filter(|(_, it)| it.leases.is_refusing).map(|it| it.0));
    let favoured = refusing.get(turn % refusing.len().max(1)).copied();
    fractions(all.iter().enumerate().map(|(index, it)| match it.is_lost {
        true => 0.0,
        false if favoured == Some(index) => TURN_WEIGHT,
        false => it.weight + used(it).ratio(total),
    }))
}

/// The same for the edge's `pool`. While more than a few places are free, a turn would only make others refuse too.
pub(super) fn claims_on_edge(pool: Rate, all: &[Grantor], turn: usize) -> Vec<f64> {
    let used = |it: &Grantor| if it.is_lost { it.liability } else { it.leases.taken };
    let free = pool.less(all.iter().map(used).sum());
    let few_places = all.first().map_or(Rate::ZERO, |it| it.leases.new_place.scaled(FEW_PLACES));
    let weight = |it: &Grantor| match it.is_lost {
        true => 0.0,
        false => it.weight + used(it).ratio(pool) + few_places.ratio(free),
    };
    if free <= few_places { claims(all, turn) } else { fractions(all.iter().map(weight)) }
}

/// Divides `pool`, which is this origin's part of the budget. Places are cut if they exceed `for_places`.
pub(super) fn divide(
    pool: Rate,
    for_places: Rate,
    all: &[Grantor],
    claims: &[f64],
) -> Vec<EdgeShare> {
    let sum = |is_lost: bool, part: fn(&Grantor) -> Rate| -> Rate {
        all.iter().filter(|it| it.is_lost == is_lost).map(part).sum()
    };
    let places = sum(false, |it| it.leases.places.less(it.places_when_lost));
    let moving: Rate = all.iter().map(Grantor::moving).sum();
    let staying: Rate = all.iter().map(Grantor::staying).sum();
    let free = pool.less(sum(true, |it| it.liability) + sum(false, |it| it.leases.taken));
    let mut liable: Rate = all.iter().map(|it| it.liability).sum();
    let share = |(it, &claim): (&Grantor, &f64)| {
        if it.is_lost {
            return EdgeShare::default();
        }
        let LeaseUse { taken, is_refusing, new_place, .. } = it.leases;
        let ample = taken.scaled(HEADROOM.0) + pool.scaled(it.weight * HEADROOM.1);
        let ample = ample.max(pool.scaled(it.weight / 2.0));
        let ample =
            ample + if is_refusing { taken + new_place.scaled(FEW_PLACES) } else { new_place };
        let target = taken + free.scaled(claim);
        let others = liable.less(it.liability);
        let for_anyone = target.min(ample).min(pool.less(others));
        liable = others + it.liability.max(for_anyone);
        EdgeShare {
            for_anyone,
            ceiling: Some(taken + pool.scaled(STEP_SHARE).max(new_place.scaled(FEW_PLACES))),
            left_by_others: pool.less(staying.less(it.staying())),
            has_lost_places: moving > Rate::ZERO,
            ties: None,
            lost_for: None,
            free_in_all: free,
            for_places: (target + moving).min((pool + moving).less(others)),
            cut_to: (places > for_places)
                .then(|| for_places.scaled(it.leases.places.ratio(places))),
        }
    };
    all.iter().zip(claims).map(share).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BUDGET: Rate = Rate::kbps(100_000);

    #[derive(Default)]
    struct Tracker {
        /// The last orders that reached it.
        orders: (u32, Rate),
        leases: LeaseUse,
        /// What the origin knows.
        known: (Liability, LeaseUse),
    }

    proptest! {
        /// In each step one tracker grants or frees some leases, and its report and its orders may each be lost.
        #[test]
        fn shares_and_leases_stay_within_the_budget_whatever_is_lost(
            steps in prop::collection::vec((0..4usize, 0.0..=1.0, any::<[bool; 4]>()), 0..300),
        ) {
            let mut trackers: [Tracker; 4] = Default::default();
            let mut is_lost = [false; 4];
            for (serial, (index, load, [reports, hears, refuses, seems_lost])) in (1..).zip(steps) {
                let it = &mut trackers[index];
                it.leases.taken = it.orders.1.max(it.leases.taken).scaled(load);
                (it.leases.is_refusing, is_lost[index]) = (refuses, seems_lost && !reports);
                if reports {
                    it.known.0.on_report(it.orders.0, Right { share: it.orders.1, ceiling: BUDGET }, it.leases.taken);
                    it.known.1 = it.leases;
                }
                let all = Vec::from_iter(trackers.iter().zip(is_lost).map(|(it, is_lost)| {
                    Grantor { leases: it.known.1, liability: it.known.0.get(), weight: 0.25, is_lost, places_when_lost: Rate::ZERO }
                }));
                let shares = divide(BUDGET, BUDGET, &all, &claims(&all, serial as usize));
                for (it, share) in trackers.iter_mut().zip(&shares) {
                    it.known.0.on_sent(serial, share);
                }
                if hears {
                    trackers[index].orders = (serial, shares[index].for_anyone);
                }
                let in_use: Rate = trackers.iter().map(|it| it.orders.1.max(it.leases.taken)).sum();
                prop_assert!(in_use <= BUDGET, "{in_use:?}");
            }
        }
    }
}
