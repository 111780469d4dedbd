//! Holding back a flood of SYNs or stray segments, whose sources the kernel does not tell us.
//!
//! Source prefixes are hashed into 32 groups. When the kernel's replies overdraw the budget, every
//! group is a suspect, and only a sample of suspects' segments gets through. Each tick samples a
//! random half of the suspects, and if the replies stop, that half is cleared (group testing). So a
//! flood from a few prefixes soon affects only their groups. One from forged sources affects all.

use std::hash::{BuildHasher, RandomState};

/// A set of groups, one in each bit.
type Groups = u32;

/// Suspects are sampled so that a flood draws about this many replies in a tick. Far fewer could
/// not be told from none.
const SAMPLED_REPLIES: f64 = 16.0;
/// Replies that are this many times more or fewer than expected have begun or stopped.
const STEP_FACTOR: f64 = 4.0;
/// While there are gauges, they take one in this many segments from groups that are not suspects.
pub(super) const CLEAR_SAMPLE: u32 = 32;

/// What the socket filter is to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Sampling {
    /// Segments from these groups are dropped, but for `pass_share` of those from the `sampled`.
    pub suspects: Groups,
    pub sampled: Groups,
    pub pass_share: f64,
}

impl Sampling {
    pub fn drops_everything(&self) -> bool {
        self.suspects == Groups::MAX && self.sampled == 0
    }
}

pub(super) struct FloodControl {
    pub sampling: Sampling,
    /// The replies that the flood would draw in a tick, with no filter.
    flood: f64,
    /// Handshakes that cleared groups have finished since handshakes went over their share.
    leaked: usize,
    random: RandomState,
    ticks: u64,
}

impl FloodControl {
    pub fn new() -> Self {
        let sampling = Sampling { suspects: 0, sampled: 0, pass_share: 1.0 };
        Self { sampling, flood: 0.0, leaked: 0, random: RandomState::new(), ticks: 0 }
    }

    /// Corrects an estimate that other programs' replies may have inflated, by how many segments our
    /// own filters `dropped` in the last tick.
    pub fn recalibrate(&mut self, dropped: usize) {
        self.flood = self.flood.min(dropped as f64 + SAMPLED_REPLIES);
    }

    /// Takes in a tick's finished handshakes. A flood of those can be too slow for one tick to show
    /// that it was cleared by mistake. Unlike other replies they are surely ours, so they add up.
    pub fn note_handshakes(&mut self, count: usize, are_overdrawn: bool) {
        self.leaked = if are_overdrawn { self.leaked + count } else { 0 };
    }

    /// Takes in how many `replies` the kernel sent under the last sampling, and sets the next.
    pub fn tick(&mut self, replies: usize, is_overdrawn: bool) {
        let Sampling { suspects, sampled, pass_share } = &mut self.sampling;
        let (replies, expected) = (replies as f64, self.flood * *pass_share);
        let only_cleared_passed = *sampled == 0 && ![0, Groups::MAX].contains(suspects);
        if !only_cleared_passed {
            self.leaked = 0;
        }
        if is_overdrawn && only_cleared_passed && replies.max(self.leaked as f64) > SAMPLED_REPLIES
        {
            // Part of the flood was cleared by mistake, and its replies have inflated the estimate.
            (*suspects, self.flood) = (Groups::MAX, replies);
        } else if is_overdrawn
            && replies > if *suspects == 0 { 0.0 } else { expected * STEP_FACTOR }
        {
            (*suspects, self.flood) = (Groups::MAX, self.flood.max(replies));
        } else if *sampled != 0 {
            if replies * STEP_FACTOR > expected {
                self.flood += (replies / *pass_share - self.flood) / 4.0;
            } else if *sampled == *suspects && *pass_share < 1.0 {
                self.flood /= 2.0;
            } else {
                *suspects &= !*sampled;
            }
        }
        *pass_share = (SAMPLED_REPLIES / self.flood).min(1.0);
        self.ticks += 1;
        *sampled = match *suspects & self.random.hash_one(self.ticks) as Groups {
            _ if is_overdrawn => 0,
            0 => *suspects,
            half => half,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD_PER_TICK: f64 = 300.0;
    const BUDGET_PER_TICK: f64 = 25.0;

    /// Floods from some groups for five seconds. Returns the replies in the last four.
    fn flood(control: &mut FloodControl, sources: Groups) -> f64 {
        let (mut debt, mut total) = (0.0, 0.0);
        for tick in 0..500 {
            let Sampling { suspects, sampled, pass_share, .. } = control.sampling;
            let count = |groups: Groups| f64::from((groups & sources).count_ones());
            let passed = (count(!suspects) + count(sampled) * pass_share) / count(!0).max(1.0);
            let replies = (FLOOD_PER_TICK * passed).round();
            debt = (debt + replies - BUDGET_PER_TICK).max(0.0);
            control.tick(replies as usize, debt > 4.0 * BUDGET_PER_TICK);
            total += if tick >= 100 { replies } else { 0.0 };
        }
        total
    }

    #[test]
    fn a_flood_from_few_prefixes_is_held_to_the_budget_and_soon_affects_only_their_groups() {
        let (mut control, sources) = (FloodControl::new(), 1 << 7 | 1 << 20);
        assert!(flood(&mut control, sources) < 420.0 * BUDGET_PER_TICK);
        assert_eq!(control.sampling.suspects, sources);
    }

    #[test]
    fn a_flood_from_everywhere_is_held_to_the_budget_and_forgotten_once_it_ends() {
        let mut control = FloodControl::new();
        assert!(flood(&mut control, Groups::MAX) < 420.0 * BUDGET_PER_TICK);
        flood(&mut control, 0);
        assert_eq!(control.sampling.suspects, 0);
    }

    #[test]
    fn a_trickle_from_cleared_groups_restarts_the_search_only_if_it_is_of_excess_handshakes() {
        for are_handshakes in [false, true] {
            let mut control = FloodControl::new();
            (control.sampling.suspects, control.flood) = (1, FLOOD_PER_TICK);
            for _ in 0..100 {
                control.note_handshakes(2, are_handshakes);
                control.tick(2, true);
            }
            assert_eq!(control.sampling.suspects == Groups::MAX, are_handshakes);
        }
    }

    #[test]
    fn a_part_of_a_flood_that_is_cleared_by_mistake_is_held_back_again() {
        let mut control = FloodControl::new();
        flood(&mut control, Groups::MAX);
        control.sampling.suspects = Groups::MAX << 4;
        assert!(flood(&mut control, Groups::MAX) < 420.0 * BUDGET_PER_TICK);
        // With eight groups, a sample that has only one of them is common.
        assert!(flood(&mut FloodControl::new(), 0xff) < 420.0 * BUDGET_PER_TICK);
    }
}
