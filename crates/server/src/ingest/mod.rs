//! Reads the origin's inputs, each on a thread of its own: a pipe, a file, or one encoder after another.

mod arrivals;
mod attendance;
mod dating;
mod encoder_delays;
mod encoders;
mod error;
mod farewell;
mod ffmpeg;
mod file;
mod file_start;
mod held_pictures;
pub mod hls;
mod inlets;
mod ladder;
mod ladder_sequel;
mod late_sound;
mod likeness;
mod log_lag;
mod measured_rendition;
mod named_pipe;
mod operator;
mod parameter_sets;
mod relief;
mod replay;
mod rtmp;
mod schedule;
mod sender;
mod sessions;
mod sound_encoder;
mod source;
mod source_keyframes;
mod srt;
mod stretches;
mod subtitles;
mod timestamper;
mod transcoder;
mod udp;
mod undated;
mod watchdog;
mod webvtt;

use std::fs::{File, Metadata};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::task::Waker;
use std::time::Duration;

use swarmcast_media::{
    Damage, FrameSizeReader, InputHealth, InputWarning, KeyframeReader, LoggedSound, NoveltyReader,
    Part, TsHandling,
};
use swarmcast_proto::{Instant, Origin, Rate, TimeDelta};

use self::attendance::{Attendance, SessionReceiver};
use self::dating::{Dates, HangUp};
use self::encoder_delays::EncoderDelays;
use self::encoders::LastOnAir;
pub use self::encoders::{EncoderDirectory, Encoders};
pub use self::error::IngestError;
use self::file::Recording;
use self::file_start::FileStart;
use self::inlets::Inlet;
pub use self::inlets::Inlets;
pub use self::ladder::Rung;
pub(crate) use self::ladder_sequel::LadderSequel;
pub(crate) use self::log_lag::LogLag;
use self::operator::Operator;
use self::relief::{Relief, Standing};
use self::schedule::SUBTITLES;
pub(crate) use self::schedule::Schedule;
use self::sender::{IngestSender, Pacing, Report};
use self::sessions::{LagLimits, Session, SessionQueue};
use self::source::{PipeReader, QUEUE, TimestampedBytes};
pub use self::srt::{
    Cipher as SrtCipher, Event as SrtEvent, Listener as SrtListener, UsedHandshakes,
};
use self::subtitles::Subtitles;
pub use self::timestamper::IngestTimestamper;
use self::undated::Undated;
use crate::gateway::Tls;
use crate::log::input::InputTap;
use crate::{Egress, clock};

/// A ladder's source keyframes that may await the network thread. Beyond them, they are dropped.
const KEYFRAME_QUEUE: usize = 16;

/// What the inputs have yielded.
#[derive(Debug, PartialEq, Eq)]
pub enum Input {
    /// More of one rendition.
    Media(Part),
    /// There will be no more from any.
    End,
}

/// How an encoder delivers its stream.
pub enum Protocol {
    /// It must show this key.
    Keyed(String, KeyedProtocol),
    /// MPEG-TS in plain datagrams, which have no key: from these addresses, or with none from anyone.
    Udp(Vec<IpAddr>),
}

/// A protocol whose encoders show a key, so that one port can take many streams. All that is sent
/// on that port counts against the cap.
pub enum KeyedProtocol {
    /// SRT, encrypted with the key followed by this suffix.
    Srt(&'static str, SrtCipher, UsedHandshakes, Egress),
    /// RTMP, published under the key. With a certificate, it is RTMPS.
    Rtmp(Option<Tls>, Egress),
}

impl KeyedProtocol {
    /// Takes encoders for the `streams` until the process ends. Returns the address listened on.
    pub fn listen(
        self,
        address: SocketAddr,
        streams: EncoderDirectory,
    ) -> Result<SocketAddr, IngestError> {
        let bound = match self {
            Self::Srt(suffix, cipher, used, egress) => {
                srt::listen(address, (suffix, cipher), used, egress, streams)
            }
            Self::Rtmp(tls, egress) => rtmp::listen(address, tls, egress, streams),
        };
        bound.map_err(explain)
    }
}

fn explain(error: IngestError) -> IngestError {
    match error {
        IngestError::Listen(address, why) if why.kind() == io::ErrorKind::AddrNotAvailable => {
            IngestError::NotLocal(address)
        }
        other => other,
    }
}

/// Where renditions come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Renditions {
    /// There is one input, and each of its video tracks is one.
    Tracks,
    /// Each input is one.
    Inputs,
    /// There is one input, from which ffmpeg encodes these.
    Ladder(Vec<Rung>),
}

/// What becomes of an encoder that stays too far behind to be played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LateEncoder {
    /// It stays on air.
    Kept,
    /// It gives way to a prompt one, once it has sent all that the other lacks.
    Replaced,
    /// It is hung up on, and its backlog is lost.
    Dropped,
}

/// Opens the inputs of an [`Ingest`].
pub struct IngestBuilder {
    ingest: Ingest,
    repackages: bool,
    max_delay: TimeDelta,
    limits: LagLimits,
    hang_up: Option<HangUp>,
    first_patience: Option<Duration>,
    /// The first, if there is any.
    subtitles_file: Option<Metadata>,
    inlets: Vec<Inlet>,
    is_closed: bool,
    reports: SyncSender<Report>,
    source_keyframes: SyncSender<TimestampedBytes>,
    waker: Waker,
}

impl IngestBuilder {
    /// Has MPEG-TS in H.264 and AAC packaged as CMAF, in which browsers find its captions, cues and
    /// languages. Call it before opening any input.
    pub fn set_repackage(&mut self, repackages: bool) {
        self.repackages = repackages;
    }

    /// Has an input end if its first encoder, or its HLS stream, has not come in this time. Call it before opening any.
    pub fn set_first_patience(&mut self, patience: Option<Duration>) {
        self.first_patience = patience;
    }

    /// Has what encoders and pipes deliver saved. Call it before adding subtitles or any input.
    pub fn save_through(&mut self, tap: InputTap) {
        self.ingest.logged_sound = tap.logged_sound();
        self.ingest.tap = Some(tap);
    }

    /// Something is broadcast that is not saved, so the log is its only recording.
    fn keep_log(&self) {
        self.ingest.tap.iter().for_each(InputTap::keep_log);
    }

    /// Gives the origin's delay bound, and says what becomes of an encoder that stays too far
    /// behind for it. Call it before opening any input.
    pub fn set_max_delay(&mut self, max_delay: TimeDelta, late: LateEncoder) {
        self.max_delay = max_delay;
        self.ingest.too_old = Some(dating::too_old(max_delay));
        self.limits.only_recorded = self.ingest.too_old.filter(|_| late != LateEncoder::Dropped);
        self.hang_up = (late != LateEncoder::Kept)
            .then(|| HangUp::new(max_delay, late == LateEncoder::Dropped));
    }

    /// Says how much more delay one encoder can have than another. Call it before opening any input.
    pub fn set_max_feed_lag(&mut self, lag: TimeDelta) {
        self.limits.max_feed_lag = lag;
    }

    /// Says how much delay each of several inputs has, in order, so that all are offered from the start.
    pub fn declare_delays(&mut self, delays: Vec<TimeDelta>) {
        self.ingest.delays.declared = delays;
    }

    /// Keeps at `path` when each file went on air, and resumes one that did in an earlier run.
    /// Call it with all the `files`, before opening any input.
    pub fn keep_schedule(&mut self, path: &Path, files: &[Metadata]) -> io::Result<()> {
        self.ingest.schedule = Schedule::open(path)?;
        self.ingest.schedule.keep_in_step(files);
        Ok(())
    }

    /// Where in this `file` a `sender` is to begin.
    fn position(&mut self, sender: &IngestSender, file: &Metadata) -> TimeDelta {
        let position = self.ingest.schedule.add(sender.index, file);
        self.ingest.file_len.get_or_insert(file.len());
        if position > TimeDelta::ZERO && self.ingest.file_start.get().is_none() {
            self.ingest.start_files_at(clock::now() - position);
        }
        if let Some(path) = self.ingest.schedule.path().filter(|_| position > TimeDelta::ZERO) {
            sender.operator.notify(format!(
                "The file went on air {:.0} s ago, so it goes on from there, or ends if it is shorter. \
                 It plays from the beginning once it has ended, or if you delete {}.",
                position.as_secs_f64(),
                path.display()
            ));
        }
        position
    }

    /// Adds a track of WebVTT, from a file or a named pipe. Call it before opening any input.
    pub fn add_subtitles(&mut self, language: &str, path: &Path) -> io::Result<()> {
        self.keep_log();
        let file = Some(path.metadata()?).filter(Metadata::is_file);
        self.subtitles_file = self.subtitles_file.take().or(file);
        self.ingest.subtitles.add(language, path, &self.ingest.operator)
    }

    /// Reads a pipe, which is paced by its writer, or a file, which is paced by its timestamps.
    pub fn read(&mut self, input: File, timestamper: IngestTimestamper) {
        let sender = self.sender();
        let file = input.metadata().ok().filter(Metadata::is_file);
        let is_file = file.is_some();
        let from = file.map(|it| self.position(&sender, &it)).unwrap_or_default();
        if is_file {
            self.keep_log();
        } else {
            self.ingest.pipes += 1;
            self.expect_live(timestamper.earliest());
        }
        let ts = sender.pipe_handling();
        sender.run(move |sender| match (is_file, &sender.ladder[..]) {
            (false, _) => {
                sender.read_live(sender.saved(PipeReader { input, timestamper }, ts, true), ts)
            }
            (true, []) if !file::has_unfit_fragments(&input) => {
                sender.read(PipeReader { input, timestamper }, ts, Pacing::file(from))
            }
            (true, _) => {
                let recording = Recording::open(input);
                if let Some(live) = sender.for_late_sound(&recording, from)? {
                    return sender.read_live(Box::new(live), ts);
                }
                let output = sender.start_recording(&recording)?;
                sender.read_recording(&recording, from, output)
            }
        });
    }

    /// Plays the file at `path` in real time. What is not MPEG-TS or fragmented MP4 needs ffmpeg.
    pub fn play(&mut self, path: &Path) -> Result<(), IngestError> {
        self.keep_log();
        let sender = self.sender();
        let from = self.position(&sender, &path.metadata()?);
        if let Some(input) = file::open_as_it_is(path)?.filter(|_| sender.ladder.is_empty()) {
            sender
                .run(move |sender| sender.read(input, sender.pipe_handling(), Pacing::file(from)));
        } else {
            let recording = Recording::at(path)?;
            if let Some(live) = sender.for_late_sound(&recording, from)? {
                sender.run(move |sender| sender.read_live(Box::new(live), TsHandling::Package));
                return Ok(());
            }
            let output = sender.start_recording(&recording)?;
            sender.run(move |sender| sender.read_recording(&recording, from, output));
        }
        Ok(())
    }

    /// Listens for encoders, one after another, and returns the address listened on.
    /// The inputs end only if each one's encoder has left and none has come for `end_after`.
    pub fn listen(
        &mut self,
        protocol: Protocol,
        address: SocketAddr,
        end_after: Option<Duration>,
    ) -> Result<SocketAddr, IngestError> {
        let operator = self.ingest.operator.clone();
        let (bound, inlet) = match protocol {
            Protocol::Udp(senders) => {
                let (bound, port) = udp::listen(address, senders, operator).map_err(explain)?;
                (bound, Inlet::Udp(port))
            }
            Protocol::Keyed(key, protocol) => {
                let encoders = Encoders::default();
                let streams = EncoderDirectory::of_one(&key, encoders.clone(), operator);
                (protocol.listen(address, streams)?, Inlet::Keyed(encoders))
            }
        };
        if !self.is_closed {
            self.open(&inlet, end_after);
        }
        self.inlets.push(inlet);
        Ok(bound)
    }

    /// The broadcast is over already, so encoders are kept waiting for [the next](Self::reopen).
    /// Call it before [`Self::listen`].
    pub fn stay_closed(&mut self) {
        self.is_closed = true;
    }

    /// Its listeners so far, if it has no other input.
    pub fn inlets(&self) -> Option<Inlets> {
        let listeners = if self.is_closed { 0 } else { self.inlets.len() };
        (!self.inlets.is_empty() && self.ingest.open == listeners).then(|| Inlets {
            all: self.inlets.clone(),
            operator: self.ingest.operator.clone(),
            subtitles: self.ingest.subtitles.clone(),
            subtitles_file: self.subtitles_file.clone(),
        })
    }

    /// Takes the inputs and the subtitles of the last broadcast, in place of any others.
    pub fn reopen(&mut self, inlets: &Inlets, end_after: Option<Duration>) {
        self.ingest.operator = inlets.operator.clone();
        self.ingest.subtitles = inlets.subtitles.clone();
        self.subtitles_file = inlets.subtitles_file.clone();
        if !inlets.subtitles.is_empty() {
            inlets.subtitles.begin_again();
            self.keep_log();
        }
        inlets.all.iter().for_each(|inlet| self.open(inlet, end_after));
    }

    fn open(&mut self, inlet: &Inlet, end_after: Option<Duration>) {
        let sessions = self.read_sessions(matches!(inlet, Inlet::Udp(_)), end_after);
        let first_came = match inlet {
            Inlet::Udp(datagrams) => datagrams.open(sessions, end_after),
            Inlet::Keyed(encoders) => {
                self.recall_last_run(encoders, sessions.rendition);
                self.ingest.encoders.push(encoders.clone());
                self.ingest.attendance.include(encoders.clone());
                encoders.open(sessions)
            }
        };
        // Input is dated by when its socket was last seen empty.
        let before = |came| came - TimeDelta::millis(200);
        self.ingest.waited_since =
            first_came.map(before).into_iter().chain(self.ingest.waited_since).min();
        self.expect_live(before(first_came.unwrap_or_else(clock::now)));
    }

    /// Has the `encoders` of this `input` go on from the last that an earlier run saved of it.
    fn recall_last_run(&self, encoders: &Encoders, input: usize) {
        let Some(tap) = &self.ingest.tap else { return };
        let came = tap.last_saved(input as u8).map(|(stream, ago)| {
            let came = clock::now() - TimeDelta::from_secs_f64(ago.as_secs_f64());
            if self.hang_up.is_some() {
                self.ingest.dates[input].recall_parting(&stream, came);
            }
            // What came last may have been sent to viewers, and not yet saved.
            came + TimeDelta::millis(500)
        });
        encoders.recall(LastOnAir::open(tap.data(), input, came));
    }

    /// Reads `encoders`, which come by listeners that other streams share, until they are hung up on.
    pub fn take_from(&mut self, encoders: &Encoders) {
        self.open(&Inlet::Keyed(encoders.clone()), None);
    }

    /// A live input may deliver from then on, and begin with a backlog.
    fn expect_live(&mut self, from: Instant) {
        let backlog = self.ingest.earliest.min(clock::now() - self.max_delay - TimeDelta::secs(1));
        self.ingest.earliest = backlog.min(from);
    }

    fn read_sessions(&mut self, is_datagrams: bool, end_after: Option<Duration>) -> SessionQueue {
        // A sender of datagrams would never know, and its backlog would pass for a new encoder's.
        let hang_up = self.hang_up.filter(|_| !is_datagrams);
        let (sender, admitted) = mpsc::sync_channel(0);
        let (operator, rendition) = (self.ingest.operator.clone(), self.ingest.open);
        let reader = IngestSender { hang_up, is_datagrams, ..self.sender() };
        let tap = reader.tap_for(TsHandling::Package);
        let is_away = Arc::<AtomicBool>::default();
        let arrivals = SessionReceiver { admitted, is_away: is_away.clone() };
        reader.run(move |sender| {
            sender.read_sessions(&arrivals, end_after);
            Ok(())
        });
        SessionQueue { sender, is_away, operator, rendition, limits: self.limits, tap }
    }

    /// Follows the live HLS stream at `url`, which must be the only input. It ends only if the
    /// stream has been followed, and has then been in trouble and brought nothing for `end_after`.
    pub fn follow(&mut self, url: url::Url, end_after: Option<Duration>, egress: Egress) {
        self.sender().run(move |sender| {
            hls::follow(&url, end_after, egress, sender);
            Ok(())
        });
    }

    /// There are no more inputs.
    pub fn build(mut self) -> Ingest {
        if let Some(file) = self.subtitles_file.filter(|_| self.ingest.file_len.is_none()) {
            self.ingest.resume_subtitles(&file);
        }
        self.ingest
    }

    fn sender(&mut self) -> IngestSender {
        self.ingest.damage.push(Damage::default());
        self.ingest.attendance.enter(self.ingest.open);
        self.ingest.open += 1;
        self.ingest.undated.push(Undated::default());
        let dates = Dates::new(self.max_delay);
        self.ingest.dates.push(dates.clone());
        IngestSender {
            index: self.ingest.open - 1,
            is_one_of_several: self.ingest.renditions == Renditions::Inputs,
            ladder: if let Renditions::Ladder(it) = &self.ingest.renditions {
                it.clone()
            } else {
                vec![]
            },
            reports: self.reports.clone(),
            source_keyframes: self.source_keyframes.clone(),
            operator: self.ingest.operator.clone(),
            waker: self.waker.clone(),
            damage: Damage::default(),
            restamper: Default::default(),
            dates,
            hang_up: None,
            first_patience: self.first_patience,
            attendance: self.ingest.attendance.clone(),
            is_datagrams: false,
            failed_starts: 0,
            subtitles: self.ingest.subtitles.clone(),
            logged_sound: self.ingest.logged_sound.clone(),
            file_start: self.ingest.file_start.clone(),
            joint: None,
            call_reserve: None,
            farewell: Default::default(),
            max_feed_lag: self.limits.max_feed_lag,
            tap: self.ingest.tap.clone(),
            repackages: self.repackages,
            bypassed: None,
            marks: None,
        }
    }
}

/// The receiving end of the inputs' threads.
pub struct Ingest {
    renditions: Renditions,
    reports: Receiver<Report>,
    source_keyframes: Receiver<TimestampedBytes>,
    /// Follows the first rendition, if that is the encoder's own.
    measured: measured_rendition::MeasuredRendition,
    keyframes: KeyframeReader,
    frame_sizes: FrameSizeReader,
    novelty: NoveltyReader,
    operator: Operator,
    earliest: Instant,
    waited_since: Option<Instant>,
    /// How many inputs have not ended.
    open: usize,
    /// One has come to its end, so the broadcast will too, whatever becomes of the others.
    has_any_ended: bool,
    /// How many are pipes.
    pipes: usize,
    damage: Vec<Damage>,
    dates: Vec<Dates>,
    undated: Vec<Undated>,
    delays: EncoderDelays,
    schedule: Schedule,
    file_start: FileStart,
    /// Of the first input that is a file.
    file_len: Option<u64>,
    subtitles: Subtitles,
    logged_sound: LoggedSound,
    attendance: Attendance,
    has_new_source: bool,
    /// Input that lags by this much is not sent to viewers.
    too_old: Option<TimeDelta>,
    relief: Relief,
    health: InputHealth,
    encoders: Vec<Encoders>,
    tap: Option<InputTap>,
}

impl Ingest {
    /// `waker` is woken whenever there is something to [poll](Self::poll).
    pub fn builder(renditions: Renditions, waker: Waker) -> Result<IngestBuilder, IngestError> {
        if matches!(renditions, Renditions::Ladder(_)) {
            ffmpeg::require("libx264")?;
        }
        let (reports, receiver) = mpsc::sync_channel(QUEUE);
        let (source_keyframes, tapped) = mpsc::sync_channel(KEYFRAME_QUEUE);
        let ingest = Self {
            renditions,
            reports: receiver,
            source_keyframes: tapped,
            measured: Default::default(),
            keyframes: KeyframeReader::default(),
            frame_sizes: FrameSizeReader::default(),
            novelty: NoveltyReader::default(),
            operator: Operator::default(),
            earliest: clock::now(),
            waited_since: None,
            open: 0,
            has_any_ended: false,
            pipes: 0,
            damage: Vec::new(),
            dates: Vec::new(),
            undated: Vec::new(),
            delays: EncoderDelays::default(),
            schedule: Schedule::default(),
            file_start: FileStart::default(),
            file_len: None,
            subtitles: Subtitles::default(),
            logged_sound: LoggedSound::default(),
            attendance: Attendance::default(),
            has_new_source: false,
            too_old: None,
            relief: Relief::default(),
            health: InputHealth::default(),
            encoders: Vec::new(),
            tap: None,
        };
        Ok(IngestBuilder {
            ingest,
            max_delay: TimeDelta::ZERO,
            limits: LagLimits::default(),
            repackages: false,
            first_patience: None,
            hang_up: None,
            subtitles_file: None,
            inlets: Vec::new(),
            is_closed: false,
            reports,
            source_keyframes,
            waker,
        })
    }

    /// Takes the bytes of the log's next generation, so that the inputs are packaged as that was.
    pub fn note_logged(&self, generation: &[u8]) {
        self.logged_sound.note(generation);
    }

    /// The other origin has ended the broadcast, so there is no need to wait for a first encoder.
    pub(crate) fn note_end_elsewhere(&self) {
        self.attendance.note_end_elsewhere();
    }

    /// Whether any subtitles are timed by their arrival.
    pub(crate) fn has_live_subtitles(&self) -> bool {
        self.subtitles.has_live()
    }

    /// There is another origin, which may have to go on with our subtitles.
    pub(crate) fn expect_partner(&self) {
        self.subtitles.tell_partner();
    }

    /// Takes a keyframe of the other origin's first rendition, with the `date` that we would have given it.
    pub(crate) fn follow_subtitles(&mut self, keyframe: &[u8], date: Instant) {
        // Files keep to a schedule of their own.
        if self.file_len.is_none()
            && let Some(start) = self.subtitles.follow_log(keyframe, date)
            && let Err(error) = self.schedule.move_to(start)
        {
            tracing::warn!("The subtitles' place could not be saved: {error}");
        }
    }

    /// Since when an encoder had been waiting for it to be opened, if any had.
    pub fn waited_since(&self) -> Option<Instant> {
        self.waited_since
    }

    /// No input will be dated before this.
    pub fn earliest(&self) -> Instant {
        self.earliest
    }

    /// The next thing read, if any. Do not call it after the end or an error. An input that fails
    /// is only logged, unless all do.
    pub fn poll(&mut self) -> Result<Option<Input>, IngestError> {
        loop {
            let until = if self.open == 0 { Instant::NEVER } else { clock::now() };
            let mut inputs = self.undated.iter_mut().zip(&self.dates).enumerate();
            let dated = inputs.find_map(|(nth, (it, dates))| Some((nth, it.pop(until, dates)?)));
            if let Some((input, (part, date))) = dated {
                let Some(part) = self.date(input, part, date)? else { continue };
                return Ok(Some(Input::Media(part)));
            } else if let Some(part) = self.delays.pop(until) {
                return Ok(Some(Input::Media(part)));
            } else if self.undated.iter().any(Undated::is_full) {
                return Ok(None);
            } else if self.open == 0 {
                self.schedule.end();
                return Ok(Some(Input::End));
            }
            let (index, outcome) = match self.reports.try_recv() {
                Ok(report) => report,
                Err(TryRecvError::Empty) => return Ok(None),
                Err(TryRecvError::Disconnected) => Err(io::Error::other("its reader has gone"))?,
            };
            match outcome {
                Ok((part, damage)) => {
                    self.damage[index] = damage;
                    if let Some(part) = part {
                        self.undated[index].push(part);
                        continue;
                    }
                    self.has_any_ended = true;
                }
                Err(error) if self.open == 1 && !self.has_any_ended => return Err(error),
                Err(error) => tracing::warn!("Rendition {index} has failed: {error}"),
            }
            self.open -= 1;
        }
    }

    /// Exchanges the time at which a `part` came from this `input` for its `date`. Returns it, unless it
    /// has to keep step with other encoders'.
    fn date(
        &mut self,
        input: usize,
        mut part: Part,
        date: Instant,
    ) -> Result<Option<Part>, IngestError> {
        self.health.observe(&part);
        let dates = &self.dates[input];
        let is_of_new_source =
            usize::from(part.rendition) == input && dates.is_of_new_source(part.came);
        self.has_new_source |= is_of_new_source && input == 0;
        part.came = date;
        for input in [input, SUBTITLES] {
            self.schedule.on_air(input, part.came).map_err(IngestError::Schedule)?;
        }
        if let Some(start) = self.subtitles.take_moved_start().filter(|_| self.file_len.is_none())
            && let Err(error) = self.schedule.move_to(start)
        {
            tracing::warn!("The subtitles' place could not be saved: {error}");
        }
        // Files keep to one schedule.
        if self.renditions != Renditions::Inputs || self.file_len.is_some() {
            return Ok(Some(part));
        }
        self.delays.push(clock::now(), part, is_of_new_source);
        if let Some(rendition) = self.delays.left_out(clock::now()).next() {
            let text = format!(
                "Rendition {rendition} is only recorded, since nothing shows its delay beside the others. \
                 Give --input-delay, which is 0 if one encoder makes them all."
            );
            self.operator.warn("rendition_not_lined_up", text);
        }
        Ok(None)
    }

    /// Whether the last part is the first of another encoder or connection.
    pub fn take_new_source(&mut self) -> bool {
        if self.has_new_source {
            self.novelty = NoveltyReader::default();
        }
        std::mem::take(&mut self.has_new_source)
    }

    /// What lets its ladder, if it has one, go on from another origin's.
    pub(crate) fn ladder_sequel(&self) -> Option<LadderSequel> {
        let Renditions::Ladder(rungs) = &self.renditions else { return None };
        Some(LadderSequel::new(rungs, self.operator.clone()))
    }

    /// Whether every input is a pipe.
    pub fn reads_only_pipes(&self) -> bool {
        self.pipes == self.dates.len()
    }

    /// If it plays files: the length of the first, and when their beginning was due.
    pub fn file(&self) -> Option<(u64, Instant)> {
        self.file_len.zip(self.file_start.get())
    }

    /// Has the files go on as if their beginning had been due at `start`, which is no later than it was.
    pub fn move_files(&mut self, start: Instant) -> Result<(), IngestError> {
        if self.file_start.get() == Some(start) {
            return Ok(());
        }
        self.operator.notify(format!(
            "The other origin is {:.0} s into the same file, so this one goes on from there.",
            (clock::now() - start).as_secs_f64()
        ));
        self.start_files_at(start);
        self.schedule.move_to(start).map_err(IngestError::Schedule)
    }

    fn resume_subtitles(&mut self, file: &Metadata) {
        let position = self.schedule.add_subtitles(file);
        if let Some(path) = self.schedule.path().filter(|_| position > TimeDelta::ZERO) {
            self.subtitles.count_from(clock::now() - position);
            self.operator.notify(format!(
                "The subtitles went on air {:.0} s ago, so they go on from there. For another \
                 broadcast, stop the origin and delete {}.",
                position.as_secs_f64(),
                path.display()
            ));
        }
    }

    fn start_files_at(&self, start: Instant) {
        self.file_start.set(start);
        self.subtitles.count_from(start);
    }

    /// See [`Schedule::stop`].
    pub(crate) fn note_stop(&mut self) {
        if let Err(error) = self.schedule.stop() {
            tracing::warn!("The file's place could not be saved: {error}");
        }
    }

    /// What must outlast the input, until the broadcast is over.
    pub(crate) fn take_schedule(&mut self) -> Schedule {
        std::mem::take(&mut self.schedule)
    }

    /// The date and the start of the picture of the next of the encoder's keyframes, if that has come
    /// by `part`. Call it with every part, or with none.
    pub fn source_keyframe(&mut self, part: &Part) -> Option<(Instant, Vec<u8>)> {
        let keyframe = match self.renditions {
            Renditions::Ladder(_) => {
                let (came, picture) = self.source_keyframes.try_recv().ok()?;
                Some((self.dates[0].of(came), picture))
            }
            _ => {
                if self.measured.changes_to(part.rendition, part.came) {
                    (self.keyframes, self.frame_sizes, self.novelty) = Default::default();
                }
                (part.rendition == self.measured.current).then(|| self.keyframes.push(part))?
            }
        };
        keyframe.inspect(|(came, picture)| self.novelty.note_keyframe(*came, picture))
    }

    /// The sizes of the measured rendition's frames that `part` completes. A keyframe's is left out.
    /// Over a still picture, they stand for whatever is new.
    pub fn frame_sizes(&mut self, part: &Part) -> Vec<Option<usize>> {
        if part.rendition != self.measured.current {
            return Vec::new();
        }
        let sizes = self.frame_sizes.push(part);
        self.novelty.push(part).unwrap_or(sizes)
    }

    /// The mean rate that a rendition's encoder is set to, sound included, if it has said.
    /// Its `keyframe` shows how many sound tracks it has.
    pub fn declared_rate(&self, rendition: u8, keyframe: &[u8]) -> Option<Rate> {
        match &self.renditions {
            Renditions::Ladder(rungs) => {
                let rung = rungs.get(usize::from(rendition))?;
                Some(rung.rate_with(swarmcast_media::sound_tracks(keyframe)))
            }
            _ => self.operator.declared_rate(rendition.into()),
        }
    }

    /// Whether an encoder's timestamps have leapt ahead of our clock, or begun afresh, since the last call.
    pub fn take_leap(&self) -> bool {
        self.operator.take_leap()
    }

    /// How late the video of the latest live input comes, by its timestamps.
    pub fn lag(&self) -> Option<TimeDelta> {
        self.dates.iter().filter_map(Dates::lag).max()
    }

    /// Whether all that live inputs bring is too old to be sent to viewers.
    pub fn is_too_old(&self) -> bool {
        let least = self.dates.iter().filter_map(Dates::lag).min();
        least.zip(self.too_old).is_some_and(|(lag, too_old)| lag >= too_old)
    }

    /// Whether an origin with a partner should leave this `part` to the saved input.
    pub fn withholds(&mut self, part: &Part, origin: &Origin) -> bool {
        let now = clock::now();
        let standing = Standing {
            is_active: origin.is_active(),
            is_partner_active: origin.is_partner_broadcasting(),
            partner_has_input: origin.partner_has_input(now),
            // Whether a pipe has input also decides when the broadcast ends.
            is_too_old: self.is_too_old() && !self.reads_only_pipes(),
            is_given_up: self.dates.iter().any(Dates::is_given_up),
        };
        self.relief.withholds(now, part, standing)
    }

    /// How many encoders are connected, if it takes any that show a key.
    pub fn encoders(&self) -> Option<usize> {
        self.encoders.iter().map(Encoders::count).reduce(usize::saturating_add)
    }

    /// The date up to which a `rendition` may have been broadcast already, if its encoder is sending that again.
    pub fn resent_until(&self, rendition: u8) -> Option<Instant> {
        let is_own = |it: &&Encoders| self.renditions != Renditions::Inputs || it.is_for(rendition);
        self.encoders.iter().find(is_own)?.feed()?.sent_until
    }

    /// Whether its latest encoder is `swarmcast send`, which would send the last seconds again after a restart.
    pub fn is_resent(&self) -> bool {
        self.encoders.iter().any(|it| it.feed().is_some())
    }

    /// What has had to be left out.
    pub fn damage(&self) -> Damage {
        self.damage.iter().fold(Damage::default(), |total, &it| total + it)
    }

    /// What the broadcaster should change in the encoder.
    pub fn warnings(&self) -> Vec<InputWarning> {
        let of_disk = self.tap.iter().flat_map(InputTap::warnings).collect();
        [self.health.warnings(clock::now()), self.operator.warnings(clock::now()), of_disk].concat()
    }

    /// News of encoders coming, going and being refused, in sentences for the operator.
    pub fn notices(&self) -> impl Iterator<Item = String> {
        self.operator.take_notices().into_iter()
    }
}

#[cfg(test)]
mod tests;
