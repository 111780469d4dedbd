//! What keeps a listener out of a holder's dealings with an origin, once the ticket has been sent.
//! See journal 646.
//!
//! A listener can have a request sent on from an address of its own, as a NAT would. But it cannot
//! change that request, or read the reply, or make one up.

use crate::connection::{TAG_LEN, aead};
use crate::wire::{Ciphertext, Message, SealedReply, TrackerMessage};
use crate::{SigningKey, StreamKey};

/// The secret that one holder shares with the origins, or with one separate tracker.
#[derive(Clone, Copy)]
pub(crate) struct HolderKey([u8; 32]);

impl HolderKey {
    /// Each side has one `secret`, and the `other`'s public key. `None` if that is no key at all.
    pub(super) fn agree(secret: &SigningKey, other: &StreamKey, holder: &[u8; 32]) -> Option<Self> {
        Self::agree_with_ticket_key(secret, other, holder).map(|(key, _)| key)
    }

    /// The same, with the key that the holder's ticket is sealed with. One agreement serves both.
    pub(super) fn agree_with_ticket_key(
        secret: &SigningKey,
        other: &StreamKey,
        holder: &[u8; 32],
    ) -> Option<(Self, [u8; 32])> {
        let material = [secret.agree(other)?, *holder];
        let derive = |context| blake3::derive_key(context, material.as_flattened());
        Some((Self(derive("swarmcast holder key")), derive("swarmcast sealed ticket")))
    }

    /// Each `purpose` has a first byte of its own, so that no hash serves another.
    fn hash<const N: usize>(&self, purpose: u8, bytes: &[u8]) -> [u8; N] {
        let hash = blake3::Hasher::new_keyed(&self.0).update(&[purpose]).update(bytes).finalize();
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// How a pass names its holder's home `network`, so that those who are shown it learn nothing.
    pub(super) fn home_tag(&self, network: u64) -> [u8; 4] {
        self.hash(3, &network.to_be_bytes())
    }

    pub fn add_mac(&self, request: &mut Message) {
        let mac: [u8; 8] = self.hash(0, request);
        request.bytes(&TrackerMessage::MAC_HEADER).bytes(&mac);
    }

    pub(super) fn has_made(&self, request: &[u8]) -> bool {
        // Whole words compare in constant time.
        TrackerMessage::split_mac(request).is_some_and(|(covered, mac)| {
            u64::from_ne_bytes(self.hash(0, covered)) == u64::from_ne_bytes(mac)
        })
    }

    /// The nonce is a hash of the reply, since two origins and their restarts share no counter.
    pub fn seal(&self, reply: &TrackerMessage) -> TrackerMessage {
        let mut bytes = reply.write().to_vec();
        let nonce = self.hash(1, &bytes);
        let tag = aead::seal(&self.hash(2, &[]), nonce, &[], &mut bytes);
        bytes.extend(tag);
        TrackerMessage::SealedReply(Box::new(SealedReply {
            next_request_after: reply.next_request_after().unwrap_or_default(),
            is_last: reply.is_last_reply(),
            nonce,
            message: Ciphertext(bytes),
        }))
    }

    pub(super) fn open(&self, sealed: &SealedReply) -> Option<TrackerMessage> {
        let (bytes, &tag) = sealed.message.0.split_last_chunk::<TAG_LEN>()?;
        let mut bytes = bytes.to_vec();
        aead::open(&self.hash(2, &[]), sealed.nonce, &[], &mut bytes, tag).then_some(())?;
        TrackerMessage::parse(&bytes)
    }
}
