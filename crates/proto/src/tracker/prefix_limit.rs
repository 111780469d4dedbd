//! How many of the viewers that a tracker names as parents may come from one IP prefix.
//!
//! Viewers beyond it, such as a crowd behind a carrier's NAT, still watch. They are named only
//! to each other: see `neighbours.rs`.

use std::collections::HashMap;
use std::net::SocketAddr;

use crate::prefix::{IpPrefix, LEAST_SHARE};
use crate::tuning::LANES;

/// A prefix may have one place in this many.
const SHARE: usize = 50;
/// A claim to this many lanes weighs as much as one more viewer.
const LANES_PER_PLACE: u16 = LANES as u16;

#[derive(Default)]
pub(super) struct PrefixLimit {
    /// However few the prefixes, they share this many places equally.
    least_places: usize,
    places: HashMap<IpPrefix, u32>,
}

fn places_for(capacity: u16) -> u32 {
    (capacity / LANES_PER_PLACE).max(1).into()
}

impl PrefixLimit {
    /// A school or an office may be the whole audience, and must be offered enough parents for a mesh.
    pub fn on_offers() -> Self {
        Self { least_places: 48, ..Self::default() }
    }

    /// Whether a viewer with this uplink may be listed among `table` viewers. If so, it is counted.
    pub fn take(&mut self, address: SocketAddr, capacity: u16, table: usize) -> bool {
        let Some(prefix) = IpPrefix::of(address) else { return true };
        let most = (LEAST_SHARE + table / SHARE).max(self.least_places / self.places.len().max(1));
        let held = self.places.entry(prefix).or_default();
        let fits = *held == 0 || (*held + places_for(capacity)) as usize <= most;
        *held += if fits { places_for(capacity) } else { 0 };
        fits
    }

    /// Undoes [`Self::take`].
    pub fn give_back(&mut self, address: SocketAddr, capacity: u16) {
        let Some(prefix) = IpPrefix::of(address) else { return };
        let held = self.places.get_mut(&prefix).expect("it was taken");
        *held -= places_for(capacity);
        if *held == 0 {
            self.places.remove(&prefix);
        }
    }
}
