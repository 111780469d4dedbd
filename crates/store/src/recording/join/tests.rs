#![allow(clippy::single_range_in_vec_init, reason = "a file is a list of ranges")]

use std::ops::Range;

use swarmcast_media::{MediaTime, PictureDigest};
use swarmcast_proto::{Epoch, Instant};

use super::super::index::GroupId;
use super::super::slice::Take;
use super::*;

/// One connection's copy of these groups, of 2 s each. It breaks off in the last. Each has its
/// number for `nth`, and its picture is what `picture` makes of that.
pub fn take(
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
        let frames = if is_closed { 50 } else { 25 };
        let take = Take::Saved { session, gaps: 0, is_carried: false };
        Group {
            picture: Some(u128::from(picture(nth)).to_le_bytes()),
            due: Some(MediaTime::from_ticks(180_000 * i64::from(nth - numbers.start))),
            end: came + length,
            length,
            frames,
            pictures: pictures(picture(nth), frames),
            is_closed,
            ..Group::new(folder, GroupId { take, came, nth })
        }
    };
    numbers.clone().map(group).collect()
}

/// The first `count` pictures of the group that has this `keyframe`.
pub fn pictures(keyframe: u32, count: u32) -> Vec<PictureDigest> {
    let hashes = (0..count).map(|nth| u64::from(keyframe) << 8 | u64::from(nth));
    hashes.map(|hash| PictureDigest { hash, bytes: 1_000 }).collect()
}

/// As by SRT or UDP, where a connection does not begin the timestamps again.
pub fn with_encoders_timestamps(mut groups: Vec<Group>) -> Vec<Group> {
    groups
        .iter_mut()
        .for_each(|it| it.due = Some(MediaTime::from_ticks(180_000 * i64::from(it.id.nth))));
    groups
}

/// The groups of each file that has any.
fn files(mut first: Vec<Group>, mut second: Vec<Group>) -> Vec<Vec<Group>> {
    let Joined { main, apart } = join([&mut first, &mut second], 0);
    [main].into_iter().chain(apart).filter(|it| !it.is_empty()).collect()
}

#[track_caller]
fn assert_numbers(files: &[Vec<Group>], expected: &[&[Range<u32>]]) {
    let numbers = files.iter().map(|it| Vec::from_iter(it.iter().map(|it| it.id.nth)));
    let expected = expected.iter().map(|it| Vec::from_iter(it.iter().cloned().flatten()));
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter(expected));
}

#[track_caller]
fn assert_whole(files: &[Vec<Group>], count: u32) {
    assert_numbers(files, &[&[0..count]]);
    assert!(files[0].windows(2).all(|it| it[0].runs_into(&it[1])));
}

fn logged(mut groups: Vec<Group>, count: u64) -> Vec<Group> {
    for group in &mut groups {
        (group.id.take, group.place) =
            (Take::Sent(Epoch { count, ..Epoch::default() }), group.id.nth as usize);
    }
    groups
}

#[test]
fn origins_that_die_in_turn_leave_the_whole_match_whatever_their_clocks_say() {
    for clock_ms in [0, 700, -5_000, 3_600_000, -3_600_000] {
        let first = [take(0, 0..10, 0, |it| it), take(0, 18..40, 0, |it| it)].concat();
        let second = [take(1, 3..25, clock_ms, |it| it), take(1, 30..50, clock_ms, |it| it)];
        assert_whole(&files(first, second.concat()), 50);
    }
}

#[test]
fn origins_that_return_to_the_main_encoder_at_different_keyframes_repeat_nothing() {
    // The backup's groups begin a second before the main encoder's, whose numbers are 100 higher.
    let returning = |folder: usize, at: u32| {
        let mut main = take(folder, at..30, 1_000, |it| it + 100);
        main.iter_mut().for_each(|it| it.id.nth += 100);
        [take(folder, 0..at + 1, 0, |it| it), main].concat()
    };
    for (first, second) in [(10, 11), (11, 10), (10, 14), (14, 10)] {
        let (files, later) = (files(returning(0, first), returning(1, second)), first.max(second));
        assert_numbers(&files, &[&[0..later + 1, 100 + later..130], &[110..100 + later]]);
    }
}

#[test]
fn a_still_scene_or_a_loop_is_neither_shortened_nor_repeated() {
    let pictures: [fn(u32) -> u32; 3] = [|it| it % 2, |it| it % 8, |it| it % 30];
    for picture in pictures {
        let [first, second] = [take(0, 0..30, 0, picture), take(1, 25..55, 300, picture)]
            .map(with_encoders_timestamps);
        assert_whole(&files(first, second), 55);
    }
}

#[test]
fn a_slate_or_a_loop_that_only_the_clocks_could_line_up_is_kept_twice() {
    let pictures: [fn(u32) -> u32; 2] = [|it| it % 2, |it| it % 8];
    for (picture, clock_ms) in pictures.into_iter().flat_map(|it| [(it, 300), (it, -4_000)]) {
        let files = files(take(0, 0..30, 0, picture), take(1, 25..55, clock_ms, picture));
        assert_numbers(&files, &[&[0..30], &[25..55]]);
    }
}

#[test]
fn an_advert_that_comes_again_is_no_copy() {
    let picture = |it| if (40..44).contains(&it) { it - 30 } else { it };
    for start in [20, 40] {
        let all = files(take(0, 0..30, 0, picture), take(1, start..60, 0, picture)).concat();
        assert!((0..30).chain(start..60).all(|nth| all.iter().any(|it| it.id.nth == nth)));
    }
}

#[test]
fn each_folder_may_have_only_one_showing_of_an_advert() {
    let picture = |it| if (40..44).contains(&it) { it - 30 } else { it };
    let [first, second] =
        [take(0, 0..13, 0, picture), take(1, 41..60, 300, picture)].map(with_encoders_timestamps);
    assert_numbers(&files(first, second), &[&[0..13, 41..60]]);
}

#[test]
fn an_advert_that_each_origin_broadcast_at_another_time_is_kept_twice_whatever_its_timestamps() {
    let on_air = |mut groups: Vec<Group>, count, from| {
        let sent = groups.iter_mut().filter(|it| it.id.nth >= from);
        sent.for_each(|it| it.sent_as = Some(Epoch { count, ..Epoch::default() }));
        groups
    };
    let first = || on_air(take(0, 0..13, 0, |it| it), 1, 0);
    for later_ms in [8_000, 60_000, 3_600_000] {
        let second = |start| on_air(take(1, start..30, later_ms, |it| it), 2, 13);
        assert_numbers(&[files(first(), second(10)).concat()], &[&[0..13, 10..30]]);
        // One that stood by until the other died has a wrong clock.
        assert_whole(&files(first(), second(5)), 30);
    }
    // Parted origins are both on air, at one time.
    assert_whole(&files(first(), on_air(take(1, 10..30, 3_000, |it| it), 2, 0)), 30);
}

#[test]
fn a_slate_does_not_hide_that_the_clocks_differ() {
    let pictures: [fn(u32) -> u32; 2] =
        [|it| if it < 30 { it % 2 } else { it }, |it| if it < 20 { it + 2 } else { it % 2 }];
    for (picture, clock_ms) in pictures.into_iter().flat_map(|it| [(it, 20_000), (it, -20_000)]) {
        assert_whole(&files(take(0, 0..50, 0, picture), take(1, 3..70, clock_ms, picture)), 70);
    }
}

#[test]
fn two_encoders_are_not_taken_for_one_however_long_their_slate() {
    let first = take(0, 0..40, 0, |it| if it < 30 { it % 2 } else { it });
    let second = take(1, 0..60, 300, |it| if it < 30 { it % 2 } else { it + 100 });
    assert_numbers(&files(first, second), &[&[0..40], &[0..60]]);
}

#[test]
fn a_logged_run_adds_only_what_the_other_origin_did_not_save() {
    for (run, late_s) in [(0..30, 0), (5..20, 2), (5..20, 40), (9..16, -2), (5..20, -3_600)] {
        let saved = [take(1, 0..10, 0, |it| it), take(1, 15..30, 0, |it| it)].concat();
        let files = files(logged(take(0, run, 1_000 * late_s, |it| it), 1), saved);
        assert_whole(&files, 30);
        assert!(files[0].iter().all(|it| it.is_saved() != (9..15).contains(&it.id.nth)));
    }
}

#[test]
fn a_ladders_logged_run_is_not_repeated_beside_its_saved_input() {
    let run = logged(take(0, 5..10, 0, |it| it + 100), 1);
    assert_numbers(&files(run, take(1, 0..30, 0, |it| it)), &[&[0..30], &[5..10]]);
}

#[test]
fn a_run_of_the_log_that_a_takeover_dated_too_late_is_kept_beside_saved_input() {
    let run =
        |folder, count, numbers, late_ms| logged(take(folder, numbers, late_ms, |it| it), count);
    let first = [run(0, 1, 0..10, 0), run(0, 3, 20..60, 0), take(0, 60..70, 0, |it| it)];
    assert_numbers(&files(first.concat(), run(1, 2, 10..20, 40_000)), &[&[0..70]]);
}

#[test]
fn a_group_that_was_damaged_on_its_way_to_one_origin_is_taken_from_the_other() {
    let [mut first, mut second] = [0, 1].map(|folder| take(folder, 0..10, 0, |it| it));
    (first[3].is_damaged, second[6].is_damaged) = (true, true);
    first[3].pictures[7].hash = 0;
    let files = files(first, second);
    assert_whole(&files, 10);
    assert!(files[0].iter().all(|it| !it.is_damaged));
}

#[test]
fn a_group_with_the_same_keyframe_and_other_pictures_is_kept_too() {
    let [first, mut second] = [0, 1].map(|folder| take(folder, 0..10, 0, |it| it));
    second[3].pictures[7].hash = 0;
    assert_numbers(&files(first, second), &[&[0..10], &[3..4]]);
}

#[test]
fn an_origin_that_dies_in_the_middle_of_a_keyframe_leaves_no_stub() {
    for clock_ms in [-50, 50] {
        let mut first = take(0, 0..5, 0, |it| it);
        first[4].picture = None;
        first[4].start += TimeDelta::millis(clock_ms);
        assert_whole(&files(first, take(1, 2..8, 0, |it| it)), 8);
    }
}

#[test]
fn two_encoders_that_begin_with_the_same_slate_are_not_taken_for_one() {
    let second = take(1, 20..60, 0, |it| if it == 20 { 0 } else { it + 100 });
    assert_numbers(&files(take(0, 0..40, 0, |it| it), second), &[&[0..40], &[20..60]]);
}

#[test]
fn each_of_two_encoders_stays_whole_whatever_the_clocks_say() {
    for clock_ms in [0, 3_000, -9_000, 60_000, -60_000, 3_600_000] {
        let second =
            [take(1, 0..12, clock_ms, |it| it + 100), take(1, 22..40, clock_ms, |it| it + 100)];
        let [mut first, mut second] =
            [take(0, 0..20, 0, |it| it), second.concat()].map(with_encoders_timestamps);
        assert_numbers(&files(first.clone(), second.clone()), &[&[0..20], &[0..12, 22..40]]);
        let Joined { main, apart } = join([&mut first, &mut second], 1);
        assert_numbers(&[main, apart.concat()], &[&[0..12, 22..40], &[0..20]]);
    }
}

#[test]
fn folders_with_no_moment_in_common_share_a_file_only_if_their_timestamps_show_that() {
    let halves = || [take(0, 0..10, 0, |it| it), take(1, 12..20, 500, |it| it)];
    let [first, second] = halves().map(with_encoders_timestamps);
    assert_numbers(&files(first, second), &[&[0..10, 12..20]]);
    let [first, second] = halves();
    assert_numbers(&files(first, second), &[&[0..10], &[12..20]]);
}

#[test]
fn what_goes_on_from_one_shared_keyframe_comes_before_what_leads_to_the_next() {
    let first = [take(0, 0..10, 0, |it| it), take(0, 15..30, 0, |it| it)].concat();
    let second = [take(1, 0..5, 0, |it| it), take(1, 11..30, 0, |it| it)].concat();
    assert_numbers(&files(first, second), &[&[0..10, 11..30]]);
}
