//! Reads each video frame's size, by which two origins with an encoder each compare their feeds.
//!
//! An encoder that is set for low latency keeps its frames alike in size, and codes a busy one more
//! coarsely. So where it can be read, a size is what the frame would have had at one fixed quality.
//! See journal 742.

use crate::h264::QuantiserReader;
use crate::mp4::{Chunk, Codec, Init, boxes};
use crate::ts::Packet;
use crate::{Container, Part};

/// That quality, as H.264's quantisation parameter.
const USUAL_QUANTISER: i32 = 24;

/// Follows one rendition's [`Part`]s.
#[derive(Default)]
pub struct FrameSizeReader {
    /// In MPEG-TS, the stream of the frame that has yet to end, and its size so far.
    open: Option<(u16, Option<usize>)>,
    /// In CMAF, that of the latest keyframe.
    init: Option<Init>,
    quantisers: Option<QuantiserReader>,
}

impl FrameSizeReader {
    /// The bytes in each frame that `part` completes, or `None` for a keyframe.
    pub fn push(&mut self, part: &Part) -> Vec<Option<usize>> {
        match part.container() {
            Container::Mp4 => self.read_chunk(part).unwrap_or_default(),
            Container::Ts => self.read_packets(part),
        }
    }

    fn read_chunk(&mut self, part: &Part) -> Option<Vec<Option<usize>>> {
        let moof = boxes::find(&part.bytes, &[b"moof"])?;
        let (header, chunk) = part.bytes.split_at(boxes::type_offset(&part.bytes, moof)? - 4);
        if part.keyframe {
            self.init = Init::parse(header.to_vec(), 0);
            let video = self.init.iter().flat_map(|it| &it.tracks).find(|it| !it.is_encrypted);
            self.quantisers = video.and_then(|it| match &it.codec {
                Codec::H264(config) => config.quantiser_reader(),
                _ => None,
            });
        }
        let init = self.init.as_ref()?;
        let Chunk { bytes, samples, .. } = Chunk::parse(chunk.to_vec(), init)?;
        let frames = samples.into_iter().filter(|it| it.kind == init.leading_kind());
        let size = |sample: &[u8]| size_at_usual_quality(sample, self.quantisers.as_ref());
        Some(frames.map(|it| (!it.keyframe).then(|| size(&bytes[it.data]))).collect())
    }

    fn read_packets(&mut self, part: &Part) -> Vec<Option<usize>> {
        let (mut sizes, mut is_keyframe) = (Vec::new(), part.keyframe);
        for packet in part.bytes.as_chunks().0.iter().map(Packet) {
            let is_followed = is_keyframe || self.open.is_some_and(|(pid, _)| pid == packet.pid());
            if is_followed && packet.starts_video_frame() {
                let size = (!std::mem::take(&mut is_keyframe)).then_some(0);
                sizes.extend(self.open.replace((packet.pid(), size)).map(|(_, ended)| ended));
            }
            if let Some((pid, Some(size))) = &mut self.open
                && *pid == packet.pid()
            {
                *size += packet.payload().len();
            }
        }
        sizes
    }
}

pub(crate) fn size_at_usual_quality(sample: &[u8], quantisers: Option<&QuantiserReader>) -> usize {
    let coarser = quantisers.and_then(|it| it.read(sample)).map_or(0, |it| it - USUAL_QUANTISER);
    (sample.len() as f64 * (f64::from(coarser) / 6.0).exp2()).round() as usize
}
