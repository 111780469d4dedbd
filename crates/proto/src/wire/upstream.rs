//! Messages from a child to a parent. Their kinds differ from those sent the other way.

use std::net::SocketAddr;

use super::bytes::{Message, Reader, bit};
use super::credential::CredentialProof;
use super::fields::{CloseReason, Nat, Timestamp, TruncatedSeq, Wants};
use crate::{Lanes, Manifest, PeerKey};

/// What a child saw of the parent's latest messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Feedback {
    /// The stamp of the latest.
    pub stamp: Timestamp,
    /// How much longer than the quickest it took, in units of 4 ms.
    pub queuing_delay: u8,
    /// How many arrived since the last report. If none did, the rest means nothing.
    pub received: u8,
    /// How many did not.
    pub lost: u8,
}

/// A request for packets of a generation that the parent has verified. It is served at once or
/// not at all, so a lost or stale one does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pull {
    /// The generation.
    pub seq: TruncatedSeq,
    /// How many packets, below 64.
    pub count: u8,
    /// Send the manifest too.
    pub manifest: bool,
    /// The child is catching up on the past, which can wait.
    pub backlog: bool,
    /// Names the pull in the answers. Never 0.
    pub request_id: u8,
}

/// All that a child wants of a parent. Each report replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReceiverReport {
    /// [`Epoch::tag`](crate::Epoch::tag) of the generations that it speaks of.
    pub epoch: u8,
    /// The lanes to lease.
    pub lanes: Lanes,
    /// The generations to push.
    pub wants: Wants,
    /// It fears pollution: announce generations instead of pushing them.
    pub verify_first: bool,
    /// It is not watching yet, so it may not use the reserve.
    pub newcomer: bool,
    /// It is behind a symmetric NAT, and can reach only open parents.
    pub symmetric_nat: bool,
    /// Its own uplink, in lanes.
    pub upload_lanes: u16,
    /// For the parent's rate control.
    pub feedback: Feedback,
    /// Its pass, until the parent has spoken, if the parent has a reason to look.
    pub pass: Option<Box<CredentialProof>>,
    /// At most [`ReceiverReport::MAX_PULLS`] new pulls.
    pub pulls: Vec<Pull>,
}

impl ReceiverReport {
    /// The most pulls that a parent reads from one report.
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
pub struct PexAnnounce {
    /// The key that it answers dials with.
    pub key: PeerKey,
    /// What stands between it and other viewers.
    pub nat: Nat,
    /// The lanes that this parent may find takers for.
    pub room: u8,
    /// The round trip between the two, in units of 4 ms.
    pub distance: u8,
}

/// A message from a child to a parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Upstream {
    /// Leases, pulls and feedback.
    Report(ReceiverReport),
    /// Measure my uplink.
    Probe(Probe),
    /// Send the manifests of the last this many tenths of a second.
    ManifestRequest(u8),
    /// Send this generation's digest under this secret seed, so that I can find my bad packets.
    ChecksumRequest(TruncatedSeq, [u8; 16]),
    /// Name this many other parents that a viewer behind this NAT can reach.
    PexRequest(Nat, u8),
    /// Name me to those who ask.
    PexAnnounce(PexAnnounce),
    /// A viewer at this address is about to dial you.
    PunchRequest(SocketAddr),
    /// You are behind: the origin has signed this, in a later epoch.
    StaleEpoch(Box<Manifest>),
    /// The connection is about to close.
    Close(CloseReason),
}

// The kinds.
const REPORT: u8 = 8;
const PROBE: u8 = 9;
const MANIFEST_REQUEST: u8 = 10;
const CHECKSUM_REQUEST: u8 = 11;
const PEX_REQUEST: u8 = 12;
const PUNCH_REQUEST: u8 = 13;
const STALE_EPOCH: u8 = 14;
const CLOSE: u8 = 15;

impl Upstream {
    /// Parses a message.
    pub fn parse(message: &[u8]) -> Option<Self> {
        let from = &mut Reader(message);
        let flags = from.u8()?;
        Some(match flags & 15 {
            REPORT => Self::Report(ReceiverReport {
                verify_first: bit(flags, 4),
                newcomer: bit(flags, 5),
                symmetric_nat: bit(flags, 6),
                epoch: from.u8()?,
                lanes: Lanes::from_bits(from.uint::<5>()?),
                wants: Wants { from: TruncatedSeq(from.u16()?), except: from.u32()? },
                upload_lanes: from.u16()?,
                feedback: Feedback {
                    stamp: Timestamp(from.u16()?),
                    queuing_delay: from.u8()?,
                    received: from.u8()?,
                    lost: from.u8()?,
                },
                pass: if bit(flags, 7) { Some(CredentialProof::read(from)?) } else { None },
                pulls: from.list(|from| {
                    let (seq, count, request_id) =
                        (TruncatedSeq(from.u16()?), from.u8()?, from.u8()?);
                    Some(Pull {
                        seq,
                        count: count & 63,
                        backlog: bit(count, 6),
                        manifest: bit(count, 7),
                        request_id,
                    })
                })?,
            }),
            PROBE => {
                Self::Probe(Probe { train: from.u8()?, left: from.u8()?, filler: from.0.len() })
            }
            MANIFEST_REQUEST => Self::ManifestRequest(from.u8()?),
            CHECKSUM_REQUEST => Self::ChecksumRequest(TruncatedSeq(from.u16()?), from.array()?),
            PEX_REQUEST if bit(flags, 4) => Self::PexAnnounce(PexAnnounce {
                nat: Nat::from_bits(from.u8()?)?,
                room: from.u8()?,
                distance: from.u8()?,
                key: PeerKey(from.array()?),
            }),
            PEX_REQUEST => Self::PexRequest(Nat::from_bits(from.u8()?)?, from.u8()?),
            PUNCH_REQUEST => Self::PunchRequest(from.address()?),
            STALE_EPOCH => Self::StaleEpoch(Box::new(Manifest::read(from)?)),
            CLOSE => Self::Close(CloseReason::read(from)?),
            _ => return None,
        })
    }

    /// Writes the message.
    pub fn write(&self) -> Message {
        let mut to = Message::default();
        match self {
            Self::Report(report) => {
                let Feedback { stamp, queuing_delay, received, lost } = report.feedback;
                let shows = u8::from(report.pass.is_some()) << 7;
                to.u8(REPORT
                    | shows
                    | u8::from(report.verify_first) << 4
                    | u8::from(report.newcomer) << 5
                    | u8::from(report.symmetric_nat) << 6)
                    .u8(report.epoch)
                    .uint::<5>(report.lanes.bits())
                    .u16(report.wants.from.0)
                    .u32(report.wants.except)
                    .u16(report.upload_lanes)
                    .u16(stamp.0)
                    .bytes(&[queuing_delay, received, lost]);
                if let Some(shown) = &report.pass {
                    shown.write(&mut to);
                }
                for pull in &report.pulls {
                    to.u16(pull.seq.0)
                        .u8(pull.count | u8::from(pull.backlog) << 6 | u8::from(pull.manifest) << 7)
                        .u8(pull.request_id);
                }
            }
            Self::Probe(probe) => {
                _ = to.bytes(&[PROBE, probe.train, probe.left]).extend(probe.filler)
            }
            Self::ManifestRequest(tenths) => _ = to.u8(MANIFEST_REQUEST).u8(*tenths),
            Self::ChecksumRequest(seq, seed) => _ = to.u8(CHECKSUM_REQUEST).u16(seq.0).bytes(seed),
            Self::PexRequest(nat, count) => _ = to.bytes(&[PEX_REQUEST, *nat as u8, *count]),
            Self::PexAnnounce(it) => {
                to.bytes(&[PEX_REQUEST | 1 << 4, it.nat as u8, it.room, it.distance])
                    .bytes(&it.key.0);
            }
            Self::PunchRequest(address) => _ = to.u8(PUNCH_REQUEST).address(*address),
            Self::StaleEpoch(manifest) => manifest.write(to.u8(STALE_EPOCH)),
            Self::Close(why) => _ = to.u8(CLOSE).u8(*why as u8),
        }
        to
    }
}
