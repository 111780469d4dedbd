//! Drivers that run the protocol on real sockets.
//!
//! A [`Driver`] runs any role over any [`Socket`] on one thread, and that thread waits for nothing
//! but the network. Whatever can block has a thread of its own, behind a bounded queue:
//!
//! ```text
//! Driver<Viewer> → player::Queue → pipe, file or HTTP
//! ```

mod admission;
pub mod bootstrap;
#[cfg(target_os = "linux")]
mod bpf;
pub mod clock;
mod driver;
mod egress;
pub mod hls;
pub mod http_client;
pub mod player;
mod port_map;
#[cfg(test)]
mod samples;
mod simulated;
mod socket;
#[cfg(target_os = "linux")]
mod socket_options;
mod stream_tag;
pub mod tcp;
pub mod text_file;
mod throttle;
mod udp;
pub mod upstream;
mod webrtc;

pub use admission::Admission;
pub use clock::COALESCING_INTERVAL;
pub use driver::{Driver, Wakeups, fresh_seed};
pub use egress::{Class, Earmark, Egress, MIN_BUDGET_SHARE};
pub use port_map::{Forward, PortMap};
pub use simulated::ServerPolicy;
pub use socket::Socket;
pub use stream_tag::StreamTag;
pub use throttle::{LEAST_UPLOAD_LIMIT, Throttled};
pub use udp::{ArrivalClock, FAR_AWAY, Udp, any_port_like, local_ip_towards};
pub use webrtc::{SignalQuota, TabSockets, WebRtc};
