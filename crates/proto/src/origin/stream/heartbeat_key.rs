//! Showing that a heartbeat is the other origin's, and has not been altered. See journal 352.
//!
//! An origin of 0.3 makes and checks only `mac`, which covers the fixed part. So `full_mac` covers
//! the rest, and a mark in the fixed part says that there is one, or it could simply be taken off.

use crate::SigningKey;
use crate::wire::format::Field;
use crate::wire::{Heartbeat, Message};

/// A stamp that promises a `full_mac`. One in 256 of those of 0.3 does too, and counts as lost.
pub(super) fn marked(stamp: u64) -> u64 {
    stamp & !0xff
}

pub(super) struct HeartbeatKey([u8; 32]);

impl HeartbeatKey {
    pub fn new(key: &SigningKey) -> Self {
        Self(blake3::derive_key("swarmcast heartbeats", &key.sign(b"heartbeats")))
    }

    /// Fills in both MACs.
    pub fn sign(&self, heartbeat: Heartbeat) -> Heartbeat {
        let (blank, mut bytes) =
            (Heartbeat { mac: [0; 16], full_mac: None, ..heartbeat }, Message::default());
        blank.write(&mut bytes);
        let mac = self.mac(&bytes);
        // Without this, `mac` would also be the `full_mac` of a heartbeat that had lost its extensions.
        bytes.field(&mac);
        blank.write_extensions(&mut bytes);
        Heartbeat { mac, full_mac: Some(self.mac(&bytes)), ..heartbeat }
    }

    pub fn is_genuine(&self, heartbeat: &Heartbeat) -> bool {
        let signed = self.sign(*heartbeat);
        let has_own_extensions = match heartbeat.full_mac.zip(signed.full_mac) {
            Some((claimed, right)) => is_same(claimed, right),
            None => {
                heartbeat.stamp != marked(heartbeat.stamp)
                    && !(heartbeat.is_unwatched
                        || heartbeat.feeds_no_swarm
                        || heartbeat.is_deserted)
                    && heartbeat.keyframe.is_none()
                    && heartbeat.sizes.is_none()
                    && heartbeat.places_on_edge == 0
            }
        };
        is_same(heartbeat.mac, signed.mac) && has_own_extensions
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
    fn the_first_mac_does_not_pass_for_the_second_once_every_extension_is_taken_off() {
        let key = HeartbeatKey::new(&crate::fixtures::key());
        let sent = key.sign(Heartbeat { durable_frames: 9, has_input: true, ..Default::default() });
        assert!(key.is_genuine(&sent));
        let full_mac = Some(sent.mac);
        assert!(!key.is_genuine(&Heartbeat { mac: sent.mac, full_mac, ..Default::default() }));
    }
}
