//! The Swarmcast protocol, with no I/O, no clock and no ambient randomness.
//!
//! There are three [`Role`]s: the [`Origin`], the [`Viewer`] and the [`Tracker`]. A role is told
//! the time and what arrived, and speaks through a [`Net`]. Real sockets and the simulator drive
//! the same code.

mod auth;
mod congestion;
pub mod connection;
pub mod diagnostics;
pub mod edge;
mod fidelity;
#[cfg(test)]
mod fixtures;
mod inbound;
mod join_state;
mod mesh_timers;
mod origin;
pub mod params;
mod prefix;
mod profile;
mod role;
mod sender;
#[cfg(feature = "simulation")]
pub mod simulation;
mod slot_holder;
mod stream;
mod token_bucket;
mod tracker;
mod tuning;
mod units;
mod viewer;
pub mod webrtc;
pub mod wire;

pub use auth::{Claims, IssuerKey, MalformedTicket, Ticket, TicketPolicy};
pub use join_state::{JoinState, JoinStep, Refusal};
pub use origin::{Origin, OriginConfig, OriginStats, Partner};
pub use params::Params;
pub use prefix::IpPrefix;
pub use profile::Profile;
pub use role::{
    CONNECTION_OVERHEAD, ConnectionId, MAX_MESSAGE, Net, PeerAddress, PeerKey, Role, UDP_OVERHEAD,
};
pub use stream::generation::{Generation, Manifest};
pub use stream::id::{Epoch, GenerationId, MAX_RENDITIONS};
pub use stream::keys::{Signature, SigningKey, StreamKey};
pub use stream::lanes::Lanes;
pub use stream::url::{StreamUrl, StreamUrlError};
pub use tracker::{Respondent, Sample, Start, SwarmStats, Tracker, TrackerConfig, TrackerStats};
pub use units::{Instant, Rate, TimeDelta};
pub use viewer::{
    Event, PathEvent, Picture, ReceiveCounters, Rendition, SkipReason, State, Viewer, ViewerConfig,
    ViewerStats,
};
