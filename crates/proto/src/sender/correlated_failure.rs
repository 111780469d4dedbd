//! Noticing that most of the origin's children have gone at once.
//!
//! One child is given three reports' time, since losses are common. That most of them miss the
//! same report is no chance, and until it is noticed the swarm gets nothing.
//! See `journal/17-losing-the-seeds.md`.

use super::Sender;
use super::children::Child;
use crate::{Instant, Lanes};

/// Fewer children than this may well be late together by chance.
const FEW: usize = 3;

impl Sender {
    /// Takes the children that are late for quiet, if they hold two thirds of the leased lanes.
    pub fn detect_correlated_failure(&mut self, now: Instant) {
        let timers = self.children.allocator.timers;
        let is_late = |child: &Child| {
            child.lanes != Lanes::NONE && now - (child.quiet_at - timers.quiet()) >= timers.late()
        };
        let late = || self.children.iter().filter(|child| is_late(child));
        let lanes: u32 = late().map(|child| u32::from(child.lanes.count())).sum();
        if late().count() >= FEW && 3 * lanes >= 2 * self.leased() {
            for child in self.children.slots.iter_mut().flatten().filter(|child| is_late(child)) {
                child.quiet_at = child.quiet_at.min(now);
            }
        }
    }
}
