//! Makes files of the sound that an MP4 recording cannot hold, since it declared another layout or rate,
//! or not that track. See journals 822 and 931.

use swarmcast_proto::Instant;

use super::write::write_sound_init;
use super::{AudioTrack, Chunk, Init, TrackRun, write_chunk};
use crate::aac;
use crate::frame::{Frame, TICKS_PER_S};

/// One file for each track and layout, in the order in which they began.
#[derive(Default)]
pub struct SoundFiles(Vec<File>);

struct File {
    track_id: u32,
    config: aac::Config,
    chunks: u32,
    bytes: Vec<u8>,
}

impl SoundFiles {
    /// Takes what `chunk` has of such sound, and puts it `shift` ticks later.
    pub fn push(&mut self, chunk: &Chunk, init: &Init, shift: i64) {
        for (track_id, ticks, adts) in chunk.all_boxed_sound() {
            let Some((Some(config), data)) = aac::take_adts(&mut &adts[..]) else { continue };
            // The ticks were rounded down from samples.
            let start = (ticks.saturating_add(shift).max(0) as u64)
                .saturating_mul(config.sample_rate().into())
                .div_ceil(TICKS_PER_S as u64);
            let known = self.0.iter().position(|it| it.track_id == track_id && it.config == config);
            let index = known.unwrap_or_else(|| {
                let declared = init.audio.iter().find(|it| it.id == track_id);
                let language = declared.map(|it| it.language).unwrap_or_default();
                let bytes =
                    write_sound_init(&AudioTrack { number: 0, config: config.clone(), language });
                self.0.push(File { track_id, config, chunks: 0, bytes });
                self.0.len() - 1
            });
            self.0[index].add(start, data.into());
        }
    }

    /// Ends the files, and returns them.
    pub fn take(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.0.drain(..).map(|it| it.bytes)
    }
}

impl File {
    /// A chunk for each frame, so that a file of a shorter recording is the beginning of this one.
    fn add(&mut self, start: u64, data: Vec<u8>) {
        let frame =
            Frame { came: Instant::ZERO, dts: 0, composition_offset: 0, keyframe: true, data };
        let run = TrackRun {
            audio_track: Some(0),
            start,
            frames: vec![(&frame, aac::SAMPLES_PER_FRAME)],
        };
        self.chunks = self.chunks.wrapping_add(1);
        write_chunk(self.chunks, &[run], &mut self.bytes);
    }
}
