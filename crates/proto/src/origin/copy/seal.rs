//! Encrypts the copy's packets, under keys that follow from the stream's secret key.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::SigningKey;
use crate::connection::{TAG_LEN, aead};
use crate::wire::{Ciphertext, CopyPacket};

/// Each run of a copier has a random name, and a key that follows from it, so no nonce is used twice.
pub(super) struct Seal {
    master: [u8; 32],
    counter: u64,
}

impl Seal {
    /// A signature is deterministic and secret, so both origins derive the same.
    pub fn new(key: &SigningKey) -> Self {
        Self { master: blake3::derive_key("swarmcast copies", &key.sign(b"copies")), counter: 0 }
    }

    pub fn close(&mut self, sender: u64, content: &impl Serialize) -> CopyPacket {
        self.counter += 1;
        let mut body = postcard::to_allocvec(content).expect("every length is known");
        let tag = aead::seal(&self.key_of(sender), nonce_of(self.counter), &[], &mut body);
        body.extend(tag);
        CopyPacket { sender, counter: self.counter, sealed: Ciphertext(body) }
    }

    /// `None` unless a holder of the stream's key made it.
    pub fn open<T: DeserializeOwned>(&self, packet: CopyPacket) -> Option<T> {
        let CopyPacket { sender, counter, sealed: Ciphertext(mut sealed) } = packet;
        let (body, tag) = sealed.split_last_chunk_mut::<TAG_LEN>()?;
        aead::open(&self.key_of(sender), nonce_of(counter), &[], body, *tag).then_some(())?;
        postcard::from_bytes(body).ok()
    }

    fn key_of(&self, sender: u64) -> [u8; 32] {
        blake3::keyed_hash(&self.master, &sender.to_be_bytes()).into()
    }
}

fn nonce_of(counter: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    nonce
}
