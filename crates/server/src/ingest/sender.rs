//! The thread that reads one input.

use std::sync::mpsc::{Receiver, SyncSender};
use std::task::Waker;
use std::time::Duration;
use std::{iter, thread};

use swarmcast_media::sequel::InputMark;
use swarmcast_media::ts::Restamper;
use swarmcast_media::{
    Container, Damage, InputError, InputReader, LoggedSound, Part, TimedEvent, TsHandling,
};
use swarmcast_proto::{Instant, MAX_RENDITIONS, TimeDelta};

use super::attendance::{Attendance, Patience, SessionReceiver};
use super::dating::{self, Dates, HangUp, PauseWatch, Remedies};
use super::farewell::Farewell;
use super::file::Recording;
use super::file_start::FileStart;
use super::operator::Operator;
use super::parameter_sets::ParameterSets;
use super::sessions::{CallReserve, GONE_NOTICE, Joint};
use super::source::{Source, TimestampedBytes};
use super::source_keyframes::tap_keyframes;
use super::stretches::stretches;
use super::subtitles::Subtitles;
use super::{IngestError, Rung, Session, transcoder};
use crate::clock;
use crate::log::input::InputTap;

/// What has been read is kept until something comes of it, in case ffmpeg must be given it instead.
const MAX_REPLAY_BYTES: usize = 32 << 20;
/// ffmpeg is given up on once it has failed this often in a row with nothing to show.
const MAX_FAILED_STARTS: u8 = 3;
/// A file that is encoded this far behind its schedule skips ahead.
const MAX_FILE_LAG: TimeDelta = TimeDelta::millis(4_500);

/// From an input's thread: a part, or `None` at the end, and the damage that it has met so far.
pub type Report = (usize, Result<(Option<Part>, Damage), IngestError>);

/// Who keeps an input in time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pacing {
    Writer,
    /// We do, by its timestamps and the [`FileStart`].
    File {
        /// How much of the file comes before this input.
        skipped: TimeDelta,
        /// It begins at the first keyframe that is not yet due.
        seeks: bool,
    },
}

impl Pacing {
    /// For a whole file, which is to be played `from` that far in.
    pub fn file(from: TimeDelta) -> Self {
        Self::File { skipped: TimeDelta::ZERO, seeks: from > TimeDelta::ZERO }
    }
}

pub struct IngestSender {
    pub index: usize,
    /// It is one of several inputs, so its first video track is the rendition of its `index`.
    pub is_one_of_several: bool,
    pub ladder: Vec<Rung>,
    pub reports: SyncSender<Report>,
    pub source_keyframes: SyncSender<TimestampedBytes>,
    pub operator: Operator,
    pub waker: Waker,
    pub damage: Damage,
    pub restamper: Restamper,
    pub dates: Dates,
    pub file_start: FileStart,
    /// How the encoder that is being read follows the one before.
    pub joint: Option<Joint>,
    pub call_reserve: Option<CallReserve>,
    pub farewell: Farewell,
    /// The most that one encoder's delay can exceed another's.
    pub max_feed_lag: TimeDelta,
    /// `None` if its source cannot be hung up on, or the operator would rather keep it.
    pub hang_up: Option<HangUp>,
    /// See [`IngestBuilder::set_first_patience`](super::IngestBuilder::set_first_patience).
    pub first_patience: Option<Duration>,
    pub attendance: Attendance,
    /// Its source sends plain UDP.
    pub is_datagrams: bool,
    /// How often ffmpeg has failed since the last part was sent.
    pub failed_starts: u8,
    pub subtitles: Subtitles,
    pub logged_sound: LoggedSound,
    pub tap: Option<InputTap>,
    /// The operator has asked that MPEG-TS be packaged whenever it can be.
    pub repackages: bool,
    /// The input's events, while they are being taken round an ffmpeg.
    pub bypassed: Option<Receiver<TimedEvent>>,
    /// While a ladder of a live input is being read: what its keyframes are to say of that input.
    pub marks: Option<Box<dyn Fn() -> Option<InputMark> + Send>>,
}

impl IngestSender {
    pub fn run(mut self, work: impl FnOnce(&mut Self) -> Result<(), IngestError> + Send + 'static) {
        thread::spawn(move || {
            let outcome = work(&mut self);
            self.attendance.leave(self.index);
            self.send(outcome.map(|()| None));
        });
    }

    /// MPEG-TS from a pipe or a file is carried as it is, unless viewers must switch between renditions.
    pub fn pipe_handling(&self) -> TsHandling {
        if self.is_one_of_several { TsHandling::Package } else { TsHandling::Carry }
    }

    /// `input`, saved as it is read. It must come before whatever skips or alters any of it.
    pub fn saved(&self, input: impl Source, ts: TsHandling, is_pipe: bool) -> Box<dyn Source> {
        match self.tap_for(ts) {
            Some((tap, ts)) => Box::new(tap.save(input, self.index as u8, ts, is_pipe)),
            None => Box::new(input),
        }
    }

    /// Where an input is saved, and what its records are to say in place of `ts`.
    pub fn tap_for(&self, ts: TsHandling) -> Option<(InputTap, TsHandling)> {
        Some((self.tap.clone()?, if self.needs_cmaf() { TsHandling::Repackage } else { ts }))
    }

    /// Only CMAF has renditions that viewers can switch between, and a place for subtitles.
    fn needs_cmaf(&self) -> bool {
        self.repackages || !(self.ladder.is_empty() && self.subtitles.is_empty())
    }

    /// An encoder's mistake is its own: the broadcast waits for the next one.
    pub fn read_sessions(&mut self, admitted: &SessionReceiver, end_after: Option<Duration>) {
        let unlimited = end_after.map_or(Patience::Endless, |_| Patience::UntilTheEnd);
        let (mut patience, mut is_first) =
            (self.first_patience.map_or(unlimited, Patience::For), true);
        while let Some(Session { stream, route, joint, call_reserve, feed, is_backup, farewell }) =
            admitted.next(self.index, patience, &self.attendance)
        {
            self.operator.notify(format!("An encoder connected {route}."));
            (self.joint, self.call_reserve, self.farewell) = (joint, call_reserve, farewell);
            if joint.is_some_and(|it| !it.is_measured) && self.max_feed_lag > TimeDelta::ZERO {
                self.operator.notify(format!(
                    "Nothing shows how much more delay this encoder has than the last, so viewers skip \
                     {:.0} s, which is still recorded. If it has less, say so with --max-feed-lag.",
                    self.max_feed_lag.as_secs_f64()
                ));
            }
            // The cues of several inputs go by the first.
            if self.index == 0 {
                self.subtitles.change_encoder(is_backup, joint.and_then(|it| it.delay));
            }
            self.tap.iter_mut().for_each(|it| it.feed = feed);
            let stream = self.saved(stream, TsHandling::Package, false);
            // Its timestamps cannot show whether our clock has stood still since the last one's.
            if !std::mem::take(&mut is_first) {
                self.operator.note_leap();
            }
            self.restamper.splice();
            (self.failed_starts, self.bypassed) = (0, None);
            let notice = match self.read_live(stream, TsHandling::Package) {
                Ok(()) if self.farewell.take_given_way() => {
                    "The encoder has given way to another.".into()
                }
                Ok(()) => GONE_NOTICE.into(),
                Err(error) => {
                    self.farewell.refuse_for(&error);
                    format!("Dropped the encoder: {error}")
                }
            };
            self.operator.notify(notice);
            patience = end_after.map_or(patience, Patience::For);
        }
    }

    /// Reads one pipe or encoder, which is dated by its timestamps.
    pub fn read_live(&mut self, input: Box<dyn Source>, ts: TsHandling) -> Result<(), IngestError> {
        if self.joint.is_some_and(|it| !it.is_return) {
            self.dates.forget_parting();
        }
        let pause = self.is_datagrams.then(PauseWatch::default);
        let (call_reserve, farewell) = (self.call_reserve.take(), self.farewell.clone());
        let remedies = Remedies { hang_up: self.hang_up, call_reserve, farewell, pause };
        let input =
            dating::follow(input, self.joint, self.dates.clone(), remedies, self.operator.clone());
        if !self.is_datagrams {
            return self.read_dated(input, ts);
        }
        for (nth, stretch) in stretches(input).enumerate() {
            match self.read_dated(stretch, ts) {
                // It was too short to have a keyframe, which is no reason to forget its clock.
                Err(IngestError::Format(InputError::NoStart)) if nth > 0 => {}
                outcome => outcome?,
            }
            self.restamper.splice();
        }
        Ok(())
    }

    /// ffmpeg comes between for a ladder, and for codecs that only MPEG-TS can carry for us.
    fn read_dated(&mut self, mut input: impl Source, ts: TsHandling) -> Result<(), IngestError> {
        let (mut replay, mut len) = (Vec::new(), 0);
        if self.ladder.is_empty() {
            let kept = input.by_ref().inspect(|read| {
                let Ok((came, bytes)) = read else { return };
                len += bytes.len();
                match len {
                    ..MAX_REPLAY_BYTES => replay.push((*came, bytes.clone())),
                    _ => replay = Vec::new(),
                }
            });
            match self.read(kept, ts, Pacing::Writer) {
                Err(IngestError::Format(InputError::UnsupportedCodec)) if len > 0 => {}
                outcome => return outcome,
            }
        }
        let input = replay.into_iter().map(Ok).chain(input);
        let (input, ts): (Box<dyn Source>, _) = match self.ladder.is_empty() {
            // Packaging has failed once already.
            true => (Box::new(input), TsHandling::Carry),
            false => {
                (Box::new(tap_keyframes(input, self.source_keyframes.clone())), TsHandling::Package)
            }
        };
        let (outputs, events) =
            transcoder::start(input, self.ladder.clone(), self.operator.clone());
        self.bypassed = Some(events);
        let (mut last_failure, mut has_output) = (None, false);
        for output in outputs {
            let output = output?;
            self.marks = Some(Box::new(output.marks()));
            let output = output.inspect(|read| has_output |= read.is_ok());
            let outcome = self.read(output, ts, Pacing::Writer);
            self.marks = None;
            if let Err(error) = outcome {
                last_failure = Some(self.survive(error)?);
            }
            self.restamper.splice();
        }
        last_failure.filter(|_| !has_output).map_or(Ok(()), Err)
    }

    /// The file as an encoder would send it, if it is played `from` its beginning and needs that.
    pub fn for_late_sound(
        &self,
        recording: &Recording,
        from: TimeDelta,
    ) -> Result<Option<impl Source + use<>>, IngestError> {
        if from > TimeDelta::ZERO || !recording.has_late_sound(&self.ladder, &self.operator)? {
            return Ok(None);
        }
        Ok(recording.as_live(&self.file_start, false, &self.operator)?)
    }

    /// Waits for ffmpeg's first output, so that a file that is of no use is an error at once.
    pub fn start_recording(
        &self,
        recording: &Recording,
    ) -> Result<impl Iterator<Item = Result<TimestampedBytes, IngestError>> + use<>, IngestError>
    {
        if self.ladder.is_empty() {
            recording.prepare_copy(&self.operator)?;
        }
        let mut ffmpeg = recording.convert(TimeDelta::ZERO, &self.ladder, &self.operator)?;
        Ok(iter::once(Ok(ffmpeg.next().ok_or(InputError::Empty)??)).chain(ffmpeg))
    }

    /// Plays what ffmpeg makes of a file, `from` that far in. `first` is its output from the start.
    /// Another ffmpeg takes over from one that fails, at the place that the schedule has reached.
    pub fn read_recording(
        &mut self,
        recording: &Recording,
        from: TimeDelta,
        first: impl Iterator<Item = Result<TimestampedBytes, IngestError>>,
    ) -> Result<(), IngestError> {
        let (mut began, mut ts) = (self.file_start.begin(), TsHandling::Package);
        let mut outcome = match Some(first).filter(|_| from == TimeDelta::ZERO) {
            Some(first) => self.read(first, ts, Pacing::file(from)),
            None => self.read_from(recording, clock::now() - began, ts),
        };
        // Nothing of it has been sent, and MPEG-TS can carry what our CMAF cannot.
        if matches!(outcome, Err(IngestError::Format(InputError::UnsupportedCodec))) {
            ts = TsHandling::Carry;
            outcome = self.read_from(recording, from, ts);
        }
        while let Err(error) = outcome {
            // A start that has been moved is no fault of ffmpeg's.
            if std::mem::replace(&mut began, self.file_start.begin()) == began {
                self.survive(error)?;
            }
            self.restamper.splice();
            outcome = self.read_from(recording, clock::now() - began, ts);
        }
        Ok(())
    }

    /// Plays what one ffmpeg makes of a file, from this `position` on.
    fn read_from(
        &mut self,
        recording: &Recording,
        position: TimeDelta,
        ts: TsHandling,
    ) -> Result<(), IngestError> {
        // An ffmpeg that only copies would seek to the keyframe before, which has been played.
        let seek = if self.ladder.is_empty() { TimeDelta::ZERO } else { position };
        // ffmpeg seeks by timestamps, which in MPEG-TS may begin before the first keyframe, or jump.
        let outcome = if seek > TimeDelta::ZERO
            && let Some(live) = recording.as_live(&self.file_start, true, &self.operator)?
        {
            self.read_live(Box::new(live), ts)
        } else {
            let ffmpeg = recording.convert(seek, &self.ladder, &self.operator)?;
            self.read(ffmpeg, ts, Pacing::File { skipped: seek, seeks: position > seek })
        };
        match outcome {
            // The schedule has passed the end.
            Err(IngestError::Format(InputError::Empty | InputError::NoStart))
                if position > TimeDelta::ZERO =>
            {
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Reports why an ffmpeg has stopped, and hands the reason back. Fails if another would do no better.
    fn survive(&mut self, error: IngestError) -> Result<IngestError, IngestError> {
        match &error {
            IngestError::Backlog => self.operator.warn_of_backlog(),
            // Its disk may have stalled, which passes.
            IngestError::FfmpegHung => self.operator.warn_of_restart(&error.to_string()),
            IngestError::Ffmpeg(_) | IngestError::Format(_) => {
                self.failed_starts += 1;
                if self.failed_starts >= MAX_FAILED_STARTS {
                    return Err(error);
                }
                self.operator.warn_of_restart(&error.to_string());
            }
            _ => return Err(error),
        }
        Ok(error)
    }

    /// Reads to the end, or until nobody is listening.
    pub fn read(
        &mut self,
        input: impl Iterator<Item = Result<TimestampedBytes, impl Into<IngestError>>>,
        ts: TsHandling,
        pacing: Pacing,
    ) -> Result<(), IngestError> {
        let ts = if self.needs_cmaf() { TsHandling::Repackage } else { ts };
        let mut began = (pacing != Pacing::Writer).then(|| self.file_start.begin());
        let seeks = matches!(pacing, Pacing::File { seeks: true, .. });
        // Each rendition is left out until it has a keyframe that may be played.
        let mut is_seeking = [seeks || self.joint.is_some(); MAX_RENDITIONS];
        let live_from = self.joint.map_or(Instant::LONG_AGO, |it| it.live_from(self.max_feed_lag));
        let (mut reader, earlier) = (InputReader::new(ts), self.damage);
        reader.keep_sound_in_step();
        reader.follow_log(self.logged_sound.clone());
        if !self.ladder.is_empty() {
            reader.expect_ladder();
        }
        let mut first_came = None;
        let mut sets = ParameterSets::default();
        for read in input.map(Some).chain(iter::once(None)) {
            self.bypassed.iter().flat_map(Receiver::try_iter).for_each(|it| reader.add_event(it));
            let parts = match read.transpose().map_err(Into::into)? {
                Some((came, bytes)) => reader.push(came, &bytes)?,
                None => reader.finish()?,
            };
            self.damage = earlier + reader.damage();
            if matches!(pacing, Pacing::File { skipped: TimeDelta::ZERO, .. }) {
                self.operator.warn_of_early_sound(&mut reader);
            }
            for mut part in parts {
                self.failed_starts = 0;
                if part.keyframe {
                    reader.dropped_tracks().iter().for_each(|it| self.operator.warn_of_dropped(it));
                }
                if self.is_one_of_several && part.rendition > 0 {
                    self.operator.warn_of_dropped("further video tracks in one of several inputs");
                    continue;
                }
                part.rendition += self.index as u8;
                sets.add_to(&mut part);
                let rendition = usize::from(part.rendition);
                if let Pacing::File { skipped, .. } = pacing {
                    let start = self.file_start.begin();
                    if began.replace(start) != Some(start) {
                        is_seeking.fill(true);
                        self.restamper.splice();
                    }
                    first_came = Some(start + skipped);
                    let after =
                        |it: Duration| start + skipped + TimeDelta::micros(it.as_micros() as i64);
                    part.came = after(part.start);
                    if !self.ladder.is_empty() && clock::now() - part.came > MAX_FILE_LAG {
                        return Err(IngestError::Backlog);
                    }
                    is_seeking[rendition] &= !part.keyframe || part.came < clock::now();
                    if !is_seeking[rendition] {
                        thread::sleep(clock::until(after(part.start + part.duration)));
                    }
                } else if part.keyframe {
                    is_seeking[rendition] &= self.dates.by_own_clock(part.came) < live_from;
                }
                if is_seeking[rendition] {
                    continue;
                }
                if part.container() == Container::Ts {
                    self.restamper.apply(&mut part.bytes);
                    if !self.subtitles.is_empty() {
                        self.operator.warn_of_dropped("--subtitles, which need H.264 and AAC");
                    }
                } else {
                    // What was held in reserve, or is sent again, is older than its arrival.
                    let date = self.joint.map_or(part.came, |_| self.dates.by_own_clock(part.came));
                    // What was skipped before this part counts in its `start`.
                    let skipped = TimeDelta::micros(part.start.as_micros() as i64);
                    let run_began = *first_came.get_or_insert(date - skipped);
                    self.subtitles.add_to(&mut part, run_began);
                    if part.keyframe {
                        let mark = self.marks.as_ref().and_then(|it| it());
                        mark.into_iter().for_each(|it| it.add_to(&mut part));
                    }
                }
                if !self.send(Ok(Some(part))) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Returns `false` once nobody is listening.
    pub fn send(&self, item: Result<Option<Part>, IngestError>) -> bool {
        let report = (self.index, item.map(|part| (part, self.damage)));
        self.reports.send(report).map(|()| self.waker.wake_by_ref()).is_ok()
    }
}
