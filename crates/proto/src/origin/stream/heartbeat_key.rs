//! Showing that a heartbeat is the other origin's, and has not been altered. See journal 352.

use crate::SigningKey;
use crate::wire::format::Field;
use crate::wire::{Heartbeat, Message};

pub(super) struct HeartbeatKey([u8; 32]);

impl HeartbeatKey {
    pub fn new(key: &SigningKey) -> Self {
        Self(blake3::derive_key("swarmcast heartbeats", &key.sign(b"heartbeats")))
    }

    /// Fills in the MAC.
    pub fn sign(&self, heartbeat: Heartbeat) -> Heartbeat {
        let blank = Heartbeat { mac: [0; 16], ..heartbeat };
        let mut bytes = Message::default();
        blank.write(&mut bytes);
        blank.write_extensions(&mut bytes);
        Heartbeat { mac: self.mac(&bytes), ..heartbeat }
    }

    pub fn is_genuine(&self, heartbeat: &Heartbeat) -> bool {
        is_same(heartbeat.mac, self.sign(*heartbeat).mac)
    }

    fn mac(&self, bytes: &[u8]) -> [u8; 16] {
        *blake3::keyed_hash(&self.0, bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

/// Compares in constant time, as hashes do.
fn is_same(claimed: [u8; 16], right: [u8; 16]) -> bool {
    blake3::hash(&claimed) == blake3::hash(&right)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_is_not_genuine_once_its_extensions_are_taken_off() {
        let key = HeartbeatKey::new(&crate::fixtures::key());
        let sent = key.sign(Heartbeat { durable_frames: 9, has_input: true, ..Default::default() });
        assert!(key.is_genuine(&sent));
        assert!(!key.is_genuine(&Heartbeat { mac: sent.mac, ..Default::default() }));
    }
}
