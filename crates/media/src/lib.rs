//! Media containers, with no I/O and no clock. Nothing here decodes a picture.
//!
//! ```text
//! origin:  FLV, MPEG-TS or fragmented MP4 → InputReader → Parts, for each rendition → generations
//! browser: generations → Assembler → initialisation segments and chunks → Media Source Extensions
//! native:  generations → Remuxer → one endless MPEG-TS stream
//! export:  saved input → SavedReader → InputExporter, or generations → Exporter → files
//! ```
//!
//! The swarm carries MPEG-TS or CMAF chunks. Each keyframe generation begins with all that a player
//! needs, the program tables or the initialisation segment, so those are signed with it and the
//! protocol knows nothing of containers. See journal 110.

mod aac;
mod assembler;
mod bytes;
mod captions;
mod early_sound;
mod enhanced_flv;
mod event;
mod exporter;
mod feed_clock;
mod first_sound;
mod flv;
mod flv_clock;
mod flv_tracks;
mod frame;
mod frame_names;
mod frame_sizes;
mod graft;
mod group_end;
mod h264;
mod h265;
mod header_keeper;
mod health;
pub mod hls;
mod input;
mod input_exporter;
mod jumps;
mod keyframes;
mod ledger;
mod mp4;
mod mp4_file;
mod novelty;
pub mod objects;
mod packager;
mod picture_digests;
mod picture_reader;
mod recent_pictures;
mod remuxer;
mod saved_reader;
pub mod sequel;
mod shape;
mod sound_clock;
mod sound_guide;
mod sound_joint;
mod sound_pace;
mod sound_repeats;
mod splitter;
mod stand_in;
mod subtitle_place;
#[cfg(test)]
mod tests;
pub mod ts;

pub use assembler::{Assembler, Segment};
pub use captions::CaptionPair;
pub use enhanced_flv::{EnhancedCodec, EnhancedFlv};
pub use event::TimedEvent;
pub use exporter::{Exported, Exporter};
pub use feed_clock::FeedClock;
pub use first_sound::SoundReader;
pub use flv_tracks::{FlvTrackCutter, Stretch};
pub use frame_names::{FrameNamer, NamedFrame};
pub use frame_sizes::FrameSizeReader;
pub use graft::{Graft, graft};
pub use group_end::keep_pictures;
pub use header_keeper::HeaderKeeper;
pub use health::{InputHealth, InputWarning, WORRYING_LAG};
pub use input::{Damage, InputError, InputReader, Part, TsHandling};
pub use input_exporter::{InputExporter, Joint, PictureTime};
pub use keyframes::{Keyframe, KeyframeReader};
pub use ledger::Omission;
pub use mp4::{Display, Mp4Headers};
pub use mp4::{
    boxes::take_header as take_box_header, holds_chunks, is_fragmented_mp4, longest_fragment,
    picture_height, sound_tracks,
};
pub use novelty::NoveltyReader;
pub use picture_digests::{DigestReader, PictureDigest};
pub use picture_reader::{CodedPicture, PictureReader};
pub use recent_pictures::{RecentPictures, Still};
pub use remuxer::{Format, Output, Remuxer};
pub use saved_reader::SavedReader;
pub use shape::PictureShape;
pub use sound_guide::LoggedSound;
pub use sound_joint::{GroupSound, SoundJoint};
pub use splitter::{MediaTime, Piece, Splitter};
pub use subtitle_place::SubtitlePlace;

/// What a stream is carried in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Container {
    /// MPEG-TS.
    Ts,
    /// Fragmented MP4.
    Mp4,
}

impl Container {
    /// The container of the stream that has these bytes at a keyframe.
    pub fn of(keyframe: &[u8]) -> Self {
        if keyframe.get(4..8) == Some(b"ftyp") { Self::Mp4 } else { Self::Ts }
    }
}
