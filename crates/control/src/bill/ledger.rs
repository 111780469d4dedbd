//! What one process knows of a match's bill, and which part of that is its own.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_node::fresh_seed;

use super::parts::{PartId, Parts, Receipt};
use super::summary::Summary;
use super::{Bill, Prices};

/// Clones share it.
#[derive(Clone, Default)]
pub struct Ledger {
    parts: Arc<Mutex<Parts>>,
    id: PartId,
    /// `None` if the server is not one of a pair.
    side: Option<usize>,
    /// The folder's receipt at the start. It names parts that an old or damaged bill has lost.
    pub(super) earlier: Arc<Receipt>,
}

impl Ledger {
    /// For a new process.
    pub fn new(parts: Parts, side: Option<usize>) -> io::Result<Self> {
        let random = u64::from_le_bytes(*fresh_seed()?.first_chunk().expect("it has 32 bytes"));
        Ok(Self {
            id: parts.draw_id(side.unwrap_or(0), random),
            parts: Arc::new(parts.into()),
            side,
            earlier: Arc::default(),
        })
    }

    pub fn parts(&self) -> Parts {
        self.parts.lock().clone()
    }

    /// A copy with only this process's part.
    pub fn news(&self) -> Parts {
        self.parts.lock().only(self.id)
    }

    /// What is in that part.
    pub fn counted(&self) -> Summary {
        self.parts.lock().get(self.id)
    }

    pub fn set_counted(&self, summary: Summary) {
        self.parts.lock().set(self.id, summary);
    }

    /// The [total](Self::total), with `counted` for this process.
    pub fn total_with(&self, counted: Summary) -> Summary {
        let mut parts = self.parts();
        parts.set(self.id, counted);
        parts.total()
    }

    /// What all servers are known to have counted.
    pub fn total(&self) -> Summary {
        self.parts.lock().total()
    }

    pub fn learn(&self, other: &Parts) {
        let mut parts = self.parts.lock();
        let counted = parts.get(self.id);
        parts.merge(other, Summary::newer);
        parts.set(self.id, counted);
    }

    pub(super) fn learn_from(&self, bill: &Bill) {
        let mut parts = self.parts();
        bill.add_to(&mut parts, self.side);
        self.learn(&parts);
    }

    pub(super) fn receipt(&self) -> Receipt {
        self.parts.lock().receipt(self.id, &self.earlier)
    }

    pub(super) fn bill(&self, prices: Prices) -> Bill {
        Bill::of(self.parts(), self.side, prices)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survivors_totals_have_what_the_lost_origin_served() {
        let [first, standby] = [0, 1].map(|it| Ledger::new(Parts::default(), Some(it)).unwrap());
        let mut counted = Summary::default();
        counted.played_bytes = 4;
        first.set_counted(counted);
        standby.learn(&first.news());
        counted.played_bytes = 1;
        assert_eq!(standby.total_with(counted).played_bytes, 5);
    }
}
