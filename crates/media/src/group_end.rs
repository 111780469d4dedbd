//! Ends a group of pictures early, where its feed had a hole that another copy fills. See journal 7202.

use std::time::Duration;

use crate::frame::millis;
use crate::mp4::{self, Kind, Unit};
use crate::sound_repeats::with_only;
use crate::ts::{PACKET_BYTES, Packet};
use crate::{Container, MediaTime, Part};

/// In MPEG-TS, sound that is this far ahead of the last picture came after the hole.
const MOST_LEAD_TICKS: i64 = millis(700);

/// Takes from a group's `parts` all that follows its first `count` pictures.
pub fn keep_pictures(parts: &mut Vec<Part>, count: usize) {
    let (mut cutter, mut chunks) = (Cutter { left: count, last: None }, mp4::Framer::default());
    for nth in 0..parts.len() {
        let (part, left) = (&mut parts[nth], cutter.left);
        let is_cut = match part.container() {
            Container::Ts => cutter.cut_packets(&mut part.bytes),
            Container::Mp4 => cutter.cut_chunk(&mut chunks, &mut part.bytes),
        };
        if is_cut {
            let frames = (left - cutter.left) as u32;
            (part.frames, part.duration) = (frames, Duration::ZERO);
            let len = nth + usize::from(!part.bytes.is_empty());
            return parts.truncate(len);
        }
    }
}

struct Cutter {
    /// How many more pictures are kept.
    left: usize,
    /// When the last of those so far is due.
    last: Option<MediaTime>,
}

impl Cutter {
    fn keeps(&mut self, is_picture: bool, dts: i64, most_lead: i64) -> bool {
        let due = MediaTime::from_ticks(dts);
        if is_picture && self.left > 0 {
            (self.left, self.last) = (self.left - 1, Some(due));
            return true;
        }
        let is_near = self.last.is_none_or(|it| due.ticks_after(it) <= most_lead);
        !is_picture && (self.left > 0 || is_near)
    }

    /// Returns whether the group has ended.
    fn cut_packets(&mut self, bytes: &mut Vec<u8>) -> bool {
        let place = bytes.as_chunks().0.iter().map(Packet).position(|it| {
            it.dts_and_pts()
                .is_some_and(|(dts, _)| !self.keeps(it.starts_video_frame(), dts, MOST_LEAD_TICKS))
        });
        place.inspect(|it| bytes.truncate(it * PACKET_BYTES)).is_some()
    }

    /// The same. The `bytes` end with their one chunk, which stays whole unless it is of our own making.
    fn cut_chunk(&mut self, chunks: &mut mp4::Framer, bytes: &mut Vec<u8>) -> bool {
        chunks.push(bytes);
        let last = std::iter::from_fn(|| chunks.next_unit()).last();
        let (Some(Unit::Chunk(chunk)), Some(init)) = (last, &chunks.init) else { return false };
        let pictures = chunk.samples.iter().filter(|it| it.kind == Kind::Video).cloned();
        let all = Vec::from_iter(pictures.chain(chunk.samples_of(&init.audio)));
        let kept =
            Vec::from_iter(all.iter().filter(|it| self.keeps(it.kind == Kind::Video, it.dts, 0)));
        let is_own = mp4::boxes::find(&init.bytes, &[b"ftyp"]) == Some(mp4::OWN_BRANDS);
        if kept.is_empty() {
            bytes.clear();
        } else if kept.len() < all.len()
            && is_own
            && let Some(shorter) = with_only(&chunk, init, &kept)
        {
            bytes.splice(bytes.len() - chunk.bytes.len().., shorter.bytes);
        }
        kept.len() < all.len()
    }
}
