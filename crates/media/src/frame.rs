//! Coded frames, apart from any container: what demuxers give the packager.

use swarmcast_proto::Instant;

use crate::{aac, h264};

/// Timestamps count at the rate of MPEG-TS.
pub const TICKS_PER_S: i64 = 90_000;

pub const fn millis(ms: i64) -> i64 {
    ms * TICKS_PER_S / 1_000
}

/// Every viewer receives all of them.
pub const MAX_AUDIO_TRACKS: usize = 8;

/// A code of ISO 639-2, such as `fra`, packed as MP4 has it: five bits for each letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Language(pub u16);

impl Default for Language {
    /// `und`, for undetermined.
    fn default() -> Self {
        Self(0x55c4)
    }
}

impl Language {
    pub fn from_letters(letters: [u8; 3]) -> Option<Self> {
        let packed = letters.iter().fold(0, |bits, letter| bits << 5 | u16::from(letter & 31));
        letters.iter().all(u8::is_ascii_alphabetic).then_some(Self(packed))
    }

    /// ISO 639-2 has two codes for twenty languages, and encoders write either. This is the one that MP4 asks for.
    pub fn canonical(self) -> Self {
        const PAIRS: &[u8] =
            b"albsqi armhye baqeus burmya chizho czeces dutnld frefra geokat gerdeu \
            greell iceisl macmkd maomri maymsa perfas rumron sloslk tibbod welcym";
        let read = |letters: &[u8]| Self::from_letters(*letters.first_chunk()?);
        let pair = PAIRS.chunks(7).find(|it| read(it) == Some(self));
        pair.and_then(|it| read(&it[3..])).unwrap_or(self)
    }

    pub fn code(self) -> String {
        let letters = [10, 5, 0].map(|shift| 0x60 | (self.0 >> shift & 31) as u8);
        Self::from_letters(letters)
            .map_or("und".into(), |_| letters.map(char::from).iter().collect())
    }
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
    /// All the data of that track's last frame, which has turned out to be longer than it seemed.
    WholeVideo(u8, Vec<u8>),
    /// From here on there is video, and only the sound that is declared next.
    NewTracks,
    /// There will be a sound track of this number.
    AudioDeclared(u8, Language),
    AudioConfig(u8, aac::Config),
    Audio(u8, Frame),
    /// The leading video or the sound is in a codec that we do not package.
    Unsupported,
    /// Part of a track that is left out, named for the broadcaster.
    Dropped(&'static str),
}
