//! The origin's time by way of parents, and across a takeover. The rig fails any play that is late.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use swarmcast_proto::wire::{
    Downstream, DownstreamBody, NoncePath, SignedTime, TimeNonce, TrackerMessage,
};
use swarmcast_proto::{Event, TimeDelta};

use crate::failover::{assert_all_follow, pair, pair_with};
use crate::rig::*;

/// Loses every request for the time that is sent to a server. Returns who has sent them.
fn lose_time_requests(swarm: &mut Swarm) -> Rc<RefCell<Vec<SocketAddr>>> {
    let askers = Rc::new(RefCell::new(Vec::new()));
    let noted = askers.clone();
    swarm.meddler = Some(Box::new(move |it| match it.payload() {
        Some(TrackerMessage::TimeRequest { .. }) => {
            noted.borrow_mut().push(it.from);
            vec![]
        }
        _ => vec![it],
    }));
    askers
}

fn is_time_proof(message: &[u8]) -> bool {
    Downstream::parse(message).is_some_and(|it| matches!(it.body, DownstreamBody::TimeProof(..)))
}

fn restart(swarm: &mut Swarm) {
    let last = swarm.newest().id().epoch;
    swarm.start_origin(ORIGIN, Some(last), WALL_CLOCK);
}

/// What the origin signs now for a tree whose root is `root`, as any tracker or parent can have it do.
fn have_signed(swarm: &mut Swarm, root: TimeNonce) -> SignedTime {
    for (half, port) in root.halves().into_iter().zip(1..) {
        let request = TrackerMessage::time_request(TimeNonce::from_halves(half, 0), 0);
        swarm.inject(Datagram::send_unconnected(address(66, 1, port), ORIGIN, &request));
    }
    swarm.run(TimeDelta::millis(100));
    let reply = swarm.strays.pop().and_then(|it| it.payload()).expect("the origin answers anyone");
    let time = reply.as_time().unwrap().0.clone();
    assert_eq!(time.root(), Some(root));
    time
}

#[test]
fn everyone_plays_the_standbys_video_without_asking_anybody_for_its_time() {
    for offset_ms in (0..1_000).step_by(250) {
        let mut swarm = pair();
        swarm.join_with_no_peers();
        swarm.gather(0);
        swarm.run(TimeDelta::millis(offset_ms));
        let askers = lose_time_requests(&mut swarm);
        swarm.origin_at(STANDBY).0.rewrite = Some(Box::new(|message| {
            assert!(!is_time_proof(message));
            vec![message.to_vec()]
        }));
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(6));
        assert_all_follow(&swarm, STANDBY);
        assert_eq!(*askers.borrow(), []);
    }
}

#[test]
fn a_standby_with_another_delay_bound_has_viewers_learn_that_first() {
    let mut swarm = pair_with(4, |_| {});
    swarm.max_delay = Some(TimeDelta::secs(5));
    swarm.start_origin(STANDBY, None, WALL_CLOCK);
    swarm.run(TimeDelta::secs(8));
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::secs(6));
    assert_all_follow(&swarm, STANDBY);
    for viewer in swarm.audience.clone() {
        assert_eq!(swarm.viewer(viewer).max_delay(), TimeDelta::secs(5));
    }
}

#[test]
fn after_a_restart_the_time_comes_through_the_swarm() {
    let mut swarm = Swarm::playing(40);
    lose_time_requests(&mut swarm);
    restart(&mut swarm);
    swarm.run(TimeDelta::secs(7));
    swarm.assert_all_play();
}

#[test]
fn the_time_is_refreshed_through_the_swarm_and_not_by_everyone_at_once() {
    let mut swarm = Swarm::playing(6);
    let (askers, proofs) = (lose_time_requests(&mut swarm), Rc::new(RefCell::new(0)));
    let counted = proofs.clone();
    swarm.origin().0.rewrite = Some(Box::new(move |message| {
        *counted.borrow_mut() += usize::from(is_time_proof(message));
        vec![message.to_vec()]
    }));
    let is_busy = |_: &u32| {
        swarm.run(TimeDelta::secs(10));
        swarm.forget_the_past();
        proofs.take() > 0
    };
    let busy_periods = (0..76).filter(is_busy).count();
    assert!(busy_periods >= 3, "all asked within {busy_periods} periods of 10 s");
    assert_eq!(*askers.borrow(), []);
}

#[test]
fn a_parent_that_claims_to_be_nearest_and_never_answers_keeps_nobody_from_the_time() {
    let mut swarm = Swarm::playing(30);
    for _ in 0..3 {
        swarm.corrupt(|mut down| {
            down.status.depth = down.status.depth.and(Some(0));
            Vec::from_iter(Some(down.write().to_vec()).filter(|it| !is_time_proof(it)))
        });
    }
    lose_time_requests(&mut swarm);
    restart(&mut swarm);
    swarm.run(TimeDelta::secs(9));
    swarm.assert_all_play();
}

/// Believed, it would make all video seem 20 s younger.
#[test]
fn a_parent_that_answers_with_an_old_time_is_banned() {
    let mut swarm = Swarm::playing(30);
    let old = have_signed(&mut swarm, TimeNonce([5; 16]));
    swarm.run(TimeDelta::secs(20));
    let victims = swarm.audience.split_off(20);
    for liar in swarm.audience.clone() {
        let old = old.clone();
        swarm.promises.liars.push(liar);
        swarm.tamper_with(liar, move |mut down| {
            if let DownstreamBody::TimeProof(time, _) = &mut down.body {
                **time = old.clone();
            }
            vec![down.write().to_vec()]
        });
    }
    lose_time_requests(&mut swarm);
    for &victim in &victims {
        swarm.host(victim).put_wall_clock_right();
        swarm.run(TimeDelta::millis(500));
    }
    let mut events = victims.iter().flat_map(|it| &swarm.hosts[it].events);
    assert!(events.any(|(_, it)| matches!(it, Event::Banned(_))));
}

#[test]
fn a_stolen_tracker_cannot_pass_off_a_time_that_was_signed_earlier() {
    let mut swarm = Swarm::playing(4);
    let root = TimeNonce([5; 16]);
    let old = have_signed(&mut swarm, root);
    swarm.meddler = Some(Box::new(move |it| match it.payload() {
        Some(TrackerMessage::TimeRequest { nonce, nonce_tail, .. }) => {
            let nonce = TimeNonce::from_halves(nonce, nonce_tail);
            let paths = [(nonce, vec![]), (nonce, vec![root]), (root, vec![])];
            let reply = |(nonce, siblings)| {
                let proof = TrackerMessage::TimeProof(old.clone(), NoncePath { nonce, siblings });
                Datagram::send_unconnected(it.to, it.from, &proof)
            };
            paths.map(reply).into()
        }
        _ => vec![it],
    }));
    let newcomer = swarm.join();
    swarm.run(TimeDelta::secs(6));
    assert_eq!(swarm.hosts[&newcomer].played().count(), 0);
}

/// By the tie alone, what the standby made as the origin froze would seem as new as the origin's waking.
#[test]
fn a_reading_of_an_origin_that_has_since_been_frozen_does_not_date_the_standbys_old_video() {
    let mut swarm = pair_with(4, |_| {});
    let (holders, froze) = (swarm.audience.clone(), swarm.now);
    swarm.host(ORIGIN).paused = true;
    swarm.run(TimeDelta::millis(2_500));
    swarm.hosts.remove(&STANDBY);
    // These keep the old video for the newcomer, as an attacker would.
    holders.iter().for_each(|&it| swarm.host(it).paused = true);
    swarm.run(TimeDelta::secs(20));
    let frozen = holders.iter().map(|&it| (it, TimeDelta::secs(20)));
    for (at, lost) in frozen.chain([(ORIGIN, swarm.now - froze)]) {
        let host = swarm.host(at);
        (host.paused, host.clock_lost) = (false, lost);
        host.socket.clear();
    }
    swarm.origin().1.lose_backlog();
    swarm.origin().1.camera_off = true;
    swarm.promises.late = Some(Default::default());
    swarm.run(TimeDelta::millis(2_500));
    let newcomer = swarm.join();
    swarm.run(TimeDelta::secs(3));
    assert!(swarm.stats(newcomer).parents > 1);
    swarm.run(TimeDelta::secs(3));
    assert_eq!(swarm.hosts[&newcomer].played().count(), 0);
}

#[test]
fn what_a_standby_kept_through_its_own_freeze_is_not_played_as_live() {
    // If it has yet to match a keyframe, it cannot tell its lag, and viewers wait 30 s.
    after_a_frozen_standbys_takeover(40).for_each(|it| assert_all_follow(&it, STANDBY));
}

#[test]
#[should_panic = "known issue"]
fn a_standby_that_has_just_been_frozen_is_watched_within_twelve_seconds() {
    let all_play = |swarm: Swarm| swarm.audience.iter().all(|&it| swarm.is_playing(it));
    assert!(
        after_a_frozen_standbys_takeover(12).all(all_play),
        "known issue: it waits out any lag"
    );
}

fn after_a_frozen_standbys_takeover(seconds: i64) -> impl Iterator<Item = Swarm> {
    (0..1_200).step_by(150).map(move |offset_ms| {
        let mut swarm = pair_with(3, |_| {});
        swarm.freeze_machine(STANDBY, TimeDelta::secs(20));
        swarm.origin_at(STANDBY).1.lose_backlog();
        swarm.run(TimeDelta::millis(offset_ms));
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(seconds));
        swarm
    })
}
