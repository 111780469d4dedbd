//! The network from which each new holder was first heard. See journal 655.
//!
//! A listener can have a holder's requests sent on from networks of its own. But it learns of the
//! holder only from the first of them, which is then on its way to the origin already.

use std::collections::HashMap;

/// A holder is remembered until this many more have come, at least. It needs two round trips.
const HOLDERS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct FirstSeen {
    newer: HashMap<[u8; 32], u64>,
    older: HashMap<[u8; 32], u64>,
}

impl FirstSeen {
    /// Notes a request in the name of `holder`, and returns the network of the first.
    pub fn note(&mut self, holder: &[u8; 32], network: u64) -> u64 {
        if self.newer.len() == HOLDERS {
            self.older = std::mem::take(&mut self.newer);
        }
        let earlier = self.older.get(holder).copied();
        *self.newer.entry(*holder).or_insert(earlier.unwrap_or(network))
    }
}
