//! A tracker's decision on a viewer, and the parents that it names.

use crate::format::{AtMost, Bits, Field, Message, Millis, Reader, wire_struct};
use crate::stream::swarm_load::SwarmLoad;
use crate::{PeerAddress, PeerKey, TimeDelta};

/// A tracker's decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionDecision {
    /// The announcement is noted.
    AnnounceAck,
    /// Book from these parents.
    Admitted,
    /// Wait about this many seconds, or an unknown time if 0. If a parent is named, the viewer may
    /// use it only to measure its uplink.
    Queued(u8),
    /// There is no room, and none is expected soon.
    Full,
    /// Upload has run short: stop watching, and queue again.
    Shed,
    /// Too few of the peers that the viewer can reach have upload to spare. If a parent is named,
    /// the viewer may use it only to test its NAT.
    NoPath,
    /// The announcement is noted, and no more are wanted. The viewer is still named until `retry_after`.
    LastAnnounceAck,
}

wire_struct! {
    /// A tracker's reply.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct PeerResponse {
        /// The viewer's token.
        pub token: u64,
        /// When to announce, or to ask, again.
        pub retry_after: TimeDelta as Millis,
        /// The decision.
        pub decision: AdmissionDecision,
        /// The first this many parents, below 16, are the broadcaster's relays.
        pub relays: u8 as Bits<4>,
        /// The tracker is overloaded. For more parents, try peer exchange before asking it again.
        pub overloaded: bool,
        /// The origin's key, if the viewer should connect to it.
        pub origin: Option<PeerKey>,
        /// At most [`PeerResponse::MAX_PARENTS`] viewers with room.
        pub parents: Vec<PeerAddress> as AtMost<16>,
        /// Every rendition's swarm, if there is more than one and the tracker is the origin's.
        pub swarms: Vec<SwarmLoad> = 5,
        /// The tracker belongs to an origin that is passive, since its partner is broadcasting.
        pub is_passive: bool = 6,
        /// The audience is so large that only an origin's children are to announce to the passive origin.
        pub is_crowd: bool = 30,
        /// The viewer is a member only for its upload, since the swarm has no lanes for it.
        pub stay_on_edge: bool = 50,
        /// For how much more of any rendition the edge has room, in kbit/s of the stream.
        pub edge_room: u32 = 51,
        /// The edge could carry a busy scene for this swarm, so uplinks need keep nothing back for one.
        pub edge_is_reserve: bool = 52,
        /// For a browser by whose announcements others are counted: how many those are.
        pub headcount: Option<Headcount> = 61,
        /// To a tab that has shown cards: its first announcement may be its last, so that is to bring
        /// a card for each child that it has room for.
        pub is_rush: bool = 70,
    }
}

wire_struct! {
    /// A tracker's word that a browser stands for others, who no longer announce. It shows the latest
    /// in each announcement, so that a tracker which takes over can count them without hearing from them.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Headcount {
        /// How many they are.
        pub viewers: u32,
        /// The mean number of viewers in a prefix, over the whole audience.
        pub per_prefix: u8,
        /// Their mean upload.
        pub upload_lanes: u16,
        /// It differs between trackers, and at every start.
        pub issuer: u32,
        /// When it was issued, in Unix seconds.
        pub date: u64 as Bits<40>,
        /// Proves the rest, and the browser's address, to any of the stream's trackers.
        pub tag: u64,
    }
}

impl PeerResponse {
    /// The most parents in one response.
    pub const MAX_PARENTS: usize = 16;
}

/// One byte: 0 announcement noted, 1 admitted, 2 queued, 3 full, 4 shed, 5 no path, 6 last
/// announcement noted. After 2 comes one more, the expected wait in seconds, or 0 if it is unknown.
impl Field<'_> for AdmissionDecision {
    fn read(from: &mut Reader) -> Option<Self> {
        Some(match from.u8()? {
            0 => Self::AnnounceAck,
            1 => Self::Admitted,
            2 => Self::Queued(from.u8()?),
            3 => Self::Full,
            4 => Self::Shed,
            5 => Self::NoPath,
            6 => Self::LastAnnounceAck,
            _ => return None,
        })
    }

    fn write(&self, to: &mut Message) {
        match *self {
            Self::AnnounceAck => to.u8(0),
            Self::Admitted => to.u8(1),
            Self::Queued(seconds) => to.u8(2).u8(seconds),
            Self::Full => to.u8(3),
            Self::Shed => to.u8(4),
            Self::NoPath => to.u8(5),
            Self::LastAnnounceAck => to.u8(6),
        };
    }
}
