//! Tells pictures apart without decoding them, so that two encoders' streams can be lined up.

use std::hash::{DefaultHasher, Hasher};

use swarmcast_proto::Instant;

use crate::frame::Elementary;
use crate::frame_sizes::size_at_usual_quality;
use crate::h264::{self, QuantiserReader};
use crate::ts::{self, Packet};
use crate::{MediaTime, flv};

/// An FLV tag begins with this much of type, length and timestamp.
const TAG_HEADER_BYTES: usize = 11;

/// One coded picture of the first video track.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodedPicture {
    /// When it is decoded.
    pub time: MediaTime,
    /// It is the same for every copy of it in one container, within one process.
    pub name: u64,
    /// As a [`FrameSizeReader`](crate::FrameSizeReader) gives it.
    pub size: Option<usize>,
}

/// Follows FLV or MPEG-TS, in any codec.
#[derive(Default)]
pub struct PictureReader {
    container: Option<Container>,
    quantisers: Option<QuantiserReader>,
    open: Option<OpenPicture>,
    /// In MPEG-TS, the video's.
    stream_type: Option<u8>,
}

enum Container {
    Flv(flv::Framer),
    Ts(Box<ts::Reader>),
}

/// In MPEG-TS, the picture that has yet to end.
struct OpenPicture {
    pid: u16,
    dts: i64,
    is_keyframe: bool,
    bytes: Vec<u8>,
}

impl PictureReader {
    /// A longer picture is cut short.
    const MAX_BYTES: usize = 4 << 20;

    /// The pictures that `bytes` complete.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<CodedPicture> {
        let mut pictures = Vec::new();
        let Some(first) = bytes.first() else { return pictures };
        let identify = || match *first == flv::SIGNATURE[0] {
            true => Container::Flv(flv::Framer::default()),
            false => Container::Ts(Box::default()),
        };
        match self.container.get_or_insert_with(identify) {
            Container::Flv(framer) => framer.push(Instant::ZERO, bytes, |tag| {
                pictures.extend(read_tag(tag, &mut self.quantisers));
            }),
            Container::Ts(reader) => {
                for chunk in reader.push(bytes).unwrap_or_default() {
                    self.read_packets(&chunk, &mut pictures);
                }
            }
        }
        pictures
    }

    fn read_packets(&mut self, chunk: &ts::Chunk, pictures: &mut Vec<CodedPicture>) {
        let mut has_keyframe = chunk.keyframe;
        if has_keyframe {
            self.stream_type = ts::leading_stream(&chunk.packets).map(|(kind, _)| kind);
        }
        for packet in chunk.packets.as_chunks().0.iter().map(Packet) {
            let (pid, payload) = (packet.pid(), packet.payload());
            if self.open.as_ref().is_some_and(|it| it.pid != pid) {
                continue;
            }
            if let Some((dts, _)) = packet.dts_and_pts().filter(|_| packet.starts_video_frame()) {
                pictures.extend(self.close());
                let body = payload.get(8).and_then(|&it| payload.get(9 + usize::from(it)..));
                let is_keyframe = std::mem::take(&mut has_keyframe);
                let bytes = body.unwrap_or_default().into();
                self.open = Some(OpenPicture { pid, dts, is_keyframe, bytes });
            } else if let Some(open) = &mut self.open
                && open.bytes.len() < Self::MAX_BYTES
            {
                open.bytes.extend(payload);
            }
        }
    }

    fn close(&mut self) -> Option<CodedPicture> {
        let OpenPicture { dts, is_keyframe, bytes, .. } = self.open.take()?;
        let units = h264::split_annex_b(&bytes);
        if let Some(config) = h264::Config::from_units(&units) {
            self.quantisers = config.quantiser_reader();
        }
        let size = || match &self.quantisers {
            Some(it) => size_at_usual_quality(&h264::length_prefixed(&units), Some(it)),
            None => bytes.len(),
        };
        Some(picture(dts, &slices(self.stream_type, &bytes), (!is_keyframe).then(size)))
    }
}

/// A `picture` with start codes, less the delimiters and the parameter sets, in which muxers differ.
pub(crate) fn slices(stream_type: Option<u8>, picture: &[u8]) -> Vec<u8> {
    let mut units = h264::split_annex_b(picture);
    units.retain(|unit| match stream_type {
        Some(ts::H264_STREAM) => h264::is_slice(unit[0]),
        Some(ts::H265_STREAM) => unit[0] >> 1 < 32,
        _ => false,
    });
    if units.is_empty() { picture.into() } else { units.concat() }
}

fn read_tag(tag: flv::Tag, quantisers: &mut Option<QuantiserReader>) -> Option<CodedPicture> {
    let mut items = Vec::new();
    tag.is_video().then(|| tag.demux(&mut items))?;
    let size = match items.pop() {
        Some(Elementary::VideoConfig(0, config)) => {
            *quantisers = config.quantiser_reader();
            return None;
        }
        Some(Elementary::Video(_, frame)) => {
            size_at_usual_quality(&frame.data, quantisers.as_ref())
        }
        _ => tag.whole.len(),
    };
    let flv::Role::Frame { keyframe, .. } = tag.role() else { return None };
    let body = tag.whole.get(TAG_HEADER_BYTES..)?;
    Some(picture(tag.dts, body, (!keyframe).then_some(size)))
}

fn picture(dts: i64, bytes: &[u8], size: Option<usize>) -> CodedPicture {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    CodedPicture { time: MediaTime::from_ticks(dts), name: hasher.finish(), size }
}
