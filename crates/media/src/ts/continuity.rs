//! Notices whole packets that were lost on the way, as they can be over UDP.

use std::collections::BTreeMap;

use super::packet::{NULL_PID, Packet};

/// The last continuity counter of each PID.
#[derive(Default)]
pub(super) struct Continuity(BTreeMap<u16, u8>);

impl Continuity {
    /// Takes each packet in turn. One loss is told once, though it may have hit several streams.
    pub fn follows_a_loss(&mut self, packet: Packet<'_>) -> bool {
        let counter = packet.0[3] & 15;
        let last = self.0.insert(packet.pid(), counter);
        // A packet may be sent twice, and one with no payload does not count.
        let has_skipped = last.is_some_and(|last| counter.wrapping_sub(last) & 15 > 1);
        let is_lost = has_skipped && packet.pid() != NULL_PID && !packet.is_discontinuity();
        if is_lost {
            self.forget();
        }
        is_lost
    }

    /// What is missing up to here has been counted.
    pub fn forget(&mut self) {
        self.0.clear();
    }
}
