//! Gives MPEG-TS its parameter sets wherever an export enters it, since some encoders send them only once.

use swarmcast_media::{Container, HeaderKeeper};

use super::slice::{Slice, Take};

/// Follows all of one folder's slices, exported or not.
#[derive(Default)]
pub struct Primer {
    keeper: HeaderKeeper,
    /// The last slice's take, and whether that slice was exported.
    last: Option<(Take, bool)>,
}

impl Primer {
    pub fn push(&mut self, slice: &mut Slice, is_exported: bool) {
        let Slice { take, part, .. } = slice;
        let last = self.last.replace((*take, is_exported));
        if last.is_some_and(|(last, _)| !last.is_of_same_source(*take)) {
            self.keeper = HeaderKeeper::default();
        }
        if part.container() == Container::Ts {
            if part.keyframe && is_exported && last != self.last {
                self.keeper.complete(&mut part.bytes);
            }
            self.keeper.push(&part.bytes);
        }
    }
}
