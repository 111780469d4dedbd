//! The origin's signing key, and the parts of the real world that a simulator may stand in for.

use std::fmt;

use ed25519_dalek::Signer;

/// The origin's public key, which is also the stream's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamKey(pub [u8; 32]);

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// The origin's secret key.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    /// The key that these secret bytes define.
    pub fn from_bytes(secret: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(secret))
    }

    /// The public half.
    pub fn stream(&self) -> StreamKey {
        StreamKey(self.0.verifying_key().to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SigningKey(..)")
    }
}

/// A signature scheme.
pub trait Signatures: Sync + fmt::Debug {
    /// Signs `message`.
    fn sign(&self, key: &SigningKey, message: &[u8]) -> Signature;
    /// Whether the owner of `stream` signed `message`.
    fn verify(&self, stream: &StreamKey, message: &[u8], signature: &Signature) -> bool;
}

#[derive(Debug)]
struct Ed25519;

impl Signatures for Ed25519 {
    fn sign(&self, key: &SigningKey, message: &[u8]) -> Signature {
        key.0.sign(message).to_bytes()
    }

    fn verify(&self, stream: &StreamKey, message: &[u8], signature: &Signature) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&stream.0)
            .is_ok_and(|key| key.verify_strict(message, &signature.into()).is_ok())
    }
}

/// How much of the costly work is really done. Anything but [`Self::REAL`] is for simulators.
#[derive(Clone, Copy, Debug)]
pub struct Fidelity {
    /// Signs and checks manifests and time.
    pub signatures: &'static dyn Signatures,
    /// Only this many leading bytes of each block are coded, hashed, carried and played.
    pub block_limit: usize,
}

impl Fidelity {
    /// Real signatures and whole payloads.
    pub const REAL: Self = Self { signatures: &Ed25519, block_limit: usize::MAX };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_of_small_order_which_would_sign_anything_signs_nothing() {
        let (mut identity, mut signature) = ([0; 32], [0; 64]);
        (identity[0], signature[0]) = (1, 1);
        assert!(!Ed25519.verify(&StreamKey(identity), b"anything", &signature));
    }
}
