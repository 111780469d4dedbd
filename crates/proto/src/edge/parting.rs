//! One origin's share of the edge's budget, while it cannot hear the other. See
//! `journal/523-two-origins-and-one-budget.md`.
//!
//! It cannot tell whether the other has died or is granting leases too. So each counts as its own
//! the places from before whose holders come to it, and half of what those places left free.

use std::collections::BTreeSet;

use crate::wire::Place;
use crate::{Instant, Rate};

/// Rates are the peak rates of places, with what HTTP adds.
pub(super) struct Parting {
    /// When the other was last heard, in Unix seconds.
    date: u64,
    /// What all places on the edge came to then.
    all: Rate,
    /// Those of them that were ours, and by when their holders will have renewed or gone.
    ours: (Rate, Instant),
    /// The seniorities of those that have been renewed here, and what they come to.
    renewed: (BTreeSet<u64>, Rate),
}

impl Parting {
    pub fn new(date: u64, theirs: Rate, ours: (Rate, Instant)) -> Self {
        Self { date, all: theirs.max(ours.0), ours, renewed: Default::default() }
    }

    /// A lease of this `rate` has been granted on `place`, which was issued when `all` places came to so much.
    pub fn on_granted(
        &mut self,
        now: Instant,
        (place, is_theirs): (&Place, bool),
        rate: Rate,
        all: Rate,
    ) {
        // The other's clock may be ahead of ours, so its dates count only once its leases have run out.
        let is_from_before = place.date <= self.date || (is_theirs && now < self.ours.1);
        if is_from_before && self.renewed.0.insert(place.seniority) {
            self.renewed.1 = self.renewed.1 + rate;
            self.all = self.all.max(all);
        }
    }

    /// How much of `budget` is certainly not being granted by the other.
    pub fn share_of(&self, now: Instant, budget: Rate) -> Rate {
        let (ours, until) = self.ours;
        let ours = self.renewed.1.max(if now < until { ours } else { Rate::ZERO });
        (ours.min(self.all) + budget.less(self.all).scaled(0.5)).min(budget)
    }
}
