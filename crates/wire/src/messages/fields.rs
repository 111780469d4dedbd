//! Small values that several messages share.

use crate::format::{wire_code, wire_newtype, wire_struct};
use crate::{Instant, TimeDelta};

/// The low 16 bits of a generation's sequence number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TruncatedSeq(pub u16);

impl TruncatedSeq {
    /// Shortens `seq`.
    pub fn of(seq: u32) -> Self {
        Self(seq as u16)
    }

    /// The sequence number with these low bits that lies closest to `near`.
    pub fn widen(self, near: u32) -> Option<u32> {
        near.checked_add_signed(i32::from(self.0.wrapping_sub(near as u16) as i16))
    }
}

wire_newtype! {
    /// The low 16 bits of a sequence number. The reader takes the number with these bits that is
    /// nearest to its newest generation.
    TruncatedSeq
}

wire_struct! {
    /// The generations that a parent has verified and will serve.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Have {
        /// The newest of them.
        pub newest: TruncatedSeq,
        /// Bit `i` stands for `newest - i`. Zero if it has none.
        pub recent: u32,
        /// The parent also has this many consecutive generations just before those 32.
        pub run: u8,
    }
}

impl Have {
    /// Whether `seq` is among them.
    #[inline]
    pub fn contains(&self, seq: u32) -> bool {
        match self.newest.0.wrapping_sub(seq as u16) {
            back @ 0..32 => self.recent >> back & 1 == 1,
            back => back - 32 < u16::from(self.run),
        }
    }
}

wire_struct! {
    /// The generations that a child still wants to be sent or told about unasked.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Wants {
        /// The first generation wanted. All later ones are wanted too, unless `except` lists them.
        pub from: TruncatedSeq,
        /// If bit `i` is set, generation `from + i` is not wanted.
        pub except: u32,
    }
}

impl Wants {
    /// Whether `seq` is among them.
    #[inline]
    pub fn contains(&self, seq: u32) -> bool {
        match (seq as u16).wrapping_sub(self.from.0) as i16 {
            ..0 => false,
            ahead @ 0..32 => self.except >> ahead & 1 == 0,
            _ => true,
        }
    }
}

wire_struct! {
    /// How many independent packets a node holds of each of a run of generations.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Ranks {
        /// The first of them.
        pub first: TruncatedSeq,
        /// At most [`Ranks::MAX_LEN`] are read. A child gives 32 for a generation that it no longer
        /// needs, and a parent 0 for one that it has verified.
        pub ranks: Vec<u8>,
    }
}

impl Ranks {
    /// The most generations that one message speaks of.
    pub const MAX_LEN: usize = 64;

    /// The rank of generation `seq`, or 0 if it is not listed. `first` is [`Self::first`] in full.
    pub fn get(&self, first: u32, seq: u32) -> u8 {
        let index = seq.checked_sub(first).filter(|&index| index < Self::MAX_LEN as u32);
        index.and_then(|index| self.ranks.get(index as usize)).copied().unwrap_or(0)
    }
}

/// A sender's clock in ticks of 256 µs. It wraps every 16.8 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timestamp(pub u16);

impl Timestamp {
    /// The timestamp for `now`.
    pub fn at(now: Instant) -> Self {
        Self((now.as_micros() >> 8) as u16)
    }

    /// The time since `earlier`, if it is within 8 s either way.
    pub fn since(self, earlier: Self) -> TimeDelta {
        TimeDelta::micros(i64::from(self.0.wrapping_sub(earlier.0) as i16) << 8)
    }
}

wire_newtype! {
    /// The low 16 bits of the sender's monotonic clock, in ticks of 256 µs.
    Timestamp
}

wire_code! {
    /// Why a connection is being closed.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
    #[strum(serialize_all = "snake_case")]
    pub enum CloseReason: u8, else NotNeeded {
        /// It is no longer needed.
        NotNeeded = 0,
        /// The other end was proved to have sent corrupt data.
        Banned = 1,
        /// The origin has no slot for the child, and no lanes to top it up with.
        NoSlot = 2,
        /// The child's IP prefix already has its share of the parent's children.
        PrefixLimit = 3,
        /// The child showed no valid credential, or its credential has expired.
        Unauthorized = 4,
        /// The parent is leaving the swarm, or has stopped uploading.
        ParentLeaving = 5,
        /// The child has asked for a second rendition on one connection.
        WrongRendition = 6,
    }
}
