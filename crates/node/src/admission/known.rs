//! The addresses that a server has served. Before TLS, nothing else tells a viewer from a newcomer.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::net::IpAddr;

use crate::egress::CounterHasher;

/// 8 MB, of which only the pages in use cost memory. Of a million addresses, under 1% are forgotten.
const SETS: usize = 1 << 20;
const WAYS: usize = 4;
/// A CDN calls from many addresses. Beyond this many, they are learnt afresh.
const MOST_EDGE_ADDRESSES: usize = 1 << 14;

/// A set-associative cache of fingerprints, which forgets the least recently served first.
#[derive(Default)]
pub(super) struct KnownAddresses {
    /// In each set the latest comes first, and 0 is a free place.
    sets: Vec<[u16; WAYS]>,
    /// Secret, so that nobody can aim at another's set.
    hasher: CounterHasher,
    edge: HashSet<IpAddr>,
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
        self.sets.get(index).is_some_and(|set| set.contains(&fingerprint))
    }

    pub fn insert(&mut self, ip: IpAddr) {
        if self.sets.is_empty() {
            self.sets = vec![[0; WAYS]; SETS];
        }
        let (index, fingerprint) = self.place(ip);
        let set = &mut self.sets[index];
        let replaced = set.iter().position(|&it| it == fingerprint).unwrap_or(WAYS - 1);
        set[..=replaced].rotate_right(1);
        set[0] = fingerprint;
    }

    pub fn is_edge(&self, ip: IpAddr) -> bool {
        self.edge.contains(&ip)
    }

    pub fn insert_edge(&mut self, ip: IpAddr) {
        if self.edge.len() == MOST_EDGE_ADDRESSES {
            self.edge.clear();
        }
        self.edge.insert(ip);
        self.insert(ip);
    }
}
