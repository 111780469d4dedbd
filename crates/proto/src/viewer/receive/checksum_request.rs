//! The search for an honest digest of a generation that has failed its hash.

use rand::Rng;

use super::requests::{RepairContext, SERVICE};
use crate::viewer::parents::{ParentId, ParentSet};
use crate::wire::{TruncatedSeq, Upstream};
use crate::{Instant, Net};

pub(crate) struct ChecksumRequest {
    /// Drawn after the packets came, so that no polluter could have made them fit it.
    pub seed: [u8; 16],
    asked: ParentSet,
    due: Instant,
}

impl ChecksumRequest {
    pub fn new(seed: [u8; 16], now: Instant) -> Self {
        Self { seed, asked: ParentSet::EMPTY, due: now }
    }

    pub fn has_asked(&self, slot: ParentId) -> bool {
        self.asked.contains(slot)
    }

    /// Asks another of the `holders` if the last has had its time. Returns when that is next so.
    pub fn pursue(
        &mut self,
        seq: u32,
        holders: ParentSet,
        tried: ParentSet,
        context: &mut RepairContext<impl Rng>,
        net: &mut impl Net,
    ) -> Instant {
        let fresh = (holders - self.asked).or(holders);
        if context.now >= self.due
            && let Some(slot) = context.best(0, fresh, tried)
            && let Some(parent) = context.parents.get(slot)
        {
            net.send(
                parent.conn(),
                &Upstream::ChecksumRequest(TruncatedSeq::of(seq), self.seed).write(),
            );
            self.asked.insert(slot);
            self.due = context.now + parent.rtt() + SERVICE;
        }
        self.due
    }
}
