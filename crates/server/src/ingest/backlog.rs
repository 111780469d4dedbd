//! Dates a backlog that our own stall has caused by the stream's timestamps. See journal 345.
//!
//! What a writer could not deliver while we stood still comes afterwards, no faster than its line
//! allows. The input is often empty between packets, so [`super::IngestTimestamper`] takes it for new.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_media::{MediaTime, Splitter};
use swarmcast_proto::{Instant, OtherClock, TimeDelta};

use super::source::Source;
use crate::clock;

/// Bytes that have waited for this long may have held their writer up.
const STALL: TimeDelta = TimeDelta::secs(1);
/// Timestamps and arrivals differ by this much in a stream that comes in real time.
const JITTER: TimeDelta = TimeDelta::millis(300);
/// A stream that is less behind than it has ever been, by this much, is making up a backlog.
const GAIN: TimeDelta = TimeDelta::millis(20);
/// A stream that has come in real time for this long has no backlog. Its writer dropped video, or
/// stood still with us, and its timestamps do not show that.
const STEADY: TimeDelta = TimeDelta::secs(3);
/// One that comes even more slowly is believed after this long, or nothing would ever be played.
const HOPELESS: TimeDelta = TimeDelta::secs(15);
/// Timestamps that go back by more than this are of another clock.
const REORDERING: TimeDelta = TimeDelta::secs(1);
/// Far fewer races than this can begin while one frame is being encoded.
const KEPT_RACES: usize = 16;

/// The latest spans in which the input raced ahead of our clock. See journals 741 and 747.
///
/// What came in one is dated from its start only on its way to the origin. With that date it would
/// seem to have waited too long for ffmpeg, and be dropped.
#[derive(Clone, Default)]
pub struct Races(Arc<Mutex<VecDeque<RangeInclusive<Instant>>>>);

impl Races {
    /// The date for what `came` then.
    pub fn date(&self, came: Instant) -> Instant {
        self.0.lock().iter().find(|it| it.contains(&came)).map_or(came, |it| *it.start())
    }

    fn note(&self, race: RangeInclusive<Instant>) {
        let mut races = self.0.lock();
        races.retain(|it| it.start() != race.start());
        if races.len() == KEPT_RACES {
            races.pop_front();
        }
        races.push_back(race);
    }
}

/// `input`, with no backlog dated later than it was made, but for those that it notes among the
/// `races`. `on_leap` is called when its timestamps leap ahead of our clock, which may then have stood still.
pub fn date_backlogs(
    input: impl Source,
    races: Races,
    on_leap: impl Fn() + Send + 'static,
) -> impl Source {
    let (mut splitter, mut dater) = (Some(Splitter::default()), BacklogDater::default());
    input.map(move |read| {
        let (came, bytes) = read?;
        let date = dater.date(clock::now(), came);
        // Whoever reads on reports what is wrong with the input.
        match splitter.as_mut().and_then(|it| frames_in(it, came, &bytes)) {
            Some(frames) => {
                for time in frames {
                    dater.on_frame(time);
                    if dater.has_leapt(clock::now()) {
                        on_leap();
                    }
                }
            }
            None => (splitter, dater) = Default::default(),
        }
        if let Some(began) = dater.encoders_clock.backlog_date() {
            races.note(began..=came);
        }
        Ok((date, bytes))
    })
}

fn frames_in(splitter: &mut Splitter, came: Instant, bytes: &[u8]) -> Option<Vec<MediaTime>> {
    let pieces = splitter.push(came, bytes).ok()?;
    // It would keep them for as long as the encoder stays.
    splitter.take_events();
    Some(pieces.into_iter().flat_map(|it| it.frames).collect())
}

#[derive(Default)]
struct BacklogDater {
    /// The latest timestamp so far.
    latest: Option<MediaTime>,
    backlog: Option<Backlog>,
    /// How far the timestamps have advanced in all, and by how much in their last two steps.
    advanced: TimeDelta,
    steps: [Option<TimeDelta>; 2],
    encoders_clock: OtherClock,
}

struct Backlog {
    /// When the frame with the latest timestamp would have come, but for the stall.
    due: Instant,
    /// How far behind the stream was when it last gained on the clock, and when that was.
    best: (TimeDelta, Instant),
}

impl BacklogDater {
    /// The date for bytes that are read `now`, and seem to have come no earlier than `came`.
    fn date(&mut self, now: Instant, came: Instant) -> Instant {
        if now - came > STALL && self.latest.is_some() {
            let due = self.backlog.take().map_or(came, |it| it.due);
            self.backlog = Some(Backlog { due, best: (now - due, now) });
        } else {
            self.backlog.take_if(|it| it.is_over(now));
        }
        self.backlog.as_ref().map_or(came, |it| it.due.min(came))
    }

    fn on_frame(&mut self, time: MediaTime) {
        let step = self.latest.map_or(0, |latest| time.ticks_after(latest));
        let step = TimeDelta::micros(step * 100 / 9);
        if step + REORDERING < TimeDelta::ZERO {
            // The writer has begun again, so its backlog is gone.
            self.latest = Some(time);
            self.backlog.iter_mut().for_each(|it| it.due += TimeDelta::secs(86_400));
        } else if step >= TimeDelta::ZERO {
            self.latest = Some(time);
            self.advanced += step;
            self.steps = [self.steps[1], Some(step).filter(|&it| it > TimeDelta::ZERO)];
            self.backlog.iter_mut().for_each(|it| it.due += step);
        }
    }

    /// Whether the last frame's timestamp has leapt ahead of our clock, or has begun to race ahead of it.
    fn has_leapt(&mut self, now: Instant) -> bool {
        // Slides are seconds apart, and an encoder may write several at once.
        self.encoders_clock.leaps(now, self.advanced.as_micros())
            && self.steps[0].is_some_and(|it| it < JITTER)
    }
}

impl Backlog {
    fn is_over(&mut self, now: Instant) -> bool {
        let behind = now - self.due;
        if behind + GAIN < self.best.0 {
            self.best = (behind, now);
        }
        let (best, since) = self.best;
        let is_steady = behind < best + JITTER;
        behind < JITTER || now - since > if is_steady { STEADY } else { HOPELESS }
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_media::ts::samples::{H264, VIDEO_PID, pes, tables, time_signal};

    use super::*;

    /// A stream runs for 2 s, and we stand still for 20 s. Then `arrival` gives each frame's time of
    /// arrival by its timestamp, or drops it. Returns each one's timestamp, arrival and date, in ms.
    fn dates(arrival: impl Fn(i64) -> Option<i64>) -> Vec<(i64, i64, i64)> {
        let (mut dater, at) = (BacklogDater::default(), |ms| Instant::ZERO + TimeDelta::millis(ms));
        let frames = (0..80_000).step_by(40).filter_map(|made| {
            let now = if made < 2_000 { made } else { arrival(made)? };
            // The timestamper sees through the first moment after the stall, and no more.
            let came = if (22_000..22_300).contains(&now) { 1_960 } else { now };
            let date = dater.date(at(now), at(came));
            dater.on_frame(MediaTime::from_ticks(made * 90));
            Some((made, now, (date - Instant::ZERO).as_millis()))
        });
        frames.collect()
    }

    /// Whether a backlog that comes at so many thousandths of real time is dated by when it was made.
    fn is_dated_truly(speed: i64) -> bool {
        let dates = dates(|made| Some(22_000 + (made - 2_000) * 1_000 / speed));
        dates.iter().all(|&(made, now, date)| now < 22_300 || date < made + 400)
    }

    #[test]
    fn a_backlog_is_dated_no_later_than_it_was_made_however_slowly_it_is_made_up() {
        for percent in [125, 200, 1_000, 100_000] {
            let dates = dates(|made| Some((22_000 + (made - 2_000) * 100 / percent).max(made)));
            for (made, _, date) in dates.into_iter().filter(|&(_, now, _)| now >= 22_300) {
                assert!((made - 100..made + 400).contains(&date), "{made} is dated {date}");
            }
        }
    }

    #[test]
    fn a_backlog_on_a_link_with_little_to_spare_is_not_dated_as_new() {
        assert_eq!([1_010, 1_050, 1_090].map(is_dated_truly), [true; 3]);
    }

    #[test]
    #[should_panic = "known issue"]
    fn nor_is_one_on_a_link_with_next_to_nothing_to_spare() {
        assert!(is_dated_truly(1_002), "known issue: it is believed after 3 s");
    }

    #[test]
    fn jitter_does_not_keep_a_writer_that_stood_still_with_us_from_being_believed() {
        let jitter = |made: i64| made * 7_919 % 997 % 35;
        let dates = dates(|made| Some(20_000 + made + jitter(made)));
        assert!(dates.iter().all(|&(_, now, date)| now < 26_000 || date == now));
    }

    #[test]
    fn the_inputs_cues_do_not_pile_up() {
        let frame = pes(VIDEO_PID, true, Some((0, 0)), &[]);
        let once = [tables(&[(H264, VIDEO_PID)]), frame, time_signal(Some(0), 0)].concat();
        let [mut plain, mut ours] = [(); 2].map(|()| Splitter::default());
        plain.push(Instant::ZERO, &once.repeat(9)).unwrap();
        frames_in(&mut ours, Instant::ZERO, &once.repeat(9)).unwrap();
        assert!(!plain.take_events().is_empty() && ours.take_events().is_empty());
    }

    #[test]
    fn timestamps_that_leap_ahead_of_our_clock_are_reported_but_not_those_of_slides() {
        let leaps = |times_ms: &[i64]| {
            let frame =
                |&ms: &i64| pes(VIDEO_PID, true, Some((ms as u64 * 90, ms as u64 * 90)), &[]);
            let bytes = [tables(&[(H264, VIDEO_PID)]), times_ms.iter().flat_map(frame).collect()];
            let (sender, reports) = std::sync::mpsc::channel();
            let input = std::iter::once(Ok((clock::now(), bytes.concat())));
            date_backlogs(input, Races::default(), move || sender.send(()).unwrap()).for_each(drop);
            reports.iter().count()
        };
        assert_eq!(leaps(&[0, 40, 80, 600_080, 600_120, 600_160]), 1);
        assert_eq!(leaps(&[0, 40, 80, 120]) + leaps(&[0, 5_000, 10_000, 15_000]), 0);
    }

    #[test]
    fn a_burst_is_dated_from_before_it_began_but_not_so_early_that_it_is_dropped() {
        let frame = |ms: u64| pes(VIDEO_PID, true, Some((ms * 90, ms * 90)), &[]);
        // A writer's first 5 s are exempt, and a race is counted from the last reading before it.
        let reads = (0..20_000).step_by(40).map(move |ms| {
            std::thread::sleep(std::time::Duration::from_millis(match ms {
                200 => 5_100,
                400 => 1_600,
                _ => 0,
            }));
            Ok((clock::now(), [tables(&[(H264, VIDEO_PID)]), frame(ms)].concat()))
        });
        let (races, began) = (Races::default(), clock::now());
        let (sender, noticed) = std::sync::mpsc::channel();
        let reads = date_backlogs(reads, races.clone(), move || sender.send(()).unwrap());
        for came in reads.map(|it| it.unwrap().0) {
            assert!(races.date(came) >= began);
            // A newcomer who was told the time since then would otherwise take it for new.
            assert!(noticed.try_recv().is_err() || races.date(came) < came);
        }
    }

    #[test]
    fn what_came_in_a_race_is_dated_from_its_start_though_another_has_begun_since() {
        let (races, at) = (Races::default(), |ms| Instant::ZERO + TimeDelta::millis(ms));
        (1_000..3_000).for_each(|ms| races.note(at(1_000)..=at(ms)));
        (5_000..6_000).for_each(|ms| races.note(at(5_000)..=at(ms)));
        let dates = [900, 2_900, 4_000, 5_500, 6_100].map(|ms| races.date(at(ms)));
        assert_eq!(dates, [900, 1_000, 4_000, 5_000, 6_100].map(at));
    }

    #[test]
    fn what_follows_a_jump_in_the_timestamps_is_new() {
        let dates = dates(|made| (made >= 22_000).then_some(made));
        assert!(dates.iter().all(|&(_, now, date)| now < 22_300 || date == now));
    }

    #[test]
    fn a_writer_that_never_catches_up_is_believed_in_the_end() {
        for (percent, from) in [(100, 25_400), (80, 37_400)] {
            let dates = dates(|made| Some(22_000 + (made - 2_000) * 100 / percent));
            assert!(dates.iter().all(|&(_, now, date)| now < from || date == now));
        }
    }
}
