//! Authenticated, encrypted links over UDP, with no I/O. `docs/protocol-links.md` has the format.
//!
//! A [`Node`] wraps a [`Role`](crate::Role). Its driver hands it datagrams and the time, and sends
//! what it leaves in an [`Outbox`].

mod aead;
mod answers;
mod bucket;
mod cipher;
mod dials;
mod egress;
mod endpoint;
mod node;
mod noise;
mod outbox;
mod packet;
mod replay;
mod secrets;
mod table;
#[cfg(test)]
mod tests;

pub use cipher::{AnswerBox, AnswerText, Cipher, HEADER_LEN, HelloBox, HelloText, TAG_LEN};
pub use egress::Gate;
pub use node::{Node, NodeConfig};
pub use noise::Noise;
pub use outbox::{Outbox, Transmit};
pub use packet::{is_hello, postcard_in};

/// [`NodeConfig::max_links`] for a viewer.
pub const VIEWER_LINKS: usize = 512;
/// [`NodeConfig::max_links`] for a relay, which supplies thousands of viewers.
pub const RELAY_LINKS: usize = 60_000;
/// [`NodeConfig::max_links`] for an origin, which gives thin shares to many viewers.
pub const ORIGIN_LINKS: usize = 30_000;
