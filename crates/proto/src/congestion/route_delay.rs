//! Tells a route that has grown longer from a queue. See `journal/522-a-longer-route.md`.
//!
//! A line with a standing queue delivers at one rate, its own, until that queue drains. So a delay
//! that stays level while far less is delivered is no queue of ours.

use crate::{Instant, Rate, TimeDelta};

/// A delay is level while it stays this close to where it was.
const TOLERANCE: TimeDelta = TimeDelta::millis(15);
/// It must do so for this long...
const PATIENCE: TimeDelta = TimeDelta::secs(2);
/// ...while the delivery rate falls to this share of its highest.
const FALL: f64 = 0.85;
/// The delivery rate is smoothed over about this long.
const SMOOTHING: TimeDelta = TimeDelta::secs(1);

#[derive(Default)]
pub(super) struct RouteDelay {
    /// The part of the paths' delay that has proved to be no queue.
    proved: TimeDelta,
    level: Option<Level>,
}

/// A delay that has not changed, and what has been delivered meanwhile, in bytes a second.
struct Level {
    delay: TimeDelta,
    since: Instant,
    rate: f64,
    highest_rate: f64,
}

impl RouteDelay {
    /// Takes in the `delay` that most paths report, and their delivery `rate` over the time `elapsed`.
    pub fn note(&mut self, now: Instant, elapsed: TimeDelta, delay: TimeDelta, rate: Rate) {
        let rate = rate.as_bytes_per_sec() as f64;
        self.level.take_if(|it| (delay - it.delay).max(it.delay - delay) > TOLERANCE);
        let level = self.level.get_or_insert(Level { delay, since: now, rate, highest_rate: rate });
        let gain = (elapsed.as_secs_f64() / SMOOTHING.as_secs_f64()).min(1.0);
        level.rate += gain * (rate - level.rate);
        level.highest_rate = level.highest_rate.max(level.rate);
        if now - level.since >= PATIENCE && level.rate < FALL * level.highest_rate {
            self.proved = level.delay;
        }
        // The route has shortened again, or children have come to count it as distance.
        self.proved = self.proved.min(delay + TOLERANCE);
    }

    /// How much of `delay` may be a queue.
    pub fn queue_in(&self, delay: TimeDelta) -> TimeDelta {
        (delay - self.proved).max(TimeDelta::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    /// What is left of a delay of 200 ms, after passages of five seconds with these delays and kbit/s.
    fn queue_after(passages: &[(i64, u64)]) -> i64 {
        let (mut route, mut now, step) = (RouteDelay::default(), at(0), TimeDelta::millis(100));
        for &(delay, kbps) in passages.iter().flat_map(|it| [it; 50]) {
            now += step;
            route.note(now, step, TimeDelta::millis(delay), Rate::kbps(kbps));
        }
        route.queue_in(TimeDelta::millis(200)).as_millis()
    }

    #[test]
    fn a_delay_is_the_routes_only_if_it_outlasts_a_fall_in_the_delivery_rate() {
        assert_eq!(queue_after(&[(0, 9_000), (200, 9_000), (200, 6_000)]), 0);
        assert_eq!(queue_after(&[(0, 9_000), (200, 6_000), (200, 6_000)]), 200);
    }

    #[test]
    fn a_route_that_has_shortened_again_hides_no_queue() {
        assert!(queue_after(&[(200, 9_000), (200, 6_000), (0, 9_000)]) >= 185);
    }
}
