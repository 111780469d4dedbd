//! The search for an honest digest of a generation that has failed its hash.

use rand::Rng;

use super::requests::{RepairContext, SERVICE};
use crate::viewer::parents::Mask;
use crate::wire::{TruncatedSeq, Upstream};
use crate::{Instant, Net};

pub(crate) struct ChecksumRequest {
    /// Drawn after the packets came, so that no polluter could have made them fit it.
    pub seed: [u8; 16],
    asked: Mask,
    due: Instant,
}

impl ChecksumRequest {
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
        context: &mut RepairContext<impl Rng>,
        net: &mut impl Net,
    ) -> Instant {
        let fresh = if holders & !self.asked == 0 { holders } else { holders & !self.asked };
        if context.now >= self.due
            && let Some(slot) = context.best(0, fresh, tried)
            && let Some(parent) = context.parents.get(slot)
        {
            net.send(
                parent.conn,
                &Upstream::ChecksumRequest(TruncatedSeq::of(seq), self.seed).write(),
                0,
            );
            self.asked |= 1 << slot;
            self.due = context.now + parent.rtt + SERVICE;
        }
        self.due
    }
}
