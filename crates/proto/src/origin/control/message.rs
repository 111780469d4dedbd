//! What crosses the control connection. A datagram holds as many whole messages as fit.

use std::net::SocketAddr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::greeting::TrackerRefusal;
use super::key::TrackerKey;
use crate::auth::KeeperGroup;
use crate::edge::{Admission, CurrentPlaceKeys, LeaseUse, Published};
use crate::origin::exchange::{
    FrontendFigures, FrontendSettings, FrontendShare, LeaseAsked, PlayerMove, StreamStatus,
    SwarmReport, TimeBatch,
};
use crate::tracker::OriginOffer;
use crate::wire::{Delegation, SignedTime};
use crate::{
    ConnectionId, Epoch, MAX_TAGGED_MESSAGE, Manifest, Net, Rate, Rendition, Respondent,
    SwarmStats, TimeDelta,
};

/// Every datagram begins with this. It is the kind of no message between a parent and a child.
const KIND: u8 = 0xfc;
/// Either end takes the other for lost after this much silence.
pub(in crate::origin) const SILENCE: TimeDelta = TimeDelta::millis(1_500);
/// The most bytes of [`Terms`] in one message.
pub(super) const TERMS_PART: usize = 1_000;

#[derive(Serialize, Deserialize)]
pub(in crate::origin) enum ToOrigin {
    /// Repeated until the origin answers. `run` differs at every start of the tracker.
    Introduce {
        name: String,
        run: u64,
        key: TrackerKey,
        /// The public key that it would sign passes with.
        pass_key: [u8; 32],
    },
    /// In each tick.
    Report(Report),
    /// In each tick, for each rendition.
    Swarm(u8, SwarmReport),
    /// This viewer of ours has been told to connect to the origin, for this rendition.
    Invited(u8, SocketAddr),
    /// This viewer of ours says that it is an origin's child.
    Claimed(SocketAddr),
    /// In each tick, for each child that is not in good standing.
    Verdict(Verdict),
    /// A lease on the origin's own port: when it is granted, and once a second.
    OwnLease(SocketAddr, Rate),
    LeaseAsked(LeaseAsked),
    /// A viewer has shown this, and its signature is good.
    StaleEpoch(#[serde(with = "crate::as_wire")] Manifest),
    Time(TimeBatch),
    /// This and the next two are for the dashboard, once a second.
    Figures(FrontendFigures),
    Stats(u8, SwarmStats),
    Respondent {
        round: u8,
        ratio: f32,
        respondent: Respondent,
    },
    /// The holder of the place of this seniority has come to us.
    PlaceClaimed(u64),
    /// For the origin's own frontend, and every other tracker.
    PlayerMove(PlayerMove),
}

#[derive(Serialize, Deserialize)]
pub(in crate::origin) enum ToTracker {
    Refused(TrackerRefusal),
    /// In each tick, or less often to a tracker that nobody uses.
    Orders(Orders),
    /// Repeated until a report shows that the tracker has this `version`.
    TermsPart {
        version: u32,
        index: u8,
        count: u8,
        bytes: Vec<u8>,
    },
    /// With orders, from the origin that broadcasts: the tracker's part of one swarm's seeding.
    Offer(Rendition, OriginOffer),
    /// One of the origin's children that is the tracker's viewer: when it changes, and once a second.
    Child(Child),
    ChildLeft(u16),
    /// The generation with this serial number. The origin has none before one that `is_oldest`.
    Published {
        serial: u64,
        is_oldest: bool,
        published: Published,
    },
    /// With orders, the last manifest of each rendition that has ended.
    Ended(#[serde(with = "crate::as_wire")] Manifest),
    Time(#[serde(with = "crate::as_wire")] SignedTime),
    /// The holder of the place of this seniority has gone to another tracker.
    PlaceClaimed(u64),
    PlayerMove(PlayerMove),
}

/// How a tracker stands.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::origin) struct Report {
    /// Its own clock, in microseconds.
    pub stamp: i64,
    /// The [`Orders::serial`] and the version of the terms that it last had from this origin.
    pub orders: u32,
    pub terms: u32,
    /// The first generation of this origin's that it lacks, if it has seen a later one.
    pub missing: Option<u64>,
    pub hears_both_origins: bool,
    /// It grants leases by this origin's orders.
    pub is_following: bool,
    /// Its [`Admission::ceiling`], whichever origin gave it.
    pub edge_ceiling: Rate,
    pub leases: LeaseUse,
    /// Somebody is queued, holds a lease or waits for one.
    pub has_viewers_outside_swarms: bool,
    pub needs_small_mtu: bool,
    pub has_told_of_end: bool,
}

/// How an origin stands, and what it allows one tracker.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::origin) struct Orders {
    pub serial: u32,
    /// The latest [`Report::stamp`].
    pub echo: i64,
    #[serde(with = "crate::as_wire")]
    pub run: Epoch,
    pub is_standby: bool,
    pub unix_s: u64,
    pub stream: StreamStatus,
    pub edge: Admission,
    pub own_port: FrontendShare,
    /// After the orders with this serial number, the cap was lowered. It leaves this much for the
    /// tracker's leases on the origin's port.
    pub lowered_room: Option<(u32, Rate)>,
}

/// What seldom changes. A tracker serves nobody until it has this.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::origin) struct Terms {
    pub settings: FrontendSettings,
    /// It differs from every other tracker's, and from the origins', which is zero.
    pub number: u8,
    pub place_keys: Option<CurrentPlaceKeys>,
    /// The signed list of trackers, as a file.
    pub list: Vec<u8>,
    /// On a paid stream.
    pub passes: Option<PassTerms>,
    /// The other origin's `HOST:PORT`. It follows the rest, where release 0.7 neither writes nor reads.
    #[serde(skip)]
    pub other_origin: Option<String>,
}

impl Terms {
    pub fn to_bytes(&self) -> Vec<u8> {
        let name = self.other_origin.iter().map(postcard::to_allocvec);
        let parts = [postcard::to_allocvec(self)].into_iter().chain(name);
        parts.flat_map(|it| it.expect("every length is known")).collect()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (terms, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        Some(Self { other_origin: postcard::from_bytes(rest).ok(), ..terms })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::origin) struct PassTerms {
    #[serde(with = "crate::as_wire")]
    pub delegation: Delegation,
    /// The sellers whose tickets are good.
    pub issuers: Vec<[u8; 32]>,
    pub groups: Vec<[u8; 32]>,
    pub keepers: KeeperGroup,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::origin) struct Child {
    pub conn: u16,
    pub rendition: u8,
    pub address: SocketAddr,
    pub upload_lanes: u16,
}

/// See [`SlotHolder`](crate::slot_holder::SlotHolder).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::origin) struct Verdict {
    pub conn: u16,
    pub address: SocketAddr,
    pub has_slot: bool,
    pub is_discredited: bool,
    pub passes_nothing_on: bool,
}

/// Messages on their way to one connection. Either end may share its port. See journal 1503.
#[derive(Default)]
pub(super) struct Outgoing(Vec<Vec<u8>>);

impl Outgoing {
    pub fn push(&mut self, message: &impl Serialize) {
        let bytes = postcard::to_allocvec(message).expect("every length is known");
        assert!(bytes.len() < MAX_TAGGED_MESSAGE, "each message fits in a datagram");
        match self.0.last_mut().filter(|it| it.len() + bytes.len() <= MAX_TAGGED_MESSAGE) {
            Some(datagram) => datagram.extend(bytes),
            None => self.0.push([&[KIND], &bytes[..]].concat()),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// With no connection they are dropped.
    pub fn flush(&mut self, conn: Option<ConnectionId>, net: &mut impl Net) {
        for datagram in self.0.drain(..) {
            conn.inspect(|&conn| net.send(conn, &datagram));
        }
    }
}

/// The messages in a datagram, up to any that is malformed.
pub(super) fn parse<T: DeserializeOwned>(datagram: &[u8]) -> impl Iterator<Item = T> {
    let mut datagram = datagram.strip_prefix(&[KIND]).unwrap_or_default();
    std::iter::from_fn(move || {
        let (message, rest) = postcard::take_from_bytes(datagram).ok()?;
        datagram = rest;
        Some(message)
    })
}
