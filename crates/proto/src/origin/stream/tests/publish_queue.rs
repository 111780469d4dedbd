use std::ops::Range;

use crate::fixtures::{MAX_DELAY, at, full_generation};
use crate::origin::stream::publish_queue::PublishQueue;
use crate::params::SeedingParams;
use crate::{Rate, TimeDelta};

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

/// What became of a stream that runs at 1.5 times its price during some `scenes`.
struct Smoothed {
    /// When each generation came and went, in ms.
    times: Vec<(i64, i64)>,
    /// When the queue first called for a cutoff.
    filled: Option<i64>,
}

impl Smoothed {
    fn new(scenes: &[(i64, i64)], bearable_excess: f64, max_delay: TimeDelta) -> Self {
        let price = Rate::of(full_generation(0).manifest().len.into(), TimeDelta::millis(STEP_MS));
        let mut queue = PublishQueue::new(PARAMS, false, max_delay);
        queue.smoother.set_limit(price, Some(bearable_excess));
        let (mut times, mut filled, mut next) = (Vec::new(), None, 0);
        for millis in 0..60_000 {
            if millis == next && millis < 55_000 {
                queue.push(at(millis), full_generation(times.len() as u32));
                times.push((millis, i64::MAX));
                let is_busy = scenes.iter().any(|&(from, to)| (from..to).contains(&millis));
                next += if is_busy { STEP_MS * 2 / 3 } else { STEP_MS };
            }
            while let Some(released) = queue.pop(at(millis)) {
                assert!(!released.is_stale);
                times[released.generation.id().seq as usize].1 = millis;
            }
            filled = filled.or(queue.smoother.is_filling_up().then_some(millis));
        }
        Self { times, filled }
    }

    fn longest_hold_from(&self, millis: i64) -> i64 {
        let later = self.times.iter().filter(|(came, _)| *came >= millis);
        later.map(|(came, went)| went - came).max().unwrap()
    }
}

#[test]
fn a_scene_that_the_swarm_can_carry_is_not_held() {
    assert_eq!(Smoothed::new(&[(3_000, 30_000)], 0.55, MAX_DELAY).longest_hold_from(0), 0);
}

#[test]
fn nor_is_a_stream_at_its_price_whatever_viewers_claim() {
    assert_eq!(Smoothed::new(&[], -0.9, MAX_DELAY).longest_hold_from(0), 0);
}

#[test]
fn a_backlog_is_not_taken_for_a_scene() {
    let price = Rate::of(full_generation(0).manifest().len.into(), TimeDelta::millis(STEP_MS));
    let mut queue = PublishQueue::new(PARAMS, false, MAX_DELAY);
    queue.smoother.set_limit(price, Some(0.0));
    (0..20).for_each(|seq| queue.push(at(i64::from(seq) * STEP_MS), full_generation(seq)));
    assert_eq!(queue.smoother.hold(), TimeDelta::ZERO);
}

#[test]
fn a_short_scene_goes_out_no_faster_than_the_swarm_can_carry_and_the_delay_then_passes() {
    let smoothed = Smoothed::new(&[(3_000, 9_000)], 0.2, MAX_DELAY);
    for span in smoothed.times.windows(41) {
        assert!(span[40].1 - span[0].1 + BURST_MS + 1 >= 40 * STEP_MS * 10 / 12);
    }
    assert_eq!((smoothed.filled, smoothed.longest_hold_from(16_000)), (None, 0));
}

#[test]
fn a_long_scene_is_held_for_2_5_s_at_most_and_for_less_under_a_tight_bound() {
    for (max_delay, most) in [(MAX_DELAY, 2_500), (TimeDelta::secs(3), 1_000)] {
        let smoothed = Smoothed::new(&[(3_000, 50_000)], 0.0, max_delay);
        assert_eq!(smoothed.longest_hold_from(0), most);
        let overflowed = smoothed.times.iter().find(|(came, went)| went - came == most).unwrap();
        assert!(smoothed.filled.unwrap() <= overflowed.0, "that one is signed with a cutoff");
    }
}

#[test]
fn short_scenes_that_leave_no_time_to_catch_up_fill_the_queue_between_them() {
    let scenes = [(3_000, 7_000), (10_000, 14_000), (17_000, 21_000)];
    assert_eq!(Smoothed::new(&scenes[..1], 0.1, MAX_DELAY).filled, None);
    assert!(Smoothed::new(&scenes, 0.1, MAX_DELAY).filled.is_some());
}
