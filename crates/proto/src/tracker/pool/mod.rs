//! The viewers that a tracker knows of, and what each has to offer.

mod draw;

use std::net::SocketAddr;

use super::census::Census;
use super::index::{Index, Print};
use super::parties::Parties;
use super::quota::Quota;
use super::shelves::{Lot, Shelves, shelf_of};
use crate::tuning::LANES;
use crate::webrtc::is_tab;
use crate::wire::{Advert, Caller, Nat};
use crate::{Contact, Instant, LinkKey, Span};

/// Bounds the pool. Beyond it, it is a sample.
const MAX_VIEWERS: usize = 1 << 20;
/// No one advert counts for more lanes than this, so that a few liars cannot open the gates.
const MAX_CLAIM: u16 = 10 * LANES as u16;
/// Each time that an advert is handed out, it is taken to lose this many lanes.
pub(super) const DEBIT: u16 = 3;
/// An admitted viewer that has not advertised in this time is taken to have gone.
const RESERVATION: Span = Span::secs(3);
const TAB_RESERVATION: Span = Span::secs(6);

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub contact: Contact,
    pub token: u64,
    pub nat: Nat,
    print: Print,
    pub shelf: u8,
    advertised: bool,
    starving: bool,
    capacity: u16,
    pub room: u16,
    /// Its place on its shelf, while it has room.
    shelved: Option<u32>,
    /// After this it is likelier to be dead than the others, and is not handed out.
    stale: Instant,
    expires: Instant,
}

impl Entry {
    /// Whether it must be told to expect `viewer`. Setting up a data channel does that by itself.
    pub fn must_punch(&self, viewer: SocketAddr) -> bool {
        self.nat != Nat::Open && !is_tab(viewer) && !is_tab(self.contact.address)
    }

    fn open_capacity(&self) -> u64 {
        if self.nat == Nat::Open { self.capacity.into() } else { 0 }
    }

    fn lot(&self, id: u32) -> Lot {
        let appeal = f32::from(self.room).powi(3) / f32::from(self.capacity.max(1)).powi(2);
        Lot { id, stale: self.stale, appeal }
    }
}

#[derive(Default)]
pub(super) struct Pool {
    /// It holds the broadcaster's relays, whose claims have no limit.
    trusting: bool,
    entries: Vec<Entry>,
    index: Index,
    shelves: Shelves,
    census: Census,
    /// Relays need none.
    quota: Option<Quota>,
    swept: usize,
    pub parties: Parties,
}

impl Pool {
    pub fn of_viewers() -> Self {
        Self { quota: Some(Quota::default()), ..Self::default() }
    }

    pub fn of_relays() -> Self {
        Self { trusting: true, ..Self::default() }
    }

    pub fn census(&self) -> Census {
        self.census
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        self.find(address).is_some()
    }

    fn find(&self, address: SocketAddr) -> Option<u32> {
        let mut likely = self.index.places(self.index.print(address));
        likely.find(|&id| self.entries[id as usize].contact.address == address)
    }

    /// Whether `caller` has a place. One that is shed changes its token, and so gives up its place
    /// even if another tracker shed it.
    pub fn has_place_for(&self, address: SocketAddr, caller: &Caller) -> bool {
        self.find(address).is_some_and(|id| self.entries[id as usize].token == caller.token)
    }

    /// Counts a viewer from the moment that it is admitted.
    pub fn reserve(&mut self, now: Instant, address: SocketAddr, caller: &Caller) {
        if !self.has_place_for(address, caller) {
            self.remove(address);
            self.insert(Entry {
                contact: Contact { address, key: LinkKey([0; 32]) },
                token: caller.token,
                nat: caller.nat,
                print: self.index.print(address),
                shelf: shelf_of(caller),
                advertised: false,
                starving: false,
                capacity: caller.strength.unwrap_or(0).min(MAX_CLAIM),
                room: 0,
                shelved: None,
                stale: now,
                expires: now + if is_tab(address) { TAB_RESERVATION } else { RESERVATION },
            });
        }
    }

    pub fn advertise(
        &mut self,
        now: Instant,
        address: SocketAddr,
        caller: &Caller,
        advert: Advert,
        interval: Span,
    ) {
        self.remove(address);
        let believed = if self.trusting { u16::MAX } else { MAX_CLAIM };
        let capacity = caller.strength.unwrap_or(0).min(believed);
        self.insert(Entry {
            contact: Contact { address, key: advert.key },
            token: caller.token,
            nat: caller.nat,
            print: self.index.print(address),
            shelf: shelf_of(caller),
            advertised: true,
            starving: caller.starving,
            capacity,
            room: advert.room.min(capacity),
            shelved: None,
            stale: now + interval + Span::millis(500),
            expires: now + interval + Span::secs(3),
        });
    }

    /// Stops handing out a viewer's advert at `time`.
    pub fn withdraw_at(&mut self, address: SocketAddr, time: Instant) {
        if let Some(id) = self.find(address) {
            self.entries[id as usize].stale = time;
            self.renew_lot(id);
        }
    }

    fn insert(&mut self, mut entry: Entry) {
        let len = self.entries.len();
        let refuses = |quota: &mut Quota| !quota.take(entry.contact.address, entry.capacity, len);
        if len == MAX_VIEWERS || self.quota.as_mut().is_some_and(refuses) {
            return;
        }
        let id = self.entries.len() as u32;
        if entry.room >= 2 {
            let shelf = self.shelves.get_mut(entry.shelf);
            entry.shelved = Some(shelf.len() as u32);
            shelf.push(entry.lot(id));
        }
        self.census.viewers += usize::from(entry.advertised);
        self.census.expected += usize::from(!entry.advertised);
        self.census.tabs += usize::from(is_tab(entry.contact.address));
        self.census.starving += usize::from(entry.starving);
        self.census.capacity += u64::from(entry.capacity);
        self.census.symmetric += usize::from(entry.nat == Nat::Symmetric);
        self.census.open_capacity += entry.open_capacity();
        self.index.insert(entry.print, id);
        self.entries.push(entry);
    }

    pub fn remove(&mut self, address: SocketAddr) {
        let Some(id) = self.find(address) else { return };
        self.unshelve(id);
        let entry = self.entries.swap_remove(id as usize);
        self.index.remove(entry.print, id);
        self.quota.iter_mut().for_each(|quota| quota.give_back(address, entry.capacity));
        self.census.viewers -= usize::from(entry.advertised);
        self.census.expected -= usize::from(!entry.advertised);
        self.census.tabs -= usize::from(is_tab(address));
        self.census.starving -= usize::from(entry.starving);
        self.census.capacity -= u64::from(entry.capacity);
        self.census.symmetric -= usize::from(entry.nat == Nat::Symmetric);
        self.census.open_capacity -= entry.open_capacity();
        if let Some(moved) = self.entries.get(id as usize) {
            self.index.relocate(moved.print, self.entries.len() as u32, id);
            self.renew_lot(id);
        }
    }

    /// Brings the shelf up to date with an entry that has changed.
    fn renew_lot(&mut self, id: u32) {
        let entry = &self.entries[id as usize];
        if let Some(place) = entry.shelved {
            self.shelves.get_mut(entry.shelf)[place as usize] = entry.lot(id);
        }
    }

    fn unshelve(&mut self, id: u32) {
        let entry = &mut self.entries[id as usize];
        let Some(place) = entry.shelved.take() else { return };
        let shelf = self.shelves.get_mut(entry.shelf);
        shelf.swap_remove(place as usize);
        if let Some(moved) = shelf.get(place as usize) {
            self.entries[moved.id as usize].shelved = Some(place);
        }
    }

    /// Looks through a tenth of the pool for viewers that have gone silent.
    pub fn sweep(&mut self, now: Instant) {
        for _ in 0..self.entries.len().div_ceil(10) {
            self.swept = if self.swept == 0 {
                self.entries.len()
            } else {
                self.swept.min(self.entries.len())
            } - 1;
            let entry = &self.entries[self.swept];
            if entry.expires <= now {
                self.remove(entry.contact.address);
            }
        }
    }
}
