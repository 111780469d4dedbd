//! Authenticated, encrypted connections over UDP, with no I/O. `docs/spec/connections.md` has the format.
//!
//! A [`Node`] wraps a [`Role`](crate::Role). Its driver hands it datagrams and the time, and sends
//! what it leaves in an [`Outbox`].

pub mod aead;
mod cipher;
mod egress;
mod endpoint;
mod initiator;
mod node;
mod noise;
mod outbox;
mod packet;
mod replay;
mod responder;
mod secrets;
mod shared_bucket;
mod table;
#[cfg(test)]
mod tests;
mod x25519;

pub use cipher::{
    Cipher, HEADER_LEN, InitPayload, ResponsePayload, SealedInit, SealedResponse, TAG_LEN,
};
pub use egress::EgressLimiter;
pub use endpoint::NodeConfig;
pub use node::Node;
pub use noise::Noise;
pub use outbox::{Outbox, Transmit, ip_len};
pub use packet::{is_handshake_init, is_message, unconnected_datagram, unconnected_payload};

/// [`NodeConfig::max_connections`] for a viewer.
pub const VIEWER_CONNECTIONS: usize = 512;
/// [`NodeConfig::max_connections`] for a relay, which supplies thousands of viewers.
pub const RELAY_CONNECTIONS: usize = 60_000;
/// [`NodeConfig::max_connections`] for an origin, which gives thin shares to many viewers.
pub const ORIGIN_CONNECTIONS: usize = 30_000;
