//! Hands video to players, none of which can hold up the network thread or each other.
//!
//! Each player has a [`Queue`] and a thread that runs its [`PlayerWriter`]. A generation reaches the player
//! whole and before its deadline, or is reported as skipped or late.

mod access;
mod catch_up;
#[cfg(target_os = "linux")]
mod cutoff;
mod hls_feed;
mod http;
mod listener;
mod proxy;
mod request;
mod sink;
mod user_agent;
mod variants;
mod writer;

use std::ops::Range;

pub use access::Access;
pub use catch_up::{CatchUp, CatchUpBy};
pub use http::HttpServer;
pub use proxy::{Proxy, Site, SiteError, Standing};
pub use request::Request;
pub use sink::{Sink, cut_off_late_writes};
pub use swarmcast_media::Format;
use swarmcast_proto::{Event, Generation, GenerationId, Instant, SkipReason, TimeDelta};
pub use writer::{PlayerWriter, Queue, queue};

/// What a viewer wants of its players.
#[derive(Clone, Debug)]
pub enum PlayerCommand {
    /// Play this.
    Play {
        /// The verified bytes.
        generation: Generation,
        /// When its first byte reached the origin, on our clock and erring early.
        ingest_time: Instant,
        /// After this it must not be played.
        deadline: Instant,
    },
    /// These will not come.
    Skip(Range<GenerationId>, Cause),
}

/// What became of a command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The player has it.
    Played {
        /// What it has.
        generation: Generation,
        /// When the origin had it, erring early.
        ingest_time: Instant,
        /// When the write returned.
        written: Instant,
    },
    /// The player has it, but the write was held up until it was too old.
    Late {
        /// What it has.
        generation: Generation,
        /// How far behind the origin it was when the write returned.
        delay: TimeDelta,
    },
    /// It was ready, and the player was not.
    Dropped(Generation),
    /// These never reached the player's queue.
    Skipped(Range<GenerationId>, Cause),
}

/// Why generations were skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The viewer never had them.
    Swarm(SkipReason),
    /// The player had stopped reading.
    SlowPlayer,
}

impl PlayerCommand {
    /// The command, if any, in an event that happened at `now`.
    pub fn of(event: Event, now: Instant) -> Option<Self> {
        match event {
            Event::Play { generation, delay, deadline } => {
                Some(Self::Play { generation, ingest_time: now - delay, deadline })
            }
            Event::Skip { from, until, reason } => {
                Some(Self::Skip(from..until, Cause::Swarm(reason)))
            }
            _ => None,
        }
    }

    /// Those that it accounts for.
    pub fn generations(&self) -> Range<GenerationId> {
        match self {
            Self::Play { generation, .. } => generation.id()..generation.id().next(),
            Self::Skip(range, _) => range.clone(),
        }
    }
}
