use swarmcast_media::ts::samples::{H264, VIDEO_PID, pes, tables, time_signal};

use super::*;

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
    Dater::new(Dates::default(), true)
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
    (11_600..=12_000).contains(&age_ms)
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
fn timestamps_that_begin_again_end_a_lag_only_where_we_cannot_hang_up() {
    assert!(is_12_s(age(&mut lagging(dater()), 13_040, &picture(0))));
    assert_eq!(age(&mut lagging(Dater::new(Dates::default(), false)), 13_040, &picture(0)), 0);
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
    assert_eq!(ages, [26, 16, 0]);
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
