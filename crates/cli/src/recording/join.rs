//! Makes one match of what two origins recorded. See journal 1012.
//!
//! Where both have the same keyframe, the better copy of its group is taken. What only one has goes
//! between those. Two encoders have no keyframe in common, so there the sizes of their pictures
//! decide, or decoding. If neither is sure, both are kept for as long as they may overlap.

use std::cmp::{Ordering, Reverse};

use swarmcast_proto::TimeDelta;

use super::encoder_lag::{REACH, lag_at_end};
use super::index::Group;
use super::twins::{MAX_LAG, align, move_back};

/// A copy that is longer than the other by this much has lost a keyframe, and runs into the next group.
const OVERRUN: TimeDelta = TimeDelta::millis(400);
/// Two arrivals that are this close are not told apart.
const JITTER: TimeDelta = TimeDelta::millis(100);

/// The groups to export, in order, with their times on the first origin's clock.
pub fn join(mut first: Vec<Group>, mut second: Vec<Group>) -> Vec<Group> {
    if first.iter().chain(&second).all(|it| !it.is_saved()) {
        let mut runs = [first, second].concat();
        runs.sort_by_key(|it| (it.place, it.id));
        return runs;
    }
    let twins = align(&mut first, &mut second);
    order_sent_runs([&mut first, &mut second]);
    let (mut joined, mut done, mut unbroken) = (Vec::new(), (0, 0), [false; 2]);
    for (nth, &(ours, theirs)) in twins.iter().enumerate() {
        join_by_clock([&first[done.0..ours], &second[done.1..theirs]], unbroken, &mut joined);
        let mut copies = [&first[ours], &second[theirs]];
        unbroken = copies.map(|it| it.is_closed);
        let end_alike = twins.get(nth + 1) == Some(&(ours + 1, theirs + 1));
        // On a tie, the folder that is being read stays.
        copies.sort_by_key(|it| it.folder != joined.last().map_or(0, |last| last.folder));
        if compare(copies[1], copies[0], end_alike).is_gt() {
            copies.reverse();
        }
        let [best, other] = copies;
        let lead = other.due.zip(best.due).map_or(0, |(other, best)| other.ticks() - best.ticks());
        joined.push(Group { twin: Some((other.id.take, lead)), ..best.clone() });
        done = (ours + 1, theirs + 1);
    }
    join_by_clock([&first[done.0..], &second[done.1..]], unbroken, &mut joined);
    joined
}

/// A log has no dates but its epochs', which a takeover makes too late by any amount. Each run is
/// moved back to end before what is known to follow it, or else one would pass for a copy of the other.
fn order_sent_runs(mut folders: [&mut [Group]; 2]) {
    let mut runs = Vec::new();
    for (side, groups) in folders.iter().enumerate() {
        let mut start = 0;
        for run in groups.chunk_by(Group::is_next_in_story) {
            if !run[0].is_saved() {
                runs.push(((run[0].place, run[0].id), side, start..start + run.len()));
            }
            start += run.len();
        }
    }
    runs.sort_by_key(|&(order, ..)| Reverse(order));
    let mut next_run = None;
    for (_, side, places) in runs {
        let saved = stretches(folders[1 - side]).filter(|it| it[0].is_saved());
        let saved = Vec::from_iter(saved.map(|it| it[0].start..it[it.len() - 1].end));
        let groups = &mut folders[side];
        let (end, own_next) = (groups[places.end - 1].end, groups.get(places.end));
        let mut latest =
            next_run.into_iter().chain(own_next.map(|it| it.start)).fold(end, Ord::min);
        // It was not broadcast while the other origin was saving input, unless their clocks differ a little.
        for other in saved.iter().rev() {
            let start = latest - (end - groups[places.start].start);
            if latest <= other.end || start + MAX_LAG < other.end {
                latest = latest.min(other.start);
            }
        }
        move_back(&mut groups[places.clone()], end - latest);
        next_run = Some(groups[places.start].start);
    }
}

/// The runs of groups with nothing missing in them.
fn stretches(groups: &[Group]) -> impl Iterator<Item = &[Group]> {
    groups.split_inclusive(|it| !it.is_closed)
}

/// Which of two copies has more of their group. They `end_alike` if the same keyframe follows both.
fn compare(one: &Group, other: &Group, end_alike: bool) -> Ordering {
    let merit = |it: &Group, rival: &Group| {
        let is_whole = |it: &Group| it.is_closed && !it.is_damaged;
        let overruns = !end_alike && is_whole(rival) && it.length > rival.length + OVERRUN;
        // Two muxers may give the same frames a different number of bytes, and a take's first group
        // has some of the sound that is otherwise in the group before.
        let are_unlike = it.due != rival.due || it.is_first || rival.is_first;
        let bytes = if is_whole(it) && are_unlike { 0 } else { it.bytes };
        (!overruns, is_whole(it), it.frames, it.picture_bytes, bytes)
    };
    merit(one, other).cmp(&merit(other, one))
}

/// Adds groups of which none is in both folders. It keeps to one folder for as long as that goes on.
/// Those that are `unbroken` follow a whole copy of the last group that both have.
fn join_by_clock(sides: [&[Group]; 2], unbroken: [bool; 2], joined: &mut Vec<Group>) {
    let reaches_next_twin = |&it: &usize| unbroken[it] && sides[it].iter().all(|it| it.is_closed);
    if let Some(side) = (0..2).filter(reaches_next_twin).max_by_key(|&it| sides[it].len()) {
        // What the other has here, such as its backup encoder, is of the same moments.
        return joined.extend_from_slice(sides[side]);
    }
    let (mut sides, mut goes_on, settled) = (sides.map(<[Group]>::to_vec), unbroken, joined.len());
    while let Some(side) = (0..2)
        .filter(|&it| !sides[it].is_empty())
        .min_by_key(|&it| (!goes_on[it], sides[it][0].start))
    {
        let len = stretches(&sides[side]).next().expect("it has groups").len();
        let (first, other) = (&sides[side][0], 1 - side);
        goes_on = [false; 2];
        // It takes over from its keyframe, which may be several of the other's groups back.
        let is_replaced = |it: &mut Group| {
            let is_later = it.start > first.start && !it.has_unsure_end();
            it.folder != first.folder && is_later && it.is_saved() && first.is_saved()
        };
        while joined.len() > settled && joined.pop_if(is_replaced).is_some() {}
        let lag = lag_at_end(&sides[side][..len], &sides[other]).unwrap_or_default();
        joined.extend(sides[side].drain(..len));
        // The first folder's dates stay as they are.
        if side == 0 {
            move_back(&mut sides[1], lag);
        } else {
            move_back(&mut sides[1], TimeDelta::ZERO - lag);
            move_back(&mut joined[settled..], TimeDelta::ZERO - lag);
        }
        let last = &joined[joined.len() - 1];
        // Both then run into the same keyframe, whenever they came.
        let end_alike = last.is_closed && sides[other].iter().all(|it| it.is_closed);
        let until = if last.has_unsure_end() { last.end - REACH } else { last.end + JITTER };
        let is_covered =
            |it: &&Group| it.is_saved() && last.is_saved() && (end_alike || it.end <= until);
        let covered = sides[other].iter().take_while(is_covered).count();
        sides[other].drain(..covered);
    }
}

#[cfg(test)]
mod model;

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use swarmcast_media::MediaTime;
    use swarmcast_proto::{Epoch, Instant};

    use super::super::far_lag::far_lag;
    use super::super::index::{Changeover, GroupId};
    use super::super::late_ends::date_late_ends;
    use super::super::slice::Take;
    use super::super::unmatched::unmatched;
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

    /// As its folder's encoder would code the group of that number.
    fn fill_sizes(group: &mut Group, shown: u32) {
        let noise = |seed: u32, frame: u32| {
            usize::from(
                blake3::hash([seed, frame].map(u32::to_le_bytes).as_flattened()).as_bytes()[0],
            )
        };
        group.sizes = Vec::from_iter((1..group.frames).map(|nth| {
            let frame = 50 * shown + nth;
            let size = 2_000 + 20 * noise(9, frame) + 10 * noise(group.folder as u32, frame);
            (TimeDelta::millis(40 * i64::from(nth)), Some(size))
        }));
    }

    #[test]
    fn two_encoders_are_lined_up_by_the_sizes_of_their_pictures() {
        for (lag_ms, dying) in
            [-7_000, -3_000, 3_000, 9_000].into_iter().flat_map(|it| [(it, 0), (it, 1)])
        {
            let mut folders =
                [take(dying, 0..15, 0, |it| it), take(1 - dying, 5..30, lag_ms, |it| it + 100)];
            folders.rotate_left(dying);
            for group in folders.iter_mut().flatten() {
                fill_sizes(group, group.id.nth);
            }
            let [first, second] = folders;
            let joined = join(first, second);
            assert!(joined.iter().map(|it| it.id.nth).eq((0..15).chain(14..30)), "{lag_ms}");
            assert_eq!(joined[14].start, joined[15].start);
        }
    }

    #[test]
    fn an_end_that_was_held_up_does_not_cover_what_the_other_encoder_sent_meanwhile() {
        // Its last group stalls, or its last few take so many times as long as they last.
        for (slow, slowness, has_sizes) in
            [(1, 9, true), (1, 9, false), (3, 3, true), (5, 2, false)]
        {
            let mut lists = [take(0, 0..15, 0, |it| it), take(1, 1..30, 0, |it| it + 100)];
            lists
                .iter_mut()
                .flatten()
                .filter(|_| has_sizes)
                .for_each(|it| fill_sizes(it, it.id.nth));
            let since = lists[0][15 - slow].start;
            for group in &mut lists[0][15 - slow..] {
                [group.start, group.end] =
                    [group.start, group.end].map(|it| since + (it - since) * slowness);
                group.sizes.iter_mut().for_each(|it| it.0 = it.0 * slowness);
            }
            date_late_ends(&mut lists);
            let [first, second] = lists;
            let whole = join(first, second).into_iter().filter(|it| it.is_closed);
            assert!(whole.map(|it| it.id.nth).eq(0..29), "{slow} {slowness}");
        }
    }

    #[test]
    fn where_nothing_lines_two_encoders_up_both_are_kept_for_as_long_as_they_may_overlap() {
        for (start, kept_from) in [(0, 11), (18, 18), (25, 25)] {
            let mut first = take(0, 0..20, 0, |it| it);
            first[19].changeover = Some(Changeover::Unsure);
            let joined = join(first, take(1, start..40, 300, |it| it + 100));
            assert!(joined.iter().map(|it| it.id.nth).eq((0..20).chain(kept_from..40)), "{start}");
        }
    }

    #[test]
    fn two_encoders_are_joined_with_no_loss_though_one_clock_is_a_minute_slow() {
        // By the clocks, the shorter ends before the first folder does.
        for end in [100, 60] {
            let mut lists = [take(0, 0..40, 60_000, |it| it), take(1, 35..end, 0, |it| it + 100)];
            lists[0][39].changeover = Some(Changeover::Unsure);
            let mut all = join(lists[0].clone(), lists[1].clone());
            all.extend(unmatched(&lists, &all, |it| Ok(vec![None; it.len()])).unwrap());
            assert!((0..end).all(|nth| all.iter().any(|it| it.id.nth == nth)), "{end}");
        }
    }

    #[test]
    fn sizes_line_two_encoders_up_however_wrong_a_clock_is() {
        for clock_ms in [-3_600_000, -60_000, 45_000] {
            let mut lists = [take(0, 0..50, 0, |it| it), take(1, 30..70, clock_ms, |it| it + 100)];
            lists.iter_mut().flatten().for_each(|it| fill_sizes(it, it.id.nth));
            let lag = far_lag(&lists[0], &lists[1]).unwrap();
            assert_eq!(lag, TimeDelta::millis(clock_ms));
            move_back(&mut lists[1], lag);
            let joined = join(lists[0].clone(), lists[1].clone());
            assert!(joined.iter().map(|it| it.id.nth).eq((0..50).chain(49..70)));
            assert!(unmatched(&lists, &joined, |it| Ok(vec![None; it.len()])).unwrap().is_empty());
        }
    }

    #[test]
    fn a_replay_is_not_taken_for_a_wrong_clock() {
        let mut lists = [take(0, 0..50, 0, |it| it), take(1, 50..100, 0, |it| it + 100)];
        for group in lists.iter_mut().flatten() {
            let shown = group.id.nth - if (70..85).contains(&group.id.nth) { 50 } else { 0 };
            fill_sizes(group, shown);
        }
        assert_eq!(far_lag(&lists[0], &lists[1]), None);
    }

    #[test]
    fn a_replay_of_the_last_that_a_folder_has_is_not_taken_for_a_wrong_clock() {
        // The replay lasts 40 s. The second folder begins before it, or the first ends after what it shows.
        for (start, back) in [(52, 33), (51, 33), (53, 34), (53, 35)] {
            let mut lists = [take(0, 0..40, 0, |it| it), take(1, start..90, 0, |it| it + 100)];
            for group in lists.iter_mut().flatten() {
                let shown = group.id.nth - if (53..73).contains(&group.id.nth) { back } else { 0 };
                fill_sizes(group, shown);
            }
            assert_eq!(far_lag(&lists[0], &lists[1]), None, "{start} {back}");
            assert_eq!(far_lag(&lists[1], &lists[0]), None, "{start} {back}");
        }
    }

    #[test]
    fn a_slate_before_a_long_match_does_not_hide_a_wrong_clock() {
        let mut lists = [take(0, 0..150, 0, |it| it), take(1, 0..170, 60_000, |it| it + 200)];
        lists.iter_mut().flatten().for_each(|it| fill_sizes(it, it.id.nth));
        for group in lists.iter_mut().flatten().filter(|it| it.id.nth < 20) {
            group.sizes.iter_mut().for_each(|it| it.1 = Some(100));
        }
        assert_eq!(far_lag(&lists[0], &lists[1]), Some(TimeDelta::secs(60)));
    }

    #[test]
    fn a_long_replay_does_not_line_up_folders_that_have_no_time_in_common() {
        let mut folders = [take(0, 0..15, 0, |it| it), take(1, 15..30, 0, |it| it + 100)];
        for group in folders.iter_mut().flatten() {
            let shown = group.id.nth - if (16..22).contains(&group.id.nth) { 7 } else { 0 };
            fill_sizes(group, shown);
        }
        let [first, second] = folders;
        assert!(join(first, second).iter().map(|it| it.id.nth).eq(0..30));
    }

    #[test]
    fn of_two_encoders_the_second_is_used_only_from_where_the_first_stops() {
        let joined = join(take(0, 0..5, 0, |it| it), take(1, 0..8, 300, |it| it + 100));
        let expected = (0..5).map(|nth| (0, nth)).chain((4..8).map(|nth| (1, nth)));
        assert!(joined.iter().map(|it| (it.folder, it.id.nth)).eq(expected));
    }
}
