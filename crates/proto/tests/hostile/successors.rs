//! Leases on the edge outlive the run that gave them.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;

use swarmcast_proto::edge::{HttpSources, Lookup, ObjectName, Server};
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{Event, Generation, Rate, TimeDelta};

use crate::failover::{active, assert_all_follow, cut, pair, pair_with};
use crate::rig::*;

const BUDGET: Option<Rate> = Some(Rate::kbps(50_000));

/// Adds a viewer that lives on the edge of these `origins`.
pub fn join_the_edge(swarm: &mut Swarm, origins: &[SocketAddr]) -> SocketAddr {
    origins.iter().for_each(|&it| swarm.origin_at(it).0.role.set_edge_budget(BUDGET));
    swarm.http = HttpSources::Edge;
    let viewer = swarm.join();
    swarm.viewer(viewer).set_uses_peers(false);
    swarm.gather(0);
    // By then its lease is a long one, and has just been renewed.
    let renewals = Rc::new(Cell::new(0));
    let counted = renewals.clone();
    swarm.run(TimeDelta::secs(40));
    swarm.meddler = Some(Box::new(move |it| {
        let is_renewal =
            it.to == viewer && matches!(it.payload(), Some(TrackerMessage::EdgeResponse(_)));
        counted.set(counted.get() + u32::from(is_renewal));
        vec![it]
    }));
    while renewals.get() == 0 {
        swarm.run(TimeDelta::millis(500));
    }
    swarm.run(TimeDelta::millis(500));
    viewer
}

/// What a restarted origin reads back.
pub fn end_of_log(swarm: &Swarm) -> Vec<Generation> {
    let is_recent = |it: &&Generation| swarm.now - filmed_at(it) < MAX_DELAY;
    swarm.promises.durable.values().filter(is_recent).cloned().collect()
}

/// Only its fetches get through.
fn silence(swarm: &mut Swarm, viewer: SocketAddr) {
    swarm.meddler = Some(Box::new(move |it| Vec::from_iter((it.from != viewer).then_some(it))));
}

#[test]
fn a_viewer_on_the_edge_plays_the_standbys_video_without_calling_anyone() {
    for offset_ms in (0..1_000).step_by(334) {
        let mut swarm = pair();
        let viewer = join_the_edge(&mut swarm, &[ORIGIN, STANDBY]);
        swarm.run(TimeDelta::millis(offset_ms));
        silence(&mut swarm, viewer);
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(6));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn a_viewer_that_left_the_edge_for_a_closed_port_goes_back_though_a_request_is_lost() {
    let mut swarm = Swarm::playing(1);
    let viewer = join_the_edge(&mut swarm, &[ORIGIN]);
    swarm.refusing = vec![Server::Origin, Server::Edge];
    let is_of_port =
        |(_, event): &(_, Event)| matches!(event, Event::Fetch(it) if it.server == Server::Origin);
    let has_left = (0..50).any(|_| {
        swarm.run(TimeDelta::millis(100));
        swarm.hosts[&viewer].events.iter().any(is_of_port)
    });
    assert!(has_left);
    swarm.refusing.pop();
    silence(&mut swarm, viewer);
    swarm.run(TimeDelta::secs(3));
    swarm.meddler = None;
    swarm.run(TimeDelta::secs(4));
    assert!(swarm.is_playing(viewer));
}

#[test]
fn it_plays_on_through_a_restart_too_unless_the_terms_have_changed() {
    // In the longer outage its fetches time out, and it goes over to probes.
    for (outage_s, max_delay) in [(2, None), (7, None), (2, Some(TimeDelta::secs(5)))] {
        let mut swarm = Swarm::playing(1);
        let viewer = join_the_edge(&mut swarm, &[ORIGIN]);
        silence(&mut swarm, viewer);
        let (last, clock) = (swarm.newest().id().epoch, swarm.origin().0.role.run_clock());
        let log = end_of_log(&swarm);
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(outage_s));
        swarm.max_delay = max_delay;
        swarm.start_origin(
            ORIGIN,
            Some(last),
            WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000,
        );
        swarm.origin().0.role.set_edge_budget(BUDGET);
        swarm.origin().0.role.follow_run(clock);
        swarm.origin().0.role.recall(&log);
        swarm.run(TimeDelta::secs(7));
        assert_eq!(swarm.is_playing(viewer), max_delay.is_none());
    }
}

#[test]
fn only_a_recent_holder_of_the_last_run_is_told_the_new_ones_keys() {
    for (clock_lead_s, is_told) in [(0, true), (600, false)] {
        let mut swarm = Swarm::playing(1);
        let viewer = join_the_edge(&mut swarm, &[ORIGIN]);
        silence(&mut swarm, viewer);
        let (clock, log) = (swarm.origin().0.role.run_clock(), end_of_log(&swarm));
        let fetched = swarm.hosts[&viewer].events.iter().filter_map(|it| match &it.1 {
            Event::Fetch(fetch) => Some(fetch.name),
            _ => None,
        });
        let names = Vec::from_iter(fetched);
        let (old, name) = (names[0], names[names.len() - 1]);
        swarm.start_origin(ORIGIN, None, WALL_CLOCK + 60 + clock_lead_s);
        swarm.origin().0.role.follow_run(clock);
        swarm.origin().0.role.recall(&log);
        swarm.run(TimeDelta::secs(4));
        let names = [name, ObjectName { key: name.key ^ 1, ..name }, old];
        let objects = swarm.origin().0.role.objects();
        assert_eq!(
            names.map(|it| matches!(objects.get(&it), Lookup::Moved(_))),
            [is_told, false, false]
        );
    }
}

#[test]
fn a_run_that_the_standby_gave_up_unwatched_is_nobodys_successor() {
    let mut swarm = pair_with(0, |_| {});
    join_the_edge(&mut swarm, &[ORIGIN, STANDBY]);
    cut(&mut swarm, |from, _| from == STANDBY);
    swarm.run(TimeDelta::secs(3));
    assert_eq!(active(&swarm), [ORIGIN, STANDBY]);
    swarm.meddler = None;
    swarm.run(TimeDelta::millis(200));
    // A pause in the input has the viewer ask what has followed, and ask the standby for a lease.
    for (is_off, span_s) in [(true, 3), (false, 8)] {
        [ORIGIN, STANDBY].iter().for_each(|&it| swarm.origin_at(it).1.camera_off = is_off);
        swarm.run_with(TimeDelta::secs(span_s), |swarm| assert_eq!(active(swarm), [ORIGIN]));
    }
    assert_all_follow(&swarm, ORIGIN);
}

#[test]
#[should_panic = "known issue"]
fn a_viewer_on_the_edge_plays_on_through_a_reboot_without_calling_anyone() {
    let mut swarm = Swarm::playing(1);
    let viewer = join_the_edge(&mut swarm, &[ORIGIN]);
    silence(&mut swarm, viewer);
    let wall_clock = WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000;
    let log = end_of_log(&swarm);
    swarm.start_origin(ORIGIN, Some(swarm.newest().id().epoch), wall_clock);
    swarm.origin().0.role.recall(&log);
    swarm.origin().0.role.set_edge_budget(BUDGET);
    swarm.run(TimeDelta::secs(7));
    let has_played_on = swarm.is_playing(viewer);
    swarm.meddler = None;
    swarm.run(TimeDelta::secs(8));
    swarm.assert_all_play();
    assert!(has_played_on, "known issue: it had to call a tracker first");
}
