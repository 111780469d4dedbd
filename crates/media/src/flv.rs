//! Demuxes FLV, the file form of RTMP, with the multitrack video of Enhanced RTMP v2.

use swarmcast_proto::Instant;

use crate::bytes::{take_prefixed, take_uint};
use crate::frame::{Elementary, Frame, millis};
use crate::{aac, h264};

pub const SIGNATURE: &[u8] = b"FLV\x01";
/// The file's header, which announces picture and sound, and the length of the tag before the first.
pub const HEADER: &[u8] = b"FLV\x01\x05\0\0\0\x09\0\0\0\0";
pub const TAG_HEADER_BYTES: usize = 11;
const AUDIO_TAG: u64 = 8;
pub const VIDEO_TAG: u64 = 9;
const SCRIPT_TAG: u64 = 18;

const LEGACY_AVC: u8 = 7;
const LEGACY_HEVC: u8 = 12;
const LEGACY_AAC: u8 = 10;
const ENHANCED_AUDIO: u8 = 9;
const ENHANCED_VIDEO: u8 = 0x80;
const KEYFRAME: u8 = 1;
const INTER_FRAME: u8 = 2;
const COMMAND_FRAME: u8 = 5;

/// The types of packet. The first two are the same in legacy tags.
const SEQUENCE_START: u8 = 0;
const CODED_FRAMES: u8 = 1;
const CODED_FRAMES_WITHOUT_OFFSET: u8 = 3;
const AUDIO_MULTITRACK: u8 = 5;
const VIDEO_MULTITRACK: u8 = 6;
const MODIFIER: u8 = 7;

const ONE_TRACK: u8 = 0;
const MANY_TRACKS_MANY_CODECS: u8 = 2;

/// Finds whole tags in a stream of bytes.
pub struct Framer {
    /// At most one tag, whose length has 24 bits.
    pending: Vec<u8>,
    pending_since: Instant,
    header_left: usize,
}

#[derive(Clone, Copy)]
pub struct Tag<'a> {
    /// The earliest that its first byte can have come.
    pub came: Instant,
    pub dts: i64,
    /// With its header and its trailing length.
    pub whole: &'a [u8],
    kind: u64,
    body: &'a [u8],
}

/// What a tag is to a decoder, whatever its codec.
pub enum Role {
    /// A sequence header, which the frames of its track need.
    Config,
    Frame {
        keyframe: bool,
        pts: i64,
    },
    /// It belongs to a track other than the first picture or the first sound.
    FurtherTrack,
    Other,
}

impl Default for Framer {
    fn default() -> Self {
        Self { pending: Vec::new(), pending_since: Instant::ZERO, header_left: HEADER.len() }
    }
}

impl Framer {
    /// When the tag that is not yet whole began to come, if one has.
    pub fn pending_since(&self) -> Option<Instant> {
        (!self.pending.is_empty()).then_some(self.pending_since)
    }

    pub fn push(&mut self, came: Instant, bytes: &[u8], mut on_tag: impl FnMut(Tag)) {
        let (header, bytes) = bytes.split_at(bytes.len().min(self.header_left));
        self.header_left -= header.len();
        if self.pending.is_empty() {
            self.pending_since = came;
        }
        self.pending.extend_from_slice(bytes);
        let (mut rest, mut start) = (&self.pending[..], 0);
        while let Some((kind, time_ms, body)) = take_tag(&mut rest) {
            let came = std::mem::replace(&mut self.pending_since, came);
            let end = self.pending.len() - rest.len();
            on_tag(Tag {
                came,
                dts: millis(time_ms),
                whole: &self.pending[start..end],
                kind,
                body,
            });
            start = end;
        }
        self.pending.drain(..start);
    }
}

/// Its type, timestamp and body. If it is incomplete, nothing is consumed.
fn take_tag<'a>(input: &mut &'a [u8]) -> Option<(u64, i64, &'a [u8])> {
    let mut rest = *input;
    let [kind, len, time_low, time_high, _stream] =
        [1, 3, 3, 1, 3].map(|n| take_uint(&mut rest, n));
    let body = rest.split_off(..len? as usize)?;
    let _previous_tag_len = rest.split_off(..4)?;
    *input = rest;
    Some((kind?, (time_high? << 24 | time_low?) as i64, body))
}

/// Adds `ticks` to the timestamp of each of these whole tags.
pub fn shift_timestamps(mut tags: &mut [u8], ticks: i64) {
    while let Some((_, time_ms, body)) = take_tag(&mut &*tags) {
        let len = TAG_HEADER_BYTES + body.len() + 4;
        tags[4..8].copy_from_slice(&time_field(millis(time_ms) + ticks));
        tags = &mut tags[len..];
    }
}

/// A tag for a sample of H.264.
pub fn picture_tag((dts, pts): (i64, i64), keyframe: bool, sample: &[u8]) -> Vec<u8> {
    let first = if keyframe { KEYFRAME } else { INTER_FRAME } << 4 | LEGACY_AVC;
    let offset_ms = ((pts / millis(1) - dts / millis(1)) as i32).to_be_bytes();
    tag(VIDEO_TAG, dts, [&[first, CODED_FRAMES], &offset_ms[1..], sample].concat())
}

/// A tag for a raw frame of AAC.
pub fn aac_tag(dts: i64, frame: &[u8]) -> Vec<u8> {
    tag(AUDIO_TAG, dts, [&[LEGACY_AAC << 4 | 15, CODED_FRAMES], frame].concat())
}

fn tag(kind: u64, dts: i64, body: Vec<u8>) -> Vec<u8> {
    let kind_and_len = ((kind as u32) << 24 | body.len() as u32).to_be_bytes();
    let whole_len = ((TAG_HEADER_BYTES + body.len()) as u32).to_be_bytes();
    [&kind_and_len[..], &time_field(dts), &[0; 3], &body, &whole_len].concat()
}

/// Milliseconds, with their highest byte last.
fn time_field(ticks: i64) -> [u8; 4] {
    ((ticks / millis(1)) as u32).rotate_left(8).to_be_bytes()
}

/// A sequence header or a frame.
pub struct Coded<'a> {
    /// As Enhanced RTMP names it. `None` for a legacy codec other than H.264, H.265 and AAC.
    pub codec: Option<[u8; 4]>,
    /// FLV as it was first specified has no such tag, so older demuxers cannot read it.
    pub is_extension: bool,
    pub data: &'a [u8],
}

impl<'a> Tag<'a> {
    /// For a tag whose [role](Self::role) is a sequence header or a frame.
    pub fn coded(self) -> Option<Coded<'a>> {
        let (&first, mut data) = self.body.split_first()?;
        let (codec, is_extension, header_len) = match (self.is_video(), first >> 4, first & 15) {
            (true, _, packet_type) if first & ENHANCED_VIDEO != 0 => {
                let has_offset = skip_modifiers(packet_type, &mut data)? == CODED_FRAMES;
                let codec = data.first_chunk()?;
                (
                    Some(*codec),
                    true,
                    if has_offset && matches!(codec, b"avc1" | b"hvc1") { 7 } else { 4 },
                )
            }
            (true, _, LEGACY_AVC) => (Some(*b"avc1"), false, 4),
            (true, _, LEGACY_HEVC) => (Some(*b"hvc1"), true, 4),
            (false, LEGACY_AAC, _) => (Some(*b"mp4a"), false, 1),
            (false, ENHANCED_AUDIO, SEQUENCE_START | CODED_FRAMES) => {
                (Some(*data.first_chunk()?), true, 4)
            }
            (false, ENHANCED_AUDIO, _) => return None,
            _ => (None, false, 0),
        };
        Some(Coded { codec, is_extension, data: data.get(header_len..)? })
    }

    pub fn is_video(self) -> bool {
        self.kind == VIDEO_TAG
    }

    /// With so much added to the highest byte of its timestamp, which may wrap.
    pub fn later_by(self, turns: u8) -> Self {
        Self { dts: (self.dts + millis(i64::from(turns) << 24)) % millis(1 << 32), ..self }
    }

    /// The whole of it, with the timestamp that it has now.
    pub fn to_bytes(self) -> Vec<u8> {
        const HIGHEST_TIME_BYTE: usize = 7;
        let mut bytes = self.whole.to_vec();
        bytes[HIGHEST_TIME_BYTE] = (self.dts / millis(1 << 24)) as u8;
        bytes
    }

    /// A tag that is malformed is left out.
    pub fn demux(self, out: &mut Vec<Elementary>) {
        match self.kind {
            AUDIO_TAG => out.extend(self.audio(self.body)),
            VIDEO_TAG => _ = self.video(self.body, out),
            SCRIPT_TAG if self.is_timed_data() => {
                out.push(Elementary::Dropped("RTMP's text and cue messages"))
            }
            _ => {}
        }
    }

    /// Whether a script tag holds captions or a cue, and not merely a description of the stream.
    fn is_timed_data(self) -> bool {
        let name = self.body.get(1..).and_then(|mut rest| take_prefixed(&mut rest, 2));
        matches!(
            name,
            Some(b"onCaption" | b"onCaptionInfo" | b"onTextData" | b"onCuePoint" | b"onAdCue")
        )
    }

    pub fn role(self) -> Role {
        let role = match self.kind {
            AUDIO_TAG => self.audio_role(),
            VIDEO_TAG => self.video_role(),
            _ => None,
        };
        role.unwrap_or(Role::Other)
    }

    fn audio_role(self) -> Option<Role> {
        let &[first, second] = self.body.first_chunk()?;
        Some(match (first >> 4, first & 15, second) {
            (LEGACY_AAC, _, SEQUENCE_START) | (ENHANCED_AUDIO, SEQUENCE_START, _) => Role::Config,
            (ENHANCED_AUDIO, AUDIO_MULTITRACK, _) => Role::FurtherTrack,
            _ => Role::Frame { keyframe: true, pts: self.dts },
        })
    }

    fn video_role(self) -> Option<Role> {
        let mut body = self.body;
        let first = *body.split_off_first()?;
        let frame_type = Some(first >> 4 & 7).filter(|&it| it != COMMAND_FRAME)?;
        let (packet_type, has_offset) = match (first & ENHANCED_VIDEO != 0, first & 15) {
            (true, packet_type) => {
                let packet_type = skip_modifiers(packet_type, &mut body)?;
                (packet_type, matches!(body.split_off(..4)?, b"avc1" | b"hvc1"))
            }
            (false, LEGACY_AVC | LEGACY_HEVC) => (*body.split_off_first()?, true),
            (false, _) => (CODED_FRAMES, false),
        };
        let offset_ms = match packet_type {
            SEQUENCE_START => return Some(Role::Config),
            VIDEO_MULTITRACK => return Some(Role::FurtherTrack),
            CODED_FRAMES if has_offset => take_offset_ms(&mut body)?,
            CODED_FRAMES | CODED_FRAMES_WITHOUT_OFFSET => 0,
            _ => return None,
        };
        Some(Role::Frame {
            keyframe: frame_type == KEYFRAME,
            pts: self.dts + millis(offset_ms.into()),
        })
    }

    fn frame(self, composition_offset: i32, keyframe: bool, data: &[u8]) -> Frame {
        Frame { came: self.came, dts: self.dts, composition_offset, keyframe, data: data.into() }
    }

    fn audio(self, mut body: &[u8]) -> Option<Elementary> {
        let first = *body.split_off_first()?;
        let packet_type = match (first >> 4, first & 15) {
            (LEGACY_AAC, _) => *body.split_off_first()?,
            (ENHANCED_AUDIO, AUDIO_MULTITRACK) => {
                return Some(Elementary::Dropped("further sound tracks"));
            }
            (ENHANCED_AUDIO, MODIFIER) => return None,
            (ENHANCED_AUDIO, packet_type) if body.split_off(..4)? == b"mp4a" => packet_type,
            _ => return Some(Elementary::Unsupported),
        };
        match packet_type {
            _ if body.is_empty() => None,
            SEQUENCE_START => Some(
                aac::Config::parse(body)
                    .map_or(Elementary::Unsupported, |it| Elementary::AudioConfig(0, it)),
            ),
            CODED_FRAMES => Some(Elementary::Audio(0, self.frame(0, true, body))),
            _ => None,
        }
    }

    fn video(self, mut body: &[u8], out: &mut Vec<Elementary>) -> Option<()> {
        let first = *body.split_off_first()?;
        let frame_type = Some(first >> 4 & 7).filter(|&it| it != COMMAND_FRAME)?;
        let mut emit = |track, is_avc, packet_type, body| match is_avc {
            true => out.extend(self.avc(track, packet_type, frame_type == KEYFRAME, body)),
            false if track == 0 => out.push(Elementary::Unsupported),
            false => out.push(Elementary::Dropped("further video tracks that are not H.264")),
        };
        if first & ENHANCED_VIDEO == 0 {
            let packet_type = *body.split_off_first()?;
            // Here a sequence header has a composition offset too.
            let body = if packet_type == SEQUENCE_START { body.get(3..)? } else { body };
            emit(0, first & 15 == LEGACY_AVC, packet_type, body);
            return Some(());
        }
        let packet_type = skip_modifiers(first & 15, &mut body)?;
        if packet_type != VIDEO_MULTITRACK {
            emit(0, body.split_off(..4)? == b"avc1", packet_type, body);
            return Some(());
        }
        let (layout, packet_type) = body.split_off_first().map(|it| (it >> 4, it & 15))?;
        let mut codec = None;
        loop {
            if codec.is_none() || layout == MANY_TRACKS_MANY_CODECS {
                codec = Some(body.split_off(..4)?);
            }
            let track = *body.split_off_first()?;
            let payload = match layout {
                ONE_TRACK => std::mem::take(&mut body),
                _ => take_prefixed(&mut body, 3)?,
            };
            emit(track, codec == Some(b"avc1"), packet_type, payload);
        }
    }

    fn avc(
        self,
        track: u8,
        packet_type: u8,
        keyframe: bool,
        mut body: &[u8],
    ) -> Option<Elementary> {
        let offset_ms = match packet_type {
            SEQUENCE_START => {
                return Some(Elementary::VideoConfig(track, h264::Config::parse(body)?));
            }
            CODED_FRAMES => take_offset_ms(&mut body)?,
            CODED_FRAMES_WITHOUT_OFFSET => 0,
            _ => return None,
        };
        let frame = self.frame(millis(offset_ms.into()) as i32, keyframe, body);
        (!body.is_empty()).then_some(Elementary::Video(track, frame))
    }
}

/// A composition offset is signed, in 24 bits.
fn take_offset_ms(body: &mut &[u8]) -> Option<i32> {
    Some((take_uint(body, 3)? as i32) << 8 >> 8)
}

/// Modifiers refine a timestamp to nanoseconds. Returns the type of the packet after them.
fn skip_modifiers(mut packet_type: u8, body: &mut &[u8]) -> Option<u8> {
    while packet_type == MODIFIER {
        let len = match take_uint(body, 1)? {
            0xff => take_uint(body, 2)?,
            short => short,
        };
        body.split_off(..len as usize + 1)?;
        packet_type = body.split_off_first()? & 15;
    }
    Some(packet_type)
}
