//! How fast the origin lets tabs in. See `journal/43-neighbours-as-trackers.md`.
//!
//! Each one costs it mail now and STUN for as long as it stays, out of the same cap as the stream.
//! If the stream ran short, every tab would look for better parents, which costs more still.

use crate::token_bucket::TokenBucket;
use crate::{Instant, Rate};

/// What a tab's first seconds cost the origin.
const JOIN_BYTES: f32 = 8_000.0;
/// Over the last part of the allowance, this much of it, tabs are let in ever more slowly.
const TAPER: f32 = 0.25;
/// Turns may be saved up for this many seconds...
const SAVED_S: f32 = 0.5;
/// ...or to this many.
const SAVED_TURNS: f32 = 20.0;
/// Whatever else is being sent, this many get in each second.
const TRICKLE: f32 = 0.5;

/// A separate tracker carries no stream, and never closes it.
#[derive(Default)]
pub(super) struct BrowserJoinLimiter(Option<TokenBucket>);

impl BrowserJoinLimiter {
    /// Notes what the origin can `afford` to send beside the stream, and what it is `spending`.
    pub fn tick(&mut self, now: Instant, afford: Rate, spending: Rate) {
        let [afford, left] = [afford, afford.less(spending)].map(|it| it.as_bytes_per_sec() as f32);
        let per_sec = (afford.min(left / TAPER) / JOIN_BYTES).max(TRICKLE);
        let turns = self.0.get_or_insert(TokenBucket::new(SAVED_TURNS, now));
        turns.fill(now, per_sec, (per_sec * SAVED_S).max(SAVED_TURNS));
    }

    pub fn is_open(&self) -> bool {
        self.0.as_ref().is_none_or(|turns| turns.level() >= 1.0)
    }

    pub fn pass(&mut self) {
        self.0.iter_mut().for_each(|turns| turns.take(1.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::TICK;

    /// How many of an endless crowd get in during 10 s, of 8 Mbit/s that can be afforded.
    fn let_in(spending_kbps: u64) -> usize {
        let (mut browser_joins, mut count) = (BrowserJoinLimiter::default(), 0);
        for tick in 0..100 {
            browser_joins.tick(
                Instant::ZERO + TICK * tick,
                Rate::kbps(8_000),
                Rate::kbps(spending_kbps),
            );
            while browser_joins.is_open() {
                browser_joins.pass();
                count += 1;
            }
        }
        count
    }

    #[test]
    fn tabs_get_in_as_fast_as_can_be_afforded_and_hardly_at_all_once_that_is_spent() {
        assert!((1_200..1_300).contains(&let_in(0)));
        assert!((600..700).contains(&let_in(7_000)));
        assert!((1..30).contains(&let_in(9_000)));
    }
}
