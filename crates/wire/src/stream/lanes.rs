//! Lanes: the unit in which upload is booked.
//!
//! A lane carries one packet of a full generation, and of a shorter one either one packet or none.
//! A viewer gives each lane to one parent, so that the parents' pushes add up to a generation
//! of any length without their having to agree on anything.

use std::ops::{BitAnd, BitOr, Sub};

use swarmcast_codec::MAX_BLOCKS;

use crate::Rate;
use crate::format::{Bits, Encoding, Message, Reader};

/// The most lanes that a viewer books, however lossy its connection.
pub const MAX_LANES: u8 = 38;
/// What a lane costs beside its payload, at least: manifests and control do not shrink (journal 31).
const LANE_OVERHEAD: Rate = Rate::bytes_per_sec(290);

/// A set of lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lanes(u64);

impl Lanes {
    /// No lane.
    pub const NONE: Self = Self(0);
    /// All that one viewer may book.
    pub const ALL: Self = Self((1 << MAX_LANES) - 1);

    /// The lanes whose bits are set.
    pub fn from_bits(bits: u64) -> Self {
        Self(bits) & Self::ALL
    }

    /// One bit for each lane.
    pub fn bits(self) -> u64 {
        self.0
    }

    /// How many there are.
    #[inline]
    pub fn count(self) -> u8 {
        self.0.count_ones() as u8
    }

    /// The lowest `count` of them.
    #[inline]
    pub fn lowest(self, count: u8) -> Self {
        let rest = (0..count).fold(self.0, |bits, _| bits & bits.wrapping_sub(1));
        Self(self.0 ^ rest)
    }

    /// The lanes that carry a packet of generation `seq`: `blocks` of the first 32, evenly spread,
    /// and the same share of the others.
    pub fn carrying(seq: u32, blocks: usize) -> Self {
        let phase = seq as usize % MAX_BLOCKS * 13;
        let carries = |lane: &u32| (*lane as usize * blocks + phase) % MAX_BLOCKS < blocks;
        Self((0..MAX_LANES.into()).filter(carries).fold(0, |bits, lane| bits | 1 << lane))
    }

    /// The two lanes that carry the manifest of generation `seq`.
    pub fn announcing(seq: u32) -> Self {
        let lane = seq % 32 * 7 % 32;
        Self(1 << lane | 1 << ((lane + 15) % 32))
    }

    /// What one lane of a stream costs its parent, headers and manifests included.
    pub fn price(bitrate: Rate) -> Rate {
        let payload = bitrate.scaled(1.0 / MAX_BLOCKS as f64);
        payload.scaled(1.105).max(payload + LANE_OVERHEAD)
    }
}

impl<const N: u32> Encoding<'_, Lanes> for Bits<N> {
    #[inline]
    fn read(from: &mut Reader) -> Option<Lanes> {
        from.bits(N).map(Lanes::from_bits)
    }

    #[inline]
    fn write(lanes: &Lanes, to: &mut Message) {
        to.bits(lanes.bits(), N);
    }
}

impl BitAnd for Lanes {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Lanes {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Lanes {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_32_lanes_carry_exactly_one_generation_of_any_length() {
        for (seq, blocks) in
            (0..64).flat_map(|seq| (1..=MAX_BLOCKS).map(move |blocks| (seq, blocks)))
        {
            let carrying = Lanes::carrying(seq, blocks) & Lanes::ALL.lowest(32);
            assert_eq!(usize::from(carrying.count()), blocks);
        }
    }

    #[test]
    fn every_lane_takes_its_turn_at_short_generations() {
        for lane in 0..MAX_LANES {
            let turns = (0..32).filter(|&seq| Lanes::carrying(seq, 5).bits() >> lane & 1 == 1);
            assert_eq!(turns.count(), 5);
        }
    }
}
