//! Noticing that a keyframe has not come when it was due. See journal 581.

use crate::tuning::SKEW;
use crate::{Instant, TimeDelta};

#[derive(Default)]
pub(super) struct Cadence {
    /// The date of the last keyframe, and how long after the one before it that was.
    last: Option<(Instant, Option<TimeDelta>)>,
    /// The last interval between keyframes that has come twice in a row.
    interval: Option<TimeDelta>,
    /// A keyframe should have come by then.
    due: Option<Instant>,
}

impl Cadence {
    /// Takes in a frame's date. Returns whether it is the first to come in place of a keyframe.
    pub fn misses_keyframe(&mut self, came: Instant, is_keyframe: bool) -> bool {
        if is_keyframe {
            let since = self.last.map(|(last, _)| came - last);
            if let Some((new, old)) = since.zip(self.last.and_then(|(_, before)| before))
                && new.max(old) - new.min(old) <= SKEW
                && new > SKEW * 2
            {
                self.interval = Some(new);
            }
            self.last = Some((came, since));
        } else if self.due.is_none_or(|due| came <= due) {
            return false;
        }
        self.due = self.interval.map(|it| came + it);
        !is_keyframe
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    /// The times at which a keyframe is missed in 10 s of frames, if there are `keyframes` at these.
    fn missed(keyframes: &[i64]) -> Vec<i64> {
        let mut cadence = Cadence::default();
        let frames = (0..10_000).step_by(40);
        frames.filter(|ms| cadence.misses_keyframe(at(*ms), keyframes.contains(ms))).collect()
    }

    #[test]
    fn only_a_keyframe_that_a_steady_interval_foretold_is_missed() {
        assert_eq!(missed(&[0, 2_000, 4_000, 8_000]), [6_040]);
        assert_eq!(missed(&[0, 2_000, 4_000, 4_520, 6_520, 8_520]), [0; 0]);
        assert_eq!(missed(&[0, 1_000, 4_000, 9_000]), [0; 0]);
    }
}
