//! Places generations in the source when the origin has packaged it, as it does a ladder.
//!
//! Their bytes are then not the source's. But each frame ends with noise that no other frame has,
//! and a packager must pass that on unchanged.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::metrics::Placement;
use crate::source::Source;

/// This much of a frame's noise tells it from every other.
const KEY_BYTES: usize = 8;

/// Finds one rendition's frames.
pub struct Finder<'s> {
    source: &'s Source,
    frames: FxHashMap<[u8; KEY_BYTES], u32>,
}

/// A frame, and where it ends in an epoch's bytes.
#[derive(Clone, Copy)]
struct Found {
    frame: u32,
    end: usize,
}

impl<'s> Finder<'s> {
    pub fn new(source: &'s Source) -> Self {
        let key = |frame| Some((*source.noise_in(frame).first_chunk()?, frame));
        Self { source, frames: (0..source.frames()).filter_map(key).collect() }
    }

    /// Places the consecutive `generations` of one epoch. One is `None` if it is not of the source,
    /// or passes over frames and does not carry on at a keyframe.
    pub fn place(&self, generations: &[&[u8]]) -> Vec<Option<Placement>> {
        let (found, mut start) = (self.find_in(&generations.concat()), 0);
        let place = |bytes: &&[u8]| {
            let span = start..start + bytes.len();
            start = span.end;
            self.place_one(&found, span)
        };
        generations.iter().map(place).collect()
    }

    fn find_in(&self, bytes: &[u8]) -> Vec<Found> {
        let (mut found, mut at) = (Vec::new(), 0);
        while let Some(key) = bytes[at..].first_chunk() {
            at += 1;
            let Some(&frame) = self.frames.get(key) else { continue };
            let (noise, rest) = (self.source.noise_in(frame), &bytes[at - 1..]);
            // A crash may have cut the last frame short.
            if rest.starts_with(&noise) || noise.starts_with(rest) {
                found.push(Found { frame, end: at - 1 + noise.len() });
                at = bytes.len().min(at - 1 + noise.len());
            }
        }
        found
    }

    fn place_one(&self, found: &[Found], span: Range<usize>) -> Option<Placement> {
        let (earlier, rest) = found.split_at(found.partition_point(|it| it.end <= span.start));
        let ending = &rest[..rest.partition_point(|it| it.end <= span.end)];
        let (previous, first) = (earlier.last(), rest.first()?.frame);
        let frames = first..first + ending.len() as u32;
        let starts_frame = previous.map_or(0, |it| it.end) == span.start;
        let follows_on = previous.is_some_and(|it| it.frame + 1 == first) || !starts_frame;
        let may_come_next = previous.is_some_and(|it| it.frame + 1 == first)
            || (previous.is_none_or(|it| it.frame < first) && self.source.is_keyframe(first));
        (may_come_next && ending.iter().map(|it| it.frame).eq(frames.clone()))
            .then_some(Placement { frames, starts_frame, follows_on })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source() -> Source {
        let scenario = r#"
            duration_s = 9
            stream = { bitrate_kbps = 300, keyframe_every_s = 1 }
            origin = { cap_kbps = 1000, region = "here" }
            network = { loss = 0, regions = ["here"], rtt_ms = [[100]] }
            viewers = [{ name = "one", count = 1, join_s = [0, 0], upload_kbps = [800, 800] }]
        "#;
        Source::new(&scenario.parse().unwrap()).as_video()
    }

    fn packaged(frames: Range<u32>) -> Vec<u8> {
        let source = source();
        frames.flat_map(|frame| [b"boxes".to_vec(), source.noise_in(frame)].concat()).collect()
    }

    fn frames(generations: &[&[u8]]) -> Vec<Option<Range<u32>>> {
        Finder::new(&source()).place(generations).into_iter().map(|it| Some(it?.frames)).collect()
    }

    #[test]
    fn a_frame_belongs_to_the_generation_in_which_it_ends() {
        let (first, next) = (packaged(25..28), packaged(50..52));
        let (start, rest) = first.split_at(100);
        assert_eq!(frames(&[start, rest, &next]), [Some(25..25), Some(25..28), Some(50..52)]);
    }

    #[test]
    fn a_changed_missing_or_repeated_frame_is_not_of_the_source() {
        let mut changed = packaged(25..28);
        changed[packaged(25..27).len() - 1] ^= 2;
        assert_eq!(frames(&[&changed]), [None]);
        assert_eq!(frames(&[&packaged(25..27), &packaged(28..30)]), [Some(25..27), None]);
        assert_eq!(frames(&[&packaged(25..27), &packaged(25..27)]), [Some(25..27), None]);
    }
}
