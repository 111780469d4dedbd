//! Dividing a rate among demands: by strict priority, and then by weighted max-min fairness.
//!
//! Nothing is reserved. What a demand does not ask for goes to the others of its priority, and then
//! to the next priority, so a share binds only while others want the same bytes. The origin's cap, a
//! relay's cap and the edge's budget are all divided here. See `journal/216-one-ledger.md`.

use crate::Rate;

/// One claim on a rate. `P` orders the claims, and the least is served first.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand<P> {
    pub priority: P,
    pub wanted: Rate,
    /// When a priority cannot be served in full, its demands get shares in proportion to this.
    pub weight: f64,
}

impl<P> Demand<P> {
    /// A demand of weight 1.
    pub fn new(priority: P, wanted: Rate) -> Self {
        Self { priority, wanted, weight: 1.0 }
    }

    pub fn weighing(self, weight: f64) -> Self {
        Self { weight, ..self }
    }
}

/// What each of `demands` gets of `capacity`. None gets more than it wants, and nothing is left over
/// while any gets less.
pub(crate) fn divide<P: Copy + Ord>(capacity: Rate, demands: &[Demand<P>]) -> Vec<Rate> {
    // Progressive filling: within a priority, those who want least for their weight are met first.
    let thirst = |demand: &Demand<P>| demand.wanted.as_bytes_per_sec() as f64 / demand.weight;
    let order = crate::sorting::order(demands.len(), &|a, b| {
        let (a, b) = (&demands[a], &demands[b]);
        a.priority.cmp(&b.priority).then(thirst(a).total_cmp(&thirst(b)))
    });

    let (mut left, mut granted) = (capacity, vec![Rate::ZERO; demands.len()]);
    for class in order.chunk_by(|&a, &b| demands[a].priority == demands[b].priority) {
        let mut weight: f64 = class.iter().map(|&index| demands[index].weight).sum();
        for (place, &index) in class.iter().enumerate() {
            let demand = &demands[index];
            let is_last = place + 1 == class.len();
            let share = if is_last { left } else { left.scaled(demand.weight / weight).min(left) };
            granted[index] = demand.wanted.min(share);
            left = left.less(granted[index]);
            weight -= demand.weight;
        }
    }
    granted
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn divided(capacity: u64, demands: &[(u8, u64, f64)]) -> Vec<u64> {
        let demand =
            |&(priority, kbps, weight)| Demand { priority, wanted: Rate::kbps(kbps), weight };
        let demands: Vec<_> = demands.iter().map(demand).collect();
        divide(Rate::kbps(capacity), &demands).into_iter().map(Rate::as_kbps).collect()
    }

    #[test]
    fn a_later_priority_gets_only_what_the_earlier_ones_leave() {
        assert_eq!(divided(100, &[(1, 500, 9.0), (0, 70, 1.0), (2, 5, 1.0)]), [30, 70, 0]);
    }

    #[test]
    fn a_share_that_is_not_wanted_goes_to_the_others_by_weight() {
        assert_eq!(divided(100, &[(0, 500, 1.0), (0, 20, 4.0), (0, 500, 3.0)]), [20, 20, 60]);
    }

    proptest! {
        #[test]
        fn all_is_given_out_that_is_wanted_and_no_more(
            capacity in 0..10_000_u64,
            demands in prop::collection::vec((0..3_u8, 0..3_000_u64, 0.01..100.0), 0..12),
        ) {
            let demands: Vec<_> = (demands.into_iter())
                .map(|(priority, kbps, weight)| Demand { priority, wanted: Rate::kbps(kbps), weight })
                .collect();
            let granted = divide(Rate::kbps(capacity), &demands);
            let wanted: Rate = demands.iter().map(|demand| demand.wanted).sum();
            prop_assert!(granted.iter().zip(&demands).all(|(&rate, demand)| rate <= demand.wanted));
            prop_assert_eq!(granted.into_iter().sum::<Rate>(), wanted.min(Rate::kbps(capacity)));
        }
    }
}
