//! How many parents a viewer may call while its own processor is behind. See journal 5251.
//!
//! To such a viewer every parent seems poor. Calling others cannot help, and each call costs both ends as much as
//! a hundred packets, and a tracker an answer. So without a bound, an overload feeds itself.

use crate::token_bucket::TokenBucket;
use crate::{Instant, TimeDelta};

/// A batch that has waited this long, which is three of a driver's ticks, was waiting for a processor.
const LONG_WAIT: TimeDelta = TimeDelta::millis(50);
/// The viewer counts as behind for this long after such a batch.
const MEMORY: TimeDelta = TimeDelta::secs(2);
/// Enough parents for a picture...
const AT_ONCE: f32 = 8.0;
/// ...and twice the calls that the final's faults make needful.
const PER_SEC: f32 = 0.5;

pub(crate) struct DialRation {
    behind_until: Instant,
    /// `None` while it keeps up.
    calls: Option<TokenBucket>,
}

impl DialRation {
    pub fn new() -> Self {
        Self { behind_until: Instant::LONG_AGO, calls: None }
    }

    /// A batch of messages is being answered, of which the first came `since`.
    pub fn on_batch(&mut self, now: Instant, since: Instant) {
        if now - since > LONG_WAIT {
            self.behind_until = now + MEMORY;
            self.calls.get_or_insert(TokenBucket::new(AT_ONCE, now));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.calls.take_if(|_| now >= self.behind_until);
        self.calls.iter_mut().for_each(|calls| _ = calls.fill(now, PER_SEC, AT_ONCE));
    }

    pub fn on_dialled(&mut self) {
        self.calls.iter_mut().for_each(|calls| calls.take(1.0));
    }

    /// How many may be called now.
    pub fn left(&self) -> usize {
        self.calls.map_or(usize::MAX, |calls| calls.level() as usize)
    }

    /// Whether a parent that still speaks may be given up for another. Those that have gone come first.
    pub fn allows_replacing(&self) -> bool {
        self.calls.is_none_or(|calls| calls.level() >= AT_ONCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    /// The calls made in 20 s by a viewer that wants one in every tick, and whose batches wait so long.
    fn calls(ration: &mut DialRation, from_ms: i64, wait_ms: i64) -> usize {
        let dials = (from_ms..from_ms + 20_000).step_by(100).filter(|&ms| {
            ration.on_batch(at(ms), at(ms - wait_ms));
            ration.tick(at(ms));
            (ration.left() > 0).then(|| ration.on_dialled()).is_some()
        });
        dials.count()
    }

    #[test]
    fn calls_are_rationed_only_while_batches_wait_for_a_processor() {
        let mut ration = DialRation::new();
        assert_eq!(calls(&mut ration, 0, 20), 200);
        assert!((17..=18).contains(&calls(&mut ration, 20_000, 80)));
        assert!(!ration.allows_replacing());
        assert!(calls(&mut ration, 40_000, 20) >= 180 && ration.allows_replacing());
    }
}
