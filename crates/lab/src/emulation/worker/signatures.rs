//! Real Ed25519, checked once for all the viewers of a process. The same bytes get the same verdict.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use swarmcast_proto::simulation::{Fidelity, Signatures};
use swarmcast_proto::{Signature, StreamKey};

/// Minutes of generations.
const MOST_KEPT: usize = 4_096;

/// What a signature was found to be good for.
struct Signed {
    key: [u8; 32],
    message: Vec<u8>,
}

thread_local! {
    static GOOD: RefCell<FxHashMap<Signature, Signed>> = RefCell::default();
}

/// Until the result is dropped, this thread checks no good signature twice.
pub fn remember() -> impl Drop {
    Fidelity { signatures: Some(&Remembered), ..Fidelity::REAL }.enter()
}

#[derive(Debug)]
struct Remembered;

impl Signatures for Remembered {
    fn sign(&self, _: &[u8; 32], _: &[u8]) -> Option<Signature> {
        None
    }

    fn verify(&self, key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
        GOOD.with_borrow_mut(|good| {
            if good.get(signature).is_some_and(|it| it.key == *key && it.message == message) {
                return true;
            }
            let _real = Fidelity::REAL.enter();
            let is_good = StreamKey(*key).verify(message, signature);
            if good.len() == MOST_KEPT {
                good.clear();
            }
            good.extend(
                is_good.then(|| (*signature, Signed { key: *key, message: message.into() })),
            );
            is_good
        })
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::SigningKey;

    #[test]
    fn a_remembered_signature_vouches_for_no_other_message_or_key() {
        let [key, other] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let _remembering = super::remember();
        let signature = key.sign(b"goal");
        for _ in 0..2 {
            assert!(key.stream().verify(b"goal", &signature));
            assert!(!key.stream().verify(b"miss", &signature));
            assert!(!other.stream().verify(b"goal", &signature));
        }
    }
}
