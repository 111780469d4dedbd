//! Puts out on time the pictures that a ladder's ffmpeg holds until others follow. See journal 4750.
//!
//! Only the end of its input makes ffmpeg give up all of them, whatever their codec. So when the picture
//! stops, a short-lived ffmpeg is given the input again from a keyframe, and encodes just those. The
//! ladder's own goes on with the sound, and its pictures are taken again from its next keyframe.

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_media::ts::{LadderUnit, RungFormat, RungPictures, RungReader, RungWriter};
use swarmcast_media::{MediaTime, RecentPictures, Still};
use swarmcast_proto::Instant;

use super::arrivals::OUTPUT_OFFSET_TICKS;
use super::ffmpeg::Ffmpeg;
use super::ladder::{self, Selection};
use super::operator::Operator;
use super::{IngestError, Rung};

/// Times that are this close, 2 ms, are one picture's.
const SAME_TICKS: i64 = 180;
/// An ffmpeg that owes more pictures than this is not holding them, but behind.
pub const MOST_HELD: usize = 30;
/// While sound goes on over a still, its picture is repeated as a keyframe this often, 2 s, so that
/// viewers can start and change rung.
const REPEAT_TICKS: i64 = 180_000;
/// Over a still, ffmpeg's sound comes out this long, 0.5 s, after it went in.
const SOUND_DELAY_TICKS: i64 = 45_000;
/// It exits with an error at a picture that it cannot decode whole.
const STRICT: &str = "-xerror ";

/// What the two threads of one ladder's ffmpeg share.
#[derive(Default)]
pub struct Input {
    pub pictures: RecentPictures,
    /// ffmpeg has been given pictures twice, and its own are of no use up to this time.
    pub spoilt_until: Option<MediaTime>,
}

/// Follows the output of one ladder's ffmpeg. Its times are on the input's clock.
pub struct HeldPictures {
    ladder: Vec<Rung>,
    /// How each ffmpeg is to read its pipe.
    read_options: &'static str,
    operator: Operator,
    input: Arc<Mutex<Input>>,
    /// What ffmpeg's own clock is ahead of the input's by.
    edit_ticks: i64,
    reader: RungReader,
    writer: RungWriter,
    /// Those of the ladder's own ffmpeg, once it has made a keyframe.
    formats: Option<Vec<RungFormat>>,
    /// The last picture that the ladder's own has made, whether or not it was taken.
    last_own: Option<MediaTime>,
    /// That one was taken, so its next can be.
    is_in_step: bool,
    /// No picture up to this time is wanted any more.
    done: Option<MediaTime>,
    /// Those up to this time have been tried for, in vain if they are not done.
    tried: Option<MediaTime>,
    /// The last of the input's pictures that was put out, until it is to be repeated.
    shown: Option<MediaTime>,
    repeat: Option<RungPictures>,
}

/// Whether a picture at `time` is a later one than that at `other`, if there is any.
fn is_after(time: MediaTime, other: Option<MediaTime>) -> bool {
    other.is_none_or(|it| time.ticks_after(it) > SAME_TICKS)
}

impl HeldPictures {
    /// An earlier ffmpeg may have `done` the pictures up to some time, by its own clock.
    pub fn new(
        ladder: Vec<Rung>,
        read_options: &'static str,
        operator: Operator,
        input: Arc<Mutex<Input>>,
        edit_ticks: i64,
        done: Option<MediaTime>,
    ) -> Self {
        Self {
            reader: RungReader::new(ladder.len()),
            ladder,
            read_options,
            operator,
            input,
            edit_ticks,
            writer: RungWriter::default(),
            formats: None,
            last_own: None,
            is_in_step: true,
            done: done.map(|it| it.plus(-edit_ticks)),
            tried: None,
            shown: None,
            repeat: None,
        }
    }

    /// Takes what the ladder's own ffmpeg has written, and returns the packets that are to go on.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.reader.push(bytes).into_iter().for_each(|unit| self.accept(unit));
        mem::take(&mut self.writer.out)
    }

    /// The same at its end.
    pub fn finish(&mut self) -> Vec<u8> {
        self.reader.finish().into_iter().for_each(|unit| self.accept(unit));
        if let Some(last) = self.last_own.filter(|_| !self.is_in_step) {
            self.fill_in(last);
        }
        self.input.lock().pictures.clear();
        mem::take(&mut self.writer.out)
    }

    /// Returns the pictures that are due by `now`, if the input's have stopped.
    pub fn poll(&mut self, now: Instant) -> Vec<u8> {
        let still = {
            let pictures = &self.input.lock().pictures;
            // Tables that listed no sound would have to be changed.
            let is_ready = self.writer.has_tables() || !pictures.has_sound();
            let is_owed = |&it: &MediaTime| is_after(it, self.last_own.or(self.done));
            let is_behind = || pictures.times().filter(is_owed).count() > MOST_HELD;
            pictures.still(now).filter(|_| is_ready && !is_behind())
        };
        if let Some(Still { settled, heard, .. }) = still {
            self.release(settled);
            heard.into_iter().for_each(|it| self.repeat_last(it));
        }
        mem::take(&mut self.writer.out)
    }

    /// The pictures up to this `time` on the output's clock are too old to be shown.
    pub fn give_up(&mut self, time: MediaTime) {
        let time = self.input_time(time);
        if is_after(time, self.done) {
            (self.done, self.is_in_step) = (Some(time), false);
        }
    }

    fn input_time(&self, output_time: MediaTime) -> MediaTime {
        output_time.plus(-OUTPUT_OFFSET_TICKS - self.edit_ticks)
    }

    fn accept(&mut self, unit: LadderUnit) {
        let pictures = match unit {
            LadderUnit::Other(packet) => return self.writer.write_other(packet),
            LadderUnit::Pictures(pictures) => pictures,
        };
        let time = *self.last_own.insert(self.input_time(pictures.time));
        if self.formats.is_none() {
            self.formats = pictures.formats();
        }
        let is_spoilt = self.input.lock().spoilt_until.is_some_and(|it| !is_after(time, Some(it)));
        self.is_in_step &= !is_spoilt;
        if !self.is_in_step && !is_spoilt && pictures.is_keyframe && is_after(time, self.done) {
            self.fill_in(time.plus(-2 * SAME_TICKS));
            self.is_in_step = true;
            self.input.lock().spoilt_until = None;
        }
        if self.is_in_step {
            self.put_out(&pictures);
        }
    }

    fn put_out(&mut self, pictures: &RungPictures) {
        let time = self.input_time(pictures.time);
        (self.done, self.shown, self.tried, self.repeat) = (Some(time), Some(time), None, None);
        self.input.lock().pictures.keep_from(time);
        self.writer.write_pictures(pictures);
    }

    /// The first of the pictures that are wanted `until` then.
    fn first_wanted(&self, since: Option<MediaTime>, until: MediaTime) -> Option<MediaTime> {
        let is_wanted = |&it: &MediaTime| is_after(it, since) && !is_after(it, Some(until));
        self.input.lock().pictures.times().filter(is_wanted).reduce(MediaTime::min_of)
    }

    /// Makes up what the ladder's own ffmpeg has made `until` then, which was of no use with no keyframe.
    fn fill_in(&mut self, until: MediaTime) {
        let Some(first) = self.first_wanted(self.done, until) else { return };
        let made = self.encode(first, until, "");
        made.unwrap_or_default().iter().for_each(|it| self.put_out(it));
    }

    /// Puts out the pictures that are held, as far as the input is `settled`.
    fn release(&mut self, settled: MediaTime) {
        let since = self.tried.filter(|&it| is_after(it, self.done)).or(self.done);
        let (Some(_), Some(first)) =
            (self.first_wanted(since, settled), self.first_wanted(self.done, settled))
        else {
            return;
        };
        let last = self.input.lock().pictures.times().next_back().unwrap_or(settled);
        let before_last = settled.min_of(last.plus(-2 * SAME_TICKS));
        // The last may be only the first part of a picture. If the damage is elsewhere, it is not.
        let attempts = [(settled, STRICT), (before_last, STRICT), (settled, "")];
        let made = attempts.into_iter().find_map(|(until, it)| self.encode(first, until, it).ok());
        for pictures in made.unwrap_or_default() {
            self.put_out(&pictures);
            self.is_in_step = false;
        }
        self.tried = Some(settled);
    }

    /// Repeats the last picture, if the sound that has been `heard` is far enough beyond it.
    fn repeat_last(&mut self, heard: MediaTime) {
        let time = heard.plus(-SOUND_DELAY_TICKS);
        if self.done.is_none_or(|it| time.ticks_after(it) < REPEAT_TICKS)
            || self.first_wanted(self.done, heard).is_some()
        {
            return;
        }
        if let Some(shown) = self.shown.take() {
            self.repeat = self.encode(shown, shown, "").unwrap_or_default().pop();
        }
        if let Some(repeat) = &mut self.repeat {
            repeat.move_to(time.plus(OUTPUT_OFFSET_TICKS + self.edit_ticks));
            self.writer.write_pictures(repeat);
            (self.done, self.is_in_step) = (Some(time), false);
        }
    }

    /// Has another ffmpeg encode the pictures `from` then `until` then. The first is a keyframe.
    fn encode(
        &mut self,
        from: MediaTime,
        until: MediaTime,
        strictness: &str,
    ) -> Result<Vec<RungPictures>, IngestError> {
        let (from, until) = (from.plus(SAME_TICKS), until.plus(SAME_TICKS));
        let stream = self.input.lock().pictures.stream(from, until);
        if stream.is_empty() || until.ticks_after(from) < 0 {
            return Ok(Vec::new());
        }
        let first = from.ticks() + self.edit_ticks - 2 * SAME_TICKS;
        let ticks = first..=first + until.ticks_after(from) + 2 * SAME_TICKS;
        let selection = Selection { ticks, formats: self.formats.as_deref() };
        let encoding = ladder::options_for_some(&self.ladder, selection);
        let options = format!("{strictness}{} {encoding}", self.read_options);
        let mut reader = RungReader::new(self.ladder.len());
        let units = reader.push(&Ffmpeg::convert(&options, stream, &self.operator)?);
        let mut made = Vec::new();
        for unit in units.into_iter().chain(reader.finish()) {
            match unit {
                LadderUnit::Pictures(pictures) => made.push(pictures),
                LadderUnit::Other(_) if self.writer.has_tables() => {}
                LadderUnit::Other(packet) => self.writer.write_other(packet),
            }
        }
        Ok(made)
    }
}
