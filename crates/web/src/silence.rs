//! Noticing that every link has fallen silent at once, as it does when the machine changes network.
//!
//! No browser says so in time, and a peer connection never recovers from it. See journal 1113.

use swarmcast_proto::{Instant, TimeDelta};

/// Every parent says something more often than this, even on the lightest stream.
const SUSPICIOUS: TimeDelta = TimeDelta::millis(700);

#[derive(Default)]
pub struct Silence {
    /// When any neighbour was last heard, unless the silence since then has been reported.
    heard: Option<Instant>,
}

impl Silence {
    pub fn on_datagram(&mut self, now: Instant) {
        self.heard = Some(now);
    }

    /// Whether a silence has just become suspicious.
    pub fn poll(&mut self, now: Instant) -> bool {
        self.heard.take_if(|heard| now - *heard > SUSPICIOUS).is_some()
    }

    /// Whether nothing has been heard since that.
    pub fn goes_on(&self) -> bool {
        self.heard.is_none()
    }
}
