//! Generations play in strictly increasing order.

use swarmcast_proto::GenerationId;

/// Follows one viewer's plays.
#[derive(Clone, Debug, Default)]
pub struct Order {
    latest: Option<(GenerationId, u32)>,
}

impl Order {
    /// Whether a play of `id`, the origin's `index`th generation, keeps the promise. Both must
    /// rise, since an origin with a wrong clock could number its epochs backwards.
    pub fn admits(&mut self, id: GenerationId, index: u32) -> bool {
        let rises = self.latest.is_none_or(|latest| id > latest.0 && index > latest.1);
        if rises {
            self.latest = Some((id, index));
        }
        rises
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_higher_number_for_video_that_was_issued_earlier_is_out_of_order() {
        let (mut order, first) = (Order::default(), GenerationId::default());
        assert!(order.admits(first, 5));
        assert!(!order.admits(first.next(), 4));
        assert!(order.admits(first.next(), 6));
    }
}
