//! Counts FLV's timestamps on past their wrap, which each track passes at its own moment.

use crate::flv::{Role, Tag};
use crate::frame::millis;

const PERIOD: i64 = millis(1 << 32);

/// Follows one stream.
#[derive(Default)]
pub struct FlvClock {
    /// The last frame's own time, and what was added to that.
    last: Option<(i64, i64)>,
}

impl FlvClock {
    /// The `tag` with the time nearest to the last frame's that its timestamp can mean. At a keyframe,
    /// `recount` may say how often that has wrapped.
    pub fn unwrap<'a>(
        &mut self,
        mut tag: Tag<'a>,
        recount: impl FnOnce(i64) -> Option<i64>,
    ) -> Tag<'a> {
        let (last, added) = self.last.unwrap_or((tag.dts, 0));
        let mut dts = tag.dts + added + (last - tag.dts + PERIOD / 2).div_euclid(PERIOD) * PERIOD;
        // No picture's time is negative, and no run of jumps may add up to an overflow.
        if (tag.is_video() && dts < 0) || dts.abs() >= 20 * PERIOD {
            dts = tag.dts;
        }
        if let Role::Frame { keyframe, .. } = tag.role() {
            if keyframe && tag.is_video() {
                dts = recount(dts).unwrap_or(dts);
            }
            self.last = Some((tag.dts, dts - tag.dts));
        }
        tag.dts = dts;
        tag
    }
}
