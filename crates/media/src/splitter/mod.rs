//! Finds where a decoder can start and how far the stream has got.
//!
//! That is what it takes to feed a transcoder, to restart it, and to match its output to its input.

mod retime;
mod stills;

use std::collections::BTreeMap;
use std::mem;

use swarmcast_proto::Instant;

use self::stills::Stills;
use crate::frame::{Elementary, millis};
use crate::input::SIGNATURE_BYTES;
use crate::jumps::JumpCloser;
use crate::mp4::{self, Unit};
use crate::ts::{self, Packet};
use crate::{Container, InputError, PictureShape, TimedEvent, flv, h264};

/// A longer step between frames is a jump in the timestamps.
const MAX_STEP_TICKS: i64 = millis(10_000);
/// Sound that goes back by more than this has jumped.
const MAX_SOUND_OVERLAP_TICKS: i64 = millis(2_000);
/// FLV that has this many tags of sound before any picture is taken to have none.
const PROBE_TAGS: usize = 60;
/// Its sound has stopped once the picture is this far ahead.
const SILENCE_TICKS: i64 = millis(500);

/// No more of MP4 than this awaits a sound track's first frame.
const MAX_HELD_CHUNKS: usize = 256;
const MAX_HELD_BYTES: usize = 16 << 20;

/// A minute before FLV's timestamps wrap.
const NEAR_WRAP_TICKS: i64 = millis((1 << 32) - 60_000);

/// Every track has wrapped by then.
const PAST_WRAP_TICKS: i64 = millis(2_000);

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

    /// So many `ticks` later.
    pub const fn plus(self, ticks: i64) -> Self {
        Self(self.0.wrapping_add(ticks))
    }

    /// The earlier of the two.
    pub const fn min_of(self, other: Self) -> Self {
        if self.ticks_after(other) > 0 { other } else { self }
    }

    /// The later of the two.
    pub const fn max_of(self, other: Self) -> Self {
        if self.ticks_after(other) < 0 { other } else { self }
    }
}

/// Whole packets, tags or chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The earliest that its first byte can have come.
    pub came: Instant,
    /// The stream's own bytes, unless they are [for a decoder](Splitter::for_decoder).
    pub bytes: Vec<u8>,
    /// If it begins with a keyframe: the headers that a new decoder must be given first.
    pub start: Option<Vec<u8>>,
    /// Of its pictures, if their codec is one whose headers we read.
    pub shape: Option<PictureShape>,
    /// When each frame of the leading track that begins in it is to be shown.
    pub frames: Vec<MediaTime>,
    /// When each of those is decoded. These are never reordered.
    pub decode_times: Vec<MediaTime>,
    /// For each of those, how many of its bytes a decoder needs for all that comes before that frame.
    pub cuts: Vec<usize>,
    /// The sound tracks of which a frame begins in it, by numbers of no other meaning. Those of
    /// MP4 are left out, since a decoder knows them from `start`.
    pub sounds: Vec<u16>,
    /// When the last frame of sound that begins in it is due.
    pub heard: Option<MediaTime>,
    /// It is [for a decoder](Splitter::for_decoder), and the sound is going on over a picture that has stopped.
    pub is_still: bool,
    /// It is FLV in which no picture has come yet.
    pub lacks_picture: bool,
    /// The timestamps jump, or the tracks change, so the decoder of what came before cannot go on.
    pub is_discontinuity: bool,
}

/// Cuts FLV, MPEG-TS or fragmented MP4, in any codec, into [`Piece`]s.
#[derive(Default)]
pub struct Splitter {
    state: State,
    last_dts: Option<MediaTime>,
    /// When the first and the last piece came since that frame. The sound may go on through a long still.
    still: Option<(Instant, Instant)>,
    /// When the last frame of each sound track was due, since the last discontinuity.
    last_sounds: BTreeMap<u16, MediaTime>,
    /// ffmpeg would put out none of that sound until it had made up the jump. See journal 951.
    has_sound_gone_back: bool,
    has_started: bool,
    /// Its pieces are for ffmpeg, which cannot follow FLV's timestamps across their wrap.
    avoids_wrap: bool,
    /// Only for a decoder.
    mending: Option<(JumpCloser, Stills)>,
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
    shape: Option<PictureShape>,
    times: Vec<(i64, i64)>,
    cuts: Vec<usize>,
    /// Each track with its frame's time, if that is given.
    sounds: Vec<(u16, Option<i64>)>,
    has_new_tracks: bool,
}

impl Splitter {
    /// One whose FLV never passes the wrap between two discontinuities. Other splitters give the encoder's
    /// own times, which go on unbroken on the clock of a [`MediaTime`].
    pub fn for_ffmpeg() -> Self {
        Self { avoids_wrap: true, ..Self::default() }
    }

    /// One that also closes jumps in the timestamps, and tells when the sound goes on alone.
    /// See journals 1032 and 1033.
    pub fn for_decoder() -> Self {
        Self { mending: Some(Default::default()), ..Self::for_ffmpeg() }
    }

    /// Takes any number of bytes that `came` no earlier than that, and returns what is whole.
    pub fn push(&mut self, came: Instant, bytes: &[u8]) -> Result<Vec<Piece>, InputError> {
        let pieces = match &mut self.state {
            State::Unknown(start) => {
                start.extend_from_slice(bytes);
                if start.len() < SIGNATURE_BYTES {
                    return Ok(Vec::new());
                }
                let start = mem::take(start);
                self.state = match Container::of(&start) {
                    Container::Mp4 => State::Mp4(Box::default()),
                    _ if start.starts_with(flv::SIGNATURE) => State::Flv(FlvSplitter::default()),
                    Container::Ts => State::Ts(Box::default()),
                };
                return self.push(came, &start);
            }
            State::Ts(ts) => ts.reader.push(came, bytes).map(|chunks| ts.accept(chunks))?,
            State::Flv(flv) => flv.push(came, bytes, self.avoids_wrap),
            State::Mp4(mp4) => mp4.push(came, bytes)?,
        };
        Ok(pieces.into_iter().map(|piece| self.check(piece)).collect())
    }

    /// The input has ended: returns what was still held. Fails if there never was a place to start.
    pub fn finish(&mut self) -> Result<Vec<Piece>, InputError> {
        let pieces = match &mut self.state {
            State::Unknown(start) if start.is_empty() => return Err(InputError::Empty),
            State::Ts(ts) => ts.reader.finish().map(|chunks| ts.accept(chunks))?,
            State::Mp4(mp4) => mem::take(&mut mp4.held),
            State::Unknown(_) | State::Flv(_) => Vec::new(),
        };
        let pieces = pieces.into_iter().map(|piece| self.check(piece)).collect();
        self.has_started.then_some(pieces).ok_or(InputError::NoStart)
    }

    /// The SCTE-35 cues and `emsg` events that have come since the last call.
    pub fn take_events(&mut self) -> Vec<TimedEvent> {
        let mut events = match &mut self.state {
            State::Ts(ts) => mem::take(&mut ts.events),
            State::Mp4(mp4) => mem::take(&mut mp4.events),
            State::Unknown(_) | State::Flv(_) => Vec::new(),
        };
        let offset = self.mending.as_ref().map_or(0, |(jumps, _)| jumps.offset());
        events.iter_mut().for_each(|it| it.time.0 = it.time.0.saturating_add(offset));
        events
    }

    /// For a decoder of MP4 that is to begin now: a piece's `start`, less the sound that is silent.
    pub fn mp4_headers(&self, start: &[u8]) -> Option<mp4::Mp4Headers> {
        let State::Mp4(mp4) = &self.state else { return None };
        let init = mp4.framer.init.as_ref().filter(|it| it.bytes == start)?;
        Some(mp4.heard.headers(init))
    }

    /// Whether it is leaving out the further tracks of multitrack FLV, which few decoders know.
    pub fn drops_tracks(&self) -> bool {
        matches!(&self.state, State::Flv(flv) if flv.drops_tracks)
    }

    /// Whether a keyframe of its H.264 has needed earlier pictures. A decoder that begins at one
    /// has no whole picture for some time.
    pub fn has_intra_refresh(&self) -> bool {
        match &self.state {
            State::Ts(ts) => ts.parameter_sets.has_intra_refresh,
            State::Flv(flv) => flv.has_intra_refresh,
            State::Mp4(mp4) => mp4.has_intra_refresh,
            State::Unknown(_) => false,
        }
    }

    /// MPEG-TS's tables as at its last keyframe, for a decoder that begins between keyframes.
    pub fn tables(&self) -> &[u8] {
        if let State::Ts(ts) = &self.state { &ts.tables } else { &[] }
    }

    /// The PID of MPEG-TS's picture, as at its last keyframe.
    pub(crate) fn leading_pid(&self) -> Option<u16> {
        let State::Ts(ts) = &self.state else { return None };
        ts.tracks.as_ref().map(|it| it.leading.1)
    }

    /// How many sound tracks MPEG-TS listed at its last keyframe.
    pub fn listed_sounds(&self) -> Option<usize> {
        let State::Ts(ts) = &self.state else { return None };
        ts.tracks.as_ref().map(|it| it.sounds.len())
    }

    /// When the last frame of each sound track was due, by numbers of no other meaning.
    pub fn sound_times(&self) -> Vec<(u32, MediaTime)> {
        match &self.state {
            State::Mp4(mp4) => mp4.last_sounds.iter().map(|(&id, &due)| (id, due)).collect(),
            _ => self.last_sounds.iter().map(|(&pid, &due)| (pid.into(), due)).collect(),
        }
    }

    /// The PID or the id of each sound track, in the stream's order. FLV has none.
    pub fn sound_ids(&self) -> Vec<u32> {
        match &self.state {
            State::Ts(ts) => {
                ts.tracks.iter().flat_map(|it| &it.sounds).map(|&(_, pid)| pid.into()).collect()
            }
            State::Mp4(mp4) => {
                mp4.framer.init.iter().flat_map(|it| &it.audio).map(|track| track.id).collect()
            }
            State::Unknown(_) | State::Flv(_) => Vec::new(),
        }
    }

    fn check(&mut self, mut piece: Unchecked) -> Piece {
        let (mut heard, mut is_still) =
            (piece.sounds.iter().rev().find_map(|&(_, due)| due), false);
        if let Some((jumps, stills)) = &mut self.mending {
            let sounds = retime::close_jumps(jumps, &self.state, &mut piece);
            heard = sounds.last().map(|&(_, due)| due);
            is_still = stills.follow(&piece, &sounds);
        }
        let Unchecked { came, bytes, start, shape, times, cuts, sounds, has_new_tracks } = piece;
        self.has_started |= start.is_some();
        let mut is_discontinuity = has_new_tracks || (start.is_some() && self.has_sound_gone_back);
        for dts in times.iter().map(|&(dts, _)| MediaTime(dts)) {
            let still = self.still.take().map_or(0, |(first, last)| (last - first).as_millis());
            let step = dts.ticks_after(self.last_dts.replace(dts).unwrap_or(dts));
            is_discontinuity |= !(0..=MAX_STEP_TICKS + millis(still.max(0))).contains(&step);
        }
        if times.is_empty() {
            self.still.get_or_insert((came, came)).1 = came;
        }
        if is_discontinuity {
            (self.last_sounds, self.has_sound_gone_back) = Default::default();
        }
        for (track, due) in sounds.iter().filter_map(|&(it, due)| Some((it, MediaTime(due?)))) {
            let last = self.last_sounds.insert(track, due).unwrap_or(due);
            self.has_sound_gone_back |= last.ticks_after(due) > MAX_SOUND_OVERLAP_TICKS;
        }
        let sounds = sounds.into_iter().map(|(track, _)| track).collect();
        let decode_times = times.iter().map(|&(dts, _)| MediaTime(dts)).collect();
        let frames = times.into_iter().map(|(_, pts)| MediaTime(pts)).collect();
        let lacks_picture = matches!(&self.state, State::Flv(flv) if flv.last_picture.is_none());
        Piece {
            came,
            bytes,
            start,
            shape,
            frames,
            decode_times,
            cuts,
            sounds,
            heard: heard.map(MediaTime),
            is_still,
            lacks_picture,
            is_discontinuity,
        }
    }
}

#[derive(Default)]
struct TsSplitter {
    reader: ts::TimestampedReader,
    /// As at the last keyframe.
    tracks: Option<TsTracks>,
    tables: Vec<u8>,
    shape: Option<PictureShape>,
    parameter_sets: ts::ParameterSetKeeper,
    cue_reader: ts::CueReader,
    events: Vec<TimedEvent>,
}

/// The type and PID of each stream that is decoded.
#[derive(PartialEq, Eq)]
struct TsTracks {
    leading: (u8, u16),
    sounds: Vec<(u8, u16)>,
}

impl TsTracks {
    fn listed_in(map: ts::ProgramMap) -> Option<Self> {
        let leading = map.streams().find(|&(_, pid)| Some(pid) == map.leading_pid())?;
        Some(Self { leading, sounds: map.sound_streams().collect() })
    }
}

impl TsSplitter {
    fn accept(&mut self, chunks: Vec<(Instant, ts::Chunk)>) -> Vec<Unchecked> {
        let mut pieces = Vec::new();
        for (came, ts::Chunk { packets: bytes, keyframe }) in chunks {
            self.events.extend(self.cue_reader.read(&bytes));
            let map = keyframe.then(|| ts::program_map(&bytes)).flatten();
            if let Some(tables) = keyframe.then(|| ts::program_tables(&bytes)).flatten() {
                self.tables = tables;
                self.shape = ts::keyframe_shape(&bytes).or(self.shape);
            }
            let new =
                map.and_then(TsTracks::listed_in).filter(|it| Some(it) != self.tracks.as_ref());
            let has_new_tracks = new.is_some();
            self.tracks = new.or(self.tracks.take());
            let (mut times, mut cuts, mut sounds) = (Vec::new(), Vec::new(), Vec::new());
            let packets = bytes.as_chunks().0.iter().map(Packet).enumerate();
            for (nth, packet) in packets.filter(|(_, it)| it.starts_pes()) {
                let (Some(tracks), pid) = (&self.tracks, packet.pid()) else { break };
                times.extend(packet.dts_and_pts().filter(|_| pid == tracks.leading.1));
                cuts.resize(times.len(), nth * ts::PACKET_BYTES);
                if tracks.sounds.iter().any(|it| it.1 == pid) {
                    sounds.push((pid, packet.dts_and_pts().map(|(dts, _)| dts)));
                }
            }
            let leading = self.tracks.as_ref().map_or((0, 0), |it| it.leading);
            let (start, shape) = (self.parameter_sets.push(&bytes, keyframe, leading), self.shape);
            pieces.push(Unchecked {
                came,
                bytes,
                start,
                shape,
                times,
                cuts,
                sounds,
                has_new_tracks,
            });
        }
        pieces
    }
}

#[derive(Default)]
struct FlvSplitter {
    framer: flv::Framer,
    /// The latest sequence headers.
    video_config: Vec<u8>,
    audio_config: Vec<u8>,
    /// The sound's header is to go before its next frame. A decoder that was given it with no sound
    /// to follow would hold the picture back.
    owes_audio_config: bool,
    /// When the last frame of sound was due, and the last picture.
    last_sound: Option<i64>,
    last_picture: Option<i64>,
    audio_tags: usize,
    drops_tracks: bool,
    h264: Option<h264::Config>,
    shape: Option<PictureShape>,
    has_intra_refresh: bool,
    /// It is added to the highest byte of each timestamp, so that none wraps between two keyframes. It is
    /// 1 only around the wrap, so that later times do not depend on whether we saw that.
    turns: u8,
}

impl FlvSplitter {
    fn push(&mut self, came: Instant, bytes: &[u8], avoids_wrap: bool) -> Vec<Unchecked> {
        let mut pieces = Vec::new();
        self.framer.push(came, bytes, |tag| {
            let (mut start, mut times, mut sounds) = (None, Vec::new(), Vec::new());
            let (mut bytes, mut has_new_tracks) = (Vec::new(), false);
            let is_keyframe = matches!(tag.role(), flv::Role::Frame { keyframe: true, .. });
            if avoids_wrap && tag.is_video() && is_keyframe && tag.dts >= PAST_WRAP_TICKS {
                let turns = u8::from(tag.dts >= NEAR_WRAP_TICKS);
                has_new_tracks = mem::replace(&mut self.turns, turns) != turns;
            }
            let (tag, mut items) = (tag.later_by(self.turns), Vec::new());
            if tag.is_video() && (is_keyframe || matches!(tag.role(), flv::Role::Config)) {
                tag.demux(&mut items);
            }
            match (items.pop(), &self.h264) {
                (Some(Elementary::VideoConfig(_, config)), _) => {
                    (self.shape, self.h264) = (config.shape(), Some(config))
                }
                (Some(Elementary::Video(_, frame)), Some(config)) => {
                    self.has_intra_refresh |= h264::is_predicted(config.units(&frame.data));
                }
                _ => {}
            }
            match tag.role() {
                flv::Role::FurtherTrack => return self.drops_tracks = true,
                flv::Role::Other => return,
                flv::Role::Config if tag.is_video() => self.video_config = tag.whole.into(),
                flv::Role::Config => {
                    return (self.audio_config, self.owes_audio_config) = (tag.whole.into(), true);
                }
                flv::Role::Frame { keyframe, pts } => {
                    if tag.is_video() {
                        // The wrap of its 32 bits looks like no step on the clock of MPEG-TS.
                        let last = self.last_picture.replace(tag.dts);
                        has_new_tracks |=
                            last.is_none_or(|it| avoids_wrap && it - tag.dts > millis(1 << 31));
                    } else {
                        if mem::take(&mut self.owes_audio_config) {
                            bytes.clone_from(&self.audio_config);
                        }
                        (self.last_sound, sounds) = (Some(tag.dts), vec![(0, Some(tag.dts))]);
                        self.audio_tags += 1;
                    }
                    if tag.is_video()
                        || (self.last_picture.is_none() && self.audio_tags > PROBE_TAGS)
                    {
                        if keyframe {
                            let is_heard =
                                self.last_sound.is_some_and(|it| tag.dts - it <= SILENCE_TICKS);
                            self.owes_audio_config |= !is_heard;
                            let audio = if is_heard { &self.audio_config[..] } else { &[] };
                            start = Some([flv::HEADER, &self.video_config, audio].concat());
                        }
                        times.push((tag.dts, pts));
                    }
                }
            }
            bytes.extend(tag.to_bytes());
            let cuts = vec![0; times.len()];
            pieces.push(Unchecked {
                came: tag.came,
                bytes,
                start,
                shape: self.shape,
                times,
                cuts,
                sounds,
                has_new_tracks,
            });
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
    shape: Option<PictureShape>,
    heard: mp4::HeardTracks,
    has_intra_refresh: bool,
    /// The first chunks of that, until it is known which of its sound tracks are silent.
    held: Vec<Unchecked>,
    last_sounds: BTreeMap<u32, MediaTime>,
    events: Vec<TimedEvent>,
}

impl Mp4Splitter {
    fn push(&mut self, now_came: Instant, bytes: &[u8]) -> Result<Vec<Unchecked>, InputError> {
        let mut pieces = Vec::new();
        self.framer.push(bytes);
        while let Some(unit) = self.framer.next_unit() {
            let came = self.since.take().unwrap_or(now_came);
            let (Unit::Chunk(chunk), Some(init)) = (unit, &self.framer.init) else { continue };
            let is_new_init = self.init != init.bytes;
            if is_new_init {
                self.last_sounds.clear();
                pieces.append(&mut self.held);
                (self.init, self.heard) = (init.bytes.clone(), mp4::HeardTracks::default());
                self.shape = match &init.tracks[0].codec {
                    mp4::Codec::H264(config) => config.shape(),
                    _ => None,
                };
            }
            self.heard.note(&chunk, init);
            self.events.extend(chunk.events());
            let sounds = chunk.samples.iter().filter(|it| it.kind == mp4::Kind::Audio);
            self.last_sounds.extend(sounds.map(|it| (it.track_id, MediaTime(it.dts))));
            let leading = chunk.samples.iter().filter(|it| it.kind == init.leading_kind());
            if let (true, mp4::Codec::H264(config), Some(first)) =
                (chunk.keyframe, &init.tracks[0].codec, leading.clone().next())
            {
                let units = config.units(&chunk.bytes[first.data.clone()]);
                self.has_intra_refresh |= h264::is_predicted(units);
            }
            let mut cuts = Vec::from_iter(leading.clone().map(|it| it.data.start));
            cuts.first_mut().into_iter().for_each(|first| *first = 0);
            let times = leading.map(|it| (it.dts, it.pts)).collect();
            let (start, shape) = (chunk.keyframe.then(|| init.bytes.clone()), self.shape);
            let (bytes, sounds, has_new_tracks) = (chunk.bytes, Vec::new(), is_new_init);
            self.held.push(Unchecked {
                came,
                bytes,
                start,
                shape,
                times,
                cuts,
                sounds,
                has_new_tracks,
            });
            let held_bytes: usize = self.held.iter().map(|it| it.bytes.len()).sum();
            let is_full = self.held.len() >= MAX_HELD_CHUNKS || held_bytes >= MAX_HELD_BYTES;
            if is_full || !self.heard.is_undecided() {
                pieces.append(&mut self.held);
            }
        }
        self.since = self.since.or(Some(now_came)).filter(|_| !self.framer.is_empty());
        if self.init.is_empty() && self.framer.is_hopeless() {
            return Err(InputError::NotFragmented);
        }
        Ok(pieces)
    }
}
