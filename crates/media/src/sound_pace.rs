//! Bends a browser's timeline to the pace of sound that the origin carries as it came. See journal 1461.
//!
//! A browser plays frames of sound one after another, and shows pictures by their timestamps. So
//! where the sound's timestamps stray from its length, both tracks are moved to where it is heard.

use crate::frame::{TICKS_PER_S, millis};

/// A smaller error cannot be noticed, and may be only rounding.
const TOLERANCE_TICKS: i64 = millis(20);
/// Chromium cuts sound that overlaps by a millisecond.
const OVERLAP_TICKS: i64 = millis(1) - 5;
/// The most by which one chunk moves against the last. It is less than a picture lasts.
const MAX_STEP_TICKS: i64 = millis(15);
/// A wider gap between chunks is a hole that the player crosses, which puts it in step again.
const MAX_GAP_TICKS: i64 = millis(50);

/// A chunk's sound.
pub(crate) struct SoundRun {
    /// By its timestamps.
    pub span: std::ops::Range<i64>,
    pub frames: usize,
    pub frame_samples: u32,
    pub sample_rate: u32,
}

#[derive(Default)]
pub(crate) struct SoundPace {
    /// Where the last run ended, by its timestamps.
    end: Option<i64>,
    /// How many ticks later than that it ended as it was heard.
    error: f64,
    /// By how many ticks that run was shortened.
    room: i64,
    /// The ticks to add to every track.
    pub shift: i64,
}

impl SoundPace {
    /// Sets the shift for the chunk that has this `run`. It may ask to `shorten` that to its true
    /// length, so that the next can move back without an overlap, and is told whether that was done.
    pub fn follow(&mut self, run: &SoundRun, shorten: impl FnOnce() -> bool) {
        let gap = self.end.replace(run.span.end).map_or(0, |end| run.span.start - end);
        if gap.abs() <= MAX_GAP_TICKS {
            self.error -= gap as f64;
        }
        let wanted = self.error as i64 - self.shift;
        if wanted.abs() > TOLERANCE_TICKS {
            let back = (OVERLAP_TICKS + self.room + gap.max(0)).min(MAX_STEP_TICKS);
            let step = (wanted.abs() - TOLERANCE_TICKS).max(OVERLAP_TICKS) * wanted.signum();
            self.shift += step.clamp(-back, MAX_STEP_TICKS);
        }
        let samples = run.frames as f64 * f64::from(run.frame_samples);
        let heard = samples * TICKS_PER_S as f64 / f64::from(run.sample_rate);
        let surplus = heard - (run.span.end - run.span.start) as f64;
        if surplus.abs() <= MAX_GAP_TICKS as f64 {
            self.error += surplus;
        }
        let is_stretched = (OVERLAP_TICKS..=MAX_GAP_TICKS).contains(&(-surplus as i64));
        self.room = if is_stretched && shorten() { -surplus as i64 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn play(sample_rate: u32, stamp: impl Fn(f64) -> f64) -> (i64, i64) {
        play_in_runs(8, sample_rate, stamp)
    }

    /// Over an hour: the most ticks by which the picture is from its sound, and the most shift.
    fn play_in_runs(frames: u32, sample_rate: u32, stamp: impl Fn(f64) -> f64) -> (i64, i64) {
        let (mut pace, mut worst) = (SoundPace::default(), (0, 0));
        let heard =
            |run: u32| f64::from(run * frames) * 1_024.0 * 90_000.0 / f64::from(sample_rate);
        for run in 0..3_600 * sample_rate / (frames * 1_024) {
            let span = stamp(heard(run)) as i64..stamp(heard(run + 1)) as i64;
            pace.follow(
                &SoundRun {
                    span: span.clone(),
                    frames: frames as usize,
                    frame_samples: 1_024,
                    sample_rate,
                },
                || true,
            );
            let error = span.start + pace.shift - heard(run) as i64;
            worst = (worst.0.max(error.abs()), worst.1.max(pace.shift.abs()));
        }
        worst
    }

    #[test]
    fn the_picture_stays_with_a_sound_card_that_is_fast_or_slow() {
        for (rate, speed) in [(44_100, 0.996), (48_000, 1.004), (22_050, 0.9998), (96_000, 1.005)] {
            assert!(play(rate, |heard| heard / speed).0 <= millis(21), "{rate} {speed}");
        }
    }

    #[test]
    fn it_does_so_in_chunks_of_two_seconds_too() {
        for speed in [0.995, 1.005] {
            assert!(play_in_runs(94, 48_000, |heard| heard / speed).0 <= millis(21), "{speed}");
        }
    }

    #[test]
    fn rounded_timestamps_and_a_pause_move_nothing() {
        assert_eq!(play(44_100, |heard| (heard / 90.0).round() * 90.0).1, 0);
        assert_eq!(play(48_000, |heard| heard + f64::from(heard > 1e6) * 90_000.0).1, 0);
    }
}
