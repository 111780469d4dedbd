//! Timers to the millisecond. A storm sets millions a second, which is too many for a heap.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, TimeDelta};

const SLOT: TimeDelta = TimeDelta::millis(1);

pub struct Wheel<T> {
    /// When the first slot is due.
    next: Instant,
    slots: VecDeque<Vec<T>>,
}

impl<T> Wheel<T> {
    pub fn new(start: Instant) -> Self {
        Self { next: start, slots: VecDeque::new() }
    }

    /// It comes out no earlier than `due`.
    pub fn insert(&mut self, due: Instant, timer: T) {
        let wait_us = (due - self.next).as_micros().max(0) as usize;
        let slot = wait_us.div_ceil(SLOT.as_micros() as usize);
        if slot >= self.slots.len() {
            self.slots.resize_with(slot + 1, Vec::new);
        }
        self.slots[slot].push(timer);
    }

    /// The next slot, if it is due, and when it was.
    pub fn pop(&mut self, now: Instant) -> Option<(Instant, Vec<T>)> {
        let due = Some(self.next).filter(|&due| due <= now)?;
        self.next += SLOT;
        Some((due, self.slots.pop_front().unwrap_or_default()))
    }
}
