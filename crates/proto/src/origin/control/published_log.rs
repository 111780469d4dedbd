//! The latest generations, numbered, so that a tracker can have again those that it has missed.

use std::collections::VecDeque;

use super::message::{Outgoing, ToTracker};
use crate::TimeDelta;
use crate::edge::Published;

/// A lease starts no further back than this.
const KEPT: TimeDelta = TimeDelta::secs(5);
/// A backlog of any length may have one date.
const MOST_KEPT: usize = 512;
/// Catching up takes several ticks, so that it does not hold up the video.
const MOST_PER_TICK: usize = 32;

#[derive(Default)]
pub(super) struct PublishedLog {
    /// The serial number of the first entry.
    first: u64,
    entries: VecDeque<Published>,
}

impl PublishedLog {
    pub fn push(&mut self, published: Published) {
        let (run, time) = (published.manifest.id.epoch.run(), published.manifest.time);
        while let Some(Published { manifest: old, .. }) = self.entries.front()
            && (old.id.epoch.run() != run
                || time - old.time > KEPT
                || self.entries.len() >= MOST_KEPT)
        {
            self.entries.pop_front();
            self.first += 1;
        }
        self.entries.push_back(published);
    }

    /// Sends from the serial number `next` on, and advances that.
    pub fn send(&self, next: &mut u64, to: &mut Outgoing) {
        let unsent =
            (self.first..).zip(&self.entries).skip(next.saturating_sub(self.first) as usize);
        for (serial, published) in unsent.take(MOST_PER_TICK) {
            let (is_oldest, published) = (serial == self.first, published.clone());
            to.push(&ToTracker::Published { serial, is_oldest, published });
            *next = serial + 1;
        }
    }
}
