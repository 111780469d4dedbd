//! What browsers need beyond UDP, with no I/O. `docs/browser.md` has the design.
//!
//! A data channel carries the same datagrams that UDP would, so a [`Node`](crate::connection::Node) runs
//! in a tab unchanged. The [`Signalling`] opens a channel whenever its node dials through one.

mod address;
mod long_poll;
mod signal;
mod signalling;
#[cfg(test)]
mod tests;

pub(crate) use address::{TAB_PREFIX, prefix_of_tab};
pub use address::{TabSecret, is_tab, tab_address};
pub use long_poll::{MAX_POLL_WAIT, Reply, Request, may_go_by_http};
pub use signal::{Candidate, Description, is_signal};
pub use signalling::{Signalling, Step};

/// A tab plays this much sooner than it must, to leave time for the browser's own buffer.
pub const PLAYER_BUFFER: crate::TimeDelta = crate::TimeDelta::secs(1);
/// The most of its cap that a tracker spends on mail, and on telling tabs their public addresses.
pub const HTTP_SHARE: f64 = 0.3;
/// See [`HTTP_SHARE`].
pub const STUN_SHARE: f64 = 0.25;
/// The most that it spends on telling them again.
pub const STUN_KEEPALIVE_SHARE: f64 = 0.005;
/// What a browser sends back for each datagram, on a lossy path.
pub const ACK_BYTES: usize = 75;
/// The most that DTLS and SCTP add to a datagram.
pub const CHANNEL_OVERHEAD: usize = 37 + 28;
