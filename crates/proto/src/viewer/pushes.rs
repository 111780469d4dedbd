//! What each supplier has pushed of one generation, and what it can still be expected to.

use super::supplier::Supplier;
use super::suppliers::{MAX_SUPPLIERS, Mask, Suppliers};
use crate::Lanes;
use crate::wire::Label;

#[derive(Clone, Copy, Default)]
struct Pushed {
    useful: u8,
    /// How many it last said would follow.
    left: Option<u8>,
}

pub(super) struct Pushes {
    seq: u32,
    /// The lanes that carry a packet of it, once its length is known.
    pub carrying: Lanes,
    pushed: [Pushed; MAX_SUPPLIERS],
}

impl Pushes {
    pub fn new(seq: u32) -> Self {
        Self { seq, carrying: Lanes::NONE, pushed: Default::default() }
    }

    #[inline]
    pub fn note(&mut self, slot: usize, label: &Label, useful: bool) {
        let pushed = &mut self.pushed[slot];
        pushed.useful = pushed.useful.saturating_add(useful.into());
        pushed.left = Some(pushed.left.map_or(label.left, |left| left.min(label.left)));
    }

    pub fn forget(&mut self, slot: usize) {
        self.pushed[slot] = Pushed::default();
    }

    /// The suppliers that have pushed something of use, and so hold a part.
    pub fn senders(&self) -> Mask {
        self.pushed.iter().rev().fold(0, |mask, it| mask << 1 | Mask::from(it.useful > 0))
    }

    /// What is still to come from a supplier. It pushes the oldest generation first, so once it has
    /// gone on to a later one, the rest of this one was lost or is stuck.
    #[inline]
    pub fn coming(&self, slot: usize, supplier: &Supplier) -> u8 {
        match self.pushed[slot].left {
            _ if supplier.pushing > self.seq => 0,
            Some(left) => left,
            None => supplier.quota(self.seq, self.carrying),
        }
    }

    /// Scores each supplier on the pushes that it owed, once the generation is complete.
    pub fn judge(&self, suppliers: &mut Suppliers) {
        for (slot, supplier) in suppliers.iter_mut() {
            let quota = supplier.quota(self.seq, self.carrying);
            if quota > 0 {
                supplier.judge(f32::from(self.pushed[slot].useful) / f32::from(quota));
            }
        }
    }
}
