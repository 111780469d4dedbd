//! Signs the list of trackers, and deals its entries out to manifests. See journal 1150.

use crate::wire::{ListEntry, ListVersion, ListedTracker, TrackerList};
use crate::{Epoch, GenerationId, SigningKey};

/// One manifest in this many carries an entry.
const ENTRY_INTERVAL: u32 = 5;

pub(super) struct ListSigner {
    key: SigningKey,
    /// As they were given. The list may have no room for all.
    trackers: Vec<ListedTracker>,
    list: Option<TrackerList>,
}

impl ListSigner {
    pub fn new(key: SigningKey) -> Self {
        Self { key, trackers: Vec::new(), list: None }
    }

    pub fn list(&self) -> Option<&TrackerList> {
        self.list.as_ref()
    }

    pub fn set(&mut self, epoch: Epoch, trackers: &[ListedTracker]) {
        if self.trackers != trackers {
            self.trackers = trackers.to_vec();
            self.sign(epoch);
        }
    }

    /// Viewers may hold the other origin's list, which only one of a later epoch can replace.
    pub fn on_new_epoch(&mut self, epoch: Epoch) {
        if self.list.is_some() {
            self.sign(epoch);
        }
    }

    fn sign(&mut self, epoch: Epoch) {
        let serial = self.list.as_ref().map_or(1, |it| it.version.serial + 1);
        let version = ListVersion { epoch: epoch.run(), serial };
        self.list = Some(TrackerList::sign(version, &self.trackers, &self.key));
    }

    /// The entry that the manifest of generation `id` is to carry, if any.
    pub fn entry_for(&self, id: GenerationId) -> Option<ListEntry> {
        let list = self.list.as_ref().filter(|_| id.seq % ENTRY_INTERVAL == 1)?;
        list.entry((id.seq / ENTRY_INTERVAL) as usize)
    }
}
