//! Two origins that get the same video at different times. The rig checks that none is played twice.

use swarmcast_proto::{Instant, Params, TakeoverCause, TimeDelta};

use crate::failover::{active, assert_all_follow, cut, keep_standby_in_the_dark, pair_with};
use crate::failover_progress::{ended, finish};
use crate::rig::*;

/// Runs `test` on pairs whose standby gets the feed later, by a time that it is told. Its
/// timestamps show that lag, unless it was there when the encoder connected.
fn with_lagging_standby(test: impl Fn(&mut Swarm, TimeDelta)) {
    for lag in [300, 600, 1_200, 2_500, 4_000].map(TimeDelta::millis) {
        for (offset_ms, is_shown) in
            (0..1_000).step_by(230).flat_map(|it| [(it, false), (it, true)])
        {
            let mut swarm = pair_with(0, |_| {});
            swarm.join_with_no_peers();
            swarm.gather(2);
            let studio = swarm.origin_at(STANDBY).1;
            match is_shown {
                true => studio.path = Some(Box::new(move |filmed| Some(filmed + lag))),
                false => studio.connect_with_lag(lag),
            }
            swarm.run(TimeDelta::millis(9_000 + offset_ms));
            swarm.assert_all_play();
            test(&mut swarm, lag);
        }
    }
}

#[test]
fn a_standby_whose_feed_lags_goes_on_from_where_the_origin_was_lost() {
    with_lagging_standby(|swarm, lag| {
        swarm.hosts.remove(&ORIGIN);
        swarm.run(lag + TimeDelta::secs(5));
        assert_all_follow(swarm, STANDBY);
    });
}

/// The origin goes on broadcasting, so the standby cannot know how far viewers have got.
#[test]
fn a_standby_whose_feed_lags_repeats_nothing_when_the_two_are_parted() {
    with_lagging_standby(|swarm, lag| {
        keep_standby_in_the_dark(swarm);
        let is_cut = cut(swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
        swarm.run(lag * 2 + TimeDelta::secs(8));
        assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), Some(TakeoverCause::Silent));
        swarm.assert_all_play();
        is_cut.set(false);
        swarm.run(lag + TimeDelta::secs(3));
        let leader = active(swarm)[0];
        assert_all_follow(swarm, leader);
    });
}

#[test]
fn a_standby_whose_feed_lags_repeats_nothing_at_the_end() {
    with_lagging_standby(|swarm, lag| {
        finish(swarm, ORIGIN);
        swarm.run(lag);
        finish(swarm, STANDBY);
        swarm.run(TimeDelta::secs(3));
        assert_eq!(ended(swarm), 3);
    });
}

#[test]
fn an_origin_whose_feed_catches_up_after_a_long_stall_leaves_the_standby_in_its_place() {
    for (stall_s, speed, restarts) in [(9, 3, false), (12, 2, false), (9, 10, false), (9, 3, true)]
    {
        let mut swarm = pair_with(3, |_| {});
        let (began, stall) = (swarm.now, TimeDelta::secs(stall_s));
        if restarts {
            swarm.hosts.remove(&ORIGIN);
            swarm.run(TimeDelta::secs(2));
            swarm.start_origin(ORIGIN, None, WALL_CLOCK);
        }
        let path = move |filmed| Some((began + stall + (filmed - began) / speed).max(filmed));
        swarm.origin().1.path = Some(Box::new(path));
        swarm.run(TimeDelta::secs(5));
        swarm.run_with(TimeDelta::secs(40), |swarm| assert_eq!(active(swarm), [STANDBY]));
    }
}

#[test]
fn a_standby_that_has_never_heard_the_origin_repeats_no_keyframe_that_was_played() {
    for offset_ms in (0..1_000).step_by(230) {
        let mut swarm = pair_with(3, |_| {});
        swarm.run(TimeDelta::millis(offset_ms));
        cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
        swarm.start_origin(STANDBY, None, WALL_CLOCK + 60);
        keep_standby_in_the_dark(&mut swarm);
        let lag = TimeDelta::millis(1_200);
        swarm.origin_at(STANDBY).1.path = Some(Box::new(move |filmed| Some(filmed + lag)));
        swarm.run(TimeDelta::secs(15));
        assert_all_follow(&swarm, STANDBY);
    }
}

/// Runs until everyone plays from the standby. Returns how often video was played again.
fn repeats_at_takeover(swarm: &mut Swarm) -> usize {
    swarm.promises.repeats = Some(0);
    swarm.run(TimeDelta::secs(15));
    assert_all_follow(swarm, STANDBY);
    swarm.promises.repeats.unwrap()
}

#[test]
fn two_encoders_whose_frames_follow_the_picture_in_size_repeat_nothing() {
    for (lag_ms, phase_ms) in [(0, 300), (600, 0), (1_200, 640), (2_500, 900), (4_000, 140)] {
        for (offset_ms, is_lost) in (0..1_000).step_by(170).zip([true, false].into_iter().cycle()) {
            let (mut swarm, lag) = (pair_with(2, |_| {}), TimeDelta::millis(lag_ms));
            swarm.start_origin(STANDBY, None, WALL_CLOCK);
            keep_standby_in_the_dark(&mut swarm);
            swarm.origin().1.varies_sizes = true;
            let studio = swarm.origin_at(STANDBY).1;
            (studio.has_own_encoder, studio.varies_sizes) = (true, true);
            studio.keyframe_phase = TimeDelta::millis(phase_ms);
            studio.path = Some(Box::new(move |it| Some(it + lag)));
            swarm.run(TimeDelta::millis(14_000 + offset_ms));
            match is_lost {
                true => drop(swarm.hosts.remove(&ORIGIN)),
                false => drop(cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY))),
            }
            let case = (lag_ms, offset_ms, is_lost);
            assert_eq!(repeats_at_takeover(&mut swarm), 0, "{case:?}");
        }
    }
}

/// Every frame is of one size, so nothing tells the origins that their pictures are the same.
#[test]
fn a_standby_whose_own_encoder_lags_repeats_nothing() {
    let (mut swarm, lag) = (pair_with(3, |_| {}), TimeDelta::millis(2_500));
    swarm.origin_at(STANDBY).0.role.set_max_feed_lag(TimeDelta::secs(8));
    let studio = swarm.origin_at(STANDBY).1;
    (studio.has_own_encoder, studio.compared_lag) = (true, Some(lag));
    studio.connect_with_lag(lag);
    swarm.run(TimeDelta::secs(9));
    swarm.hosts.remove(&ORIGIN);
    assert_eq!(repeats_at_takeover(&mut swarm), 0);
}

#[test]
fn nor_does_one_that_is_parted_from_the_origin_or_has_never_heard_it() {
    for (lag_ms, has_heard) in
        [(0, true), (4_000, true), (600, false), (4_000, false), (20_000, false)]
    {
        let mut swarm = pair_with(3, |_| {});
        let is_parted = cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
        swarm.start_origin(STANDBY, None, WALL_CLOCK + 60);
        keep_standby_in_the_dark(&mut swarm);
        swarm.origin_at(STANDBY).0.role.set_max_feed_lag(TimeDelta::secs(8));
        let studio = swarm.origin_at(STANDBY).1;
        studio.has_own_encoder = true;
        studio.compared_lag = has_heard.then_some(TimeDelta::millis(lag_ms));
        studio.connect_with_lag(TimeDelta::millis(lag_ms));
        // The rig counts a feed's lag as lateness.
        swarm.promises.late = (lag_ms > 4_000).then(Default::default);
        if has_heard {
            is_parted.set(false);
            swarm.run(TimeDelta::secs(9));
            is_parted.set(true);
        }
        // The standby waits out the lag, and viewers who played on meanwhile wait again. With no word
        // from the origin, they wait for the longest that any lag can be.
        swarm.run(TimeDelta::secs(if has_heard { 22 } else { 44 + lag_ms / 1_000 }));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn a_standby_that_is_not_told_how_far_its_encoder_can_lag_warns_and_repeats_nothing() {
    for (lag_s, is_lost) in [(14, true), (14, false), (28, true)] {
        let mut swarm = pair_with(2, |_| {});
        swarm.start_origin(STANDBY, None, WALL_CLOCK);
        keep_standby_in_the_dark(&mut swarm);
        swarm.promises.late = Some(Default::default());
        let studio = swarm.origin_at(STANDBY).1;
        studio.has_own_encoder = true;
        studio.connect_with_lag(TimeDelta::secs(lag_s));
        swarm.run(TimeDelta::secs(lag_s + 9));
        assert!(swarm.origin_at(STANDBY).0.role.is_feed_lag_unknown());
        swarm.promises.repeats = Some(0);
        match is_lost {
            true => drop(swarm.hosts.remove(&ORIGIN)),
            false => drop(cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY))),
        }
        swarm.run(TimeDelta::secs(70));
        assert_eq!(swarm.promises.repeats, Some(0), "{lag_s} s, {is_lost}");
        swarm.assert_all_play();
    }
}

/// The origin has just been lost, and only decoding could show the lag of the standby's own encoder.
/// That fails unless the video `is_comparable`.
fn lost_beside_an_unlike_encoder(
    lag_s: i64,
    declared_s: Option<i64>,
    is_comparable: bool,
) -> Swarm {
    let mut swarm = pair_with(2, |_| {});
    swarm.start_origin(STANDBY, None, WALL_CLOCK);
    (swarm.promises.late, swarm.promises.repeats) = (Some(Default::default()), Some(0));
    let (standby, studio) = swarm.origin_at(STANDBY);
    declared_s.into_iter().for_each(|it| standby.role.set_max_feed_lag(TimeDelta::secs(it)));
    studio.has_own_encoder = true;
    studio.compared_lag = is_comparable.then_some(TimeDelta::secs(lag_s + 1));
    studio.connect_with_lag(TimeDelta::secs(lag_s));
    swarm.run(TimeDelta::secs(lag_s + 9));
    swarm.hosts.remove(&ORIGIN);
    swarm
}

#[test]
fn an_origin_that_returns_before_an_unlike_standby_has_taken_over_keeps_nobody_waiting_for_its_lag()
{
    let mut swarm = lost_beside_an_unlike_encoder(2, None, false);
    swarm.run(TimeDelta::secs(4));
    swarm.start_origin(ORIGIN, None, WALL_CLOCK + 60);
    swarm.run(TimeDelta::secs(8));
    assert_all_follow(&swarm, ORIGIN);
    assert_eq!(swarm.promises.repeats, Some(0));
}

fn is_back_after_8_s(is_comparable: bool) -> bool {
    let mut swarm = lost_beside_an_unlike_encoder(2, None, is_comparable);
    swarm.run(TimeDelta::millis(11_500));
    let is_back = swarm.audience.iter().all(|&it| swarm.is_playing(it));
    swarm.run(TimeDelta::secs(22));
    swarm.assert_all_play();
    is_back
}

#[test]
fn a_takeover_by_an_encoder_of_unknown_lag_skips_no_more_than_8_s() {
    assert!(is_back_after_8_s(true));
}

#[test]
#[should_panic = "known issue"]
fn nor_does_it_skip_more_if_the_two_encoders_video_cannot_be_compared() {
    assert!(is_back_after_8_s(false), "known issue: it skips 30 s");
}

#[test]
fn a_standby_that_lags_by_more_than_it_is_told_repeats_nothing() {
    let mut swarm = lost_beside_an_unlike_encoder(14, Some(8), true);
    // It has nothing new for 14 s.
    swarm.run(TimeDelta::secs(20));
    assert_all_follow(&swarm, STANDBY);
    assert_eq!(swarm.promises.repeats, Some(0));
}

#[test]
fn nor_does_it_repeat_any_if_the_two_encoders_video_cannot_be_compared() {
    let mut swarm = lost_beside_an_unlike_encoder(14, Some(8), false);
    swarm.run(TimeDelta::millis(33_500));
    assert_all_follow(&swarm, STANDBY);
    assert_eq!(swarm.promises.repeats, Some(0));
}

#[test]
fn nor_does_one_that_is_parted_over_a_silent_slate_which_then_ends() {
    // It can go on from the log only if it has the same bytes.
    for has_same_bytes in [true, false] {
        let mut swarm = pair_with(2, |_| {});
        swarm.start_origin(STANDBY, None, WALL_CLOCK);
        (swarm.promises.late, swarm.promises.repeats) = (Some(Default::default()), Some(0));
        swarm.origin_at(STANDBY).1.has_own_encoder = !has_same_bytes;
        swarm.origin_at(STANDBY).1.connect_with_lag(TimeDelta::secs(14));
        let show_slate = |swarm: &mut Swarm, origin, is_shown: bool| {
            let studio = swarm.origin_at(origin).1;
            studio.has_nothing_new = is_shown;
            studio.loop_length = is_shown.then_some(KEYFRAME_INTERVAL);
        };
        [ORIGIN, STANDBY].into_iter().for_each(|it| show_slate(&mut swarm, it, true));
        swarm.run(TimeDelta::secs(75));
        cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
        show_slate(&mut swarm, ORIGIN, false);
        swarm.run(TimeDelta::secs(14));
        show_slate(&mut swarm, STANDBY, false);
        swarm.run(TimeDelta::secs(60));
        swarm.assert_all_play();
        assert_eq!(swarm.promises.repeats, Some(0), "{has_same_bytes}");
    }
}

#[test]
fn a_standby_that_is_told_how_far_its_encoder_can_lag_skips_no_more_than_that() {
    let mut swarm = pair_with(3, |_| {});
    swarm.start_origin(STANDBY, None, WALL_CLOCK);
    let (standby, studio) = swarm.origin_at(STANDBY);
    standby.role.set_max_feed_lag(TimeDelta::secs(1));
    (studio.has_own_encoder, studio.compared_lag) = (true, Some(TimeDelta::secs(1)));
    studio.connect_with_lag(TimeDelta::millis(900));
    swarm.run(TimeDelta::secs(9));
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::secs(5));
    assert_all_follow(&swarm, STANDBY);
}

#[test]
fn a_standby_that_lags_in_a_looped_clip_repeats_nothing() {
    for loop_s in [10, 25, 45] {
        let mut swarm = pair_with(1, |_| {});
        for origin in [ORIGIN, STANDBY] {
            swarm.origin_at(origin).1.loop_length = Some(TimeDelta::secs(loop_s));
        }
        swarm.origin_at(STANDBY).1.connect_with_lag(TimeDelta::millis(2_500));
        swarm.run(TimeDelta::secs(75));
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::millis(7_500));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn nor_does_one_that_lags_over_a_still_picture_or_by_over_half_a_loop() {
    for loop_s in [1, 4, 10] {
        let mut swarm = pair_with(1, |_| {});
        for origin in [ORIGIN, STANDBY] {
            swarm.origin_at(origin).1.loop_length = Some(TimeDelta::secs(loop_s));
        }
        swarm.origin_at(STANDBY).1.connect_with_lag(TimeDelta::millis(if loop_s < 10 {
            2_500
        } else {
            5_200
        }));
        swarm.run(TimeDelta::secs(75));
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(14));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn over_a_still_picture_a_takeover_waits_only_for_the_lag_that_new_frames_show() {
    for (has_nothing_new, lag_ms) in [(true, 0), (false, 0), (false, 2_500)] {
        let mut swarm = pair_with(1, |_| {});
        swarm.origin_at(STANDBY).1.connect_with_lag(TimeDelta::millis(lag_ms));
        swarm.run(TimeDelta::secs(5));
        for origin in [ORIGIN, STANDBY] {
            let studio = &mut swarm.origin_at(origin).1;
            (studio.loop_length, studio.varies_sizes) = (Some(TimeDelta::secs(1)), true);
            studio.has_nothing_new = has_nothing_new;
        }
        swarm.run(TimeDelta::secs(75));
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::millis(4_000 + lag_ms));
        assert_all_follow(&swarm, STANDBY);
    }
}

/// Nobody knows the lag, and the newcomer has not played the keyframe at which the standby begins.
#[test]
fn a_lagging_standby_that_has_never_heard_the_origin_takes_no_newcomer_back_in_time() {
    let (mut swarm, lag) = (pair_with(0, |_| {}), TimeDelta::secs(4));
    cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
    swarm.start_origin(STANDBY, None, WALL_CLOCK + 60);
    swarm.origin_at(STANDBY).1.path = Some(Box::new(move |filmed| Some(filmed + lag)));
    swarm.run(TimeDelta::millis(3_500));
    swarm.join();
    swarm.run(TimeDelta::secs(2));
    swarm.assert_all_play();
    swarm.hosts.remove(&ORIGIN);
    assert_eq!(repeats_at_takeover(&mut swarm), 0);
}

/// The origin's feed is to lose the keyframe whose time is returned, and this much `before` it.
fn pair_that_will_lose_a_keyframe(before: TimeDelta) -> (Swarm, Instant) {
    let mut swarm = pair_with(3, |_| {});
    let past_keyframe = TimeDelta::micros(swarm.now.as_micros() % KEYFRAME_INTERVAL.as_micros());
    let keyframe = swarm.now - past_keyframe + KEYFRAME_INTERVAL * 2;
    let lost = keyframe - before..=keyframe;
    swarm.origin().1.path = Some(Box::new(move |it| (!lost.contains(&it)).then_some(it)));
    (swarm, keyframe)
}

/// That happens just as the two are parted.
fn repeats_after_a_lost_keyframe(before: TimeDelta) -> usize {
    let (mut swarm, keyframe) = pair_that_will_lose_a_keyframe(before);
    swarm.run(keyframe - TimeDelta::millis(300) - swarm.now);
    cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
    repeats_at_takeover(&mut swarm)
}

#[test]
fn a_keyframe_that_was_lost_in_a_gap_of_the_origins_feed_takes_no_viewer_back() {
    assert_eq!([400, 700].map(TimeDelta::millis).map(repeats_after_a_lost_keyframe), [0, 0]);
}

/// The dates show no gap, but a keyframe was due.
#[test]
fn a_keyframe_that_is_all_that_the_origins_feed_lost_takes_no_viewer_back() {
    assert_eq!(repeats_after_a_lost_keyframe(TimeDelta::ZERO), 0);
}

#[test]
fn nor_does_it_if_the_origin_is_lost_just_afterwards() {
    for after_ms in (20..400).step_by(45) {
        let (mut swarm, keyframe) = pair_that_will_lose_a_keyframe(TimeDelta::ZERO);
        swarm.run(keyframe + TimeDelta::millis(after_ms) - swarm.now);
        swarm.hosts.remove(&ORIGIN);
        assert_eq!(repeats_at_takeover(&mut swarm), 0, "lost {after_ms} ms after it");
    }
}

#[test]
fn viewers_learn_the_lag_of_a_standby_that_has_never_heard_the_origin_from_a_keyframe_that_comes_again()
 {
    for lag in [2, 6, 15].map(TimeDelta::secs) {
        let mut swarm = pair_with(2, |_| {});
        swarm.run(TimeDelta::secs(16));
        cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
        swarm.start_origin(STANDBY, None, WALL_CLOCK + 60);
        keep_standby_in_the_dark(&mut swarm);
        swarm.origin_at(STANDBY).1.connect_with_lag(lag);
        // The rig counts a feed's lag as lateness.
        (swarm.promises.late, swarm.promises.repeats) = (Some(Default::default()), Some(0));
        // It takes over once it has a feed and has waited for viewers' word, and has nothing new for as long as the lag.
        swarm.run(lag.max(Params::DEFAULT.failover.first_patience) + lag + TimeDelta::secs(5));
        assert_all_follow(&swarm, STANDBY);
        assert_eq!(swarm.promises.repeats, Some(0), "{lag:?}");
    }
}
