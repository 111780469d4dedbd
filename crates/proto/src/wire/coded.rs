//! Coded packets, which are nine tenths of all bytes sent and so have a layout of their own.
//!
//! The payload runs to the end of the message, so extension fields come before the header. The low
//! bits of the kind say whether there are any, and how the coefficients are given.

use std::ops::Deref;

use swarmcast_codec::MAX_BLOCKS;

use super::KIND_BITS;
use super::downstream::Status;
use super::fields::TruncatedSeq;
use super::format::{Bits, Field, Message, Reader, wire_struct};
use crate::MAX_MESSAGE;
use crate::stream::generation::{MAX_BLOCK_LEN, blocks_for, max_block_len};

/// The lowest of the four kinds.
const CODED: u8 = 28;
/// A seed takes the place of the coefficients.
const SEEDED: u8 = 1;
/// Extension fields follow the status, after their length.
const EXTENDED: u8 = 2;
/// Enough that two packets of one generation all but never have the same seed.
const SEED_BITS: u32 = 24;

wire_struct! {
    /// What a coded packet says of itself.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct PacketHeader {
        /// Its generation.
        pub seq: TruncatedSeq,
        /// That generation's length, which fixes the number and size of its blocks.
        pub len: u16,
        /// The pull that it is sent for, or 0 for a push.
        pub request_id: u8,
        /// [`Manifest::small_mtu`](crate::Manifest::small_mtu).
        pub small_mtu: bool,
        /// The sender verified the generation, and so is to blame if this packet is corrupt.
        pub verified: bool,
        /// How many more packets of this push or pull will follow.
        pub left: u8 as Bits<6>,
    }
}

/// A coded packet's coefficients, one for each block.
///
/// A sender that holds the whole generation may choose any, so it draws them from a seed and sends
/// only that, as in RFC 8681. A recoder's follow from what it holds, and are sent in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coefficients {
    values: [u8; MAX_BLOCKS],
    len: u8,
    seed: Option<u32>,
}

impl Coefficients {
    /// The coefficients of `blocks` blocks for the low 24 bits of `seed`. None is zero.
    ///
    /// The generator is SplitMix64. One that is linear over GF(2) could give only 24 independent
    /// packets.
    #[inline]
    pub fn from_seed(seed: u32, blocks: usize) -> Self {
        let seed = seed & ((1 << SEED_BITS) - 1);
        let (mut values, mut state) = ([0; MAX_BLOCKS], u64::from(seed));
        for word in values.as_chunks_mut().0 {
            state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let mixed = (state ^ state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            *word = (mixed ^ mixed >> 31).to_be_bytes();
        }
        Self { values: values.map(|value| value.max(1)), len: blocks as u8, seed: Some(seed) }
    }

    fn write(&self, to: &mut Message) {
        match self.seed {
            Some(seed) => to.bits(seed.into(), SEED_BITS),
            None => to.bytes(self),
        };
    }

    fn encoded_len(&self) -> usize {
        if self.seed.is_some() { SEED_BITS as usize / 8 } else { self.len() }
    }
}

impl From<&[u8]> for Coefficients {
    /// Panics if there are more than a generation has blocks.
    #[inline]
    fn from(listed: &[u8]) -> Self {
        let mut values = [0; MAX_BLOCKS];
        values[..listed.len()].copy_from_slice(listed);
        Self { values, len: listed.len() as u8, seed: None }
    }
}

impl Deref for Coefficients {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.values[..self.len.into()]
    }
}

/// A random linear combination of one generation's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodedPacket<'a> {
    /// What it is.
    pub header: PacketHeader,
    /// The weight of each block.
    pub coefficients: Coefficients,
    /// The combination.
    pub payload: &'a [u8],
}

#[inline]
pub(super) fn is_coded(kind: u8) -> bool {
    kind & !(SEEDED | EXTENDED) == CODED
}

/// Whether a connection message holds coded payload.
pub fn carries_stream(message: &[u8]) -> bool {
    Reader::new(message).bits(KIND_BITS).is_some_and(|kind| is_coded(kind as u8))
}

impl<'a> CodedPacket<'a> {
    /// Reads what follows the status. Returns the extension area too.
    #[inline(always)]
    pub(super) fn read(kind: u8, from: &mut Reader<'a>) -> Option<(Self, &'a [u8])> {
        let extensions = if kind & EXTENDED == 0 { &[] } else { from.sized()? };
        let header = PacketHeader::read(from)?;
        let blocks =
            Some(blocks_for(header.len, header.small_mtu)).filter(|&it| it <= MAX_BLOCKS)?;
        let coefficients = match kind & SEEDED {
            0 => from.bytes(blocks)?.into(),
            _ => Coefficients::from_seed(from.bits(SEED_BITS)? as u32, blocks),
        };
        Some((Self { header, coefficients, payload: from.rest() }, extensions))
    }

    /// Writes a whole message to an empty `to`, with a payload of `payload_len` zeros, and returns
    /// the payload so that it can be coded in place.
    ///
    /// Extension fields are left out if they would make the message too long: for its datagram or,
    /// if its blocks are short enough for browsers, for one SCTP packet.
    #[inline]
    pub(crate) fn write_in_place<'m>(
        status: &Status,
        header: &PacketHeader,
        coefficients: &Coefficients,
        payload_len: usize,
        to: &'m mut Message,
    ) -> &'m mut [u8] {
        let kind = CODED | if coefficients.seed.is_some() { SEEDED } else { 0 };
        let write_extensions = |to: &mut Message| {
            header.write_extensions(to);
            status.write_extensions(to);
        };
        write_extensions(to);
        if !to.is_empty() {
            to.truncate(0);
            to.bits((kind | EXTENDED).into(), KIND_BITS).field(status);
            to.sized(write_extensions).field(header);
            let block_len = usize::from(header.len).div_ceil(coefficients.len().max(1));
            let longest = MAX_MESSAGE - (MAX_BLOCK_LEN - max_block_len(header.small_mtu));
            if to.len() + coefficients.encoded_len() + block_len.max(payload_len) > longest {
                to.truncate(0);
            }
        }
        if to.is_empty() {
            to.bits(kind.into(), KIND_BITS).field(status).field(header);
        }
        coefficients.write(to);
        to.extend(payload_len)
    }

    /// As [`Self::write_in_place`], for a recoder, which fills in the coefficients too.
    #[inline]
    pub(crate) fn write_listed<'m>(
        status: &Status,
        header: &PacketHeader,
        blocks: usize,
        payload_len: usize,
        to: &'m mut Message,
    ) -> (&'m mut [u8], &'m mut [u8]) {
        let zeros = Coefficients { values: [0; MAX_BLOCKS], len: blocks as u8, seed: None };
        Self::write_in_place(status, header, &zeros, 0, to);
        to.truncate(to.len() - blocks);
        to.extend(blocks + payload_len).split_at_mut(blocks)
    }
}
