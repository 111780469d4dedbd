//! Viewers who have no parent to tell them of a takeover, or to tell an origin of a later epoch.

use std::cell::Cell;
use std::rc::Rc;

use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::wire::{EdgeDecision, EdgeResponse, Server, TrackerMessage};
use swarmcast_proto::{Claims, Epoch, Event, Manifest, Rate, State, Ticket, TimeDelta};

use crate::failover::{active, assert_all_follow, cut, pair_with};
use crate::rig::*;

#[test]
fn a_newcomer_with_no_peers_finds_a_standby_that_has_taken_over() {
    let claims = Claims { expires_s: WALL_CLOCK + 3_600, subject: None, relay: false };
    for (is_back, is_paid) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut swarm = pair_with(0, |swarm| swarm.paid = is_paid);
        swarm.ticket = Ticket::mint(&claims, &key().stream(), &key()).ok().filter(|_| is_paid);
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(4));
        if is_back {
            swarm.start_origin(ORIGIN, None, WALL_CLOCK);
        }
        swarm.join_with_no_peers();
        swarm.run(TimeDelta::secs(6));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn a_viewer_with_no_peers_finds_the_standby_soon_however_long_there_was_no_stream() {
    for has_played in [false, true] {
        let mut swarm = pair_with(0, |_| {});
        if has_played {
            swarm.join_with_no_peers();
            swarm.gather(0);
        }
        swarm.hosts.remove(&ORIGIN);
        swarm.origin_at(STANDBY).1.camera_off = true;
        swarm.join_with_no_peers();
        swarm.run(TimeDelta::secs(300));
        swarm.origin_at(STANDBY).1.camera_off = false;
        swarm.run(TimeDelta::secs(9));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn viewers_with_no_peers_return_to_an_origin_that_never_heard_of_the_standbys_epoch() {
    let mut swarm = pair_with(0, |_| {});
    swarm.join_with_no_peers();
    swarm.gather(0);
    let in_force = cut(&mut swarm, |from, _| from == ORIGIN);
    swarm.run(TimeDelta::secs(12));
    swarm.assert_all_play();
    assert_eq!(active(&swarm), [ORIGIN, STANDBY]);
    swarm.hosts.remove(&STANDBY);
    in_force.set(false);
    swarm.run(TimeDelta::secs(9));
    assert_all_follow(&swarm, ORIGIN);
}

#[test]
fn a_viewer_that_is_stopped_gives_its_lease_back_and_is_billed_no_further() {
    let mut swarm = pair_with(0, |swarm| swarm.http = HttpSources::Edge);
    for at in [ORIGIN, STANDBY] {
        swarm.origin_at(at).0.role.set_edge_budget(Some(Rate::kbps(20_000)));
    }
    swarm.run(TimeDelta::secs(10));
    let viewer = swarm.join();
    swarm.viewer(viewer).set_uses_peers(false);
    let stats = |swarm: &mut Swarm| swarm.origin().0.role.edge_stats(Server::Edge);
    swarm.run(TimeDelta::secs(12));
    assert_eq!(stats(&mut swarm).leases.iter().sum::<u32>(), 1);
    swarm.shut_down(viewer);
    swarm.run(TimeDelta::millis(500));
    let at_once = stats(&mut swarm);
    swarm.run(TimeDelta::secs(30));
    assert_eq!((at_once.leases, at_once.usage), ([0; 3], stats(&mut swarm).usage));
}

/// What the origins have granted on an edge with this `budget`, to a crowd that has no other path.
/// If they are parted, half of the crowd can reach only the one, and half only the other.
fn granted_on_the_edge(budget: Rate, are_parted: bool) -> Rate {
    let mut swarm = pair_with(0, |swarm| swarm.http = HttpSources::Edge);
    for at in [ORIGIN, STANDBY] {
        swarm.origin_at(at).0.role.set_edge_budget(Some(budget));
    }
    let crowd: Vec<_> = (200..240).map(|range| address(range, 1, 5000)).collect();
    let standbys_side = [&crowd[20..], &[STANDBY]].concat();
    cut(&mut swarm, move |from, to| {
        are_parted && standbys_side.contains(&from) != standbys_side.contains(&to)
    });
    swarm.run(TimeDelta::secs(10));
    for viewer in crowd {
        swarm.join_at(viewer, ORIGIN);
        swarm.viewer(viewer).set_uses_peers(false);
    }
    swarm.run(TimeDelta::secs(60));
    assert_eq!(active(&swarm).len(), 1 + usize::from(are_parted));
    let granted = |at| swarm.origin_at(at).0.role.edge_stats(Server::Edge).granted;
    [ORIGIN, STANDBY].into_iter().map(granted).sum()
}

#[test]
fn two_origins_that_are_parted_grant_no_more_than_the_edges_budget_between_them() {
    let budget = Rate::kbps(20_000);
    let [together, parted] = [false, true].map(|it| granted_on_the_edge(budget, it));
    assert!(budget.scaled(0.5) < together && together <= budget, "{together:?}");
    assert!(parted <= budget, "{parted:?}, against {together:?} when together");
}

/// A lone origin, with one viewer who has no peers.
fn lone_origin() -> Swarm {
    let mut swarm = Swarm::playing(0);
    swarm.join_with_no_peers();
    swarm.gather(0);
    swarm
}

#[test]
fn a_viewer_with_no_peers_has_an_origin_with_an_empty_disk_and_a_slow_clock_step_past_its_epoch() {
    let mut swarm = lone_origin();
    swarm.start_origin(ORIGIN, None, WALL_CLOCK - 60);
    swarm.run(TimeDelta::secs(8));
    swarm.assert_all_play();
}

/// A library after a suspend, or a page after a sleep, keeps its player and makes a new viewer.
#[test]
fn a_viewer_that_goes_on_from_another_has_the_origin_step_past_what_that_one_played() {
    for join in [Swarm::join, Swarm::join_with_no_peers] {
        let mut swarm = Swarm::playing(0);
        let played = swarm.newest().manifest().clone();
        swarm.start_origin(ORIGIN, None, WALL_CLOCK - 60);
        let viewer = join(&mut swarm);
        swarm.viewer(viewer).resume_after(&played);
        swarm.run(TimeDelta::secs(8));
        swarm.assert_all_play();
        assert!(swarm.hosts[&viewer].played().next_back().unwrap().1 > played.id);
    }
}

#[test]
fn a_forged_manifest_of_a_later_epoch_moves_no_origin() {
    let mut swarm = lone_origin();
    let mut forged: Manifest = swarm.newest().manifest().clone();
    let epoch = forged.id.epoch;
    forged.id.epoch = Epoch { count: epoch.count + 1, ..epoch };
    swarm.meddler = Some(Box::new(move |it| {
        let Some(TrackerMessage::EdgeRequest(header, _)) = it.payload() else { return vec![it] };
        let (cookie, manifest) = (header.cookie, Box::new(forged.clone()));
        let stale = TrackerMessage::StaleEpoch { cookie, manifest };
        vec![Datagram::send_unconnected(it.from, it.to, &stale), it]
    }));
    swarm.join_with_no_peers();
    swarm.gather(0);
    assert_eq!(swarm.newest().id().epoch, epoch);
}

#[test]
fn a_newcomer_with_no_peers_is_told_that_the_standby_is_full() {
    let mut swarm = pair_with(0, |_| {});
    swarm.hosts.remove(&ORIGIN);
    for _ in 0..4 {
        swarm.join_with_no_peers();
        swarm.run(TimeDelta::secs(3));
    }
    swarm.run(TimeDelta::secs(5));
    let last = *swarm.audience.last().unwrap();
    let is_queued = |(_, event): &(_, Event)| matches!(event, Event::State(State::Queued { .. }));
    assert!(!swarm.is_playing(last) && swarm.hosts[&last].events.iter().any(is_queued));
}

#[test]
fn a_viewer_with_no_peers_that_has_gone_to_the_wrong_origin_comes_back() {
    let mut swarm = pair_with(0, |_| {});
    let viewer = swarm.join_with_no_peers();
    swarm.gather(0);
    // While the origin is out of its reach, the standby's answers claim that it is the active one.
    swarm.meddler = Some(Box::new(move |it| match it.payload() {
        _ if (it.from, it.to) == (ORIGIN, viewer) => vec![],
        Some(TrackerMessage::EdgeResponse(response)) => {
            let claim = TrackerMessage::EdgeResponse(EdgeResponse { is_active: true, ..response });
            vec![Datagram::send_unconnected(it.from, it.to, &claim)]
        }
        _ => vec![it],
    }));
    swarm.run(TimeDelta::secs(12));
    swarm.meddler = None;
    swarm.run(TimeDelta::secs(10));
    assert_all_follow(&swarm, ORIGIN);
}

/// It can reach no peers, but goes on asking the origins for some.
#[test]
fn a_viewer_on_a_lease_that_learns_of_a_takeover_from_an_answer_about_peers_asks_for_another() {
    for offset_ms in (0..2_000).step_by(250) {
        let mut swarm = pair_with(0, |swarm| swarm.http = HttpSources::Origin);
        let viewer = swarm.join();
        let hides_leases = Rc::new(Cell::new(false));
        let (hides, has_heard) = (hides_leases.clone(), Rc::new(Cell::new(false)));
        let heard = has_heard.clone();
        swarm.meddler = Some(Box::new(move |it| match it.payload() {
            None if !it.bytes.is_empty() && [it.from, it.to].contains(&viewer) => vec![],
            Some(TrackerMessage::EdgeResponse(_)) if hides.get() && !heard.get() => vec![],
            Some(TrackerMessage::PeerResponse(answer)) if it.from == STANDBY => {
                heard.set(heard.get() || !answer.is_passive);
                vec![it]
            }
            _ => vec![it],
        }));
        swarm.run(TimeDelta::secs(20) + TimeDelta::millis(offset_ms));
        swarm.assert_all_play();
        swarm.hosts.remove(&ORIGIN);
        hides_leases.set(true);
        let lost = swarm.now;
        while !has_heard.get() {
            assert!(swarm.now - lost < TimeDelta::secs(30), "it never asked for peers");
            swarm.run(TimeDelta::millis(10));
        }
        // Until its fetches have been silent for 1.2 s, it has no reason to give up its lease.
        let told = swarm.now.max(lost + TimeDelta::millis(1_200));
        swarm.run(TimeDelta::secs(10));
        let first = swarm.hosts[&viewer].events.iter().find(
            |(_, event)| matches!(event, Event::Fetch(fetch) if fetch.name.term.is_standby()),
        );
        let waited = first.unwrap().0 - told;
        assert!(waited < TimeDelta::secs(1), "lost at {offset_ms} ms, it waited {waited:?}");
    }
}

#[test]
fn a_viewer_with_no_peers_gets_all_that_others_do_of_an_origin_that_is_lost() {
    for offset_ms in (0..600).step_by(150) {
        let mut swarm = pair_with(1, |_| {});
        swarm.join_with_no_peers();
        swarm.gather(0);
        swarm.run(TimeDelta::millis(offset_ms));
        let since = swarm.now;
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(10));
        assert_all_follow(&swarm, STANDBY);
        assert!(swarm.audience.iter().all(|&it| swarm.lost_since(it, since) == TimeDelta::ZERO));
    }
}

#[test]
fn a_viewer_with_no_peers_asks_the_standby_for_a_lease_as_soon_as_it_hears_of_the_takeover() {
    for offset_ms in (0..1_000).step_by(200) {
        let mut swarm = pair_with(0, |_| {});
        let viewer = swarm.join_with_no_peers();
        swarm.gather(0);
        swarm.run(TimeDelta::millis(offset_ms));
        swarm.hosts.remove(&ORIGIN);
        let is_granted = Rc::new(Cell::new(false));
        let seen = is_granted.clone();
        swarm.meddler = Some(Box::new(move |it| {
            if let Some(TrackerMessage::EdgeResponse(response)) = it.payload() {
                seen.set(seen.get() || matches!(response.decision, EdgeDecision::Granted(_)));
            }
            vec![it]
        }));
        let lost = swarm.now;
        while !is_granted.get() {
            assert!(swarm.now - lost < TimeDelta::secs(5), "the standby grants nothing");
            swarm.run(TimeDelta::millis(1));
        }
        swarm.run(TimeDelta::millis(100));
        let is_standbys = |(_, event): &(_, Event)| matches!(event, Event::Fetch(fetch) if fetch.name.term.is_standby());
        assert!(swarm.hosts[&viewer].events.iter().any(is_standbys), "lost at {offset_ms} ms");
    }
}

/// It cannot date the run that it was following, since the origin tells only the time of the new one.
#[test]
fn a_viewer_with_no_peers_that_forgets_the_time_after_a_restart_plays_again() {
    for fed_for_ms in (1_000..2_500).step_by(250) {
        let mut swarm = Swarm::playing(0);
        let viewer = swarm.join_with_no_peers();
        swarm.gather(0);
        swarm.start_origin(ORIGIN, None, WALL_CLOCK - 100);
        swarm.run(TimeDelta::millis(fed_for_ms));
        swarm.origin().1.camera_off = true;
        swarm.run(TimeDelta::secs(4));
        swarm.host(viewer).put_wall_clock_right();
        swarm.run(TimeDelta::secs(5));
        swarm.origin().1.camera_off = false;
        swarm.run(TimeDelta::secs(20));
        swarm.assert_all_play();
    }
}

/// It waits for input to reach the standby after it told the time, and not for dates to pass that.
#[test]
fn a_viewer_with_no_peers_loses_no_more_at_a_takeover_if_the_feeds_are_held_up_in_the_origins() {
    let mut swarm = Swarm::default();
    swarm.has_standby = true;
    for origin in [ORIGIN, STANDBY] {
        swarm.start_origin(origin, None, WALL_CLOCK);
        swarm.origin_at(origin).1.backlog = TimeDelta::secs(3);
    }
    swarm.run(TimeDelta::secs(12));
    swarm.join();
    let viewer = swarm.join_with_no_peers();
    swarm.run(TimeDelta::secs(25));
    swarm.assert_all_play();
    let died = swarm.now;
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::secs(20));
    swarm.assert_all_play();
    let lost = swarm.lost_since(viewer, died);
    assert!(lost <= KEYFRAME_INTERVAL, "it lost {lost:?}");
}

#[test]
fn a_viewer_with_no_peers_plays_all_that_came_before_a_break() {
    for more_ms in (0..1_000).step_by(130) {
        let mut swarm = Swarm::playing(0);
        let viewer = swarm.join_with_no_peers();
        swarm.run(TimeDelta::millis(10_000 + more_ms));
        swarm.origin().1.camera_off = true;
        swarm.run(TimeDelta::secs(if more_ms % 20 == 0 { 4 } else { 15 }));
        let last = swarm.hosts[&viewer].played().next_back().unwrap().1;
        assert_eq!(last, swarm.newest().id(), "{more_ms} ms");
        swarm.origin().1.camera_off = false;
        swarm.run(TimeDelta::secs(3));
        swarm.assert_all_play();
    }
}

#[test]
#[should_panic = "known issue"]
fn viewers_with_no_peers_do_not_wait_beside_a_cap_that_is_half_idle() {
    let mut swarm = Swarm::playing(0);
    for _ in 0..8 {
        swarm.join_with_no_peers();
        swarm.run(TimeDelta::secs(4));
    }
    swarm.run(TimeDelta::secs(30));
    let playing = swarm.audience.iter().filter(|&&it| swarm.is_playing(it)).count();
    let used = swarm.newest().manifest().bitrate.scaled(playing as f64).ratio(CAP);
    assert!(playing >= 2, "{playing} play");
    assert!(used > 0.5, "known issue: {playing} of 8 play, on {used:.2} of the cap");
}
