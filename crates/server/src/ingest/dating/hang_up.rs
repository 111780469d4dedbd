//! When to give up on an encoder that is too far behind. See journals 1020 and 2600.
//!
//! Its backlog may be the only copy of that video. So it stays on air until it has reached what an encoder
//! in reserve holds. It is hung up on sooner only if the operator has chosen viewers over the recording.

use swarmcast_proto::{Instant, Params, TimeDelta};

/// Nothing must have been playable for this long. It is judged again after each such period.
const PATIENCE: TimeDelta = TimeDelta::secs(10);
/// It is kept if at that pace it will be playable within this long.
const CATCH_UP_TIME: TimeDelta = TimeDelta::secs(60);
/// Its pace is taken over no less than this, since the lag also rises and falls with each keyframe.
const SHORTEST_SPAN: TimeDelta = TimeDelta::secs(2);
/// Input that has waited this long for us says nothing of how fast the encoder can send.
const OWN_STALL: TimeDelta = TimeDelta::secs(1);

/// Watches one connection.
#[derive(Clone, Copy)]
pub struct HangUp {
    /// Video that lags by this much is not sent to viewers.
    too_old: TimeDelta,
    may_lose_backlog: bool,
    /// While nothing is playable: its lag as this period began, and its worst since.
    watched: Option<[Sample; 2]>,
    last_read: Sample,
    /// When this period is judged, if it ran out while the link was silent.
    put_off_until: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Sample {
    taken: Instant,
    lag: TimeDelta,
}

/// The lag from which an origin that signs this `max_delay` sends viewers nothing.
pub fn too_old(max_delay: TimeDelta) -> TimeDelta {
    max_delay.scaled(Params::DEFAULT.seeding.stale_age)
}

impl HangUp {
    pub fn new(max_delay: TimeDelta, may_lose_backlog: bool) -> Self {
        Self {
            too_old: too_old(max_delay),
            may_lose_backlog,
            watched: None,
            last_read: Sample { taken: Instant::LONG_AGO, lag: TimeDelta::ZERO },
            put_off_until: None,
        }
    }

    /// Takes in the `lag` of input that is read `now`, and `came` no earlier than that.
    pub fn is_due(
        &mut self,
        now: Instant,
        came: Instant,
        lag: TimeDelta,
        call_reserve: impl FnOnce() -> bool,
    ) -> bool {
        let sample = Sample { taken: now, lag };
        let last = std::mem::replace(&mut self.last_read, sample);
        let was_silent = last.taken < now - SHORTEST_SPAN;
        if lag < self.too_old || now - came > OWN_STALL {
            (self.watched, self.put_off_until) = (None, None);
            return false;
        }
        // What a silence adds to the lag does not show that the link is thin.
        if let Some([first, _]) = self.watched.as_mut().filter(|_| was_silent) {
            first.lag += lag - last.lag;
        }
        let [first, worst] = self.watched.get_or_insert([sample; 2]);
        if lag > worst.lag {
            *worst = sample;
        }
        // A link that has just come back has yet to show its pace.
        let due = first.taken + PATIENCE;
        if was_silent && now + SHORTEST_SPAN > due {
            self.put_off_until.get_or_insert(now + SHORTEST_SPAN);
        }
        if now < self.put_off_until.unwrap_or(due) {
            return false;
        }
        // A link that has recovered within the period is judged by its pace since then.
        let span = (now - worst.taken).max(SHORTEST_SPAN);
        let gain = (worst.lag - lag).scaled(CATCH_UP_TIME.as_secs_f64() / span.as_secs_f64());
        // On the same link, a new connection would fall behind as fast. It must bring viewers more
        // video before it is too old than the recording loses by it.
        let growth = (lag - first.lag).as_secs_f64() / (now - first.taken).as_secs_f64();
        let is_worth_it = self.too_old.scaled(1.0 - growth) >= lag.scaled(growth);
        (self.watched, self.put_off_until) = (Some([sample; 2]), None);
        lag - gain >= self.too_old && (call_reserve() || is_worth_it) && self.may_lose_backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds an encoder is hung up on, if `lag_ms` gives its lag at each millisecond,
    /// and all of its input waits `waited_ms` for us.
    fn hung_up(waited_ms: i64, lag_ms: impl Fn(i64) -> i64) -> Option<i64> {
        hung_up_beside(false, true, waited_ms, lag_ms)
    }

    fn hung_up_beside(
        has_reserve: bool,
        may_lose_backlog: bool,
        waited_ms: i64,
        lag_ms: impl Fn(i64) -> i64,
    ) -> Option<i64> {
        let mut hang_up = HangUp::new(TimeDelta::secs(8), may_lose_backlog);
        let at = |ms| Instant::ZERO + TimeDelta::millis(ms);
        let is_due = |&ms: &i64| {
            hang_up
                .is_due(at(ms), at(ms - waited_ms), TimeDelta::millis(lag_ms(ms)), || has_reserve)
        };
        (0..300_000).step_by(40).find(is_due).map(|ms| ms / 1_000)
    }

    #[test]
    fn an_encoder_that_stays_too_far_behind_is_hung_up_on_after_ten_seconds() {
        assert_eq!(hung_up(0, |_| 12_000), Some(10));
        assert_eq!(hung_up(0, |ms| ms / 5), Some(42));
    }

    #[test]
    fn one_that_will_be_playable_within_a_minute_is_kept_for_as_long_as_that_holds() {
        assert_eq!(hung_up(0, |ms| 20_000 - ms / 5), None);
        assert_eq!(hung_up(0, |ms| 20_000 - ms / 6), Some(10));
        assert_eq!(hung_up(0, |ms| 20_000 - ms.min(20_000) / 5), Some(30));
    }

    #[test]
    fn one_whose_link_has_only_just_recovered_is_kept() {
        assert_eq!(hung_up(0, |ms| ms.min(15_000 - (ms - 15_000) / 2)), None);
    }

    #[test]
    fn one_of_which_anything_is_playable_is_kept() {
        assert_eq!(hung_up(0, |_| 5_000), None);
        assert_eq!(hung_up(0, |ms| if ms % 9_000 == 0 { 5_000 } else { 12_000 }), None);
    }

    #[test]
    fn one_that_we_are_too_slow_to_read_is_kept() {
        assert_eq!(hung_up(2_000, |ms| ms), None);
    }

    #[test]
    fn one_whose_link_comes_back_from_silence_is_given_time_to_show_its_pace() {
        let is_hung_up = |speed: i64, step_ms: usize| {
            let mut hang_up = HangUp::new(TimeDelta::secs(8), true);
            let after = (0..20_000).step_by(step_ms).map(|it| (it, it.max(20_000 + it / speed)));
            [(0, 7_000)].into_iter().chain(after).any(|(made, came)| {
                let now = Instant::ZERO + TimeDelta::millis(came);
                hang_up.is_due(now, now, TimeDelta::millis(came - made), || false)
            })
        };
        assert!(!is_hung_up(2, 40) && !is_hung_up(20, 40));
        assert!(is_hung_up(1, 40) && is_hung_up(1, 4_000));
    }

    #[test]
    fn one_whose_link_is_too_thin_for_a_new_connection_to_help_is_kept_unless_another_has_its_video()
     {
        for percent in [10, 33, 50] {
            let lag_ms = |ms| ms * (100 - percent) / 100;
            assert_eq!(hung_up(0, lag_ms), None, "{percent}% of its rate");
            assert!(hung_up_beside(true, true, 0, lag_ms).is_some_and(|it| it < 23));
        }
    }

    #[test]
    fn the_backlog_of_a_link_that_is_a_little_too_thin_for_a_minute_is_recorded() {
        let lag_ms = |ms: i64| (ms / 5).min(72_000 - ms).max(0);
        for has_reserve in [false, true] {
            assert_eq!(hung_up_beside(has_reserve, false, 0, lag_ms), None);
        }
    }
}
