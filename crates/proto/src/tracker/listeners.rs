//! Queued browsers that listen for their turn, and do not keep asking. See journal 6350.
//!
//! A swarm takes some seconds to grow into a rush. Asking twice a second meanwhile would cost the
//! tracker more than the whole join, so it keeps each one's request and cards, and answers again.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;

use super::dealer::Hand;
use super::request::Request;
use crate::{Instant, TimeDelta};

/// How long a place is kept. A tab keeps the cards that it has shown for a little longer.
pub(super) const PLACE_TIME: TimeDelta = TimeDelta::millis(7_500);
/// Beyond this many, the rest keep asking.
const MOST_PLACES: usize = 1 << 15;
/// So does one whose cards take more than this, which is twice a browser's.
const MOST_HAND_BYTES: usize = 3_000;

pub(super) struct Listener {
    pub request: Request,
    /// How many parents it has asked for.
    pub count: usize,
    pub hand: Hand,
}

#[derive(Default)]
pub(super) struct Listeners {
    /// Each with the end of its place.
    by_address: HashMap<SocketAddr, (Instant, Box<Listener>)>,
    /// Oldest first. Some in the middle may have been given up.
    places: VecDeque<(Instant, SocketAddr)>,
}

impl Listeners {
    pub fn len(&self) -> usize {
        self.by_address.len()
    }

    /// When the place of the tab at `address` ends, if it has one.
    pub fn place_end(&self, address: SocketAddr) -> Option<Instant> {
        self.by_address.get(&address).map(|&(end, _)| end)
    }

    /// One that has a place keeps it. Returns when that ends, unless there is no room.
    pub fn keep(&mut self, listener: Listener) -> Option<Instant> {
        let Request { now, from, .. } = listener.request;
        if listener.hand.bytes() > MOST_HAND_BYTES {
            return None;
        }
        let end = self.place_end(from).or_else(|| {
            (self.places.len() < MOST_PLACES).then(|| {
                self.places.push_back((now + PLACE_TIME, from));
                now + PLACE_TIME
            })
        })?;
        self.by_address.insert(from, (end, listener.into()));
        Some(end)
    }

    pub fn remove(&mut self, address: SocketAddr) -> Option<Box<Listener>> {
        self.by_address.remove(&address).map(|(_, listener)| listener)
    }

    /// The requests of the one that has waited longest, and of the last to come.
    pub fn ends(&mut self, now: Instant) -> Option<[Request; 2]> {
        self.expire(now);
        while self.places.back().is_some_and(|&it| !self.is_held(it)) {
            self.places.pop_back();
        }
        let request = |(_, address): &(_, _)| self.by_address[address].1.request;
        Some([self.places.front()?, self.places.back()?].map(request))
    }

    fn is_held(&self, (end, address): (Instant, SocketAddr)) -> bool {
        self.place_end(address) == Some(end)
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some(&place @ (end, address)) = self.places.front() {
            match self.is_held(place) {
                true if now < end => return,
                true => _ = self.by_address.remove(&address),
                false => {}
            }
            self.places.pop_front();
        }
    }
}
