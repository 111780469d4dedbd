//! What each parent has pushed of one generation, and what it can still be expected to.

use crate::Lanes;
use crate::viewer::parents::parent::Parent;
use crate::viewer::parents::{ParentId, ParentSet, Parents, PerParent};
use crate::wire::PacketHeader;

#[derive(Clone, Copy, Default)]
struct Pushed {
    innovative: u8,
    /// How many it last said would follow.
    left: Option<u8>,
}

pub(crate) struct Pushes {
    seq: u32,
    /// The lanes that carry a packet of it, once its length is known.
    pub carrying: Lanes,
    pushed: PerParent<Pushed>,
}

impl Pushes {
    pub fn new(seq: u32) -> Self {
        Self { seq, carrying: Lanes::NONE, pushed: Default::default() }
    }

    #[inline]
    pub fn note(&mut self, slot: ParentId, header: &PacketHeader, innovative: bool) {
        let pushed = &mut self.pushed[slot];
        pushed.innovative = pushed.innovative.saturating_add(innovative.into());
        pushed.left = Some(pushed.left.map_or(header.left, |left| left.min(header.left)));
    }

    pub fn forget(&mut self, slot: ParentId) {
        self.pushed[slot] = Pushed::default();
    }

    /// The parents that have pushed something of use, and so hold a part.
    pub fn senders(&self) -> ParentSet {
        self.pushed.select(|it| it.innovative > 0)
    }

    /// What is still to come from a parent. It pushes the oldest generation first, so once it has
    /// gone on to a later one, the rest of this one was lost or is stuck.
    #[inline]
    pub fn coming(&self, slot: ParentId, parent: &Parent) -> u8 {
        match self.pushed[slot].left {
            _ if parent.pushing() > self.seq => 0,
            Some(left) => left,
            None => parent.quota(self.seq, self.carrying),
        }
    }

    /// Scores each parent on the pushes that it owed, once the generation is complete.
    pub fn judge(&self, parents: &mut Parents) {
        for (slot, parent) in parents.iter_mut() {
            let quota = parent.quota(self.seq, self.carrying);
            if quota > 0 {
                parent.judge(f32::from(self.pushed[slot].innovative) / f32::from(quota));
            }
        }
    }
}
