//! The parts of the real world that a simulator may stand in for.

use std::{fmt, ptr};

use crate::{Signature, SigningKey, StreamKey};

/// A signature scheme.
pub trait Signatures: Sync + fmt::Debug {
    /// Signs `message`.
    fn sign(&self, key: &SigningKey, message: &[u8]) -> Signature;
    /// Whether the owner of `stream` signed `message`.
    fn verify(&self, stream: &StreamKey, message: &[u8], signature: &Signature) -> bool;
}

#[derive(Debug)]
struct Ed25519;

static ED25519: Ed25519 = Ed25519;

impl Signatures for Ed25519 {
    fn sign(&self, key: &SigningKey, message: &[u8]) -> Signature {
        key.sign(message)
    }

    fn verify(&self, stream: &StreamKey, message: &[u8], signature: &Signature) -> bool {
        stream.verify(message, signature)
    }
}

/// How much of the costly work is really done. Anything but [`Self::REAL`] is for simulators.
#[derive(Clone, Copy, Debug)]
pub struct Fidelity {
    /// Signs and checks manifests, time and tickets.
    pub signatures: &'static dyn Signatures,
    /// Only this many leading bytes of each block are coded, hashed, carried and played.
    pub block_limit: usize,
}

impl Fidelity {
    /// Real signatures and whole payloads.
    pub const REAL: Self = Self { signatures: &ED25519, block_limit: usize::MAX };
}

impl Default for Fidelity {
    fn default() -> Self {
        Self::REAL
    }
}

impl PartialEq for Fidelity {
    fn eq(&self, other: &Self) -> bool {
        ptr::addr_eq(self.signatures, other.signatures) && self.block_limit == other.block_limit
    }
}
