//! Demuxes FLV, the file form of RTMP, with the multitrack video of Enhanced RTMP v2.

use swarmcast_proto::Instant;

use crate::bytes::{take_prefixed, take_uint};
use crate::frame::{Elementary, Frame, millis};
use crate::{aac, h264};

pub const SIGNATURE: &[u8] = b"FLV\x01";
/// The file's header, and the length of the tag before the first.
const HEADER_BYTES: usize = 13;
const AUDIO_TAG: u64 = 8;
const VIDEO_TAG: u64 = 9;

const LEGACY_AVC: u8 = 7;
const LEGACY_AAC: u8 = 10;
const ENHANCED_AUDIO: u8 = 9;
const ENHANCED_VIDEO: u8 = 0x80;
const KEYFRAME: u8 = 1;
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

pub struct Demuxer {
    /// At most one tag, whose length has 24 bits.
    pending: Vec<u8>,
    pending_since: Instant,
    header_left: usize,
}

/// What the tracks in one tag share.
#[derive(Clone, Copy)]
struct Tag {
    came: Instant,
    dts: i64,
}

impl Demuxer {
    pub fn new() -> Self {
        Self { pending: Vec::new(), pending_since: Instant::ZERO, header_left: HEADER_BYTES }
    }

    /// A tag that is malformed is left out.
    pub fn push(&mut self, came: Instant, bytes: &[u8], out: &mut Vec<Elementary>) {
        let (header, bytes) = bytes.split_at(bytes.len().min(self.header_left));
        self.header_left -= header.len();
        if self.pending.is_empty() {
            self.pending_since = came;
        }
        self.pending.extend_from_slice(bytes);
        let mut rest = &self.pending[..];
        while let Some((kind, time_ms, body)) = take_tag(&mut rest) {
            let came = std::mem::replace(&mut self.pending_since, came);
            let tag = Tag { came, dts: millis(time_ms) };
            match kind {
                AUDIO_TAG => out.extend(tag.audio(body)),
                VIDEO_TAG => _ = tag.video(body, out),
                _ => {}
            }
        }
        self.pending.drain(..self.pending.len() - rest.len());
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

impl Tag {
    fn frame(self, composition_offset: i32, keyframe: bool, data: &[u8]) -> Frame {
        Frame { came: self.came, dts: self.dts, composition_offset, keyframe, data: data.into() }
    }

    fn audio(self, mut body: &[u8]) -> Option<Elementary> {
        let first = *body.split_off_first()?;
        let packet_type = match (first >> 4, first & 15) {
            (LEGACY_AAC, _) => *body.split_off_first()?,
            // Further tracks are other mixes of the sound.
            (ENHANCED_AUDIO, AUDIO_MULTITRACK | MODIFIER) => return None,
            (ENHANCED_AUDIO, packet_type) if body.split_off(..4)? == b"mp4a" => packet_type,
            _ => return Some(Elementary::Unsupported),
        };
        match packet_type {
            _ if body.is_empty() => None,
            SEQUENCE_START => Some(
                aac::Config::parse(body).map_or(Elementary::Unsupported, Elementary::AudioConfig),
            ),
            CODED_FRAMES => Some(Elementary::Audio(self.frame(0, true, body))),
            _ => None,
        }
    }

    fn video(self, mut body: &[u8], out: &mut Vec<Elementary>) -> Option<()> {
        let first = *body.split_off_first()?;
        let frame_type = Some(first >> 4 & 7).filter(|&it| it != COMMAND_FRAME)?;
        let mut emit = |track, is_avc, packet_type, body| match is_avc {
            true => out.extend(self.avc(track, packet_type, frame_type == KEYFRAME, body)),
            false => out.extend((track == 0).then_some(Elementary::Unsupported)),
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
            // It is signed, in 24 bits.
            CODED_FRAMES => (take_uint(&mut body, 3)? as i32) << 8 >> 8,
            CODED_FRAMES_WITHOUT_OFFSET => 0,
            _ => return None,
        };
        let frame = self.frame(millis(offset_ms.into()) as i32, keyframe, body);
        (!body.is_empty()).then_some(Elementary::Video(track, frame))
    }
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
