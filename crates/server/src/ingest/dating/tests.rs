use swarmcast_media::ts::samples::{H264, VIDEO_PID, pes, tables, time_signal};

use super::*;

const MAX_DELAY: TimeDelta = TimeDelta::secs(8);
const AAC: u8 = 0x0f;
const SOUND_PID: u16 = VIDEO_PID + 1;

fn at(ms: i64) -> Instant {
    Instant::ZERO + TimeDelta::millis(ms)
}

fn frame(pid: u16, stamp_ms: i64) -> Vec<u8> {
    pes(pid, pid == VIDEO_PID, Some((stamp_ms as u64 * 90, stamp_ms as u64 * 90)), &[]).to_vec()
}

/// A keyframe, with enough packets after it for the container to be recognised at once.
fn picture(stamp_ms: i64) -> Vec<u8> {
    let tables = tables(&[(H264, VIDEO_PID), (AAC, SOUND_PID)]);
    [tables, frame(VIDEO_PID, stamp_ms), frame(SOUND_PID + 1, 0).repeat(8)].concat()
}

fn dater() -> Dater {
    Dater::new(Dates::new(MAX_DELAY), true)
}

/// The age, in ms, that is given to `bytes` which arrive at `now_ms`.
fn age(dater: &mut Dater, now_ms: i64, bytes: &[u8]) -> i64 {
    let came = dater.read(at(now_ms), at(now_ms), bytes);
    (came - dater.dates.of(came)).as_millis()
}

/// It has had a second of pictures in real time, and then one more that was 12 s late.
fn lagging(mut dater: Dater) -> Dater {
    (0..1_000).step_by(40).for_each(|ms| assert_eq!(age(&mut dater, ms, &picture(5_000 + ms)), 0));
    assert!(is_12_s(age(&mut dater, 13_000, &picture(6_000))));
    dater
}

fn is_12_s(age_ms: i64) -> bool {
    (11_900..=12_100).contains(&age_ms)
}

#[test]
fn sound_over_a_still_picture_is_dated_by_its_own_timestamps() {
    let mut dater = dater();
    age(&mut dater, 0, &picture(0));
    for ms in (20..20_000).step_by(20) {
        assert_eq!(age(&mut dater, ms, &frame(SOUND_PID, ms)), 0);
    }
    assert!(is_12_s(age(&mut dater, 32_000, &frame(SOUND_PID, 20_000))));
}

#[test]
fn slides_with_no_sound_are_new_when_they_come() {
    let mut dater = dater();
    (0..100_000).step_by(20_000).for_each(|ms| assert_eq!(age(&mut dater, ms, &picture(ms)), 0));
}

#[test]
fn sound_that_begins_or_goes_back_within_a_backlog_is_as_old_as_the_picture() {
    let mut dater = lagging(dater());
    for (now_ms, stamp_ms) in [(13_020, 6_020), (13_040, 6_040), (13_060, 10), (13_080, 30)] {
        assert!(is_12_s(age(&mut dater, now_ms, &frame(SOUND_PID, stamp_ms))));
    }
}

#[test]
fn one_stray_timestamp_does_not_end_a_lag_and_two_that_agree_do() {
    let ages = |stamps: [i64; 3]| {
        let (mut dater, mut now_ms) = (lagging(dater()), (13_040..).step_by(40));
        age(&mut dater, now_ms.next().unwrap(), &picture(6_040));
        stamps.map(|it| (age(&mut dater, now_ms.next().unwrap(), &picture(it)) + 100) / 1_000)
    };
    assert_eq!(ages([60_000, 6_120, 6_160]), [12, 12, 12]);
    assert_eq!(ages([18_080, 18_120, 18_160]), [12, 0, 0]);
}

#[test]
fn timestamps_that_begin_again_end_a_lag_only_where_we_cannot_hang_up() {
    assert!(is_12_s(age(&mut lagging(dater()), 13_040, &picture(0))));
    assert_eq!(age(&mut lagging(Dater::new(Dates::new(MAX_DELAY), false)), 13_040, &picture(0)), 0);
}

#[test]
fn the_next_encoder_is_new_and_what_the_last_one_left_in_the_queue_is_not() {
    let dates = lagging(dater()).dates.clone();
    assert_eq!(dates.lag(), None);
    assert_eq!(age(&mut Dater::new(dates.clone(), true), 13_500, &picture(6_040)), 0);
    assert!(dates.of(at(13_000)) < at(1_400));
}

#[test]
fn the_reads_of_one_burst_are_dated_one_by_one() {
    let mut dater = dater();
    age(&mut dater, 0, &picture(0));
    let ages = [1_000, 2_000, 4_000].map(|ms| age(&mut dater, 4_000, &picture(ms)) / 100);
    assert_eq!(ages, [29, 19, 0]);
}

#[test]
fn a_backlog_of_unknown_age_is_dated_from_before_it_began_and_keeps_its_arrival_for_ffmpeg() {
    let mut dater = dater();
    for ms in (0..30_000).step_by(40) {
        let now = at(ms.min(9_000 + ms / 10));
        assert_eq!(dater.read(now, now, &picture(ms)), now);
        // A newcomer who was told the time since then would otherwise take it for new.
        assert!(!dater.has_leapt || (at(9_900)..at(10_010)).contains(&dater.dates.of(now)));
    }
    assert!(dater.has_leapt);
}

#[test]
fn timestamps_that_leap_ahead_of_our_clock_are_reported_but_not_those_of_slides() {
    let leaps = |times_ms: &[i64]| {
        let mut dater = dater();
        age(&mut dater, 0, &Vec::from_iter(times_ms.iter().copied().flat_map(picture)));
        dater.has_leapt
    };
    assert!(leaps(&[0, 40, 80, 600_080, 600_120, 600_160]));
    assert!(!leaps(&[0, 40, 80, 120]) && !leaps(&[0, 5_000, 10_000, 15_000]));
}

#[test]
fn neither_cues_nor_dates_pile_up() {
    let once = |ms| [picture(ms), time_signal(Some(0), 0).to_vec()].concat();
    let (mut plain, mut dater) = (Splitter::default(), dater());
    plain.push(at(0), &once(0)).unwrap();
    (0..600_000).step_by(1_000).for_each(|ms| _ = age(&mut dater, ms, &once(ms)));
    assert!(!plain.take_events().is_empty());
    assert!(dater.splitter.as_mut().unwrap().take_events().is_empty());
    assert!(dater.dates.0.lock().by_timestamps.0.len() < 40);
}

fn reordered(decoded_ms: i64, shown_ms: i64) -> Vec<u8> {
    pes(VIDEO_PID, false, Some((shown_ms as u64 * 90, decoded_ms as u64 * 90)), &[])
}

#[test]
fn slides_that_are_reordered_are_new_when_they_come() {
    let mut dater = dater();
    age(&mut dater, 0, &picture(0));
    for (nth, shown) in (1..).zip([6, 4, 3, 5, 7, 8, 9, 10]) {
        assert_eq!(age(&mut dater, nth * 3_000, &reordered(nth * 3_000, shown * 3_000)), 0);
    }
}

#[test]
fn one_stray_timestamp_does_not_make_a_healthy_feed_old() {
    for (decoded_ms, shown_ms) in [(9_000, 3_600_000), (3_600_000, 3_600_000), (0, 0)] {
        let mut dater = dater();
        for ms in (0..30_000).step_by(40) {
            let bytes = if ms == 9_000 { reordered(decoded_ms, shown_ms) } else { picture(ms) };
            assert_eq!(age(&mut dater, ms, &bytes), 0, "at {ms} ms");
        }
    }
}

#[test]
fn a_lag_outlasts_timestamps_that_wrap() {
    let (mut dater, wrap) = (Dater::new(Dates::new(MAX_DELAY), false), 1 << 33);
    let first_ms = wrap / 90 - 2_000;
    age(&mut dater, 0, &picture(first_ms));
    for ms in (40..4_000).step_by(40) {
        let ticks = ((first_ms + ms) * 90 % wrap) as u64;
        let bytes = pes(VIDEO_PID, false, Some((ticks, ticks)), &[]);
        assert!(is_12_s(age(&mut dater, ms + 12_000, &bytes)));
    }
}

#[test]
fn sound_is_new_again_after_a_burst_that_ends_in_a_still_picture() {
    let mut dater = dater();
    (0..10_000).step_by(40).for_each(|ms| _ = age(&mut dater, ms.min(9_000), &picture(ms)));
    for ms in (9_020..30_000).step_by(20) {
        let age = age(&mut dater, ms, &frame(SOUND_PID, ms + 1_000));
        assert!(ms < 11_100 || age == 0, "{age} ms old at {ms} ms");
    }
}

#[test]
fn but_not_while_it_races_too() {
    let mut dater = dater();
    (0..10_000).step_by(40).for_each(|ms| _ = age(&mut dater, ms.min(9_000), &picture(ms)));
    for ms in (20..20_000).step_by(20) {
        assert!(age(&mut dater, 9_000 + ms, &frame(SOUND_PID, 10_000 + 2 * ms)) >= ms - 1);
    }
}

#[test]
fn a_feed_that_is_skipped_for_racing_shows_a_lag() {
    let mut dater = dater();
    for ms in (0..40_000).step_by(40) {
        let age = age(&mut dater, ms.min(4_500 + ms / 2), &picture(ms));
        assert!(dater.dates.lag().unwrap().as_millis() >= age);
    }
    assert_eq!(dater.lag, TimeDelta::ZERO, "it is catching up, and must not be hung up on");
}

/// ffmpeg stamps a camera's raw 30 frames a second as 25, unless it is told otherwise.
#[test]
fn a_feed_that_has_always_run_fast_is_still_played_after_a_stall() {
    for (percent, stall_ms) in [(104, 2_500), (120, 2_500), (120, 60_000)] {
        let mut dater = dater();
        for stamp in (0..240_000).step_by(40) {
            let made = stamp * 100 / percent;
            let came = if made < 60_000 { made } else { made.max(60_000 + stall_ms) };
            let age = age(&mut dater, came, &picture(stamp));
            assert!(age <= came - made + 2, "{percent}%: {age} ms old at {came} ms");
        }
    }
}

#[test]
fn what_came_in_a_race_is_dated_from_its_start_though_another_has_begun_since() {
    let (mut dater, mut stamp) = (dater(), 0);
    for ms in (0..25_000).step_by(40) {
        stamp +=
            if (9_000..11_000).contains(&ms) || (17_000..19_000).contains(&ms) { 160 } else { 40 };
        age(&mut dater, ms, &picture(stamp));
    }
    let dates = [8_000, 10_800, 15_000, 18_800, 24_000].map(|ms| dater.dates.of(at(ms)));
    assert_eq!(dates, [8_000, 9_000, 15_000, 17_000, 24_000].map(at));
}

/// The age in seconds of a feed that was 12 s behind, after a pause of `pause_ms` and a jump of `jump_ms`.
fn age_after_a_jump(keeps_lag: bool, pause_ms: i64, jump_ms: i64) -> i64 {
    let (mut dater, mut last) = (lagging(Dater::new(Dates::new(MAX_DELAY), keeps_lag)), 0);
    for ms in (40..4_000).step_by(40) {
        let (pause_ms, jump_ms) = if ms < 2_000 { (0, 0) } else { (pause_ms, jump_ms) };
        let (now_ms, stamp_ms) = (13_000 + ms + pause_ms, 6_000 + ms + jump_ms);
        age(&mut dater, now_ms, &frame(SOUND_PID, stamp_ms));
        last = age(&mut dater, now_ms, &picture(stamp_ms));
    }
    (last + 200) / 1_000
}

#[test]
fn timestamps_that_jump_beyond_the_present_keep_a_lag_unless_a_pipe_may_have_a_new_writer() {
    for jump_ms in [14_000, 100_000, 36_000_000] {
        let cases = [(true, 0), (true, 900), (false, 0), (false, 900)];
        let ages =
            cases.map(|(keeps_lag, pause_ms)| age_after_a_jump(keeps_lag, pause_ms, jump_ms));
        assert_eq!(ages, [12, 12, 12, 0], "{jump_ms}");
    }
}

#[test]
#[should_panic = "known issue"]
fn a_jump_that_is_no_longer_than_the_lag_keeps_it_too() {
    assert_eq!(age_after_a_jump(true, 0, 10_000), 12, "known issue: it passes for dropped frames");
}

#[test]
fn a_jump_that_is_no_longer_than_the_lag_takes_only_its_own_length_off() {
    assert_eq!([4_000, 10_000].map(|jump_ms| age_after_a_jump(true, 0, jump_ms)), [8, 2]);
}

#[test]
#[should_panic = "known issue"]
fn a_pipe_that_has_paused_and_then_keeps_level_is_played_again() {
    let mut dater = lagging(Dater::new(Dates::new(MAX_DELAY), false));
    let ages =
        (40..120_000).step_by(40).map(|ms| age(&mut dater, 13_000 + ms, &picture(6_000 + ms)));
    assert!(ages.min() < Some(6_400), "known issue: it passes for one behind a full link");
}

#[test]
#[should_panic = "known issue"]
fn a_pipe_whose_clock_is_slow_is_still_played_after_an_hour() {
    let mut dater = Dater::new(Dates::new(MAX_DELAY), false);
    let ages = (0..3_600_000).step_by(200).map(|ms| age(&mut dater, ms + ms / 200, &picture(ms)));
    assert!(ages.max() < Some(6_400), "known issue: it passes for one behind a thin link");
}

/// The age, in s, that is given to each of a pipe's fragments of MP4. They hold these seconds of their
/// writers' clocks, and each comes as it is complete.
fn ages_of_fragments<const N: usize>(fragments: [(i64, i64); N]) -> [i64; N] {
    let (mut dater, mut now_ms) = (Dater::new(Dates::new(MAX_DELAY), false), 0);
    fragments.map(|(from_s, to_s)| {
        now_ms += 1_000 * (to_s - from_s);
        let times =
            Vec::from_iter((25 * from_s..25 * to_s).map(|it| MediaTime::from_ticks(3_600 * it)));
        let came = at(now_ms);
        let piece = Piece {
            came,
            bytes: vec![0],
            start: None,
            shape: None,
            frames: times.clone(),
            decode_times: times,
            cuts: Vec::new(),
            sounds: Vec::new(),
            heard: None,
            is_still: false,
            lacks_picture: false,
            is_discontinuity: false,
        };
        dater.on_pictures(came, &piece);
        ((came - dater.dates.of(came)).as_millis() + 500) / 1_000
    })
}

#[test]
fn a_fragments_length_is_excused_only_as_far_as_its_writers_first_was_as_long() {
    assert_eq!(ages_of_fragments([(0, 7), (7, 14), (14, 29), (29, 36)]), [2, 2, 10, 2]);
    assert_eq!(ages_of_fragments([(0, 2), (2, 4), (4, 19), (19, 21)]), [2, 2, 15, 2]);
    assert_eq!(ages_of_fragments([(60, 62), (62, 64), (0, 7), (7, 14)]), [2; 4]);
    assert_eq!(ages_of_fragments([(0, 2), (2, 4), (0, 7), (7, 14)]), [2; 4]);
}

/// The age that each picture is given in half an hour, with its true age, in ms. The source's clock loses so
/// many `thousandths`, its link carries this `share` of its mean rate, and it stops for `pause_ms` in its tenth minute.
fn ages_of_uneven_frames(thousandths: i64, share: f64, pause_ms: i64) -> Vec<(i64, i64)> {
    let (mut dater, mut link_ms) = (Dater::new(Dates::new(MAX_DELAY), false), 0.0_f64);
    let padding = frame(SOUND_PID + 1, 0);
    let ages = (0..45_000).map(|nth: i64| {
        let made_ms = 40 * nth * (1_000 + thousandths) / 1_000;
        let packets = if nth % 50 == 0 { 109 } else { nth * 7_919 % 7 };
        let bytes = [picture(40 * nth), padding.repeat(packets as usize)].concat();
        let mean_len = picture(0).len() as f64 + padding.len() as f64 * (109.0 + 49.0 * 3.0) / 50.0;
        let held_ms = if nth >= 15_000 { pause_ms } else { 0 };
        link_ms =
            link_ms.max((made_ms + held_ms) as f64) + 40.0 * bytes.len() as f64 / mean_len / share;
        let came_ms = link_ms as i64 + nth * 104_729 % 11;
        (age(&mut dater, came_ms, &bytes), came_ms - made_ms)
    });
    ages.collect()
}

#[test]
fn a_link_that_is_slightly_too_thin_is_late_and_so_is_a_slow_clock_that_is_held_up() {
    for (thousandths, share, pause_ms) in [(0, 0.99, 0), (0, 0.985, 0), (10, 10.0, 12_000)] {
        let (given, real) = *ages_of_uneven_frames(thousandths, share, pause_ms).last().unwrap();
        assert!(real > 11_000 && given > real - 1_500, "{given} ms for {real}");
    }
}

#[test]
fn an_encoder_that_connects_again_with_its_backlog_is_dated_as_before_unless_it_keeps_level() {
    // In seconds, as it returns after 12 s and 8 s later, if it sends at this `percent` of real time.
    let ages = |first_ms: i64, percent: i64| {
        let mut before = dater();
        (0..20_000).step_by(40).for_each(|ms| _ = age(&mut before, ms, &picture(ms)));
        let mut after = Dater::new(before.dates.clone(), true);
        drop(before);
        let ages = Vec::from_iter(
            (0..80 * percent)
                .step_by(40)
                .map(|ms| age(&mut after, 32_000 + ms * 100 / percent, &picture(first_ms + ms))),
        );
        [ages[0], ages[ages.len() - 1]].map(|it| (it + 500) / 1_000)
    };
    assert_eq!(ages(20_000, 125), [12, 10]);
    assert_eq!(ages(18_000, 75), [14, 16]);
    assert_eq!(ages(20_000, 100), [12, 0], "its clock stood still");
    assert_eq!(ages(32_000, 100), [0, 0], "it dropped its backlog");
    assert_eq!(ages(0, 100), [0, 0], "it was started again");
}

/// What becomes of a source that begins with a backlog of `backlog_ms`, and sends that at this `percent`
/// of real time but for a stall of `stall_ms`: the true age of the oldest picture that can be played, and
/// for how long after the backlog's end there is none.
fn after_an_opening(backlog_ms: i64, percent: i64, stall_ms: i64, has_sound: bool) -> (i64, i64) {
    let (mut dater, mut waiting) = (dater(), VecDeque::new());
    let (mut oldest, mut first_played, end) = (0, None, backlog_ms * 100 / (percent - 100));
    for stamp in (0..end + backlog_ms + 9_000).step_by(40) {
        let sent = stamp * 100 / percent + if stamp > 200 { stall_ms } else { 0 };
        let now_ms = sent.max(stamp - backlog_ms);
        let sound = if has_sound { frame(SOUND_PID, stamp) } else { Vec::new() };
        let came = dater.read(at(now_ms), at(now_ms), &[picture(stamp), sound].concat());
        waiting.push_back((came, stamp - backlog_ms));
        while waiting.front().is_some_and(|it| dater.dates.is_sure(at(now_ms), it.0)) {
            let (came, made) = waiting.pop_front().unwrap();
            if at(now_ms) - dater.dates.of(came) < too_old(MAX_DELAY) {
                oldest = oldest.max(now_ms - made);
                first_played.get_or_insert(now_ms);
            }
        }
    }
    (oldest, first_played.unwrap() - end - stall_ms)
}

#[test]
fn a_backlog_at_the_start_of_a_source_is_not_played_late_and_the_present_soon_is() {
    for backlog_ms in [1_000, 5_000, 9_000, 30_000, 140_000] {
        for (percent, stall_ms) in [(150, 0), (200, 0), (1_000, 0), (1_000, 1_500), (100_000, 0)] {
            let (oldest, wait) = after_an_opening(backlog_ms, percent, stall_ms, false);
            let case = format!("{backlog_ms} ms at {percent}%: {oldest} ms old, after {wait} ms");
            assert!(oldest < 7_000 && wait < 3_000, "{case}");
        }
    }
}

#[test]
fn a_source_that_keeps_level_waits_under_half_a_second_and_only_once() {
    assert_eq!(after_an_opening(0, 200, 0, true), (400, 400));
}

/// Its picture alone could be that of a camera whose clock runs fast.
#[test]
fn a_backlog_that_drains_slowly_is_known_by_its_sound_within_seconds() {
    let mut dater = dater();
    for stamp in (0..60_000).step_by(40) {
        let now = at(stamp * 100 / 115);
        let came = dater.read(now, now, &[picture(stamp), frame(SOUND_PID, stamp)].concat());
        assert!(now < at(5_100) || !dater.dates.is_sure(now, came), "at {stamp} ms");
    }
}

/// How many pictures are let through of a backlog that comes at this `percent` of real time, with sound in
/// runs of `sound_ms`, and each read late by up to `jitter_ms`.
fn let_through(percent: i64, sound_ms: i64, jitter_ms: i64) -> usize {
    let mut dater = dater();
    let is_sure = |stamp: &i64| {
        let now = at(stamp * 100 / percent + stamp * 7_919 % 997 % (jitter_ms + 1));
        let sound = if stamp % sound_ms == 0 { frame(SOUND_PID, *stamp) } else { Vec::new() };
        let came = dater.read(now, now, &[picture(*stamp), sound].concat());
        dater.dates.is_sure(now, came) && now - dater.dates.of(came) < too_old(MAX_DELAY)
    };
    (0..60_000).step_by(40).filter(is_sure).count()
}

#[test]
fn nor_is_the_start_of_a_backlog_that_drains_slowly_played() {
    for (percent, sound_ms, jitter_ms) in
        [(105, 40, 0), (115, 40, 0), (115, 320, 20), (130, 320, 30)]
    {
        assert_eq!(let_through(percent, sound_ms, jitter_ms), 0, "{percent}%");
    }
}

#[test]
fn jitter_makes_a_source_that_keeps_level_wait_under_a_second() {
    for jitter_ms in [5, 20, 35] {
        assert!(let_through(100, 320, jitter_ms) > 1_500 - 25, "{jitter_ms} ms");
    }
}

/// It gains only 12 ms while it is waited for, as a healthy source may. See `docs/limits.md`.
#[test]
fn a_backlog_whose_gain_is_within_the_jitter_of_a_healthy_source_is_stopped_once_it_shows() {
    let let_through = let_through(103, 40, 0);
    assert!(let_through < 1_500, "{let_through} pictures");
}

#[test]
fn a_connection_that_breaks_off_within_its_backlog_has_nothing_played() {
    let mut dater = dater();
    let stamps = (0..3_000).step_by(40);
    let reads = Vec::from_iter(stamps.map(|it| dater.read(at(it / 10), at(it / 10), &picture(it))));
    let dates = dater.dates.clone();
    drop(dater);
    assert!(reads.iter().all(|&it| dates.is_sure(at(300), it) && dates.of(it) < at(-7_000)));
}

#[test]
fn a_pipes_next_writer_may_begin_with_a_backlog_too() {
    let mut dater = Dater::new(Dates::new(MAX_DELAY), false);
    (0..9_000).step_by(40).for_each(|ms| _ = age(&mut dater, ms, &picture(ms)));
    let stamps = (0..20_000).step_by(40);
    let reads = Vec::from_iter(stamps.map(|it| dater.read(at(40_000), at(40_000), &picture(it))));
    assert_eq!(dater.dates.of(reads[0]), at(32_000));
}

#[test]
fn viewers_begin_at_the_present_after_a_long_backlog_whose_age_was_known_too() {
    let mut before = dater();
    (0..10_000).step_by(40).for_each(|ms| _ = age(&mut before, ms, &picture(ms)));
    let mut after = Dater::new(before.dates.clone(), true);
    drop(before);
    let reads = Vec::from_iter((10_000..46_000).step_by(40).map(|stamp| {
        let now = at(stamp.max(40_000 + (stamp - 10_000) / 20));
        (stamp, after.read(now, now, &picture(stamp)))
    }));
    let is_playable = |came| at(42_000) - after.dates.of(came) < too_old(MAX_DELAY);
    let first = reads.into_iter().find(|it| is_playable(it.1)).unwrap().0;
    assert!((41_000..42_000).contains(&first), "{first}");
}
