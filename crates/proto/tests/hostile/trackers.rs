//! Separate trackers that come, go, restart and are cut off, and strangers who pose as one.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::wire::*;
use swarmcast_proto::*;

use crate::rig::*;

pub const TRACKER_CAP: Rate = Rate::kbps(10_000);
/// No link names it.
const ADDED: SocketAddr = address(50, 1, 7000);
const STRANGER: SocketAddr = address(900, 1, 5000);

pub fn secs(seconds: i64) -> TimeDelta {
    TimeDelta::secs(seconds)
}

pub fn good_key() -> Option<TrackerKey> {
    Some(TrackerKey::mint(&key(), "*", 99, u64::MAX))
}

pub fn ticket(name: usize) -> Option<Ticket> {
    let claims =
        Claims { expires_s: WALL_CLOCK * 2, subject: Some(name.to_string()), relay: false };
    Ticket::mint(&claims, &key().stream(), &key()).ok()
}

/// Servers that have found each other, and no viewers.
pub fn servers(trackers: usize, prepare: impl FnOnce(&mut Swarm)) -> Swarm {
    let mut swarm = Swarm::default();
    prepare(&mut swarm);
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    if swarm.has_standby {
        swarm.start_origin(STANDBY, None, WALL_CLOCK);
    }
    (0..trackers).for_each(|_| _ = swarm.start_tracker(TRACKER_CAP));
    name_trackers(&mut swarm, ORIGIN);
    swarm.run(secs(3));
    swarm
}

/// Tells an origin of the trackers in the link, as its options do at every start.
pub fn name_trackers(swarm: &mut Swarm, origin: SocketAddr) {
    let named = swarm.trackers.iter().map(|&it| (it.to_string(), vec![it])).collect();
    swarm
        .origin_at(origin)
        .0
        .role
        .set_tracker_policy(TrackerPolicy { named, ..Default::default() });
}

/// Brings in viewers, each with a ticket of its own if the stream is paid for.
fn gather(swarm: &mut Swarm, viewers: usize) {
    for _ in 0..viewers {
        swarm.ticket = ticket(swarm.audience.len()).filter(|_| swarm.paid);
        swarm.join_at(address(100 + swarm.audience.len() as u16, 1, 5000), ORIGIN);
        swarm.run(TimeDelta::millis(200));
    }
    swarm.gather(0);
}

pub fn tracker(swarm: &Swarm, at: SocketAddr) -> &SeparateTracker {
    let Program::Tracker(node) = &swarm.hosts[&at].program else { panic!("no tracker") };
    node.role()
}

/// Each tracker in an origin's signed list, with its weight.
fn listed(swarm: &mut Swarm, origin: SocketAddr) -> Vec<(SocketAddr, u8)> {
    let list = swarm.origin_at(origin).0.role.tracker_list();
    let entries = list.iter().flat_map(|it| &it.trackers);
    entries.map(|it| (it.name.as_str().parse().unwrap(), it.weight)).collect()
}

fn answers_a_stranger(swarm: &mut Swarm, tracker: SocketAddr) -> bool {
    swarm.strays.clear();
    let request = TrackerMessage::PeerRequest(RequestHeader::default(), 8);
    swarm.inject(Datagram::send_unconnected(STRANGER, tracker, &request));
    swarm.run(TimeDelta::millis(100));
    swarm.strays.iter().any(|it| (it.from, it.to) == (tracker, STRANGER))
}

pub fn cut(swarm: &mut Swarm, is_cut: impl Fn(SocketAddr, SocketAddr) -> bool + 'static) {
    swarm.meddler = Some(Box::new(move |it| {
        Vec::from_iter((!is_cut(it.from, it.to) && !is_cut(it.to, it.from)).then_some(it))
    }));
}

#[test]
fn a_paid_club_with_three_trackers_is_one_swarm_and_asks_the_origin_for_nothing() {
    let mut swarm = servers(3, |it| it.paid = true);
    let (sender, calls) = mpsc::channel();
    swarm.meddler = Some(Box::new(move |it| {
        it.payload().filter(|_| it.to == ORIGIN).into_iter().for_each(|it| _ = sender.send(it));
        vec![it]
    }));
    gather(&mut swarm, 12);
    swarm.assert_undisturbed();
    assert_eq!(calls.try_iter().next(), None);
    let origin = &swarm.origin().0.role;
    assert_eq!(Vec::from_iter(origin.trackers().iter().map(|it| it.viewers)), [12, 0, 0]);
    assert_eq!(origin.audience().watching, 12);
}

#[test]
fn an_old_link_finds_a_tracker_that_was_added_after_all_of_its_own_have_died() {
    let mut swarm = servers(1, |it| it.paid = true);
    gather(&mut swarm, 8);
    swarm.run_tracker(ADDED, TRACKER_CAP, good_key());
    swarm.run(secs(1));
    assert_eq!(listed(&mut swarm, ORIGIN), [(swarm.trackers[0], 1), (ADDED, 0)]);
    swarm.hosts.remove(&swarm.trackers[0]);
    swarm.run(secs(2));
    assert_eq!(listed(&mut swarm, ORIGIN), [(ADDED, 1)]);
    gather(&mut swarm, 2);
    swarm.run(secs(3));
    swarm.assert_undisturbed();
    assert_eq!(tracker(&swarm, ADDED).stats().announcements, 10);
}

#[test]
fn a_tracker_that_comes_back_does_not_split_a_small_audience() {
    let mut swarm = servers(2, |_| {});
    let [first, second] = swarm.trackers[..] else { unreachable!() };
    gather(&mut swarm, 6);
    swarm.hosts.remove(&first);
    swarm.run(secs(6));
    swarm.run_tracker(first, TRACKER_CAP, good_key());
    swarm.run(secs(1));
    gather(&mut swarm, 3);
    assert_eq!(listed(&mut swarm, ORIGIN), [(second, 1), (first, 0)]);
    assert_eq!(tracker(&swarm, second).stats().announcements, 9);
    swarm.assert_undisturbed();
}

#[test]
fn a_restarted_tracker_answers_nobody_until_it_has_the_present_terms() {
    let mut swarm = servers(1, |it| it.paid = true);
    let at = swarm.trackers[0];
    cut(&mut swarm, move |from, to| (from, to) == (at, ORIGIN));
    // Its link is from when the stream was free.
    swarm.paid = false;
    swarm.run_tracker(at, TRACKER_CAP, good_key());
    swarm.run(secs(3));
    assert!(!answers_a_stranger(&mut swarm, at));
    swarm.meddler = None;
    swarm.run_with(secs(1), |it| {
        assert!(tracker(it, at).is_paid() || !tracker(it, at).is_serving())
    });
    assert!(answers_a_stranger(&mut swarm, at));
}

#[test]
fn a_viewer_with_no_peers_follows_a_takeover_by_way_of_its_tracker() {
    for outage_s in [0, 4] {
        let mut swarm = servers(1, |it| it.has_standby = true);
        let viewer = swarm.join_with_no_peers();
        swarm.gather(0);
        swarm.hosts.remove(&ORIGIN);
        swarm.origin_at(STANDBY).1.camera_off = true;
        swarm.run(secs(outage_s));
        swarm.origin_at(STANDBY).1.camera_off = false;
        swarm.run(secs(8));
        assert!(swarm.is_playing(viewer), "after {outage_s} s with no stream");
    }
}

#[test]
fn a_viewer_with_a_lease_at_a_tracker_and_another_at_the_origin_counts_once() {
    let mut swarm = servers(1, |_| {});
    let (viewer, at) = (swarm.join_with_no_peers(), swarm.trackers[0]);
    swarm.gather(0);
    cut(&mut swarm, move |from, to| (from, to) == (viewer, at));
    let (mut most_leases, mut most_counted) = (0, 0);
    swarm.run_with(secs(40), |swarm| {
        let origin = &swarm.origin().0.role;
        most_leases = origin.own_leases().count().max(most_leases);
        most_counted = origin.audience().watching.max(most_counted);
    });
    assert_eq!((most_leases, most_counted), (2, 1));
}

#[test]
fn a_tracker_is_told_the_other_origins_name() {
    let mut swarm = servers(1, |_| {});
    let at = swarm.trackers[0];
    assert_eq!(tracker(&swarm, at).name_of_origin(true), None);
    let (named, other_origin) = (vec![(at.to_string(), vec![at])], Some("b.test:443".into()));
    let policy = TrackerPolicy { named, other_origin, ..Default::default() };
    swarm.origin().0.role.set_tracker_policy(policy);
    swarm.run(secs(2));
    assert_eq!(tracker(&swarm, at).name_of_origin(true), Some("b.test:443"));
}

#[test]
fn a_tracker_serves_on_through_a_takeover_and_a_restart_of_the_origin() {
    let mut swarm = servers(1, |it| (it.paid, it.has_standby) = (true, true));
    gather(&mut swarm, 6);
    let at = swarm.trackers[0];
    swarm.hosts.remove(&ORIGIN);
    swarm.run_with(secs(6), |it| assert!(tracker(it, at).is_serving()));
    gather(&mut swarm, 2);
    assert_eq!(listed(&mut swarm, STANDBY), [(at, 1)]);

    swarm.start_origin(ORIGIN, None, WALL_CLOCK + 30);
    swarm.run(secs(5));
    swarm.hosts.remove(&STANDBY);
    swarm.run(secs(6));
    gather(&mut swarm, 2);
    assert_eq!(tracker(&swarm, at).stats().announcements, 10);
}

#[test]
fn a_tracker_that_reaches_only_the_standby_keeps_no_newcomer_from_the_stream() {
    let mut swarm = servers(2, |it| it.has_standby = true);
    let first = swarm.trackers[0];
    cut(&mut swarm, move |from, to| (from, to) == (first, ORIGIN));
    swarm.run_tracker(first, TRACKER_CAP, good_key());
    swarm.run(secs(4));
    gather(&mut swarm, 3);
}

#[test]
fn whoever_cannot_prove_that_it_is_a_tracker_is_told_why_and_nothing_else() {
    use TrackerRefusal::*;
    let mint = |names, id, expires_s| Some(TrackerKey::mint(&key(), names, id, expires_s));
    let of_another = TrackerKey::mint(&SigningKey::from_bytes(&[8; 32]), "*", 1, u64::MAX);
    let prolonged = mint("*", 1, 77).unwrap().to_string().replace(" 77 ", " 7777777777 ");
    for (is_paid, is_named, its_key, refusal) in [
        (false, true, None, None),
        (true, false, mint("*.1:7000", 1, u64::MAX), None),
        (false, false, None, Some(Unknown)),
        (true, true, None, Some(NeedsKey)),
        (true, true, Some(of_another), Some(WrongKey)),
        (true, true, prolonged.parse().ok(), Some(WrongKey)),
        (true, true, mint("*.example.org:7000", 1, u64::MAX), Some(WrongName)),
        (true, true, mint("*", 1, WALL_CLOCK), Some(Expired)),
        (true, true, mint("*", 13, u64::MAX), Some(Withdrawn)),
    ] {
        let mut swarm = servers(0, |it| it.paid = is_paid);
        let named = if is_named { ADDED } else { STRANGER };
        let named = vec![(named.to_string(), vec![named])];
        swarm.origin().0.role.set_tracker_policy(TrackerPolicy {
            named,
            withdrawn: vec![13],
            ..Default::default()
        });
        swarm.run_tracker(ADDED, TRACKER_CAP, its_key);
        swarm.run(secs(1));
        assert_eq!(tracker(&swarm, ADDED).refusal(false), refusal);
        assert_eq!(listed(&mut swarm, ORIGIN).is_empty(), refusal.is_some(), "{refusal:?}");
        assert_eq!(answers_a_stranger(&mut swarm, ADDED), refusal.is_none(), "{refusal:?}");
    }
}

#[test]
fn a_tracker_whose_key_is_withdrawn_or_expires_is_dropped_at_once_and_its_viewers_play_on() {
    let mut swarm = servers(1, |it| it.paid = true);
    let brief = TrackerKey::mint(&key(), "*", 2, WALL_CLOCK + 18);
    swarm.run_tracker(ADDED, TRACKER_CAP, Some(brief));
    gather(&mut swarm, 6);
    swarm
        .origin()
        .0
        .role
        .set_tracker_policy(TrackerPolicy { withdrawn: vec![1], ..Default::default() });
    swarm.run(TimeDelta::millis(200));
    assert_eq!(listed(&mut swarm, ORIGIN), [(ADDED, 1)]);
    swarm.run(secs(7));
    assert_eq!(tracker(&swarm, ADDED).stats().announcements, 6);
    swarm.run(secs(10));
    assert_eq!(listed(&mut swarm, ORIGIN), []);
    swarm.assert_undisturbed();
}

#[test]
fn a_ticket_is_exchanged_at_five_addresses_however_many_trackers_are_asked_or_restart() {
    let mut swarm = servers(4, |it| it.paid = true);
    let servers = [&swarm.trackers[..], &[ORIGIN]].concat();
    let sharers = Vec::from_iter((0..10).map(|it| address(200 + it, 1, 5000)));
    let ((sender, given), all) = (mpsc::channel(), sharers.clone());
    // Each sharer reaches one server, and no server is asked by more than two.
    swarm.meddler = Some(Box::new(move |it| {
        let own = all.iter().position(|&sharer| sharer == it.from).map(|it| servers[it % 5]);
        match it.payload() {
            Some(TrackerMessage::Credential(..)) => sender.send(it.to).unwrap(),
            Some(_) if own.is_some_and(|own| own != it.to) => return vec![],
            _ => {}
        }
        vec![it]
    }));
    swarm.ticket = ticket(0);
    for (index, sharer) in sharers.into_iter().enumerate() {
        swarm.join_at(sharer, ORIGIN);
        if index == 4 {
            swarm.run(secs(15));
            swarm.run_tracker(swarm.trackers[1], TRACKER_CAP, good_key());
            swarm.run(secs(4));
        }
    }
    swarm.run(secs(15));
    assert_eq!(BTreeSet::from_iter(given.try_iter()).len(), 5);
    let shared = Event::State(State::Refused(Refusal::Ticket(Denial::Shared)));
    let was_told = |it: &&SocketAddr| swarm.hosts[*it].events.iter().any(|it| it.1 == shared);
    assert_eq!(swarm.audience.iter().filter(was_told).count(), 5);
}

pub fn join_the_edge(swarm: &mut Swarm) {
    swarm.http = HttpSources::Edge;
    let viewer = swarm.join_at(address(100 + swarm.audience.len() as u16, 1, 5000), ORIGIN);
    swarm.viewer(viewer).set_uses_peers(false);
}

pub fn playing(swarm: &Swarm) -> Vec<SocketAddr> {
    swarm.audience.iter().copied().filter(|&it| swarm.is_playing(it)).collect()
}

/// A lease refills 3% faster than the stream, holds 1.2 s of it, and HTTP adds 12%.
pub fn place_price(swarm: &Swarm) -> Rate {
    swarm.newest().manifest().bitrate.scaled(1.15 * 1.12)
}

pub const EDGE_BUDGET: Rate = Rate::kbps(12_000);

/// Servers with an edge, whose origins' own ports serve nobody.
pub fn closed_port(trackers: usize, has_standby: bool) -> Swarm {
    let mut params = Params::DEFAULT;
    params.ledger.least_join_share = 1.0;
    let mut swarm = servers(trackers, |it| {
        it.params = Some(Box::leak(Box::new(params)));
        it.has_standby = has_standby;
    });
    for origin in [ORIGIN].into_iter().chain(has_standby.then_some(STANDBY)) {
        swarm.origin_at(origin).0.role.set_edge_budget(Some(EDGE_BUDGET));
    }
    swarm.run(secs(12));
    swarm
}

/// The same with twenty viewers who use no peers, of whom the edge has room for some.
pub fn full_edge(trackers: usize, has_standby: bool) -> Swarm {
    let mut swarm = closed_port(trackers, has_standby);
    for _ in 0..20 {
        join_the_edge(&mut swarm);
        swarm.run(TimeDelta::millis(200));
    }
    swarm.run(secs(10));
    swarm
}

#[test]
fn trackers_fill_an_edge_as_the_origin_does_and_a_dead_ones_viewers_keep_their_places() {
    let (alone, mut swarm) = (playing(&full_edge(0, false)).len(), full_edge(3, false));
    let watching = playing(&swarm);
    assert!((3..20).contains(&alone) && watching.len() == alone, "{watching:?} and {alone}");
    swarm.hosts.remove(&swarm.trackers[0]);
    let since = swarm.now;
    swarm.run(secs(45));
    assert_eq!(playing(&swarm), watching);
    assert!(watching.iter().all(|&it| swarm.lost_since(it, since) == TimeDelta::ZERO));
}

#[test]
fn the_viewers_of_a_tracker_that_is_starved_and_then_recovers_keep_their_places() {
    // In the first its leases run out while it starves, and in the second they outlast that.
    for calm_s in [36, 40] {
        let mut swarm = full_edge(1, false);
        swarm.run(secs(calm_s));
        let (watching, since, tracker) = (playing(&swarm), swarm.now, swarm.trackers[0]);
        for _ in 0..10 {
            swarm.host(tracker).paused = true;
            swarm.run(secs(2));
            swarm.host(tracker).paused = false;
            swarm.run(TimeDelta::millis(20));
        }
        swarm.run(secs(40));
        assert_eq!(playing(&swarm), watching);
        // One whose lease ends just as the tracker is heard for a moment has to ask again.
        assert!(watching.iter().all(|&it| swarm.lost_since(it, since) < secs(8)));
    }
}

#[test]
fn places_that_moved_to_the_origin_are_kept_when_the_standby_takes_over() {
    for reaches_tracker in [false, true] {
        let mut swarm = full_edge(1, true);
        let (watching, viewers) = (playing(&swarm), swarm.audience.clone());
        assert!(watching.len() >= 3);
        let tracker = swarm.trackers[0];
        swarm.host(tracker).paused = true;
        swarm.run(secs(30));
        swarm.host(tracker).paused = false;
        cut(&mut swarm, move |from, to| {
            !reaches_tracker && viewers.contains(&from) && to == tracker
        });
        swarm.run(secs(40));
        assert_eq!(playing(&swarm), watching);

        swarm.hosts.remove(&ORIGIN);
        let since = swarm.now;
        swarm.run(secs(60));
        let lost = Vec::from_iter(watching.iter().map(|&it| swarm.lost_since(it, since)));
        assert_eq!(playing(&swarm), watching, "{reaches_tracker}");
        assert!(lost.iter().all(|&it| it < secs(3)), "{reaches_tracker}: {lost:?}");
    }
}

#[test]
fn a_dead_trackers_leases_are_kept_from_other_streams_until_they_have_run_out() {
    let mut swarm = full_edge(1, false);
    let in_use = |swarm: &mut Swarm| {
        let now = swarm.now;
        swarm.origin().0.role.demand_on_edge(now, 0).in_use
    };
    let (before, viewers) = (in_use(&mut swarm), swarm.audience.clone());
    assert!(before > EDGE_BUDGET.scaled(0.5));
    swarm.hosts.remove(&swarm.trackers[0]);
    cut(&mut swarm, move |from, to| viewers.contains(&from) && to == ORIGIN);
    swarm.run(secs(3));
    assert!(in_use(&mut swarm) >= before.scaled(0.95));
    swarm.run(secs(30));
    assert_eq!(in_use(&mut swarm), Rate::ZERO);
}

#[test]
fn ceilings_and_viewers_stay_within_the_edges_budget_through_crashes_and_partitions() {
    // Each of the later seeds has once overspent.
    for seed in (0..6).chain([29, 31, 85, 109, 115, 401]) {
        let (mut swarm, mut rng) = (full_edge(3, seed % 2 == 1), ChaCha8Rng::seed_from_u64(seed));
        let most = EDGE_BUDGET.ratio(swarm.newest().manifest().bitrate) as usize;
        let place = place_price(&swarm);
        for _ in 0..8 {
            let victim = swarm.trackers[rng.random_range(0..3)];
            match rng.random_range(0..7) {
                0 => swarm.run_tracker(victim, TRACKER_CAP, good_key()),
                1 => cut(&mut swarm, move |from, to| (from, to) == (victim, ORIGIN)),
                2 => cut(&mut swarm, move |from, _| from == victim),
                3 => {
                    // The origin keeps one tracker and half of the viewers, and the standby has the rest.
                    let side = [&[ORIGIN, victim], &swarm.audience[..10]].concat();
                    cut(&mut swarm, move |from, to| side.contains(&from) && !side.contains(&to));
                }
                4 => {
                    swarm.start_origin(
                        ORIGIN,
                        None,
                        WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000,
                    );
                    swarm.origin().0.role.set_edge_budget(Some(EDGE_BUDGET));
                }
                _ => swarm.meddler = None,
            }
            swarm.run_with(TimeDelta::millis(rng.random_range(300..15_000)), |swarm| {
                let trackers = swarm.trackers.iter().map(|&it| tracker(swarm, it));
                let headroom: Rate = trackers.map(|it| it.edge_headroom(swarm.now)).sum();
                let played = place.scaled(playing(swarm).len() as f64);
                assert!(headroom + played <= EDGE_BUDGET, "seed {seed} at {:?}", swarm.now);
            });
            assert!(playing(&swarm).len() <= most, "seed {seed}");
        }
        assert!(swarm.edge_peak(Instant::ZERO) <= EDGE_BUDGET, "seed {seed}");
    }
}

#[test]
fn those_who_were_watching_keep_their_places_through_a_lone_origins_long_outage() {
    let mut swarm = servers(1, |_| {});
    for _ in 0..12 {
        let viewer = swarm.join();
        swarm.viewer(viewer).set_max_upload(Some(Rate::ZERO));
        swarm.viewer(viewer).set_local(([192, 168, 1, 2], 5000).into());
        swarm.run(secs(2));
    }
    let watching = playing(&swarm);
    assert!((2..12).contains(&watching.len()));
    let last = swarm.newest().id().epoch;
    swarm.hosts.remove(&ORIGIN);
    swarm.run(secs(70));
    swarm.start_origin(ORIGIN, Some(last), WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000);
    swarm.run(secs(25));
    let after = playing(&swarm);
    assert!(watching.iter().all(|it| after.contains(it)), "{watching:?}, and then {after:?}");
}

#[test]
fn a_newcomer_whose_tracker_stalls_once_it_has_given_peers_has_the_time_from_those() {
    let mut swarm = servers(1, |_| {});
    gather(&mut swarm, 6);
    let (tracker, newcomer) = (swarm.trackers[0], swarm.join());
    swarm.meddler = Some(Box::new(move |it| {
        let is_time = matches!(it.payload(), Some(TrackerMessage::TimeRequest { .. }));
        Vec::from_iter((it.to != tracker || !is_time).then_some(it))
    }));
    swarm.run(secs(4));
    assert!(swarm.is_playing(newcomer));
}

#[test]
fn a_tracker_that_hears_no_origin_is_replaced_though_it_reaches_both() {
    let mut swarm = full_edge(2, true);
    let (watching, all) = (playing(&swarm), listed(&mut swarm, ORIGIN));
    let (deaf, spare) = (all[0].0, all[1].0);
    swarm.meddler = Some(Box::new(move |it| {
        Vec::from_iter((it.to != deaf || ![ORIGIN, STANDBY].contains(&it.from)).then_some(it))
    }));
    swarm.run(secs(4));
    assert_eq!(listed(&mut swarm, ORIGIN), [(spare, 1)]);
    swarm.run(secs(60));
    assert!(watching.iter().all(|&it| swarm.is_playing(it)));
    swarm.meddler = None;
    swarm.run(secs(3));
    assert_eq!(listed(&mut swarm, ORIGIN).len(), 2);
}
