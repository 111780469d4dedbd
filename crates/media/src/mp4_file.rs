//! Makes each MP4 of a recording begin at zero, since players count its length from there. See journal 1875.

use crate::frame::millis;
use crate::mp4::{self, Chunk, Init};
use crate::{Container, Exported};

/// Muxers send sound less than this after its picture.
const MAX_SOUND_LAG_TICKS: i64 = millis(2_000);
const MAX_HELD_CHUNKS: usize = 256;

/// The MP4 that is being written.
#[derive(Default)]
pub(crate) struct Mp4File {
    /// Where on the assembler's timeline it began.
    zero: i64,
    opening: Option<Opening>,
    /// They follow it, and it then ends at the next keyframe.
    sound_files: mp4::SoundFiles,
}

/// A file's first chunks, which are held until each track has shown where it begins.
struct Opening {
    init: Init,
    /// With their offsets.
    chunks: Vec<(Chunk, i64)>,
    /// The earliest time so far on the assembler's timeline.
    start: i64,
    /// The ids of the sound tracks that have had no frame.
    unheard: Vec<u32>,
}

impl Mp4File {
    /// Takes a `chunk` whose times have this `offset`. If it `is_first`, it begins another file.
    pub fn push(
        &mut self,
        chunk: Chunk,
        init: &Init,
        offset: i64,
        is_first: bool,
    ) -> Option<Exported> {
        if let Some(bytes) = (self.opening.is_none() && !is_first)
            .then(|| mp4::shifted(&signed(&chunk), init, offset - self.zero))
            .flatten()
        {
            self.sound_files.push(&chunk, init, offset - self.zero);
            return Some(Exported { bytes, begins_file: None });
        }
        let now = chunk.start() + offset;
        let opening = self.opening.get_or_insert_with(|| {
            let unheard = init.audio.iter().map(|it| it.id).collect();
            Opening { init: init.clone(), chunks: Vec::new(), start: now, unheard }
        });
        for sample in chunk.samples.iter().chain(&chunk.samples_of(&init.audio)) {
            opening.start = opening.start.min(sample.dts + offset);
            opening.unheard.retain(|&it| it != sample.track_id);
        }
        let is_ready = opening.unheard.is_empty()
            || now - opening.start >= MAX_SOUND_LAG_TICKS
            || opening.chunks.len() >= MAX_HELD_CHUNKS
            || chunk.all_boxed_sound().next().is_some();
        opening.chunks.push((chunk, offset));
        is_ready.then(|| self.release())?
    }

    /// The chunks that are being held, if any are.
    pub fn release(&mut self) -> Option<Exported> {
        let Opening { init, chunks, start, .. } = self.opening.take()?;
        let mut bytes = init.bytes.clone();
        for (chunk, offset) in chunks {
            let signed = signed(&chunk);
            bytes.extend(mp4::shifted(&signed, &init, offset - start).unwrap_or(signed));
            self.sound_files.push(&chunk, &init, offset - start);
        }
        self.zero = start;
        Some(Exported { bytes, begins_file: Some(Container::Mp4) })
    }

    /// The files of the sound that it could not hold.
    pub fn take_sound_files(&mut self) -> impl Iterator<Item = Exported> {
        self.sound_files.take().map(|bytes| Exported { bytes, begins_file: Some(Container::Mp4) })
    }
}

fn signed(chunk: &Chunk) -> Vec<u8> {
    [&chunk.event_boxes[..], &chunk.bytes].concat()
}
