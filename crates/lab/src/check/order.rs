//! Generations play in strictly increasing order.

use std::ops::Range;

use swarmcast_proto::GenerationId;

use crate::metrics::is_same_stream;

/// Follows one viewer's plays.
#[derive(Clone, Debug, Default)]
pub struct Order {
    /// The latest one's number, its index, and the first frame that did not end in it or before.
    latest: Option<(GenerationId, u32, u32)>,
}

impl Order {
    /// Whether a play of `id`, the origin's `index`th generation, keeps the promise. Both must
    /// rise, since an origin with a wrong clock could number its epochs backwards. Renditions and
    /// branches are indexed apart, so across a change of either it is the `frames` that must.
    pub fn admits(&mut self, id: GenerationId, index: u32, frames: Range<u32>) -> bool {
        let rises = self.latest.is_none_or(|(latest, latest_index, next_frame)| {
            if id.epoch.rendition == latest.epoch.rendition && is_same_stream(index, latest_index) {
                id > latest && index > latest_index
            } else {
                id.epoch.run() >= latest.epoch.run()
                    && (id.epoch != latest.epoch || id > latest)
                    && frames.start >= next_frame
            }
        });
        if rises {
            self.latest = Some((id, index, frames.end));
        }
        rises
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Epoch;

    use super::*;

    #[test]
    fn a_higher_number_for_video_that_was_issued_earlier_is_out_of_order() {
        let (mut order, first) = (Order::default(), GenerationId::default());
        assert!(order.admits(first, 5, 20..24));
        assert!(!order.admits(first.next(), 4, 16..20));
        assert!(order.admits(first.next(), 6, 24..28));
    }

    #[test]
    fn a_frame_may_not_be_played_again_in_another_rendition() {
        let (mut order, first) = (Order::default(), GenerationId::default());
        let other = GenerationId { epoch: Epoch { rendition: 1, ..first.epoch }, seq: 9 };
        assert!(order.admits(first, 5, 20..24));
        assert!(!order.admits(other, 99, 23..28));
        assert!(order.admits(other, 99, 24..28));
    }
}
