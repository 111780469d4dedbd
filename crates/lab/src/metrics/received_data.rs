//! What a viewer received, and how much of it came to nothing.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, ReceiveCounters};

use super::sums::Payload;
use super::{Ledger, Metrics};

/// Bytes of a generation that has been neither played nor due.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub index: u32,
    pub bytes: u32,
    /// [`Instant::NEVER`] if it was given up.
    pub verified: Instant,
}

#[derive(Clone, Debug)]
pub struct ReceivedData {
    held: VecDeque<Held>,
    counters: ReceiveCounters,
    intake_taken: Instant,
}

impl ReceivedData {
    pub fn new(at: Instant) -> Self {
        Self { held: VecDeque::new(), counters: ReceiveCounters::default(), intake_taken: at }
    }

    pub fn hold(&mut self, held: Held) {
        self.held.push_back(held);
    }

    /// Generation `index` was played. Returns when it had been verified.
    pub fn played(&mut self, index: u32) -> Option<Instant> {
        let verified = |held: &Held| held.index == index && held.verified != Instant::NEVER;
        let place = self.held.iter().position(verified)?;
        self.held.remove(place).map(|held| held.verified)
    }

    /// Takes the oldest holding if it fell due before `at`.
    pub fn pop_overdue(&mut self, at: Instant, ledger: &Ledger) -> Option<Held> {
        self.held.front().filter(|held| ledger.entry(held.index).due < at)?;
        self.held.pop_front()
    }

    /// Takes everything.
    pub fn take(&mut self) -> VecDeque<Held> {
        std::mem::take(&mut self.held)
    }

    /// Counts what the decoder's totals have gained since they were last taken.
    pub fn took_in(&mut self, at: Instant, counters: ReceiveCounters, metrics: &mut Metrics) {
        let before = std::mem::replace(&mut self.counters, counters);
        let gained = Payload {
            received: counters.received.saturating_sub(before.received),
            dependent: counters.dependent.saturating_sub(before.dependent),
            overshoot: counters.overshoot.saturating_sub(before.overshoot),
            late: counters.late.saturating_sub(before.late),
            polluted: counters.polluted.saturating_sub(before.polluted),
            padding: counters.padding.saturating_sub(before.padding),
            unplayed: 0,
        };
        metrics.payload.merge(&gained);
        let period = std::mem::replace(&mut self.intake_taken, at)..at;
        metrics.timeline.received_by_second.spread_over_seconds(period.clone(), gained.received);
        metrics.timeline.wasted_by_second.spread_over_seconds(period, gained.wasted());
    }
}
