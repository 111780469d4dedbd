//! Signing the time for viewers, so that they never need a wall clock.

use std::net::SocketAddr;

use crate::webrtc::RtpPolicy;
use crate::wire::{SignedTime, TrackerMessage};
use crate::{Epoch, Instant, OriginConfig, TimeDelta};

/// How long a request waits for others to share its signature.
const BATCH_TIME: TimeDelta = TimeDelta::millis(3);

pub(super) struct TimeServer {
    askers: Vec<(SocketAddr, u64)>,
    due: Instant,
}

impl TimeServer {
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
        time: TimeDelta,
        unix_s: u64,
        rtp_policy: RtpPolicy,
        config: &OriginConfig,
    ) -> (TrackerMessage, Vec<SocketAddr>) {
        let OriginConfig { ref key, max_delay, params, .. } = *config;
        self.due = Instant::NEVER;
        let (askers, nonces) = self.askers.drain(..).unzip();
        let mut signed = SignedTime {
            versions: params.versions,
            max_delay,
            epoch,
            time,
            nonces,
            extensions: rtp_policy.add_to(Default::default()),
            signature: [0; 64],
        };
        signed.set_opens_seals();
        if config.tickets.required {
            signed.set_wall_clock(unix_s);
        }
        signed.set_date(unix_s);
        signed.signature = key.sign(&signed.signed_bytes(&key.stream()));
        (TrackerMessage::TimeResponse(signed), askers)
    }
}
