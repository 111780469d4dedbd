//! Reads each video frame's size, by which two origins with an encoder each compare their feeds.

use crate::mp4::{Chunk, Init, boxes};
use crate::ts::Packet;
use crate::{Container, Part};

/// Follows one rendition's [`Part`]s.
#[derive(Default)]
pub struct FrameSizeReader {
    /// In MPEG-TS, the stream of the frame that has yet to end, and its size so far.
    open: Option<(u16, Option<usize>)>,
    /// In CMAF, that of the latest keyframe.
    init: Option<Init>,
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
        }
        let init = self.init.as_ref()?;
        let samples = Chunk::parse(chunk.to_vec(), init)?.samples.into_iter();
        let frames = samples.filter(|it| it.kind == init.leading_kind());
        Some(frames.map(|it| (!it.keyframe).then_some(it.data.len())).collect())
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
