//! Drivers that run the protocol on real sockets and disks.
//!
//! A [`Driver`] runs any role over any [`Socket`] on one thread, and that thread waits for nothing
//! but the network. Whatever can block has a thread of its own, behind a bounded queue.

pub mod clock;
mod driver;
pub mod log;
mod recorder;
mod socket;
mod udp;

pub use driver::{Driver, fresh_seed};
pub use recorder::{Progress, Recorder};
pub use socket::Socket;
pub use udp::{Udp, local_ip_towards};
