//! Gathers viewers' requests for the time, so that many share one signature.

use std::net::SocketAddr;

use crate::wire::SignedTime;
use crate::{Instant, TimeDelta};

/// How long a request waits for others to share its signature.
const BATCH_TIME: TimeDelta = TimeDelta::millis(3);

pub(super) struct TimeRequests {
    askers: Vec<(SocketAddr, u64)>,
    due: Instant,
}

impl TimeRequests {
    pub fn new() -> Self {
        Self { askers: Vec::new(), due: Instant::NEVER }
    }

    pub fn ask(&mut self, now: Instant, from: SocketAddr, nonce: u64) {
        self.askers.push((from, nonce));
        let full = self.askers.len() >= SignedTime::MAX_NONCES;
        self.due = self.due.min(if full { now } else { now + BATCH_TIME });
    }

    /// When [`Self::poll`] must be called.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// Those who are due one reply, and their nonces.
    pub fn poll(&mut self, now: Instant) -> Option<(Vec<SocketAddr>, Vec<u64>)> {
        if now < self.due {
            return None;
        }
        let batch = self.askers.drain(..self.askers.len().min(SignedTime::MAX_NONCES)).unzip();
        if self.askers.is_empty() {
            self.due = Instant::NEVER;
        }
        Some(batch)
    }
}
