use std::ops::Range;

use crate::fixtures::{MAX_DELAY, at, full_generation};
use crate::origin::stream::publish_queue::PublishQueue;
use crate::params::SeedingParams;

const PARAMS: &SeedingParams = &SeedingParams::DEFAULT;
const STEP_MS: i64 = 150;
/// Not taken from the parameters, or a larger burst would pass unnoticed.
const BURST_MS: i64 = 500;

/// When a generation became durable, and when it was pushed if it was, in ms.
type Fate = (i64, Option<i64>);

/// Half a minute of stream, from an origin that stands `still` at times, and has no children
/// while `alone`.
fn fates(still: &[Range<i64>], alone: Range<i64>) -> Vec<Fate> {
    let dates = |made: i64| match still.iter().find(|it| it.contains(&(made + STEP_MS))) {
        Some(standstill) => (standstill.end, made.min(standstill.start)),
        None => (made + STEP_MS, made),
    };
    let input: Vec<_> = (0..200).map(|seq| dates(seq * STEP_MS)).collect();
    let mut fates: Vec<Fate> = input.iter().map(|&(durable, _)| (durable, None)).collect();
    let mut queue = PublishQueue::new(PARAMS, false, MAX_DELAY);
    for millis in (0..40_000).filter(|millis| !still.iter().any(|it| it.contains(millis))) {
        queue.note_children(at(millis), !alone.contains(&millis));
        for (seq, &(_, date)) in input.iter().enumerate().filter(|(_, it)| it.0 == millis) {
            queue.push(at(date), full_generation(seq as u32));
        }
        while let Some(released) = queue.pop(at(millis)) {
            let seq = released.generation.id().seq as usize;
            fates[seq].1 = (!released.is_stale).then_some(millis);
        }
    }
    fates
}

/// When the first push from this time on went.
fn first_push_from(fates: &[Fate], millis: i64) -> i64 {
    fates.iter().filter_map(|fate| fate.1).find(|&went| went >= millis).unwrap()
}

/// Beyond one burst, nothing is pushed at over twice the stream's rate, and from this time on nothing waits.
#[track_caller]
fn assert_steady_and_caught_up_by(fates: &[Fate], millis: i64) {
    let pushed: Vec<_> = fates.iter().filter_map(|fate| fate.1).collect();
    for (first, began) in pushed.iter().enumerate() {
        for (count, went) in pushed[first..].iter().enumerate() {
            let allowed = 2 * (went - began) + BURST_MS;
            assert!(count as i64 * (STEP_MS - 10) <= allowed, "{fates:?}");
        }
    }
    let mut later = fates.iter().filter(|(durable, _)| *durable >= millis);
    assert!(later.all(|&(durable, went)| went == Some(durable)), "{fates:?}");
}

#[test]
fn a_steady_stream_is_never_held() {
    assert_steady_and_caught_up_by(&fates(&[], 0..0), 0);
}

#[test]
fn a_backlog_drains_whole_and_steadily_in_a_few_seconds() {
    let fates = fates(std::slice::from_ref(&(9_000..12_000)), 0..0);
    assert!(fates.iter().all(|fate| fate.1.is_some()));
    assert_steady_and_caught_up_by(&fates, 16_650);
}

#[test]
fn a_second_standstill_while_it_drains_causes_no_burst() {
    assert_steady_and_caught_up_by(&fates(&[9_000..12_000, 13_000..14_500], 0..0), 20_000);
}

#[test]
fn what_is_too_old_to_arrive_in_time_is_not_pushed_and_new_input_does_not_wait_for_it() {
    for (woke, backlog) in [(15_000, 40), (15_600, 44)] {
        let fates = fates(std::slice::from_ref(&(9_000..woke)), 0..0);
        let mut backlog = fates.iter().filter(|fate| fate.0 == woke).take(backlog);
        assert!(backlog.all(|fate| fate.1.is_none_or(|went| went < 9_000 + 6_400)), "{fates:?}");
        assert!(first_push_from(&fates, woke) <= woke + STEP_MS);
        assert_steady_and_caught_up_by(&fates, woke + 1_050);
    }
}

#[test]
fn a_keyframe_that_returning_viewers_would_look_back_to_has_waited_for_them() {
    let (seq, came) = (100, 100 * STEP_MS);
    assert!(full_generation(seq).manifest().keyframe);
    for back in (came..came + 2_000).step_by(100) {
        let fates = fates(&[], 5_000..back);
        assert_eq!(fates[seq as usize].1, Some(back + 400));
        assert_steady_and_caught_up_by(&fates[seq as usize..], back + 10_000);
    }
}
