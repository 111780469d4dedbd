//! The viewers that a tracker knows of, and drawing suppliers from among them.

use std::collections::VecDeque;
use std::hint::black_box;
use std::net::SocketAddr;

use rand::Rng;
use rand::seq::SliceRandom;

use super::index::{Index, Print};
use super::parties::Parties;
use super::quota::Quota;
use super::shelves::{Hand, Lot, Shelves, shelf_of};
use crate::tuning::LANES;
use crate::webrtc::is_tab;
use crate::wire::{Advert, Caller, Nat};
use crate::{Contact, Instant, LinkKey, Span};

/// Bounds the pool. Beyond it, it is a sample.
const MAX_VIEWERS: usize = 1 << 20;
/// No one advert counts for more lanes than this, so that a few liars cannot open the gates.
const MAX_CLAIM: u16 = 10 * LANES as u16;
/// A pool of at most this many is looked through for a tab, and not drawn from.
const SMALL_POOL: usize = 32;
/// Each time that an advert is handed out, it is taken to lose this many lanes.
pub(super) const DEBIT: u16 = 3;
/// An admitted viewer that has not advertised in this time is taken to have gone.
const RESERVATION: Span = Span::secs(3);
const TAB_RESERVATION: Span = Span::secs(6);

/// Totals over the pool.
#[derive(Clone, Copy, Default)]
pub(super) struct Census {
    /// Viewers that have advertised.
    pub viewers: usize,
    /// Viewers that were admitted and have yet to.
    pub expected: usize,
    pub starving: usize,
    /// Those of either kind that are in browsers.
    pub tabs: usize,
    /// The sum of their uplinks, in lanes.
    pub capacity: u64,
    /// Viewers behind a symmetric NAT, and the uplinks of the open viewers, who alone can supply them.
    pub symmetric: usize,
    pub open_capacity: u64,
}

impl Census {
    pub fn share_of_tabs(&self) -> f64 {
        self.tabs as f64 / (self.viewers + self.expected).max(1) as f64
    }
}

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

/// Whether two viewers speak the same version of IP. A browser tries both.
fn share_a_network(one: SocketAddr, other: SocketAddr) -> bool {
    one.is_ipv4() == other.is_ipv4() || is_tab(one) || is_tab(other)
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

    /// Up to `count` suppliers for a caller, each one's room debited if the caller is to `lease`.
    pub fn draw(
        &mut self,
        now: Instant,
        address: SocketAddr,
        caller: &Caller,
        count: usize,
        lease: bool,
        rng: &mut impl Rng,
    ) -> Vec<Entry> {
        if is_tab(address) && self.entries.len() <= SMALL_POOL {
            return self.take_best(now, address, caller, count, lease, rng);
        }
        let mut drawn: Vec<Entry> = Vec::with_capacity(count);
        let odds = self.shelves.odds(caller, self.census, is_tab(address));
        let mut hands = VecDeque::new();
        for attempt in 0..2 * count {
            if hands.is_empty() {
                hands = self.shelves.deal(&odds, attempt..attempt + count - drawn.len(), rng);
                self.fetch_favourites(&hands);
            }
            let fresh = |entry: &Entry| {
                entry.contact.address != address
                    && share_a_network(entry.contact.address, address)
                    && drawn.iter().all(|it| it.token != entry.token)
            };
            let Some(id) = hands.pop_front().and_then(|it| self.choose(now, it, fresh)) else {
                continue;
            };
            let is_free = |it: &Entry| now < it.stale && it.shelved.is_some() && fresh(it);
            let id = (self.parties.stand_ins(&self.entries[id as usize], address, rng))
                .find_map(|host| self.find(host).filter(|&id| is_free(&self.entries[id as usize])))
                .unwrap_or(id);
            drawn.push(self.hand_out(id, lease));
            if drawn.len() == count {
                break;
            }
        }
        drawn
    }

    /// Lots weighted by nearness would name the same two or three of a small pool every time.
    fn take_best(
        &mut self,
        now: Instant,
        address: SocketAddr,
        caller: &Caller,
        count: usize,
        lease: bool,
        rng: &mut impl Rng,
    ) -> Vec<Entry> {
        let fits = |it: &Entry| {
            now < it.stale && it.contact.address != address && caller.nat.can_reach(it.nat)
        };
        let mut lots = self.shelves.all();
        lots.retain(|lot| fits(&self.entries[lot.id as usize]));
        lots.sort_by(|a, b| b.appeal.total_cmp(&a.appeal));
        if caller.admitted {
            // It may well have the best already.
            lots.shuffle(rng);
        }
        lots.into_iter().take(count).map(|lot| self.hand_out(lot.id, lease)).collect()
    }

    fn hand_out(&mut self, id: u32, lease: bool) -> Entry {
        let entry = self.entries[id as usize];
        let room = entry.room.saturating_sub(if lease { DEBIT } else { 0 });
        self.entries[id as usize].room = room;
        if room < 2 {
            self.unshelve(id);
        }
        self.renew_lot(id);
        entry
    }

    /// The most appealing of a hand that `fits`. Those that have gone stale leave their shelves.
    fn choose(&mut self, now: Instant, hand: Hand, fits: impl Fn(&Entry) -> bool) -> Option<u32> {
        hand.as_dealt().filter(|lot| lot.stale <= now).for_each(|lot| self.unshelve(lot.id));
        let is_good = |lot: &Lot| now < lot.stale && fits(&self.entries[lot.id as usize]);
        hand.best_first().find(is_good).map(|lot| lot.id)
    }

    /// Brings the likely winners into the cache together, which is quicker than one by one.
    fn fetch_favourites(&self, hands: &VecDeque<Hand>) {
        let favourites: Vec<_> = hands.iter().filter_map(|hand| hand.best_first().next()).collect();
        favourites.iter().for_each(|lot| _ = black_box(self.entries[lot.id as usize]));
    }
}
