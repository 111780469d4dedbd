//! What the swarm has saved.

/// The bytes of media that have come from each source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Those that the player was given from the swarm.
    pub from_swarm: u64,
    /// Those that the CDN sent.
    pub from_cdn: u64,
}

impl Totals {
    /// The swarm's share, from 0 to 1.
    pub fn saved(self) -> f64 {
        self.from_swarm as f64 / (self.from_swarm + self.from_cdn).max(1) as f64
    }
}
