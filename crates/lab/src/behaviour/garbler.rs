//! An attacker that follows the protocol, but garbles the numbers in what it sends.
//!
//! Every pattern here names all the fields of its type, so a field that is added to a message does
//! not compile until it is either garbled or listed as left alone.

use std::net::SocketAddr;

use swarmcast_proto::wire::{
    Announcement, CodedPacket, Downstream, DownstreamBody, Feedback, Have, Nat, PacketHeader,
    PexAnnounce, Probe, ProbeResult, Pull, QoeReport, ReceiverReport, RequestHeader, Status,
    Timestamp, TrackerMessage, TruncatedSeq, Upstream, Wants,
};
use swarmcast_proto::{ConnectionId, Instant, Lanes, PeerAddress};

use super::tactic::{Fate, Tactic};
use crate::world::Dice;

const GARBLED_SHARE: f64 = 0.25;

pub struct Garbler {
    dice: Dice,
}

impl Garbler {
    pub fn new(dice: Dice) -> Self {
        Self { dice }
    }
}

impl Tactic for Garbler {
    fn outgoing(&mut self, _: Instant, _: ConnectionId, message: &[u8]) -> Fate {
        if let Some(mut down) = Downstream::parse(message) {
            down.garble(&mut self.dice);
            return Fate::Replaced(down.write());
        }
        let mut up = Upstream::parse(message).expect("the viewer writes valid messages");
        up.garble(&mut self.dice);
        Fate::Replaced(up.write())
    }

    fn edit_postcard(&mut self, payload: &mut TrackerMessage) {
        payload.garble(&mut self.dice);
    }
}

trait Garble {
    /// Replaces each number, one time in four, with an extreme or a random one.
    fn garble(&mut self, dice: &mut Dice);
}

macro_rules! garble_integers {
    ($($integer:ty),*) => {$(
        impl Garble for $integer {
            fn garble(&mut self, dice: &mut Dice) {
                if dice.chance(GARBLED_SHARE) {
                    // Half way round is the extreme of a number that wraps.
                    let opposite = self.wrapping_add(Self::MAX / 2);
                    let random = Self::from_le_bytes(dice.bytes());
                    *self = [0, Self::MAX, opposite, random][dice.below(4)];
                }
            }
        }
    )*};
}

/// Garbles the fields before `except`.
macro_rules! garble_fields {
    ($($type:ty { $($field:ident),* $(; except $($kept:ident),*)? })*) => {$(
        impl Garble for $type {
            fn garble(&mut self, dice: &mut Dice) {
                let Self { $($field,)* $($($kept: _,)*)? } = self;
                $($field.garble(dice);)*
            }
        }
    )*};
}

garble_integers!(u8, u16, u32, u64);

// Keys, signed data and payloads are left alone: forging those only gets the sender banned, and
// is what the polluters do. A probe's filler is the length of its message.
garble_fields! {
    Downstream<'_> { status, body }
    Status { epoch, stamp, counter, have, granted, limit, load, pull_credit, lag, verify_first, nat }
    Have { newest, recent, run }
    CodedPacket<'_> { header; except coefficients, payload }
    PacketHeader { seq, len, small_mtu, verified, request_id, left }
    ProbeResult { train, gap_us, error_us }
    PeerAddress { address; except key }
    ReceiverReport { epoch, lanes, wants, verify_first, newcomer, symmetric_nat, upload_lanes, feedback, pulls; except pass }
    Wants { from, except }
    Feedback { stamp, queuing_delay, received, lost }
    Pull { seq, count, manifest, backlog, request_id }
    Probe { train, left; except filler }
    PexAnnounce { nat, room, distance; except key }
    RequestHeader {
        cookie, token, nat, distance, upload_lanes, age_s, admitted, fed_by_origin, lagging, sample
    }
    QoeReport { played, missed, delay, waited_cs }
    Announcement { room; except key }
}

impl Garble for DownstreamBody<'_> {
    fn garble(&mut self, dice: &mut Dice) {
        match self {
            Self::Coded(coded) => coded.garble(dice),
            Self::Reject(request_id) => request_id.garble(dice),
            Self::ProbeResult(timing) => timing.garble(dice),
            Self::Digest(seq, _digest) => seq.garble(dice),
            Self::PexResponse(contacts) => contacts.garble(dice),
            Self::Keepalive
            | Self::Relay(_)
            | Self::Manifests(_)
            | Self::Close(_)
            | Self::Unknown(_) => {}
        }
    }
}

impl Garble for Upstream {
    fn garble(&mut self, dice: &mut Dice) {
        match self {
            Self::Report(report) => report.garble(dice),
            Self::Probe(probe) => probe.garble(dice),
            Self::ManifestRequest(tenths) => tenths.garble(dice),
            Self::ChecksumRequest(seq, _seed) => seq.garble(dice),
            Self::PexRequest(nat, count) => {
                nat.garble(dice);
                count.garble(dice);
            }
            Self::PexAnnounce(notice) => notice.garble(dice),
            Self::PunchRequest(address) => address.garble(dice),
            Self::StaleEpoch(_) | Self::Close(_) => {}
        }
    }
}

impl Garble for TrackerMessage {
    fn garble(&mut self, dice: &mut Dice) {
        match self {
            Self::TimeRequest { nonce, cookie } => {
                nonce.garble(dice);
                cookie.garble(dice);
            }
            Self::PeerRequest(header, count) => {
                header.garble(dice);
                count.garble(dice);
            }
            Self::Announce(header, announcement) => {
                header.garble(dice);
                announcement.garble(dice);
            }
            Self::CredentialRequest(header, _request) => header.garble(dice),
            Self::WithCredential(_proof, inner) => inner.garble(dice),
            // Only the origin and trackers send these.
            Self::TimeResponse(_)
            | Self::Cookie { .. }
            | Self::PeerResponse(_)
            | Self::PunchRequest { .. }
            | Self::Credential(..)
            | Self::Denied(..) => {}
        }
    }
}

impl Garble for bool {
    fn garble(&mut self, dice: &mut Dice) {
        if dice.chance(GARBLED_SHARE) {
            *self = dice.chance(0.5);
        }
    }
}

impl Garble for Nat {
    fn garble(&mut self, dice: &mut Dice) {
        if dice.chance(GARBLED_SHARE) {
            *self = Self::ALL[dice.below(Self::ALL.len())];
        }
    }
}

impl Garble for TruncatedSeq {
    fn garble(&mut self, dice: &mut Dice) {
        self.0.garble(dice);
    }
}

impl Garble for Timestamp {
    fn garble(&mut self, dice: &mut Dice) {
        self.0.garble(dice);
    }
}

impl Garble for Lanes {
    fn garble(&mut self, dice: &mut Dice) {
        let mut bits = self.bits();
        bits.garble(dice);
        *self = Self::from_bits(bits);
    }
}

impl Garble for SocketAddr {
    fn garble(&mut self, dice: &mut Dice) {
        let mut port = self.port();
        port.garble(dice);
        self.set_port(port);
    }
}

impl<T: Garble> Garble for Option<T> {
    fn garble(&mut self, dice: &mut Dice) {
        self.iter_mut().for_each(|it| it.garble(dice));
    }
}

impl<T: Garble> Garble for Vec<T> {
    fn garble(&mut self, dice: &mut Dice) {
        self.iter_mut().for_each(|it| it.garble(dice));
    }
}
