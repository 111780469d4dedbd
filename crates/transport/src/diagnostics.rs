//! Why the core did what it did, as typed events in the manner of qlog.
//!
//! The core [logs](crate::Net::log) an event into the [`Outbox`](crate::connection::Outbox), and the
//! driver prints it, counts it or ignores it. Nothing is logged for a packet that is accepted.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use strum::IntoStaticStr;

use crate::wire::{AdmissionDecision, CloseReason, Purpose, Reach, TrackerMessage};
use crate::{Rate, TimeDelta};

/// A decision of the core.
#[derive(Clone, Copy, Debug, PartialEq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Diagnostic {
    /// A datagram, or the message in it, was discarded.
    PacketDropped { from: SocketAddr, reason: PacketDrop },
    /// A message was used, but for extension fields from a later version.
    FieldsSkipped { from: SocketAddr, count: u16 },
    /// The viewer has moved on in its join, or back.
    JoinStateChanged { state: crate::JoinState },
    /// A handshake with a would-be parent has begun.
    ParentConnecting { peer: SocketAddr, is_origin: bool },
    /// That handshake has completed.
    ParentConnected { peer: SocketAddr },
    /// A parent, or a handshake with one, was given up.
    ParentDropped { peer: SocketAddr, reason: ParentDrop },
    /// We have learned more about whom we can connect to.
    ReachChanged { reach: Reach },
    /// The viewer has left one rendition for another.
    RenditionSwitched { from: u8, to: u8 },
    /// An origin with a partner has taken over, or given way.
    OriginActive { is_active: bool },
    /// A viewer has become our child.
    ChildAdded { peer: SocketAddr },
    /// A child was given up.
    ChildDropped { peer: SocketAddr, reason: ChildDrop },
    /// Parents sent more than the downlink carried, so the receive budget was lowered.
    DownlinkSaturated { capacity: Rate },
    /// The processor cannot keep up, so upload was limited.
    ProcessorOverloaded { limit: Rate },
    /// The viewer has left a swarm, and will not ask to come back sooner than this.
    SwarmLeft { reason: crate::Departure, retry_after: TimeDelta },
    /// A tracker turned a viewer away, or left its request unanswered.
    ViewerRefused { viewer: SocketAddr, reason: ViewerRefusal },
    /// The origin was asked for a lease on fetching over HTTP or, with no purpose, given one back.
    LeaseRequested { purpose: Option<Purpose>, whole_stream: bool },
    /// It answered.
    LeaseDecided { is_granted: bool },
    /// An HTTP fetch of at most this many bytes has begun, for generations from this one on.
    Fetching { seq: u32, bytes: usize },
    /// An HTTP fetch, of generations from this one on, brought nothing.
    FetchFailed { seq: u32, reason: FetchFailure },
}

/// Why a packet was discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum PacketDrop {
    /// It could not be parsed.
    Malformed,
    /// Its kind is from a later version.
    UnknownKind,
    /// Its sender speaks none of our protocol versions.
    UnsupportedVersion,
    /// It names a connection that has closed, or never existed.
    UnknownConnection,
    /// It failed authentication, or is a replay.
    Unauthentic,
    /// It begins a handshake, and we have no room for another child.
    HandshakeRefused,
}

/// Why a parent was given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum ParentDrop {
    /// The handshake got no response.
    Unreachable,
    /// It closed the connection.
    Closed,
    /// It sent us away, for this reason.
    Dismissed(CloseReason),
    /// It fell silent.
    TimedOut,
    /// It delivered too little, or was not needed.
    Replaced,
    /// It said that it had the stream and granted us lanes, but sent nothing.
    Defaulted,
    /// It was proved to have lied.
    Banned,
    /// It responded from another IP prefix than the one that we were given.
    WrongPrefix,
    /// We left the mesh.
    Leaving,
}

/// Why a child was given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum ChildDrop {
    /// It closed the connection.
    Closed,
    /// It fell silent.
    TimedOut,
    /// We sent it away, and told it this reason.
    Dismissed(CloseReason),
}

/// Why a tracker did not let a viewer watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum ViewerRefusal {
    /// The tracker's own budget is spent.
    TrackerOverloaded,
    /// The swarm has no upload to spare.
    NoCapacity,
    /// Too few of those that it can reach have upload to spare.
    NoPath,
    /// Upload ran short after the viewer had been admitted.
    Shed,
    /// It has no valid ticket.
    Unauthorized,
}

impl ViewerRefusal {
    /// What a tracker's `reply` to a proven address amounts to. It sends none only for want of budget.
    pub fn of(reply: Option<&TrackerMessage>) -> Option<Self> {
        match reply {
            None => Some(Self::TrackerOverloaded),
            Some(TrackerMessage::Denied(..)) => Some(Self::Unauthorized),
            Some(TrackerMessage::PeerResponse(response)) => match response.decision {
                AdmissionDecision::AnnounceAck
                | AdmissionDecision::LastAnnounceAck
                | AdmissionDecision::Admitted => None,
                AdmissionDecision::Shed => Some(Self::Shed),
                AdmissionDecision::NoPath => Some(Self::NoPath),
                _ => Some(Self::NoCapacity),
            },
            Some(_) => None,
        }
    }
}

/// Why an HTTP fetch brought nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum FetchFailure {
    /// The request failed or timed out.
    NoResponse,
    /// The body was not what the origin signed, or not what was asked for.
    Corrupt,
    /// The object has not been made.
    NotYet,
    /// The origin no longer has it.
    Gone,
    /// The server limits the number of requests, and has had too many.
    Throttled,
    /// The server answered with another error.
    Refused,
}

impl Diagnostic {
    /// Its name in a log, such as `parent_dropped`.
    pub fn name(&self) -> &'static str {
        self.into()
    }

    /// Whether a stranger can cause one with each datagram. Logs keep these for their most detailed
    /// level, so that a flood does not drown the rest.
    pub fn is_per_packet(&self) -> bool {
        matches!(
            self,
            Self::PacketDropped { .. } | Self::FieldsSkipped { .. } | Self::ViewerRefused { .. }
        )
    }

    /// What was dropped and why, such as `("parent", "timed_out")`, if anything was.
    pub fn drop_reason(&self) -> Option<(&'static str, &'static str)> {
        match self {
            Self::PacketDropped { reason, .. } => Some(("packet", reason.into())),
            Self::FieldsSkipped { .. } => Some(("field", "unknown_tag")),
            Self::ParentDropped { reason: ParentDrop::Dismissed(why), .. } => {
                Some(("parent", why.into()))
            }
            Self::ChildDropped { reason: ChildDrop::Dismissed(why), .. } => {
                Some(("child", why.into()))
            }
            Self::ParentDropped { reason, .. } => Some(("parent", reason.into())),
            Self::ChildDropped { reason, .. } => Some(("child", reason.into())),
            Self::FetchFailed { reason, .. } => Some(("fetch", reason.into())),
            Self::ViewerRefused { reason, .. } => Some(("viewer", reason.into())),
            Self::SwarmLeft { reason, .. } => Some(("swarm", reason.name())),
            _ => None,
        }
    }
}

/// A counter for each reason to drop a packet, a peer or a viewer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DropCounters(BTreeMap<(&'static str, &'static str), u64>);

impl DropCounters {
    /// Counts `event`, if it is a drop.
    pub fn count(&mut self, event: &Diagnostic) {
        if let Some(key) = event.drop_reason() {
            *self.0.entry(key).or_default() += 1;
        }
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&key, count)| *self.0.entry(key).or_default() += count);
    }

    /// What was dropped, why, and how often, for each reason that has occurred.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
        self.0.iter().map(|(&(what, why), &count)| (what, why, count))
    }
}
