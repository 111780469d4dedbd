//! Which origin's bill a separate tracker's viewers go on. See journal 2350.

use std::collections::VecDeque;

use crate::edge::Usage;
use crate::{Epoch, Instant, TimeDelta};

/// About how long an origin takes to save a figure that it has been sent.
const SAVING_TIME: TimeDelta = TimeDelta::millis(600);

/// Which of the two origins, and which run of it.
type Payer = (usize, Epoch);

/// A running total for each origin. Together they make the tracker's own.
#[derive(Default)]
pub(in crate::origin) struct BillSplit {
    parts: [Usage; 2],
    payer: Option<Payer>,
    /// The payer's part as it was sent, from the latest that it should have saved.
    sent: VecDeque<(Instant, Usage)>,
}

impl BillSplit {
    /// Says who pays now, and when that was last `heard`. What the last payer may not have saved is
    /// left for the next. If it is alive, it is told to take that off.
    pub fn follow(&mut self, payer: Option<Payer>, heard: Instant) {
        let last = std::mem::replace(&mut self.payer, payer);
        if last != payer {
            if let Some(((index, _), (_, saved))) = last.zip(self.sent.pop_front()) {
                self.parts[index] = saved;
            }
            self.sent.clear();
        }
        while self.sent.get(1).is_some_and(|&(sent, _)| heard >= sent + SAVING_TIME) {
            self.sent.pop_front();
        }
    }

    /// Lays any change in the `total` to the payer, and returns both parts.
    pub fn update(&mut self, now: Instant, total: Usage) -> [Usage; 2] {
        if let Some((index, _)) = self.payer {
            // A run counts from the first figure that it hears, so that must have nothing new.
            if !self.sent.is_empty() {
                self.parts[index] = total.less(self.parts[1 - index]);
            }
            self.sent.push_back((now, self.parts[index]));
        }
        self.parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{EPOCH, at};

    #[test]
    fn a_new_payer_is_billed_only_for_what_the_last_cannot_have_saved() {
        let mut split = BillSplit::default();
        let mut second = |second: i64, payer, heard_ms| {
            split.follow(Some((payer, EPOCH)), at(heard_ms));
            let total = Usage { bytes: 10 * second as u64, requests: 0 };
            split.update(at(1_000 * second), total).map(|it| it.bytes)
        };
        (0..6).for_each(|nth| assert_eq!(second(nth, 0, 1_000 * nth), [10 * nth as u64, 0]));
        assert_eq!(second(6, 0, 5_100), [60, 0]);
        assert_eq!([second(7, 1, 7_000), second(8, 1, 8_000)], [[40, 0], [40, 40]]);
    }
}
