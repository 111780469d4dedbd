//! MPEG-TS (ISO/IEC 13818-1). A stream that is carried as it came is read just far enough to find
//! its packets and the places where a player can start, and only the [`Restamper`] alters a byte.

mod broken_link;
mod continuity;
mod demux;
mod duplicates;
mod frame_starts;
mod framer;
mod handover;
mod last_picture;
mod map;
mod merge;
mod mux;
mod order;
mod packet;
mod parameter_sets;
mod pcr;
mod pes_end;
mod pes_list;
mod pictures;
mod pids;
mod preamble;
mod program;
mod random_access;
mod restamp;
mod retimer;
mod rungs;
#[cfg(any(test, feature = "samples"))]
#[doc(hidden)]
pub mod samples;
mod scte35;
mod select;
mod silence;
mod sound_layouts;
mod sound_places;
#[cfg(test)]
mod tests;
mod timestamped;

pub(crate) use self::pes_end::without_unfinished;
pub use self::silence::{Silence, SoundGaps};
pub(crate) use broken_link::BrokenLink;
pub(crate) use demux::{Demuxer, Program, UNLISTED};
pub use frame_starts::{FrameStart, frame_starts};
use framer::Framer;
pub use handover::SoundHandover;
pub use last_picture::LastPicture;
pub(crate) use map::{ProgramMap, SoundCodec};
pub use merge::SoundMerger;
pub(crate) use mux::{Muxer, crc32, untimed_picture};
use packet::Codec;
pub(crate) use packet::count_video_frames;
pub(crate) use packet::{AAC_STREAM, H264_STREAM, H265_STREAM, NULL_PID, shift_timestamps};
pub use packet::{PACKET_BYTES, PAT_PID, Packet, SYNC};
pub(crate) use parameter_sets::ParameterSetKeeper;
pub use pcr::{PcrStep, PcrTracker};
pub(crate) use pes_end::PesEnd;
pub(crate) use pes_list::{Appender, PesList};
pub(crate) use preamble::PreambleKeeper;
pub(crate) use program::{MapFinder, program_map, program_tables};
use random_access::RandomAccessDetector;
pub use restamp::Restamper;
pub(crate) use retimer::Retimer;
pub use rungs::{LadderUnit, RungFormat, RungPictures, RungReader, RungWriter};
pub(crate) use scte35::CueReader;
pub(crate) use select::{in_whole_cycles, select};
pub(crate) use silence::{silence_before, span_of_pictures, with_gaps_filled, with_silence};
pub(crate) use sound_layouts::number_layouts;
pub(crate) use timestamped::TimestampedReader;

use crate::{Damage, InputError, PictureShape, captions};

/// Whether the stream that has these packets at a keyframe has more than one picture and one sound.
pub(crate) fn has_further_tracks(keyframe: &[u8]) -> bool {
    /// Captions come before the picture's own data.
    const SEARCHED_PACKETS: usize = 32;
    let packets = keyframe.as_chunks().0.iter().map(Packet);
    let Some(map) = program_map(keyframe) else { return false };
    let video = map.leading_pid();
    let start = packets.filter(|it| Some(it.pid()) == video).take(SEARCHED_PACKETS);
    let start = start.map(Packet::payload).collect::<Vec<_>>().concat();
    start.windows(captions::SIGNATURE.len()).any(|it| it == captions::SIGNATURE)
        || map.streams().count() > 2
}

/// The type and the PID of the picture, or else of the sound, by the first tables among these packets.
pub fn leading_stream(packets: &[u8]) -> Option<(u8, u16)> {
    let map = program_map(packets)?;
    map.streams().find(|&(_, pid)| Some(pid) == map.leading_pid())
}

/// Whether those tables list sound, and no picture.
pub fn has_only_sound(packets: &[u8]) -> bool {
    leading_stream(packets).is_some_and(|(codec, _)| Codec::of_stream_type(codec) == Codec::Audio)
}

/// The first bytes of the keyframe that these packets have after their tables, if that is H.264.
pub(crate) fn h264_keyframe_start(keyframe: &[u8]) -> Option<Vec<u8>> {
    keyframe_start(keyframe).filter(|(codec, _)| *codec == Codec::H264).map(|(_, start)| start)
}

/// The name of its codec, if that is H.265.
pub(crate) fn h265_codec_name(keyframe: &[u8]) -> Option<String> {
    let (_, start) = keyframe_start(keyframe).filter(|(codec, _)| *codec == Codec::H265)?;
    crate::h265::codec_name(&start)
}

/// The shape of that keyframe, if its headers are among these packets.
pub(crate) fn keyframe_shape(keyframe: &[u8]) -> Option<PictureShape> {
    match keyframe_start(keyframe)? {
        (Codec::H264, start) => PictureShape::of_h264(&start),
        (Codec::H265, start) => PictureShape::of_h265(&start),
        (Codec::Mpeg2, start) => PictureShape::of_mpeg2(&start),
        _ => None,
    }
}

/// Whether `bytes` are null packets, and nothing else.
pub fn is_padding(bytes: &[u8]) -> bool {
    let (packets, rest) = bytes.as_chunks();
    rest.is_empty() && packets.iter().all(|it| it[0] == SYNC && Packet(it).pid() == NULL_PID)
}

/// The packets that are not padding.
pub(crate) fn without_padding(packets: &[u8]) -> Vec<u8> {
    let kept = packets.as_chunks().0.iter().filter(|it| Packet(it).pid() != NULL_PID);
    kept.copied().collect::<Vec<_>>().into_flattened()
}

fn keyframe_start(keyframe: &[u8]) -> Option<(Codec, Vec<u8>)> {
    /// The headers that come before a slice are shorter.
    const PACKETS: usize = 16;
    let map = program_map(keyframe)?;
    let track = map.leading_track()?;
    let video = keyframe.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == track.pid);
    let from_keyframe = video.skip_while(|it| !(it.starts_unit() && it.starts_keyframe(track)));
    Some((track.codec, from_keyframe.take(PACKETS).flat_map(Packet::payload).copied().collect()))
}

/// Whole packets, in the order in which they came.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// The packets.
    pub packets: Vec<u8>,
    /// They begin with the program tables, and a keyframe follows.
    pub keyframe: bool,
}

/// Turns bytes into [`Chunk`]s, in bounded memory whatever it is fed.
#[derive(Default)]
pub struct Reader {
    framer: Framer,
    preamble: preamble::PreambleReader,
    layouts: sound_layouts::SoundLayouts,
    random_access: RandomAccessDetector,
}

impl Reader {
    /// Takes any number of bytes, and returns the packets that are ready.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Vec<Chunk>, InputError> {
        self.framer.push(bytes, |packet, place| {
            if preamble::is_of_sound(packet) {
                self.layouts.follow(packet);
            } else if !self.preamble.takes(packet) {
                self.random_access.push(packet, place);
            }
        })?;
        Ok(self.random_access.take())
    }

    /// The input has ended: returns the packets that were still held.
    pub fn finish(&mut self) -> Result<Vec<Chunk>, InputError> {
        self.framer.finish(|packet, place| self.random_access.push(packet, place))?;
        self.random_access.finish().ok_or(InputError::NoStart)
    }

    /// How many bytes into the input the first byte lies that may yet be returned.
    pub fn held_from(&self) -> u64 {
        self.random_access.held_from.unwrap_or(self.framer.passed)
    }

    /// The damage so far.
    pub fn damage(&self) -> Damage {
        self.framer.damage
    }
}
