//! Measures coded pictures without their container, to tell which of two muxers' copies has lost some.

use crate::mp4::{self, Kind, Unit};
use crate::ts::{self, Packet};
use crate::{Container, Part};

/// Follows one rendition's [`Part`]s.
#[derive(Default)]
pub struct PictureWeigher {
    pid: Option<u16>,
    chunks: mp4::Framer,
}

impl PictureWeigher {
    /// How many bytes of coded pictures the next `part` has.
    pub fn bytes_in(&mut self, part: &Part) -> usize {
        if part.container() == Container::Mp4 {
            self.chunks.push(&part.bytes);
            let units = std::iter::from_fn(|| self.chunks.next_unit());
            let samples =
                units.flat_map(|it| if let Unit::Chunk(it) = it { it.samples } else { vec![] });
            return samples.filter(|it| it.kind == Kind::Video).map(|it| it.data.len()).sum();
        }
        if part.keyframe {
            self.pid = ts::program_map(&part.bytes).and_then(|it| it.leading_pid());
        }
        let video =
            part.bytes.as_chunks().0.iter().map(Packet).filter(|it| Some(it.pid()) == self.pid);
        let coded = video.map(|packet| {
            let header = packet.payload().get(8).filter(|_| packet.starts_pes());
            packet.payload().len().saturating_sub(header.map_or(0, |&it| 9 + usize::from(it)))
        });
        coded.sum()
    }
}
