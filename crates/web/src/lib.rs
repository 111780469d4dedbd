//! The viewer in a browser tab.
//!
//! A [`Tab`] is the same [`Node`](swarmcast_proto::connection::Node) that runs on a UDP port, with the
//! choice of which channel or request carries each datagram. The page, in `web/`, is its [`Host`]:
//! it owns the browser's objects and knows nothing of the protocol.

mod channels;
mod diagnostics;
mod head_start;
mod host;
mod path_event;
mod picture;
mod replayer;
mod rtp_support;
mod sdp;
mod servers;
mod silence;
mod tab;

pub use host::Host;
pub use replayer::Replayer;
pub use tab::{Stats, Tab};
