//! Picks out the frames that are new while keyframes recur, as over a slate. See journal 2606.
//!
//! Two origins with one encoder tell their lag by those. If there are none, there is nothing to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use swarmcast_proto::{Instant, TimeDelta};

use crate::mp4::{self, Kind, Unit};
use crate::ts::Packet;
use crate::{Container, Part, aac};

/// A frame is remembered for at least this long, and at most twice as long.
const MEMORY: TimeDelta = TimeDelta::secs(11);
/// One track speaks for all until it has had nothing new for this long. Muxers differ in their order.
const TURN: TimeDelta = TimeDelta::secs(1);
/// Bounds on what is held, whatever comes.
const MAX_FRAMES: usize = 1 << 14;
const MAX_STREAMS: usize = 16;
const MAX_PES_BYTES: usize = 1 << 20;

/// Sound comes before the picture, and then the lower number.
type Track = (bool, u32);

/// Follows one rendition's [`Part`]s.
#[derive(Default)]
pub struct NoveltyReader {
    chunks: mp4::Framer,
    /// In MPEG-TS, each stream's PES packet that has yet to end.
    open: BTreeMap<u16, Vec<u8>>,
    /// The hashes of the frames since `turned`, and of those in the period before.
    seen: [BTreeSet<u64>; 2],
    turned: Option<Instant>,
    speaker: Option<(Track, Instant)>,
    keyframes: BTreeMap<u64, Instant>,
    is_still: bool,
}

impl NoveltyReader {
    /// Takes in the start of the encoder's latest keyframe.
    pub fn note_keyframe(&mut self, came: Instant, picture: &[u8]) {
        let has_room = self.keyframes.len() < MAX_FRAMES;
        self.keyframes.retain(|_, it| has_room && came - *it < MEMORY);
        self.is_still = self.keyframes.insert(hash(picture), came).is_some();
    }

    /// While keyframes recur: for each new frame that `part` completes, a size that is drawn from its bytes.
    pub fn push(&mut self, part: &Part) -> Option<Vec<Option<usize>>> {
        if self.turned.is_none_or(|it| part.came - it > MEMORY) || self.seen[0].len() > MAX_FRAMES {
            (self.seen[1], self.turned) = (std::mem::take(&mut self.seen[0]), Some(part.came));
        }
        let frames = match part.container() {
            Container::Mp4 => self.read_chunks(&part.bytes),
            Container::Ts => self.read_packets(&part.bytes),
        };
        let mut sizes = Vec::new();
        for (track, frame) in frames {
            let name = hash(&frame);
            let is_new = self.seen[0].insert(name) && !self.seen[1].contains(&name);
            if is_new
                && self.speaker.is_none_or(|(it, spoke)| track <= it || part.came - spoke > TURN)
            {
                self.speaker = Some((track, part.came));
                // The standard hash may differ between two machines' builds.
                let sum = frame.iter().fold(0_u8, |sum, &it| sum.wrapping_add(it));
                sizes.push(Some(16 << (sum % 16)));
            }
        }
        self.is_still.then_some(sizes)
    }

    fn read_chunks(&mut self, bytes: &[u8]) -> Vec<(Track, Vec<u8>)> {
        let mut frames = Vec::new();
        self.chunks.push(bytes);
        while let Some(unit) = self.chunks.next_unit() {
            let (Unit::Chunk(chunk), Some(init)) = (unit, &self.chunks.init) else { continue };
            let pictures = chunk.samples.iter().filter(|it| it.kind == Kind::Video).cloned();
            for it in chunk.samples_of(&init.audio).into_iter().chain(pictures) {
                frames.push(((it.kind == Kind::Video, it.track_id), chunk.bytes[it.data].into()));
            }
            frames.extend(chunk.all_boxed_sound().map(|(id, _, frame)| ((false, id), frame)));
        }
        frames
    }

    fn read_packets(&mut self, bytes: &[u8]) -> Vec<(Track, Vec<u8>)> {
        let mut frames = Vec::new();
        for packet in bytes.as_chunks().0.iter().map(Packet) {
            if packet.starts_pes() {
                let ended = self.open.remove(&packet.pid()).unwrap_or_default();
                let track = (matches!(ended.get(3), Some(0xe0..)), packet.pid().into());
                frames.extend(frames_in(&ended).into_iter().map(|it| (track, it.into())));
                self.open
                    .extend((self.open.len() < MAX_STREAMS).then(|| (packet.pid(), Vec::new())));
            }
            if let Some(open) =
                self.open.get_mut(&packet.pid()).filter(|it| it.len() < MAX_PES_BYTES)
            {
                open.extend(packet.payload());
            }
        }
        frames
    }
}

/// Those of AAC one by one, and anything else as a whole.
fn frames_in(pes: &[u8]) -> Vec<&[u8]> {
    let mut rest = pes.get(8).and_then(|&it| pes.get(9 + usize::from(it)..)).unwrap_or_default();
    let mut frames = Vec::from_iter(std::iter::from_fn(|| Some(aac::take_adts(&mut rest)?.1)));
    frames.extend(Some(rest).filter(|it| !it.is_empty()));
    frames
}

fn hash(bytes: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MediaTime;
    use crate::ts::samples::{AUDIO_PID, VIDEO_PID, pes};

    /// How many sizes are given in the last 30 of 40 s, if each frame has what these make of its number.
    fn count(picture: fn(u32) -> u32, sound: fn(u32) -> u32) -> Option<usize> {
        let mut reader = NoveltyReader::default();
        let counts = Vec::from_iter((0..1_000).map(|number| {
            let came = Instant::ZERO + TimeDelta::millis(40 * i64::from(number));
            let [picture, sound] = [picture(number), !sound(number)].map(u32::to_be_bytes);
            let (keyframe, time) = (number % 25 == 0, MediaTime::from_ticks(0));
            if keyframe {
                reader.note_keyframe(came, &picture);
            }
            let bytes =
                [pes(VIDEO_PID, keyframe, None, &picture), pes(AUDIO_PID, false, None, &sound)]
                    .concat();
            let (rendition, frames, start, duration) = Default::default();
            Some(
                reader
                    .push(&Part {
                        rendition,
                        came,
                        time,
                        bytes,
                        keyframe,
                        frames,
                        start,
                        duration,
                    })?
                    .len(),
            )
        }));
        counts[250..].iter().copied().sum()
    }

    #[test]
    fn only_new_frames_count_and_only_while_keyframes_recur() {
        assert_eq!(count(|it| it, |it| it), None);
        assert_eq!(count(|_| 0, |it| it), Some(750));
        assert_eq!(count(|it| it % 100, |_| 0), Some(0));
        assert_eq!(count(|it| u32::from(it == 510), |_| 0), Some(1));
    }
}
