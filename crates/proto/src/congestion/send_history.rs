//! How many bytes the node had sent by each recent moment.

use crate::{Instant, TimeDelta};

const RESOLUTION: TimeDelta = TimeDelta::millis(16);
const SLOTS: i64 = 128;

pub(super) struct SendHistory {
    /// The low bits of the total, at the start of each slot.
    totals: [u32; SLOTS as usize],
    /// The slot in which it was made, which has no total.
    began: i64,
    newest: i64,
}

fn slot_at(time: Instant) -> i64 {
    time.as_micros().div_euclid(RESOLUTION.as_micros())
}

impl SendHistory {
    /// How far back it goes.
    pub const LENGTH: TimeDelta = TimeDelta::micros(RESOLUTION.as_micros() * SLOTS);

    pub fn new(now: Instant) -> Self {
        Self { totals: [0; SLOTS as usize], began: slot_at(now), newest: slot_at(now) }
    }

    /// Records the running total of bytes `sent`. Call it before sending more.
    #[inline]
    pub fn record(&mut self, now: Instant, sent: u64) {
        let slot = slot_at(now);
        for passed in (self.newest + 1).max(slot - SLOTS)..=slot {
            self.totals[passed.rem_euclid(SLOTS) as usize] = sent as u32;
        }
        self.newest = slot;
    }

    /// The bytes sent between two moments, and the time between them as rounded. `None` if they
    /// are too close together or too long ago.
    pub fn between(&self, from: Instant, to: Instant) -> Option<(u64, TimeDelta)> {
        let first = slot_at(from + RESOLUTION / 2);
        let last = slot_at(to + RESOLUTION / 2).min(self.newest);
        let total = |slot: i64| self.totals[slot.rem_euclid(SLOTS) as usize];
        (self.began.max(self.newest - SLOTS) < first && first < last)
            .then(|| (total(last).wrapping_sub(total(first)).into(), RESOLUTION * (last - first)))
    }
}
