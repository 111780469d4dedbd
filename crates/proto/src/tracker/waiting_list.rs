//! Counts a short queue exactly, for the dashboard. Its viewers call too seldom, and too much in step,
//! for an estimate. See journal 2358.

use std::collections::BTreeMap;

use crate::TimeDelta;
use crate::tuning::TICK;

const MOST_VIEWERS: usize = 64;
/// A viewer has left once its next call is this much overdue.
const GRACE: TimeDelta = TimeDelta::millis(1_500);

#[derive(Default)]
pub(super) struct WaitingList {
    /// For how much longer each counts, by its token.
    viewers: BTreeMap<u64, TimeDelta>,
    /// For this much longer, somebody may be waiting who is not listed.
    incomplete_for: TimeDelta,
}

impl WaitingList {
    /// A viewer with no picture is to ask again after this `pause`, or else waits no longer.
    pub fn note(&mut self, token: u64, pause: Option<TimeDelta>) {
        self.viewers.remove(&token);
        match pause {
            Some(pause) if self.viewers.len() == MOST_VIEWERS => self.doubt(pause),
            pause => self.viewers.extend(pause.map(|it| (token, it + GRACE))),
        }
    }

    /// Some who call after this `pause` are going unnoted.
    pub fn doubt(&mut self, pause: TimeDelta) {
        self.incomplete_for = self.incomplete_for.max(pause + GRACE);
    }

    pub fn tick(&mut self) {
        self.incomplete_for = (self.incomplete_for - TICK).max(TimeDelta::ZERO);
        self.viewers.retain(|_, left| {
            *left = *left - TICK;
            *left > TimeDelta::ZERO
        });
    }

    /// `None` if there may be more.
    pub fn count(&self) -> Option<usize> {
        (self.incomplete_for == TimeDelta::ZERO).then_some(self.viewers.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_queue_is_counted_between_its_calls_and_a_long_one_is_not() {
        let (mut list, pause) = (WaitingList::default(), Some(TimeDelta::secs(5)));
        (0..25).for_each(|token| list.note(token, pause));
        list.note(0, None);
        (0..50).for_each(|_| list.tick());
        assert_eq!(list.count(), Some(24));
        (0..100).for_each(|token| list.note(token, pause));
        assert_eq!(list.count(), None);
        (0..70).for_each(|_| list.tick());
        assert_eq!(list.count(), Some(0));
    }
}
