//! Tells slides from motion. A ladder is only for motion, since ffmpeg holds five pictures or more
//! until others follow. See journal 4202.

use swarmcast_media::MediaTime;

/// Pictures that are further apart than this, 0.55 s, would be held for too long to be played.
const SLIDE_TICKS: i64 = 49_500;
/// Fewer long steps in a row than this may be only dropouts.
const LONG_STEPS: usize = 3;

/// What an input's pictures have been.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Motion,
    /// From its beginning.
    OnlySlides,
    SlidesAfterMotion,
}

/// Follows one input.
#[derive(Default)]
pub struct PaceReader {
    last: Option<MediaTime>,
    /// How many of the last steps were long.
    long_steps: usize,
    has_moved: bool,
}

impl PaceReader {
    /// Takes the times at which the next pictures are decoded.
    pub fn push(&mut self, times: &[MediaTime]) -> Pace {
        for &time in times {
            let Some(last) = self.last.replace(time) else { continue };
            let is_long = time.ticks_after(last) > SLIDE_TICKS;
            self.long_steps = if is_long { self.long_steps + 1 } else { 0 };
            self.has_moved |= !is_long;
        }
        match (self.long_steps >= LONG_STEPS && !times.is_empty(), self.has_moved) {
            (false, _) => Pace::Motion,
            (true, false) => Pace::OnlySlides,
            (true, true) => Pace::SlidesAfterMotion,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slides_are_told_from_dropouts_and_from_slow_motion() {
        let pace = |times_ms: &[i64]| {
            let times = Vec::from_iter(times_ms.iter().map(|it| MediaTime::from_ticks(90 * it)));
            PaceReader::default().push(&times)
        };
        assert_eq!(pace(&[0, 1_000, 2_000, 3_000]), Pace::OnlySlides);
        assert_eq!(pace(&[0, 40, 2_000, 4_000, 6_000]), Pace::SlidesAfterMotion);
        for times in [
            &[0, 500, 1_000, 1_500][..],
            &[0, 9_000, 18_000],
            &[0, 40, 9_000, 9_040, 18_000, 27_000],
        ] {
            assert_eq!(pace(times), Pace::Motion);
        }
    }
}
