//! The addresses that a server has served. Before TLS, nothing else tells a viewer from a newcomer.

use std::hash::BuildHasher;
use std::net::IpAddr;

use parking_lot::Mutex;

use crate::egress::CounterHasher;

/// 8 MB, of which only the pages in use cost memory. Of a million addresses, under 1% are forgotten.
const SETS: usize = 1 << 20;
const WAYS: usize = 4;
/// Every STUN thread looks here for every request in a rush, so the sets have this many locks.
const STRIPES: usize = 32;

/// A set-associative cache of fingerprints, which forgets the least recently served first.
#[derive(Default)]
pub(super) struct KnownAddresses {
    /// In each set the latest comes first, and 0 is a free place.
    stripes: [Mutex<Vec<[u16; WAYS]>>; STRIPES],
    /// Secret, so that nobody can aim at another's set.
    hasher: CounterHasher,
}

impl KnownAddresses {
    /// Its set and its fingerprint.
    fn place(&self, ip: IpAddr) -> (usize, u16) {
        let hash = match ip.to_canonical() {
            IpAddr::V4(ip) => self.hasher.hash_one(ip),
            // A host changes its address within its /64 as it likes.
            IpAddr::V6(ip) => self.hasher.hash_one(ip.to_bits() >> 64),
        };
        (hash as usize % SETS, ((hash >> 48) as u16).max(1))
    }

    pub fn contains(&self, ip: IpAddr) -> bool {
        let (index, fingerprint) = self.place(ip);
        let sets = self.stripes[index % STRIPES].lock();
        sets.get(index / STRIPES).is_some_and(|set| set.contains(&fingerprint))
    }

    pub fn insert(&self, ip: IpAddr) {
        let (index, fingerprint) = self.place(ip);
        let mut sets = self.stripes[index % STRIPES].lock();
        if sets.is_empty() {
            *sets = vec![[0; WAYS]; SETS / STRIPES];
        }
        let set = &mut sets[index / STRIPES];
        let replaced = set.iter().position(|&it| it == fingerprint).unwrap_or(WAYS - 1);
        set[..=replaced].rotate_right(1);
        set[0] = fingerprint;
    }
}
