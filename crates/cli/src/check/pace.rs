//! Whether a viewer keeps up with the stream.
//!
//! A viewer on too slow a line plays without a gap for many seconds, while it falls behind. So its
//! play is cut into rounds. It keeps up if, after a whole round, it is as near to the origin as it got
//! in the round before that.

use std::time::Duration;

/// Long enough for parents to have shown what kind of NAT this is, and for a first burst to be spent.
const ROUND: Duration = Duration::from_secs(3);
/// More than the least delay of a sound stream varies by.
const TOLERANCE: Duration = Duration::from_millis(150);

/// Times are from the start of the trial.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// When video first came.
    pub first_video: Option<Duration>,
    /// It has played a whole round with no gap, and without falling behind.
    pub keeps_up: bool,
    round: Option<Round>,
    /// The last two rounds that have ended, the older first.
    ended: [Option<Round>; 2],
}

#[derive(Clone, Copy)]
struct Round {
    began: Duration,
    least_delay: Duration,
    has_gap: bool,
}

impl Pace {
    /// A round ends only as video comes, so a stream that has stopped never ends one.
    pub fn on_play(&mut self, now: Duration, delay: Duration) {
        self.first_video.get_or_insert(now);
        let new = Round { began: now, least_delay: Duration::MAX, has_gap: false };
        let round = self.round.get_or_insert(new);
        round.least_delay = round.least_delay.min(delay);
        if now >= round.began + ROUND {
            self.ended = [self.ended[1], Some(std::mem::replace(round, new))];
        }
        if let [Some(before), Some(whole)] = self.ended {
            self.keeps_up |=
                !whole.has_gap && !round.has_gap && delay <= before.least_delay + TOLERANCE;
        }
    }

    pub fn on_skip(&mut self) {
        self.round.iter_mut().for_each(|round| round.has_gap = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After 12 s with a generation every `step_s`, each as late as `delay_s` says of that moment.
    fn keeps_up(step_s: f64, skips: bool, delay_s: fn(f64) -> Option<f64>) -> bool {
        let mut pace = Pace::default();
        for now in (0..).map(|n| f64::from(n) * step_s).take_while(|&now| now <= 12.0) {
            let Some(delay) = delay_s(now) else { break };
            pace.on_play(Duration::from_secs_f64(now), Duration::from_secs_f64(delay));
            skips.then(|| pace.on_skip());
        }
        pace.keeps_up
    }

    #[test]
    fn a_first_burst_a_buffer_that_settles_and_long_segments_all_pass() {
        assert!(keeps_up(0.15, false, |now| Some((2.0 - now).max(0.3))));
        assert!(keeps_up(0.15, false, |now| Some((0.3 + now / 4.0).min(1.5))));
        assert!(keeps_up(6.0, false, |_| Some(0.3)));
    }

    #[test]
    fn falling_behind_skipping_and_stopping_do_not() {
        assert!(!keeps_up(0.15, false, |now| Some(0.3 + now / 10.0)));
        assert!(!keeps_up(0.15, true, |_| Some(8.0)));
        assert!(!keeps_up(0.15, false, |now| (now < 5.0).then_some(0.3)));
    }

    /// As on a line that allows a first burst of a megabyte, or as a busy scene begins.
    #[test]
    fn nor_does_falling_behind_from_the_fourth_second_on() {
        assert!(!keeps_up(0.15, false, |now| Some(0.3 + (now - 3.5).max(0.0) * 0.7)));
    }
}
