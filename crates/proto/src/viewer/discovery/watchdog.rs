//! When a viewer that relies on peer exchange goes back to a tracker. See `journal/98-peer-exchange.md`.
//!
//! It does so only once its stream has stopped, and then with exponential back-off. In a shortage a
//! tracker has nobody better to name, and a crowd that kept asking would starve the origin as well.

use crate::{Instant, PeerKey, TimeDelta};

/// A stream that has been late for this long is not going to be mended by neighbours.
const STREAM_TIMEOUT: TimeDelta = TimeDelta::secs(4);
/// Former parents get this long to answer, since they cost the origin nothing.
const RECONNECT_TIMEOUT: TimeDelta = TimeDelta::secs(3);
/// Those who may all be late together go back over this long. One that finds better parents mends it
/// for its neighbours too. See journal 1116.
const SPREAD: TimeDelta = TimeDelta::secs(240);
const FIRST_BACKOFF: TimeDelta = TimeDelta::secs(2);
const MAX_BACKOFF: TimeDelta = TimeDelta::secs(60);

pub(super) struct Watchdog {
    expires: Instant,
    backoff: TimeDelta,
}

impl Watchdog {
    pub fn new(now: Instant) -> Self {
        Self { expires: now, backoff: FIRST_BACKOFF }
    }

    /// A viewer that may be one of a crowd gives its key, by which its turn is drawn.
    pub fn has_expired(&self, now: Instant, in_crowd: Option<PeerKey>) -> bool {
        let turn = |key: PeerKey| SPREAD * i64::from(blake3::hash(&key.0).as_bytes()[0]) / 256;
        now >= self.expires && now >= self.expires + in_crowd.map_or(TimeDelta::ZERO, turn)
    }

    pub fn on_timely_generation(&mut self, now: Instant) {
        (self.expires, self.backoff) = (now + STREAM_TIMEOUT, FIRST_BACKOFF);
    }

    pub fn on_lost(&mut self, now: Instant) {
        (self.expires, self.backoff) = (now + RECONNECT_TIMEOUT, FIRST_BACKOFF);
    }

    pub fn on_parents_named(&mut self, now: Instant) {
        self.expires = self.expires.max(now + self.backoff);
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
    }
}
