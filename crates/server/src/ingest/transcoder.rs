//! A live input, through one ffmpeg after another. See journal 171.
//!
//! ffmpeg keeps the input's timestamps, so each frame that comes out is dated by when it went in.
//! When ffmpeg falls behind, its input is dropped up to a fresh keyframe. When it dies or hangs,
//! another takes over at the next keyframe. When the first sound begins late, one does at once if it can.
//! Any other late sound is encoded by an ffmpeg of its own, beside the ladder's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Write};
use std::mem;
use std::ops::RangeInclusive;
use std::process::{ChildStdin, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender, TrySendError};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_media::sequel::InputMark;
use swarmcast_media::ts::{SoundHandover, SoundMerger};
use swarmcast_media::{
    EnhancedFlv, MediaTime, Mp4Headers, PictureShape, Piece, Splitter, TimedEvent,
};
use swarmcast_proto::{Instant, TimeDelta};

use super::arrivals::{Arrivals, MAX_WAIT, OUTPUT_OFFSET_TICKS};
use super::ffmpeg::{self, Ffmpeg, Process};
use super::held_pictures::{HeldPictures, Input, MOST_HELD};
use super::ladder::{self, Opening};
use super::late_sound::LateSound;
use super::operator::Operator;
use super::replay::{self, Replay};
use super::sound_encoder::{SoundEncoder, SoundInput};
use super::source::{Source, TimestampedBytes};
use super::{IngestError, Rung};
use crate::clock;

/// A stream with no sound is waited for a second, and not for up to 90.
const PROBE_MICROS: i64 = 1_000_000;
/// Timestamps pass unchanged,
/// even near their wrap, but for an offset that keeps the first of the sound from being negative.
/// Each thread of the decoder holds a frame back, so they are few. ffmpeg would hold everything back
/// for 2,500 packets of SMPTE 302M, to make sure of its codec.
const READ_PIPE: &str = "-threads 4 -max_probe_packets 5 \
    -copyts -correct_ts_overflow 0 -i pipe:0 \
    -mpegts_copyts 1 -avoid_negative_ts disabled -output_ts_offset 10";
/// Sound alone gets the PID that it would have after a picture, so that players can follow if one begins.
const SOUND_ALONE: &str = "-mpegts_start_pid 0x101";
/// ffmpeg shows MP4 with negative composition offsets later than it says, by less than this, 0.25 s.
const MAX_SHIFT_TICKS: i64 = 22_500;
/// An ffmpeg that is behind is given nothing until a keyframe that is this fresh.
const RESUME_AGE: TimeDelta = TimeDelta::secs(1);
/// It has hung if this many pieces await its pipe.
const QUEUE: usize = 16_384;
/// This many reads of its output may await their reader, so that neither thread waits for the other to run.
const READS: usize = 16;

/// Late sound waits no longer for a ladder that has put out nothing for this long.
const IDLE_TIME: TimeDelta = TimeDelta::secs(1);
/// The packager takes no more tracks of sound.
const MAX_SOUNDS: usize = 8;

/// Events that may await ffmpeg's next output.
const MAX_EVENTS: usize = 64;
/// How often a ladder that puts nothing out is checked for pictures that it holds.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Starts to read `input`, and yields the output of each ffmpeg in turn. ffmpeg loses timed events, so
/// those are yielded apart, on the clock of its output.
pub fn start(
    input: impl Source,
    ladder: Vec<Rung>,
    operator: Operator,
) -> (Receiver<Result<Output, IngestError>>, Receiver<TimedEvent>) {
    let ((outputs, receiver), (events, bypassed)) =
        (mpsc::channel(), mpsc::sync_channel(MAX_EVENTS));
    thread::spawn(move || {
        // With no ladder, ffmpeg would copy what is meant for a decoder.
        let splitter =
            if ladder.is_empty() { Splitter::for_ffmpeg() } else { Splitter::for_decoder() };
        let mut feeder = Feeder {
            ladder,
            operator,
            outputs,
            events,
            run: None,
            splitter,
            replay: None,
            last_read: clock::now(),
        };
        let outcome = feeder.feed(input);
        feeder.finish_run();
        if let Err(error) = outcome {
            let _ = feeder.outputs.send(Err(error));
        }
    });
    (receiver, bypassed)
}

/// What has been read from one of a run's processes.
enum Read {
    /// `None` at its end.
    Main(Option<Result<TimestampedBytes, IngestError>>),
    /// Whole packets from a [`SoundEncoder`].
    Sound(Vec<u8>),
}

/// What one ffmpeg writes, with the sound that others add, dated by when it reached the origin.
pub struct Output {
    process: Process,
    reads: Receiver<Read>,
    splitter: Splitter,
    pieces: VecDeque<Piece>,
    /// When the last of those came out.
    active_at: Instant,
    merger: SoundMerger,
    handover: SoundHandover,
    held: HeldPictures,
    input: Arc<Mutex<Input>>,
    /// Dropping this tells the feeder that all has been read.
    _reader: Sender<()>,
    arrivals: Arc<Mutex<Arrivals>>,
}

impl Output {
    /// Gives the latest mark of its input, whenever it is called.
    pub fn marks(&self) -> impl Fn() -> Option<InputMark> + Send + use<> {
        let input = self.input.clone();
        move || {
            let mark = input.lock().pictures.mark()?;
            Some(InputMark { time: mark.time.plus(OUTPUT_OFFSET_TICKS), ..mark })
        }
    }

    fn read(&mut self) -> Result<Option<TimestampedBytes>, IngestError> {
        loop {
            if let Some(piece) = self.pieces.pop_front() {
                return Ok(Some(self.pass(piece)));
            }
            let due = self.held.poll(clock::now());
            if !due.is_empty() {
                self.split(&due)?;
                continue;
            }
            match self.reads.recv_timeout(POLL_INTERVAL) {
                Ok(Read::Main(read)) => match read.transpose()? {
                    Some((_, bytes)) => {
                        let packets = self.held.push(&bytes);
                        self.split(&packets)?;
                    }
                    None => {
                        let packets = self.held.finish();
                        self.split(&packets)?;
                        self.pieces.extend(self.splitter.finish()?);
                    }
                },
                Ok(Read::Sound(packets)) => {
                    self.merger.push_sound(&packets);
                    if clock::now() - self.active_at > IDLE_TIME
                        && let Some(sound) = self.flush()
                    {
                        return Ok(Some(sound));
                    }
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(self.flush()),
            }
        }
    }

    fn split(&mut self, packets: &[u8]) -> Result<(), IngestError> {
        self.pieces.extend(self.splitter.push(clock::now(), packets)?);
        Ok(())
    }

    fn flush(&mut self) -> Option<TimestampedBytes> {
        let sound = self.merger.flush();
        (!sound.is_empty()).then(|| (self.arrivals.lock().earliest, sound))
    }

    fn pass(&mut self, Piece { bytes, start, frames, heard, .. }: Piece) -> TimestampedBytes {
        let mut arrivals = self.arrivals.lock();
        let bytes = self.handover.apply(&bytes);
        let bytes = self.merger.push_ladder(bytes, start.is_some(), &arrivals.sound_order);
        self.active_at = clock::now();
        arrivals.encoded_sounds = self.splitter.listed_sounds();
        // Only at a keyframe is it certain that no bytes of an earlier frame come first.
        start.and(frames.first()).into_iter().for_each(|&frame| arrivals.on_output(frame));
        let came = arrivals.earliest;
        frames.into_iter().for_each(|frame| arrivals.on_output(frame));
        if let Some(time) = heard.and_then(|it| arrivals.on_sound_output(it)) {
            self.held.give_up(time);
        }
        (came, bytes)
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.process.kill();
    }
}

/// Reads to the end, or until the [`Output`] has gone.
fn forward(mut ffmpeg: Ffmpeg, reads: &SyncSender<Read>, arrivals: &Mutex<Arrivals>) {
    let mut read = ffmpeg.next();
    let ids = ffmpeg.sound_ids();
    arrivals.lock().sound_ids = ids;
    while let Some(Ok(_)) = read {
        if reads.send(Read::Main(read)).is_err() {
            return;
        }
        read = ffmpeg.next();
    }
    let _ = reads.send(Read::Main(read));
}

impl Iterator for Output {
    type Item = Result<TimestampedBytes, IngestError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

struct Feeder {
    ladder: Vec<Rung>,
    operator: Operator,
    outputs: Sender<Result<Output, IngestError>>,
    events: SyncSender<TimedEvent>,
    run: Option<Run>,
    splitter: Splitter,
    replay: Option<Replay>,
    /// The date of the last read. A piece may be much older, if it has tables from before a pause in the input.
    last_read: Instant,
}

/// What awaits a ladder's pipe.
struct Queued {
    /// The date of the read that completed it.
    completed: Instant,
    piece: Piece,
    /// Its bytes for each ffmpeg of late sound. They go or are dropped with it, so that no backlog is played as new.
    for_sound: Vec<(SoundInput, Vec<u8>)>,
}

/// The feeder's side of one ffmpeg.
struct Run {
    process: Process,
    /// To the thread that writes its pipe, so that the input is read and dated whatever ffmpeg does.
    pipe: SyncSender<Queued>,
    arrivals: Arc<Mutex<Arrivals>>,
    input: Arc<Mutex<Input>>,
    until_read: Receiver<()>,
    /// Of its first picture.
    shape: Option<PictureShape>,
    late_sound: LateSound,
    /// What it was told of MP4, and the tracks that this lacks in which sound has since come.
    mp4: Option<Mp4Headers>,
    withheld: BTreeSet<u32>,
    /// By the ids of their tracks.
    sound_encoders: BTreeMap<u32, SoundEncoder>,
    /// For those. The output ends when this has gone, and they have.
    reads: SyncSender<Read>,
}

impl Run {
    fn misses_sound(&self) -> bool {
        let encoded = self.arrivals.lock().encoded_sounds;
        !self.withheld.is_empty() || encoded.is_some_and(|it| self.late_sound.is_missed(it))
    }

    /// Whether it misses sound that no other ffmpeg encodes.
    fn loses_sound(&self) -> bool {
        let encoders = &self.sound_encoders;
        self.misses_sound() && (encoders.is_empty() || encoders.values().any(|it| it.has_exited()))
    }

    /// A track that it misses, and that could yet have an encoder of its own.
    fn missed_track(&self) -> Option<u32> {
        let own = self.arrivals.lock().sound_ids.clone();
        let late = self.late_sound.late_tracks().map(u32::from).filter(|id| !own.contains(id));
        let mut missed = late.chain(self.withheld.iter().copied());
        let has_room = own.len() + self.sound_encoders.len() < MAX_SOUNDS;
        missed.find(|id| has_room && !self.sound_encoders.contains_key(id))
    }

    /// Has the output list its sound as the input does, whose tracks have these `ids`. The first is the default.
    fn order_sounds(&self, ids: &[u32], renditions: usize) {
        let mut arrivals = self.arrivals.lock();
        let pid_of = |id| match arrivals.sound_ids.iter().position(|own| own == id) {
            Some(nth) => Some(SoundMerger::pid_of_ladders_sound(renditions, nth)),
            None => self.sound_encoders.get(id).map(|it| it.pid),
        };
        arrivals.sound_order = ids.iter().filter_map(pid_of).collect();
    }

    fn has_sound_of(&self, id: u32, piece: &Piece) -> bool {
        piece.sounds.iter().any(|&it| u32::from(it) == id)
            || self.mp4.iter().any(|it| it.lacking_sounds(&piece.bytes).contains(&id))
    }

    /// It has exited, and was given the pictures that are `shown` in these ticks. Returns their times by its own clock.
    fn encoded(self, shown: RangeInclusive<i64>) -> RangeInclusive<i64> {
        let _ = self.until_read.recv_timeout(Duration::from_secs(1));
        let edit = self.mp4.as_ref().map_or(0, Mp4Headers::edit_ticks);
        let expected = MediaTime::from_ticks(shown.end() + edit + OUTPUT_OFFSET_TICKS);
        let error = self.arrivals.lock().last_output.map(|it| it.ticks_after(expected));
        let error = error.filter(|it| it.abs() <= MAX_SHIFT_TICKS).unwrap_or(0);
        shown.start() + edit - MAX_SHIFT_TICKS..=shown.end() + edit + error
    }

    /// ffmpeg puts out no sound before its first picture. If the picture has stopped short of that, returns
    /// what pushes it through: the same pictures again, which it leaves out for their times.
    fn primer(&self, now: Instant) -> Vec<u8> {
        let Input { pictures, spoilt_until } = &mut *self.input.lock();
        let last = pictures.times().reduce(MediaTime::max_of);
        let is_stuck = pictures.still(now).is_some_and(|it| it.is_whole && it.heard.is_some());
        if !is_stuck || last == *spoilt_until || self.arrivals.lock().last_output.is_some() {
            return Vec::new();
        }
        *spoilt_until = last;
        pictures.again(MOST_HELD)
    }

    fn withhold_from(&self, bytes: &mut [u8]) {
        self.mp4.iter().for_each(|it| it.withhold_from(bytes));
    }
}

impl Feeder {
    fn feed(&mut self, input: impl Source) -> Result<(), IngestError> {
        let (mut enhanced, mut has_begun) = (EnhancedFlv::default(), false);
        for read in input.map(Some).chain([None]) {
            let read = match read.transpose()? {
                Some((came, bytes)) => enhanced.push(came, bytes),
                None => enhanced.finish(),
            };
            let Some((came, bytes)) = read else { continue };
            if !mem::replace(&mut has_begun, true) {
                enhanced
                    .codecs_left()
                    .into_iter()
                    .rev()
                    .try_for_each(ffmpeg::require_enhanced_rtmp)?;
            }
            self.last_read = came;
            self.splitter.push(came, &bytes)?.into_iter().try_for_each(|piece| self.pass(piece))?;
            for event in self.splitter.take_events() {
                let time =
                    MediaTime::from_ticks(event.time.ticks().saturating_add(OUTPUT_OFFSET_TICKS));
                let _ = self.events.try_send(TimedEvent { time, ..event });
            }
            if self.splitter.drops_tracks() || enhanced.drops_tracks() {
                self.operator.warn_of_dropped("RTMP's further tracks");
            }
        }
        self.splitter.finish()?.into_iter().try_for_each(|piece| self.pass(piece))
    }

    fn pass(&mut self, mut piece: Piece) -> Result<(), IngestError> {
        let (now, frames) = (clock::now(), piece.frames.len());
        let is_over = |run: &mut Run| {
            run.process.has_exited() || run.arrivals.lock().watchdog.has_hung(now, frames)
        };
        self.run.take_if(is_over).into_iter().for_each(|run| run.process.kill());
        let is_outgrown =
            |(run, shape): (&Run, _)| ladder::is_outgrown(&self.ladder, run.shape, shape);
        let shape = piece.shape.filter(|_| piece.start.is_some());
        let is_reshaped =
            !piece.is_discontinuity && self.run.as_ref().zip(shape).is_some_and(is_outgrown);
        if piece.is_discontinuity {
            self.finish_run();
        } else if is_reshaped && let Some(Run { process, .. }) = self.close_run() {
            // The next starts meanwhile, or the two waits together could pass for a backlog. See journal 1036.
            thread::spawn(move || process.wait());
        }
        if let Some(Run { mp4: Some(headers), withheld, .. }) = &mut self.run {
            withheld.extend(headers.lacking_sounds(&piece.bytes));
        }
        let mut lead = self.take_over(now, &piece)?;
        self.add_sound_encoders(&piece)?;
        if let Some(headers) = &piece.start {
            if let Some(run) = self.run.as_ref().filter(|it| it.loses_sound()) {
                if !run.sound_encoders.is_empty() {
                    self.operator
                        .warn_of_restart("the ffmpeg for a late track of sound died or hung");
                }
                self.finish_run();
            }
            if self.run.is_none() && now - piece.came > MAX_WAIT {
                self.operator.warn_of_backlog();
                return Ok(());
            } else if self.run.is_none() {
                lead = self.start_run(&piece, headers, None, is_reshaped)?;
            }
        }
        // Without a ladder nothing is encoded, so no picture could be left out.
        if !self.ladder.is_empty() {
            Replay::note(&mut self.replay, &piece);
            if let Some(run) = &self.run {
                run.input.lock().pictures.push(now, &piece, &self.splitter);
            }
        }
        let mut for_sound = Vec::new();
        if let Some(run) = &mut self.run {
            run.late_sound.note(&piece);
            for (&id, encoder) in &run.sound_encoders {
                if run.has_sound_of(id, &piece) {
                    encoder.expect_output(now, frames);
                }
                for_sound.push((encoder.input.clone(), piece.bytes.clone()));
            }
            piece.bytes.extend(run.primer(now));
            run.withhold_from(&mut piece.bytes);
        }
        piece.bytes.splice(..0, lead);
        if let Some(run) = &self.run
            && let Err(TrySendError::Full(_)) =
                run.pipe.try_send(Queued { completed: self.last_read, piece, for_sound })
        {
            run.process.kill();
        }
        Ok(())
    }

    /// If sound is being missed, and one ffmpeg can end within `piece`, has another go on from there.
    /// Returns what that must be given first.
    fn take_over(&mut self, now: Instant, piece: &Piece) -> Result<Vec<u8>, IngestError> {
        let is_due = |run: &&Run| {
            run.misses_sound() && self.can_replace(run) && now - piece.came < RESUME_AGE
        };
        let Some(run) = self.run.as_ref().filter(is_due) else { return Ok(Vec::new()) };
        let cut = self.replay.as_ref().and_then(|it| it.cut_in(piece));
        let Some(((len, shown), replay)) = cut.and_then(|cut| Some((cut, self.replay.take()?)))
        else {
            return Ok(Vec::new());
        };
        let mut bytes = piece.bytes.clone();
        run.withhold_from(&mut bytes);
        bytes.truncate(len);
        let last = Piece { bytes, frames: Vec::new(), ..piece.clone() };
        let _ = run.pipe.try_send(Queued {
            completed: self.last_read,
            piece: last,
            for_sound: Vec::new(),
        });
        let skipped = self.finish_run().map(|run| run.encoded(shown));
        let mut lead = self.start_run(piece, &replay.headers, skipped, true)?;
        let run = self.run.as_ref().expect("it has just been started");
        for earlier in &self.replay.insert(replay).pieces {
            run.input.lock().pictures.push(now, earlier, &self.splitter);
            let mut bytes = earlier.bytes.clone();
            run.withhold_from(&mut bytes);
            lead.extend(bytes);
        }
        Ok(lead)
    }

    /// Whether another ffmpeg could have the next picture whole and in time, and disturb no sound.
    fn can_replace(&self, run: &Run) -> bool {
        self.replay.as_ref().is_some_and(|it| it.is_whole)
            && !self.splitter.has_intra_refresh()
            && run.sound_encoders.is_empty()
            && run.arrivals.lock().encoded_sounds == Some(0)
    }

    /// Gives each track that is being missed an ffmpeg of its own, unless one can still take over all.
    fn add_sound_encoders(&mut self, next: &Piece) -> Result<(), IngestError> {
        let is_due =
            |run: &Run| run.misses_sound() && (next.start.is_some() || !self.can_replace(run));
        let (true, Some(run), Some(replay)) =
            (self.run.as_ref().is_some_and(is_due), &mut self.run, &self.replay)
        else {
            return Ok(());
        };
        while let Some(id) = run.missed_track() {
            let (nth, reads) = (run.sound_encoders.len(), run.reads.clone());
            let on_packets = move |packets| reads.send(Read::Sound(packets)).is_ok();
            let encoder = SoundEncoder::start(nth, id, READ_PIPE, &self.operator, on_packets)?;
            let mut lead = [self.splitter.tables(), &replay.headers].concat();
            let since = replay.pieces.iter().skip_while(|it| !run.has_sound_of(id, it));
            since.for_each(|it| lead.extend(&it.bytes));
            run.sound_encoders.insert(id, encoder);
            run.order_sounds(&self.splitter.sound_ids(), self.ladder.len());
            run.sound_encoders[&id].input.write(lead);
        }
        Ok(())
    }

    /// Starts an ffmpeg that encodes no picture in the `skipped` ticks. Returns the headers to give it.
    /// If it `continues` from where another ended, none of its sound is too early to keep.
    fn start_run(
        &mut self,
        first: &Piece,
        headers: &[u8],
        skipped: Option<RangeInclusive<i64>>,
        continues: bool,
    ) -> Result<Vec<u8>, IngestError> {
        let mp4 = self.splitter.mp4_headers(headers);
        let headers = mp4.as_ref().map_or(headers, Mp4Headers::bytes).into();
        let mut handover = SoundHandover::new(self.ladder.len(), skipped.is_some());
        if continues {
            handover.keep_early_sound();
        }
        let probe = match &skipped {
            None => format!("-analyzeduration {PROBE_MICROS}"),
            Some(ticks) => {
                let micros = PROBE_MICROS + (ticks.end() - ticks.start()) * 100 / 9;
                format!("-analyzeduration {micros} -probesize {}", 2 * replay::MAX_BYTES)
            }
        };
        let input = Arc::<Mutex<Input>>::default();
        let held = HeldPictures::new(
            self.ladder.clone(),
            READ_PIPE,
            self.operator.clone(),
            input.clone(),
            mp4.as_ref().map_or(0, Mp4Headers::edit_ticks),
            skipped.as_ref().map(|it| MediaTime::from_ticks(*it.end())),
        );
        let sound_alone = SOUND_ALONE.split(' ').filter(|_| first.lacks_picture);
        let options = probe.split(' ').chain(READ_PIPE.split(' ')).chain(sound_alone);
        let (stdin, mut ffmpeg) = Ffmpeg::spawn(
            options,
            Stdio::piped(),
            &self.ladder,
            Opening { shape: first.shape, skipped },
            &self.operator,
        )?;
        ffmpeg.is_live = true;
        let (stdin, process) = (stdin.expect("it was piped"), ffmpeg.process.clone());
        let (pipe, queued) = mpsc::sync_channel(QUEUE);
        let arrivals = Arc::new(Mutex::new(Arrivals::since(first.came)));
        let (shared, operator) = (arrivals.clone(), self.operator.clone());
        let given = input.clone();
        thread::spawn(move || write_fresh(queued, stdin, &shared, &given, &operator));
        let (reader, until_read) = mpsc::channel();
        let (reads, receiver) = mpsc::sync_channel(READS);
        let (sender, shared) = (reads.clone(), arrivals.clone());
        thread::spawn(move || forward(ffmpeg, &sender, &shared));
        let output = Output {
            process: process.clone(),
            reads: receiver,
            splitter: Splitter::default(),
            pieces: VecDeque::new(),
            active_at: clock::now(),
            merger: SoundMerger::new(self.ladder.len()),
            handover,
            held,
            input: input.clone(),
            _reader: reader,
            arrivals: arrivals.clone(),
        };
        self.outputs.send(Ok(output)).map_err(|_| io::Error::other("its reader has gone"))?;
        let (late_sound, withheld, sound_encoders) = Default::default();
        self.run = Some(Run {
            process,
            pipe,
            arrivals,
            input,
            until_read,
            shape: first.shape,
            late_sound,
            mp4,
            withheld,
            sound_encoders,
            reads,
        });
        Ok(headers)
    }

    /// Closes ffmpeg's input, and waits while it puts out what it holds.
    fn finish_run(&mut self) -> Option<Run> {
        self.close_run().inspect(|run| _ = run.process.wait())
    }

    fn close_run(&mut self) -> Option<Run> {
        let mut run = self.run.take()?;
        (run.pipe, run.reads) = (mpsc::sync_channel(0).0, mpsc::sync_channel(0).0);
        mem::take(&mut run.sound_encoders).into_values().for_each(SoundEncoder::finish);
        Some(run)
    }
}

/// Writes ffmpeg's input, less any backlog.
fn write_fresh(
    queued: Receiver<Queued>,
    mut stdin: ChildStdin,
    arrivals: &Mutex<Arrivals>,
    input: &Mutex<Input>,
    operator: &Operator,
) -> io::Result<()> {
    let mut is_dropping = false;
    for (nth, Queued { completed, piece, for_sound }) in queued.into_iter().enumerate() {
        let (now, Piece { came, bytes, start, frames, heard, is_still, .. }) =
            (clock::now(), piece);
        // The first piece has the headers. One with no picture costs ffmpeg little, however old it is.
        let may_drop = nth > 0 && !frames.is_empty();
        if may_drop && (now - completed > MAX_WAIT || arrivals.lock().is_behind(now)) {
            is_dropping = true;
            operator.warn_of_backlog();
        } else if start.is_some() && now - came < RESUME_AGE {
            is_dropping = false;
        }
        if is_dropping {
            input.lock().pictures.clear();
        } else {
            frames.into_iter().for_each(|frame| arrivals.lock().on_input(came, frame));
            if let Some(due) = heard.filter(|_| is_still) {
                arrivals.lock().on_lone_sound(came, due);
            }
            for_sound.into_iter().for_each(|(input, bytes)| input.write(bytes));
            stdin.write_all(&bytes)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reads are dated here. A pipe's would be dated before the pause if the machine was busy during it.
    #[test]
    fn a_pause_just_after_program_tables_costs_a_ladder_no_picture() {
        let camera = "-f lavfi -i testsrc2=size=160x90 -t 2.4 -c:v libx264 -preset ultrafast \
            -pix_fmt yuv420p -threads 1 -g 100 -f mpegts -";
        let mut ffmpeg = std::process::Command::new("ffmpeg");
        let mut before = ffmpeg.args(camera.split(' ')).output().unwrap().stdout;
        let is_cut = |at: &usize| before[at - 187..at - 185] == [0x50, 0];
        let cut = (188..before.len()).step_by(188).filter(is_cut).nth(12).unwrap();
        let after = before.split_off(cut);
        let input = [(0, before), (4, after)].into_iter().map(|(pause, bytes)| {
            thread::sleep(Duration::from_secs(pause));
            Ok((clock::now(), bytes))
        });
        let ladder = vec![Rung::at(swarmcast_proto::Rate::kbps(300))];
        let (outputs, _) = start(input, ladder, Operator::default());
        let reads = outputs.into_iter().flat_map(Result::unwrap);
        let encoded = Vec::from_iter(reads.flat_map(|read| read.unwrap().1));
        assert_eq!(encoded.chunks(188).filter(|packet| packet[1..3] == [0x41, 0]).count(), 60);
    }
}
