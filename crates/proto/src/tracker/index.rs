//! Finds a viewer's entry in the peer table from its address.
//!
//! It keeps hashes, and leaves the addresses to the table. That is a quarter of the memory, which
//! for a million viewers decides whether it stays in the processor's cache.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;

use hashbrown::HashTable;
use siphasher::sip::SipHasher13;

/// A secret hash of an address. Two addresses may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct AddressHash(u32);

impl AddressHash {
    /// The table looks at both ends of a 64-bit hash.
    fn widen(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

#[derive(Default)]
pub(super) struct Index {
    hasher: SipHasher13,
    ids: HashTable<(AddressHash, u32)>,
}

impl Index {
    /// `key` is a secret, so that nobody can choose addresses that collide.
    pub fn new(key: [u8; 16]) -> Self {
        Self { hasher: SipHasher13::new_with_key(&key), ids: HashTable::new() }
    }

    pub fn address_hash(&self, address: SocketAddr) -> AddressHash {
        let mut hasher = self.hasher;
        address.hash(&mut hasher);
        AddressHash(hasher.finish() as u32)
    }

    /// The ids of all the entries whose addresses have this hash.
    pub fn ids(&self, address_hash: AddressHash) -> impl Iterator<Item = u32> {
        self.ids
            .iter_hash(address_hash.widen())
            .filter(move |it| it.0 == address_hash)
            .map(|it| it.1)
    }

    pub fn insert(&mut self, address_hash: AddressHash, id: u32) {
        self.ids.insert_unique(address_hash.widen(), (address_hash, id), |it| it.0.widen());
    }

    pub fn remove(&mut self, address_hash: AddressHash, id: u32) {
        self.ids.find_entry(address_hash.widen(), |it| it.1 == id).expect("it was put in").remove();
    }

    pub fn relocate(&mut self, address_hash: AddressHash, from: u32, to: u32) {
        self.ids.find_mut(address_hash.widen(), |it| it.1 == from).expect("it was put in").1 = to;
    }
}
