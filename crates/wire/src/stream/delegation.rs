//! The origin's word that a separate tracker may open tickets and sign passes, for a while.

use crate::format::{Bits, Message, wire_struct};
use crate::stream::keys::{Signature, SigningKey, StreamKey, signed_bytes};

wire_struct! {
    /// Lets a tracker's key stand in for the stream's, in its dealings with holders of tickets.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Delegation {
        /// The tracker's Ed25519 public key.
        pub key: [u8; 32],
        /// No ticket is to be sealed to that key from then on, in Unix seconds by the origin's clock.
        pub expires_s: u64 as Bits<40>,
        /// The origin's signature over all of the above.
        pub signature: Signature,
    }
}

impl Delegation {
    /// The passes that its key has signed are refused from this many seconds after it expires.
    pub const PASS_LIFE_S: u64 = 3_600;

    /// Signs one with the `stream`'s key.
    pub fn sign(key: [u8; 32], expires_s: u64, stream: &SigningKey) -> Self {
        let blank = Self { key, expires_s, signature: [0; 64] };
        Self { signature: stream.sign(&blank.signed_bytes(&stream.stream())), ..blank }
    }

    /// Whether the owner of `stream` signed it.
    pub fn is_signed_by(&self, stream: &StreamKey) -> bool {
        stream.verify(&self.signed_bytes(stream), &self.signature)
    }

    fn signed_bytes(&self, stream: &StreamKey) -> Message {
        signed_bytes(b"swarmcast delegation", stream, self)
    }
}
