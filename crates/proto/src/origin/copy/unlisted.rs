//! The generations that have been given to our log, and that the disk's last inventory may not show yet.
//!
//! They count as held, so that none is fetched while it is being written. Later only the disk's word counts,
//! since a full disk deletes its newest segments.

use super::holdings::{Holdings, Label};

#[derive(Default)]
pub(super) struct Unlisted {
    pub held: Holdings,
    /// Those that have become durable since the disk was last asked for its inventory.
    durable: Holdings,
    /// Those that the inventory which is under way will show, if they are still there.
    listing: Holdings,
}

impl Unlisted {
    pub fn on_durable(&mut self, label: &Label) {
        self.durable.insert(label);
    }

    pub fn on_inventory_asked(&mut self) {
        self.listing = std::mem::take(&mut self.durable);
    }

    /// Adds them to what the disk has `listed`.
    pub fn on_inventory(&mut self, listed: &mut Holdings) {
        self.held.subtract(&std::mem::take(&mut self.listing));
        listed.merge(&self.held);
    }
}
