//! Makes one match of what two origins recorded. See journal 1012.
//!
//! Where both have the same keyframe, the better copy of its group is taken. What only one has goes
//! between those. Two encoders have no keyframe in common, so there the origins' clocks decide.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use swarmcast_proto::TimeDelta;

use super::index::Group;
use super::overlap::{Overlap, next_twins};
use super::slice::Take;

/// A picture that is shown again and again, such as an advert's, reaches both origins within this.
const MAX_LAG: TimeDelta = TimeDelta::secs(10);
/// A keyframe that comes again within this many is of a still scene. Encoders alternate between two.
const STILL_GROUPS: usize = 2;
/// A copy that is longer than the other by this much has lost a keyframe, and runs into the next group.
const OVERRUN: TimeDelta = TimeDelta::millis(400);
/// Two arrivals that are this close are not told apart.
const JITTER: TimeDelta = TimeDelta::millis(100);

/// The groups to export, in order, with their times on the first origin's clock.
pub fn join(mut first: Vec<Group>, mut second: Vec<Group>) -> Vec<Group> {
    if first.iter().chain(&second).all(|it| matches!(it.id.take, Take::Sent(_))) {
        // One origin broadcast at a time, and each takeover began a higher epoch.
        let mut runs = [first, second].concat();
        runs.sort_by_key(|it| it.id);
        runs.dedup_by_key(|it| it.id);
        return runs;
    }
    let twins = surest_likeness(&first, &second).map_or(Vec::new(), |surest| {
        move_back(&mut second, surest.lag);
        twins(&first, &second, surest.overlap(&first, &second).has_same_sound())
    });
    order_sent_runs([&mut first, &mut second]);
    let (mut joined, mut done) = (Vec::new(), (0, 0));
    for (ours, theirs) in twins {
        join_by_clock([&first[done.0..ours], &second[done.1..theirs]], &mut joined);
        let mut copies = [&first[ours], &second[theirs]];
        // On a tie, the folder that is being read stays.
        copies.sort_by_key(|it| it.folder != joined.last().map_or(0, |last| last.folder));
        if compare(copies[1], copies[0]).is_gt() {
            copies.reverse();
        }
        let [best, other] = copies;
        let lead = other.due.zip(best.due).map_or(0, |(other, best)| other.ticks() - best.ticks());
        joined.push(Group { twin: Some((other.id.take, lead)), ..best.clone() });
        done = (ours + 1, theirs + 1);
    }
    join_by_clock([&first[done.0..], &second[done.1..]], &mut joined);
    joined
}

fn move_back(groups: &mut [Group], span: TimeDelta) {
    for group in groups {
        (group.start, group.end) = (group.start - span, group.end - span);
    }
}

/// A log has no dates but its epochs', which a takeover makes too late by any amount. Each run is
/// moved back to end before what is known to follow it, or else one would pass for a copy of the other.
fn order_sent_runs(mut folders: [&mut [Group]; 2]) {
    let mut runs = Vec::new();
    for (side, groups) in folders.iter().enumerate() {
        let mut start = 0;
        for take in groups.chunk_by(|one, next| one.id.take == next.id.take) {
            if let Take::Sent(epoch) = take[0].id.take {
                runs.push((epoch, side, start..start + take.len()));
            }
            start += take.len();
        }
    }
    runs.sort_by_key(|&(epoch, ..)| Reverse(epoch));
    let mut next_run = None;
    // One folder may have begun as a copy of the other.
    for copies in runs.chunk_by(|(one, ..), (other, ..)| one == other) {
        let after = next_run;
        for (_, side, places) in copies {
            let groups = &mut folders[*side];
            let (end, own_next) = (groups[places.end - 1].end, groups.get(places.end));
            let latest = after.into_iter().chain(own_next.map(|it| it.start)).fold(end, Ord::min);
            move_back(&mut groups[places.clone()], end - latest);
            next_run = Some(groups[places.start].start);
        }
    }
}

/// Hashes of a group's picture, and perhaps of its sound.
type Mark = [[u8; 16]; 2];

/// Where each mark is among some groups.
struct Places {
    mark_of: fn(&Group) -> Option<Mark>,
    places: BTreeMap<Mark, Vec<usize>>,
}

impl Places {
    fn by_picture(groups: &[Group]) -> Self {
        Self::new(groups, |it| Some([it.picture?, [0; 16]]))
    }

    fn by_picture_and_sound(groups: &[Group]) -> Self {
        Self::new(groups, |it| Some([it.picture?, it.sound?]))
    }

    fn new(groups: &[Group], mark_of: fn(&Group) -> Option<Mark>) -> Self {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (nth, group) in groups.iter().enumerate() {
            mark_of(group).into_iter().for_each(|it| places.entry(it).or_default().push(nth));
        }
        Self { mark_of, places }
    }

    fn of(&self, group: &Group) -> &[usize] {
        (self.mark_of)(group).and_then(|it| self.places.get(&it)).map_or(&[], Vec::as_slice)
    }
}

/// A group of the first folder, and the nearest in time that has the same picture in the second.
struct Likeness {
    ours: usize,
    theirs: usize,
    lag: TimeDelta,
    /// Neither folder has that picture twice.
    is_unique: bool,
    is_still: bool,
    has_same_timestamp: bool,
}

impl Likeness {
    fn overlap<'a>(&self, first: &'a [Group], second: &'a [Group]) -> Overlap<'a> {
        Overlap::around(first, second, (self.ours, self.theirs))
    }
}

fn likenesses(first: &[Group], second: &[Group]) -> Vec<Likeness> {
    let places = [first, second].map(Places::by_picture);
    let with_sound = [first, second].map(Places::by_picture_and_sound);
    let likeness = |(ours, group): (usize, &Group)| {
        let is_told_by_sound = with_sound.iter().all(|it| it.of(group).len() == 1);
        let places = if is_told_by_sound { &with_sound } else { &places };
        let [own, others] = places.each_ref().map(|it| it.of(group));
        let has_same_timestamp = |nth: usize| group.due.is_some() && second[nth].due == group.due;
        let lag = |nth: usize| second[nth].start - group.start;
        let recurs = |places: &[usize], at: usize| {
            places.iter().any(|it| (1..=STILL_GROUPS).contains(&it.abs_diff(at)))
        };
        let theirs = others.iter().copied().min_by_key(|&nth| size(lag(nth)))?;
        Some(Likeness {
            ours,
            theirs,
            lag: lag(theirs),
            is_unique: own.len() == 1 && others.len() == 1,
            is_still: recurs(own, ours) || recurs(others, theirs),
            has_same_timestamp: has_same_timestamp(theirs),
        })
    };
    first.iter().enumerate().filter_map(likeness).collect()
}

/// Its lag is how far the second origin's clock is ahead, with its feed's delay.
/// `None` unless much of what both have after that is the same: two encoders may begin with one slate.
fn surest_likeness(first: &[Group], second: &[Group]) -> Option<Likeness> {
    let is_near = |it: &Likeness| size(it.lag) <= MAX_LAG;
    let doubt =
        |it: &Likeness| (!it.has_same_timestamp && !is_near(it), !it.is_unique, size(it.lag));
    let mut likely = likenesses(first, second);
    likely.retain(|it| it.is_unique || is_near(it));
    likely.sort_by_key(doubt);
    // Those at the same distance in the same two takes stand or fall together.
    let mut seen = BTreeSet::new();
    likely.retain(|it| {
        let takes = (first[it.ours].id.take, second[it.theirs].id.take);
        seen.insert((takes, it.ours.wrapping_sub(it.theirs)))
            && !it.overlap(first, second).diverges()
    });
    let surest = likely.into_iter().min_by_key(|it| !it.overlap(first, second).has_same_sound())?;
    let places = Places::by_picture(second);
    let later = first[surest.ours..].iter().zip(&second[surest.theirs..]);
    let later = later.take_while(|(ours, theirs)| ours.is_closed && theirs.is_closed);
    let shared = later.clone().filter(|(ours, _)| !places.of(ours).is_empty()).count();
    (4 * shared >= later.count()).then_some(surest)
}

/// The places of the groups that both folders have, in order. The clocks must agree.
/// If the folders are known to `share_sound`, still pictures are the same only where their sound is.
fn twins(first: &[Group], second: &[Group], share_sound: bool) -> Vec<(usize, usize)> {
    let mut twins = Vec::<(usize, usize)>::new();
    for it in likenesses(first, second) {
        let longer = first[it.ours].length.max(second[it.theirs].length);
        let is_same = match it.is_still {
            true => size(it.lag) + size(it.lag) <= longer,
            false => size(it.lag) <= MAX_LAG || (it.is_unique && it.has_same_timestamp),
        };
        if !is_same || twins.last().is_some_and(|last| last.0 >= it.ours || last.1 >= it.theirs) {
            continue;
        }
        let overlap = it.overlap(first, second);
        let needs_sound = it.is_still && share_sound;
        if !overlap.diverges() && (!needs_sound || overlap.has_same_sound()) {
            let next = |&places: &_| next_twins(first, second, places);
            twins.extend(iter::successors(Some((it.ours, it.theirs)), next));
        }
    }
    twins
}

/// Which of two copies has more of their group.
fn compare(one: &Group, other: &Group) -> Ordering {
    let merit = |it: &Group, rival: &Group| {
        let overruns = rival.is_closed && !rival.is_damaged && it.length > rival.length + OVERRUN;
        let is_whole = it.is_closed && !it.is_damaged;
        // Two muxers may give the same frames a different number of bytes.
        let bytes = if is_whole && it.due != rival.due { 0 } else { it.bytes };
        (!overruns, is_whole, it.frames, bytes)
    };
    merit(one, other).cmp(&merit(other, one))
}

/// Adds groups of which none is in both folders. It keeps to one folder for as long as that goes on.
fn join_by_clock(mut sides: [&[Group]; 2], joined: &mut Vec<Group>) {
    while let Some(side) =
        (0..2).filter(|&it| !sides[it].is_empty()).min_by_key(|&it| sides[it][0].start)
    {
        let len =
            sides[side].iter().position(|it| !it.is_closed).map_or(sides[side].len(), |it| it + 1);
        let take = sides[side].split_off(..len).expect("it is that long");
        joined.extend_from_slice(take);
        let reached = take[len - 1].end + JITTER;
        let other = &mut sides[1 - side];
        *other = &other[other.iter().take_while(|it| it.end <= reached).count()..];
    }
}

fn size(span: TimeDelta) -> TimeDelta {
    TimeDelta::micros(span.as_micros().abs())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use swarmcast_media::MediaTime;
    use swarmcast_proto::{Epoch, Instant};

    use super::super::index::GroupId;
    use super::*;

    /// One connection's copy of these groups, of 2 s each. It breaks off in the last. Each has its
    /// number for `nth`, and its picture is what `picture` makes of that.
    fn take(
        folder: usize,
        numbers: Range<u32>,
        clock_ms: i64,
        picture: fn(u32) -> u32,
    ) -> Vec<Group> {
        let session = u64::from(numbers.start) * 2 + folder as u64;
        let group = |nth: u32| {
            let came =
                Instant::ZERO + TimeDelta::millis(10_000_000 + 2_000 * i64::from(nth) + clock_ms);
            let is_closed = nth + 1 < numbers.end;
            let length = TimeDelta::secs(if is_closed { 2 } else { 1 });
            let take = Take::Saved { session, gaps: 0, is_carried: false };
            Group {
                picture: Some(u128::from(picture(nth)).to_le_bytes()),
                due: Some(MediaTime::from_ticks(180_000 * i64::from(nth - numbers.start))),
                end: came + length,
                length,
                frames: if is_closed { 50 } else { 25 },
                is_closed,
                ..Group::new(folder, GroupId { take, came, nth })
            }
        };
        numbers.clone().map(group).collect()
    }

    #[track_caller]
    fn assert_whole(joined: &[Group], count: u32) {
        assert_eq!(Vec::from_iter(joined.iter().map(|it| it.id.nth)), Vec::from_iter(0..count));
        assert!(joined.windows(2).all(|it| it[0].is_closed && it[0].lead_of(&it[1]).is_some()));
    }

    #[test]
    fn origins_that_die_in_turn_leave_the_whole_match_whatever_their_clocks_say() {
        for clock_ms in [0, 700, -5_000, 3_600_000, -3_600_000] {
            let first = [take(0, 0..10, 0, |it| it), take(0, 18..40, 0, |it| it)].concat();
            let second = [take(1, 3..25, clock_ms, |it| it), take(1, 30..50, clock_ms, |it| it)];
            assert_whole(&join(first, second.concat()), 50);
        }
    }

    #[test]
    fn a_still_scene_or_a_loop_is_neither_shortened_nor_repeated() {
        let pictures: [fn(u32) -> u32; 3] = [|it| it % 2, |it| it % 8, |it| it % 30];
        for picture in pictures {
            assert_whole(&join(take(0, 0..30, 0, picture), take(1, 25..55, 300, picture)), 55);
        }
    }

    #[test]
    fn a_slate_does_not_hide_that_the_clocks_differ() {
        let pictures: [fn(u32) -> u32; 2] =
            [|it| if it < 30 { it % 2 } else { it }, |it| if it < 20 { it + 2 } else { it % 2 }];
        for (picture, clock_ms) in pictures.into_iter().flat_map(|it| [(it, 20_000), (it, -20_000)])
        {
            assert_whole(&join(take(0, 0..50, 0, picture), take(1, 3..70, clock_ms, picture)), 70);
        }
    }

    #[test]
    fn two_encoders_are_not_taken_for_one_however_long_their_slate() {
        let first = take(0, 0..40, 0, |it| if it < 30 { it % 2 } else { it });
        let second = take(1, 0..60, 300, |it| if it < 30 { it % 2 } else { it + 100 });
        assert!(join(first, second).iter().all(|it| it.twin.is_none()));
    }

    #[test]
    fn a_run_of_the_log_that_a_takeover_dated_too_late_is_kept_beside_saved_input() {
        let run = |folder, count, numbers, late_ms| {
            let mut groups = take(folder, numbers, late_ms, |it| it);
            for group in &mut groups {
                group.id.take = Take::Sent(Epoch { count, ..Epoch::default() });
                (group.picture, group.due) = (None, None);
            }
            groups
        };
        let first = [run(0, 1, 0..10, 0), run(0, 3, 20..60, 0), take(0, 60..70, 0, |it| it)];
        let joined = join(first.concat(), run(1, 2, 10..20, 40_000));
        assert_eq!(Vec::from_iter(joined.iter().map(|it| it.id.nth)), Vec::from_iter(0..70));
    }

    #[test]
    fn a_group_that_was_damaged_on_its_way_to_one_origin_is_taken_from_the_other() {
        let [mut first, mut second] = [0, 1].map(|folder| take(folder, 0..10, 0, |it| it));
        (first[3].is_damaged, second[6].is_damaged) = (true, true);
        let joined = join(first, second);
        assert_whole(&joined, 10);
        assert!(joined.iter().all(|it| !it.is_damaged));
    }

    #[test]
    fn an_origin_that_dies_in_the_middle_of_a_keyframe_leaves_no_stub() {
        for clock_ms in [-50, 50] {
            let mut first = take(0, 0..5, 0, |it| it);
            first[4].picture = None;
            first[4].start += TimeDelta::millis(clock_ms);
            assert_whole(&join(first, take(1, 2..8, 0, |it| it)), 8);
        }
    }

    #[test]
    fn two_encoders_that_begin_with_the_same_slate_are_not_taken_for_one() {
        let second = take(1, 20..60, 0, |it| if it == 20 { 0 } else { it + 100 });
        let joined = join(take(0, 0..40, 0, |it| it), second);
        assert!(joined.iter().map(|it| it.id.nth).eq((0..40).chain(39..60)));
    }

    #[test]
    fn of_two_encoders_the_second_is_used_only_from_where_the_first_stops() {
        let joined = join(take(0, 0..5, 0, |it| it), take(1, 0..8, 300, |it| it + 100));
        let expected = (0..5).map(|nth| (0, nth)).chain((4..8).map(|nth| (1, nth)));
        assert!(joined.iter().map(|it| (it.folder, it.id.nth)).eq(expected));
    }
}
