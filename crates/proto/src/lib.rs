//! The Swarmcast protocol, with no I/O, no clock and no ambient randomness.
//!
//! There are three [`Role`]s: the [`Origin`], the [`Viewer`] and the [`Tracker`]. A role is told
//! the time and what arrived, and speaks through a [`Net`]. Real sockets and the simulator drive
//! the same code.

mod bucket;
mod cadence;
#[cfg(test)]
mod fixtures;
mod generation;
mod keys;
mod lanes;
pub mod link;
mod numbering;
mod origin;
mod range;
mod role;
mod supply;
mod ticket;
mod tracker;
mod tuning;
mod units;
mod viewer;
mod watch_link;
pub mod webrtc;
mod window;
pub mod wire;

pub use generation::{Generation, Manifest};
pub use keys::{Fidelity, Signature, Signatures, SigningKey, StreamKey};
pub use lanes::Lanes;
pub use numbering::{Epoch, GenerationId};
pub use origin::{Origin, OriginConfig, OriginStats};
pub use range::IpPrefix;
pub use role::{
    CONNECTION_OVERHEAD, ConnectionId, MAX_MESSAGE, Net, PeerAddress, PeerKey, Role, UDP_OVERHEAD,
};
pub use ticket::{Claims, IssuerKey, MalformedTicket, Ticket, TicketPolicy};
pub use tracker::{SwarmStats, Tracker, TrackerConfig, TrackerStats};
pub use units::{Instant, Rate, TimeDelta};
pub use viewer::{
    Event, ReceiveCounters, Refusal, SkipReason, State, Viewer, ViewerConfig, ViewerStats,
};
pub use watch_link::{StreamUrl, StreamUrlError};
