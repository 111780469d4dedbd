//! However servers and viewers are parted, no more viewers are on the edge than its budget has places for.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::*;

use crate::rig::*;
use crate::trackers::{
    EDGE_BUDGET, TRACKER_CAP, closed_port, full_edge, good_key, join_the_edge, name_trackers,
    place_price, playing, secs,
};

/// Which datagrams are lost between the first origin's side and the standby's.
#[derive(Clone, Copy, Debug)]
enum Cut {
    BothWays,
    FromOrigin,
    FromStandby,
}

/// The edge goes on reaching everyone.
fn part(swarm: &mut Swarm, origins_side: &BTreeSet<SocketAddr>, cut: Cut) {
    let side = origins_side.clone();
    swarm.meddler = Some(Box::new(move |it| {
        let is_lost = match (side.contains(&it.from), side.contains(&it.to)) {
            (true, false) => !matches!(cut, Cut::FromStandby),
            (false, true) => !matches!(cut, Cut::FromOrigin),
            _ => false,
        };
        Vec::from_iter((!is_lost || it.bytes.is_empty()).then_some(it))
    }));
}

/// Runs for this `span`. Returns the most of the budget that was played in any ten seconds, at a place's price.
fn peak_use(swarm: &mut Swarm, span: TimeDelta) -> f64 {
    let place = place_price(swarm);
    let mut viewers = Vec::new();
    for _ in 0..span.as_millis() / 500 {
        swarm.run(TimeDelta::millis(500));
        viewers.push(playing(swarm).len());
    }
    let most = viewers.windows(20).map(|it| it.iter().sum::<usize>()).max().unwrap_or(0);
    place.scaled(most as f64 / 20.0).ratio(EDGE_BUDGET)
}

/// An origin finds this `share` of the edge on its disk.
fn restart(swarm: &mut Swarm, server: SocketAddr, share: f64) {
    if swarm.trackers.contains(&server) {
        return swarm.run_tracker(server, TRACKER_CAP, good_key());
    }
    let last = swarm.newest().id().epoch;
    swarm.start_origin(server, Some(last), WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000);
    swarm.origin_at(server).0.role.set_edge_budget(Some(EDGE_BUDGET));
    swarm.origin_at(server).0.role.set_saved_edge_share(share);
    name_trackers(swarm, server);
}

/// Parts a full edge's servers and viewers at random, moves some of them across, and perhaps restarts one.
fn peak_use_when_parted(seed: u64, restarts_origin: bool) -> f64 {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut swarm = full_edge(seed as usize % 3, true);
    let cut = [Cut::BothWays, Cut::FromOrigin, Cut::FromStandby][seed as usize / 3 % 3];
    let others = [&swarm.trackers[..], &swarm.audience].concat();
    let mut side = BTreeSet::from_iter(others.iter().copied().filter(|_| rng.random_bool(0.7)));
    side.insert(ORIGIN);
    let mut peak = 0.0_f64;
    for step in 0..4 {
        part(&mut swarm, &side, cut);
        let span = if step == 3 { secs(100) } else { secs(rng.random_range(3..30)) };
        peak = peak.max(peak_use(&mut swarm, span));
        for host in others.iter().filter(|_| rng.random_bool(0.4)) {
            _ = side.remove(host) || side.insert(*host);
        }
        let mut servers = swarm.trackers.clone();
        servers.extend([ORIGIN, STANDBY].into_iter().filter(|_| restarts_origin));
        if step == 1 && !servers.is_empty() {
            let server = servers[rng.random_range(0..servers.len())];
            let is_origin = !swarm.trackers.contains(&server);
            let share =
                if is_origin { swarm.origin_at(server).0.role.certain_edge_share() } else { 0.0 };
            restart(&mut swarm, server, share);
        }
    }
    swarm.meddler = None;
    peak = peak.max(peak_use(&mut swarm, secs(20)));
    assert!(swarm.edge_peak(Instant::ZERO) <= EDGE_BUDGET, "seed {seed}");
    peak
}

#[test]
fn parted_servers_keep_to_the_edges_budget_wherever_viewers_and_trackers_go() {
    // Each of the later seeds has overspent for want of one of the rules in `edge/budget.rs` and `edge/ties.rs`.
    for seed in (0..9).chain([13, 19, 20, 21, 26, 34, 43, 55]) {
        let peak = peak_use_when_parted(seed, false);
        assert!((0.6..=1.0).contains(&peak), "seed {seed}: {peak}");
    }
}

/// The standby has taken over with every place, and the first origin comes back among the queue.
#[test]
fn an_origin_that_restarts_while_parted_takes_no_room_that_the_other_has() {
    for keeps_disk in [true, false] {
        let mut swarm = full_edge(0, true);
        let (holders, since) = (playing(&swarm), swarm.now);
        let queue = swarm.audience.iter().copied().filter(|it| !holders.contains(it));
        let side = BTreeSet::from_iter(queue.chain([ORIGIN]));
        part(&mut swarm, &side, Cut::BothWays);
        let share = if keeps_disk { swarm.origin().0.role.certain_edge_share() } else { 0.0 };
        swarm.hosts.remove(&ORIGIN);
        swarm.run(secs(15));
        restart(&mut swarm, ORIGIN, share);
        swarm.run(secs(60));
        assert_eq!(playing(&swarm), holders);
        assert!(swarm.edge_peak(since) <= EDGE_BUDGET);
    }
}

#[test]
fn an_origin_whose_standby_died_before_the_match_has_half_of_the_edge_however_often_it_restarts() {
    let mut swarm = closed_port(0, true);
    swarm.hosts.remove(&STANDBY);
    for _ in 0..3 {
        let share = swarm.origin().0.role.certain_edge_share();
        restart(&mut swarm, ORIGIN, share);
        (0..6).for_each(|_| join_the_edge(&mut swarm));
        swarm.run(secs(30));
        let used = place_price(&swarm).scaled(playing(&swarm).len() as f64).ratio(EDGE_BUDGET);
        assert!((0.3..=0.5).contains(&used), "{used}");
    }
}

#[test]
fn parted_servers_keep_to_the_edges_budget_though_an_origin_restarts_meanwhile() {
    for seed in (0..9).chain([12, 13, 18, 19, 26, 147]) {
        let peak = peak_use_when_parted(seed, true);
        assert!((0.6..=1.0).contains(&peak), "seed {seed}: {peak}");
    }
}

/// The origin lets the first crowd in before it can notice the silence, and the standby never hears of it.
#[test]
fn a_rush_at_the_moment_of_a_parting_keeps_to_the_edges_budget() {
    for (trackers, holders) in [(0, 0), (0, 3), (1, 0)] {
        let mut swarm = closed_port(trackers, true);
        (0..holders).for_each(|_| join_the_edge(&mut swarm));
        swarm.run(secs(15));
        (0..12).for_each(|_| join_the_edge(&mut swarm));
        let side = BTreeSet::from_iter([&swarm.trackers[..], &swarm.audience, &[ORIGIN]].concat());
        part(&mut swarm, &side, Cut::BothWays);
        (0..12).for_each(|_| join_the_edge(&mut swarm));
        let peak = peak_use(&mut swarm, secs(60));
        assert!((0.6..=1.0).contains(&peak), "{trackers} trackers, {holders} holders: {peak}");
    }
}
