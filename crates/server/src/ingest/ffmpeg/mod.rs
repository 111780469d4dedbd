//! ffmpeg as a helper process, which turns other containers into MPEG-TS, and encodes a ladder.

mod log;
mod look;

use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_media::{EnhancedCodec, InputReader};
use swarmcast_proto::TimeDelta;

use self::log::{Kind, Log, Track};
use self::look::Look;
use super::operator::Operator;
use super::source::{PipeReader, TimestampedBytes};
use super::watchdog::HANG_TIME;
use super::{IngestError, IngestTimestamper, Rung, ladder};
use crate::clock;

const LOGGING: &str = "-nostdin -hide_banner -nostats -loglevel level+info";
const COPY: &str = "-map 0:V:0? -c copy";
/// Each packet as soon as it is made, and each frame with its length, so that its end is known.
/// A track that has stopped holds the others back for half a second, and not for ten.
const WRITE_TS: &str =
    "-flush_packets 1 -omit_video_pes_length 0 -max_interleave_delta 500000 -f mpegts pipe:1";
/// The codecs that MPEG-TS has a type for. ffmpeg writes any other as data that no player can find.
const CARRIED: &str = "h264 hevc mpeg1video mpeg2video mpeg4 aac aac_latm ac3 eac3 mp2 mp3 opus";
/// What its muxer says of a picture that has no time to be shown at.
const NO_TIMESTAMPS: &str = "pts and dts value must be set";
/// How long one that has no more to do may take to exit.
const EXIT_TIMEOUT: TimeDelta = TimeDelta::secs(8);
/// How long one may take to open a file, seek in it and put out its first bytes.
const START_TIMEOUT: TimeDelta = TimeDelta::secs(30);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Checks that ffmpeg is installed and has `feature`, which is a protocol or an encoder.
pub fn require(feature: &str) -> Result<(), IngestError> {
    for list in ["-protocols", "-encoders"] {
        let listing = Command::new("ffmpeg").args(["-v", "quiet", list]).output();
        let listing =
            listing.map_err(|error| IngestError::NoFfmpeg(format!("which fails ({error})")))?;
        if String::from_utf8_lossy(&listing.stdout).split_whitespace().any(|name| name == feature) {
            return Ok(());
        }
    }
    Err(IngestError::NoFfmpeg(format!("and this one was built without {feature}")))
}

/// Checks that ffmpeg is new enough for a codec of Enhanced RTMP. An older one would only wait for ever.
pub fn require_enhanced_rtmp(
    EnhancedCodec { name, is_video }: EnhancedCodec,
) -> Result<(), IngestError> {
    // Each release, and its version of libavformat.
    let (release, needed) = if is_video { ("6.1", (60, 16)) } else { ("8.0", (61, 9)) };
    match *LIBAVFORMAT {
        Some(version) if version < needed => {
            Err(IngestError::EnhancedRtmp { codec: name, release })
        }
        _ => Ok(()),
    }
}

/// The version of that library, from a line such as `libavformat    59. 27.100 / 59. 27.100`.
static LIBAVFORMAT: LazyLock<Option<(u32, u32)>> = LazyLock::new(|| {
    let listing = Command::new("ffmpeg").arg("-version").output().ok()?.stdout;
    let listing = String::from_utf8_lossy(&listing);
    let mut numbers = listing.lines().find_map(|it| it.strip_prefix("libavformat"))?.split('.');
    let mut next = || numbers.next()?.trim().parse().ok();
    Some((next()?, next()?))
});

/// Selects every track of sound that has begun, if there is any. ffmpeg 7.1 changed the syntax, and no form suits both.
fn sound_map() -> &'static str {
    if *LIBAVFORMAT >= Some((61, 7)) { "-map 0:a:u:?" } else { "-map 0:a:u?" }
}

/// What one ffmpeg writes. It ends with an error unless ffmpeg exits with success, and ffmpeg is
/// killed when this is dropped. If we die, its pipes break, and it exits by itself.
pub struct Ffmpeg {
    pub process: Process,
    /// Its input's SCTE-35 reaches viewers by another way, and sound that begins late by another ffmpeg.
    pub is_live: bool,
    /// It never waits for input, so it has hung if it falls silent.
    pub reads_file: bool,
    /// What else of the input it loses, without listing that as a track.
    pub unlisted_losses: Vec<&'static str>,
    output: PipeReader<ChildStdout>,
    log: Log,
    is_copy: bool,
    /// The input's tracks that it leaves out, once it has said what they are.
    dropped: Option<Vec<String>>,
    operator: Operator,
}

impl Ffmpeg {
    /// Encodes `rungs` from what `input` names, or with none copies the first picture and all sound.
    pub fn spawn<'a>(
        input: impl IntoIterator<Item = &'a str>,
        stdin: Stdio,
        rungs: &[Rung],
        opening: ladder::Opening,
        operator: &Operator,
    ) -> Result<(Option<ChildStdin>, Self), IngestError> {
        let tracks = if rungs.is_empty() { COPY.into() } else { ladder::options(rungs, opening) };
        let tracks = format!("{tracks} {}", sound_map());
        let options = input.into_iter().map(String::from).chain(tracks.split(' ').map(Into::into));
        Self::start(options, stdin, rungs.is_empty(), operator)
    }

    /// One that reads a pipe, and encodes only the sound or the pictures that `options` name.
    pub fn spawn_beside_ladder(
        options: &str,
        operator: &Operator,
    ) -> Result<(ChildStdin, Self), IngestError> {
        let options = options.split(' ').map(Into::into);
        let (stdin, mut ffmpeg) = Self::start(options, Stdio::piped(), false, operator)?;
        // The ladder's own says which tracks are left out.
        ffmpeg.dropped = Some(Vec::new());
        Ok((stdin.expect("it was piped"), ffmpeg))
    }

    /// All that one makes of this `stream`, with the `options` for a pipe.
    pub fn convert(
        options: &str,
        stream: Vec<u8>,
        operator: &Operator,
    ) -> Result<Vec<u8>, IngestError> {
        let (mut stdin, mut ffmpeg) = Self::spawn_beside_ladder(options, operator)?;
        ffmpeg.reads_file = true;
        thread::spawn(move || stdin.write_all(&stream));
        Ok(ffmpeg.map(|read| Ok(read?.1)).collect::<Result<Vec<_>, IngestError>>()?.concat())
    }

    fn start(
        options: impl Iterator<Item = String>,
        stdin: Stdio,
        is_copy: bool,
        operator: &Operator,
    ) -> Result<(Option<ChildStdin>, Self), IngestError> {
        let mut command = Command::new("ffmpeg");
        command.args(LOGGING.split(' ')).args(options).args(WRITE_TS.split(' '));
        command.stdin(stdin).stdout(Stdio::piped()).stderr(Stdio::piped());
        let timestamper = IngestTimestamper::since(clock::now());
        // Ctrl-C is for the origin alone.
        let mut child = (command.process_group(0).spawn())
            .map_err(|error| IngestError::NoFfmpeg(format!("which fails ({error})")))?;
        let output = PipeReader { input: child.stdout.take().expect("it was piped"), timestamper };
        let log = Log::follow(child.stderr.take().expect("it was piped"));
        let (stdin, process) = (child.stdin.take(), Process::new(child));
        let operator = operator.clone();
        Ok((
            stdin,
            Self {
                process,
                is_live: false,
                reads_file: false,
                unlisted_losses: Vec::new(),
                output,
                log,
                is_copy,
                dropped: None,
                operator,
            },
        ))
    }

    /// The codec and the look of its input's picture, once it has listed that.
    pub fn picture(&self) -> Option<(String, Look)> {
        let track = self.log.tracks().iter().find(|it| it.kind == Kind::Video)?;
        Some((track.codec.clone(), track.look.clone()))
    }

    /// The look of the picture in what it writes, as another ffmpeg finds it.
    pub fn look_of_output(&self) -> Result<Option<Look>, IngestError> {
        let output = self.output.input.as_fd().try_clone_to_owned()?.into();
        let input = ["-analyzeduration", "100000", "-i", "pipe:0"];
        let (_, reader) = Self::spawn(input, output, &[], Default::default(), &self.operator)?;
        Ok(reader.picture().map(|(_, look)| look))
    }

    /// Whether it is leaving out sound that begins later than it has looked.
    pub fn misses_sound(&self) -> bool {
        self.log.tracks().iter().any(|it| it.is_unheard)
    }

    /// An id for each track of sound that it encodes, in order.
    pub fn sound_ids(&self) -> Vec<u32> {
        let heard = self.log.tracks().iter().filter(|it| it.kind == Kind::Audio && !it.is_unheard);
        (0..).zip(heard).map(|(nth, track)| track.id.unwrap_or(nth)).collect()
    }

    fn read(&mut self) -> Result<Option<TimestampedBytes>, IngestError> {
        let patience = if self.dropped.is_some() { HANG_TIME } else { START_TIMEOUT };
        if self.reads_file && !self.output.is_ready_within(patience)? {
            self.process.kill();
            return Err(IngestError::FfmpegHung);
        }
        let Some((came, bytes)) = self.output.next().transpose()? else {
            return match self.process.wait() {
                Some(status) if status.success() => Ok(None),
                Some(status) if status.code().is_some() => {
                    self.check_tracks()?;
                    match self.log.last_error() {
                        said if self.is_copy && said.contains(NO_TIMESTAMPS) => {
                            Err(IngestError::Untimed)
                        }
                        said => Err(IngestError::Ffmpeg(format!("says: {said}"))),
                    }
                }
                Some(signal) => Err(IngestError::Ffmpeg(format!("died ({signal})"))),
                None => Err(IngestError::Backlog),
            };
        };
        if self.dropped.is_none() {
            self.dropped = Some(self.check_tracks()?);
        }
        let tracks = self.dropped.iter().flatten().map(String::as_str);
        let unlisted = self.unlisted_losses.iter().copied();
        tracks.chain(unlisted).for_each(|it| self.operator.warn_of_dropped(it));
        Ok(Some((came, bytes)))
    }

    /// Returns the tracks that are left out. Fails if the first picture or sound would be lost on the way.
    fn check_tracks(&self) -> Result<Vec<String>, IngestError> {
        let tracks = self.log.tracks();
        let first = |kind| tracks.iter().find(|it| it.kind == kind);
        let needed: Vec<_> = [Kind::Video, Kind::Audio].into_iter().filter_map(first).collect();
        let is_lost =
            |track: &Track| self.is_copy && CARRIED.split(' ').all(|it| it != track.codec);
        if let Some(track) = needed.iter().find(|it| is_lost(it)) {
            return Err(IngestError::Uncarriable(track.to_string()));
        }
        let is_kept = |track: &&Track| match track.kind {
            Kind::Audio => !is_lost(track) && (self.is_live || !track.is_unheard),
            Kind::Data => self.is_live && !self.is_copy && track.codec == "scte_35",
            Kind::Video | Kind::Subtitles => needed.contains(track),
        };
        let sounds = Vec::from_iter(tracks.iter().filter(|it| it.kind == Kind::Audio));
        let has_marks = sounds.len() > 1
            && sounds.iter().any(|it| it.has_role || (it.is_default && !sounds[0].is_default));
        let marks = has_marks.then(|| InputReader::SOUND_MARKS.into());
        Ok(tracks.iter().filter(|it| !is_kept(it)).map(Track::to_string).chain(marks).collect())
    }
}

impl Iterator for Ffmpeg {
    type Item = Result<TimestampedBytes, IngestError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

impl Drop for Ffmpeg {
    fn drop(&mut self) {
        self.process.kill();
    }
}

/// A handle to the process, for whichever thread needs it.
#[derive(Clone)]
pub struct Process(Arc<Mutex<State>>);

struct State {
    child: Child,
    was_killed_by_us: bool,
}

impl Process {
    fn new(child: Child) -> Self {
        Self(Arc::new(Mutex::new(State { child, was_killed_by_us: false })))
    }

    pub fn has_exited(&self) -> bool {
        !matches!(self.0.lock().child.try_wait(), Ok(None))
    }

    pub fn kill(&self) {
        let mut state = self.0.lock();
        if let Ok(None) = state.child.try_wait() {
            state.was_killed_by_us = true;
            let _ = state.child.kill().and_then(|()| state.child.wait());
        }
    }

    /// Waits for it to exit, but not for ever. `None` if we had to kill it, now or earlier.
    pub fn wait(&self) -> Option<ExitStatus> {
        let deadline = clock::now() + EXIT_TIMEOUT;
        while !self.has_exited() && clock::now() < deadline {
            thread::sleep(EXIT_POLL_INTERVAL);
        }
        self.kill();
        let mut state = self.0.lock();
        state.child.wait().ok().filter(|_| !state.was_killed_by_us)
    }
}
