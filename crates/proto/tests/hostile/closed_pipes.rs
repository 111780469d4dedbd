//! One origin's pipe closes while the other origin cannot be heard.

use swarmcast_proto::{Instant, Origin, TimeDelta};

use crate::failover::{assert_all_follow, cut, pair_with};
use crate::failover_progress::{end_alone_after, ended, finish};
use crate::rig::*;
use crate::successors::join_the_edge;

fn piped_pair() -> Swarm {
    with_pipes(pair_with(2, |_| {}))
}

/// Each has `--end-after 30`.
fn with_pipes(swarm: Swarm) -> Swarm {
    let mut swarm = with_no_word(swarm);
    [ORIGIN, STANDBY].into_iter().for_each(|at| end_alone_after(&mut swarm, at, 30));
    swarm
}

fn with_no_word(mut swarm: Swarm) -> Swarm {
    [ORIGIN, STANDBY].into_iter().for_each(|at| swarm.origin_at(at).0.role.note_pipe());
    swarm
}

fn closed_while_the_standby_stands_still(mut swarm: Swarm, pause_s: i64) -> Swarm {
    swarm.host(STANDBY).paused = true;
    finish(&mut swarm, ORIGIN);
    swarm.run(TimeDelta::secs(pause_s));
    swarm.host(STANDBY).paused = false;
    swarm.origin_at(STANDBY).1.lose_backlog();
    swarm.run(TimeDelta::secs(17));
    swarm
}

#[test]
fn an_input_that_ends_while_the_standby_stands_still_leaves_the_broadcast_to_it() {
    for pause_s in [4, 25] {
        let swarm = closed_while_the_standby_stands_still(piped_pair(), pause_s);
        assert_eq!(ended(&swarm), 0, "{pause_s} s");
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn so_does_one_that_ends_while_the_standby_stands_still_for_over_half_a_minute() {
    for pause_s in [35, 300] {
        let swarm =
            closed_while_the_standby_stands_still(with_no_word(pair_with(2, |_| {})), pause_s);
        assert_eq!(ended(&swarm), 0, "{pause_s} s");
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn a_lone_survivor_stays_until_the_operator_says_that_the_broadcast_is_over() {
    for (lost, survivor) in [(STANDBY, ORIGIN), (ORIGIN, STANDBY)] {
        for lost_s in [0, 5, 40] {
            let mut swarm = with_no_word(pair_with(2, |_| {}));
            swarm.hosts.remove(&lost);
            swarm.run(TimeDelta::secs(lost_s));
            finish(&mut swarm, survivor);
            swarm.run(TimeDelta::secs(120));
            let now = swarm.now;
            let role = &swarm.origin_at(survivor).0.role;
            assert!(role.awaits_word_of_end(now) && !role.is_done(now), "{lost}, {lost_s} s");
            assert_eq!(ended(&swarm), 0);
            end_alone_after(&mut swarm, survivor, 0);
            swarm.run(MAX_DELAY);
            assert_eq!(ended(&swarm), 2, "{lost} was lost {lost_s} s before");
        }
    }
}

#[test]
fn the_pipe_of_a_lone_survivor_ends_the_broadcast() {
    for (lost, survivor) in [(STANDBY, ORIGIN), (ORIGIN, STANDBY)] {
        for (lost_s, wait_s) in [(0, 35), (5, 30), (40, 3)] {
            let mut swarm = piped_pair();
            join_the_edge(&mut swarm, &[ORIGIN, STANDBY]);
            swarm.hosts.remove(&lost);
            swarm.run(TimeDelta::secs(lost_s));
            finish(&mut swarm, survivor);
            swarm.run(TimeDelta::secs(wait_s));
            assert_eq!(ended(&swarm), 3, "{lost} was lost {lost_s} s before");
        }
    }
}

#[test]
fn a_standby_whose_pipe_closes_while_it_is_cut_off_ends_nothing() {
    // Whose feeds have stopped, whether viewers still reach it, and how long it is cut off before and after.
    for (stopped, is_reached, before_ms, after_s) in [
        (&[ORIGIN, STANDBY][..], true, 3_500, 60),
        (&[ORIGIN, STANDBY], false, 3_500, 1),
        (&[STANDBY], true, 3_500, 60),
        (&[], true, 0, 10),
        (&[], false, 0, 60),
        (&[], false, 3_500, 60),
    ] {
        let mut swarm = piped_pair();
        stopped.iter().for_each(|&at| swarm.origin_at(at).1.camera_off = true);
        swarm.run(TimeDelta::millis(300));
        let in_force =
            cut(&mut swarm, move |from, to| from == STANDBY && (to == ORIGIN || !is_reached));
        swarm.run(TimeDelta::millis(before_ms));
        finish(&mut swarm, STANDBY);
        swarm.run(TimeDelta::secs(after_s));
        in_force.set(false);
        swarm.origin().1.camera_off = false;
        swarm.run(TimeDelta::secs(8));
        let has_signed_end = swarm.promises.durable.values().any(|it| it.manifest().last);
        assert!(!has_signed_end, "{stopped:?}, {is_reached}, {before_ms} ms, {after_s} s");
        assert_all_follow(&swarm, ORIGIN);
    }
}

fn in_a_break() -> Swarm {
    let mut swarm = piped_pair();
    [ORIGIN, STANDBY].into_iter().for_each(|at| swarm.origin_at(at).1.camera_off = true);
    swarm.run(TimeDelta::secs(6));
    swarm
}

#[test]
fn nor_does_one_that_is_parted_from_the_origin_for_a_while_in_a_break() {
    let mut swarm = in_a_break();
    let in_force = cut(&mut swarm, |from, to| (from, to) == (STANDBY, ORIGIN));
    swarm.run(TimeDelta::secs(3));
    finish(&mut swarm, STANDBY);
    swarm.run(TimeDelta::secs(20));
    in_force.set(false);
    swarm.origin().1.camera_off = false;
    swarm.run(TimeDelta::secs(20));
    assert_eq!(ended(&swarm), 0);
    assert_all_follow(&swarm, ORIGIN);
}

#[test]
fn the_standby_signs_the_end_if_the_origin_is_lost_as_both_pipes_close_in_a_break() {
    for lost_ms in [0, 1_000, 2_000] {
        let mut swarm = in_a_break();
        [ORIGIN, STANDBY].into_iter().for_each(|at| finish(&mut swarm, at));
        swarm.run(TimeDelta::millis(lost_ms));
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(40));
        assert_eq!(ended(&swarm), 2, "{lost_ms} ms");
    }
}

/// Runs until the standby would exit, and takes it away. Returns for how long it had been serving the end.
fn run_standby_out(swarm: &mut Swarm, mut each: impl FnMut(&mut Origin, Instant)) -> TimeDelta {
    let (limit, mut served) = (swarm.now + TimeDelta::secs(60), TimeDelta::ZERO);
    loop {
        let (now, step) = (swarm.now, TimeDelta::millis(50));
        let has_signed_end = swarm.newest().manifest().last;
        let standby = &mut swarm.origin_at(STANDBY).0.role;
        if standby.is_done(now) {
            swarm.hosts.remove(&STANDBY);
            return served;
        }
        assert!(now < limit, "the standby does not exit");
        each(standby, now);
        if has_signed_end && standby.is_active() {
            served += step;
        }
        swarm.run(step);
    }
}

#[test]
fn an_audience_that_has_only_the_edge_is_told_of_the_end() {
    for (lost_ms, has_tracker) in [(0, false), (300, true), (1_600, false), (3_000, true)] {
        let mut swarm = with_pipes(pair_with(0, |swarm| {
            if has_tracker {
                swarm.start_tracker(CAP);
            }
        }));
        join_the_edge(&mut swarm, &[ORIGIN, STANDBY]);
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::millis(lost_ms));
        finish(&mut swarm, STANDBY);
        run_standby_out(&mut swarm, |_, _| {});
        swarm.run(MAX_DELAY);
        assert_eq!(ended(&swarm), 1, "{lost_ms} ms, {has_tracker}");
    }
}

#[test]
fn so_is_one_that_has_only_hls() {
    for lost_ms in [0, 3_000] {
        let mut swarm = with_pipes(pair_with(0, |_| {}));
        swarm.origin_at(STANDBY).0.role.set_partner_has_players(true);
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::millis(lost_ms));
        finish(&mut swarm, STANDBY);
        let cache_turns = swarm.now + TimeDelta::secs(6);
        let served = run_standby_out(&mut swarm, |standby, now| {
            if now > cache_turns {
                standby.on_playlist_request(now);
            }
        });
        assert!(served >= MAX_DELAY - TimeDelta::millis(200), "{lost_ms} ms: {served:?}");
    }
}

#[test]
fn a_standby_that_stays_for_a_replay_signs_the_end_once_anyone_calls() {
    let mut swarm = with_pipes(pair_with(0, |_| {}));
    swarm.hosts.remove(&ORIGIN);
    finish(&mut swarm, STANDBY);
    swarm.run(TimeDelta::secs(90));
    assert!(!swarm.newest().manifest().last);
    let now = swarm.now;
    swarm.origin_at(STANDBY).0.role.on_playlist_request(now);
    swarm.run(TimeDelta::secs(4));
    assert!(swarm.newest().manifest().last && swarm.origin_at(STANDBY).0.role.is_active());
}
