//! A match's bill, as one part for each process that has served it. See journal 3200.
//!
//! Only that process adds to its part. So copies merge to the same sum in any order, whatever has
//! become of the disks and of the servers' roles.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::summary::Summary;

/// Its lowest bit is the *side*: 0 for the first server, and 1 for the standby.
pub type PartId = u64;

/// Once a side has this many parts, a new process goes on with one of those.
const MOST_PARTS: usize = 32;
/// Random ids are from this to twice it. Those below are dates, and JavaScript can hold them all.
const FIRST_RANDOM_ID: PartId = 1 << 52;

fn side_of(id: PartId) -> usize {
    (id % 2) as usize
}

/// The id of all that release 0.5 counted on one `side`, which had no parts.
fn dated_id(summary: &Summary, side: usize) -> PartId {
    summary.began.unwrap_or(0) % (FIRST_RANDOM_ID / 2) * 2 + side as PartId
}

/// Release 0.5 went on from the sum of the parts that 0.6 had made on its side. So its `old` part includes any
/// of those that was on air no later, unless it began later or has less, as on a new disk. See journal 3663.
fn has_taken_in(old: &Summary, part: &Summary) -> bool {
    part.has_begun()
        && part.first_ran.is_none()
        && old.began <= part.began
        && part.last_on_air <= old.last_on_air
        && old.latest(*part) == *old
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Parts {
    by_id: BTreeMap<PartId, Summary>,
    /// The parts that the operator has deleted.
    void: BTreeSet<PartId>,
}

/// Which parts a bill has, without their figures. See journal 3540.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    ids: BTreeSet<PartId>,
    void: BTreeSet<PartId>,
}

impl Parts {
    /// An id for a new process on this `side`.
    pub fn draw_id(&self, side: usize, random: u64) -> PartId {
        let ids = Vec::from_iter(self.by_id.keys().filter(|&&id| side_of(id) == side));
        match ids.len() {
            MOST_PARTS.. => *ids[random as usize % ids.len()],
            _ => FIRST_RANDOM_ID + random % (FIRST_RANDOM_ID / 2) * 2 + side as PartId,
        }
    }

    /// A process on an old disk can go on with a part that proves to be void. It then counts under this id.
    fn valid_id(&self, mut id: PartId) -> PartId {
        while self.void.contains(&id) {
            id = id.wrapping_add(2);
        }
        id
    }

    pub fn get(&self, id: PartId) -> Summary {
        self.by_id.get(&self.valid_id(id)).copied().unwrap_or_default()
    }

    pub fn set(&mut self, id: PartId, summary: Summary) {
        if summary != Summary::default() {
            self.by_id.insert(self.valid_id(id), summary);
        }
    }

    /// A copy with no other part than this.
    pub fn only(&self, id: PartId) -> Self {
        let mut copy = Self { void: self.void.clone(), ..Self::default() };
        copy.set(id, self.get(id));
        copy
    }

    pub fn total(&self) -> Summary {
        self.total_of(0).plus(self.total_of(1))
    }

    /// What a server on this `side` answers for. One with none is not of a pair.
    pub fn share_of(&self, side: Option<usize>) -> Summary {
        side.map_or_else(|| self.total(), |side| self.total_of(side))
    }

    fn total_of(&self, side: usize) -> Summary {
        let parts = self.by_id.iter().filter(|&(&id, _)| side_of(id) == side);
        let old = parts.clone().take_while(|&(&id, _)| id < FIRST_RANDOM_ID);
        let is_counted = |&(&id, part): &(&PartId, &Summary)| {
            id < FIRST_RANDOM_ID || !old.clone().any(|(_, old)| has_taken_in(old, part))
        };
        parts.filter(is_counted).fold(Summary::default(), |total, (_, &it)| total.plus(it))
    }

    /// What was sent in replays of release 0.6, which have no dates, if a part of release 0.5 may include that.
    pub fn bytes_in_doubt(&self) -> u64 {
        let is_in_doubt = |&(&id, part): &(&PartId, &Summary)| {
            let may_include = |(&old_id, old): (&PartId, &Summary)| {
                side_of(old_id) == side_of(id) && old.latest(*part) == *old
            };
            !part.has_begun()
                && part.first_ran.is_none()
                && self.by_id.range(..FIRST_RANDOM_ID).any(may_include)
        };
        let parts = self.by_id.range(FIRST_RANDOM_ID..).filter(is_in_doubt);
        parts.map(|(_, it)| it.sent_bytes + it.edge_bytes).sum()
    }

    /// It names the writer's `own` part even while that is empty, and those of an `earlier` receipt.
    pub fn receipt(&self, own: PartId, earlier: &Receipt) -> Receipt {
        let ids =
            self.by_id.keys().chain(&earlier.ids).copied().chain([self.valid_id(own)]).collect();
        Receipt { ids, void: self.void.clone() }
    }

    /// Voids this `side`'s parts of a `deleted` bill, here and in every copy that is merged with this one.
    pub fn clear(&mut self, side: usize, deleted: &Receipt) {
        self.make_void(deleted.ids.iter().filter(|&&id| side_of(id) == side).chain(&deleted.void));
    }

    fn make_void<'a>(&mut self, ids: impl IntoIterator<Item = &'a PartId>) {
        self.void.extend(ids);
        self.by_id.retain(|id, _| !self.void.contains(id));
    }

    /// `choose` makes one of two copies of a part.
    pub fn merge(&mut self, other: &Self, choose: fn(Summary, Summary) -> Summary) {
        self.make_void(&other.void);
        for (&id, &theirs) in &other.by_id {
            if !self.void.contains(&id) {
                self.set(id, choose(self.get(id), theirs));
            }
        }
    }

    /// The parts of an `older` copy that have been deleted since, and whether those are all that it has.
    pub fn deleted_from(&self, older: &Self) -> (Self, bool) {
        let mut by_id = older.by_id.clone();
        by_id.retain(|id, _| self.void.contains(id));
        let is_all = by_id.len() == older.by_id.len();
        (Self { by_id, ..Self::default() }, is_all)
    }

    /// The part, if any, that is a copy of this `summary` of release 0.5. It looks on this `side` first.
    pub fn find_old(&self, summary: &Summary, side: usize) -> Option<PartId> {
        let ids = [side, 1 - side].map(|side| dated_id(summary, side));
        ids.into_iter().find(|id| self.by_id.contains_key(id))
    }

    /// Takes in a `summary` of release 0.5, which is known to be of this `side`.
    pub fn add_old(&mut self, summary: Summary, side: usize) {
        let id = dated_id(&summary, side);
        if !self.void.contains(&id) {
            self.set(id, self.get(id).latest(summary));
        }
    }

    /// The same from a folder, whose server may have had the other side.
    pub fn adopt_old(&mut self, summary: Summary, side: usize) {
        self.add_old(summary, self.find_old(&summary, side).map_or(side, side_of));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_restarts_adds_up_in_a_bounded_list() {
        let (mut parts, mut step) = (Parts::default(), Summary::default());
        step.sent_bytes = 1;
        for random in 0..1_000 {
            let id = parts.draw_id(random as usize % 2, random);
            parts.set(id, parts.get(id).plus(step));
        }
        assert_eq!([0, 1].map(|side| parts.total_of(side).sent_bytes), [500, 500]);
        assert_eq!(parts.by_id.len(), 2 * MOST_PARTS);
    }

    #[test]
    fn what_is_counted_into_a_void_part_is_kept() {
        let (mut parts, mut counted) = (Parts::default(), Summary::default());
        counted.sent_bytes = 5;
        let id = parts.draw_id(0, 7);
        parts.clear(0, &parts.receipt(id, &Receipt::default()));
        let mut other = parts.clone();
        parts.set(id, counted);
        other.merge(&parts.only(id), Summary::newer);
        assert_eq!(other.total_of(0).sent_bytes, 5);
    }

    #[test]
    fn a_promoted_standbys_bill_of_release_0_5_counts_once() {
        let [mut first, mut second] = [Summary::default(); 2];
        (first.began, first.sent_bytes, second.began, second.sent_bytes) = (Some(1), 5, Some(2), 7);
        let mut parts = Parts::default();
        parts.add_old(first, 0);
        parts.add_old(second, 1);
        parts.adopt_old(second, 0);
        assert_eq!(parts.total().sent_bytes, 12);
    }

    fn on_air(from: u64, to: u64, bytes: u64) -> Summary {
        let mut summary = Summary::default();
        (summary.began, summary.last_on_air, summary.sent_bytes) = (Some(from), Some(to), bytes);
        summary
    }

    #[test]
    fn a_part_that_release_0_5_has_gone_on_from_counts_once() {
        let mut parts = Parts::default();
        parts.add_old(on_air(1, 10, 100), 0);
        parts.set(parts.draw_id(0, 1), on_air(10, 20, 10));
        parts.set(parts.draw_id(1, 2), on_air(20, 30, 2));
        assert_eq!(parts.total().sent_bytes, 112);
        parts.add_old(parts.total_of(0).plus(on_air(30, 40, 1)), 0);
        parts.set(parts.draw_id(0, 3), on_air(40, 50, 4));
        assert_eq!(parts.total().sent_bytes, 117);
    }

    #[test]
    fn a_bill_that_release_0_5_has_only_copied_counts_once() {
        let mut parts = Parts::default();
        parts.set(parts.draw_id(0, 1), on_air(10, 20, 10));
        parts.set(parts.draw_id(0, 2), on_air(20, 30, 2));
        parts.add_old(parts.total_of(0), 0);
        assert_eq!(parts.total().sent_bytes, 12);
    }

    /// Release 0.5 may or may not have gone on from such a part, and nothing stored tells which. See `docs/limits.md`.
    #[test]
    fn an_undated_replay_of_release_0_6_is_added_to_a_bill_of_release_0_5() {
        let (mut parts, mut replayed) = (Parts::default(), Summary::default());
        replayed.sent_bytes = 5;
        parts.add_old(on_air(30, 40, 6), 0);
        parts.set(parts.draw_id(0, 1), replayed);
        assert_eq!(parts.total().sent_bytes, 11);
        assert_eq!(parts.bytes_in_doubt(), 5);
    }
}
