//! What carries a Swarmcast role's messages, with no I/O.
//!
//! [`Role`] and [`Net`] are the seam between a state machine and the network. Below that seam,
//! [`connection`] authenticates and encrypts datagrams, and [`webrtc`] decides which data channels
//! a browser opens for them. Nothing here knows what an origin, a tracker or a viewer does.
//!
//! Programs use it through `swarmcast-proto`, which re-exports what they need.

pub mod connection;
pub mod cookies;
pub mod diagnostics;
pub mod inbound;
mod join_state;
mod link;
pub mod prefix;
mod profile;
mod role;
pub mod token_bucket;
pub mod webrtc;

pub use join_state::{Departure, JoinState, JoinStep, Refusal};
pub use link::{Carrier, LinkProfile, Links};
pub use profile::Profile;
pub use role::{ConnectionId, Net, Preparer, Role};
#[cfg(test)]
use swarmcast_wire::fixtures;
use swarmcast_wire::{
    CONNECTION_OVERHEAD, Instant, MAX_MESSAGE, PeerAddress, PeerKey, Rate, StreamKey, TimeDelta,
    UDP_OVERHEAD, messages as wire,
};
