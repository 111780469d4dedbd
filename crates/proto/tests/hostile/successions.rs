//! What an origin may do when it knows little of the other. See journal 7000.

use std::sync::{Arc, Mutex};

use swarmcast_proto::wire::{Downstream, DownstreamBody};
use swarmcast_proto::{
    Claims, Event, HlsCutter, Instant, Manifest, State, TakeoverCause, Ticket, TimeDelta,
};

use crate::failover::{assert_all_follow, cut, epochs, pair_with, terms};
use crate::rig::*;
use crate::takeovers::{Broadcast, Disk, Fault};

#[test]
fn healthy_origins_never_change_places_though_packets_are_lost_and_viewers_come() {
    for seed in 0..4 {
        let swarm = &mut Broadcast::new(2, 0.05, seed).swarm;
        for _ in 0..6 {
            swarm.join();
            swarm.run(TimeDelta::secs(10));
        }
        assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), None, "seed {seed}");
    }
}

#[test]
fn a_death_just_after_a_false_alarm_leaves_no_hole_in_what_the_edge_is_served() {
    for offset_ms in (0..1_000).step_by(70) {
        let mut broadcast = Broadcast::new(0, 0.0, 0);
        let since = broadcast.swarm.now;
        let death = Some(Fault::Killed(Disk::Kept));
        for (fault, time_ms) in
            [(None, offset_ms), (Some(Fault::Parted), 400), (None, 300), (death, 10_000)]
        {
            broadcast.set_fault(ORIGIN, fault);
            broadcast.swarm.run(TimeDelta::millis(time_ms));
        }
        let swarm = &broadcast.swarm;
        assert_all_follow(swarm, STANDBY);
        assert_eq!(
            swarm.lost_since(swarm.audience[0], since),
            TimeDelta::ZERO,
            "at {offset_ms} ms"
        );
    }
}

#[test]
fn an_origin_that_goes_on_for_the_edge_takes_the_swarm_back_when_the_other_dies() {
    let mut broadcast = Broadcast::new(3, 0.0, 0);
    let since = broadcast.swarm.now;
    for fault in [Fault::PartedFromEdge, Fault::Killed(Disk::Kept)] {
        broadcast.set_fault(STANDBY, Some(fault));
        broadcast.swarm.run(TimeDelta::secs(8));
    }
    let swarm = &broadcast.swarm;
    assert_all_follow(swarm, ORIGIN);
    // They change to a branch that left theirs long ago, so they may need a keyframe.
    assert!(swarm.audience.iter().all(|&it| swarm.lost_since(it, since) <= KEYFRAME_INTERVAL));
}

#[test]
fn an_origin_that_cannot_tell_its_lag_says_so_in_every_rendition_from_the_first_keyframe() {
    for skew in [0, 200].map(TimeDelta::millis) {
        let mut swarm = Swarm::default();
        swarm.has_standby = true;
        swarm.start_origin(STANDBY, None, WALL_CLOCK);
        let studio = swarm.origin_at(STANDBY).1;
        (studio.ladder, studio.skew, studio.camera_off) = (vec![6, 3], skew, true);
        swarm.run(TimeDelta::millis(4_990));
        swarm.origin_at(STANDBY).1.camera_off = false;
        swarm.run(TimeDelta::secs(3));
        let keyframes =
            swarm.promises.synced.values().map(|it| it.manifest()).filter(|it| it.keyframe);
        assert!(keyframes.clone().count() >= 6 && keyframes.clone().all(Manifest::is_lag_unknown));
    }
}

#[test]
fn a_link_that_comes_and_goes_changes_the_leader_once() {
    let mut swarm = pair_with(3, |_| {});
    let is_cut = cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
    for (is_down, time_ms) in [(true, 1_500), (false, 700)].repeat(10) {
        is_cut.set(is_down);
        swarm.run(TimeDelta::millis(time_ms));
    }
    swarm.assert_undisturbed();
    assert!(swarm.audience.iter().all(|&viewer| terms(&swarm, viewer).len() <= 2));
}

#[test]
fn a_standby_that_cannot_go_on_from_the_log_leaves_an_unheard_origin_in_its_place_until_that_dies()
{
    for restarts in [false, true] {
        let mut swarm = pair_with(3, |_| {});
        swarm.start_origin(STANDBY, None, WALL_CLOCK);
        swarm.origin().1.varies_sizes = true;
        let studio = swarm.origin_at(STANDBY).1;
        (studio.has_own_encoder, studio.varies_sizes) = (true, true);
        swarm.run(TimeDelta::secs(14));
        cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
        if restarts {
            swarm.start_origin(STANDBY, None, WALL_CLOCK + 20);
        }
        swarm.run(TimeDelta::secs(15));
        swarm.assert_undisturbed();
        assert_all_follow(&swarm, ORIGIN);
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(5));
        assert_all_follow(&swarm, STANDBY);
    }
}

#[test]
fn an_origin_whose_feed_is_later_and_that_restarts_alone_takes_no_newcomer_back() {
    let mut swarm = pair_with(2, |_| {});
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::secs(5));
    swarm.start_origin(ORIGIN, None, WALL_CLOCK + 10);
    swarm.origin().1.connect_with_lag(TimeDelta::secs(4));
    let is_cut = cut(&mut swarm, |from, to| from == ORIGIN || to == ORIGIN);
    swarm.run(TimeDelta::millis(5_500));
    let newcomer = swarm.join_at(address(50, 1, 5000), ORIGIN);
    while !swarm.is_playing(newcomer) {
        swarm.run(TimeDelta::millis(10));
    }
    swarm.hosts.remove(&STANDBY);
    is_cut.set(false);
    // The rig counts a feed's lag as lateness.
    swarm.promises.late = Some(Default::default());
    swarm.run(TimeDelta::secs(15));
    assert_all_follow(&swarm, ORIGIN);
    let played = Vec::from_iter(swarm.hosts[&newcomer].plays());
    assert!(played.windows(2).all(|it| filmed_until(it[0]) < filmed_at(it[1])));
}

/// Notes when the first video that it is given for HLS was filmed.
struct FirstCut(Arc<Mutex<Option<Instant>>>);

impl HlsCutter for FirstCut {
    fn add_cut(&mut self, _: &mut Manifest, bytes: &[u8]) {
        let filmed = Instant::from_micros(i64::from_be_bytes(*bytes.first_chunk().unwrap()));
        self.0.lock().unwrap().get_or_insert(filmed);
    }
}

#[test]
fn a_standby_that_starts_after_the_origins_death_lists_nothing_for_hls_that_the_origin_had() {
    for (lag_s, has_apps) in [(0, true), (6, true), (6, false), (20, false)] {
        let mut swarm = pair_with(if has_apps { 2 } else { 0 }, |_| {});
        let (logged, died) = (swarm.newest().clone(), swarm.now + TimeDelta::secs(lag_s + 1));
        swarm.hosts.remove(&STANDBY);
        swarm.run(died - swarm.now);
        swarm.hosts.remove(&ORIGIN);
        swarm.start_origin(STANDBY, Some(logged.id().epoch), WALL_CLOCK + 10);
        let (first, (standby, studio)) = (Arc::default(), swarm.origin_at(STANDBY));
        standby.role.recall(&[logged]);
        standby.role.set_hls_cutter(Box::new(FirstCut(Arc::clone(&first))));
        studio.backlog = TimeDelta::secs(lag_s);
        studio.is_backlog_hidden = true;
        swarm.promises.late = Some(Default::default());
        swarm.run(TimeDelta::secs(40));
        assert!(*first.lock().unwrap() > Some(died), "{lag_s} s later");
        swarm.assert_all_play();
    }
}

/// Whether a buyer is refused once the standby has restarted with its clock two hours fast, and this has followed.
fn is_buyer_refused(follows: impl FnOnce(&mut Swarm)) -> bool {
    let ticket = |subject: &str| {
        let claims =
            Claims { expires_s: WALL_CLOCK + 3_600, subject: Some(subject.into()), relay: false };
        Ticket::mint(&claims, &key().stream(), &key()).ok()
    };
    let mut swarm = pair_with(3, |swarm| (swarm.paid, swarm.ticket) = (true, ticket("early")));
    swarm.start_origin(STANDBY, None, WALL_CLOCK + 7_200);
    swarm.run(TimeDelta::secs(10));
    follows(&mut swarm);
    swarm.ticket = ticket("late");
    swarm.join();
    swarm.run(TimeDelta::secs(40));
    let is_refusal = |it: &Event| matches!(it, Event::State(State::Refused(_)));
    swarm.honest_events().any(is_refusal) || !swarm.audience.iter().all(|&it| swarm.is_playing(it))
}

#[test]
fn a_standby_whose_clock_is_fast_ends_nobodys_ticket() {
    assert!(!is_buyer_refused(|_| {}));
}

#[test]
#[should_panic = "known issue"]
fn nor_does_a_fast_clock_end_tickets_once_its_origin_leads() {
    let is_refused = is_buyer_refused(|swarm| drop(swarm.hosts.remove(&ORIGIN)));
    assert!(!is_refused, "known issue: the leader's clock is the one that counts");
}

#[test]
#[should_panic = "known issue"]
fn nor_does_a_fast_clock_end_tickets_if_its_origin_has_never_heard_the_other() {
    let is_refused = is_buyer_refused(|swarm| {
        cut(swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
        swarm.start_origin(STANDBY, None, WALL_CLOCK + 7_200);
    });
    assert!(!is_refused, "known issue: it has only its own clock to go by");
}

#[test]
fn a_rendition_that_has_stopped_costs_the_others_no_frame_at_a_takeover() {
    let mut swarm = pair_with(2, |_| {});
    for (ladder, seconds) in [(vec![3], 5), (vec![0], 20)] {
        [ORIGIN, STANDBY].iter().for_each(|&at| swarm.origin_at(at).1.ladder = ladder.clone());
        swarm.run(TimeDelta::secs(seconds));
    }
    let since = swarm.now;
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::secs(5));
    assert_all_follow(&swarm, STANDBY);
    for &viewer in &swarm.audience {
        assert_eq!(
            (swarm.lost_since(viewer, since), epochs(&swarm, viewer).len()),
            (TimeDelta::ZERO, 1)
        );
    }
}

#[test]
fn a_standby_whose_children_answer_no_pings_takes_over_at_once() {
    let mut swarm = pair_with(0, |_| {});
    // They are of release 0.7, and pass over what they do not know.
    let is_ping = |it: Downstream| matches!(it.body, DownstreamBody::Ping(_));
    swarm.origin_at(STANDBY).0.rewrite = Some(Box::new(move |message| {
        Vec::from_iter((!Downstream::parse(message).is_some_and(is_ping)).then(|| message.to_vec()))
    }));
    swarm.gather(4);
    assert!(swarm.origin_at(STANDBY).0.role.stats().children > 0);
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::millis(400));
    assert!(swarm.origin_at(STANDBY).0.role.is_active());
}

#[test]
fn one_slow_write_at_the_standby_is_forgotten_within_a_minute() {
    let mut swarm = pair_with(2, |_| {});
    for (is_stalled, time_ms) in [(true, 2_800), (false, 60_000)] {
        swarm.origin_at(STANDBY).1.disk_stalled = is_stalled;
        swarm.run(TimeDelta::millis(time_ms));
    }
    swarm.origin().1.disk_stalled = true;
    swarm.run(TimeDelta::millis(1_300));
    assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), Some(TakeoverCause::DiskHung));
}
