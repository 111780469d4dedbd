//! Takes half a picture off the end of a logged run. A generation of MPEG-TS may end anywhere, and the
//! next was never logged if the origin died or gave way. See journal 3666.

use std::collections::{BTreeSet, VecDeque};

use swarmcast_media::Container;
use swarmcast_media::ts::LastPicture;

use super::slice::Slice;

/// Sound may go on for any time under a still picture, and is not held back for it beyond this.
const MAX_HELD_BYTES: usize = 8 << 20;

const LEFT_OUT: &str = "Where the log seems to break off within a picture, that is left out.";
const KEPT: &str =
    "Where the log breaks off, nothing shows that its last picture is whole. That is kept.";

/// Holds back the generations that have some of the latest picture.
#[derive(Default)]
pub struct RunEnd {
    held: VecDeque<Slice>,
    held_bytes: usize,
    picture: LastPicture,
    is_ts: bool,
    /// What has become of pictures that did not show their ends.
    pub notes: BTreeSet<&'static str>,
}

impl RunEnd {
    /// Takes the generation that `follows` the last, or else a break. Returns those that are ready.
    pub fn push(&mut self, slice: Slice, follows: bool) -> Vec<Slice> {
        let mut ready = if follows { Vec::new() } else { self.break_off() };
        if slice.part.keyframe {
            self.is_ts = slice.part.container() == Container::Ts;
        }
        let is_open = self.is_ts && slice.manifest.as_ref().is_none_or(|it| !it.last);
        if is_open {
            self.picture.push(&slice.part.bytes);
        }
        if !is_open || self.picture.bytes() > MAX_HELD_BYTES {
            self.picture = LastPicture::default();
        }
        self.held_bytes += slice.part.bytes.len();
        self.held.push_back(slice);
        while let Some(len) = self.held.front().map(|it| it.part.bytes.len())
            && self.held_bytes - len >= self.picture.bytes()
        {
            self.held_bytes -= len;
            ready.extend(self.held.pop_front());
        }
        ready
    }

    /// Returns the rest. One that is left with no bytes is kept, since a join goes by its manifest.
    pub fn break_off(&mut self) -> Vec<Slice> {
        let picture = std::mem::take(&mut self.picture);
        let cut = if picture.is_unfinished() { picture.bytes() } else { 0 };
        self.notes.extend((!picture.has_ended()).then_some(if cut > 0 { LEFT_OUT } else { KEPT }));
        let mut kept = std::mem::take(&mut self.held_bytes) - cut;
        for slice in &mut self.held {
            slice.part.bytes.truncate(kept);
            kept -= slice.part.bytes.len();
        }
        self.held.drain(..).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use swarmcast_media::{MediaTime, Part};
    use swarmcast_proto::{Epoch, Instant};

    use super::super::slice::Take;
    use super::*;

    #[test]
    fn half_a_picture_that_sound_follows_is_named() {
        let packet = |pid, stream_id| {
            let start =
                [0x47, 0x41, pid, 0x10, 0, 0, 1, stream_id, 0, 0, 0x80, 0x80, 5, 0x21, 0, 1, 0, 1];
            Vec::from_iter(start.into_iter().chain([7; 170]))
        };
        let (time, start, duration) = (MediaTime::from_ticks(0), Duration::ZERO, Duration::ZERO);
        let (came, bytes) = (Instant::ZERO, [packet(0, 0xe0), packet(1, 0xc0)].concat());
        let part =
            Part { rendition: 0, came, time, bytes, keyframe: true, frames: 0, start, duration };
        let (mut end, epoch) = (RunEnd::default(), Epoch::default());
        end.push(Slice::new(Take::Sent(epoch), part), false);
        assert_eq!(end.break_off()[0].part.bytes.len(), 2 * 188);
        assert!(end.notes.into_iter().eq([KEPT]));
    }
}
