//! Messages from a parent to a child.

use swarmcast_codec::Digest;

use super::bytes::{Message, Reader, bit};
use super::credential::CredentialProof;
use super::fields::{CloseReason, Have, Nat, Timestamp, TruncatedSeq, read_contact, write_contact};
use crate::stream::generation::blocks_for;
use crate::{Manifest, PeerAddress};

/// How a parent stands. It heads every message, so it costs no packets of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// [`Epoch::tag`](crate::Epoch::tag) of the generations that the message speaks of.
    pub epoch: u8,
    /// When it was sent.
    pub stamp: Timestamp,
    /// Counts this connection's messages, so that the child can tell how many were lost.
    pub counter: u8,
    /// What can be pulled.
    pub have: Have,
    /// How many of the lanes asked for it has leased to this child.
    pub granted: u8,
    /// The most lanes that it would lease to this child.
    pub limit: u8,
    /// The leased share of its uplink, in percent.
    pub load: u8,
    /// How many packets this child could pull now.
    pub pull_credit: u8,
    /// How old generations are when it has verified them, in units of 32 ms.
    pub lag: u8,
    /// How much longer it will fear pollution and push nothing, from 0 to [`Status::MAX_ALERT`].
    pub verify_first: u8,
    /// Its NAT.
    pub nat: Nat,
}

/// What a coded packet says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketHeader {
    /// Its generation.
    pub seq: TruncatedSeq,
    /// That generation's length, which fixes the number and size of its blocks.
    pub len: u16,
    /// [`Manifest::small_mtu`].
    pub small_mtu: bool,
    /// The sender verified the generation, and so answers for this packet.
    pub verified: bool,
    /// The pull that it answers, or 0 for a push.
    pub request_id: u8,
    /// How many more packets of this push or pull will follow.
    pub left: u8,
}

/// A random linear combination of one generation's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodedPacket<'a> {
    /// What it is.
    pub header: PacketHeader,
    /// One for each block.
    pub coefficients: &'a [u8],
    /// The combination.
    pub payload: &'a [u8],
}

/// How far apart the packets of a probe train arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeResult {
    /// Which train.
    pub train: u8,
    /// The gap, in microseconds.
    pub gap_us: u32,
    /// Its standard error.
    pub error_us: u32,
}

/// What follows the [`Status`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DownstreamBody<'a> {
    /// Nothing.
    Keepalive,
    /// The parent is one of the broadcaster's relays, and here is its pass.
    Relay(Box<CredentialProof>),
    /// Stream data.
    Coded(CodedPacket<'a>),
    /// At most [`Downstream::MAX_MANIFESTS`] manifests.
    Manifests(Vec<Manifest>),
    /// The pull with this ticket will not be served.
    Reject(u8),
    /// How a probe train arrived.
    ProbeResult(ProbeResult),
    /// The answer to [`Upstream::ChecksumRequest`](super::Upstream::ChecksumRequest).
    Digest(TruncatedSeq, Box<Digest>),
    /// Other parents with room, who have been told to expect the child.
    PexResponse(Vec<PeerAddress>),
    /// The connection is about to close.
    Close(CloseReason),
}

/// A message from a parent to a child.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Downstream<'a> {
    /// How the parent stands.
    pub status: Status,
    /// What it has to say.
    pub body: DownstreamBody<'a>,
}

// The kinds.
const KEEPALIVE: u8 = 0;
const CODED: u8 = 1;
const MANIFESTS: u8 = 2;
const REJECT: u8 = 3;
const PROBE_RESULT: u8 = 4;
const DIGEST: u8 = 5;
const PEX_RESPONSE: u8 = 6;
const CLOSE: u8 = 7;

impl<'a> Downstream<'a> {
    /// The most manifests that fit in one message.
    pub const MAX_MANIFESTS: usize = 9;

    /// Parses a message.
    #[inline]
    pub fn parse(message: &'a [u8]) -> Option<Self> {
        let from = &mut Reader(message);
        let flags = from.u8()?;
        let (epoch, stamp, counter) = (from.u8()?, Timestamp(from.u16()?), from.u8()?);
        let have = Have { newest: TruncatedSeq(from.u16()?), recent: from.u32()?, run: from.u8()? };
        let lease = from.u16()?;
        let status = Status {
            verify_first: (lease >> 12) as u8,
            nat: Nat::from_bits(flags >> 5)?,
            epoch,
            stamp,
            counter,
            have,
            granted: (lease >> 6 & 63) as u8,
            limit: (lease & 63) as u8,
            load: from.u8()?,
            pull_credit: from.u8()?,
            lag: from.u8()?,
        };
        let body = match flags & 15 {
            KEEPALIVE if bit(flags, 4) => DownstreamBody::Relay(CredentialProof::read(from)?),
            KEEPALIVE => DownstreamBody::Keepalive,
            CODED => {
                let header = PacketHeader {
                    small_mtu: bit(flags, 4),
                    verified: bit(flags, 7),
                    seq: TruncatedSeq(from.u16()?),
                    len: from.u16()?,
                    request_id: from.u8()?,
                    left: from.u8()?,
                };
                let (coefficients, payload) =
                    from.0.split_at_checked(blocks_for(header.len, header.small_mtu))?;
                DownstreamBody::Coded(CodedPacket { header, coefficients, payload })
            }
            MANIFESTS => DownstreamBody::Manifests(from.list(Manifest::read)?),
            REJECT => DownstreamBody::Reject(from.u8()?),
            PROBE_RESULT => DownstreamBody::ProbeResult(ProbeResult {
                train: from.u8()?,
                gap_us: from.u32()?,
                error_us: from.u32()?,
            }),
            DIGEST => {
                DownstreamBody::Digest(TruncatedSeq(from.u16()?), Box::new(Digest(from.array()?)))
            }
            PEX_RESPONSE => DownstreamBody::PexResponse(from.list(read_contact)?),
            CLOSE => DownstreamBody::Close(CloseReason::read(from)?),
            _ => return None,
        };
        Some(Self { status, body })
    }

    /// Writes the message.
    pub fn write(&self) -> Message {
        let mut message = Message::default();
        let (status, to) = (&self.status, &mut message);
        match &self.body {
            DownstreamBody::Keepalive => _ = status.write(KEEPALIVE, to),
            DownstreamBody::Relay(shown) => _ = shown.write(status.write(KEEPALIVE | 1 << 4, to)),
            DownstreamBody::Coded(coded) => {
                status
                    .write_coded(&coded.header, to)
                    .bytes(coded.coefficients)
                    .bytes(coded.payload);
            }
            DownstreamBody::Manifests(manifests) => {
                status.write(MANIFESTS, to);
                manifests.iter().for_each(|manifest| manifest.write(to));
            }
            DownstreamBody::Reject(request_id) => _ = status.write(REJECT, to).u8(*request_id),
            DownstreamBody::ProbeResult(it) => {
                _ = status.write(PROBE_RESULT, to).u8(it.train).u32(it.gap_us).u32(it.error_us)
            }
            DownstreamBody::Digest(seq, digest) => {
                _ = status.write(DIGEST, to).u16(seq.0).bytes(&digest.0)
            }
            DownstreamBody::PexResponse(contacts) => {
                status.write(PEX_RESPONSE, to);
                contacts.iter().for_each(|contact| write_contact(contact, to));
            }
            DownstreamBody::Close(why) => _ = status.write(CLOSE, to).u8(*why as u8),
        }
        message
    }
}

impl Status {
    /// The highest [`Self::verify_first`].
    pub const MAX_ALERT: u8 = 15;

    #[inline]
    fn write<'m>(&self, kind: u8, to: &'m mut Message) -> &'m mut Message {
        to.u8(kind | (self.nat as u8) << 5)
            .u8(self.epoch)
            .u16(self.stamp.0)
            .u8(self.counter)
            .u16(self.have.newest.0)
            .u32(self.have.recent)
            .u8(self.have.run)
            .u16(
                u16::from(self.verify_first) << 12
                    | u16::from(self.granted & 63) << 6
                    | u16::from(self.limit & 63),
            )
            .bytes(&[self.load, self.pull_credit, self.lag])
    }

    /// Writes all that comes before a coded packet's coefficients, so that it can be coded in place.
    #[inline]
    pub(crate) fn write_coded<'m>(
        &self,
        header: &PacketHeader,
        to: &'m mut Message,
    ) -> &'m mut Message {
        self.write(CODED | u8::from(header.small_mtu) << 4 | u8::from(header.verified) << 7, to)
            .u16(header.seq.0)
            .u16(header.len)
            .bytes(&[header.request_id, header.left])
    }
}

/// Whether a connection message holds coded payload.
pub fn carries_stream(message: &[u8]) -> bool {
    message.first().is_some_and(|flags| flags & 15 == CODED)
}

/// The epoch tag and short place of the newest generation whose data or manifest a connection message holds.
pub fn generation_of(message: &[u8]) -> Option<(u8, u16)> {
    let down = Downstream::parse(message)?;
    match down.body {
        DownstreamBody::Coded(coded) => Some((down.status.epoch, coded.header.seq.0)),
        DownstreamBody::Manifests(manifests) => manifests
            .iter()
            .map(|manifest| manifest.id)
            .max()
            .map(|id| (id.epoch.tag(), id.seq as u16)),
        _ => None,
    }
}
