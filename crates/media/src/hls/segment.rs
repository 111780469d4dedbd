//! Makes one segment of MPEG-TS, with no memory of the one before.

use super::LEAD_TICKS;
use crate::mp4::{Chunk, Framer, Init, Unit};
use crate::remuxer::remuxable;
use crate::{Container, ts};

/// Which of a rendition's tracks a segment has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    /// Every one.
    All,
    /// Every one but the sound.
    Picture,
    /// The sound of this index, or else the first.
    Sound(usize),
}

/// The bytes that a segment is made from.
pub struct Source {
    /// From the last keyframe up to the segment. As a rule it is empty.
    pub lead_in: Vec<u8>,
    /// The segment's own generations.
    pub body: Vec<u8>,
}

impl Source {
    /// The segment. It begins with the program's tables, and its continuity counters follow on from
    /// those of the segment before.
    pub fn transport_stream(&self, selection: Selection) -> Option<Vec<u8>> {
        if Container::of(self.keyframe()) == Container::Ts {
            return ts::select(&ts::program_map(self.keyframe())?, &self.body, selection);
        }
        let (mut muxer, mut lead_in, mut body) = (ts::Muxer::default(), Vec::new(), Vec::new());
        self.for_each_chunk(|chunk, init, is_in_body| {
            let out = if is_in_body { &mut body } else { &mut lead_in };
            remuxable(init).inspect(|video| muxer.write(chunk, video, init, LEAD_TICKS, out));
        });
        // The last map has any track that began on the way.
        let mut finder = ts::MapFinder::default();
        let packets = lead_in.as_chunks().0.iter().chain(body.as_chunks().0);
        let map = packets.fold(None, |last, it| finder.push(ts::Packet(it)).or(last))?;
        ts::select(&map, &ts::in_whole_cycles(&body), selection)
    }

    fn keyframe(&self) -> &[u8] {
        if self.lead_in.is_empty() { &self.body } else { &self.lead_in }
    }

    /// Visits each chunk of CMAF, and says whether it ends in the body.
    pub(super) fn for_each_chunk(&self, mut visit: impl FnMut(&Chunk, &Init, bool)) {
        let mut framer = Framer::default();
        for (bytes, is_in_body) in [(&self.lead_in, false), (&self.body, true)] {
            framer.push(bytes);
            while let Some(unit) = framer.next_unit() {
                if let (Unit::Chunk(chunk), Some(init)) = (unit, &framer.init) {
                    visit(&chunk, init, is_in_body);
                }
            }
        }
    }
}
