//! The origin's disk has synced a generation before any of it is sent.

use std::collections::HashMap;

use swarmcast_proto::{Epoch, GenerationId};

/// A generation as the wire names it: its term's tag and the low bits of its place.
type WireName = (u8, u16);

/// Follows the origin's disk and its link.
#[derive(Clone, Debug, Default)]
pub struct Durability {
    /// Each with its term.
    unsynced: Vec<(GenerationId, Epoch)>,
    /// Whether the latest generation of each name may be sent.
    sendable: HashMap<WireName, bool>,
    /// The term of the latest generation in each epoch.
    latest: HashMap<Epoch, Epoch>,
    /// Where each later term took over in this log, and the term before it. Packets of what is older bear its tag too.
    changes: Vec<(WireName, u8)>,
}

impl Durability {
    /// The origin handed generation `id` of this `term` to its disk.
    pub fn issued(&mut self, id: GenerationId, term: Epoch) {
        if let Some(before) = self.latest.insert(id.epoch, term).filter(|&it| it != term) {
            self.changes.push((wire_name((id, term)), before.tag()));
        }
        self.unsynced.push((id, term));
        self.sendable.insert(wire_name((id, term)), false);
    }

    /// The disk synced everything up to `id`.
    pub fn synced(&mut self, id: GenerationId) {
        let count = self.unsynced.iter().position(|held| held.0 == id).map_or(0, |last| last + 1);
        self.sendable.extend(self.unsynced.drain(..count).map(|it| (wire_name(it), true)));
    }

    /// The origin died. Returns the generations that were lost with it, each with its term.
    pub fn crashed(&mut self) -> Vec<(GenerationId, Epoch)> {
        self.latest.clear();
        self.changes.clear();
        std::mem::take(&mut self.unsynced)
    }

    /// Whether sending this generation keeps the promise. Each is held against it only once.
    pub fn admits(&mut self, mut tag: u8, seq: u16) -> bool {
        for &((later, first), before) in self.changes.iter().rev() {
            let is_older = (seq.wrapping_sub(first) as i16) < 0;
            if later == tag && is_older && !self.sendable.contains_key(&(tag, seq)) {
                tag = before;
            }
        }
        self.sendable.insert((tag, seq), true) == Some(true)
    }
}

fn wire_name((id, term): (GenerationId, Epoch)) -> WireName {
    (term.tag(), id.seq as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_term_being_durable_does_not_excuse_another_in_the_same_place() {
        let (epoch, term) =
            (Epoch { nonce: 1, ..Epoch::default() }, Epoch { nonce: 2, ..Epoch::default() });
        let (mut durability, id) = (Durability::default(), |seq| GenerationId { epoch, seq });
        (0..2).for_each(|seq| durability.issued(id(seq), epoch));
        durability.synced(id(1));
        durability.issued(id(1), term);
        assert!(durability.admits(term.tag(), 0) && durability.admits(epoch.tag(), 1));
        assert!(!durability.admits(term.tag(), 1));
    }
}
