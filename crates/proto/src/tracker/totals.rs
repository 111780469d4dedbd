//! Totals over the viewers that a tracker knows of, by which it admits and sheds.

#[derive(Clone, Copy, Default)]
pub(super) struct SwarmTotals {
    /// Viewers that have announced.
    pub viewers: usize,
    /// Viewers that were admitted and have yet to.
    pub expected: usize,
    pub lagging: usize,
    /// Those of either kind that are in browsers.
    pub tabs: usize,
    /// The sum of their uplinks, in lanes.
    pub capacity: u64,
    /// Viewers behind a symmetric NAT, and the uplinks of the open viewers, who alone can supply them.
    pub symmetric: usize,
    pub open_capacity: u64,
}

impl SwarmTotals {
    pub fn share_of_tabs(&self) -> f64 {
        self.tabs as f64 / (self.viewers + self.expected).max(1) as f64
    }
}
