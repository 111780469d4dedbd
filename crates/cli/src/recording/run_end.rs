//! Takes half a picture off the end of a logged run. A generation of MPEG-TS may end anywhere, and the
//! next was never logged if the origin died or gave way. See journal 3666.

use std::collections::VecDeque;

use swarmcast_media::Container;
use swarmcast_media::ts::LastPicture;
use swarmcast_proto::GenerationId;

use super::slice::Slice;

/// Sound may go on for any time under a still picture, and is not held back for it beyond this.
const MAX_HELD_BYTES: usize = 8 << 20;

/// Holds back the generations that have some of the latest picture.
#[derive(Default)]
pub struct RunEnd {
    held: VecDeque<Slice>,
    held_bytes: usize,
    picture: LastPicture,
    is_ts: bool,
    next: Option<GenerationId>,
    /// Half a picture has been left out.
    pub has_cut: bool,
}

impl RunEnd {
    /// Takes the generation with this `id`, and returns those that are ready.
    pub fn push(&mut self, id: GenerationId, slice: Slice) -> Vec<Slice> {
        let mut ready = if self.next == Some(id) { Vec::new() } else { self.break_off() };
        self.next = Some(id.next());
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
        self.has_cut |= cut > 0;
        let mut kept = std::mem::take(&mut self.held_bytes) - cut;
        for slice in &mut self.held {
            slice.part.bytes.truncate(kept);
            kept -= slice.part.bytes.len();
        }
        self.held.drain(..).collect()
    }
}
