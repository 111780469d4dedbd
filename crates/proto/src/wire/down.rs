//! Messages from a supplier to a child.

use swarmcast_codec::Digest;

use super::bytes::{Message, Reader, bit};
use super::fields::{Farewell, Have, Nat, ShortSeq, Stamp, read_contact, write_contact};
use super::pass::Shown;
use crate::generation::blocks_for;
use crate::{Contact, Manifest};

/// How a supplier stands. It heads every message, so it costs no packets of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// [`Epoch::tag`](crate::Epoch::tag) of the generations that the message speaks of.
    pub epoch: u8,
    /// When it was sent.
    pub stamp: Stamp,
    /// Counts this link's messages, so that the child can tell how many were lost.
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
    pub spare: u8,
    /// How old generations are when it has verified them, in units of 32 ms.
    pub lag: u8,
    /// How much longer it will fear pollution and push nothing, from 0 to [`Status::MAX_WARY`].
    pub wary: u8,
    /// Its NAT.
    pub nat: Nat,
}

/// What a coded packet says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Its generation.
    pub seq: ShortSeq,
    /// That generation's length, which fixes the number and size of its blocks.
    pub len: u16,
    /// [`Manifest::narrow`].
    pub narrow: bool,
    /// The sender verified the generation, and so answers for this packet.
    pub verified: bool,
    /// The pull that it answers, or 0 for a push.
    pub ticket: u8,
    /// How many more packets of this push or pull will follow.
    pub left: u8,
}

/// A random linear combination of one generation's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coded<'a> {
    /// What it is.
    pub label: Label,
    /// One for each block.
    pub coefficients: &'a [u8],
    /// The combination.
    pub payload: &'a [u8],
}

/// How far apart the packets of a probe train arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// Which train.
    pub train: u8,
    /// The gap, in microseconds.
    pub gap_us: u32,
    /// Its standard error.
    pub error_us: u32,
}

/// What follows the [`Status`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DownBody<'a> {
    /// Nothing.
    Bare,
    /// The supplier is one of the broadcaster's relays, and here is its pass.
    Relay(Box<Shown>),
    /// Stream data.
    Coded(Coded<'a>),
    /// At most [`Down::MAX_MANIFESTS`] manifests.
    Manifests(Vec<Manifest>),
    /// The pull with this ticket will not be served.
    Declined(u8),
    /// How a probe train arrived.
    Measured(Timing),
    /// The answer to [`Up::Audit`](super::Up::Audit).
    Digest(ShortSeq, Box<Digest>),
    /// Other suppliers with room, who have been told to expect the child.
    Referrals(Vec<Contact>),
    /// The link is about to close.
    Bye(Farewell),
}

/// A message from a supplier to a child.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Down<'a> {
    /// How the supplier stands.
    pub status: Status,
    /// What it has to say.
    pub body: DownBody<'a>,
}

// The kinds.
const BARE: u8 = 0;
const CODED: u8 = 1;
const MANIFESTS: u8 = 2;
const DECLINED: u8 = 3;
const MEASURED: u8 = 4;
const DIGEST: u8 = 5;
const REFERRALS: u8 = 6;
const BYE: u8 = 7;

impl<'a> Down<'a> {
    /// The most manifests that fit in one message.
    pub const MAX_MANIFESTS: usize = 9;

    /// Parses a message.
    #[inline]
    pub fn parse(message: &'a [u8]) -> Option<Self> {
        let from = &mut Reader(message);
        let flags = from.u8()?;
        let (epoch, stamp, counter) = (from.u8()?, Stamp(from.u16()?), from.u8()?);
        let have = Have { newest: ShortSeq(from.u16()?), recent: from.u32()?, run: from.u8()? };
        let lease = from.u16()?;
        let status = Status {
            wary: (lease >> 12) as u8,
            nat: Nat::from_bits(flags >> 5)?,
            epoch,
            stamp,
            counter,
            have,
            granted: (lease >> 6 & 63) as u8,
            limit: (lease & 63) as u8,
            load: from.u8()?,
            spare: from.u8()?,
            lag: from.u8()?,
        };
        let body = match flags & 15 {
            BARE if bit(flags, 4) => DownBody::Relay(Shown::read(from)?),
            BARE => DownBody::Bare,
            CODED => {
                let label = Label {
                    narrow: bit(flags, 4),
                    verified: bit(flags, 7),
                    seq: ShortSeq(from.u16()?),
                    len: from.u16()?,
                    ticket: from.u8()?,
                    left: from.u8()?,
                };
                let (coefficients, payload) =
                    from.0.split_at_checked(blocks_for(label.len, label.narrow))?;
                DownBody::Coded(Coded { label, coefficients, payload })
            }
            MANIFESTS => DownBody::Manifests(from.list(Manifest::read)?),
            DECLINED => DownBody::Declined(from.u8()?),
            MEASURED => DownBody::Measured(Timing {
                train: from.u8()?,
                gap_us: from.u32()?,
                error_us: from.u32()?,
            }),
            DIGEST => DownBody::Digest(ShortSeq(from.u16()?), Box::new(Digest(from.array()?))),
            REFERRALS => DownBody::Referrals(from.list(read_contact)?),
            BYE => DownBody::Bye(Farewell::read(from)?),
            _ => return None,
        };
        Some(Self { status, body })
    }

    /// Writes the message.
    pub fn write(&self) -> Message {
        let mut message = Message::default();
        let (status, to) = (&self.status, &mut message);
        match &self.body {
            DownBody::Bare => _ = status.write(BARE, to),
            DownBody::Relay(shown) => _ = shown.write(status.write(BARE | 1 << 4, to)),
            DownBody::Coded(coded) => {
                status.write_coded(&coded.label, to).bytes(coded.coefficients).bytes(coded.payload);
            }
            DownBody::Manifests(manifests) => {
                status.write(MANIFESTS, to);
                manifests.iter().for_each(|manifest| manifest.write(to));
            }
            DownBody::Declined(ticket) => _ = status.write(DECLINED, to).u8(*ticket),
            DownBody::Measured(it) => {
                _ = status.write(MEASURED, to).u8(it.train).u32(it.gap_us).u32(it.error_us)
            }
            DownBody::Digest(seq, digest) => {
                _ = status.write(DIGEST, to).u16(seq.0).bytes(&digest.0)
            }
            DownBody::Referrals(contacts) => {
                status.write(REFERRALS, to);
                contacts.iter().for_each(|contact| write_contact(contact, to));
            }
            DownBody::Bye(why) => _ = status.write(BYE, to).u8(*why as u8),
        }
        message
    }
}

impl Status {
    /// The highest [`Self::wary`].
    pub const MAX_WARY: u8 = 15;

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
                u16::from(self.wary) << 12
                    | u16::from(self.granted & 63) << 6
                    | u16::from(self.limit & 63),
            )
            .bytes(&[self.load, self.spare, self.lag])
    }

    /// Writes all that comes before a coded packet's coefficients, so that it can be coded in place.
    #[inline]
    pub(crate) fn write_coded<'m>(&self, label: &Label, to: &'m mut Message) -> &'m mut Message {
        self.write(CODED | u8::from(label.narrow) << 4 | u8::from(label.verified) << 7, to)
            .u16(label.seq.0)
            .u16(label.len)
            .bytes(&[label.ticket, label.left])
    }
}

/// Whether a link message holds coded payload.
pub fn carries_stream(message: &[u8]) -> bool {
    message.first().is_some_and(|flags| flags & 15 == CODED)
}

/// The epoch tag and short place of the newest generation whose data or manifest a link message holds.
pub fn generation_of(message: &[u8]) -> Option<(u8, u16)> {
    let down = Down::parse(message)?;
    match down.body {
        DownBody::Coded(coded) => Some((down.status.epoch, coded.label.seq.0)),
        DownBody::Manifests(manifests) => manifests
            .iter()
            .map(|manifest| manifest.id)
            .max()
            .map(|id| (id.epoch.tag(), id.seq as u16)),
        _ => None,
    }
}
