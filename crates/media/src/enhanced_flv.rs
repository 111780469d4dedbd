//! Remuxes Enhanced RTMP's H.265, H.264 and AAC as MPEG-TS, since ffmpeg before 6.1 reads them only in that.

use std::mem;

use swarmcast_proto::Instant;

use crate::flv::{self, Coded, Role, Tag};
use crate::frame::millis;
use crate::{aac, h264, h265, ts};

/// The codecs are known at the first picture, or after this many tags if there is none.
const PROBE_TAGS: usize = 60;
/// Between keyframes the tables are repeated this often.
const TABLE_INTERVAL_TICKS: i64 = millis(100);

/// Takes any input, and changes only FLV that needs it.
#[derive(Default)]
pub struct EnhancedFlv {
    /// `None` until the codecs are known.
    is_remuxed: Option<bool>,
    /// The input until then, and when it began to come.
    held: Vec<u8>,
    since: Option<Instant>,
    framer: flv::Framer,
    remuxer: Remuxer,
}

/// A codec of Enhanced RTMP that is not remuxed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EnhancedCodec {
    /// As a broadcaster knows it.
    pub name: String,
    /// Or else it is sound.
    pub is_video: bool,
}

#[derive(Default)]
struct Remuxer {
    tags: usize,
    has_picture: bool,
    has_extension: bool,
    has_other_codec: bool,
    drops_tracks: bool,
    /// Of the last video that was sent as an extension, and of the last such sound.
    extensions: [Option<[u8; 4]>; 2],
    video: Option<Video>,
    sound: Option<aac::Config>,
    muxer: ts::Muxer,
    last_tables: i64,
    out: Vec<u8>,
}

enum Video {
    H264(h264::Config),
    H265(h265::Config),
}

impl EnhancedFlv {
    /// Takes bytes that `came` no earlier than that. Returns what is ready, and when that came.
    pub fn push(&mut self, came: Instant, bytes: Vec<u8>) -> Option<(Instant, Vec<u8>)> {
        if self.is_remuxed == Some(false) {
            return Some((came, bytes));
        }
        let since = *self.since.get_or_insert(came);
        self.held.extend(bytes.iter().filter(|_| self.is_remuxed.is_none()));
        let is_flv = self.held.iter().zip(flv::SIGNATURE).all(|(ours, its)| ours == its);
        if is_flv {
            self.framer.push(came, &bytes, |tag| _ = self.remuxer.push(tag));
        }
        if self.is_remuxed.is_none() {
            let Remuxer { tags, has_picture, has_extension, has_other_codec, .. } = self.remuxer;
            if is_flv && !has_picture && tags < PROBE_TAGS {
                return None;
            }
            let held = mem::take(&mut self.held);
            if !*self.is_remuxed.insert(is_flv && has_extension && !has_other_codec) {
                return Some((since, held));
            }
        }
        let out = Some(mem::take(&mut self.remuxer.out)).filter(|it| !it.is_empty())?;
        self.since = self.framer.pending_since();
        Some((since, out))
    }

    /// The input has ended: returns what was still held.
    pub fn finish(&mut self) -> Option<(Instant, Vec<u8>)> {
        self.since.zip(Some(mem::take(&mut self.held)).filter(|it| !it.is_empty()))
    }

    /// The codecs that a decoder of the output must be able to read as Enhanced RTMP has them.
    pub fn codecs_left(&self) -> Vec<EnhancedCodec> {
        let left = self
            .remuxer
            .extensions
            .iter()
            .zip([true, false])
            .filter(|_| self.is_remuxed == Some(false));
        left.filter_map(|(codec, is_video)| {
            Some(EnhancedCodec { name: name_of(codec.as_ref()?), is_video })
        })
        .collect()
    }

    /// Whether it is leaving out further tracks, or one that began late in another codec.
    pub fn drops_tracks(&self) -> bool {
        self.is_remuxed == Some(true) && (self.remuxer.drops_tracks || self.remuxer.has_other_codec)
    }
}

impl Remuxer {
    fn push(&mut self, tag: Tag<'_>) -> Option<()> {
        self.tags += 1;
        let role = tag.role();
        self.drops_tracks |= matches!(role, Role::FurtherTrack);
        let Coded { codec, is_extension, data } =
            tag.coded().filter(|_| matches!(role, Role::Config | Role::Frame { .. }))?;
        self.has_picture |= tag.is_video() && matches!(role, Role::Frame { .. });
        if is_extension {
            (self.has_extension, self.extensions[usize::from(!tag.is_video())]) = (true, codec);
        }
        match (codec.as_ref(), role) {
            (Some(b"avc1"), Role::Config) => {
                self.video = Some(Video::H264(h264::Config::parse(data)?))
            }
            (Some(b"hvc1"), Role::Config) => {
                self.video = Some(Video::H265(h265::Config::parse(data)?))
            }
            (Some(b"mp4a"), Role::Config) => {
                self.sound = aac::Config::parse(data).filter(|it| it.beyond_adts().is_none());
                self.has_other_codec |= self.sound.is_none() && !data.is_empty();
            }
            (Some(b"avc1" | b"hvc1"), Role::Frame { keyframe, pts }) => {
                let picture = match self.video.as_ref()? {
                    Video::H264(config) => config.annex_b(data, keyframe),
                    Video::H265(config) => config.annex_b(data, keyframe),
                };
                self.write_tables_if_due(tag.dts, keyframe);
                self.muxer.write_picture(&picture, keyframe, (tag.dts, pts), &mut self.out);
            }
            (Some(b"mp4a"), _) => {
                self.write_tables_if_due(tag.dts, false);
                self.muxer.write_sound(&self.sound.as_ref()?.adts(data)?, tag.dts, &mut self.out);
            }
            _ => self.has_other_codec = true,
        }
        Some(())
    }

    fn write_tables_if_due(&mut self, dts: i64, keyframe: bool) -> Option<()> {
        let video_type = match self.video.as_ref()? {
            Video::H264(_) => ts::H264_STREAM,
            Video::H265(_) => ts::H265_STREAM,
        };
        (keyframe || (dts - self.last_tables).abs() >= TABLE_INTERVAL_TICKS).then(|| {
            self.last_tables = dts;
            self.muxer.write_plain_tables(video_type, self.sound.is_some(), &mut self.out);
        })
    }
}

fn name_of(codec: &[u8; 4]) -> String {
    let name = match codec {
        b"avc1" => "H.264",
        b"hvc1" => "H.265",
        b"av01" => "AV1",
        b"vp08" => "VP8",
        b"vp09" => "VP9",
        b"mp4a" => "AAC",
        b"ac-3" => "AC-3",
        b"ec-3" => "E-AC-3",
        other => return other.escape_ascii().to_string(),
    };
    name.into()
}
