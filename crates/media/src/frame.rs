//! Coded frames, apart from any container: what demuxers give the packager.

use swarmcast_proto::Instant;

use crate::{aac, h264};

/// Timestamps count at the rate of MPEG-TS.
pub const TICKS_PER_S: i64 = 90_000;

pub const fn millis(ms: i64) -> i64 {
    ms * TICKS_PER_S / 1_000
}

#[derive(Clone, Debug)]
pub struct Frame {
    /// The earliest that its first byte can have come.
    pub came: Instant,
    /// Its decoding time, in ticks.
    pub dts: i64,
    /// From then to its presentation.
    pub composition_offset: i32,
    pub keyframe: bool,
    /// Length-prefixed NAL units, or one raw AAC frame.
    pub data: Vec<u8>,
}

/// Video tracks are numbered, and each becomes the rendition of that number.
pub enum Elementary {
    VideoConfig(u8, h264::Config),
    Video(u8, Frame),
    AudioConfig(aac::Config),
    Audio(Frame),
    /// The leading video or the sound is in a codec that we do not package.
    Unsupported,
    /// Part of a track that is left out, named for the broadcaster.
    Dropped(&'static str),
}
