//! Sharing out the bytes that a listener's peers may leave unacknowledged. See journal 183.
//!
//! A prefix may take more while it holds less than is free, as a switch's ports share its buffer.
//! A dozen that each took half of the rest would leave nothing, so the last quarter is only for
//! those that hold next to nothing. While nobody else is refused, a prefix may also borrow all of
//! the first three quarters.

use std::collections::HashMap;
use std::hash::Hash;

use swarmcast_proto::{Instant, IpPrefix, TimeDelta};

use crate::egress::Payee;

/// Nothing is lent to a prefix for this long after another has been refused.
const CONTENTION_TIME: TimeDelta = TimeDelta::secs(1);

#[derive(Default)]
pub(super) struct Window {
    total: usize,
    by_prefix: HashMap<IpPrefix, usize>,
    /// The part of the total that was sent to those who may have an allowance.
    by_payee: HashMap<Payee, usize>,
    /// The last two prefixes that were refused, and when. The latest comes first.
    refused: [Option<(Option<IpPrefix>, Instant)>; 2],
}

/// The part of a `limit` that is open to those who hold something already.
fn shared_part(limit: usize) -> usize {
    limit - limit / 4
}

fn update<K: Hash + Eq>(counts: &mut HashMap<K, usize>, key: Option<K>, from: usize, to: usize) {
    let Some(key) = key else { return };
    match counts.remove(&key).unwrap_or(0) + to - from {
        0 => {}
        held => _ = counts.insert(key, held),
    }
}

impl Window {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn sent_to(&self, payee: Payee) -> usize {
        self.by_payee.get(&payee).copied().unwrap_or(0)
    }

    fn held_by(&self, prefix: Option<IpPrefix>) -> usize {
        prefix.and_then(|it| self.by_prefix.get(&it).copied()).unwrap_or(0)
    }

    fn is_wanted_by_others(&self, now: Instant, prefix: Option<IpPrefix>) -> bool {
        let mut refused = self.refused.iter().flatten();
        refused.any(|&(who, when)| who != prefix && now - when < CONTENTION_TIME)
    }

    /// Whether `prefix` may be sent another segment.
    pub fn has_room(&self, now: Instant, prefix: Option<IpPrefix>, limit: usize) -> bool {
        match self.held_by(prefix) {
            0 => self.total < limit,
            held if self.is_wanted_by_others(now, prefix) => held + self.total < shared_part(limit),
            _ => self.total < shared_part(limit),
        }
    }

    pub fn note_refusal(&mut self, now: Instant, prefix: Option<IpPrefix>) {
        if self.refused[0].is_some_and(|(who, _)| who != prefix) {
            self.refused.swap(0, 1);
        }
        self.refused[0] = Some((prefix, now));
    }

    /// Whether `prefix` holds more than it could have taken without borrowing, and others want that.
    pub fn is_loan_due(&self, now: Instant, prefix: Option<IpPrefix>, limit: usize) -> bool {
        self.held_by(prefix) > shared_part(limit) / 2 && self.is_wanted_by_others(now, prefix)
    }

    /// Notes that one connection's unacknowledged bytes have changed.
    pub fn update(
        &mut self,
        prefix: Option<IpPrefix>,
        payee: Option<Payee>,
        from: usize,
        to: usize,
    ) {
        self.total = self.total + to - from;
        update(&mut self.by_prefix, prefix, from, to);
        update(&mut self.by_payee, payee, from, to);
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
    fn fill(window: &mut Window, now: Instant, prefix: Option<IpPrefix>) -> usize {
        while window.has_room(now, prefix, LIMIT) {
            window.update(prefix, None, 0, 1);
        }
        window.note_refusal(now, prefix);
        window.held_by(prefix)
    }

    #[test]
    fn it_takes_hundreds_of_prefixes_to_leave_nothing_for_a_newcomer() {
        let mut window = Window::default();
        assert!((0..=u8::MAX).all(|number| fill(&mut window, NOW, prefix(number)) > 0));
    }

    #[test]
    fn a_prefix_borrows_what_nobody_wants_and_gives_it_up_while_somebody_does() {
        let (mut window, [crowd, other]) = (Window::default(), [1, 2].map(prefix));
        assert_eq!(fill(&mut window, NOW, crowd), 3_000);
        assert!(!window.is_loan_due(NOW, crowd, LIMIT));

        fill(&mut window, NOW, other);
        assert!(window.is_loan_due(NOW, crowd, LIMIT));
        window.update(crowd, None, 3_000, 0);
        assert_eq!([crowd, other].map(|it| fill(&mut window, NOW, it)), [1_500, 750]);

        window.update(other, None, 750, 0);
        assert_eq!(fill(&mut window, NOW + CONTENTION_TIME, crowd), 3_000);
        window.update(crowd, None, 3_000, 0);
        assert!(window.by_prefix.is_empty());
    }
}
