//! The search for an honest digest of a generation that has failed its hash.

use rand::Rng;

use super::errand::{Means, SERVICE};
use super::suppliers::Mask;
use crate::wire::{ShortSeq, Up};
use crate::{Instant, Net};

pub(super) struct Audit {
    /// Drawn after the packets came, so that no polluter could have made them fit it.
    pub seed: [u8; 16],
    asked: Mask,
    due: Instant,
}

impl Audit {
    pub fn new(seed: [u8; 16], now: Instant) -> Self {
        Self { seed, asked: 0, due: now }
    }

    pub fn has_asked(&self, slot: usize) -> bool {
        self.asked >> slot & 1 == 1
    }

    /// Asks another of the `holders` if the last has had its time. Returns when that is next so.
    pub fn pursue(
        &mut self,
        seq: u32,
        holders: Mask,
        tried: Mask,
        means: &mut Means<impl Rng>,
        net: &mut impl Net,
    ) -> Instant {
        let fresh = if holders & !self.asked == 0 { holders } else { holders & !self.asked };
        if means.now >= self.due
            && let Some(slot) = means.best(0, fresh, tried)
            && let Some(supplier) = means.suppliers.get(slot)
        {
            net.send(supplier.link, &Up::Audit(ShortSeq::of(seq), self.seed).write(), 0);
            self.asked |= 1 << slot;
            self.due = means.now + supplier.round_trip + SERVICE;
        }
        self.due
    }
}
