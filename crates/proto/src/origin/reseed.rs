//! Pushing again what went out while too few children could [take it in](super::coverage).

use std::ops::Range;

use super::Origin;
use crate::Instant;
use crate::mesh_timers::MeshTimers;
use crate::tuning::TICK;

/// After a gap longer than this share of the greatest delay, viewers start afresh at a keyframe.
const LONGEST_GAP: f64 = 0.85;

impl Origin {
    /// Once a gap is over, has its generations go again, from the first that children still want.
    pub(super) fn mend_gap(&mut self, now: Instant) {
        let unnoticed = MeshTimers::of(self.cache.bitrate()).quiet() + TICK * 2;
        let gap = self.coverage.tick(now, self.sender.leased(), unnoticed);
        let Some(missed) = gap.and_then(|began| self.sent_since(began)) else { return };
        let end = self.next_to_go().map_or(missed.end, |next| next.min(missed.end));
        let first = (missed.start..end).find(|&seq| self.sender.is_wanted(now, seq));
        let wanted = (first.unwrap_or(end)..end).filter_map(|seq| self.cache.generation(seq));
        for generation in wanted.rev() {
            let came = self.signer.clock_began + generation.manifest().time;
            self.queue.put_back(now, came, generation.clone());
        }
    }

    /// Keeps children from pulling what is about to be pushed again, which would send it twice.
    pub(super) fn withhold_gap(&mut self) {
        let missed = self.coverage.gap().and_then(|began| self.sent_since(began));
        let first = missed.map(|it| it.start).into_iter().chain(self.next_to_go()).min();
        self.sender.scheduler.withhold(first, &self.cache);
    }

    /// The place of the next generation to be released, if it is in the window's epoch.
    fn next_to_go(&self) -> Option<u32> {
        let next = self.queue.upcoming()?.id;
        (next.epoch == self.cache.epoch()).then_some(next.seq)
    }

    /// The places of what has gone out since a gap `began`, unless that is too much to make up.
    fn sent_since(&self, began: Instant) -> Option<Range<u32>> {
        let since = began - self.signer.clock_began;
        let newest = self.cache.newest().filter(|it| it.id.epoch == self.signer.next.epoch)?;
        let first = self.cache.manifests().find(|it| it.time >= since)?;
        (newest.time - since <= self.config.max_delay.scaled(LONGEST_GAP))
            .then_some(first.id.seq..newest.id.seq + 1)
    }
}
