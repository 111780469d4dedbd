//! Finds, without changing the stream, where a decoder can start and how far the stream has got.
//!
//! That is what it takes to feed a transcoder, to restart it, and to match its output to its input.

use std::collections::BTreeMap;

use swarmcast_proto::Instant;

use crate::frame::millis;
use crate::input::SIGNATURE_BYTES;
use crate::mp4::{self, Unit};
use crate::ts::{self, Packet};
use crate::{Container, InputError, TimedEvent, flv};

/// A longer step between frames is a jump in the timestamps.
const MAX_STEP_TICKS: i64 = millis(10_000);
/// FLV that has this many tags of sound before any picture is taken to have none.
const PROBE_TAGS: usize = 60;

/// A time on a stream's own clock, which wraps as that of MPEG-TS does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MediaTime(i64);

impl MediaTime {
    /// From ticks at 90 kHz.
    pub const fn from_ticks(ticks: i64) -> Self {
        Self(ticks)
    }

    /// In ticks at 90 kHz.
    pub const fn ticks(self) -> i64 {
        self.0
    }

    /// How many ticks this is after `earlier`, the short way round.
    pub const fn ticks_after(self, earlier: Self) -> i64 {
        self.0.wrapping_sub(earlier.0) << 31 >> 31
    }
}

/// Whole packets, tags or chunks, as they came.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The earliest that its first byte can have come.
    pub came: Instant,
    /// The stream's own bytes.
    pub bytes: Vec<u8>,
    /// If it begins with a keyframe: the headers that a new decoder must be given first.
    pub start: Option<Vec<u8>>,
    /// When each frame of the leading track that begins in it is to be shown.
    pub frames: Vec<MediaTime>,
    /// The timestamps jump, or the tracks change, so the decoder of what came before cannot go on.
    pub is_discontinuity: bool,
}

/// Cuts FLV, MPEG-TS or fragmented MP4, in any codec, into [`Piece`]s.
#[derive(Default)]
pub struct Splitter {
    state: State,
    last_dts: Option<MediaTime>,
    has_started: bool,
}

enum State {
    Unknown(Vec<u8>),
    Ts(Box<TsSplitter>),
    Flv(FlvSplitter),
    Mp4(Box<Mp4Splitter>),
}

impl Default for State {
    fn default() -> Self {
        Self::Unknown(Vec::new())
    }
}

/// A piece, with the decoding and presentation times of its frames.
struct Unchecked {
    came: Instant,
    bytes: Vec<u8>,
    start: Option<Vec<u8>>,
    times: Vec<(i64, i64)>,
    has_new_tracks: bool,
}

impl Splitter {
    /// Takes any number of bytes that `came` no earlier than that, and returns what is whole.
    pub fn push(&mut self, came: Instant, bytes: &[u8]) -> Result<Vec<Piece>, InputError> {
        let pieces = match &mut self.state {
            State::Unknown(start) => {
                start.extend_from_slice(bytes);
                if start.len() < SIGNATURE_BYTES {
                    return Ok(Vec::new());
                }
                let start = std::mem::take(start);
                self.state = match Container::of(&start) {
                    Container::Mp4 => State::Mp4(Box::default()),
                    _ if start.starts_with(flv::SIGNATURE) => State::Flv(FlvSplitter::default()),
                    Container::Ts => State::Ts(Box::default()),
                };
                return self.push(came, &start);
            }
            State::Ts(ts) => ts.reader.push(came, bytes).map(|chunks| ts.accept(chunks))?,
            State::Flv(flv) => flv.push(came, bytes),
            State::Mp4(mp4) => mp4.push(came, bytes)?,
        };
        Ok(pieces.into_iter().map(|piece| self.check(piece)).collect())
    }

    /// The input has ended: returns what was still held. Fails if there never was a place to start.
    pub fn finish(&mut self) -> Result<Vec<Piece>, InputError> {
        let pieces = match &mut self.state {
            State::Unknown(start) if start.is_empty() => return Err(InputError::Empty),
            State::Ts(ts) => ts.reader.finish().map(|chunks| ts.accept(chunks))?,
            State::Unknown(_) | State::Flv(_) | State::Mp4(_) => Vec::new(),
        };
        let pieces = pieces.into_iter().map(|piece| self.check(piece)).collect();
        self.has_started.then_some(pieces).ok_or(InputError::NoStart)
    }

    /// The SCTE-35 cues and `emsg` events that have come since the last call.
    pub fn take_events(&mut self) -> Vec<TimedEvent> {
        match &mut self.state {
            State::Ts(ts) => std::mem::take(&mut ts.events),
            State::Mp4(mp4) => std::mem::take(&mut mp4.events),
            State::Unknown(_) | State::Flv(_) => Vec::new(),
        }
    }

    /// Whether it is leaving out the further tracks of multitrack FLV, which few decoders know.
    pub fn drops_tracks(&self) -> bool {
        matches!(&self.state, State::Flv(flv) if flv.drops_tracks)
    }

    fn check(
        &mut self,
        Unchecked { came, bytes, start, times, has_new_tracks }: Unchecked,
    ) -> Piece {
        self.has_started |= start.is_some();
        let mut is_discontinuity = has_new_tracks;
        for dts in times.iter().map(|&(dts, _)| MediaTime(dts)) {
            let step = dts.ticks_after(self.last_dts.replace(dts).unwrap_or(dts));
            is_discontinuity |= !(0..=MAX_STEP_TICKS).contains(&step);
        }
        let frames = times.into_iter().map(|(_, pts)| MediaTime(pts)).collect();
        Piece { came, bytes, start, frames, is_discontinuity }
    }
}

#[derive(Default)]
struct TsSplitter {
    reader: ts::TimestampedReader,
    leading_pid: Option<u16>,
    cue_reader: ts::CueReader,
    events: Vec<TimedEvent>,
}

impl TsSplitter {
    fn accept(&mut self, chunks: Vec<(Instant, ts::Chunk)>) -> Vec<Unchecked> {
        let mut pieces = Vec::new();
        for (came, ts::Chunk { packets: bytes, keyframe }) in chunks {
            let (packets, before) = (bytes.as_chunks().0.iter().map(Packet), self.leading_pid);
            self.events.extend(self.cue_reader.read(&bytes));
            if keyframe {
                self.leading_pid = packets.clone().find_map(Packet::leading_pid);
            }
            let leading = packets.filter(|it| Some(it.pid()) == self.leading_pid);
            let times = leading.filter_map(Packet::dts_and_pts).collect();
            let (start, has_new_tracks) = (keyframe.then(Vec::new), before != self.leading_pid);
            pieces.push(Unchecked { came, bytes, start, times, has_new_tracks });
        }
        pieces
    }
}

#[derive(Default)]
struct FlvSplitter {
    framer: flv::Framer,
    /// The latest sequence header of the picture and of the sound, by whether it is the picture's.
    configs: BTreeMap<bool, Vec<u8>>,
    has_video: bool,
    audio_tags: usize,
    drops_tracks: bool,
}

impl FlvSplitter {
    fn push(&mut self, came: Instant, bytes: &[u8]) -> Vec<Unchecked> {
        let mut pieces = Vec::new();
        self.framer.push(came, bytes, |tag| {
            let (mut start, mut times) = (None, Vec::new());
            match tag.role() {
                flv::Role::FurtherTrack => return self.drops_tracks = true,
                flv::Role::Other => return,
                flv::Role::Config => _ = self.configs.insert(tag.is_video(), tag.whole.to_vec()),
                flv::Role::Frame { keyframe, pts } => {
                    self.has_video |= tag.is_video();
                    self.audio_tags += usize::from(!tag.is_video());
                    if tag.is_video() || (!self.has_video && self.audio_tags > PROBE_TAGS) {
                        let configs = self.configs.values().flatten();
                        start =
                            keyframe.then(|| flv::HEADER.iter().chain(configs).copied().collect());
                        times.push((tag.dts, pts));
                    }
                }
            }
            let (came, bytes) = (tag.came, tag.whole.to_vec());
            pieces.push(Unchecked { came, bytes, start, times, has_new_tracks: false });
        });
        pieces
    }
}

#[derive(Default)]
struct Mp4Splitter {
    framer: mp4::Framer,
    /// When the unit that is being read began to come.
    since: Option<Instant>,
    /// The initialisation segment of the last chunk.
    init: Vec<u8>,
    events: Vec<TimedEvent>,
}

impl Mp4Splitter {
    fn push(&mut self, now_came: Instant, bytes: &[u8]) -> Result<Vec<Unchecked>, InputError> {
        let mut pieces = Vec::new();
        self.framer.push(bytes);
        while let Some(unit) = self.framer.next_unit() {
            let came = self.since.take().unwrap_or(now_came);
            let (Unit::Chunk(chunk), Some(init)) = (unit, &self.framer.init) else { continue };
            let has_new_tracks = self.init != init.bytes;
            self.init.clone_from(&init.bytes);
            self.events.extend(chunk.events());
            let leading = chunk.samples.iter().filter(|it| it.kind == init.leading_kind());
            let times = leading.map(|it| (it.dts, it.pts)).collect();
            let start = chunk.keyframe.then(|| init.bytes.clone());
            pieces.push(Unchecked { came, bytes: chunk.bytes, start, times, has_new_tracks });
        }
        self.since = self.since.or(Some(now_came)).filter(|_| !self.framer.is_empty());
        if self.init.is_empty() && self.framer.is_hopeless() {
            return Err(InputError::NotFragmented);
        }
        Ok(pieces)
    }
}
