//! Rank feedback: how many innovative packets of one generation each parent could give.
//!
//! Every coded packet carries its sender's rank, and a viewer that is stuck asks for the ranks of
//! the rest. Parents receive different packets, so all that one holds is taken to be innovative,
//! less what it has already given us, until it sends a packet that is not.

use crate::viewer::parents::{ParentId, PerParent};

#[derive(Clone, Copy, Default)]
struct ParentRank {
    rank: u8,
    /// How much of that we know ourselves to hold.
    shared: u8,
}

#[derive(Default)]
pub(super) struct ParentRanks(PerParent<ParentRank>);

impl ParentRanks {
    #[inline]
    pub fn on_rank(&mut self, id: ParentId, rank: u8) {
        self.0[id].rank = self.0[id].rank.max(rank);
    }

    /// Notes a packet that was coded from `rank` rows.
    #[inline]
    pub fn on_packet(&mut self, id: ParentId, rank: u8, innovative: bool) {
        self.on_rank(id, rank);
        let it = &mut self.0[id];
        it.shared = if innovative { it.shared.saturating_add(1) } else { it.shared.max(it.rank) };
    }

    pub fn innovative(&self, id: ParentId) -> u8 {
        self.0[id].rank.saturating_sub(self.0[id].shared)
    }

    pub fn forget(&mut self, id: ParentId) {
        self.0[id] = ParentRank::default();
    }
}
