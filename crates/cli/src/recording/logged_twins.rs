//! Finds groups that one folder has only in its log, and the other as saved input. See journal 3108.

use std::collections::{BTreeMap, BTreeSet};

use swarmcast_proto::TimeDelta;

use super::index::Group;
use super::twins::MAX_LAG;

/// The log and the saved input measure one group's length this differently.
const SAME_LENGTH: TimeDelta = TimeDelta::millis(100);

/// Removes each logged run of which the other folder has saved everything. A part of one could be placed
/// only by the clocks, so any other is kept whole. Only their dates tell a rehearsal of the same film from the match.
pub fn keep_once(folders: &mut [Vec<Group>]) {
    let mut by_picture = BTreeMap::<_, Vec<&Group>>::new();
    for group in folders.iter().flatten() {
        let picture = group.picture.filter(|_| group.is_saved()).or(group.logged_picture);
        picture.into_iter().for_each(|it| by_picture.entry(it).or_default().push(group));
    }
    let mut pairs = Vec::new();
    for logged in folders.iter().flatten() {
        let alike = logged.logged_picture.into_iter().flat_map(|it| &by_picture[&it]);
        let apart = |it: &Group| (it.start - logged.start).max(logged.start - it.start);
        let near = Vec::from_iter(alike.copied().filter(|it| apart(it) <= MAX_LAG));
        // A still picture is told by its sound.
        let is_copy = |it: &&&Group| {
            it.is_saved()
                && it.folder != logged.folder
                && (near.len() == 2 || it.sound == logged.sound)
        };
        pairs.extend(near.iter().filter(is_copy).map(|&copy| (apart(copy), [logged, copy])));
    }
    pairs.sort_by_key(|&(apart, _)| apart);
    let mut paired = BTreeSet::new();
    for (_, [logged, copy]) in pairs {
        let names = [logged, copy].map(|it| (it.folder, it.id));
        if has_all_of(copy, logged) && names.iter().all(|it| !paired.contains(it)) {
            paired.extend(names);
        }
    }
    for groups in folders {
        let alone = groups.iter().filter(|it| !paired.contains(&(it.folder, it.id)));
        let needed = BTreeSet::from_iter(alone.map(|it| it.id.take));
        groups.retain(|it| it.is_saved() || needed.contains(&it.id.take));
    }
}

fn has_all_of(saved: &Group, logged: &Group) -> bool {
    let is_as_long = !logged.is_closed
        && saved.length + SAME_LENGTH >= logged.length
        && saved.picture_bytes >= logged.picture_bytes;
    !saved.is_damaged && (saved.is_closed || is_as_long)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use swarmcast_proto::{Epoch, Instant};

    use super::super::index::GroupId;
    use super::super::join::join;
    use super::super::slice::Take;
    use super::*;

    /// Groups of 2 s, of which the last breaks off.
    fn groups(folder: usize, take: Take, numbers: Range<u32>, start_s: i64) -> Vec<Group> {
        Vec::from_iter(numbers.clone().map(|nth| {
            let came = Instant::ZERO + TimeDelta::secs(start_s + 2 * i64::from(nth));
            let mut group = Group::new(folder, GroupId { take, came, nth });
            let name = if folder == 0 { &mut group.logged_picture } else { &mut group.picture };
            *name = Some([nth as u8; 16]);
            let is_closed = nth + 1 < numbers.end;
            let length = TimeDelta::secs(1 + i64::from(is_closed));
            Group { is_closed, length, end: came + length, place: nth as usize, ..group }
        }))
    }

    fn joined(logged: Range<u32>, logged_s: i64) -> Vec<u32> {
        let saved = [(0, 0..10), (1, 15..30)].map(|(session, numbers)| {
            groups(1, Take::Saved { session, gaps: 0, is_carried: false }, numbers, 1_000)
        });
        let mut folders =
            [groups(0, Take::Sent(Epoch::default()), logged, logged_s), saved.concat()];
        keep_once(&mut folders);
        let [first, second] = folders;
        join(first, second).iter().map(|it| it.id.nth).collect()
    }

    #[test]
    #[should_panic = "known issue"]
    fn a_ladders_logged_run_is_not_repeated_beside_its_saved_input() {
        let mut logged = groups(0, Take::Sent(Epoch::default()), 5..10, 1_000);
        logged.iter_mut().flat_map(|it| &mut it.logged_picture).for_each(|it| it[0] = 255);
        let saved = Take::Saved { session: 0, gaps: 0, is_carried: false };
        let mut folders = [logged, groups(1, saved, 0..30, 1_000)];
        keep_once(&mut folders);
        let [first, second] = folders;
        let joined = join(first, second);
        assert_eq!(joined.iter().filter(|it| it.is_saved()).count(), 30);
        assert_eq!(joined.len(), 30, "known issue: they have no keyframe in common");
    }

    #[test]
    fn a_logged_run_is_left_out_only_if_the_other_origin_saved_all_of_it() {
        for (logged, late_s) in [(2..10, 0), (17..25, 4), (20..30, -8)] {
            assert_eq!(joined(logged, 1_000 + late_s), Vec::from_iter((0..10).chain(15..30)));
        }
        assert_eq!(joined(0..5, 900), Vec::from_iter((0..5).chain(0..10).chain(15..30)));
    }

    #[test]
    #[should_panic = "known issue"]
    fn a_logged_run_adds_only_what_the_other_origin_did_not_save() {
        let joins = [(0..30, 0), (5..20, 2), (5..20, 4), (9..16, -2)].map(|(logged, late_s)| {
            let joined = joined(logged.clone(), 1_000 + late_s);
            assert!((0..30).all(|it| joined.contains(&it)), "{logged:?}: {joined:?}");
            // The other origin saved 25 groups.
            assert!(joined.len() <= 25 + logged.len(), "{logged:?}: {joined:?}");
            joined
        });
        let is_once = |it: &Vec<u32>| it.iter().copied().eq(0..30);
        assert!(joins.iter().all(is_once), "known issue: the run is kept whole: {joins:?}");
    }
}
