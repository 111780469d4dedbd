//! What two origins have measured of their feeds lasts only as long as the sources that it was measured on.

use swarmcast_proto::TimeDelta;

use crate::failover::{assert_all_follow, pair_with};
use crate::rig::*;

#[test]
fn a_standby_whose_encoder_is_replaced_by_one_with_more_delay_repeats_nothing() {
    for (was_its_own, before_loss_ms) in [(true, 20_000), (false, 1_500)] {
        let mut swarm = pair_with(2, |_| {});
        swarm.origin().1.varies_sizes = true;
        let studio = swarm.origin_at(STANDBY).1;
        (studio.has_own_encoder, studio.varies_sizes) = (was_its_own, true);
        swarm.run(TimeDelta::secs(30));

        let (standby, studio) = swarm.origin_at(STANDBY);
        (studio.has_own_encoder, studio.varies_sizes) = (true, false);
        studio.connect_with_lag(TimeDelta::secs(4));
        // Decoding needs some seconds of the new source.
        studio.compared_lag = was_its_own.then_some(TimeDelta::secs(4));
        standby.role.on_new_source();
        standby.role.set_max_feed_lag(TimeDelta::secs(8));
        swarm.run(TimeDelta::millis(4_000 + before_loss_ms));
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(if was_its_own { 15 } else { 37 }));
        assert_all_follow(&swarm, STANDBY);
    }
}

/// The origin sends nothing while it waits for that encoder to catch up, so the standby takes over.
#[test]
fn a_takeover_as_the_origin_changes_to_the_standbys_later_encoder_repeats_nothing() {
    for lag in [2_500, 3_000, 4_000].map(TimeDelta::millis) {
        for (offset_ms, varies_sizes) in (0..1_000).step_by(230).zip([false, true].repeat(3)) {
            let mut swarm = pair_with(0, |_| {});
            swarm.join_with_no_peers();
            swarm.gather(2);
            let main = &mut swarm.origin().1;
            (main.has_own_encoder, main.varies_sizes) = (true, varies_sizes);
            let backup = swarm.origin_at(STANDBY).1;
            backup.varies_sizes = varies_sizes;
            backup.connect_with_lag(lag);
            swarm.run(TimeDelta::millis(40_000 + offset_ms));

            let past = TimeDelta::micros(swarm.now.as_micros() % KEYFRAME_INTERVAL.as_micros());
            let keyframe = swarm.now - past + KEYFRAME_INTERVAL;
            let (origin, studio) = swarm.origin();
            studio.has_own_encoder = false;
            studio.connect_with_lag(lag);
            studio.path = Some(Box::new(move |it| (it >= keyframe).then_some(it + lag)));
            origin.role.on_new_source();
            swarm.run(lag + TimeDelta::secs(6));
            assert_all_follow(&swarm, STANDBY);
        }
    }
}

/// No keyframe is the same at both, as with a ladder at each.
#[test]
fn a_standby_that_is_behind_in_the_same_file_waits_out_just_that() {
    let (mut swarm, lag) = (pair_with(2, |_| {}), TimeDelta::secs(2));
    let now = swarm.now;
    swarm.origin().0.role.place_file(now, 1, now - lag);
    let (standby, studio) = swarm.origin_at(STANDBY);
    standby.role.place_file(now, 1, now);
    studio.has_own_encoder = true;
    studio.connect_with_lag(lag);
    swarm.run(TimeDelta::secs(9));
    swarm.hosts.remove(&ORIGIN);
    swarm.run(lag + TimeDelta::secs(5));
    assert_all_follow(&swarm, STANDBY);
}

#[test]
fn only_an_origin_that_stands_by_far_behind_in_the_same_file_adopts_the_others_start() {
    let adopts = |behind, len, lag_s| {
        let mut swarm = pair_with(1, |_| {});
        let (late, early) = (swarm.now, swarm.now - TimeDelta::secs(lag_s));
        let ahead = if behind == STANDBY { ORIGIN } else { STANDBY };
        swarm.origin_at(ahead).0.role.place_file(late, 1, early);
        swarm.run(TimeDelta::secs(1));
        let now = swarm.now;
        swarm.origin_at(behind).0.role.place_file(now, len, late) - early < TimeDelta::millis(100)
    };
    assert!(adopts(STANDBY, 1, 9) && adopts(STANDBY, 1, 7_200));
    assert!(!adopts(STANDBY, 1, 5) && !adopts(STANDBY, 2, 60) && !adopts(ORIGIN, 1, 60));
}

#[test]
fn one_encoder_that_connects_again_as_the_origin_dies_is_not_taken_for_another() {
    let mut swarm = pair_with(2, |_| {});
    swarm.hosts.remove(&ORIGIN);
    swarm.origin_at(STANDBY).1.camera_off = true;
    swarm.run(TimeDelta::secs(1));
    let (standby, studio) = swarm.origin_at(STANDBY);
    studio.camera_off = false;
    standby.role.on_new_source();
    swarm.run(TimeDelta::secs(5));
    assert_all_follow(&swarm, STANDBY);
}

#[test]
fn nor_is_one_whose_last_keyframe_was_damaged_on_its_way_to_the_origin() {
    let mut swarm = pair_with(2, |_| {});
    swarm.origin().1.has_own_encoder = true;
    swarm.run(KEYFRAME_INTERVAL);
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::secs(5));
    assert_all_follow(&swarm, STANDBY);
}
