//! Sharing out the bytes that a listener's peers may leave unacknowledged. See journal 183.
//!
//! A prefix may take more while it holds less than is free, as a switch's ports share its buffer.
//! A dozen that each took half of the rest would leave nothing, so the last quarter is only for
//! those that hold next to nothing. While nobody else is refused, a prefix may also borrow all of
//! the first three quarters.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, IpPrefix, TimeDelta};

use crate::egress::{CounterHasher, Payee};

/// Nothing is lent to a prefix for this long after another has been refused.
const CONTENTION_TIME: TimeDelta = TimeDelta::secs(1);
/// Prefixes are hashed into this many counters, so that no thread waits for another to write.
const COUNTERS: usize = 1 << 15;

/// A prefix that was refused, and when.
type Refusal = (Option<IpPrefix>, Instant);

pub(super) struct Window {
    total: AtomicUsize,
    by_prefix: Box<[AtomicUsize]>,
    /// Secret, so that nobody can aim at another's counter.
    hasher: CounterHasher,
    /// The part of the total that was sent to those who may have an allowance.
    by_payee: Mutex<HashMap<Payee, usize>>,
    /// Those of the last two prefixes. The latest comes first.
    refused: Mutex<[Option<Refusal>; 2]>,
}

impl Default for Window {
    fn default() -> Self {
        let (total, hasher, by_payee, refused) = Default::default();
        let by_prefix = (0..COUNTERS).map(|_| AtomicUsize::new(0)).collect();
        Self { total, by_prefix, hasher, by_payee, refused }
    }
}

/// The part of a `limit` that is open to those who hold something already.
fn shared_part(limit: usize) -> usize {
    limit - limit / 4
}

impl Window {
    pub fn total(&self) -> usize {
        self.total.load(Relaxed)
    }

    pub fn sent_to(&self, payee: Payee) -> usize {
        self.by_payee.lock().get(&payee).copied().unwrap_or(0)
    }

    fn counter(&self, prefix: Option<IpPrefix>) -> Option<&AtomicUsize> {
        Some(&self.by_prefix[self.hasher.hash_one(prefix?) as usize % COUNTERS])
    }

    fn held_by(&self, prefix: Option<IpPrefix>) -> usize {
        self.counter(prefix).map_or(0, |it| it.load(Relaxed))
    }

    fn is_wanted_by_others(&self, now: Instant, prefix: Option<IpPrefix>) -> bool {
        let mut refused = self.refused.lock().into_iter().flatten();
        refused.any(|(who, when)| who != prefix && now - when < CONTENTION_TIME)
    }

    /// Whether `prefix` may be sent another segment.
    pub fn has_room(&self, now: Instant, prefix: Option<IpPrefix>, limit: usize) -> bool {
        let total = self.total();
        match self.held_by(prefix) {
            0 => total < limit,
            held if held + total < shared_part(limit) => true,
            _ => total < shared_part(limit) && !self.is_wanted_by_others(now, prefix),
        }
    }

    pub fn note_refusal(&self, now: Instant, prefix: Option<IpPrefix>) {
        let mut refused = self.refused.lock();
        if refused[0].is_some_and(|(who, _)| who != prefix) {
            refused.swap(0, 1);
        }
        refused[0] = Some((prefix, now));
    }

    /// Whether `prefix` holds more than it could have taken without borrowing, and others want that.
    pub fn is_loan_due(&self, now: Instant, prefix: Option<IpPrefix>, limit: usize) -> bool {
        self.held_by(prefix) > shared_part(limit) / 2 && self.is_wanted_by_others(now, prefix)
    }

    /// Notes that one connection's unacknowledged bytes have changed.
    pub fn update(&self, prefix: Option<IpPrefix>, payee: Option<Payee>, from: usize, to: usize) {
        for count in self.counter(prefix).into_iter().chain([&self.total]) {
            count.fetch_add(to.wrapping_sub(from), Relaxed);
        }
        let Some(payee) = payee else { return };
        let mut by_payee = self.by_payee.lock();
        match by_payee.remove(&payee).unwrap_or(0) + to - from {
            0 => {}
            held => _ = by_payee.insert(payee, held),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 4_000;
    const NOW: Instant = Instant::ZERO;

    fn prefix(number: u8) -> Option<IpPrefix> {
        IpPrefix::of(([64, 0, number, 1], 1).into())
    }

    /// Takes a byte at a time until it is refused. Returns how many it then holds.
    fn fill(window: &Window, now: Instant, prefix: Option<IpPrefix>) -> usize {
        while window.has_room(now, prefix, LIMIT) {
            window.update(prefix, None, 0, 1);
        }
        window.note_refusal(now, prefix);
        window.held_by(prefix)
    }

    #[test]
    fn it_takes_hundreds_of_prefixes_to_leave_nothing_for_a_newcomer() {
        let window = Window::default();
        assert!((0..=u8::MAX).all(|number| fill(&window, NOW, prefix(number)) > 0));
    }

    #[test]
    fn a_prefix_borrows_what_nobody_wants_and_gives_it_up_while_somebody_does() {
        let (window, [crowd, other]) = (Window::default(), [1, 2].map(prefix));
        assert_eq!(fill(&window, NOW, crowd), 3_000);
        assert!(!window.is_loan_due(NOW, crowd, LIMIT));

        fill(&window, NOW, other);
        assert!(window.is_loan_due(NOW, crowd, LIMIT));
        window.update(crowd, None, 3_000, 0);
        assert_eq!([crowd, other].map(|it| fill(&window, NOW, it)), [1_500, 750]);

        window.update(other, None, 750, 0);
        assert_eq!(fill(&window, NOW + CONTENTION_TIME, crowd), 3_000);
        window.update(crowd, None, 3_000, 0);
        assert!(window.by_prefix.iter().all(|it| it.load(Relaxed) == 0));
    }
}
