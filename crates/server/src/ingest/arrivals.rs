//! Dates what a transcoder puts out by when it went in. See journals 171 and 1033.

use std::collections::VecDeque;

use swarmcast_media::MediaTime;
use swarmcast_proto::{Instant, TimeDelta};

use super::watchdog::Watchdog;

/// What ffmpeg is told to add to every timestamp.
pub const OUTPUT_OFFSET_TICKS: i64 = 10 * 90_000;
/// Half a frame at 24 a second.
const ROUNDING_TICKS: i64 = 1_875;
/// ffmpeg may hold this much video, 1.5 s, while it waits for more: to probe, or to decode in parallel.
const PIPELINE_TICKS: i64 = 135_000;
/// A longer step between frames than this, 0.2 s, is a gap in the input, and no more for it to hold.
const MAX_FRAME_TICKS: i64 = 18_000;
/// It is behind once input has waited this long in our queue, or beyond its pipeline.
pub const MAX_WAIT: TimeDelta = TimeDelta::secs(3);
/// It has hung if this many frames have come since its last output, and it still gives none.
const HANG_FRAMES: usize = 50;
/// Sound over a still waits this long for pictures that ffmpeg holds, as it does in the packager.
/// Any longer, and viewers would take its age for a slow link, and step down. See journal 4202.
const MAX_HOLD: TimeDelta = TimeDelta::millis(2_000);
/// If ffmpeg puts no sound out over a still, no more of it than this is remembered.
const MAX_LONE_SOUNDS: usize = 4_096;

/// Sound that came while the picture stood still.
struct LoneSound {
    due: MediaTime,
    came: Instant,
    /// The latest picture before it.
    picture: MediaTime,
}

/// When the frames came that one ffmpeg has been given.
pub struct Arrivals {
    /// Each frame that is to be shown later than all before it, from the last that has come out.
    frames: VecDeque<(MediaTime, Instant)>,
    lone_sounds: VecDeque<LoneSound>,
    /// The last picture that has been given up as stale, on the output's clock.
    given_up: Option<MediaTime>,
    /// Nothing that is still to come out came before this.
    pub earliest: Instant,
    pub watchdog: Watchdog,
    /// How many sound tracks come out, once any picture has.
    pub encoded_sounds: Option<usize>,
    /// The input's id for each of those.
    pub sound_ids: Vec<u32>,
    /// Once other ffmpegs add sound: the PID on which each track comes out, in the input's order.
    pub sound_order: Vec<u16>,
    pub last_output: Option<MediaTime>,
}

impl Arrivals {
    pub fn since(earliest: Instant) -> Self {
        Self {
            frames: VecDeque::new(),
            lone_sounds: VecDeque::new(),
            given_up: None,
            earliest,
            watchdog: Watchdog::new(HANG_FRAMES),
            encoded_sounds: None,
            sound_ids: Vec::new(),
            sound_order: Vec::new(),
            last_output: None,
        }
    }

    pub fn on_input(&mut self, came: Instant, frame: MediaTime) {
        if self.frames.back().is_none_or(|&(last, _)| frame.ticks_after(last) > 0) {
            self.frames.push_back((frame, came));
        }
    }

    /// Frames go in out of order, but none came before the first that is to be shown as late as it.
    /// An encoder may round a timestamp up, which must not make a frame pass for the next one.
    pub fn on_output(&mut self, frame: MediaTime) {
        let is_past = |&(it, _): &(MediaTime, _)| {
            frame.ticks_after(it) > OUTPUT_OFFSET_TICKS + ROUNDING_TICKS
        };
        while self.frames.len() > 1 && self.frames.front().is_some_and(is_past) {
            self.frames.pop_front();
        }
        self.earliest = self.frames.front().map_or(self.earliest, |&(_, came)| came);
        self.last_output = Some(frame);
        self.given_up.take_if(|it| frame.ticks_after(*it) > 0);
        self.watchdog.on_output();
    }

    pub fn on_lone_sound(&mut self, came: Instant, due: MediaTime) {
        let picture = self.frames.back().filter(|_| self.lone_sounds.len() < MAX_LONE_SOUNDS);
        self.lone_sounds.extend(picture.map(|&(picture, _)| LoneSound { due, came, picture }));
    }

    /// Sound has come out up to `time`. Over a still it moves the date on, unless ffmpeg still holds a
    /// picture that was due before it. Returns the time up to which such pictures must now be dropped.
    pub fn on_sound_output(&mut self, time: MediaTime) -> Option<MediaTime> {
        let is_out = |it: &&LoneSound| time.ticks_after(it.due) >= OUTPUT_OFFSET_TICKS;
        let count = self.lone_sounds.iter().take_while(is_out).count();
        let sound = self.lone_sounds.drain(..count).next_back()?;
        let settled = self.given_up.or(self.last_output)?;
        let is_overdue = |&&(frame, _): &&(MediaTime, _)| {
            frame.ticks_after(settled) > ROUNDING_TICKS - OUTPUT_OFFSET_TICKS
                && sound.due.ticks_after(frame) > 0
        };
        let overdue = || self.frames.iter().filter(is_overdue);
        if let Some((&(_, came), &(frame, _))) = overdue().next().zip(overdue().next_back()) {
            if sound.came - came < MAX_HOLD {
                return None;
            }
            self.given_up =
                Some(MediaTime::from_ticks(frame.ticks() + OUTPUT_OFFSET_TICKS + ROUNDING_TICKS));
        }
        // A picture that came before this sound, and is due after it, will be shown with newer sound still.
        let before =
            self.frames.iter_mut().filter(|(frame, _)| sound.picture.ticks_after(*frame) >= 0);
        before.for_each(|(_, came)| *came = sound.came);
        self.earliest = sound.came;
        self.given_up
    }

    pub fn is_behind(&self, now: Instant) -> bool {
        // Until it puts anything out it may be probing, which takes a second's worth of frames even of slides.
        let probed = if self.last_output.is_some() { 0 } else { HANG_FRAMES };
        let mut held = 0;
        let steps = self.frames.iter().zip(self.frames.iter().skip(1));
        let mut beyond = steps.filter_map(|(&(before, _), next)| {
            held += next.0.ticks_after(before).min(MAX_FRAME_TICKS);
            (held > PIPELINE_TICKS).then_some(next)
        });
        self.frames.len() > probed && beyond.next().is_some_and(|&(_, came)| now - came > MAX_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The clock wraps at the tenth frame.
    fn frame(number: i64) -> MediaTime {
        MediaTime::from_ticks(((1 << 33) + (number - 10) * 3_600) % (1 << 33))
    }

    fn output_of(number: i64) -> MediaTime {
        frame(number + OUTPUT_OFFSET_TICKS / 3_600)
    }

    fn at(ms: i64) -> Instant {
        Instant::ZERO + TimeDelta::millis(ms)
    }

    fn arrivals(frames: impl IntoIterator<Item = i64>) -> Arrivals {
        let mut arrivals = Arrivals::since(at(0));
        (0..).zip(frames).for_each(|(nth, number)| arrivals.on_input(at(40 * nth), frame(number)));
        arrivals
    }

    #[test]
    fn a_frame_is_dated_no_later_than_it_came_though_frames_come_out_of_order() {
        let mut arrivals = arrivals([8, 11, 9, 10, 14, 12, 13]);
        let dates = [8, 9, 10, 11, 12, 13, 14].map(|number| {
            arrivals.on_output(output_of(number));
            arrivals.earliest
        });
        assert_eq!(dates, [0, 40, 40, 40, 160, 160, 160].map(at));
    }

    /// Ten pictures go in, and then sound alone up to `end`. Returns the date by then, and what is stale.
    fn over_a_still(pictures_out: i64, end: i64) -> (Instant, Option<MediaTime>) {
        let (mut arrivals, mut stale) = (arrivals(0..10), None);
        (0..pictures_out).for_each(|n| arrivals.on_output(output_of(n)));
        for n in 25..=end {
            arrivals.on_lone_sound(at(40 * n), frame(n));
            stale = arrivals.on_sound_output(output_of(n)).or(stale);
        }
        (arrivals.earliest, stale)
    }

    #[test]
    fn sound_over_a_still_has_its_own_date() {
        assert_eq!(over_a_still(10, 300), (at(12_000), None));
    }

    #[test]
    fn pictures_that_are_held_keep_their_date_until_they_are_given_up() {
        assert_eq!(over_a_still(5, 50), (at(160), None));
        let (date, stale) = over_a_still(5, 300);
        assert_eq!((date, stale.unwrap().ticks_after(output_of(9))), (at(12_000), ROUNDING_TICKS));
    }

    #[test]
    fn sound_does_not_wait_for_good_behind_slides_that_keep_coming() {
        let mut arrivals = arrivals(0..10);
        (0..5).for_each(|n| arrivals.on_output(output_of(n)));
        for n in 25..500 {
            match n % 50 {
                0 => arrivals.on_input(at(40 * n), frame(n)),
                _ => arrivals.on_lone_sound(at(40 * n), frame(n)),
            }
            arrivals.on_sound_output(output_of(n));
            assert!(at(40 * n) - arrivals.earliest <= MAX_HOLD + TimeDelta::millis(40), "{n}");
        }
    }

    #[test]
    fn ffmpeg_is_not_behind_while_it_probes_slides() {
        assert!(!arrivals((0..25).map(|n| 25 * n)).is_behind(at(25_000)));
    }

    #[test]
    fn a_gap_in_the_input_is_not_taken_for_video_that_ffmpeg_holds() {
        assert!(!arrivals((0..4).chain(66..68)).is_behind(at(60_000)));
    }

    #[test]
    fn ffmpeg_is_behind_only_if_it_is_not_waiting_for_input() {
        assert!(!arrivals(0..25).is_behind(at(60_000)));
        let mut arrivals = arrivals(0..125);
        assert!(arrivals.is_behind(at(5_000)));
        arrivals.on_output(output_of(25));
        assert!(!arrivals.is_behind(at(5_000)));
    }
}
