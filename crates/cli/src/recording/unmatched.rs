//! Finds what a join of two encoders has left out on the word of the clocks alone. See journal 3660.

use std::collections::BTreeSet;

use anyhow::Result;
use swarmcast_proto::TimeDelta;

use super::encoder_lag::{REACH, lag_at_end};
use super::far_lag::near_lag;
use super::index::Group;

/// Two origins' arrivals of one moment differ by up to this, beyond their lag.
const JITTER: TimeDelta = TimeDelta::millis(500);

/// A stretch of one folder, and one of the other's.
pub type Pair<'a> = [&'a [Group]; 2];

/// Each folder's saved groups that the `plan` lacks, and that nothing shows it to have a copy of.
/// `decode` tells how much later the second of each pair is dated than the same moments in the first.
pub fn unmatched(
    lists: &[Vec<Group>],
    plan: &[Group],
    decode: impl FnOnce(&[Pair]) -> Result<Vec<Option<TimeDelta>>>,
) -> Result<Vec<Group>> {
    // Shared keyframes have set the clocks.
    if plan.iter().any(|it| it.twin.is_some()) {
        return Ok(Vec::new());
    }
    let kept = BTreeSet::from_iter(plan.iter().map(|it| (it.folder, it.id)));
    let is_kept = |it: &Group| kept.contains(&(it.folder, it.id));
    let mut left =
        Vec::from_iter(lists.iter().flatten().filter(|it| it.is_saved() && !is_kept(it)));
    let remove_copies = |left: &mut Vec<&Group>, [ours, theirs]: Pair, lag: TimeDelta| {
        for run in ours.split(|it| !is_kept(it)).filter(|it| !it.is_empty()) {
            let (start, end) = (run[0].start + lag - JITTER, run[run.len() - 1].end + lag + JITTER);
            left.retain(|it| !(is_in(it, theirs) && start <= it.start && it.end <= end));
        }
    };
    let is_near = |left: &[&Group], [ours, theirs]: Pair| {
        let (start, end) = (ours[0].start - REACH, ours[ours.len() - 1].end + REACH);
        left.iter().any(|it| start < it.end && it.start < end && is_in(it, theirs))
    };
    let stretches = lists.iter().flat_map(|it| it.split_inclusive(|it| !it.is_closed));
    let stretches = Vec::from_iter(stretches.filter(|it| it[0].is_saved()));
    let mut undecided = Vec::new();
    for &ours in stretches.iter().filter(|it| it.iter().any(is_kept)) {
        for &theirs in stretches.iter().filter(|it| it[0].folder != ours[0].folder) {
            if is_near(&left, [ours, theirs]) {
                match known_lag(ours, theirs) {
                    Some(lag) => remove_copies(&mut left, [ours, theirs], lag),
                    None => undecided.push([ours, theirs]),
                }
            }
        }
    }
    undecided.retain(|&it| is_near(&left, it));
    for (&pair, lag) in undecided.iter().zip(decode(&undecided)?) {
        lag.into_iter().for_each(|lag| remove_copies(&mut left, pair, lag));
    }
    Ok(left.into_iter().cloned().collect())
}

fn is_in(group: &Group, stretch: &[Group]) -> bool {
    stretch.as_ptr_range().contains(&std::ptr::from_ref(group))
}

fn known_lag(ours: &[Group], theirs: &[Group]) -> Option<TimeDelta> {
    (lag_at_end(ours, theirs))
        .or_else(|| lag_at_end(theirs, ours).map(|it| TimeDelta::ZERO - it))
        .or_else(|| near_lag(ours, theirs))
}
