//! Makes one match of what two origins recorded. See journal 1012.
//!
//! Where both have the same keyframe, the better copy of its group is taken. What only one has goes
//! between those. Two encoders have no keyframe in common, so there the origins' clocks decide.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::iter;

use swarmcast_proto::TimeDelta;

use super::index::Group;
use super::slice::Take;

/// A picture that is shown again and again, such as an advert's, reaches both origins within this.
const MAX_LAG: TimeDelta = TimeDelta::secs(10);
/// A keyframe that comes again within this many is of a still scene. Encoders alternate between two.
const STILL_GROUPS: usize = 2;
/// A copy that is longer than the other by this much has lost a keyframe, and runs into the next group.
const OVERRUN: TimeDelta = TimeDelta::millis(400);
/// Two arrivals that are this close are not told apart.
const JITTER: TimeDelta = TimeDelta::millis(100);
/// RTMP's timestamps are rounded to a millisecond.
const ROUNDING_TICKS: u64 = 90;

/// The groups to export, in order, with their times on the first origin's clock.
pub fn join(first: Vec<Group>, mut second: Vec<Group>) -> Vec<Group> {
    if first.iter().chain(&second).all(|it| matches!(it.id.take, Take::Sent(_))) {
        // One origin broadcast at a time, and each takeover began a higher epoch.
        let mut runs = [first, second].concat();
        runs.sort_by_key(|it| it.id);
        runs.dedup_by_key(|it| it.id);
        return runs;
    }
    let twins = clock_skew(&first, &second).map_or(Vec::new(), |skew| {
        for group in &mut second {
            (group.start, group.end) = (group.start - skew, group.end - skew);
        }
        twins(&first, &second)
    });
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

/// Where each picture is among some groups.
struct Places(BTreeMap<[u8; 16], Vec<usize>>);

impl Places {
    fn in_groups(groups: &[Group]) -> Self {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (nth, group) in groups.iter().enumerate() {
            group.picture.into_iter().for_each(|it| places.entry(it).or_default().push(nth));
        }
        Self(places)
    }

    fn of(&self, group: &Group) -> &[usize] {
        group.picture.and_then(|it| self.0.get(&it)).map_or(&[], Vec::as_slice)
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

fn likenesses(first: &[Group], second: &[Group]) -> Vec<Likeness> {
    let places = [first, second].map(Places::in_groups);
    let likeness = |(ours, group): (usize, &Group)| {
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

/// How far the second origin's clock is ahead, with its feed's delay, by the surest picture in common.
/// `None` unless much of what both have after that is the same: two encoders may begin with one slate.
fn clock_skew(first: &[Group], second: &[Group]) -> Option<TimeDelta> {
    let is_near = |it: &Likeness| size(it.lag) <= MAX_LAG;
    let doubt =
        |it: &Likeness| (!it.has_same_timestamp && !is_near(it), !it.is_unique, size(it.lag));
    let likely = likenesses(first, second).into_iter().filter(|it| it.is_unique || is_near(it));
    let (surest, places) = (likely.min_by_key(doubt)?, Places::in_groups(second));
    let later = first[surest.ours..].iter().zip(&second[surest.theirs..]);
    let later = later.take_while(|(ours, theirs)| ours.is_closed && theirs.is_closed);
    let shared = later.clone().filter(|(ours, _)| !places.of(ours).is_empty()).count();
    (4 * shared >= later.count()).then_some(surest.lag)
}

/// The places of the groups that both folders have, in order. The clocks must agree.
fn twins(first: &[Group], second: &[Group]) -> Vec<(usize, usize)> {
    // Timestamps tell that the next two are the same, even if a keyframe is damaged or cut short.
    let step = |groups: &[Group], nth: usize| {
        let next = groups.get(nth + 1).filter(|_| groups[nth].is_closed)?;
        Some(next.due?.ticks_after(groups[nth].due?))
    };
    let next_twins = |&(ours, theirs): &(usize, usize)| {
        (step(first, ours)?.abs_diff(step(second, theirs)?) <= ROUNDING_TICKS)
            .then_some((ours + 1, theirs + 1))
    };
    let mut twins = Vec::<(usize, usize)>::new();
    for it in likenesses(first, second) {
        let longer = first[it.ours].length.max(second[it.theirs].length);
        let is_same = match it.is_still {
            true => size(it.lag) + size(it.lag) <= longer,
            false => size(it.lag) <= MAX_LAG || (it.is_unique && it.has_same_timestamp),
        };
        if is_same && twins.last().is_none_or(|last| last.0 < it.ours && last.1 < it.theirs) {
            twins.extend(iter::successors(Some((it.ours, it.theirs)), next_twins));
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
    use swarmcast_proto::Instant;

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
