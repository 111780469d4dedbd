//! Messages from a child to a supplier. Their kinds differ from those sent the other way.

use std::net::SocketAddr;

use super::bytes::{Message, Reader, bit};
use super::fields::{Farewell, Nat, ShortSeq, Stamp, Wants};
use super::pass::Shown;
use crate::{Lanes, LinkKey, Manifest};

/// What a child saw of the supplier's latest messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Feedback {
    /// The stamp of the latest.
    pub stamp: Stamp,
    /// How much longer than the quickest it took, in units of 4 ms.
    pub excess: u8,
    /// How many arrived since the last report. If none did, the rest means nothing.
    pub received: u8,
    /// How many did not.
    pub lost: u8,
}

/// A request for packets of a generation that the supplier has verified. It is served at once or
/// not at all, so a lost or stale one does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pull {
    /// The generation.
    pub seq: ShortSeq,
    /// How many packets, below 64.
    pub count: u8,
    /// Send the manifest too.
    pub manifest: bool,
    /// The child is catching up on the past, which can wait.
    pub backlog: bool,
    /// Names the pull in the answers. Never 0.
    pub ticket: u8,
}

/// All that a child wants of a supplier. Each report replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// [`Epoch::tag`](crate::Epoch::tag) of the generations that it speaks of.
    pub epoch: u8,
    /// The lanes to lease.
    pub lanes: Lanes,
    /// The generations to push.
    pub wants: Wants,
    /// It fears pollution: announce generations instead of pushing them.
    pub wary: bool,
    /// It is not watching yet, so it may not use the reserve.
    pub newcomer: bool,
    /// It is behind a symmetric NAT, and can reach only open suppliers.
    pub cornered: bool,
    /// Its own uplink, in lanes.
    pub strength: u16,
    /// For the supplier's rate control.
    pub feedback: Feedback,
    /// Its pass, until the supplier has spoken, if the supplier has a reason to look.
    pub pass: Option<Box<Shown>>,
    /// At most [`Report::MAX_PULLS`] new pulls.
    pub pulls: Vec<Pull>,
}

impl Report {
    /// The most pulls that a supplier reads from one report.
    pub const MAX_PULLS: usize = 32;
}

/// One packet of a train sent back to back, to measure the sender's uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    /// Which train.
    pub train: u8,
    /// How many packets follow it.
    pub left: u8,
    /// How many filler bytes it carries.
    pub filler: usize,
}

/// A child's word that it has room for children of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The key that it answers dials with.
    pub key: LinkKey,
    /// What stands between it and other viewers.
    pub nat: Nat,
    /// The lanes that this supplier may find takers for.
    pub room: u8,
    /// The round trip between the two, in units of 4 ms.
    pub distance: u8,
}

/// A message from a child to a supplier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Up {
    /// Leases, pulls and feedback.
    Report(Report),
    /// Measure my uplink.
    Probe(Probe),
    /// Send the manifests of the last this many tenths of a second.
    Tune(u8),
    /// Send this generation's digest under this secret seed, so that I can find my bad packets.
    Audit(ShortSeq, [u8; 16]),
    /// Name this many other suppliers that a viewer behind this NAT can reach.
    Refer(Nat, u8),
    /// Name me to those who ask.
    Notice(Notice),
    /// A viewer at this address is about to dial you.
    Introduce(SocketAddr),
    /// You are behind: the origin has signed this, in a later epoch.
    Newer(Box<Manifest>),
    /// The link is about to close.
    Bye(Farewell),
}

// The kinds.
const REPORT: u8 = 8;
const PROBE: u8 = 9;
const TUNE: u8 = 10;
const AUDIT: u8 = 11;
const REFER: u8 = 12;
const INTRODUCE: u8 = 13;
const NEWER: u8 = 14;
const BYE: u8 = 15;

impl Up {
    /// Parses a message.
    pub fn parse(message: &[u8]) -> Option<Self> {
        let from = &mut Reader(message);
        let flags = from.u8()?;
        Some(match flags & 15 {
            REPORT => Self::Report(Report {
                wary: bit(flags, 4),
                newcomer: bit(flags, 5),
                cornered: bit(flags, 6),
                epoch: from.u8()?,
                lanes: Lanes::from_bits(from.uint::<5>()?),
                wants: Wants { from: ShortSeq(from.u16()?), except: from.u32()? },
                strength: from.u16()?,
                feedback: Feedback {
                    stamp: Stamp(from.u16()?),
                    excess: from.u8()?,
                    received: from.u8()?,
                    lost: from.u8()?,
                },
                pass: if bit(flags, 7) { Some(Shown::read(from)?) } else { None },
                pulls: from.list(|from| {
                    let (seq, count, ticket) = (ShortSeq(from.u16()?), from.u8()?, from.u8()?);
                    Some(Pull {
                        seq,
                        count: count & 63,
                        backlog: bit(count, 6),
                        manifest: bit(count, 7),
                        ticket,
                    })
                })?,
            }),
            PROBE => {
                Self::Probe(Probe { train: from.u8()?, left: from.u8()?, filler: from.0.len() })
            }
            TUNE => Self::Tune(from.u8()?),
            AUDIT => Self::Audit(ShortSeq(from.u16()?), from.array()?),
            REFER if bit(flags, 4) => Self::Notice(Notice {
                nat: Nat::from_bits(from.u8()?)?,
                room: from.u8()?,
                distance: from.u8()?,
                key: LinkKey(from.array()?),
            }),
            REFER => Self::Refer(Nat::from_bits(from.u8()?)?, from.u8()?),
            INTRODUCE => Self::Introduce(from.address()?),
            NEWER => Self::Newer(Box::new(Manifest::read(from)?)),
            BYE => Self::Bye(Farewell::read(from)?),
            _ => return None,
        })
    }

    /// Writes the message.
    pub fn write(&self) -> Message {
        let mut to = Message::default();
        match self {
            Self::Report(report) => {
                let Feedback { stamp, excess, received, lost } = report.feedback;
                let shows = u8::from(report.pass.is_some()) << 7;
                to.u8(REPORT
                    | shows
                    | u8::from(report.wary) << 4
                    | u8::from(report.newcomer) << 5
                    | u8::from(report.cornered) << 6)
                    .u8(report.epoch)
                    .uint::<5>(report.lanes.bits())
                    .u16(report.wants.from.0)
                    .u32(report.wants.except)
                    .u16(report.strength)
                    .u16(stamp.0)
                    .bytes(&[excess, received, lost]);
                if let Some(shown) = &report.pass {
                    shown.write(&mut to);
                }
                for pull in &report.pulls {
                    to.u16(pull.seq.0)
                        .u8(pull.count | u8::from(pull.backlog) << 6 | u8::from(pull.manifest) << 7)
                        .u8(pull.ticket);
                }
            }
            Self::Probe(probe) => {
                _ = to.bytes(&[PROBE, probe.train, probe.left]).extend(probe.filler)
            }
            Self::Tune(tenths) => _ = to.u8(TUNE).u8(*tenths),
            Self::Audit(seq, seed) => _ = to.u8(AUDIT).u16(seq.0).bytes(seed),
            Self::Refer(nat, count) => _ = to.bytes(&[REFER, *nat as u8, *count]),
            Self::Notice(it) => {
                to.bytes(&[REFER | 1 << 4, it.nat as u8, it.room, it.distance]).bytes(&it.key.0);
            }
            Self::Introduce(address) => _ = to.u8(INTRODUCE).address(*address),
            Self::Newer(manifest) => manifest.write(to.u8(NEWER)),
            Self::Bye(why) => _ = to.u8(BYE).u8(*why as u8),
        }
        to
    }
}
