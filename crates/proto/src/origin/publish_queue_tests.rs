use std::ops::Range;

use super::publish_queue::PublishQueue;
use crate::fixtures::{MAX_DELAY, at, full_generation};

const STEP_MS: i64 = 150;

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
    let mut queue = PublishQueue::new(false, MAX_DELAY);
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

/// Nothing is pushed at much over twice the stream's rate, and from this time on nothing waits.
#[track_caller]
fn assert_steady_and_caught_up_by(fates: &[Fate], millis: i64) {
    // Only the first that need not wait may follow closely, on the last that did.
    let pushed: Vec<_> =
        fates.iter().filter_map(|&(durable, went)| Some((durable, went?))).collect();
    let is_steady = |pair: &[(i64, i64)]| {
        pair[1].1 - pair[0].1 > 70 || (pair[0].1 > pair[0].0 && pair[1].1 == pair[1].0)
    };
    assert!(pushed.windows(2).all(is_steady), "{fates:?}");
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
fn a_backlog_waits_for_children_to_return_but_not_for_ever() {
    let began =
        |alone| first_push_from(&fates(std::slice::from_ref(&(9_000..12_000)), alone), 12_000);
    assert_eq!([0..0, 12_000..12_700, 12_000..40_000].map(began), [12_400, 13_100, 14_000]);
}

#[test]
fn a_second_standstill_while_it_drains_causes_no_burst() {
    assert_steady_and_caught_up_by(&fates(&[9_000..12_000, 13_000..14_500], 0..0), 20_000);
}

#[test]
fn what_is_too_old_to_arrive_in_time_is_not_pushed_and_new_input_waits_only_for_the_children() {
    for (woke, backlog) in [(15_000, 40), (15_600, 44)] {
        let fates = fates(std::slice::from_ref(&(9_000..woke)), 0..0);
        assert_eq!(fates.iter().filter(|fate| fate.1.is_none()).count(), backlog);
        assert_eq!(first_push_from(&fates, woke), woke + 400);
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
