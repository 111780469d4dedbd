//! Drivers that run the protocol on real sockets and disks.
//!
//! A [`Driver`] runs any role over any [`Socket`] on one thread, and that thread waits for nothing
//! but the network. Whatever can block has a thread of its own, behind a bounded queue:
//!
//! ```text
//! origin:  input → Ingest → Driver<Origin> ⇄ Recorder → log
//! viewer:                   Driver<Viewer> → player::Queue → pipe, file or HTTP
//! ```

pub mod bootstrap;
pub mod clock;
mod driver;
mod egress;
pub mod gateway;
mod ingest;
pub mod key_file;
pub mod log;
pub mod monitor;
pub mod player;
mod port_map;
mod recorder;
#[cfg(test)]
mod samples;
mod socket;
mod tcp;
mod throttle;
mod udp;
mod webrtc;

pub use driver::{Driver, fresh_seed};
pub use egress::Egress;
pub use ingest::{
    Ingest, IngestBuilder, IngestError, IngestTimestamper, Input, Protocol, Renditions, RtmpError,
    RtmpSession, Rung,
};
pub use port_map::{Forward, PortMap};
pub use recorder::{Progress, Recorder};
pub use socket::Socket;
pub use throttle::{LEAST_UPLOAD_LIMIT, Throttled};
pub use udp::{FAR_AWAY, Udp, any_port_like, local_ip_towards};
pub use webrtc::WebRtc;
