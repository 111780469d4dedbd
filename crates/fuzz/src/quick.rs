//! Stand-ins for signatures and payloads, for the targets that run whole roles.

use swarmcast_proto::simulation::{Fidelity, Signatures};
use swarmcast_proto::{Params, Signature, SigningKey, StreamKey};

pub static QUICK_PARAMS: Params =
    Params::DEFAULT.with_fidelity(Fidelity { signatures: &KeyedHash, block_limit: 8 });

/// Far quicker than Ed25519, and as hard for a fuzzer to forge.
#[derive(Debug)]
struct KeyedHash;

fn keyed_hash(stream: &StreamKey, message: &[u8]) -> Signature {
    let mut signature = [0; 64];
    blake3::Hasher::new_keyed(&stream.0).update(message).finalize_xof().fill(&mut signature);
    signature
}

impl Signatures for KeyedHash {
    fn sign(&self, key: &SigningKey, message: &[u8]) -> Signature {
        keyed_hash(&key.stream(), message)
    }

    fn verify(&self, stream: &StreamKey, message: &[u8], signature: &Signature) -> bool {
        // The fuzzer watches comparisons, and would copy the right signature out of a plain one.
        blake3::hash(&keyed_hash(stream, message)) == blake3::hash(signature)
    }
}
