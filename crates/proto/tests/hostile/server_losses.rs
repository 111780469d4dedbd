//! What the loss of a server, or of two, costs viewers.

use swarmcast_proto::*;

use crate::failover::{active, pair_with};
use crate::places::longest_still;
use crate::rig::*;
use crate::trackers::{
    EDGE_BUDGET, TRACKER_CAP, full_edge, good_key, join_the_edge, name_trackers, playing, secs,
    servers,
};

/// A pair, two trackers, and four viewers on an edge that has room for fifteen. The origins' own ports serve nobody.
fn edge_with_room() -> Swarm {
    let mut params = Params::DEFAULT;
    params.ledger.least_join_share = 1.0;
    let mut swarm = servers(2, |it| {
        it.params = Some(Box::leak(Box::new(params)));
        it.has_standby = true;
    });
    for origin in [ORIGIN, STANDBY] {
        swarm.origin_at(origin).0.role.set_edge_budget(Some(EDGE_BUDGET.scaled(2.0)));
    }
    swarm.run(secs(12));
    for _ in 0..4 {
        join_the_edge(&mut swarm);
        swarm.run(TimeDelta::millis(2_300));
    }
    swarm.run(secs(40));
    swarm.assert_all_play();
    swarm
}

#[test]
fn a_newcomer_gets_on_an_idle_edge_after_a_tracker_and_the_origin_have_died() {
    let mut swarm = edge_with_room();
    swarm.hosts.remove(&swarm.trackers[0]);
    swarm.run(secs(1));
    swarm.hosts.remove(&ORIGIN);
    let (holders, since) = (swarm.audience.clone(), swarm.now);
    join_the_edge(&mut swarm);
    swarm.run(secs(45));
    swarm.assert_all_play();
    assert!(holders.iter().all(|&it| longest_still(&swarm, it, since) < secs(3)));
    let wait = longest_still(&swarm, swarm.audience[holders.len()], since);
    assert!(wait < secs(10), "it waited for {wait:?}");
}

#[test]
#[should_panic = "known issue"]
fn viewers_do_not_wait_for_what_they_gave_up_in_an_outage_of_the_edge() {
    let waits = [7_400, 9_000].map(|outage_ms| {
        let mut swarm = edge_with_room();
        let (since, outage) = (swarm.now, TimeDelta::millis(outage_ms));
        swarm.meddler = Some(Box::new(|it| Vec::from_iter((!it.bytes.is_empty()).then_some(it))));
        swarm.run_with(outage, |swarm| {
            let is_stalled = swarm.now - since < secs(4);
            [ORIGIN, STANDBY]
                .into_iter()
                .for_each(|at| swarm.origin_at(at).1.camera_off = is_stalled);
        });
        swarm.meddler = None;
        swarm.run(secs(15));
        let still =
            swarm.audience.iter().map(|&it| longest_still(&swarm, it, since)).max().unwrap();
        assert!(still < outage + secs(5), "{still:?} for {outage:?}");
        still - outage
    });
    assert!(waits.iter().all(|&it| it < secs(2)), "known issue: {waits:?} beyond the outages");
}

/// What an origin finds when it restarts.
#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Kept,
    Empty,
    /// It leads the last run's leases on, and says that there are none. No real disk does.
    Forged,
}

/// The origin of a full edge restarts. It hears only a tracker that has restarted too, and those who were waiting.
/// Returns the most of the budget that the edge then sends in ten seconds, and how many of those play after 15 and 45 s.
fn restart_beside_an_unheard_tracker(disk: Disk, is_in_link: bool) -> (f64, [usize; 2]) {
    let mut swarm = full_edge(2, false);
    swarm.run(secs(40));
    let ([full, spare], holders) = ([0, 1].map(|it| swarm.trackers[it]), playing(&swarm));
    let (last, mut clock) = (swarm.newest().id().epoch, swarm.origin().0.role.run_clock());
    if disk == Disk::Forged {
        let mut json = serde_json::to_value(clock).unwrap();
        json["leases"]["until_us"] = 0.into();
        clock = serde_json::from_value(json).unwrap();
    }
    for viewer in swarm.audience.extract_if(.., |it| !holders.contains(it)) {
        swarm.hosts.remove(&viewer);
    }
    let side = [&holders[..], &[full]].concat();
    swarm.meddler = Some(Box::new(move |it| {
        let is_lost = side.contains(&it.from) != side.contains(&it.to) && !it.bytes.is_empty();
        Vec::from_iter((!is_lost).then_some(it))
    }));
    let since = swarm.now;
    let wall_clock = WALL_CLOCK + since.as_micros() as u64 / 1_000_000;
    swarm.start_origin(ORIGIN, (disk != Disk::Empty).then_some(last), wall_clock);
    if disk != Disk::Empty {
        let log = crate::successors::end_of_log(&swarm);
        swarm.origin().0.role.follow_run(clock);
        swarm.origin().0.role.recall(&log);
    }
    if is_in_link {
        name_trackers(&mut swarm, ORIGIN);
    }
    swarm.origin().0.role.set_edge_budget(Some(EDGE_BUDGET));
    swarm.run_tracker(spare, TRACKER_CAP, good_key());
    swarm.trackers = vec![spare];
    for nth in 0..10 {
        let viewer = swarm.join_at(address(200 + nth, 1, 5000), ORIGIN);
        swarm.viewer(viewer).set_uses_peers(false);
    }
    let let_in = [15, 30].map(|seconds| {
        swarm.run(secs(seconds));
        playing(&swarm).iter().filter(|it| !holders.contains(it)).count()
    });
    (swarm.edge_peak(since).ratio(EDGE_BUDGET), let_in)
}

#[test]
fn an_origin_that_restarts_with_its_only_tracker_in_reach_does_not_grant_anothers_leases_again() {
    for is_in_link in [true, false] {
        let (peak, [early, late]) = restart_beside_an_unheard_tracker(Disk::Kept, is_in_link);
        assert!(peak <= 1.0 && early <= 1 && late >= 4, "{peak}, with {early} and {late}");
    }
}

#[test]
fn with_an_empty_disk_it_keeps_to_the_budget_since_the_old_leases_draw_nothing() {
    let (peak, [early, _]) = restart_beside_an_unheard_tracker(Disk::Empty, true);
    assert!(peak <= 1.0 && early >= 4, "{peak}, with {early}");
    let (control, _) = restart_beside_an_unheard_tracker(Disk::Forged, true);
    assert!(control > 1.0, "old leases and new together came to only {control}");
}

#[test]
fn an_origin_whose_syncs_take_700_ms_keeps_its_place_when_a_write_needs_two() {
    let mut swarm = pair_with(3, |_| {});
    let sync = TimeDelta::millis(700);
    for (syncs, span) in [(1, secs(10)), (2, sync), (1, secs(10))] {
        swarm.origin().1.slow_sync = Some(sync * syncs);
        swarm.run(span);
    }
    assert_eq!(active(&swarm), [ORIGIN]);
    swarm.assert_undisturbed();
}

#[test]
fn a_takeover_in_a_busy_scene_loses_no_more_than_any_other() {
    let mut swarm = pair_with(0, |_| {});
    for _ in 0..8 {
        let viewer = swarm.join();
        swarm.viewer(viewer).set_max_upload(Some(Rate::kbps(2_000)));
        swarm.run(secs(1));
    }
    swarm.run(secs(20));
    let since = swarm.now;
    swarm.run_with(secs(7), |swarm| {
        let now = swarm.now;
        if now.as_micros() % FRAME.as_micros() == 0 {
            let packet = [&now.as_micros().to_be_bytes()[..], &[0; 180]].concat();
            for at in [ORIGIN, STANDBY] {
                swarm.origin_at(at).0.role.ingest_frames(now, 0, now, &packet.repeat(26), false, 0);
            }
        }
    });
    swarm.hosts.remove(&ORIGIN);
    swarm.run(secs(15));
    swarm.assert_all_play();
    let lost = swarm.audience.iter().map(|&it| swarm.lost_since(it, since)).min().unwrap();
    assert!(lost < KEYFRAME_INTERVAL * 2, "everyone has lost {lost:?}");
}
