//! Everyone hears that the broadcast has ended, and nobody hears so falsely.

use std::net::SocketAddr;

use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{Event, Rate, State, TimeDelta};

use crate::failover::{active, cut, pair_with};
use crate::failover_progress::{end_alone_after, ended, finish};
use crate::rig::*;
use crate::successors::join_the_edge;

/// Runs until the origin would exit, takes it away, and leaves viewers time to finish.
fn run_to_the_end(swarm: &mut Swarm) {
    let (ended, mut now) = (swarm.now, swarm.now);
    while !swarm.origin().0.role.is_done(now) {
        assert!(now - ended < TimeDelta::secs(65), "the origin does not exit");
        swarm.run(TimeDelta::millis(10));
        now = swarm.now;
    }
    swarm.hosts.remove(&ORIGIN);
    swarm.run(MAX_DELAY);
}

#[test]
fn those_who_wait_for_a_place_hear_of_the_end() {
    let takers: fn(&mut Swarm) -> SocketAddr = |swarm| {
        let viewer = swarm.join();
        swarm.viewer(viewer).set_max_upload(Some(Rate::ZERO));
        viewer
    };
    for join in [takers, Swarm::join_with_no_peers] {
        let mut swarm = Swarm::playing(0);
        for _ in 0..10 {
            join(&mut swarm);
            swarm.run(TimeDelta::secs(4));
        }
        assert!(swarm.audience.iter().any(|viewer| swarm.hosts[viewer].played().count() == 0));
        finish(&mut swarm, ORIGIN);
        run_to_the_end(&mut swarm);
        assert_eq!(ended(&swarm), 10);
    }
}

#[test]
fn a_viewer_that_comes_back_after_the_end_reports_what_it_missed() {
    let mut swarm = Swarm::playing(3);
    let away = swarm.audience[2];
    swarm.host(away).paused = true;
    swarm.run(TimeDelta::secs(10));
    finish(&mut swarm, ORIGIN);
    swarm.run(TimeDelta::millis(7_400));
    swarm.host(away).socket.clear();
    swarm.host(away).paused = false;
    run_to_the_end(&mut swarm);
    assert_eq!(ended(&swarm), 3);
    let last = swarm.newest().id();
    let is_gap = |(_, it): &(_, Event)| matches!(it, Event::Skip { until, .. } if *until == last);
    assert!(swarm.hosts[&away].events.iter().any(is_gap));
}

#[test]
fn a_disk_that_stalls_at_the_end_does_not_lose_it() {
    let mut swarm = Swarm::playing(3);
    swarm.origin().1.disk_stalled = true;
    finish(&mut swarm, ORIGIN);
    swarm.run(TimeDelta::secs(9));
    swarm.origin().1.disk_stalled = false;
    swarm.run(TimeDelta::millis(16));
    run_to_the_end(&mut swarm);
    assert_eq!(ended(&swarm), 3);
}

#[test]
fn the_end_of_an_earlier_broadcast_ends_nothing() {
    let mut swarm = Swarm::playing(0);
    finish(&mut swarm, ORIGIN);
    swarm.run(TimeDelta::secs(1));
    let last = Box::new(swarm.newest().manifest().clone());
    assert!(last.last);
    swarm.start_origin(ORIGIN, Some(last.id.epoch), WALL_CLOCK);
    swarm.origin().1.camera_off = true;
    swarm.meddler = Some(Box::new(move |it| {
        let token = it.payload().and_then(|it| it.token());
        let replay = token.map(|token| TrackerMessage::Ended(token, last.clone()));
        let replay = replay.map(|replay| Datagram::send_unconnected(it.from, it.to, &replay));
        replay.into_iter().chain([it]).collect()
    }));
    swarm.join();
    swarm.run(TimeDelta::secs(20));
    swarm.origin().1.camera_off = false;
    swarm.gather(0);
    assert!(!swarm.honest_events().any(|it| *it == Event::State(State::Ended)));
}

#[test]
#[should_panic = "known issue"]
fn a_viewer_that_is_cut_off_until_the_origin_has_gone_ends_too() {
    let mut swarm = Swarm::playing(1);
    let viewer = swarm.audience[0];
    let in_force = cut(&mut swarm, move |from, _| from == viewer);
    finish(&mut swarm, ORIGIN);
    run_to_the_end(&mut swarm);
    in_force.set(false);
    swarm.run(TimeDelta::secs(120));
    assert_eq!(ended(&swarm), 1, "known issue: it is still waiting");
}

#[test]
fn a_long_queue_hears_of_the_end_at_once_even_if_it_takes_turns_with_a_separate_tracker() {
    for has_tracker in [false, true] {
        let mut swarm = Swarm::playing(0);
        if has_tracker {
            swarm.start_tracker(Rate::kbps(2_000));
        }
        for _ in 0..40 {
            let viewer = swarm.join();
            swarm.viewer(viewer).set_max_upload(Some(Rate::ZERO));
            swarm.run(TimeDelta::millis(200));
        }
        swarm.run(TimeDelta::secs(40));
        let waiting = swarm.audience.iter().filter(|it| swarm.hosts[it].played().count() == 0);
        assert!(waiting.count() >= 20);
        finish(&mut swarm, ORIGIN);
        let (limit, mut now) = (swarm.now + MAX_DELAY + TimeDelta::secs(1), swarm.now);
        while now < limit {
            if swarm.hosts.contains_key(&ORIGIN) && swarm.origin().0.role.is_done(now) {
                swarm.hosts.remove(&ORIGIN);
            }
            swarm.run(TimeDelta::millis(10));
            now = swarm.now;
        }
        assert_eq!(ended(&swarm), 40, "with a tracker: {has_tracker}");
    }
}

#[test]
fn the_standby_signs_the_end_if_the_origin_is_lost_after_the_last_keyframe() {
    for (lost_ms, has_tracker) in [(0, false), (300, true), (2_800, false), (2_800, true)] {
        let mut swarm = pair_with(3, |swarm| {
            if has_tracker {
                swarm.start_tracker(CAP);
            }
        });
        join_the_edge(&mut swarm, &[ORIGIN, STANDBY]);
        for origin in [ORIGIN, STANDBY] {
            swarm.origin_at(origin).1.keyframe_interval = Some(TimeDelta::secs(4));
        }
        swarm.run(TimeDelta::millis(12_700 - swarm.now.as_micros() / 1_000 % 4_000));
        end_alone_after(&mut swarm, STANDBY, 0);
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::millis(lost_ms));
        finish(&mut swarm, STANDBY);
        swarm.run_with(TimeDelta::secs(25), |swarm| {
            let now = swarm.now;
            if swarm.hosts.contains_key(&STANDBY) && swarm.origin_at(STANDBY).0.role.is_done(now) {
                swarm.hosts.remove(&STANDBY);
            }
        });
        assert_eq!(ended(&swarm), 4, "{lost_ms} ms, {has_tracker}");
        assert!(!swarm.hosts.contains_key(&STANDBY));
    }
}

#[test]
fn an_origin_that_has_left_the_broadcast_to_the_other_does_not_end_it() {
    let mut swarm = pair_with(3, |_| {});
    finish(&mut swarm, STANDBY);
    swarm.run(TimeDelta::secs(2));
    cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
    swarm.run(TimeDelta::secs(10));
    swarm.assert_undisturbed();
    assert!(swarm.promises.durable.values().all(|it| !it.manifest().last));
}

/// The encoder leaves, and these origins restart on their own logs.
fn restarted_off_air(origins: &[SocketAddr]) -> Swarm {
    let mut swarm = pair_with(3, |_| {});
    [ORIGIN, STANDBY].into_iter().for_each(|it| swarm.origin_at(it).1.camera_off = true);
    swarm.run(TimeDelta::secs(5));
    let newest = swarm.newest().clone();
    for &at in origins {
        swarm.start_origin(at, Some(newest.id().epoch), WALL_CLOCK);
        let (origin, studio) = swarm.origin_at(at);
        origin.role.recall(std::slice::from_ref(&newest));
        studio.camera_off = true;
    }
    swarm.run(TimeDelta::secs(5));
    swarm
}

#[test]
fn of_two_that_stand_by_one_signs_the_end_once_both_inputs_are_over() {
    for restarted in [&[ORIGIN][..], &[ORIGIN, STANDBY]] {
        for (order, apart_s) in
            [([ORIGIN, STANDBY], 0), ([ORIGIN, STANDBY], 20), ([STANDBY, ORIGIN], 20)]
        {
            let mut swarm = restarted_off_air(restarted);
            finish(&mut swarm, order[0]);
            swarm.run(TimeDelta::secs(apart_s));
            assert!(swarm.promises.durable.values().all(|it| !it.manifest().last));
            finish(&mut swarm, order[1]);
            swarm.run(MAX_DELAY);
            assert_eq!(
                (ended(&swarm), active(&swarm)),
                (3, vec![ORIGIN]),
                "{restarted:?}, {order:?}"
            );
        }
    }
}

#[test]
fn a_restarted_origin_whose_partner_is_lost_signs_the_end_only_on_the_operators_word() {
    let mut swarm = restarted_off_air(&[ORIGIN, STANDBY]);
    swarm.hosts.remove(&ORIGIN);
    finish(&mut swarm, STANDBY);
    swarm.run(TimeDelta::secs(20));
    assert_eq!(ended(&swarm), 0);
    end_alone_after(&mut swarm, STANDBY, 0);
    swarm.run(MAX_DELAY);
    assert_eq!(ended(&swarm), 3);
}

/// Some of them are playing, some are queued, and one has just left the swarm, for want of parents.
#[test]
fn viewers_whose_machines_stall_until_the_origin_has_gone_end_too() {
    for before_ms in [None, Some(0), Some(3_000)] {
        let mut swarm = Swarm::playing(0);
        for _ in 0..8 {
            let viewer = swarm.join();
            swarm.viewer(viewer).set_max_upload(Some(Rate::ZERO));
            swarm.run(TimeDelta::secs(1));
        }
        let stall = |swarm: &mut Swarm, is_stalled| {
            swarm.audience.clone().into_iter().for_each(|it| swarm.host(it).paused = is_stalled);
        };
        let before = TimeDelta::millis(before_ms.unwrap_or(0));
        swarm.run(TimeDelta::secs(17) - before);
        stall(&mut swarm, before_ms.is_some());
        swarm.run(before);
        finish(&mut swarm, ORIGIN);
        swarm.run(TimeDelta::secs(1));
        stall(&mut swarm, true);
        run_to_the_end(&mut swarm);
        stall(&mut swarm, false);
        swarm.run(TimeDelta::secs(2));
        assert_eq!(ended(&swarm), 8, "{before_ms:?}");
    }
}
