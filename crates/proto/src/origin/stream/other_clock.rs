//! Another machine's clock, set beside ours. See journal 1020.
//!
//! A reading cannot arrive before it is made. So the one that came soonest after its own time shows
//! best how the two clocks stand, and every other is late by the difference.

use crate::{Instant, TimeDelta};

/// How much slower than ours the clock may run. It covers 29.97 frames a second stamped as 30.
const DRIFT: f64 = 0.0015;
/// While a feed is plainly late, only the drift that it has shown is allowed for, and this much more...
const CRYSTAL_DRIFT: f64 = 0.000_1;
/// ...and it must have been watched for this long to have shown any.
const LEAST_DRIFT_SPAN: TimeDelta = TimeDelta::secs(30);
/// The mean lateness of readings is taken over about this long...
const LATENESS_SPAN: TimeDelta = TimeDelta::secs(4);
/// ...and one that is over this many times later has been held up, whatever `JITTER` allows.
const USUAL_LATENESS_FACTOR: i64 = 4;
/// None of a lag this long is put down to drift, or a backlog that never shrank would in the end pass for new.
const BEYOND_DRIFT: TimeDelta = TimeDelta::secs(8);
/// A healthy feed is this much late at times, with reordered frames and a muxer's buffer.
const JITTER: TimeDelta = TimeDelta::millis(300);
/// A reading is prompt if it is no later than this...
const PROMPT: TimeDelta = TimeDelta::millis(40);
/// ...and a feed that has had none for this long is not jittering, but late.
const JITTER_PERIOD: TimeDelta = TimeDelta::secs(1);
/// A reading has leapt if it comes this much sooner than seemed possible.
const LEAP: TimeDelta = TimeDelta::secs(1);
/// A clock that steps by more than this has been replaced.
const LONGEST_STEP: TimeDelta = TimeDelta::secs(30 * 86_400);
/// Readings that keep coming sooner than seemed possible are a backlog, once they have gained this much...
const BACKLOG_GAIN: TimeDelta = TimeDelta::millis(500);
/// ...beyond this share of the time...
const FAST_CLOCK: f64 = 0.02;
/// ...counting no more than this for any one of them...
const LONGEST_STRIDE: TimeDelta = TimeDelta::millis(200);
/// ...and until they have gained nothing for this long. A thin link gains only between keyframes.
const SETTLING: TimeDelta = TimeDelta::secs(2);
/// They are treated as one as soon as this many have gained, which jitter seldom does...
const SUSPECT_READINGS: u32 = 3;
/// ...and this much in all. A mistake costs little...
const SUSPECT_GAIN: TimeDelta = TimeDelta::millis(10);
/// ...since it ends once none has gained for this long. See journal 4751.
const SUSPICION: TimeDelta = TimeDelta::millis(300);
/// An encoder may begin with what it made while it connected.
const WARM_UP: TimeDelta = TimeDelta::secs(5);
/// A clock that has gained from its start for this long runs fast, until it has kept level for as long.
const HABIT: TimeDelta = TimeDelta::secs(15);

/// A clock elsewhere whose readings we get often, such as an encoder's timestamps or the other
/// origin's heartbeats. It dates each reading, and shows when our own clock may have stood still.
#[derive(Default)]
pub struct OtherClock(Option<Readings>);

struct Readings {
    first_came: Instant,
    /// The highest so far, in microseconds, and when it came.
    latest: i64,
    came: Instant,
    /// The latest that it can have been made, by our clock.
    made: Instant,
    /// See [`OtherClock::date`].
    date: Instant,
    last_prompt: Instant,
    mean_lateness: TimeDelta,
    /// The first prompt reading since it warmed up or last leapt, and when that was made.
    baseline: Option<(i64, Instant)>,
    /// How much slower than ours it has run since then, while it was prompt.
    shown_drift: f64,
    /// What the readings have lately gained on the best before them, and since when.
    gain: TimeDelta,
    gaining_since: Instant,
    streak: Option<Streak>,
    /// How much longer it must keep level before a gain is news. A stall does not cure a fast clock.
    habit: TimeDelta,
}

/// Readings that have kept gaining. What was gained before them counts for nothing, so one step of
/// the timestamps cannot make all later jitter suspect.
struct Streak {
    since: Instant,
    /// Beyond what a fast clock would.
    gain: TimeDelta,
    /// The most that that has been, how many readings have raised it, and when the last of those came.
    most_gain: TimeDelta,
    gainers: u32,
    last_gain: Instant,
}

impl Streak {
    fn new(now: Instant) -> Self {
        let (gain, most_gain, gainers) = Default::default();
        Self { since: now, gain, most_gain, gainers, last_gain: now }
    }

    /// With one more reading, which has gained so much. `None` once it is over.
    fn after(mut self, now: Instant, gain: TimeDelta) -> Option<Self> {
        self.gain += gain;
        if self.gain > self.most_gain {
            (self.most_gain, self.gainers) = (self.gain, self.gainers.saturating_add(1));
            self.last_gain = now;
        }
        (self.gain > TimeDelta::ZERO && now - self.last_gain < SUSPICION).then_some(self)
    }

    fn is_suspect(&self) -> bool {
        self.gainers >= SUSPECT_READINGS && self.gain >= SUSPECT_GAIN
    }
}

impl OtherClock {
    /// One whose first reading, in `micros` from any start, is known to have come late by `lag`.
    pub fn lagging(now: Instant, micros: i64, lag: TimeDelta) -> Self {
        Self(Some(Readings {
            first_came: now,
            latest: micros,
            came: now,
            made: now - lag,
            date: now - lag + allowance(lag, TimeDelta::ZERO),
            last_prompt: now,
            mean_lateness: JITTER / USUAL_LATENESS_FACTOR,
            baseline: None,
            shown_drift: 0.0,
            gain: TimeDelta::ZERO,
            gaining_since: now,
            streak: None,
            habit: TimeDelta::ZERO,
        }))
    }

    /// Takes in a reading, in `micros` from any start. Returns whether it shows that our clock may
    /// have stood still: it has leapt ahead, or may be the beginning of a backlog.
    pub fn read(&mut self, now: Instant, micros: i64) -> bool {
        let is_same_clock = |it: &&mut Readings| {
            micros.wrapping_sub(it.latest).unsigned_abs() < LONGEST_STEP.as_micros() as u64
        };
        let Some(readings) = self.0.as_mut().filter(is_same_clock) else {
            *self = Self::lagging(now, micros, TimeDelta::ZERO);
            return false;
        };
        micros.wrapping_sub(readings.latest) > 0 && readings.advance(now, micros)
    }

    /// How late the highest reading came.
    pub fn lag(&self) -> TimeDelta {
        self.0.as_ref().map_or(TimeDelta::ZERO, |it| it.came - it.made)
    }

    /// The latest date that the highest reading may be given. Within the jitter of a healthy feed,
    /// this is after its arrival, which then dates it.
    pub fn date(&self) -> Instant {
        self.0.as_ref().map_or(Instant::NEVER, |it| it.date)
    }

    /// While the readings keep gaining, nothing shows how old they are: our clock may have stood
    /// still while they piled up. They must then be dated no later than this, when that began.
    pub fn backlog_date(&self) -> Option<Instant> {
        self.0.as_ref()?.backlog_date()
    }

    /// Whether the readings of a backlog are still coming.
    pub fn is_racing(&self, now: Instant) -> bool {
        let is_gaining = |it: &&Readings| it.gain >= BACKLOG_GAIN || it.is_backlog();
        self.0.as_ref().filter(is_gaining).is_some_and(|it| now - it.came < SETTLING)
    }
}

/// How much of a `lag` may pass for jitter, in a feed that has been late for `so_long`. It tapers off,
/// so that dates have no gap. See journal 1112.
fn allowance(lag: TimeDelta, so_long: TimeDelta) -> TimeDelta {
    let excess = (lag - JITTER).max((so_long - JITTER_PERIOD) / 2);
    JITTER - excess.clamp(TimeDelta::ZERO, JITTER)
}

impl Readings {
    fn advance(&mut self, now: Instant, micros: i64) -> bool {
        let step = TimeDelta::micros(micros.wrapping_sub(self.latest));
        let expected = self.made + step + step.scaled(self.drift());
        let (early_by, elapsed) = ((expected - now).max(TimeDelta::ZERO), now - self.came);
        let was_backlog = self.is_backlog();
        let last_date = self.date.min(self.came);
        (self.latest, self.came, self.made) = (micros, now, expected.min(now));
        if now - self.made <= PROMPT {
            self.last_prompt = now;
            self.note_drift(early_by);
        }
        let (lag, usual) = (now - self.made, PROMPT + self.mean_lateness * USUAL_LATENESS_FACTOR);
        self.date = last_date.max(self.made + allowance(lag, now - self.last_prompt).min(usual));
        let weight = step.min(LATENESS_SPAN).as_secs_f64() / LATENESS_SPAN.as_secs_f64();
        self.mean_lateness += (lag.min(JITTER) - self.mean_lateness).scaled(weight);

        let left = self.gain - elapsed.scaled(FAST_CLOCK);
        let has_settled = left <= TimeDelta::ZERO || (left..=self.gain).contains(&BACKLOG_GAIN);
        if has_settled {
            self.gaining_since = now;
            self.habit = (self.habit - elapsed.min(SETTLING)).max(TimeDelta::ZERO);
        }
        let gain = if has_settled { TimeDelta::ZERO } else { left } + early_by.min(LONGEST_STRIDE);
        let most = BACKLOG_GAIN + SETTLING.scaled(FAST_CLOCK);
        self.gain = if (self.gain..=gain).contains(&BACKLOG_GAIN) { most } else { gain.min(most) };
        if self.gain >= BACKLOG_GAIN && !self.is_backlog() && now - self.gaining_since >= HABIT {
            self.habit = HABIT;
        }
        let stride = early_by.min(LONGEST_STRIDE) - elapsed.scaled(FAST_CLOCK);
        self.streak = self.streak.take().unwrap_or(Streak::new(now)).after(now, stride);
        early_by >= LEAP || (self.is_backlog() && !was_backlog)
    }

    /// The share of the next step that the clock may have lost.
    fn drift(&self) -> f64 {
        let lag = self.came - self.made;
        // Fragments are late too, but end in a prompt reading.
        let is_plainly_late = lag > JITTER * 2 && self.came - self.last_prompt > BEYOND_DRIFT;
        match is_plainly_late {
            _ if lag >= BEYOND_DRIFT => 0.0,
            true => (self.shown_drift.max(0.0) + CRYSTAL_DRIFT).min(DRIFT),
            false => DRIFT,
        }
    }

    /// The latest reading was prompt, and came `early_by` so much.
    fn note_drift(&mut self, early_by: TimeDelta) {
        self.baseline.take_if(|_| early_by > PROMPT || self.came - self.first_came < WARM_UP);
        let (micros, made) = *self.baseline.get_or_insert((self.latest, self.made));
        let span = TimeDelta::micros(self.latest.wrapping_sub(micros));
        if span >= LEAST_DRIFT_SPAN {
            self.shown_drift = (self.made - made - span).as_secs_f64() / span.as_secs_f64();
        }
    }

    fn is_backlog(&self) -> bool {
        self.backlog_date().is_some()
    }

    fn backlog_date(&self) -> Option<Instant> {
        let is_news =
            self.habit == TimeDelta::ZERO && self.gaining_since - self.first_came >= WARM_UP;
        let proven = (self.gain >= BACKLOG_GAIN).then_some(self.gaining_since);
        let suspected = self.streak.as_ref().filter(|it| it.is_suspect()).map(|it| it.since);
        proven.or(suspected).filter(|_| is_news)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::fixtures::at;

    /// Whether anything is reported of frames that are made and then arrive at these times, in ms.
    fn is_reported(frames: impl IntoIterator<Item = (i64, i64)>) -> bool {
        let mut clock = OtherClock::default();
        frames.into_iter().any(|(made, came)| clock.read(at(came), made * 1_000))
    }

    /// Each frame's timestamp, arrival and date, in ms, in a stream of so many `seconds`.
    fn dates(seconds: i64, arrival: impl Fn(i64) -> Option<i64>) -> Vec<(i64, i64, i64)> {
        let mut clock = OtherClock::default();
        let frames = (0..seconds * 1_000).step_by(40).filter_map(|stamp| {
            let came = arrival(stamp)?;
            clock.read(at(came), stamp * 1_000);
            let date = clock.date().min(clock.backlog_date().unwrap_or(at(came)));
            Some((stamp, came, (date - at(0)).as_millis()))
        });
        frames.collect()
    }

    /// The stream stalls for 20 s, and then comes at so many thousandths of real time.
    fn after_a_stall(speed: i64) -> impl Fn(i64) -> Option<i64> {
        move |made| match made {
            ..2_000 => Some(made),
            _ => Some(made.max(22_000 + (made - 2_000) * 1_000 / speed)),
        }
    }

    fn is_dated_truly(dates: &[(i64, i64, i64)]) -> bool {
        dates.iter().all(|&(made, _, date)| (made - 100..made + 400).contains(&date))
    }

    #[test]
    fn a_backlog_is_dated_by_when_it_was_made_however_slowly_it_is_made_up() {
        for speed in [1_002, 1_010, 1_050, 1_090, 1_250, 2_000, 10_000, 1_000_000] {
            assert!(is_dated_truly(&dates(80, after_a_stall(speed))), "{speed}");
        }
    }

    #[test]
    fn a_feed_that_stays_late_gets_no_allowance_for_jitter() {
        for lag in [100, 300, 450, 700, 4_000] {
            let dates = dates(12, |made| Some(if made < 2_000 { made } else { made + lag }));
            assert!(dates.is_sorted_by_key(|&(.., date)| date));
            let settled = dates.iter().filter(|&&(made, ..)| made > 4_000 || lag > 600);
            assert!(settled.map(|(made, _, date)| date - made).max() < Some(20), "{lag}");
        }
    }

    #[test]
    fn a_writer_that_never_catches_up_is_never_believed() {
        for speed in [1_000, 800] {
            assert!(is_dated_truly(&dates(4 * 3_600, after_a_stall(speed))), "{speed}");
        }
    }

    #[test]
    fn a_link_that_is_too_thin_from_the_start_makes_nothing_new() {
        assert!(is_dated_truly(&dates(600, |made| Some(made * 5 / 4))));
    }

    #[test]
    fn a_healthy_feed_is_dated_by_its_arrival_all_day_though_its_clock_drifts() {
        for ppm in [-1_200, -50, 0, 50, 1_200] {
            let arrival = |stamp| Some(stamp + stamp * ppm / 1_000_000 + stamp * 7_919 % 997 % 35);
            assert!(dates(86_400, arrival).iter().all(|&(_, came, date)| date == came), "{ppm}");
        }
    }

    #[test]
    fn what_follows_a_gap_that_the_timestamps_show_is_new() {
        let dates = dates(80, |made| (!(2_000..22_000).contains(&made)).then_some(made));
        assert!(dates.iter().all(|&(_, came, date)| date == came));
    }

    #[test]
    fn an_encoder_that_holds_frames_back_through_a_still_picture_has_not_leapt() {
        let made = Vec::from_iter((0..8_000).step_by(40).chain((13_000..20_000).step_by(40)));
        for held in [1, 3, 60] {
            assert!(!is_reported(made.iter().copied().zip(made[held..].iter().copied())), "{held}");
        }
    }

    #[test]
    fn a_feed_is_a_backlog_only_if_it_races_further_ahead_than_it_has_been() {
        let made = || (0..30_000).step_by(40);
        let after_a_stall = |it: i64| if it < 9_000 { it } else { it.max(14_000 + it / 100) };
        assert!(!is_reported(made().map(|it| (it, after_a_stall(it)))));
        assert!(!is_reported(made().map(|it| (it, it / 6_000 * 6_000))), "in fragments");
        assert!(!is_reported(made().map(|it| (it, (it - 4_000).max(it / 100)))), "at its start");
        assert!(is_reported(made().map(|it| (it, it.min(9_000 + it / 100)))));
    }

    #[test]
    fn a_slow_backlog_is_reported_within_a_few_frames_and_jitter_hardly_ever() {
        for percent in [110, 120, 200] {
            let came = |made: i64| made.min(9_000 + (made - 9_000) * 100 / percent);
            assert!(is_reported((0..=9_160).step_by(40).map(|it| (it, came(it)))), "{percent}%");
        }
        for (jitter_ms, most_reports) in [(5, 0), (35, 5), (150, 30)] {
            let (mut clock, mut rng) = (OtherClock::default(), ChaCha8Rng::seed_from_u64(1));
            let mut came = 0;
            let reports = (0..3_600_000).step_by(40).filter(|made| {
                came = (made + rng.random_range(0..jitter_ms)).max(came);
                clock.read(at(came), made * 1_000)
            });
            let reports = reports.count();
            assert!(reports <= most_reports, "{reports} in an hour, with {jitter_ms} ms");
        }
    }

    #[test]
    fn a_feed_that_has_stopped_gaining_is_believed_again() {
        let jitter = |stamp: i64| stamp * 7_919 % 997 % 20;
        let arrival = |it: i64| Some(it.min(5_000 + it / 2).max(it - 6_000) + jitter(it));
        for (_, came, date) in dates(60, arrival) {
            match came {
                11_000..16_000 => assert!(date < 10_100, "{came} is dated {date}"),
                19_000.. => assert_eq!(date, came),
                _ => {}
            }
        }
    }

    #[test]
    fn a_step_of_the_timestamps_is_doubted_only_for_a_moment_though_frames_come_in_bursts() {
        for step in [100, 260, 400] {
            let arrival = |it: i64| match it {
                ..6_000 => Some(it),
                _ => (it >= 6_000 + step).then_some((it - step) / 120 * 120),
            };
            let ages = dates(30, arrival).into_iter().map(|(_, came, date)| came - date);
            assert!(ages.max() < Some(600), "{step} ms");
        }
    }

    #[test]
    fn a_steady_lag_is_neither_forgotten_nor_made_to_grow_by_a_slow_clock() {
        for ppm in [0, 50, 1_000] {
            let made = |stamp: i64| stamp + stamp * ppm / 1_000_000;
            let dates = dates(3_600, |it| Some(made(it) + if it < 60_000 { 0 } else { 4_000 }));
            let &(stamp, _, date) = dates.last().unwrap();
            assert!((0..500).contains(&(date - made(stamp))), "{ppm}: {}", date - made(stamp));
        }
    }

    #[test]
    fn a_frame_that_is_held_up_among_prompt_ones_is_dated_by_when_it_was_made() {
        let dates =
            dates(60, |made| Some(made.max(made / 4_000 * 4_000 + 250 * i64::from(made >= 4_000))));
        let settled = dates.iter().filter(|&&(made, ..)| made > 15_000);
        assert!(settled.map(|(made, _, date)| date - made).max() < Some(100));
    }
}
