//! What lets a count of silent browsers outlive its tracker. See journal 1367.
//!
//! Each member of the panel keeps a sealed note of how many it stands for. Members call again as
//! soon as there is a tracker to call, so those thousand handshakes bring the whole count back.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr};

use crate::place_keys::PlaceKeys;
use crate::webrtc::tab_address;
use crate::wire::{Headcount, Message};

/// An older one says little of who is still watching.
const LIFE_S: u64 = 300;
/// No more than this many are taken in, which bounds the memory.
const MOST_TAKEN: usize = 1 << 16;
/// This bounds the rows that one headcount takes.
const MOST_PER_PREFIX: u32 = 64;

pub(super) struct Headcounts {
    pub keys: PlaceKeys,
    issuer: u32,
    /// The browsers whose headcounts have been taken in.
    taken: BTreeSet<SocketAddr>,
}

impl Headcounts {
    pub fn new(secret: &[u8; 32]) -> Self {
        let [a, b, c, d, ..] = blake3::derive_key("swarmcast headcounts", secret);
        Self {
            keys: PlaceKeys::None,
            issuer: u32::from_be_bytes([a, b, c, d]),
            taken: BTreeSet::new(),
        }
    }

    /// For a `member` that stands for so many `viewers`, with this mean upload.
    pub fn issue(
        &self,
        member: SocketAddr,
        (viewers, upload_lanes): (u32, u16),
        per_prefix: f64,
        date: u64,
    ) -> Option<Headcount> {
        let per_prefix = (per_prefix.round() as u32).min(viewers).clamp(1, MOST_PER_PREFIX) as u8;
        let count =
            Headcount { viewers, per_prefix, upload_lanes, issuer: self.issuer, date, tag: 0 };
        Some(Headcount { tag: self.tag(member, count)?, ..count })
    }

    /// Whether what `member` has `shown` is another tracker's, genuine, recent, and yet to be counted.
    pub fn take(&mut self, member: SocketAddr, shown: Headcount, date: u64) -> bool {
        shown.issuer != self.issuer
            && shown.date.abs_diff(date) <= LIFE_S
            && self.tag(member, shown) == Some(shown.tag)
            && self.taken.len() < MOST_TAKEN
            && self.taken.insert(member)
    }

    fn tag(&self, member: SocketAddr, count: Headcount) -> Option<u64> {
        let key = blake3::derive_key("swarmcast headcount", &self.keys.of_date(count.date)?);
        let mut message = Message::default();
        message.field(&member).field(&Headcount { tag: 0, ..count });
        blake3::keyed_hash(&key, &message).as_bytes().first_chunk().copied().map(u64::from_be_bytes)
    }
}

/// Addresses and weights for rows that stand for `count`. They share one prefix that no host has,
/// so they are believed as so many prefixes of the usual size would be.
pub(super) fn rows(count: Headcount) -> impl Iterator<Item = (SocketAddr, u32)> {
    let unassigned = Ipv6Addr::from_bits(0x3f << 120 | u128::from(count.tag) << 56);
    let per_prefix = u32::from(count.per_prefix);
    (0..per_prefix).map(move |nth| {
        (tab_address(&[nth as u8; 16], unassigned.into()), (count.viewers + nth) / per_prefix)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{address, key};

    #[test]
    fn a_headcount_is_taken_once_by_another_tracker_and_only_fresh_whole_and_from_its_member() {
        let [mut old, mut new] =
            [1, 2].map(|it| Headcounts { keys: (&key()).into(), ..Headcounts::new(&[it; 32]) });
        let (member, date) = (address(1), 1_000);
        let count = old.issue(member, (50, 90), 2.0, date).unwrap();
        assert!(!old.take(member, count, date));
        assert!(!new.take(address(2), count, date));
        assert!(!new.take(member, Headcount { viewers: 51, ..count }, date));
        assert!(!new.take(member, count, date + LIFE_S + 1));
        assert_eq!([(); 2].map(|()| new.take(member, count, date)), [true, false]);
    }
}
