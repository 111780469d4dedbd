//! What a viewer tells its driver.

use std::net::SocketAddr;

use crate::edge::Fetch;
use crate::{Generation, GenerationId, Instant, JoinStep, Rate, Refusal, TimeDelta};

/// Something that happened to a viewer, at the time of the call that caused it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Hand these bytes to the player now.
    Play {
        /// The verified bytes.
        generation: Generation,
        /// How far behind the origin it is, erring late.
        delay: TimeDelta,
        /// A driver that cannot write it by then must drop it and report the skip.
        deadline: Instant,
    },
    /// Every generation from `from` up to, but not including, `until` will never be played.
    /// The two lie in different epochs after the origin has restarted, or the rendition has changed.
    Skip {
        /// The first one skipped.
        from: GenerationId,
        /// The first one not skipped.
        until: GenerationId,
        /// Why.
        reason: SkipReason,
    },
    /// A generation was decoded and matched its hash.
    Verified {
        /// Its number.
        id: GenerationId,
        /// Its length in stream bytes.
        len: u32,
    },
    /// A partly received generation was given up.
    Abandoned {
        /// Its number.
        id: GenerationId,
        /// Payload bytes that had raised its rank.
        held: u32,
    },
    /// Make this request. Only a viewer with [`ViewerConfig::http`](crate::ViewerConfig::http) asks.
    Fetch(Fetch),
    /// The viewer's state changed.
    State(State),
    /// A parent was proved to have sent corrupt data, and will not be used again.
    Banned(SocketAddr),
}

/// Why a generation was not played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SkipReason {
    /// It was not decoded in time.
    Late,
    /// What was decoded did not match the origin's hash, and no repair came in time.
    Corrupt,
    /// This viewer was paused, cut off or shed, and went on from a later keyframe.
    Outage,
    /// The viewer had to leave a rendition before its next keyframe.
    Switch,
    /// The origin restarted.
    OriginRestart,
}

/// Where a viewer stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Looking for the swarm.
    Connecting,
    /// Waiting for the swarm to have room.
    Queued {
        /// The expected wait, if the queue is moving.
        estimate: Option<TimeDelta>,
    },
    /// Turned away for now. It goes on asking, slowly.
    Refused(Refusal),
    /// Admitted: receiving, forwarding and playing.
    Live,
    /// The broadcast is over and all of it has been played.
    Ended,
}

impl State {
    /// What the viewer's owner must do, if it has been turned away and waiting will not help.
    pub fn remedy(self) -> Option<String> {
        match self {
            Self::Refused(Refusal::Ticket(why)) => Some(why.to_string()),
            Self::Refused(Refusal::Version(why)) => Some(why.to_string()),
            _ => None,
        }
    }
}

/// Stream payload bytes received, and the ways in which some were of no use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReceiveCounters {
    /// All of them.
    pub received: u64,
    /// Those that were a combination of what was already held.
    pub dependent: u64,
    /// Those of a generation that was already complete.
    pub overshoot: u64,
    /// Those of a generation that had been given up or was never wanted.
    pub late: u64,
    /// Those thrown away because they were, or may have been, corrupt.
    pub polluted: u64,
    /// Those that only filled a last block.
    pub padding: u64,
}

/// A snapshot of a viewer.
#[derive(Clone, Copy, Debug, Default)]
pub struct ViewerStats {
    /// The rendition that it plays.
    pub rendition: u8,
    /// Payload received so far.
    pub counters: ReceiveCounters,
    /// Bytes fetched over HTTP so far.
    pub fetched: u64,
    /// Payload bytes forwarded so far.
    pub forwarded: u64,
    /// Those of them that were recoded from a partly received generation.
    pub recoded: u64,
    /// Neighbours that it receives from.
    pub parents: usize,
    /// How many of its parents it knows to be the broadcaster's relays.
    pub relays: usize,
    /// Neighbours that it sends to.
    pub children: usize,
    /// What it believes its uplink can carry.
    pub uplink: Rate,
    /// The most stream payload that its downlink carries, if it has lately been found full.
    pub downlink: Option<Rate>,
    /// Lanes booked from its parents.
    pub lanes_in: u8,
    /// Lanes booked by its children.
    pub lanes_out: u32,
    /// How old a generation usually is when it has been verified.
    pub lag: TimeDelta,
    /// How long after asking it first reached each of [`JoinStep::ALL`].
    pub join_times: [Option<TimeDelta>; JoinStep::ALL.len()],
    /// It fears pollution, and takes only verified data.
    pub verify_first: bool,
}
