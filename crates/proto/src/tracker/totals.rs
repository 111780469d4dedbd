//! Totals over the viewers that a tracker knows of, leaving out those beyond their prefix's limit.

#[derive(Clone, Copy, Default)]
pub(super) struct SwarmTotals {
    /// Viewers that have announced.
    pub viewers: usize,
    /// Viewers that were admitted and have yet to.
    pub expected: usize,
    /// Those of either kind that call by a socket.
    pub sockets: usize,
    /// The same, with those beyond their prefix's limit. Behind carriers they are nearly all.
    pub all_sockets: usize,
    /// The sum of their uplinks, in lanes.
    pub capacity: u64,
}
