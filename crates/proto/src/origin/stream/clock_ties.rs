//! Tying our clock to the partner's, so that after a takeover no viewer has to read ours. See journal 1110.
//!
//! A heartbeat cannot arrive before it is sent. So what we date after its arrival was made after the
//! partner's clock had read the time in it, however late it came and whichever clock has stood still.

use std::collections::VecDeque;

use crate::TimeDelta;
use crate::tuning::SKEW;
use crate::wire::ClockTie;

/// So many heartbeats reach back further than any input that could still be played.
const MOST_KEPT: usize = 256;
/// Every manifest bears the tie for this long, since any may be the first that a viewer meets.
const IN_EVERY_MANIFEST: TimeDelta = TimeDelta::secs(4);
/// Keyframes bear it for this long, for viewers that were paused or cut off.
const IN_KEYFRAMES: TimeDelta = TimeDelta::secs(60);

#[derive(Default)]
pub(super) struct ClockTies {
    /// One for each recent heartbeat of the run that the partner last broadcast, or else one for our own last run.
    heard: VecDeque<ClockTie>,
    /// The date of our epoch's first generation, and the tie that was chosen for it.
    chosen: Option<(TimeDelta, Option<ClockTie>)>,
}

impl ClockTies {
    /// Takes the `tie` that a heartbeat gives. Viewers know only the clock of a run that `is_active`, or was.
    pub fn note(&mut self, tie: ClockTie, is_active: bool) {
        if is_active || self.heard.back().is_some_and(|it| it.run == tie.run) {
            if self.heard.len() == MOST_KEPT {
                self.heard.pop_front();
            }
            self.heard.push_back(tie);
        }
    }

    pub fn begin_epoch(&mut self) {
        self.chosen = None;
    }

    /// The tie to sign with a generation of this `date`.
    pub fn for_manifest(&mut self, date: TimeDelta, is_keyframe: bool) -> Option<ClockTie> {
        // Another rendition's first keyframe may be dated a little earlier, but none is before zero.
        let latest =
            || self.heard.iter().rfind(|it| it.ours <= (date - SKEW).max(TimeDelta::ZERO)).copied();
        let (first, tie) = *self.chosen.get_or_insert_with(|| (date, latest()));
        tie.filter(|_| date - first < if is_keyframe { IN_KEYFRAMES } else { IN_EVERY_MANIFEST })
    }
}
