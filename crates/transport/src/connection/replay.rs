//! Which packet counters a connection has already accepted.

use super::packet::COUNTER_BITS;

/// Remembers the latest 64 counters, and treats all older ones as seen.
#[derive(Default)]
pub(super) struct ReplayWindow {
    /// One more than the highest counter seen.
    next: u64,
    /// Bit `i` stands for counter `next - 1 - i`.
    seen: u64,
}

impl ReplayWindow {
    /// The counter nearest to the expected one that ends in these bits, if it is new.
    #[inline]
    pub fn unseen(&self, short_counter: u32) -> Option<u64> {
        const SPARE_BITS: u32 = u32::BITS - COUNTER_BITS;
        let distance = short_counter.wrapping_sub(self.next as u32) << SPARE_BITS;
        let ahead = i64::from(distance as i32 >> SPARE_BITS);
        let counter = self.next.checked_add_signed(ahead)?;
        let age = -1 - ahead;
        (ahead >= 0 || (age < 64 && self.seen >> age & 1 == 0)).then_some(counter)
    }

    /// Records an authenticated counter from [`Self::unseen`], and says if it is the highest yet.
    #[inline]
    pub fn record(&mut self, counter: u64) -> bool {
        let highest = counter >= self.next;
        if highest {
            self.seen = self.seen.unbounded_shl((counter + 1 - self.next) as u32);
            self.next = counter + 1;
        }
        self.seen |= 1 << (self.next - 1 - counter);
        highest
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn exactly_the_new_and_recent_counters_pass_even_as_the_short_counter_wraps(
            start in prop::sample::select(vec![0, (1 << 24) - 200, (1 << 32) - 200]),
            steps in prop::collection::vec(-80_i64..70, 1..300),
        ) {
            let mut window = ReplayWindow { next: start, seen: 0 };
            let (mut next, mut seen) = (start, BTreeSet::new());
            for step in steps {
                let counter = next.saturating_add_signed(step);
                let passes = counter + 64 >= next && seen.insert(counter);
                prop_assert_eq!(window.unseen(counter as u32 & 0xff_ffff), passes.then_some(counter));
                if passes {
                    prop_assert_eq!(window.record(counter), counter >= next);
                    next = next.max(counter + 1);
                }
            }
        }
    }
}
