//! A viewer's line to one tracker: the secrets that they share, and when to announce there.

use std::net::SocketAddr;

use crate::auth::Credentials;
use crate::wire::TrackerMessage;
use crate::{Instant, Net, TimeDelta};

/// The least time between announcements, however much has changed.
const ANNOUNCE_PAUSE: TimeDelta = TimeDelta::millis(500);

pub(crate) struct TrackerSession {
    pub address: SocketAddr,
    pub cookie: u64,
    /// Our secret with this tracker alone, so that one cannot speak for another.
    pub token: u64,
    /// When to announce there next, and when that was last done.
    next_announce: Instant,
    announced: Instant,
    interval: TimeDelta,
    /// The room last announced there.
    room: u16,
}

impl TrackerSession {
    pub fn new(address: SocketAddr, token: u64, now: Instant) -> Self {
        Self {
            address,
            cookie: 0,
            token,
            next_announce: now,
            announced: Instant::LONG_AGO,
            interval: TimeDelta::secs(2),
            room: 0,
        }
    }

    /// Returns whether the cookie is new. If so, the tracker has ignored us, and an announcement is due.
    pub fn take_cookie(&mut self, now: Instant, cookie: u64) -> bool {
        let is_new = std::mem::replace(&mut self.cookie, cookie) != cookie;
        if is_new {
            (self.next_announce, self.announced) = (now, Instant::LONG_AGO);
        }
        is_new
    }

    /// The tracker has answered an announcement, and wants the next after `interval`.
    pub fn on_announce_ack(&mut self, interval: TimeDelta) {
        (self.interval, self.next_announce) = (interval, self.announced + interval);
    }

    pub fn announce_soon(&mut self) {
        self.next_announce = self.next_announce.min(self.announced + ANNOUNCE_PAUSE);
    }

    /// Whether its turn has come, or its idea of our `room` is far too low for our `upload_lanes`.
    pub fn is_announce_due(&self, now: Instant, room: u16, upload_lanes: u16) -> bool {
        let outdated = room.saturating_sub(self.room) > (upload_lanes / 3).max(3);
        let pause = if self.room == 0 { ANNOUNCE_PAUSE / 5 } else { ANNOUNCE_PAUSE };
        now >= self.next_announce || (outdated && now - self.announced >= pause)
    }

    /// The answer puts the next announcement off; without one, this is tried again soon.
    pub fn on_announced(&mut self, now: Instant, room: u16) {
        (self.announced, self.next_announce, self.room) =
            (now, now + (self.interval / 4).max(ANNOUNCE_PAUSE), room);
    }

    pub fn send_unconnected(
        &self,
        payload: TrackerMessage,
        credentials: Option<&Credentials>,
        net: &mut impl Net,
    ) {
        let payload =
            match credentials.and_then(|credentials| credentials.show_tracker(self.cookie)) {
                Some(shown) => TrackerMessage::WithCredential(shown, Box::new(payload)),
                None => payload,
            };
        net.send_unconnected(self.address, &payload.write());
    }
}
