//! How fetches have been going: when to leave a server alone, and whether the path is too slow.

use crate::{Instant, Rate, TimeDelta};

/// Enough fetches are under way to cover this much of the stream.
pub(super) const PIPELINE: TimeDelta = TimeDelta::millis(1_200);
/// The pause after a failure. It doubles with each one in a row...
const FIRST_PAUSE: TimeDelta = TimeDelta::millis(125);
/// ...this many times for a viewer that cannot wait, and this many for one that can.
const DOUBLINGS: (u32, u32) = (1, 6);
/// A fetch is late once it has taken this much longer than nearly all do...
const LATE_MARGIN: TimeDelta = TimeDelta::millis(600);
/// ...and so is a probe, which waits for no object.
const PROBE_MARGIN: TimeDelta = TimeDelta::millis(200);
/// One slow fetch may have waited for its object or for a lost packet, but not this many in a row.
const SLOW_FETCHES: u32 = 3;

/// A start is judged by this many.
const FIRST_FETCHES: u32 = 4;

pub(super) struct Health {
    failures: u32,
    /// Since the last success, a fetch has been late and the server has not answered a probe in time.
    is_silent: bool,
    /// Since then, too, a tracker has answered a request for the other server.
    has_asked_for_other: bool,
    /// The last fetch was for an object that had not been made.
    was_too_soon: bool,
    retry_at: Instant,
    /// The smoothed time that a successful fetch takes.
    fetch_time: TimeDelta,
    /// Its mean deviation, as in RFC 6298.
    deviation: TimeDelta,
    /// How many in a row have been slower than the stream, and the best rate among them.
    slow: (u32, Rate),
    /// About the highest rate of recent fetches.
    pub best_rate: Rate,
    /// How many fetches have not had to wait for their objects, their bytes, and their part of the time.
    first: (u32, u64, TimeDelta),
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self {
            failures: 0,
            is_silent: false,
            was_too_soon: false,
            has_asked_for_other: false,
            retry_at: now,
            fetch_time: PIPELINE / 4,
            deviation: PIPELINE / 4,
            slow: (0, Rate::ZERO),
            best_rate: Rate::ZERO,
            first: (0, 0, TimeDelta::ZERO),
        }
    }

    /// How many fetches may be under way, if all being well it is `most`.
    pub fn allowed_fetches(&self, now: Instant, most: usize) -> usize {
        if self.failures == 0 && !self.was_too_soon {
            most
        } else {
            usize::from(now >= self.retry_at)
        }
    }

    /// How long to allow for a fetch.
    pub fn fetch_time(&self) -> TimeDelta {
        self.fetch_time * 2
    }

    /// Nearly all fetches take less than this. On a lossy path that is far more than the mean.
    pub fn longest_usual(&self) -> TimeDelta {
        self.fetch_time + self.deviation * 4
    }

    /// After how long a fetch is raced against another.
    pub fn late_after(&self) -> TimeDelta {
        self.longest_usual() + LATE_MARGIN
    }

    /// A probe has been under way for this `time`.
    pub fn on_probe_unanswered(&mut self, time: TimeDelta) {
        self.is_silent |= time > self.longest_usual() + PROBE_MARGIN;
    }

    /// A fetch has brought these `bytes` in its part of the `time`. If they were `fresh`, it may have waited for them.
    pub fn on_transfer(&mut self, bytes: u64, time: TimeDelta, rtt: TimeDelta, fresh: bool) {
        // A small object spends much of its time on the round trip, which is only known to the tracker.
        let flowing = time - rtt.min(time / 4);
        self.best_rate =
            Rate::of(bytes, flowing).max(self.best_rate.scaled(if fresh { 1.0 } else { 0.9 }));
        if !fresh {
            self.first =
                (self.first.0.saturating_add(1), self.first.1 + bytes, self.first.2 + time);
        }
    }

    /// The rate of the first few fetches, while there have been no more, unless they were too short to tell.
    /// TCP spends about the `setup` time on its handshake and its slow start.
    pub fn first_rate(&self, setup: TimeDelta) -> Option<Rate> {
        let (count, bytes, time) = (self.first.0, self.first.1, self.first.2 - setup);
        (count <= FIRST_FETCHES && time >= PIPELINE / 2).then(|| Rate::of(bytes, time))
    }

    /// Whether fetches take most of the [`PIPELINE`], so that it has no room to catch up.
    pub fn needs_longer_pipeline(&self) -> bool {
        self.fetch_time > PIPELINE.scaled(0.6)
    }

    /// Whether too many in a row have been slower than the stream.
    pub fn is_slow(&self, counts_failures: bool) -> bool {
        self.slow.0.max(if counts_failures { self.failures } else { 0 }) >= SLOW_FETCHES
    }

    pub fn was_last_slow(&self) -> bool {
        self.slow.0 > 0
    }

    /// Whether the other server would do better.
    pub fn has_failed(&self) -> bool {
        self.is_silent || self.is_down()
    }

    /// Whether to ask for that. It says so until a tracker has answered.
    pub fn wants_failover(&self) -> bool {
        self.has_failed() && !self.has_asked_for_other
    }

    pub fn on_failover_answered(&mut self) {
        self.has_asked_for_other = true;
    }

    /// Whether the server seems to be down, and not just slow.
    pub fn is_down(&self) -> bool {
        self.failures >= 2 && self.slow.0 == 0
    }

    /// The server has answered.
    pub fn on_revived(&mut self) {
        (self.failures, self.is_silent, self.has_asked_for_other) = (0, false, false);
    }

    /// The server has nothing newer, so it was the server that earlier fetches waited for.
    pub fn on_caught_up(&mut self) {
        self.count_slow(None);
    }

    /// An object was asked for too soon, as when a quiet passage begins. The server is not at fault.
    pub fn on_too_soon(&mut self, now: Instant) {
        (self.retry_at, self.was_too_soon) = (now + FIRST_PAUSE, true);
    }

    /// Returns the path's capacity, if a timeout after slow fetches shows that it is too low.
    pub fn on_failure(&mut self, now: Instant, can_wait: bool) -> Option<Rate> {
        let most = if can_wait { DOUBLINGS.1 } else { DOUBLINGS.0 };
        self.retry_at = now + FIRST_PAUSE * (1 << self.failures.min(most));
        self.failures = self.failures.saturating_add(1);
        self.count_slow(Some(Rate::ZERO).filter(|_| self.slow.0 > 0 && self.failures <= 2))
    }

    /// A fetch `took` this long, and all under way ran at `rate`. Returns the path's capacity, if
    /// that has proved to be below the stream's `bitrate`.
    pub fn on_success(&mut self, took: TimeDelta, rate: Rate, bitrate: Rate) -> Option<Rate> {
        self.on_revived();
        self.was_too_soon = false;
        let error = (took - self.fetch_time).max(self.fetch_time - took);
        self.deviation += (error - self.deviation) / 4;
        self.fetch_time += (took - self.fetch_time) / 4;
        self.count_slow(Some(rate).filter(|_| took > PIPELINE && rate < bitrate))
    }

    fn count_slow(&mut self, rate: Option<Rate>) -> Option<Rate> {
        self.slow = rate.map_or((0, Rate::ZERO), |rate| (self.slow.0 + 1, self.slow.1.max(rate)));
        (self.slow.0 >= SLOW_FETCHES).then_some(self.slow.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fetches_that_waited_for_the_server_do_not_add_up_to_a_slow_line() {
        let verdict = |has_caught_up: bool| {
            let mut health = Health::new(Instant::ZERO);
            let slow = |it: &mut Health| it.on_success(PIPELINE * 2, Rate::kbps(1), Rate::kbps(2));
            slow(&mut health);
            if has_caught_up {
                health.on_caught_up();
            }
            health.on_failure(Instant::ZERO, false);
            slow(&mut health)
        };
        assert_eq!([verdict(false), verdict(true)], [Some(Rate::kbps(1)), None]);
    }
}
