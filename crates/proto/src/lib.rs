//! The Swarmcast protocol, with no I/O, no clock and no ambient randomness.
//!
//! There are three [`Role`]s: the [`Origin`], the [`Viewer`] and the [`Tracker`]. A role is told
//! the time and what arrived, and speaks through a [`Net`]. Real sockets and the simulator drive
//! the same code.

mod auth;
mod congestion;
pub mod edge;
#[cfg(test)]
mod fixtures;
mod mesh_timers;
mod origin;
pub mod params;
mod sender;
#[cfg(feature = "simulation")]
pub mod simulation;
mod slot_holder;
mod stream;
mod tracker;
mod tuning;
mod viewer;

/// Every message, as `docs/spec/` specifies it.
pub mod wire {
    pub(crate) use swarmcast_wire::format;
    pub use swarmcast_wire::messages::*;
}

pub use auth::TicketPolicy;
pub use origin::{Origin, OriginConfig, OriginStats, Partner};
pub use params::Params;
pub use stream::rendition::Rendition;
pub use swarmcast_transport::prefix::IpPrefix;
pub use swarmcast_transport::{
    ConnectionId, JoinState, JoinStep, Net, Profile, Refusal, Role, connection, diagnostics, webrtc,
};
use swarmcast_transport::{inbound, prefix, token_bucket};
use swarmcast_wire::fidelity;
pub use swarmcast_wire::{
    CONNECTION_OVERHEAD, Claims, Epoch, Generation, GenerationId, Instant, IssuerKey, Lanes,
    MAX_MESSAGE, MAX_RENDITIONS, MalformedTicket, Manifest, PeerAddress, PeerKey, Rate, Signature,
    SigningKey, StreamKey, StreamUrl, StreamUrlError, Ticket, TimeDelta, UDP_OVERHEAD,
};
pub use tracker::{Respondent, Sample, Start, SwarmStats, Tracker, TrackerConfig, TrackerStats};
pub use viewer::{
    Event, PathEvent, Picture, ReceiveCounters, SkipReason, State, Viewer, ViewerConfig,
    ViewerStats,
};
