//! A separate tracker asks the origins whether the stream is paid for, since a restart can change
//! that, and how much room to keep for busy scenes. Their signed time says so. See journals 644 and 763.

use std::net::SocketAddr;

use crate::wire::{SignedTime, TrackerMessage};
use crate::{Instant, Net, StreamKey, TimeDelta};

const ASK_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// Two origins disagree while they are restarted in turn. The stream is free only once neither has
/// asked for tickets for this long.
const AGREEMENT_TIME: TimeDelta = TimeDelta::secs(5);

pub(super) struct Terms {
    pub origins: Vec<SocketAddr>,
    nonce_key: [u8; 32],
    /// Those of the last two rounds of requests.
    nonces: [Option<u64>; 2],
    next_request: Instant,
    /// Since when every answer has said that the stream is free.
    free_since: Option<Instant>,
    /// The highest [`SignedTime::reserve`] of the last round that was answered, or zero...
    pub reserve: f64,
    /// ...and that round's nonce.
    answered: Option<u64>,
}

impl Terms {
    pub fn new(nonce_key: [u8; 32], now: Instant) -> Self {
        let (origins, nonces, free_since, reserve, answered) = Default::default();
        Self { origins, nonce_key, nonces, next_request: now, free_since, reserve, answered }
    }

    pub fn tick(&mut self, now: Instant, net: &mut impl Net) {
        if now < self.next_request || self.origins.is_empty() {
            return;
        }
        let hash = blake3::keyed_hash(&self.nonce_key, &now.as_micros().to_be_bytes());
        let nonce = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        (self.nonces, self.next_request) = ([Some(nonce), self.nonces[0]], now + ASK_INTERVAL);
        let request = TrackerMessage::TimeRequest { nonce, cookie: 0, nonce_tail: 0 }.write();
        self.origins.iter().for_each(|&origin| net.send_unconnected(origin, &request));
    }

    /// Whether the stream is paid for, if `time` answers a request of ours and settles that.
    pub fn on_time(&mut self, now: Instant, time: &SignedTime, stream: &StreamKey) -> Option<bool> {
        let nonce = self.nonces.into_iter().flatten().find(|nonce| time.nonces.contains(nonce))?;
        if !stream.verify(&time.signed_bytes(stream), &time.signature) {
            return None;
        }
        let others = if self.answered.replace(nonce) == Some(nonce) { self.reserve } else { 0.0 };
        self.reserve = time.reserve().unwrap_or(0.0).max(others);
        if time.wall_clock().is_some() {
            self.free_since = None;
            return Some(true);
        }
        (now - *self.free_since.get_or_insert(now) >= AGREEMENT_TIME).then_some(false)
    }
}
