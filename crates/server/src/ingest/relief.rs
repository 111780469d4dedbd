//! When an origin of a pair leaves late video to the saved input alone. See journals 2611 and 3100.
//!
//! A takeover begins at video that was made after the other last signed any. So a trickle that is too old to
//! play keeps a sound standby off air, and a takeover by one that is as late only leaves a hole in the logs.

use swarmcast_media::Part;
use swarmcast_proto::{Instant, MAX_RENDITIONS, TimeDelta};

/// A standby needs this much video before that at which it takes over, to find that the other has stopped.
const RUN_UP: TimeDelta = TimeDelta::secs(5);

/// What an origin knows of its own input, and of its partner.
#[derive(Clone, Copy)]
pub struct Standing {
    pub is_active: bool,
    pub is_partner_active: bool,
    pub partner_has_input: bool,
    pub is_too_old: bool,
    /// It will not catch up soon.
    pub is_given_up: bool,
}

#[derive(Default)]
pub struct Relief {
    partner_had_input: Option<Instant>,
    /// By rendition.
    withheld: [bool; MAX_RENDITIONS],
}

impl Relief {
    /// An origin that withholds its video tells the other that it has no input.
    pub fn withholds(&mut self, now: Instant, part: &Part, standing: Standing) -> bool {
        if standing.partner_has_input {
            self.partner_had_input = Some(now);
        }
        let defers = if standing.is_active {
            standing.is_given_up && standing.partner_has_input
        } else {
            standing.is_partner_active && self.partner_had_input > Some(part.came + RUN_UP)
        };
        let is_withheld = &mut self.withheld[usize::from(part.rendition)];
        *is_withheld = (standing.is_too_old && defers) || (*is_withheld && !part.keyframe);
        *is_withheld
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use swarmcast_media::MediaTime;

    use super::*;

    /// The seconds of video that the active origin and its standby each take in, if their feeds have these
    /// lags, and the first's stops after `stop_s`.
    fn taken(lags_s: [i64; 2], stop_s: i64) -> [Vec<i64>; 2] {
        let at = |second| Instant::ZERO + TimeDelta::secs(second);
        let (mut reliefs, mut has_input) = ([(); 2].map(|()| Relief::default()), [true; 2]);
        let mut taken = [Vec::new(), Vec::new()];
        for (second, side) in (100..200).flat_map(|it| [(it, 0), (it, 1)]) {
            let (made, is_too_old) = (second - lags_s[side], lags_s[side] > 6);
            let part = Part {
                rendition: 0,
                came: at(made),
                time: MediaTime::from_ticks(0),
                bytes: Vec::new(),
                keyframe: true,
                frames: 1,
                start: Duration::ZERO,
                duration: Duration::ZERO,
            };
            let standing = Standing {
                is_active: side == 0,
                is_partner_active: side == 1,
                partner_has_input: has_input[1 - side],
                is_too_old,
                is_given_up: is_too_old && second >= 110,
            };
            has_input[side] = (side == 1 || second < stop_s)
                && !reliefs[side].withholds(at(second), &part, standing);
            taken[side].extend(has_input[side].then_some(made));
        }
        taken
    }

    #[test]
    fn a_late_origin_makes_way_for_a_prompt_standby_and_not_for_a_late_one() {
        assert_eq!(taken([20, 1], 200), [Vec::from_iter(80..90), Vec::from_iter(99..199)]);
        for lag_s in [7, 20, 40] {
            assert_eq!(taken([20, lag_s], 200), [Vec::from_iter(80..180), Vec::new()]);
        }
    }

    #[test]
    fn a_late_standby_is_ready_to_take_over_from_where_the_others_feed_stopped() {
        assert_eq!(taken([20, 20], 150)[1], Vec::from_iter(144..180));
    }
}
