//! The viewers that a tracker knows of, and what each has to offer.

mod sampling;

use std::net::SocketAddr;

use super::buckets::{Buckets, Candidate, bucket_of};
use super::index::{AddressHash, Index};
use super::prefix_limit::PrefixLimit;
use super::punch_batches::PunchBatches;
use super::totals::SwarmTotals;
use crate::tuning::LANES;
use crate::webrtc::is_tab;
use crate::wire::{Announcement, Nat, RequestHeader};
use crate::{Instant, PeerAddress, PeerKey, TimeDelta};

/// Bounds the pool. Beyond it, it is a sample.
const MAX_VIEWERS: usize = 1 << 20;
/// No one announcement counts for more lanes than this, so that a few liars cannot open the gates.
const MAX_CLAIM: u16 = 10 * LANES as u16;
/// Each time that an announcement is handed out, it is taken to lose this many lanes.
pub(super) const DEBIT: u16 = 3;
/// An admitted viewer that has not announced in this time is taken to have gone.
const RESERVATION: TimeDelta = TimeDelta::secs(3);
const TAB_RESERVATION: TimeDelta = TimeDelta::secs(6);

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub contact: PeerAddress,
    pub token: u64,
    pub nat: Nat,
    address_hash: AddressHash,
    pub bucket: u8,
    announced: bool,
    lagging: bool,
    capacity: u16,
    pub room: u16,
    /// Its place on its shelf, while it has room.
    bucket_index: Option<u32>,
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

    fn candidate(&self, id: u32) -> Candidate {
        let score = f32::from(self.room).powi(3) / f32::from(self.capacity.max(1)).powi(2);
        Candidate { id, stale: self.stale, score }
    }
}

#[derive(Default)]
pub(super) struct PeerTable {
    /// It holds the broadcaster's relays, whose claims have no limit.
    trusting: bool,
    entries: Vec<Entry>,
    index: Index,
    buckets: Buckets,
    totals: SwarmTotals,
    /// Relays need none.
    quota: Option<PrefixLimit>,
    swept: usize,
    pub batches: PunchBatches,
}

impl PeerTable {
    pub fn of_viewers(hash_key: [u8; 16]) -> Self {
        Self { index: Index::new(hash_key), quota: Some(PrefixLimit::default()), ..Self::default() }
    }

    pub fn of_relays() -> Self {
        Self { trusting: true, ..Self::default() }
    }

    pub fn totals(&self) -> SwarmTotals {
        self.totals
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        self.find(address).is_some()
    }

    fn find(&self, address: SocketAddr) -> Option<u32> {
        let mut likely = self.index.places(self.index.address_hash(address));
        likely.find(|&id| self.entries[id as usize].contact.address == address)
    }

    /// Whether `header` has a place. One that is shed changes its token, and so gives up its place
    /// even if another tracker shed it.
    pub fn has_place_for(&self, address: SocketAddr, header: &RequestHeader) -> bool {
        self.find(address).is_some_and(|id| self.entries[id as usize].token == header.token)
    }

    /// Counts a viewer from the moment that it is admitted.
    pub fn reserve(&mut self, now: Instant, address: SocketAddr, header: &RequestHeader) {
        if !self.has_place_for(address, header) {
            self.remove(address);
            self.insert(Entry {
                contact: PeerAddress { address, key: PeerKey([0; 32]) },
                token: header.token,
                nat: header.reach.nat,
                address_hash: self.index.address_hash(address),
                bucket: bucket_of(header),
                announced: false,
                lagging: false,
                capacity: header.upload_lanes.unwrap_or(0).min(MAX_CLAIM),
                room: 0,
                bucket_index: None,
                stale: now,
                expires: now + if is_tab(address) { TAB_RESERVATION } else { RESERVATION },
            });
        }
    }

    pub fn announce(
        &mut self,
        now: Instant,
        address: SocketAddr,
        header: &RequestHeader,
        announcement: Announcement,
        interval: TimeDelta,
    ) {
        self.remove(address);
        let believed = if self.trusting { u16::MAX } else { MAX_CLAIM };
        let capacity = header.upload_lanes.unwrap_or(0).min(believed);
        self.insert(Entry {
            contact: PeerAddress { address, key: announcement.key },
            token: header.token,
            nat: header.reach.nat,
            address_hash: self.index.address_hash(address),
            bucket: bucket_of(header),
            announced: true,
            lagging: header.lagging,
            capacity,
            room: announcement.room.min(capacity),
            bucket_index: None,
            stale: now + interval + TimeDelta::millis(500),
            expires: now + interval + TimeDelta::secs(3),
        });
    }

    /// Stops handing out a viewer's announcement at `time`.
    pub fn withdraw_at(&mut self, address: SocketAddr, time: Instant) {
        if let Some(id) = self.find(address) {
            self.entries[id as usize].stale = time;
            self.refresh_candidate(id);
        }
    }

    fn insert(&mut self, mut entry: Entry) {
        let len = self.entries.len();
        let refuses =
            |quota: &mut PrefixLimit| !quota.take(entry.contact.address, entry.capacity, len);
        if len == MAX_VIEWERS || self.quota.as_mut().is_some_and(refuses) {
            return;
        }
        let id = self.entries.len() as u32;
        if entry.room >= 2 {
            let bucket = self.buckets.get_mut(entry.bucket);
            entry.bucket_index = Some(bucket.len() as u32);
            bucket.push(entry.candidate(id));
        }
        self.totals.viewers += usize::from(entry.announced);
        self.totals.expected += usize::from(!entry.announced);
        self.totals.tabs += usize::from(is_tab(entry.contact.address));
        self.totals.lagging += usize::from(entry.lagging);
        self.totals.capacity += u64::from(entry.capacity);
        self.totals.symmetric += usize::from(entry.nat == Nat::Symmetric);
        self.totals.open_capacity += entry.open_capacity();
        self.index.insert(entry.address_hash, id);
        self.entries.push(entry);
    }

    pub fn remove(&mut self, address: SocketAddr) {
        let Some(id) = self.find(address) else { return };
        self.remove_from_bucket(id);
        let entry = self.entries.swap_remove(id as usize);
        self.index.remove(entry.address_hash, id);
        self.quota.iter_mut().for_each(|quota| quota.give_back(address, entry.capacity));
        self.totals.viewers -= usize::from(entry.announced);
        self.totals.expected -= usize::from(!entry.announced);
        self.totals.tabs -= usize::from(is_tab(address));
        self.totals.lagging -= usize::from(entry.lagging);
        self.totals.capacity -= u64::from(entry.capacity);
        self.totals.symmetric -= usize::from(entry.nat == Nat::Symmetric);
        self.totals.open_capacity -= entry.open_capacity();
        if let Some(moved) = self.entries.get(id as usize) {
            self.index.relocate(moved.address_hash, self.entries.len() as u32, id);
            self.refresh_candidate(id);
        }
    }

    /// Brings the shelf up to date with an entry that has changed.
    fn refresh_candidate(&mut self, id: u32) {
        let entry = &self.entries[id as usize];
        if let Some(place) = entry.bucket_index {
            self.buckets.get_mut(entry.bucket)[place as usize] = entry.candidate(id);
        }
    }

    fn remove_from_bucket(&mut self, id: u32) {
        let entry = &mut self.entries[id as usize];
        let Some(place) = entry.bucket_index.take() else { return };
        let bucket = self.buckets.get_mut(entry.bucket);
        bucket.swap_remove(place as usize);
        if let Some(moved) = bucket.get(place as usize) {
            self.entries[moved.id as usize].bucket_index = Some(place);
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
