//! An origin that is alive but makes too little progress, and feeds that only seem to be failing.

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::wire::Upstream;
use swarmcast_proto::{Event, Instant, State, TimeDelta};

use crate::failover::{active, assert_all_follow, cut, pair, pair_with, terms};
use crate::rig::*;

/// Whenever in a keyframe interval the `fault` begins, viewers play the standby's video within 5 s.
fn assert_replaced(fault: impl Fn(Instant, &mut Studio)) {
    for offset_ms in (0..1_000).step_by(330) {
        let mut swarm = pair_with(4, |_| {});
        swarm.run(TimeDelta::millis(offset_ms));
        fault(swarm.now, swarm.origin().1);
        swarm.run(TimeDelta::secs(5));
        assert_all_follow(&swarm, STANDBY);
        swarm.run(TimeDelta::secs(15));
        assert_all_follow(&swarm, STANDBY);
        assert!(swarm.audience.iter().all(|&viewer| terms(&swarm, viewer).len() == 2));
    }
}

#[test]
fn an_origin_whose_disk_hangs_is_replaced() {
    assert_replaced(|_, studio| studio.disk_stalled = true);
}

#[test]
fn an_origin_whose_feed_slows_to_a_quarter_is_replaced() {
    assert_replaced(|now, studio| {
        studio.path = Some(Box::new(move |filmed| Some(now + (filmed - now) * 4)));
    });
}

#[test]
fn an_origin_whose_feed_is_prompt_but_loses_most_frames_is_replaced() {
    let is_kept = |filmed: &Instant| filmed.as_micros() % (FRAME * 5).as_micros() == 0;
    assert_replaced(|_, studio| {
        studio.path = Some(Box::new(move |filmed| Some(filmed).filter(is_kept)));
    });
}

#[test]
fn an_origin_whose_disk_still_hangs_does_not_take_the_broadcast_back() {
    let mut swarm = pair();
    swarm.origin().1.disk_stalled = true;
    swarm.run(TimeDelta::secs(5));
    swarm.origin_at(STANDBY).1.camera_off = true;
    swarm.run_with(TimeDelta::secs(15), |swarm| assert_eq!(active(swarm), [STANDBY]));
    swarm.origin().1.disk_stalled = false;
    swarm.run(TimeDelta::secs(5));
    assert_all_follow(&swarm, ORIGIN);
}

#[test]
fn a_standby_whose_own_feed_lags_and_then_catches_up_leaves_the_origin_in_its_place() {
    let mut swarm = pair();
    let began = swarm.now;
    // It falls 5 s behind over 10 s of video, and makes that up over the next 10.
    swarm.origin_at(STANDBY).1.path = Some(Box::new(move |filmed| {
        let rising = (filmed - began).min(began + TimeDelta::secs(20) - filmed);
        Some(filmed + rising.max(TimeDelta::ZERO) / 2)
    }));
    swarm.run_with(TimeDelta::secs(55), |swarm| assert_eq!(active(swarm), [ORIGIN]));
}

/// A path that delays everything by up to 3 s, and now and then holds frames back and lets them go at once.
fn bursty_path(now: Instant, longest_stall_ms: i64, mut rng: ChaCha8Rng) -> FeedPath {
    let delay = TimeDelta::millis(rng.random_range(0..3_000));
    let longest_flow_ms = [0, 2_000, 8_000][rng.random_range(0..3)];
    let mut stall = now..now;
    Box::new(move |filmed| {
        if filmed >= stall.end {
            let start = filmed + TimeDelta::millis(rng.random_range(0..=longest_flow_ms));
            let length_ms = rng.random_range(longest_stall_ms / 2..=longest_stall_ms);
            stall = start..start + TimeDelta::millis(length_ms);
        }
        Some(if stall.contains(&filmed) { stall.end } else { filmed } + delay)
    })
}

/// How often two origins with such feeds change places in a minute and a half.
fn swaps(seed: u64, longest_stall_ms: i64) -> usize {
    let mut swarm = Swarm::default();
    swarm.has_standby = true;
    for (at, stream) in [(ORIGIN, 0), (STANDBY, 1)] {
        swarm.start_origin(at, None, WALL_CLOCK);
        let rng = ChaCha8Rng::seed_from_u64(2 * seed + stream);
        swarm.origin_at(at).1.path = Some(bursty_path(swarm.now, longest_stall_ms, rng));
    }
    swarm.run(TimeDelta::secs(90));
    let mut runs: Vec<_> = swarm.promises.synced.keys().map(|it| it.term).collect();
    runs.dedup();
    runs.len() - 1
}

#[test]
fn feeds_that_are_bursty_and_out_of_step_never_cause_repeated_swaps() {
    for (longest_stall_ms, most) in [(1_500, 0), (3_000, 1), (6_000, 1)] {
        for seed in 0..20 {
            let swaps = swaps(seed, longest_stall_ms);
            assert!(swaps <= most, "{swaps} swaps: seed {seed}, stalls of {longest_stall_ms} ms");
        }
    }
}

#[test]
fn a_child_that_releases_old_manifests_one_by_one_cannot_hide_the_loss_of_an_unheard_partner() {
    let mut swarm = pair_with(3, |_| {});
    cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
    swarm.run(TimeDelta::secs(15));
    assert_all_follow(&swarm, STANDBY);
    let signed = swarm.promises.synced.values().filter(|it| it.number().term.is_standby());
    let old: Vec<_> = signed.map(|it| it.manifest().clone()).take(10).collect();
    let liar = address(66, 1, 1);
    swarm.squat(liar, ORIGIN, 1, &[], TimeDelta::millis(250));
    swarm.hosts.remove(&STANDBY);
    for manifest in old {
        let Program::Squatter(node) = &mut swarm.host(liar).program else { unreachable!() };
        node.role_mut().message = Upstream::StaleEpoch(Box::new(manifest)).write().to_vec();
        swarm.run(TimeDelta::millis(500));
    }
    assert_eq!(swarm.squatter(liar).state.held.len(), 1, "the liar was never a child");
    assert_all_follow(&swarm, ORIGIN);
}

pub fn ended(swarm: &Swarm) -> usize {
    swarm.honest_events().filter(|it| matches!(it, Event::State(State::Ended))).count()
}

pub fn finish(swarm: &mut Swarm, at: SocketAddr) {
    let now = swarm.now;
    let (origin, studio) = swarm.origin_at(at);
    studio.camera_off = true;
    origin.role.finish(now);
}

/// As `--end-after` does.
pub fn end_alone_after(swarm: &mut Swarm, at: SocketAddr, silence_s: i64) {
    let now = swarm.now;
    swarm.origin_at(at).0.role.end_alone_after(now, TimeDelta::secs(silence_s));
}

#[test]
fn an_origin_whose_input_runs_out_yields_to_a_standby_that_has_input() {
    let mut swarm = pair();
    finish(&mut swarm, ORIGIN);
    swarm.run(TimeDelta::secs(4));
    assert_all_follow(&swarm, STANDBY);
    swarm.run(MAX_DELAY);
    let now = swarm.now;
    assert!(swarm.origin().0.role.is_done(now));
    assert_eq!(ended(&swarm), 0);
}

#[test]
fn the_broadcast_ends_when_both_inputs_run_out_in_either_order() {
    for (first, second) in [(ORIGIN, STANDBY), (STANDBY, ORIGIN)] {
        for gap_ms in [0, 30, 1_000, 2_100, 2_200, 2_300, 4_000] {
            let mut swarm = pair_with(2, |_| {});
            finish(&mut swarm, first);
            swarm.run(TimeDelta::millis(gap_ms));
            finish(&mut swarm, second);
            swarm.run(TimeDelta::secs(3));
            assert_eq!(ended(&swarm), 2, "{first} ran out {gap_ms} ms before {second}");
        }
    }
}

#[test]
fn two_origins_with_equally_slow_disks_change_places_once_at_most() {
    let mut swarm = pair_with(2, |_| {});
    for _ in 0..5 {
        for (is_stalled, time_ms) in [(true, 2_400), (false, 30_300)] {
            [ORIGIN, STANDBY]
                .iter()
                .for_each(|&at| swarm.origin_at(at).1.disk_stalled = is_stalled);
            swarm.run(TimeDelta::millis(time_ms));
        }
    }
    swarm.assert_all_play();
    assert!(swarm.audience.iter().all(|&viewer| terms(&swarm, viewer).len() <= 2));
}

/// Both origins read pipes, which have brought nothing for 4 s when the origin's closes.
fn closed_in_a_break() -> Swarm {
    let mut swarm = pair_with(2, |_| {});
    for at in [ORIGIN, STANDBY] {
        let (origin, studio) = swarm.origin_at(at);
        origin.role.note_pipe();
        studio.camera_off = true;
    }
    swarm.run(TimeDelta::secs(4));
    finish(&mut swarm, ORIGIN);
    swarm
}

#[test]
fn an_origin_whose_pipe_closes_in_a_break_yields_to_a_standby_whose_pipe_is_open() {
    for rest_s in [1, 60] {
        let mut swarm = closed_in_a_break();
        swarm.run(TimeDelta::secs(rest_s));
        swarm.origin_at(STANDBY).1.camera_off = false;
        // A standby waits longer by twice any pause of under 8 s in its own feed.
        swarm.run(TimeDelta::secs(if rest_s == 1 { 17 } else { 7 }));
        assert_eq!(ended(&swarm), 0);
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn the_broadcast_ends_when_that_pipe_closes_too() {
    let mut swarm = closed_in_a_break();
    finish(&mut swarm, STANDBY);
    swarm.run(TimeDelta::secs(6));
    assert_eq!(ended(&swarm), 2);
}

#[test]
fn an_input_that_is_no_pipe_and_ends_while_the_standby_stands_still_leaves_the_broadcast_to_it() {
    let mut swarm = pair_with(2, |_| {});
    swarm.host(STANDBY).paused = true;
    finish(&mut swarm, ORIGIN);
    swarm.run(TimeDelta::secs(4));
    assert_eq!(ended(&swarm), 0);
}
