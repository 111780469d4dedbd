//! Taking back a cut to the uplink's estimate that a hiccup on the path brought on.
//!
//! For a round or two, packets held up on the way look like a queue of our own. But they then arrive
//! at about the old rate, which no slower uplink could manage. See `journal/11-uplink.md`.

use crate::{Instant, Rate, TimeDelta};

/// A cut is deep if one round leaves less than this share of the estimate.
const DEEP: f64 = 0.75;
/// Only a cut after this long without one is doubted. Doubting every one keeps real queues full.
const CALM: TimeDelta = TimeDelta::secs(15);
/// A hiccup has begun to clear by now.
const LONGEST: TimeDelta = TimeDelta::millis(1_500);
/// It clears at this share of the old estimate, at least.
const PROOF: f64 = 0.7;

pub(crate) struct SpuriousCongestionUndo {
    last_deep_cut: Instant,
    /// The estimate before a doubted cut, and when the doubt lapses.
    doubt: (Rate, Instant),
}

impl SpuriousCongestionUndo {
    pub fn new(now: Instant) -> Self {
        Self { last_deep_cut: now, doubt: (Rate::ZERO, now) }
    }

    /// A queue has changed the estimate `from` one rate `to` another.
    pub fn on_cut(&mut self, now: Instant, from: Rate, to: Rate) {
        if to < from.scaled(DEEP) && now - std::mem::replace(&mut self.last_deep_cut, now) > CALM {
            self.doubt = (from, now + LONGEST);
        }
    }

    /// What the estimate may go back to, now that the queue has `drained` at this rate.
    pub fn restored(&self, now: Instant, drained: Rate) -> Rate {
        let (before, lapses) = self.doubt;
        if now < lapses && drained > before.scaled(PROOF) {
            drained.min(before)
        } else {
            Rate::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    /// What is restored, in kbit/s, after cuts from 1,000 to 600 at these times.
    fn restored(cuts_ms: &[i64], after_ms: i64, drained_kbps: u64) -> Rate {
        let mut undo = SpuriousCongestionUndo::new(at(0));
        cuts_ms.iter().for_each(|&ms| undo.on_cut(at(ms), Rate::kbps(1_000), Rate::kbps(600)));
        undo.restored(at(cuts_ms[cuts_ms.len() - 1] + after_ms), Rate::kbps(drained_kbps))
    }

    #[test]
    fn a_queue_that_clears_at_the_old_rate_restores_the_estimate_and_no_more() {
        assert_eq!(restored(&[20_000], 300, 900), Rate::kbps(900));
        assert_eq!(restored(&[20_000], 300, 2_000), Rate::kbps(1_000));
    }

    #[test]
    fn a_cut_stands_if_the_queue_clears_slowly_or_late_or_has_been_met_before() {
        assert_eq!(restored(&[20_000], 300, 650), Rate::ZERO);
        assert_eq!(restored(&[20_000], 2_000, 900), Rate::ZERO);
        assert_eq!(restored(&[20_000, 25_000], 300, 900), Rate::ZERO);
    }
}
