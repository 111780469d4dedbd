//! The viewers with room in each prefix that has more than a few.
//!
//! Only some are named to everyone, but all of them to callers in the same prefix. So a carrier's thousand phones can feed each
//! other, and a liar's thousand invented viewers are never offered to anyone else.

use std::collections::HashMap;

use indexmap::IndexSet;
use rand::Rng;

use crate::prefix::IpPrefix;

/// Indices into the peer table, by prefix.
#[derive(Default)]
pub(super) struct Neighbours(HashMap<IpPrefix, IndexSet<u32>>);

impl Neighbours {
    pub fn insert(&mut self, prefix: IpPrefix, id: u32) {
        self.0.entry(prefix).or_default().insert(id);
    }

    pub fn remove(&mut self, prefix: IpPrefix, id: u32) {
        if let Some(ids) = self.0.get_mut(&prefix)
            && ids.swap_remove(&id)
            && ids.is_empty()
        {
            self.0.remove(&prefix);
        }
    }

    pub fn len(&self, prefix: IpPrefix) -> usize {
        self.0.get(&prefix).map_or(0, IndexSet::len)
    }

    /// One of those in `prefix`. All are equally likely, so a boast wins nothing.
    pub fn pick(&self, prefix: IpPrefix, rng: &mut impl Rng) -> Option<u32> {
        let ids = self.0.get(&prefix)?;
        Some(ids[rng.random_range(0..ids.len() as u32) as usize])
    }
}
