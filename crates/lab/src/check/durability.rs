//! The origin's disk has synced a generation before any of it is sent.

use std::collections::HashMap;

use swarmcast_proto::GenerationId;

/// A generation as the wire names it: its epoch's tag and the low bits of its place.
type WireName = (u8, u16);

/// Follows the origin's disk and its link.
#[derive(Clone, Debug, Default)]
pub struct Durability {
    unsynced: Vec<GenerationId>,
    /// Whether the latest generation of each name may be sent.
    sendable: HashMap<WireName, bool>,
}

impl Durability {
    /// The origin handed `id` to its disk.
    pub fn issued(&mut self, id: GenerationId) {
        self.unsynced.push(id);
        self.sendable.insert(wire_name(id), false);
    }

    /// The disk synced everything up to `id`.
    pub fn synced(&mut self, id: GenerationId) {
        let count = self.unsynced.iter().position(|&held| held == id).map_or(0, |last| last + 1);
        self.sendable.extend(self.unsynced.drain(..count).map(|id| (wire_name(id), true)));
    }

    /// The origin died. Returns the generations that were lost with it.
    pub fn crashed(&mut self) -> Vec<GenerationId> {
        std::mem::take(&mut self.unsynced)
    }

    /// Whether sending this generation keeps the promise. Each is held against it only once.
    pub fn admits(&mut self, tag: u8, seq: u16) -> bool {
        self.sendable.insert((tag, seq), true) == Some(true)
    }
}

fn wire_name(id: GenerationId) -> WireName {
    (id.epoch.tag(), id.seq as u16)
}
