//! Introducing several newcomers to one supplier with one postcard. See `journal/33-introductions.md`.
//!
//! Most of a join's datagrams are introductions. In a rush, a supplier with much room is made the
//! host of a party, and stands in for others like it until the party is full. Every host takes as
//! many guests as any other, so nobody's chance of being named changes.

use std::net::SocketAddr;

use rand::Rng;

use super::pool::{DEBIT, Entry};
use super::shelves::SHELVES;
use crate::range::Range;
use crate::wire::Postcard;
use crate::{Instant, Span};

/// The longest that an introduction waits for others.
const ROUND: Span = Span::millis(25);
/// A rush is over this many introductions in a round. Fewer cost too little to make anyone wait.
const RUSH: u32 = 2_000;
/// A host has room for a full party, and half as much again.
const HOST_ROOM: u16 = Postcard::MAX_INTRODUCED as u16 * DEBIT * 3 / 2;
/// Guests are spread over this many parties on a shelf, so that two of them share few suppliers.
const SPREAD: usize = 16;
/// Bounds the parties on a shelf.
const MOST_PARTIES: usize = 2 * SPREAD;

/// Viewers that are about to dial one supplier.
pub(super) struct Party {
    pub host: SocketAddr,
    token: u64,
    guests: Vec<SocketAddr>,
}

impl Party {
    /// A host punches only once into each range.
    fn welcomes(&self, guest: SocketAddr) -> bool {
        !Range::is_shared(guest, &self.guests)
    }

    pub fn introduction(self) -> Postcard {
        Postcard::Introduce { token: self.token, viewers: self.guests }
    }
}

pub(super) struct Parties {
    /// By their hosts' shelves.
    forming: [Vec<Party>; SHELVES],
    round_ends: Instant,
    /// Introductions in this round.
    count: u32,
    /// The last round was a rush, so parties form in this one.
    is_rush: bool,
}

impl Default for Parties {
    fn default() -> Self {
        Self {
            forming: Default::default(),
            round_ends: Instant::LONG_AGO,
            count: 0,
            is_rush: false,
        }
    }
}

impl Parties {
    /// The hosts that could be named to `guest` in place of the supplier `drawn`, in random order.
    pub fn stand_ins(
        &self,
        drawn: &Entry,
        guest: SocketAddr,
        rng: &mut impl Rng,
    ) -> impl Iterator<Item = SocketAddr> {
        let alike = &self.forming[usize::from(drawn.shelf)];
        let (before, after) =
            match alike.len() >= SPREAD && drawn.room >= HOST_ROOM && drawn.must_punch(guest) {
                true => alike.split_at(rng.random_range(0..alike.len() as u32) as usize),
                false => Default::default(),
            };
        after.iter().chain(before).filter(move |it| it.welcomes(guest)).map(|it| it.host)
    }

    /// Notes that `guest` is about to dial `supplier`. Returns its party, if that is to be sent now.
    pub fn join(&mut self, now: Instant, supplier: &Entry, guest: SocketAddr) -> Option<Party> {
        if now >= self.round_ends && !self.is_rush {
            self.begin_round(now);
        }
        self.count += 1;
        let (host, token) = (supplier.contact.address, supplier.token);
        let alike = &mut self.forming[usize::from(supplier.shelf)];
        let is_its_own = |it: &Party| (it.token, it.host) == (token, host) && it.welcomes(guest);
        if let Some(place) = alike.iter().position(is_its_own) {
            alike[place].guests.push(guest);
            let is_full = alike[place].guests.len() == Postcard::MAX_INTRODUCED;
            return is_full.then(|| alike.swap_remove(place));
        }
        let party = Party { host, token, guests: vec![guest] };
        if !self.is_rush || supplier.room < HOST_ROOM || alike.len() == MOST_PARTIES {
            return Some(party);
        }
        alike.push(party);
        None
    }

    fn begin_round(&mut self, now: Instant) {
        (self.is_rush, self.count, self.round_ends) = (self.count > RUSH, 0, now + ROUND);
    }

    /// When [`Self::take_due`] must be called.
    pub fn due(&self) -> Instant {
        if self.is_rush { self.round_ends } else { Instant::NEVER }
    }

    /// The parties that are to wait no longer.
    pub fn take_due(&mut self, now: Instant) -> Vec<Party> {
        if now < self.due() {
            return Vec::new();
        }
        self.begin_round(now);
        self.forming.iter_mut().flat_map(|alike| alike.drain(..)).collect()
    }
}
