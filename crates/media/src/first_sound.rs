//! Picks out a little coded sound. It tells two moments of a stream apart while the picture is still.

use crate::mp4::{Chunk, Init, Kind, boxes};
use crate::ts::Packet;
use crate::{Container, Part};

/// This much fits in the first packet of any frame of MPEG-TS.
const MAX_BYTES: usize = 128;

/// Follows the [`Part`]s of one group of pictures.
#[derive(Default)]
pub struct SoundReader {
    init: Option<Init>,
}

impl SoundReader {
    /// The start of the first frame of sound that begins in `part`.
    pub fn first_in(&mut self, part: &Part) -> Option<Vec<u8>> {
        let start_of = |frame: &[u8]| frame[..frame.len().min(MAX_BYTES)].to_vec();
        if part.container() == Container::Ts {
            let packets = part.bytes.as_chunks().0.iter().map(Packet);
            let mut frames = packets.filter(|it| it.starts_pes()).map(Packet::payload);
            // The stream ids of MPEG audio, and the private one of Dolby's.
            let pes = frames.find(|it| matches!(it, [0, 0, 1, 0xc0..=0xdf | 0xbd, ..]))?;
            return pes.get(9 + usize::from(*pes.get(8)?)..).map(start_of);
        }
        let moof = boxes::find(&part.bytes, &[b"moof"])?;
        let (header, chunk) = part.bytes.split_at(boxes::type_offset(&part.bytes, moof)? - 4);
        if part.keyframe {
            self.init = Init::parse(header.to_vec(), 0);
        }
        let chunk = Chunk::parse(chunk.to_vec(), self.init.as_ref()?)?;
        let first = chunk.samples.iter().find(|it| it.kind == Kind::Audio)?;
        chunk.bytes.get(first.data.clone()).map(start_of)
    }
}
