//! Makes one segment of MPEG-TS, with no memory of the one before.

use std::ops::Range;

use super::LEAD_TICKS;
use crate::mp4::{Chunk, Framer, Init, Kind, Unit};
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
    /// The sound in one language, wherever the encoder lists it, or else the first.
    Language {
        /// As in ISO 639-2.
        code: [u8; 3],
        /// Among those in that language.
        nth: usize,
        /// The index of a sound that will do if it has no label.
        unlabelled: usize,
    },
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
        self.transport_stream_with(selection, ts::Silence::Aac)
    }

    /// The same, with this `silence` if it has no sound.
    pub fn transport_stream_with(
        &self,
        selection: Selection,
        silence: ts::Silence,
    ) -> Option<Vec<u8>> {
        let mut packets = self.packets(selection, silence)?;
        ts::number_layouts(&mut packets);
        Some(packets)
    }

    fn packets(&self, selection: Selection, silence: ts::Silence) -> Option<Vec<u8>> {
        let select = |map: ts::ProgramMap, packets: &[u8], span: Option<Range<i64>>| {
            if !map.lists_video() {
                return ts::select(&map, packets, selection);
            }
            // GStreamer stops for good at a segment in which a track has nothing. See journal 7420.
            if map.sound_streams().next().is_some() {
                let is_sound_alone = !matches!(selection, Selection::All | Selection::Picture);
                let filled =
                    ts::with_gaps_filled(&map, packets, span.unwrap_or_default(), is_sound_alone);
                return ts::select(&map, &filled, selection);
            }
            let (map, packets) =
                ts::with_silence(&map, packets, span.unwrap_or_default(), silence)?;
            ts::select(&map, &packets, selection)
        };
        if Container::of(self.keyframe()) == Container::Ts {
            let span = ts::span_of_pictures(&self.body);
            return select(ts::program_map(self.keyframe())?, &self.body, span);
        }
        let (mut span, mut late_sound) = (None::<Range<i64>>, None);
        let (mut muxer, mut lead_in, mut body) = (ts::Muxer::default(), Vec::new(), Vec::new());
        self.for_each_chunk(|chunk, init, is_in_body| {
            let out = if is_in_body { &mut body } else { &mut lead_in };
            if let Some(own) = chunk.span(Kind::Video).filter(|_| is_in_body) {
                let own = own.start + LEAD_TICKS..own.end + LEAD_TICKS;
                span.get_or_insert(own.clone()).end = own.end;
            }
            if init.audio.is_empty() && late_sound.is_none() {
                late_sound = chunk.all_boxed_sound().next();
            }
            remuxable(init).inspect(|video| muxer.write(chunk, video, init, LEAD_TICKS, out));
        });
        // The last map has any track that began on the way.
        let mut finder = ts::MapFinder::default();
        let packets = lead_in.as_chunks().0.iter().chain(body.as_chunks().0);
        let map = packets.fold(None, |last, it| finder.push(ts::Packet(it)).or(last))?;
        if let (Some((_, due, first)), Some(span), Some((_, pid))) =
            (late_sound, &span, map.sound_streams().next())
        {
            let due = due.saturating_add(LEAD_TICKS);
            body.splice(..0, ts::silence_before(&first, pid, span.start, due));
        }
        select(map, &ts::in_whole_cycles(&body), span)
    }

    /// For the last segment of a run that stopped at any byte. Only whole chunks of CMAF are ever used.
    pub fn drop_unfinished(&mut self) {
        if Container::of(self.keyframe()) == Container::Ts {
            self.body = ts::without_unfinished(&self.body);
        }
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
