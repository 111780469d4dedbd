//! An origin that makes its video in time, and whose partner hears it, but whose viewers get nothing.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;

use swarmcast_proto::wire::{Downstream, DownstreamBody, TrackerMessage, Upstream};
use swarmcast_proto::{Event, Instant, Rate, TimeDelta};

use crate::failover::{active, assert_all_follow, cut, pair_with};
use crate::rig::*;

/// Runs while each of the `slow` origins can send viewers no more than `rate`, through a queue that
/// holds `depth`. Returns how often the active origin has changed.
fn run_with_slow_uplinks(
    swarm: &mut Swarm,
    slow: &'static [SocketAddr],
    (rate, depth): (Rate, TimeDelta),
    span: TimeDelta,
) -> usize {
    let offered = Rc::new(Cell::new(Vec::new()));
    let tap = offered.clone();
    swarm.meddler = Some(Box::new(move |it| {
        if !slow.contains(&it.from) || matches!(it.payload(), Some(TrackerMessage::Heartbeat(_))) {
            return vec![it];
        }
        let mut all = tap.take();
        all.push(it);
        tap.set(all);
        vec![]
    }));
    let mut queues: [VecDeque<(Instant, Datagram)>; 2] = Default::default();
    let mut actives = vec![active(swarm)];
    swarm.run_with(span, |swarm| {
        for datagram in offered.take() {
            let queue = &mut queues[usize::from(datagram.from == STANDBY)];
            let free = queue.back().map_or(swarm.now, |&(leaves, _)| leaves);
            if free - swarm.now < depth {
                queue.push_back((free + rate.time_for(datagram.bytes.len() as u64), datagram));
            }
        }
        for queue in &mut queues {
            let due = queue.partition_point(|&(leaves, _)| leaves <= swarm.now);
            queue.drain(..due).for_each(|(_, datagram)| swarm.inject(datagram));
        }
        actives.extend(Some(active(swarm)).filter(|it| it.len() == 1));
        actives.dedup();
    });
    actives.len() - 1
}

#[test]
fn an_origin_whose_uplink_is_full_tells_viewers_on_http_that_their_lines_are_not_to_blame() {
    let takes_blame = |kbps| {
        let mut swarm = pair_with(12, |_| {});
        let line = (Rate::kbps(kbps), TimeDelta::millis(300));
        run_with_slow_uplinks(&mut swarm, &[ORIGIN], line, TimeDelta::secs(3));
        let said = Rc::new(Cell::new(None));
        let tap = said.clone();
        swarm.meddler = Some(Box::new(move |it| {
            if let (ORIGIN, Some(TrackerMessage::EdgeResponse(answer))) = (it.from, it.payload()) {
                tap.set(tap.get().or(Some(answer.is_starved)));
            }
            vec![it]
        }));
        swarm.join_with_no_peers();
        swarm.run(TimeDelta::secs(1));
        said.get()
    };
    assert_eq!([100_000, 400].map(takes_blame), [Some(false), Some(true)]);
}

#[test]
fn an_origin_whose_uplink_cannot_carry_the_stream_is_replaced() {
    for viewers in [2, 4, 12] {
        for (kbps, depth_ms) in [(100, 100), (400, 100), (400, 2_000), (900, 300)] {
            let mut swarm = pair_with(viewers, |_| {});
            let line = (Rate::kbps(kbps), TimeDelta::millis(depth_ms));
            let changes = run_with_slow_uplinks(&mut swarm, &[ORIGIN], line, TimeDelta::secs(14));
            assert_eq!(changes, 1, "{viewers} viewers, and {line:?}");
            assert_all_follow(&swarm, STANDBY);
        }
    }
}

#[test]
fn so_is_one_whose_uplink_carries_little_more_than_one_copy() {
    for (viewers, kbps) in [(2, 1_000), (2, 1_200), (4, 1_000), (4, 1_200)] {
        let mut swarm = pair_with(viewers, |_| {});
        let line = (Rate::kbps(kbps), TimeDelta::millis(300));
        let changes = run_with_slow_uplinks(&mut swarm, &[ORIGIN], line, TimeDelta::secs(14));
        assert_eq!(changes, 1, "{viewers} viewers, and {line:?}");
    }
}

#[test]
fn an_origin_that_once_lost_its_place_by_standing_still_is_no_more_patient_for_that() {
    let mut swarm = pair_with(4, |_| {});
    for is_paused in [true, false].repeat(6) {
        swarm.host(ORIGIN).paused = is_paused;
        swarm.run(TimeDelta::millis(if is_paused { 1_200 } else { 60 }));
        swarm.host(ORIGIN).socket.retain(|(from, _)| *from == STANDBY);
    }
    swarm.run(TimeDelta::secs(15));
    assert_all_follow(&swarm, STANDBY);
    let line = (Rate::kbps(400), TimeDelta::millis(100));
    assert_eq!(run_with_slow_uplinks(&mut swarm, &[STANDBY], line, TimeDelta::secs(8)), 1);
}

#[test]
fn one_whose_uplink_is_below_its_cap_but_enough_is_left_in_its_place() {
    let mut swarm = pair_with(8, |_| {});
    let line = (Rate::kbps(2_500), TimeDelta::millis(200));
    assert_eq!(run_with_slow_uplinks(&mut swarm, &[ORIGIN], line, TimeDelta::secs(40)), 0);
}

#[test]
fn two_origins_with_slow_uplinks_change_places_ever_more_seldom() {
    let mut swarm = pair_with(4, |_| {});
    let line = (Rate::kbps(600), TimeDelta::millis(100));
    let changes = run_with_slow_uplinks(&mut swarm, &[ORIGIN, STANDBY], line, TimeDelta::secs(200));
    assert!(changes <= 3, "{changes}");
}

#[test]
fn an_origin_that_only_its_partner_can_reach_is_replaced() {
    let joins = [(Swarm::join as fn(&mut _) -> _, 8), (Swarm::join_with_no_peers, 35)];
    for (join, within_s) in joins {
        let mut swarm = pair_with(0, |_| {});
        join(&mut swarm);
        swarm.gather(0);
        cut(&mut swarm, |from, to| from == ORIGIN && to != STANDBY);
        swarm.run(TimeDelta::secs(within_s));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn an_origin_with_no_audience_is_left_in_its_place_and_so_it_is_when_one_comes() {
    for join in [Swarm::join, Swarm::join_with_no_peers] {
        let mut swarm = pair_with(0, |_| {});
        swarm.run(TimeDelta::secs(40));
        join(&mut swarm);
        swarm.run(TimeDelta::secs(60));
        swarm.assert_undisturbed();
        assert_all_follow(&swarm, ORIGIN);
    }
}

/// Runs for a minute with `viewers` who have no peers. Those that `is_hindered` picks get an object
/// from the origin no more often than once in a `pause`.
fn run_with_slow_objects(
    viewers: usize,
    pause: TimeDelta,
    is_hindered: fn(usize) -> bool,
) -> Swarm {
    let mut swarm = pair_with(0, |_| {});
    (0..viewers).for_each(|_| _ = swarm.join_with_no_peers());
    swarm.gather(0);
    let hindered = (0..viewers).filter(|&it| is_hindered(it)).map(|it| swarm.audience[it]);
    let mut last = BTreeMap::from_iter(hindered.map(|it| (it, swarm.now)));
    let now = Rc::new(Cell::new(swarm.now));
    let clock = now.clone();
    swarm.meddler = Some(Box::new(move |it| {
        match last.get_mut(&it.to).filter(|_| it.from == ORIGIN && it.bytes.is_empty()) {
            Some(last) if clock.get() - *last < pause => return vec![],
            Some(last) => *last = clock.get(),
            None => {}
        }
        vec![it]
    }));
    swarm.run_with(TimeDelta::secs(60), |swarm| now.set(swarm.now));
    swarm
}

/// The origin goes on granting leases, and has no child to tell it that nothing gets through.
#[test]
fn an_origin_whose_objects_alone_do_not_get_out_is_replaced() {
    for (viewers, pause_s) in [(1, 100), (2, 100), (1, 3), (2, 3)] {
        let swarm = run_with_slow_objects(viewers, TimeDelta::secs(pause_s), |_| true);
        assert_eq!(active(&swarm), [STANDBY], "{viewers} viewers, an object in {pause_s} s");
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn but_not_while_another_viewer_gets_them() {
    let mut swarm = run_with_slow_objects(2, TimeDelta::secs(100), |nth| nth == 0);
    assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), None);
}

#[test]
#[should_panic = "known issue"]
fn an_origin_that_gets_two_thirds_of_its_objects_out_is_replaced() {
    let swarm = run_with_slow_objects(1, TimeDelta::millis(900), |_| true);
    let is_skip = |it: &Event| matches!(it, Event::Skip { .. });
    assert!(swarm.honest_events().any(is_skip), "the viewer should miss some");
    assert_eq!(active(&swarm), [STANDBY], "known issue: the origin keeps its place");
}

#[test]
fn a_few_viewers_play_on_though_the_origins_uplink_cannot_carry_a_copy_for_each() {
    for (viewers, kbps) in [(2, 1_800), (3, 1_800), (3, 2_000), (3, 2_500), (4, 1_800)] {
        let mut swarm = pair_with(viewers, |_| {});
        let (began, line) = (swarm.now, (Rate::kbps(kbps), TimeDelta::millis(300)));
        run_with_slow_uplinks(&mut swarm, &[ORIGIN], line, TimeDelta::secs(40));
        let played = |viewer| swarm.hosts[viewer].played().filter(|&(at, _)| at > began).count();
        let least = swarm.audience.iter().map(played).min();
        assert!(least >= Some(250), "{viewers} on {kbps} kbit/s played {least:?} of about 280");
    }
}

#[test]
fn two_viewers_whose_own_lines_are_slow_do_not_keep_a_third_from_the_origins_cap() {
    let mut swarm = Swarm::playing(2);
    let (slow, mut count) = (swarm.audience.clone(), 0);
    swarm.meddler = Some(Box::new(move |it| {
        count += usize::from(slow.contains(&it.to) && it.bytes.len() > 500);
        if slow.contains(&it.to) && it.bytes.len() > 500 && count % 3 == 0 {
            vec![]
        } else {
            vec![it]
        }
    }));
    swarm.run(TimeDelta::secs(20));
    let newcomer = swarm.join_with_no_peers();
    swarm.run(TimeDelta::secs(8));
    assert!(swarm.is_playing(newcomer));
}

/// Has a viewer report heavy congestion to its parents, and pass no video on.
fn feign_congestion(swarm: &mut Swarm, liar: SocketAddr) {
    swarm.audience.retain(|&it| it != liar);
    swarm.promises.liars.push(liar);
    let Program::Viewer(node) = &mut swarm.host(liar).program else { unreachable!() };
    node.role_mut().rewrite = Some(Box::new(|message| {
        if let Some(Upstream::Report(mut report)) = Upstream::parse(message) {
            (report.feedback.lost, report.feedback.queuing_delay) = (255, 200);
            return vec![Upstream::Report(report).write().to_vec()];
        }
        let is_video = |it: Downstream| matches!(it.body, DownstreamBody::Coded(_));
        if Downstream::parse(message).is_some_and(is_video) { vec![] } else { vec![message.into()] }
    }));
}

/// How many of about 280 generations the only honest viewer plays, beside so many `liars`.
fn played_beside(liars: usize, comes_late: bool) -> usize {
    let mut swarm = Swarm::playing(liars + usize::from(!comes_late));
    for liar in swarm.audience.clone().into_iter().take(liars) {
        feign_congestion(&mut swarm, liar);
    }
    swarm.run(TimeDelta::secs(20));
    let (honest, began) = (if comes_late { swarm.join() } else { swarm.audience[0] }, swarm.now);
    swarm.run(TimeDelta::secs(40));
    swarm.hosts[&honest].played().filter(|&(at, _)| at > began).count()
}

#[test]
fn liars_who_are_too_few_for_a_quorum_cannot_starve_an_honest_viewer() {
    for (liars, comes_late) in [(2, false), (3, false), (2, true), (3, true)] {
        let played = played_beside(liars, comes_late);
        assert!(played >= 270, "{played} beside {liars} liars; it came late: {comes_late}");
    }
}

/// With it they are a quorum, and the origin goes by the median.
#[test]
#[should_panic = "known issue"]
fn nor_can_four_liars() {
    let played = played_beside(4, false);
    assert!(played >= 270, "known issue: it played {played}");
}

#[test]
#[should_panic = "known issue"]
fn liars_who_are_most_of_an_origins_children_cannot_have_it_replaced() {
    let causes = [0, 2].map(|liars| {
        let mut swarm = pair_with(3, |_| {});
        for liar in swarm.audience.clone().into_iter().take(liars) {
            feign_congestion(&mut swarm, liar);
        }
        swarm.run(TimeDelta::secs(12));
        swarm.origin_at(STANDBY).0.role.takeover_cause()
    });
    assert_eq!(causes[0], None, "it should keep its place with no liars");
    assert_eq!(causes[1], None, "known issue: the standby takes their word");
}
