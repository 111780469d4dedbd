//! How fast a player with a buffer of its own is to play, so as to stay as near to live as its supply
//! allows. The page and the lab's model of it both follow this. See journal 1251.
//!
//! A player's *need* is the delay at which its buffer would just have run dry. It aims a margin above
//! the needs of the last minute.

use crate::{Instant, TimeDelta};

/// The greatest need is kept for each of so many periods of this length.
const PERIODS: usize = 30;
const PERIOD: TimeDelta = TimeDelta::secs(2);
/// The needs of the first periods are those of fetching the past, and are not remembered.
const JOIN_PERIODS: u8 = 2;
/// Needs that are at most so many periods apart are taken to have one cause.
const EPISODE_PERIODS: usize = 2;
/// How far above the usual need one is provided for that has come once, and one that has come twice.
const MOST_FOR_ONE: TimeDelta = TimeDelta::millis(400);
const MOST_FOR_TWO: TimeDelta = TimeDelta::secs(2);
/// A browser is slow to resume once it has run dry, so this much is kept beyond the need.
const MARGIN: TimeDelta = TimeDelta::millis(250);
/// The most that is added to a need for a processor that is short of time.
const MOST_STRAIN: TimeDelta = TimeDelta::millis(1_200);
/// With less than this in hand, play slows to this speed at once.
const NEARLY_DRY: (TimeDelta, f64) = (TimeDelta::millis(150), 0.8);
/// The speed for a delay that is over its target by less than so many milliseconds...
const SPEEDS: [(i64, f64); 4] = [(-200, 0.9), (0, 0.95), (300, 1.05), (700, 1.1)];
/// ...and for any more.
const TOP_SPEED: f64 = 1.2;
/// Each change of speed can be heard, so the true speed is kept while the excess is within this.
const TOLERANCE_MS: std::ops::Range<i64> = -60..120;
/// Play slows no more at this much short of the limit on delay, or at this share of a low limit.
const SLOWING_LIMIT: (TimeDelta, f64) = (TimeDelta::secs(2), 0.75);

/// What covers a takeover or a failed fetch, for a viewer that has only HTTP.
pub(crate) const RESERVE_ON_HTTP: TimeDelta = TimeDelta::millis(1_600);
/// What covers a step down to a lower rendition, when a downlink suddenly falls.
pub(crate) const RESERVE_TO_STEP_DOWN: TimeDelta = TimeDelta::millis(1_500);

/// How a player stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct BufferReading {
    /// How far the picture is behind the origin.
    pub delay: TimeDelta,
    /// The least video that it has had in hand since the last reading.
    pub level: TimeDelta,
    /// How much more than usual it needs in hand, since its processor is short of time.
    pub strain: TimeDelta,
    /// See [`Viewer::player_reserve`](crate::Viewer::player_reserve).
    pub reserve: TimeDelta,
}

/// Chooses a player's speed.
pub struct Pace {
    /// The greatest need of each past period, newest first. Only `remembered` of them are filled.
    needs: [TimeDelta; PERIODS],
    remembered: usize,
    /// The same for this period and the last, whether or not they will be remembered.
    recent: [TimeDelta; 2],
    period_ends: Option<Instant>,
    join_periods: u8,
    /// The median of the past periods, and what they call for.
    usual: Option<TimeDelta>,
    expected: TimeDelta,
    speed: f64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            needs: [TimeDelta::ZERO; PERIODS],
            remembered: 0,
            recent: [TimeDelta::ZERO; 2],
            period_ends: None,
            join_periods: JOIN_PERIODS,
            usual: None,
            expected: TimeDelta::ZERO,
            speed: 1.0,
        }
    }
}

impl Pace {
    /// The speed to play at, where 1 is true. Call it several times a second, unless play is paused.
    pub fn speed(&mut self, now: Instant, reading: BufferReading, max_delay: TimeDelta) -> f64 {
        let BufferReading { delay, level, strain, reserve } = reading;
        self.note(now, delay - level + strain.min(MOST_STRAIN));
        let target = self.recent[0].max(self.recent[1]).max(self.expected) + MARGIN;
        let target = self.usual.map_or(target, |usual| target.max(usual + reserve));
        let excess = (delay - target).as_millis();
        let has_arrived = self.speed == 1.0 || (self.speed > 1.0) == (excess < 0);
        let speed = match SPEEDS.iter().find(|(below, _)| excess < *below) {
            _ if level < NEARLY_DRY.0 => NEARLY_DRY.1,
            _ if has_arrived && TOLERANCE_MS.contains(&excess) => 1.0,
            Some(&(_, speed)) => speed,
            None => TOP_SPEED,
        };
        let may_slow = delay < (max_delay - SLOWING_LIMIT.0).max(max_delay.scaled(SLOWING_LIMIT.1));
        self.speed = if may_slow { speed } else { speed.max(1.0) };
        self.speed
    }

    fn note(&mut self, now: Instant, need: TimeDelta) {
        if now >= *self.period_ends.get_or_insert(now + PERIOD) {
            match self.join_periods.checked_sub(1) {
                Some(left) => self.join_periods = left,
                None => self.remember(self.recent[0]),
            }
            (self.recent, self.period_ends) = ([need, self.recent[0]], Some(now + PERIOD));
        }
        self.recent[0] = self.recent[0].max(need);
    }

    fn remember(&mut self, need: TimeDelta) {
        self.needs.copy_within(..PERIODS - 1, 1);
        (self.needs[0], self.remembered) = (need, PERIODS.min(self.remembered + 1));
        let needs = self.needs[..self.remembered].iter().copied();
        let is_over_half = |&it: &TimeDelta| {
            2 * needs.clone().filter(|&other| other <= it).count() >= self.remembered
        };
        let usual = needs.clone().filter(is_over_half).min().unwrap_or(need);
        let (worst, worst_at) = needs.clone().zip(0usize..).max().unwrap_or_default();
        let others = needs.zip(0..).filter(|&(_, at)| worst_at.abs_diff(at) > EPISODE_PERIODS);
        let (repeated, _) = others.max().unwrap_or_default();
        self.usual = Some(usual);
        self.expected = worst.min(usual + MOST_FOR_ONE).max(repeated.min(usual + MOST_FOR_TWO));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{MAX_DELAY, at};

    const STEP_MS: i64 = 100;
    const USUAL_MS: i64 = 600;

    /// What a player did at one step, in milliseconds.
    struct Step {
        delay: i64,
        speed: f64,
        is_dry: bool,
    }

    /// Plays for two minutes from `delay`. `supply` gives each moment's need and strain.
    fn play(mut delay: i64, supply: impl Fn(i64) -> (i64, i64)) -> Vec<Step> {
        let mut pace = Pace::default();
        let step = |now| {
            let (need, strain) = supply(now);
            let is_dry = need > delay;
            delay = delay.max(need);
            let [behind, level, strain] = [delay, delay - need, strain].map(TimeDelta::millis);
            let reading = BufferReading { delay: behind, level, strain, ..Default::default() };
            let speed = pace.speed(at(now), reading, MAX_DELAY);
            delay += (STEP_MS as f64 * (1.0 - speed)).round() as i64;
            Step { delay, speed, is_dry }
        };
        (0..1_200).map(|it| it * STEP_MS).map(step).collect()
    }

    /// Nothing comes for `length` from each of `starts`.
    fn with_gaps(starts: &[i64], length: i64) -> impl Fn(i64) -> (i64, i64) {
        move |now| {
            let gap = starts.iter().map(|it| now - it).find(|it| (0..=length).contains(it));
            (USUAL_MS + gap.unwrap_or(0), 0)
        }
    }

    #[test]
    fn from_any_start_it_soon_plays_at_the_true_speed_just_behind_a_steady_supply() {
        for start in [USUAL_MS, 2_000, 3_500] {
            let steps = play(start, with_gaps(&[], 0));
            assert!(
                steps[250..].iter().all(|it| it.speed == 1.0 && (800..950).contains(&it.delay))
            );
        }
    }

    #[test]
    fn a_link_that_keeps_dropping_out_stops_stalling_the_picture() {
        let starts = [10_000, 35_000, 60_000, 85_000, 110_000];
        for (length, learnt_by) in [(600, 110), (1_800, 370)] {
            let steps = play(1_000, with_gaps(&starts, length));
            assert!(steps[..learnt_by].iter().any(|it| it.is_dry));
            assert!(!steps[learnt_by..].iter().any(|it| it.is_dry), "{length}");
        }
    }

    #[test]
    fn one_long_gap_is_soon_mostly_forgiven_and_after_a_minute_wholly() {
        let steps = play(1_000, with_gaps(&[20_000], 3_000));
        assert!(steps[430].delay < 1_600 && steps[1_000].delay < 1_000);
    }

    #[test]
    fn a_processor_that_is_short_of_time_is_given_more_in_hand_up_to_a_limit() {
        let settled = |strain| play(1_000, |_| (USUAL_MS, strain))[600].delay - USUAL_MS;
        assert!((700..850).contains(&settled(500)) && (1_400..1_550).contains(&settled(9_000)));
    }

    #[test]
    fn video_in_hand_is_never_gained_at_the_cost_of_a_picture_near_the_limit() {
        assert!(play(5_900, |_| (5_900, 1_000)).iter().all(|it| it.delay < 6_100));
    }
}
