//! How long segments may be.
//!
//! A playlist's target duration must never change (RFC 8216, section 6.2.1), and we cannot know how
//! far apart later keyframes will be. So it is fixed before the first playlist, and segments are cut to fit.

use std::time::Duration;

/// A keyframe sooner than this does not begin a segment.
pub(super) const MIN_DURATION: Duration = Duration::from_millis(400);
const SHORT_TARGET: Duration = Duration::from_secs(1);
/// With no keyframe by now, the next short segment begins at the next program tables.
const OVERDUE: Duration = Duration::from_millis(1_050);
/// The first short segment after a discontinuity. A player restarts its decoder on it, and polls
/// again just as the next is ready.
const FIRST_DURATION: Duration = Duration::from_millis(100);
/// The advised keyframe interval. Scene cuts may hide it in the first few segments.
const LEAST_TARGET: Duration = Duration::from_secs(2);
/// As for the origin's other playlists.
const MOST_TARGET: Duration = Duration::from_secs(10);
/// A segment that is this much longer than the target still rounds to it.
const ROUNDING: Duration = Duration::from_millis(499);
/// Players give up on a playlist with too little in it.
const SEGMENTS_TO_START: usize = 4;
/// Fewer will do if they last this long.
const DURATION_TO_START: Duration = Duration::from_millis(3_500);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Lengths {
    /// About a second, keyframe or not. Players that take only whole segments stay three behind,
    /// and VLC is slow to recover with longer ones. See journal 73.
    #[default]
    Short,
    /// From keyframe to keyframe, while the first few show how far apart those are.
    Measuring,
    /// The same, within this target. A player can then begin at any segment. See journal 1050.
    Keyframes(Duration),
}

impl Lengths {
    pub fn target(self) -> Duration {
        match self {
            Self::Short => SHORT_TARGET,
            Self::Measuring => MOST_TARGET,
            Self::Keyframes(target) => target,
        }
    }

    /// A segment of this length ends at the next program tables.
    pub fn enough(self, follows_break: bool) -> Duration {
        match self {
            Self::Short if follows_break => FIRST_DURATION,
            Self::Short => OVERDUE,
            Self::Measuring | Self::Keyframes(_) => self.target() + MIN_DURATION,
        }
    }

    /// A segment of this length ends at any packet.
    pub fn most(self) -> Duration {
        self.target() + ROUNDING
    }

    /// How far behind the newest segment players stay (section 6.3.3).
    pub fn hold_back(self) -> Duration {
        3 * self.target()
    }

    pub fn is_enough_to_start(self, segments: usize) -> bool {
        matches!(self, Self::Keyframes(_)) || segments >= SEGMENTS_TO_START
    }

    /// Fixes the target, once the segments of these `durations` are enough for a playlist.
    pub fn settle(&mut self, durations: impl ExactSizeIterator<Item = Duration> + Clone) {
        let is_enough = self.is_enough_to_start(durations.len())
            || durations.clone().sum::<Duration>() >= DURATION_TO_START;
        if *self == Self::Measuring && is_enough {
            let longest = durations.max().unwrap_or_default().as_secs_f64().round();
            *self = Self::Keyframes(Duration::from_secs_f64(longest).max(LEAST_TARGET));
        }
    }
}
