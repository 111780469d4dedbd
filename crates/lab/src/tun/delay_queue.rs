//! Packets on their way.

use std::collections::BTreeMap;

use swarmcast_proto::Instant;

/// Items that come out by their times, and in the order in which they went in if those are equal.
pub(crate) struct DelayQueue<T> {
    held: BTreeMap<(Instant, u64), T>,
    pushed: u64,
}

impl<T> Default for DelayQueue<T> {
    fn default() -> Self {
        Self { held: BTreeMap::new(), pushed: 0 }
    }
}

impl<T> DelayQueue<T> {
    pub fn push(&mut self, due: Instant, item: T) {
        self.pushed += 1;
        self.held.insert((due, self.pushed), item);
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.held.first_key_value().map(|(&(due, _), _)| due)
    }

    /// The first item whose time has come, with that time.
    pub fn pop_due(&mut self, now: Instant) -> Option<(Instant, T)> {
        let due = self.next_due().filter(|&due| due <= now)?;
        self.held.pop_first().map(|(_, item)| (due, item))
    }
}
