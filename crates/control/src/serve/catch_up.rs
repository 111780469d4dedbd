//! Chooses the matches that are copied while they are not on air. Otherwise a server that returns would lack
//! those that ran while it was away. See journal 4551.

use std::collections::BTreeMap;

use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::CopyStatus;

use super::catalogue::StreamId;

/// They go one at a time, but those that a viewer has asked for need not wait, up to this many.
const MOST_AT_ONCE: usize = 4;
/// A match whose copy does not move for this long makes way for the next.
const PATIENCE: TimeDelta = TimeDelta::secs(10);
const RETRY_INTERVAL: TimeDelta = TimeDelta::secs(60);

/// A match that has had video, and whose folder is not known to be level with the other server's.
pub struct Unlevel<'a> {
    pub id: &'a StreamId,
    pub copy: CopyStatus,
    /// A viewer wants its old video.
    pub is_asked: bool,
}

#[derive(Default)]
pub struct CatchUps {
    /// Those whose turn it is, each with when its copy last moved.
    chosen: BTreeMap<StreamId, Instant>,
    /// When each that has had its turn in vain may have another.
    resting: BTreeMap<StreamId, Instant>,
}

impl CatchUps {
    pub fn is_chosen(&self, id: &StreamId) -> bool {
        self.chosen.contains_key(id)
    }

    pub fn chosen(&self) -> impl Iterator<Item = &StreamId> {
        self.chosen.keys()
    }

    pub fn is_resting(&self, id: &StreamId) -> bool {
        self.resting.contains_key(id)
    }

    /// Call it a few times a second, with none while the other server is not heard.
    pub fn update(&mut self, now: Instant, matches: &[Unlevel]) {
        let find = |id: &StreamId| matches.iter().find(|it| it.id == id);
        self.resting.retain(|id, until| now < *until && find(id).is_some());
        self.chosen.retain(|id, moved| {
            let Some(unlevel) = find(id) else { return false };
            *moved = if unlevel.copy.is_levelling { now } else { *moved };
            self.resting
                .extend((now - *moved > PATIENCE).then(|| (id.clone(), now + RETRY_INTERVAL)));
            now - *moved <= PATIENCE
        });
        let (asked, others): (Vec<_>, Vec<_>) = matches.iter().partition(|it| it.is_asked);
        for Unlevel { id, is_asked, .. } in asked.into_iter().chain(others) {
            if self.chosen.len() < if *is_asked { MOST_AT_ONCE } else { 1 } && !self.is_resting(id)
            {
                self.chosen.entry((*id).clone()).or_insert(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_take_turns_and_one_that_is_asked_for_or_stands_still_holds_up_no_other() {
        let ids = ["a", "b", "c"].map(|name| StreamId { name: name.into(), number: 1 });
        let mut catch_ups = CatchUps::default();
        let mut chosen_at = |second, asked: &str, moving: &str| {
            let matches = ids.each_ref().map(|id| {
                let copy = CopyStatus { is_levelling: id.name == moving, ..CopyStatus::default() };
                Unlevel { id, copy, is_asked: id.name == asked }
            });
            catch_ups.update(Instant::ZERO + TimeDelta::secs(second), &matches);
            String::from_iter(
                ids.iter().filter(|it| catch_ups.is_chosen(it)).map(|it| &it.name[..]),
            )
        };
        assert_eq!([chosen_at(0, "", ""), chosen_at(20, "", "a")], ["a", "a"]);
        assert_eq!([chosen_at(21, "c", "a"), chosen_at(40, "", "")], ["ac", "b"]);
    }
}
