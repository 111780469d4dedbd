//! Brings a media player back to the live edge.
//!
//! After a stall the viewer hands video over a little faster than real time. A player that runs at
//! its normal speed only buffers the difference, and stays as far behind as it ever was. Few players
//! tell us their buffer level, but it follows from what they were given, and when. See journal 75.

use std::time::Duration;

use swarmcast_proto::{Generation, Instant};

use swarmcast_media::Remuxer;

/// How fast a player runs to catch up. A viewer gains at most this much on the origin.
const CATCH_UP_SPEED: f64 = 1.1;
/// The buffer level to come down to, and the level above which that is worth doing.
const TARGET_LEVEL: Duration = Duration::from_millis(200);
const MAX_LEVEL: Duration = Duration::from_millis(600);

/// What a player is able to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUpBy {
    /// It can be told to play faster.
    Speed,
    /// It cannot, but it passes over a gap in the timestamps at once.
    Skipping,
}

/// A model of one player's buffer.
pub struct CatchUp {
    method: CatchUpBy,
    remuxer: Remuxer,
    level: Duration,
    updated: Option<Instant>,
    is_catching_up: bool,
    since_keyframe: Duration,
    keyframe_interval: Option<Duration>,
}

impl CatchUp {
    /// For a player that has been given nothing yet.
    pub fn new(method: CatchUpBy) -> Self {
        Self {
            method,
            remuxer: Remuxer::default(),
            level: Duration::ZERO,
            updated: None,
            is_catching_up: false,
            since_keyframe: Duration::ZERO,
            keyframe_interval: None,
        }
    }

    /// About how much video the player had in hand after the last generation.
    pub fn level(&self) -> Duration {
        self.level
    }

    /// The player says that it has this `level` in hand. That is more than we reckon if it has lost time, as in a pause.
    pub fn observe(&mut self, level: Duration) {
        if level > self.level + MAX_LEVEL {
            self.level = level;
        }
    }

    /// The speed at which it should play from now on.
    pub fn speed(&self) -> f64 {
        if self.is_catching_up && self.method == CatchUpBy::Speed { CATCH_UP_SPEED } else { 1.0 }
    }

    /// Whether the player should be given this generation, which is due `now`.
    pub fn admit(&mut self, now: Instant, generation: &Generation) -> bool {
        let duration = self.remuxer.push(generation).duration;
        self.admit_timed(now, duration, generation.manifest().keyframe)
    }

    fn admit_timed(&mut self, now: Instant, duration: Duration, keyframe: bool) -> bool {
        let elapsed = self.updated.replace(now).map_or(0.0, |then| (now - then).as_secs_f64());
        self.level = self.level.saturating_sub(Duration::from_secs_f64(elapsed * self.speed()));
        if keyframe {
            let interval = std::mem::take(&mut self.since_keyframe);
            self.keyframe_interval = Some(interval).filter(|it| !it.is_zero());
        }
        self.is_catching_up = match self.method {
            CatchUpBy::Speed => {
                self.level > if self.is_catching_up { TARGET_LEVEL } else { MAX_LEVEL }
            }
            // A skip must run to the next keyframe, so it starts only once the buffer will last.
            CatchUpBy::Skipping if self.is_catching_up && !keyframe => true,
            CatchUpBy::Skipping => {
                let left =
                    self.keyframe_interval.and_then(|it| it.checked_sub(self.since_keyframe));
                let left = left.filter(|left| !left.is_zero());
                self.level > MAX_LEVEL && left.is_some_and(|left| left + TARGET_LEVEL <= self.level)
            }
        };
        self.since_keyframe += duration;
        let is_skipped = self.is_catching_up && self.method == CatchUpBy::Skipping;
        self.level += if is_skipped { Duration::ZERO } else { duration };
        !is_skipped
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;

    /// 100 ms generations with a keyframe every 2 s, of which the first `burst` come at once.
    /// Returns the level at the end, and which generations were given.
    fn run(method: CatchUpBy, burst: i64) -> (Duration, Vec<bool>) {
        let mut player = CatchUp::new(method);
        let given = (0..600).map(|nth| {
            let now = Instant::ZERO + TimeDelta::millis(100 * (nth - burst).max(0));
            player.admit_timed(now, Duration::from_millis(100), nth % 20 == 0)
        });
        let given = given.collect();
        (player.level(), given)
    }

    #[test]
    fn a_player_that_can_hurry_misses_nothing() {
        let (level, given) = run(CatchUpBy::Speed, 40);
        assert!(level < MAX_LEVEL && !given.contains(&false));
    }

    #[test]
    fn one_that_says_that_it_has_lost_time_hurries_and_is_known_to_be_behind() {
        let mut player = CatchUp::new(CatchUpBy::Speed);
        let speeds = [500, 5_000].map(|ms| {
            player.observe(Duration::from_millis(ms));
            player.admit_timed(Instant::ZERO, Duration::from_millis(100), false);
            player.speed()
        });
        assert!(speeds == [1.0, CATCH_UP_SPEED] && player.level() > Duration::from_secs(5));
    }

    #[test]
    fn one_that_cannot_skips_no_more_than_it_is_behind_and_resumes_at_keyframes() {
        let (level, given) = run(CatchUpBy::Skipping, 50);
        assert!(level < MAX_LEVEL + Duration::from_millis(100));
        assert!(given.iter().filter(|&&given| !given).count() < 50);
        assert!((1..600).all(|nth| given[nth - 1] || !given[nth] || nth % 20 == 0));
        assert!(!run(CatchUpBy::Skipping, 5).1.contains(&false));
    }
}
