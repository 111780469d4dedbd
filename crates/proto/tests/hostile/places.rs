//! Whoever holds a place on a full edge keeps it, at whichever tracker it has to call.

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::*;

use crate::rig::*;
use crate::trackers::{
    EDGE_BUDGET, TRACKER_CAP, cut, full_edge, good_key, join_the_edge, playing, secs, servers,
};

fn was_turned_away(swarm: &Swarm, viewer: SocketAddr, since: Instant) -> bool {
    let mut later = swarm.hosts[&viewer].events.iter().filter(|(at, _)| *at > since);
    later.any(|(_, it)| matches!(it, Event::State(State::Queued { .. } | State::Refused(_))))
}

pub fn longest_still(swarm: &Swarm, viewer: SocketAddr, since: Instant) -> TimeDelta {
    let plays = swarm.hosts[&viewer].played().map(|(at, _)| at).filter(|&at| at > since);
    let times = Vec::from_iter([since].into_iter().chain(plays).chain([swarm.now]));
    times.windows(2).map(|it| it[1] - it[0]).max().unwrap()
}

/// For this `span`, `tracker` runs for 20 ms in every 2 s.
fn starve(swarm: &mut Swarm, tracker: SocketAddr, span: TimeDelta) {
    let since = swarm.now;
    swarm.run_with(span, |swarm| {
        swarm.host(tracker).paused = (swarm.now - since).as_millis() % 2_000 < 1_980;
    });
    swarm.host(tracker).paused = false;
}

/// One fault of `tracker` or of the broadcasting origin, from its start to its end.
fn strike(swarm: &mut Swarm, tracker: SocketAddr, rng: &mut impl Rng) {
    let span = TimeDelta::millis(rng.random_range(2_000..40_000));
    match rng.random_range(0..6) {
        0 => {
            swarm.hosts.remove(&tracker);
            swarm.run(span);
            swarm.run_tracker(tracker, TRACKER_CAP, good_key());
        }
        1 => {
            swarm.host(tracker).paused = true;
            swarm.run(span);
            swarm.host(tracker).paused = false;
        }
        2 => starve(swarm, tracker, span),
        3 => {
            let viewers = swarm.audience.clone();
            cut(swarm, move |from, to| viewers.contains(&from) && to == tracker);
            swarm.run(span);
            swarm.meddler = None;
        }
        4 => {
            let active = if swarm.newest().id().epoch.is_standby() { STANDBY } else { ORIGIN };
            swarm.hosts.remove(&active);
            swarm.run(span);
            swarm.start_origin(active, None, WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000);
            swarm.origin_at(active).0.role.set_edge_budget(Some(EDGE_BUDGET));
        }
        _ => swarm.run_tracker(tracker, TRACKER_CAP, good_key()),
    }
}

#[test]
fn no_holder_is_turned_away_while_all_places_fit_whichever_server_fails() {
    for seed in 0..10 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut swarm = full_edge(1 + seed as usize % 2, true);
        let most = EDGE_BUDGET.ratio(swarm.newest().manifest().bitrate.scaled(1.3)) as usize;
        swarm.run(secs(30));
        for fault in 0..5 {
            let (watching, since) = (playing(&swarm), swarm.now);
            assert!((3..=most).contains(&watching.len()), "seed {seed}: {watching:?}");
            let called = swarm.viewer(watching[0]).tracker();
            let tracker = if swarm.trackers.contains(&called) { called } else { swarm.trackers[0] };
            strike(&mut swarm, tracker, &mut rng);
            swarm.run(TimeDelta::millis(rng.random_range(10_000..40_000)));
            for viewer in watching {
                assert!(!was_turned_away(&swarm, viewer, since), "seed {seed}, fault {fault}");
                assert!(
                    longest_still(&swarm, viewer, since) < secs(5),
                    "seed {seed}, fault {fault}"
                );
            }
            swarm.forget_the_past();
            swarm.run(secs(2));
        }
    }
}

#[test]
fn a_settled_lease_outlasts_the_move_from_a_small_tracker_that_falls_silent() {
    for calm_s in [45, 50, 55, 60, 65] {
        let mut swarm = full_edge(1, false);
        swarm.run(secs(calm_s));
        let (watching, since) = (playing(&swarm), swarm.now);
        swarm.hosts.remove(&swarm.trackers[0]);
        swarm.run(secs(30));
        let still = watching.iter().map(|&it| longest_still(&swarm, it, since)).max().unwrap();
        assert!(still < secs(1), "{still:?} after {calm_s} s");
    }
}

#[test]
fn a_tracker_that_is_lost_in_a_break_gives_no_place_to_the_queue() {
    for (lost_after_s, returns) in [(10, true), (70, true), (70, false)] {
        let mut swarm = full_edge(if returns { 1 } else { 2 }, false);
        let (watching, tracker) = (playing(&swarm), swarm.trackers[0]);
        swarm.origin().1.camera_off = true;
        swarm.run(secs(lost_after_s));
        swarm.hosts.remove(&tracker);
        swarm.run(secs(5));
        if returns {
            swarm.run_tracker(tracker, TRACKER_CAP, good_key());
        }
        swarm.run(secs(45));
        swarm.origin().1.camera_off = false;
        swarm.run(secs(15));
        assert_eq!(playing(&swarm), watching, "{lost_after_s} s, {returns}");
    }
}

#[test]
fn a_new_lease_outlasts_the_move_from_a_small_tracker_that_falls_silent() {
    let mut swarm = servers(1, |_| {});
    swarm.origin().0.role.set_edge_budget(Some(EDGE_BUDGET));
    swarm.run(secs(12));
    for _ in 0..6 {
        join_the_edge(&mut swarm);
        swarm.run(TimeDelta::millis(1_500));
    }
    let since = swarm.now;
    swarm.hosts.remove(&swarm.trackers[0]);
    swarm.run(secs(20));
    let still = swarm.audience.iter().map(|&it| longest_still(&swarm, it, since)).max().unwrap();
    assert!(still < secs(1), "one stood still for {still:?}");
}
