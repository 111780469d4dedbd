//! An origin that stands still or is cut off must not take that for the other's death.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;

use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{TakeoverCause, TimeDelta};

use crate::failover::{
    active, assert_all_follow, cut, epochs, keep_standby_in_the_dark, pair, pair_with,
};
use crate::failover_progress::{end_alone_after, ended, finish};
use crate::rig::*;
use crate::successors::join_the_edge;

#[test]
fn an_input_that_ends_while_the_origin_stands_still_leaves_the_broadcast_to_the_standby() {
    for pause_ms in [500, 800, 1_400, 5_000] {
        let mut swarm = pair_with(3, |_| {});
        swarm.host(ORIGIN).paused = true;
        swarm.run(TimeDelta::millis(pause_ms));
        swarm.host(ORIGIN).paused = false;
        finish(&mut swarm, ORIGIN);
        swarm.run(TimeDelta::secs(5));
        assert_eq!(ended(&swarm), 0, "after {pause_ms} ms");
        assert_all_follow(&swarm, STANDBY);
        assert!(swarm.promises.durable.values().all(|it| !it.manifest().last));
    }
}

#[test]
fn the_broadcast_ends_if_the_standby_is_lost_as_the_input_runs_out() {
    let mut swarm = pair_with(3, |_| {});
    swarm.hosts.remove(&STANDBY);
    end_alone_after(&mut swarm, ORIGIN, 0);
    finish(&mut swarm, ORIGIN);
    swarm.run(TimeDelta::secs(3));
    assert_eq!(ended(&swarm), 3);
}

#[test]
fn a_standby_that_stands_still_leaves_a_healthy_origin_in_its_place() {
    for pause_ms in [560, 700, 1_000, 3_000, 10_000] {
        let mut swarm = pair_with(3, |_| {});
        for _ in 0..4 {
            swarm.host(STANDBY).paused = true;
            swarm.run(TimeDelta::millis(pause_ms));
            swarm.host(STANDBY).paused = false;
            let after = TimeDelta::millis(2_270);
            swarm.run_with(after, |swarm| assert_eq!(active(swarm), [ORIGIN], "{pause_ms} ms"));
        }
        swarm.assert_undisturbed();
    }
}

#[test]
fn so_does_one_that_stands_still_with_the_origin_and_wakes_first() {
    for viewers in [0, 3] {
        let mut swarm = pair_with(viewers, |_| {});
        for pause_ms in (50..=1_550).step_by(150) {
            [ORIGIN, STANDBY].into_iter().for_each(|it| swarm.host(it).paused = true);
            swarm.run(TimeDelta::millis(pause_ms));
            for (woken, then_ms) in [(STANDBY, 40), (ORIGIN, 1_270)] {
                swarm.host(woken).paused = false;
                swarm.run_with(TimeDelta::millis(then_ms), |swarm| {
                    assert_eq!(active(swarm), [ORIGIN], "{pause_ms} ms, {viewers} viewers");
                });
            }
        }
    }
}

#[test]
fn a_standby_that_keeps_standing_still_takes_over_all_the_same() {
    let mut swarm = pair_with(3, |_| {});
    swarm.hosts.remove(&ORIGIN);
    for is_paused in [true, false].repeat(15) {
        swarm.host(STANDBY).paused = is_paused;
        swarm.run(TimeDelta::millis(200));
    }
    assert_all_follow(&swarm, STANDBY);
}

#[test]
fn a_standby_that_is_cut_off_leaves_a_healthy_origin_in_its_place() {
    for join in [Swarm::join, Swarm::join_with_no_peers] {
        for cut_ms in [600, 1_000, 4_000, 7_000, 20_000] {
            let mut swarm = pair_with(0, |_| {});
            (0..2).for_each(|_| _ = join(&mut swarm));
            swarm.gather(0);
            for _ in 0..3 {
                let in_force = cut(&mut swarm, |from, _| from == STANDBY);
                swarm.run(TimeDelta::millis(cut_ms));
                in_force.set(false);
                swarm.run(TimeDelta::millis(8_300));
                assert_eq!(active(&swarm), [ORIGIN], "after {cut_ms} ms");
            }
            swarm.assert_undisturbed();
            assert!(swarm.audience.iter().all(|&viewer| epochs(&swarm, viewer).len() == 1));
        }
    }
}

#[test]
fn so_does_one_that_is_cut_off_one_way() {
    for (is_mute, cut_s, has_tracker) in
        [(true, 4, false), (true, 4, true), (true, 20, true), (false, 8, true), (false, 20, false)]
    {
        let mut swarm = pair_with(3, |swarm| {
            if has_tracker {
                swarm.start_tracker(CAP);
            }
        });
        join_the_edge(&mut swarm, &[ORIGIN, STANDBY]);
        swarm.meddler = Some(Box::new(move |it| {
            Vec::from_iter((STANDBY != if is_mute { it.from } else { it.to }).then_some(it))
        }));
        swarm.run(TimeDelta::secs(cut_s));
        swarm.meddler = None;
        swarm.run(TimeDelta::secs(8));
        assert_eq!(active(&swarm), [ORIGIN], "{is_mute}, {cut_s} s, {has_tracker}");
        swarm.assert_undisturbed();
    }
}

#[test]
fn a_standby_whose_children_are_lost_with_the_origin_takes_over_all_the_same() {
    let mut swarm = pair();
    swarm.hosts.retain(|&at, _| at == STANDBY);
    swarm.audience.clear();
    swarm.run(TimeDelta::secs(9));
    assert_eq!(active(&swarm), [STANDBY]);
}

#[test]
fn an_origin_that_stands_still_does_not_give_way_to_a_partner_with_no_feed() {
    let mut swarm = pair_with(3, |_| {});
    swarm.origin_at(STANDBY).1.camera_off = true;
    swarm.run(TimeDelta::secs(3));
    swarm.host(ORIGIN).paused = true;
    swarm.run(TimeDelta::millis(1_400));
    swarm.host(ORIGIN).paused = false;
    swarm.run_with(TimeDelta::secs(5), |swarm| assert_eq!(active(swarm), [ORIGIN]));
    swarm.assert_undisturbed();
}

#[test]
fn an_origin_whose_disk_hung_a_moment_ago_takes_over_as_quickly_as_ever() {
    let mut swarm = pair_with(3, |_| {});
    swarm.origin().1.disk_stalled = true;
    swarm.run(TimeDelta::secs(9));
    swarm.origin().1.disk_stalled = false;
    swarm.run(TimeDelta::secs(3));
    finish(&mut swarm, STANDBY);
    swarm.run(TimeDelta::secs(5));
    assert_all_follow(&swarm, ORIGIN);
}

/// Runs for `span`, while the heartbeats of each of the `senders` are held up by a `delay`, which is
/// given the time so far.
fn run_with_late_heartbeats(
    swarm: &mut Swarm,
    senders: &'static [SocketAddr],
    span: TimeDelta,
    delay: impl Fn(TimeDelta) -> TimeDelta,
) {
    let (sent, began, mut held) = (Rc::new(RefCell::new(Vec::new())), swarm.now, VecDeque::new());
    let tap = sent.clone();
    swarm.meddler = Some(Box::new(move |it| match it.payload() {
        Some(TrackerMessage::Heartbeat(_)) if senders.contains(&it.from) => {
            tap.borrow_mut().push(it);
            vec![]
        }
        _ => vec![it],
    }));
    swarm.run_with(span, |swarm| {
        let due = swarm.now + delay(swarm.now - began);
        held.extend(sent.take().into_iter().map(|it| (due, it)));
        let count = held.partition_point(|(due, _)| *due <= swarm.now);
        held.drain(..count).for_each(|(_, it)| swarm.inject(it));
    });
}

#[test]
fn a_queue_between_the_origins_leaves_a_healthy_one_in_its_place() {
    let cases: [(&[_], _); 3] =
        [(&[ORIGIN], 1_000), (&[STANDBY], 1_000), (&[ORIGIN, STANDBY], 320)];
    for (senders, deepest_ms) in cases {
        let mut swarm = pair_with(3, |_| {});
        let filling = |time| TimeDelta::millis(deepest_ms).min(time);
        run_with_late_heartbeats(&mut swarm, senders, TimeDelta::secs(10), filling);
        assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), None, "from {senders:?}");
        swarm.assert_undisturbed();
    }
}

#[test]
fn one_that_ails_behind_such_a_queue_is_replaced_all_the_same() {
    let mut swarm = pair_with(3, |_| {});
    swarm.origin().1.camera_off = true;
    let filling = |time| TimeDelta::millis(900).min(time);
    run_with_late_heartbeats(&mut swarm, &[ORIGIN], TimeDelta::secs(6), filling);
    assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), Some(TakeoverCause::BehindFeed));
    assert_all_follow(&swarm, STANDBY);
}

#[test]
fn heartbeats_that_are_released_ever_more_slowly_do_not_put_a_takeover_off_for_long() {
    // One that can go on from the log does so at the first long gap.
    for (has_own_encoder, cause) in [(true, TakeoverCause::Delayed), (false, TakeoverCause::Silent)]
    {
        let mut swarm = pair_with(3, |_| {});
        keep_standby_in_the_dark(&mut swarm);
        let (standby, studio) = swarm.origin_at(STANDBY);
        standby.role.set_max_feed_lag(TimeDelta::ZERO);
        (studio.has_own_encoder, studio.compared_lag) = (has_own_encoder, Some(TimeDelta::ZERO));
        swarm.run(TimeDelta::millis(if has_own_encoder { 5_000 } else { 0 }));
        run_with_late_heartbeats(&mut swarm, &[ORIGIN], TimeDelta::secs(3), |time| time * 6);
        assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), Some(cause));
    }
}
