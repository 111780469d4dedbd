//! Stand-ins for signatures and payloads, for the targets that run whole roles.

use swarmcast_proto::Signature;
use swarmcast_proto::simulation::{Fidelity, Signatures};

pub const QUICK: Fidelity = Fidelity { signatures: Some(&KeyedHash), block_limit: 8 };
/// For a target that needs whole payloads.
pub const QUICK_SIGNATURES: Fidelity = Fidelity { signatures: QUICK.signatures, ..Fidelity::REAL };

/// Far quicker than Ed25519, and as hard for a fuzzer to forge.
#[derive(Debug)]
struct KeyedHash;

impl Signatures for KeyedHash {
    fn sign(&self, key: &[u8; 32], message: &[u8]) -> Option<Signature> {
        let mut signature = [0; 64];
        blake3::Hasher::new_keyed(key).update(message).finalize_xof().fill(&mut signature);
        Some(signature)
    }

    fn verify(&self, key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
        // The fuzzer watches comparisons, and would copy the right signature out of a plain one.
        self.sign(key, message).map(|it| blake3::hash(&it)) == Some(blake3::hash(signature))
    }
}
