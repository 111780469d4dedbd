//! Lets a decoder begin at any keyframe of MPEG-TS whose parameter sets came only at its start.

use swarmcast_media::{Container, HeaderKeeper, Part};

/// Follows all the parts of one source, those that are left out too.
#[derive(Default)]
pub struct ParameterSets(HeaderKeeper);

impl ParameterSets {
    /// Changes only a keyframe of MPEG-TS that lacks them.
    pub fn add_to(&mut self, part: &mut Part) {
        if part.container() == Container::Ts {
            self.0.push(&part.bytes);
            if part.keyframe {
                self.0.complete(&mut part.bytes);
            }
        }
    }
}
