//! Signing the time for viewers, so that they never need a wall clock.

use std::net::SocketAddr;

use super::signer::Signer;
use crate::wire::{SignedTime, TrackerMessage};
use crate::{Instant, OriginConfig, TimeDelta};

/// How long a request waits for others to share its signature.
const BATCH_TIME: TimeDelta = TimeDelta::millis(3);

pub(super) struct TimeServer {
    askers: Vec<(SocketAddr, u64)>,
    due: Instant,
    /// See [`SignedTime::is_outbid`].
    pub is_outbid: bool,
    /// The share by which the stream does or may exceed its price. Separate trackers learn it from us.
    pub reserve: f64,
}

impl TimeServer {
    pub fn new() -> Self {
        Self { askers: Vec::new(), due: Instant::NEVER, is_outbid: false, reserve: 0.0 }
    }

    pub fn ask(&mut self, now: Instant, from: SocketAddr, nonce: u64) {
        self.askers.push((from, nonce));
        let full = self.askers.len() >= SignedTime::MAX_NONCES;
        self.due = self.due.min(if full { now } else { now + BATCH_TIME });
    }

    /// When [`Self::answer`] must be called.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// The one reply, and everyone who is to get it.
    pub fn answer(
        &mut self,
        now: Instant,
        unix_s: u64,
        signer: &Signer,
        config: &OriginConfig,
    ) -> (TrackerMessage, Vec<SocketAddr>) {
        let OriginConfig { ref key, max_delay, params, .. } = *config;
        let (askers, nonces) =
            self.askers.drain(..self.askers.len().min(SignedTime::MAX_NONCES)).unzip();
        if self.askers.is_empty() {
            self.due = Instant::NEVER;
        }
        let mut signed = SignedTime {
            versions: params.versions,
            max_delay,
            epoch: signer.epoch,
            time: now - signer.clock_began,
            nonces,
            extensions: signer.rtp_policy.add_to(Default::default()),
            signature: [0; 64],
        };
        signed.set_opens_seals();
        if self.is_outbid {
            signed.set_outbid();
        }
        if let Some(since) = signer.true_since(now) {
            signed.set_true_since(since - signer.clock_began);
        }
        signed.set_last_input(signer.last_input - signer.clock_began);
        if config.tickets.required {
            signed.set_wall_clock(unix_s);
        }
        signed.set_date(unix_s);
        if self.reserve > params.seeding.most_excess {
            signed.set_reserve(self.reserve);
        }
        signed.signature = key.sign(&signed.signed_bytes(&key.stream()));
        (TrackerMessage::TimeResponse(signed), askers)
    }
}
