//! A viewer's line to one tracker: the secrets that they share, and when to advertise there.

use std::net::SocketAddr;

use crate::ticket::Wallet;
use crate::wire::Postcard;
use crate::{Instant, Net, Span};

/// The least time between adverts, however much has changed.
const ADVERT_PAUSE: Span = Span::millis(500);

pub(super) struct Line {
    pub address: SocketAddr,
    pub cookie: u64,
    /// Our secret with this tracker alone, so that one cannot speak for another.
    pub token: u64,
    /// When to advertise there next, and when that was last done.
    next_advert: Instant,
    advertised: Instant,
    interval: Span,
    /// The room last advertised there.
    room: u16,
}

impl Line {
    pub fn new(address: SocketAddr, token: u64, now: Instant) -> Self {
        Self {
            address,
            cookie: 0,
            token,
            next_advert: now,
            advertised: Instant::LONG_AGO,
            interval: Span::secs(2),
            room: 0,
        }
    }

    /// Returns whether the cookie is new. If so, the tracker has ignored us, and an advert is due.
    pub fn take_cookie(&mut self, now: Instant, cookie: u64) -> bool {
        let is_new = std::mem::replace(&mut self.cookie, cookie) != cookie;
        if is_new {
            (self.next_advert, self.advertised) = (now, Instant::LONG_AGO);
        }
        is_new
    }

    /// The tracker has answered an advert, and wants the next after `interval`.
    pub fn on_noted(&mut self, interval: Span) {
        (self.interval, self.next_advert) = (interval, self.advertised + interval);
    }

    pub fn advertise_soon(&mut self) {
        self.next_advert = self.next_advert.min(self.advertised + ADVERT_PAUSE);
    }

    /// Whether its turn has come, or its idea of our `room` is far too low for our `strength`.
    pub fn is_advert_due(&self, now: Instant, room: u16, strength: u16) -> bool {
        let outdated = room.saturating_sub(self.room) > (strength / 3).max(3);
        let pause = if self.room == 0 { ADVERT_PAUSE / 5 } else { ADVERT_PAUSE };
        now >= self.next_advert || (outdated && now - self.advertised >= pause)
    }

    /// The answer puts the next advert off; without one, this is tried again soon.
    pub fn on_advertised(&mut self, now: Instant, room: u16) {
        (self.advertised, self.next_advert, self.room) =
            (now, now + (self.interval / 4).max(ADVERT_PAUSE), room);
    }

    pub fn post(&self, postcard: Postcard, wallet: Option<&Wallet>, net: &mut impl Net) {
        let postcard = match wallet.and_then(|wallet| wallet.show_tracker(self.cookie)) {
            Some(shown) => Postcard::Show(shown, Box::new(postcard)),
            None => postcard,
        };
        net.post(self.address, &postcard.write());
    }
}
