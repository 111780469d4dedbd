//! What is in one segment of HLS, in any of its three containers.

use swarmcast_proto::Instant;

use super::reader::WholeObject;
use crate::frame::{Elementary, Frame, TICKS_PER_S};
use crate::mp4::{self, Codec, Init, Kind, Unit, boxes};
use crate::{aac, ts};

/// In the ID3 tag with which packed audio begins, its first timestamp follows this (RFC 8216, section 3.4).
const TIMESTAMP_OWNER: &[u8] = b"com.apple.streaming.transportStreamTimestamp\0";

/// A segment, after its initialisation section.
pub(super) struct Segment {
    pub came: Instant,
    pub bytes: Vec<u8>,
    /// Video, if it has any.
    pub kind: Kind,
    /// It is in the clear, and H.264 or AAC.
    pub can_be_packaged: bool,
}

impl Segment {
    /// Or else why it cannot be read.
    pub fn of(WholeObject { came, init, bytes }: WholeObject) -> Result<Self, &'static str> {
        let bytes = [init, bytes].concat();
        let map = bytes.starts_with(&[ts::SYNC]).then(|| ts::program_map(&bytes)).flatten();
        let (kind, can_be_packaged) = if let Some(map) = map {
            let (kind, wanted) = match map.lists_video() {
                true => (Kind::Video, ts::H264_STREAM),
                false => (Kind::Audio, ts::AAC_STREAM),
            };
            (kind, map.streams().any(|(stream_type, _)| stream_type == wanted))
        } else if let Some(init) = Init::parse(bytes.clone(), 0) {
            let track = &init.tracks[0];
            (track.kind, !track.is_encrypted && !matches!(track.codec, Codec::Other(_)))
        } else if bytes.starts_with(b"ID3") {
            (Kind::Audio, packed_frames(came, &bytes).is_some())
        } else if boxes::find(&bytes, &[b"moof"]).is_some() {
            return Err("their initialisation section (EXT-X-MAP) was not recorded");
        } else {
            return Err("they are encrypted, or in an unknown container");
        };
        Ok(Self { came, bytes, kind, can_be_packaged })
    }

    /// The settings of its first AAC, if it is MPEG-TS. They come only with that, after its keyframe.
    pub fn sound_in_ts(&self) -> Option<aac::Config> {
        let mut demuxer = ts::Demuxer::default();
        let bytes = Some(&self.bytes).filter(|it| it[0] == ts::SYNC)?;
        bytes.chunks(64 * ts::PACKET_BYTES).find_map(|packets| {
            let mut items = Vec::new();
            demuxer.push(self.came, packets, &mut items);
            items.into_iter().find_map(|it| match it {
                Elementary::AudioConfig(0, config) => Some(config),
                _ => None,
            })
        })
    }

    /// Those of its own kind. The `demuxer` has had the earlier segments of its track.
    pub fn frames(&self, demuxer: &mut ts::Demuxer) -> Vec<Elementary> {
        let mut frames = Vec::new();
        match self.bytes[0] {
            ts::SYNC => demuxer.push(self.came, &self.bytes, &mut frames),
            b'I' => frames = packed_frames(self.came, &self.bytes).unwrap_or_default(),
            _ => self.read_chunks(&mut frames),
        }
        frames.retain(|it| match it {
            Elementary::NewTracks | Elementary::Unsupported | Elementary::Dropped(_) => false,
            Elementary::Audio(..) | Elementary::AudioConfig(..) | Elementary::AudioDeclared(..) => {
                self.kind == Kind::Audio
            }
            _ => self.kind == Kind::Video,
        });
        frames
    }

    fn read_chunks(&self, out: &mut Vec<Elementary>) {
        let mut framer = mp4::Framer::default();
        framer.push(&self.bytes);
        while let Some(unit) = framer.next_unit() {
            let (Unit::Chunk(chunk), Some(init)) = (unit, &framer.init) else { continue };
            let track = &init.tracks[0];
            let frames = chunk.samples.iter().filter(|it| it.kind == self.kind).map(|it| Frame {
                came: self.came,
                // An edit list may begin a track before zero.
                dts: it.dts + track.edit_ticks + TICKS_PER_S,
                composition_offset: (it.pts - it.dts) as i32,
                keyframe: it.keyframe,
                data: chunk.bytes[it.data.clone()].into(),
            });
            match &track.codec {
                Codec::H264(config) => {
                    out.push(Elementary::VideoConfig(0, config.clone()));
                    out.extend(frames.map(|it| Elementary::Video(0, it)));
                }
                Codec::Aac(config) => {
                    out.push(Elementary::AudioConfig(0, config.clone()));
                    out.extend(frames.map(|it| Elementary::Audio(0, it)));
                }
                Codec::Other(_) => {}
            }
        }
    }
}

/// `None` unless it is AAC.
pub(super) fn packed_frames(came: Instant, mut rest: &[u8]) -> Option<Vec<Elementary>> {
    let at = rest.windows(TIMESTAMP_OWNER.len()).position(|it| it == TIMESTAMP_OWNER)?;
    let start = i64::from_be_bytes(*rest[at + TIMESTAMP_OWNER.len()..].first_chunk()?) % (1 << 33);
    while rest.starts_with(b"ID3") {
        let len = rest.get(6..10)?.iter().fold(0, |len, &it| len << 7 | usize::from(it & 0x7f));
        rest = rest.get(10 + len..)?;
    }
    let (mut frames, mut samples) = (Vec::new(), 0);
    while let Some((config, data)) = aac::take_adts(&mut rest) {
        let dts = start + samples * TICKS_PER_S / i64::from(config.as_ref()?.sample_rate());
        let frame = Frame { came, dts, composition_offset: 0, keyframe: true, data: data.into() };
        frames.extend([Elementary::AudioConfig(0, config?), Elementary::Audio(0, frame)]);
        samples += i64::from(aac::SAMPLES_PER_FRAME);
    }
    Some(frames).filter(|it| !it.is_empty())
}
