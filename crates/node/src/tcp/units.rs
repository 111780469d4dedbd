//! The sizes and times by which TCP is counted.

use std::time::Duration;

/// IPv6 and TCP headers, with timestamps.
pub(super) const HEADER_BYTES: usize = 72;
/// A flood is answered for up to this long before it is noticed.
pub(super) const TICK: Duration = Duration::from_millis(10);
/// The system's resolver cannot be metered. This allows for asking twice for each kind of address.
pub(super) const LOOKUP_BYTES: usize = 4 * 150;
