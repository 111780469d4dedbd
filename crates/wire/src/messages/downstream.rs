//! Messages from a parent to a child.

use swarmcast_codec::{Digest, MAX_BLOCKS};

use super::credential::CredentialProof;
use super::fields::{CloseReason, Have, Ranks, Timestamp, TruncatedSeq};
use super::nonce_tree::NoncePath;
use super::reach::Nat;
use super::tracker::SignedTime;
use super::{FIRST_UPSTREAM_KIND, KIND_BITS};
use crate::format::{
    Bits, Field, Message, Reader, Skipped, read_extensions, wire_enum, wire_newtype, wire_struct,
};
use crate::stream::generation::{MAX_BLOCK_LEN, blocks_for, coefficients_len, max_block_len};
use crate::{MAX_MESSAGE, Manifest, PeerAddress};

wire_struct! {
    /// A parent's state. It begins every message to a child, so it needs no packets of its own. Its
    /// extension fields use tags from 128, and those of the body use lower ones.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Status {
        /// The parent's kind of NAT, for IPv4.
        pub nat: Nat,
        /// [`Epoch::tag`](crate::Epoch::tag) of the generations that the message speaks of.
        pub epoch: u8,
        /// When the message was sent.
        pub stamp: Timestamp,
        /// Counts this connection's messages, so that the child can tell how many were lost.
        pub counter: u8,
        /// The generations that the child can pull.
        pub have: Have,
        /// How much longer the parent's pollution alert will last, from 0 to [`Status::MAX_ALERT`]
        /// steps. While it lasts, the parent announces verified generations and pushes nothing.
        pub verify_first: u8 as Bits<4>,
        /// How many of the lanes that this child asked for are booked by it.
        pub granted: u8 as Bits<6>,
        /// The most lanes that the parent would let this child book.
        pub limit: u8 as Bits<6>,
        /// The share of the parent's uplink that is booked, in percent, less what a crowded prefix would give up for this child.
        pub load: u8,
        /// How many packets this child could pull now.
        pub pull_credit: u8 as Bits<7>,
        /// The parent takes the stream from the edge, so it pushes each generation about a second late.
        pub on_edge: bool,
        /// How far behind the origin the parent verifies generations, in units of 32 ms.
        pub lag: u8,
        /// How long the parent has been in the swarm, in milliseconds. It is said now and then, and only
        /// to a child in the same prefix or on the same private network.
        pub seniority: Option<u32> = 128,
        /// The fewest connections between the parent and the origin, if it knows of a way. It is said with manifests.
        pub depth: Option<u8> = 140,
    }
}

wire_struct! {
    /// The header of a coded packet.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct PacketHeader {
        /// Its generation.
        pub seq: TruncatedSeq,
        /// That generation's length, which fixes the number and size of its blocks.
        pub len: u16,
        /// The pull that it answers, or 0 for a push.
        pub request_id: u8 as Bits<4>,
        /// Half the number of packets that it was coded from, rounded down, and at most 15.
        pub half_rank: u8 as Bits<4>,
        /// [`Manifest::small_mtu`].
        pub small_mtu: bool,
        /// The sender has verified the generation, so it can be banned if this packet is corrupt.
        pub verified: bool,
        /// How many more packets of this push or pull will follow.
        pub left: u8 as Bits<6>,
    }
}

impl PacketHeader {
    /// The sender holds at least this many independent packets of the generation.
    #[inline]
    pub fn rank(&self) -> u8 {
        2 * self.half_rank
    }
}

/// A random linear combination of one generation's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodedPacket<'a> {
    /// Which generation it is of, and why it was sent.
    pub header: PacketHeader,
    /// One for each block, [packed](swarmcast_codec::subfield::pack) if the header says `small_mtu`.
    pub coefficients: &'a [u8],
    /// The sum of the blocks, each multiplied by its coefficient.
    pub payload: &'a [u8],
}

/// A [`PacketHeader`], a coefficient for each block, then the payload to the end. A coefficient is
/// one byte or, with `small_mtu`, four bits, padded with zeros to a whole byte.
impl<'a> Field<'a> for CodedPacket<'a> {
    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        let header = PacketHeader::read(from)?;
        let blocks = blocks_for(header.len, header.small_mtu);
        let coefficients = from.bytes(coefficients_len(blocks, header.small_mtu))?;
        Some(Self { header, coefficients, payload: from.rest() })
    }

    fn write(&self, to: &mut Message) {
        self.header.write(to);
        to.bytes(self.coefficients).bytes(self.payload);
    }

    fn read_extension(&mut self, tag: u8, value: &'a [u8]) -> Option<bool> {
        self.header.read_extension(tag, value)
    }
}

wire_newtype! {
    /// The 256 bytes of a linear checksum.
    Digest
}

wire_struct! {
    /// How far apart the packets of a probe train arrived.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ProbeResult {
        /// Which train.
        pub train: u8,
        /// The mean time between two of its packets, in microseconds.
        pub gap_us: u32,
        /// The standard error of that mean, in microseconds.
        pub error_us: u32,
    }
}

wire_enum! {
    /// What follows the [`Status`]. Kinds run from 0 to 31, and 31 is a coded packet with extension fields.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum DownstreamBody<'a> {
        /// No body. The message carries only the status.
        Keepalive = 0,
        /// The parent is one of the broadcaster's relays, and here is its pass.
        Relay(proof: Box<CredentialProof>) = 8,
        /// Stream data.
        Coded(packet: CodedPacket<'a>) = 1,
        /// As many manifests as [`Downstream::manifests_per_message`] allows. With none, an origin asks for its child's newest.
        Manifests(manifests: Vec<Manifest>) = 2,
        /// The pull with this request id will not be served.
        Reject(request_id: u8) = 3,
        /// The response to [`ReceiverReport::ranks`](super::ReceiverReport::ranks).
        Ranks(ranks: Ranks) = 9,
        /// How a probe train arrived.
        ProbeResult(result: ProbeResult) = 4,
        /// The response to [`Upstream::ChecksumRequest`](super::Upstream::ChecksumRequest).
        Digest(seq: TruncatedSeq, digest: Box<Digest>) = 5,
        /// Other parents with room, who have been told to expect the child.
        PexResponse(peers: Vec<PeerAddress>) = 6,
        /// The response to [`Upstream::TimeRequest`](super::Upstream::TimeRequest).
        TimeProof(time: Box<SignedTime>, path: Box<NoncePath>) = 20,
        /// An origin is testing its own hearing. Send this number back at once.
        Ping(number: u16) = 10,
        /// The connection is about to close.
        Close(reason: CloseReason) = 7,
        ;
        /// A kind from a later version. Its status is still read, since a gap in
        /// [`Status::counter`] would be taken for loss.
        Unknown(u8),
    }
}

/// A message from a parent to a child.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Downstream<'a> {
    /// The parent's state.
    pub status: Status,
    /// The rest of the message.
    pub body: DownstreamBody<'a>,
}

const CODED: u8 = 1;
/// A coded packet's payload runs to the end of the message. If it has extension fields, it takes
/// this kind, and they come between the status and the packet's header, after their length.
const CODED_EXTENDED: u8 = 31;

impl<'a> Downstream<'a> {
    /// The most manifests that fit in one message.
    pub const MAX_MANIFESTS: usize = 9;

    /// How many of `manifests` are sure to fit in one message, since extensions lengthen them.
    pub fn manifests_per_message(manifests: &[Manifest]) -> usize {
        /// The bytes kept for the status, its extension fields and the number of manifests.
        const HEAD_ROOM: usize = 96;
        let fit = |manifest: &Manifest| (MAX_MESSAGE - HEAD_ROOM) / manifest.encoded_len();
        manifests.iter().map(fit).fold(Self::MAX_MANIFESTS, usize::min)
    }

    /// Parses a message.
    #[inline]
    pub fn parse(message: &'a [u8]) -> Option<Self> {
        Self::parse_counting(message, &mut Skipped::default())
    }

    /// Parses a message, and notes what was unknown in it.
    #[inline]
    pub fn parse_counting(message: &'a [u8], skipped: &mut Skipped) -> Option<Self> {
        let from = &mut Reader::new(message);
        let kind = Some(from.bits(KIND_BITS)? as u8).filter(|&kind| kind < FIRST_UPSTREAM_KIND)?;
        let mut status = Status::read(from)?;
        let (mut body, extensions) = if kind == CODED_EXTENDED {
            let extensions = from.sized()?;
            (DownstreamBody::Coded(CodedPacket::read(from)?), extensions)
        } else if DownstreamBody::is_known(kind) {
            (DownstreamBody::read_fixed(kind, from)?, from.rest())
        } else {
            skipped.kind = true;
            (DownstreamBody::Unknown(kind), &[][..])
        };
        read_extensions(extensions, skipped, |tag, value| {
            Some(status.read_extension(tag, value)? || body.read_extension(tag, value)?)
        })?;
        Some(Self { status, body })
    }

    /// Writes the message.
    pub fn write(&self) -> Message {
        let mut to = Message::default();
        if let DownstreamBody::Coded(packet) = &self.body {
            let packet_len = packet.coefficients.len() + packet.payload.len();
            let room = MAX_MESSAGE - packet_len;
            self.status
                .write_coded_within(room, &packet.header, &mut to)
                .bytes(packet.coefficients)
                .bytes(packet.payload);
        } else {
            self.status.write(to.bits(self.body.kind().into(), KIND_BITS));
            self.body.write_fixed(&mut to);
            self.body.write_extensions(&mut to);
            self.status.write_extensions(&mut to);
        }
        to
    }
}

impl Status {
    /// The highest [`Self::verify_first`].
    pub const MAX_ALERT: u8 = 15;

    /// Writes all that comes before a coded packet's coefficients, so that it can be coded in place.
    #[inline]
    pub fn write_coded<'m>(&self, header: &PacketHeader, to: &'m mut Message) -> &'m mut Message {
        let blocks = blocks_for(header.len, header.small_mtu);
        let packet_len = coefficients_len(blocks, header.small_mtu)
            + usize::from(header.len).div_ceil(blocks.max(1));
        self.write_coded_within(max_coded_len(header.small_mtu) - packet_len, header, to)
    }

    /// Writes the kind, the status and the packet's header. Their extension fields are left out if
    /// the whole would then be longer than `room` bytes.
    #[inline]
    fn write_coded_within<'m>(
        &self,
        room: usize,
        header: &PacketHeader,
        to: &'m mut Message,
    ) -> &'m mut Message {
        let write_extensions = |to: &mut Message| {
            header.write_extensions(to);
            self.write_extensions(to);
        };
        write_extensions(to);
        if !to.is_empty() {
            to.truncate(0);
            self.write(to.bits(CODED_EXTENDED.into(), KIND_BITS));
            header.write(to.sized(write_extensions));
            if to.len() <= room {
                return to;
            }
            to.truncate(0);
        }
        self.write(to.bits(CODED.into(), KIND_BITS));
        header.write(to);
        to
    }
}

/// The longest message that holds a coded packet. A browser's must fit in one SCTP packet.
#[inline]
fn max_coded_len(small_mtu: bool) -> usize {
    let head = MAX_MESSAGE - MAX_BLOCKS - MAX_BLOCK_LEN;
    head + coefficients_len(MAX_BLOCKS, small_mtu) + max_block_len(small_mtu)
}

/// Whether a connection message holds coded payload.
pub fn carries_stream(message: &[u8]) -> bool {
    let kind = Reader::new(message).bits(KIND_BITS);
    kind.is_some_and(|kind| matches!(kind as u8, CODED | CODED_EXTENDED))
}

/// The epoch tag and truncated sequence number of the newest generation whose data or manifest a connection message holds.
pub fn generation_of(message: &[u8]) -> Option<(u8, u16)> {
    let down = Downstream::parse(message)?;
    match down.body {
        DownstreamBody::Coded(coded) => Some((down.status.epoch, coded.header.seq.0)),
        DownstreamBody::Manifests(manifests) => manifests
            .iter()
            .map(Manifest::number)
            .max()
            .map(|number| (number.term.tag(), number.seq as u16)),
        _ => None,
    }
}
