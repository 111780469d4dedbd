//! The origin's signing key, and the public key that names its stream.

use std::fmt;

use ed25519_dalek::Signer;

use crate::fidelity::Fidelity;
use crate::format::{Field, Message};

/// The origin's public key, which is also the stream's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamKey(pub [u8; 32]);

impl StreamKey {
    /// Whether its owner signed `message`.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        if let Some(stand_in) = Fidelity::current().signatures {
            return stand_in.verify(&self.0, message, signature);
        }
        ed25519_dalek::VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(message, &signature.into()).is_ok())
    }
}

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

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        let stand_in = Fidelity::current().signatures;
        let signature = stand_in.and_then(|it| it.sign(&self.stream().0, message));
        signature.unwrap_or_else(|| self.0.sign(message).to_bytes())
    }

    /// The secret that it shares with the owner of `other`, by X25519. `None` if that is no key.
    pub fn agree(&self, other: &StreamKey) -> Option<[u8; 32]> {
        let other = ed25519_dalek::VerifyingKey::from_bytes(&other.0).ok()?;
        Some(other.to_montgomery().mul_clamped(self.0.to_scalar_bytes()).to_bytes())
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

/// What the origin signs of a struct whose last field is the signature. The `context` keeps a
/// signature on one kind of struct from passing for another.
pub(crate) fn signed_bytes<'a>(
    context: &[u8],
    stream: &StreamKey,
    signed: &impl Field<'a>,
) -> Message {
    let mut to = Message::default();
    signed.write(to.bytes(context).bytes(&stream.0));
    to.truncate(to.len() - size_of::<Signature>());
    to
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_of_small_order_which_would_sign_anything_signs_nothing() {
        let (mut identity, mut signature) = ([0; 32], [0; 64]);
        (identity[0], signature[0]) = (1, 1);
        assert!(!StreamKey(identity).verify(b"anything", &signature));
    }
}
