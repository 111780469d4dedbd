//! Signing the time for viewers, so that they never need a wall clock.

use std::net::SocketAddr;

use crate::wire::{Postcard, SignedTime};
use crate::{Epoch, Fidelity, Instant, SigningKey, Span};

/// How long a request waits for others to share its signature.
const BATCH_TIME: Span = Span::millis(3);

pub(super) struct Timekeeper {
    askers: Vec<(SocketAddr, u64)>,
    due: Instant,
}

impl Timekeeper {
    pub fn new() -> Self {
        Self { askers: Vec::new(), due: Instant::NEVER }
    }

    pub fn ask(&mut self, now: Instant, from: SocketAddr, nonce: u64) {
        self.askers.push((from, nonce));
        let full = self.askers.len() == SignedTime::MAX_NONCES;
        self.due = self.due.min(if full { now } else { now + BATCH_TIME });
    }

    /// When [`Self::answer`] must be called.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// The one reply, and everyone who is to get it.
    pub fn answer(
        &mut self,
        epoch: Epoch,
        time: Span,
        key: &SigningKey,
        fidelity: Fidelity,
    ) -> (Postcard, Vec<SocketAddr>) {
        self.due = Instant::NEVER;
        let (askers, nonces) = self.askers.drain(..).unzip();
        let mut signed = SignedTime { epoch, time, nonces, signature: [0; 64] };
        signed.signature = fidelity.signatures.sign(key, &signed.signed_bytes(&key.stream()));
        (Postcard::Time(signed), askers)
    }
}
