//! Fragmented MP4 (ISO/IEC 14496-12): an initialisation segment, and then chunks of `moof` and `mdat`.

pub mod boxes;
mod chunk;
mod display;
mod durations;
mod framer;
mod heard;
mod holds;
mod init;
mod listed_samples;
mod shift;
mod silence;
mod sound_files;
mod write;

use std::time::Duration;

pub use chunk::{Chunk, Sample, longest_fragment};
pub use display::Display;
pub use durations::with_durations;
pub use framer::{Framer, Unit};
pub use heard::{HeardTracks, Mp4Headers};
pub use holds::holds_chunks;
pub use init::{Codec, Init, Kind, Track};
pub use shift::{shifted, shifted_by_track};
pub use sound_files::SoundFiles;
pub use write::{
    AudioTrack, OWN_BRANDS, TrackRun, audio_id, write_chunk, write_init, write_init_with_stand_in,
};

use crate::frame::TICKS_PER_S;

/// Whether a file that begins with these bytes is MP4, and fragmented.
pub fn is_fragmented_mp4(start: &[u8]) -> bool {
    boxes::find(start, &[b"moov", b"mvex"]).is_some()
}

/// The shorter side of the picture, if these bytes begin with an initialisation segment for H.264.
pub fn picture_height(keyframe: &[u8]) -> Option<u16> {
    match &Init::parse(keyframe.to_vec(), 0)?.track(Kind::Video)?.codec {
        Codec::H264(config) => config.size().map(|(width, height)| width.min(height)),
        _ => None,
    }
}

/// How many sound tracks there are, if these bytes begin with an initialisation segment.
pub fn sound_tracks(keyframe: &[u8]) -> usize {
    Init::parse(keyframe.to_vec(), 0).map_or(0, |init| init.audio.len())
}

/// So many ticks, or nothing if they are negative.
pub fn duration(ticks: i64) -> Duration {
    Duration::from_micros((ticks.max(0) as u64).saturating_mul(1_000_000) / TICKS_PER_S as u64)
}
