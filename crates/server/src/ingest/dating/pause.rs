//! Tells a UDP source that was paused from one that was held up. See journal 1793.
//!
//! Nothing makes a sender of datagrams wait, so one that has a backlog gains on real time. One that
//! keeps level after a silence has none, whatever its timestamps say.

use swarmcast_proto::{Instant, TimeDelta};

/// A lag is in doubt only after a silence this long.
const SILENCE: TimeDelta = TimeDelta::secs(3);
/// The least lag in each such period is set beside that of the one before.
const PERIOD: TimeDelta = TimeDelta::millis(1_500);
/// Periods double up to this while it is not level, so that jitter does not hide a slow gain in one of many.
const LONGEST_PERIOD: TimeDelta = TimeDelta::secs(6);
/// They are level if they differ by less than this, which is 2% of the first.
const LEVEL: TimeDelta = TimeDelta::millis(30);
/// A backlog is over once it is this short.
const CAUGHT_UP: TimeDelta = TimeDelta::secs(1);

/// Watches one sender.
#[derive(Clone, Copy, Default)]
pub struct PauseWatch {
    last_read: Option<Instant>,
    doubt: Option<Period>,
    /// It has a connection, which can make it wait, so a silence on that excuses nothing.
    is_connected: bool,
}

#[derive(Clone, Copy)]
struct Period {
    began: Instant,
    length: TimeDelta,
    least_lag: TimeDelta,
    least_before: Option<TimeDelta>,
}

impl Period {
    fn first(now: Instant, lag: TimeDelta) -> Self {
        Self { began: now, length: PERIOD, least_lag: lag, least_before: None }
    }
}

impl PauseWatch {
    /// For an encoder that has connected again with this `lag`. Its clock may have stood still meanwhile.
    pub fn after_reconnection(now: Instant, lag: TimeDelta) -> Self {
        Self { last_read: None, doubt: Some(Period::first(now, lag)), is_connected: true }
    }

    /// Takes in the `lag` of input that is read `now`. Returns whether that is only the length of a pause.
    pub fn was_pause(&mut self, now: Instant, lag: TimeDelta) -> bool {
        let fresh = Period::first(now, lag);
        if !self.is_connected
            && self.last_read.replace(now).is_some_and(|last| now - last > SILENCE)
        {
            self.doubt = Some(fresh);
        }
        let Some(period) = &mut self.doubt else { return false };
        period.least_lag = period.least_lag.min(lag);
        let Period { began, length, least_lag, least_before } = *period;
        if now - began < length {
            return false;
        }
        let is_level = least_before.is_some_and(|it| (it - least_lag).max(least_lag - it) < LEVEL);
        let is_behind = lag > CAUGHT_UP;
        let length = if least_before.is_some() { LONGEST_PERIOD.min(length * 2) } else { length };
        self.doubt = (is_behind && !is_level).then_some(Period {
            length,
            least_before: Some(least_lag),
            ..fresh
        });
        is_behind && is_level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many ms after a silence of 10 s its lag is put down to a pause, if it then runs at this `percent` of real time.
    fn excused_ms(percent: i64) -> Option<i64> {
        let mut watch = PauseWatch::default();
        watch.was_pause(Instant::ZERO, TimeDelta::ZERO);
        (0..400_000).step_by(40).find(|ms| {
            let lag_ms = (10_000 - ms * (percent - 100) / 100).max(0) + ms * 7_919 % 997 % 35;
            watch.was_pause(
                Instant::ZERO + TimeDelta::millis(10_000 + ms),
                TimeDelta::millis(lag_ms),
            )
        })
    }

    #[test]
    fn a_sender_that_keeps_level_after_a_silence_was_paused_and_one_that_gains_or_loses_was_not() {
        assert_eq!(excused_ms(100), Some(3_040));
        assert_eq!([80, 105, 200, 5_000].map(excused_ms), [None; 4]);
    }
}
