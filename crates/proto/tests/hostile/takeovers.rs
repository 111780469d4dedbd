//! With one encoder, the loss of an origin costs viewers no frame. See journal 4500.
//!
//! `TAKEOVERS=A..B` draws other takeovers than the usual, and `make takeovers` draws 10,000.

use std::cell::Cell;
use std::net::SocketAddr;
use std::panic::RefUnwindSafe;
use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{Instant, Lineage, Rate, TakeoverCause, TimeDelta, UNKNOWN_FEED_LAG};

use crate::failover::{active, assert_all_follow, cut, pair, pair_with, terms};
use crate::failover_progress::{end_alone_after, ended, finish};
use crate::rig::*;

const ORIGINS: [SocketAddr; 2] = [ORIGIN, STANDBY];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It comes back with this disk.
    Killed(Disk),
    Paused,
    CutOff,
    /// Nothing that it sends arrives.
    Mute,
    /// Nothing arrives there.
    Deaf,
    /// The two origins cannot hear each other.
    Parted,
    /// Nor can the edge reach this one.
    PartedFromEdge,
    /// The other origin cannot hear this one.
    Unheard,
    DiskHung,
    DiskSlow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Old,
    Empty,
}

const FAULTS: [Fault; 11] = [
    Fault::Killed(Disk::Kept),
    Fault::Killed(Disk::Old),
    Fault::Killed(Disk::Empty),
    Fault::Paused,
    Fault::CutOff,
    Fault::Mute,
    Fault::Deaf,
    Fault::Parted,
    Fault::Unheard,
    Fault::DiskHung,
    Fault::DiskSlow,
];

impl Fault {
    /// Whether a datagram is lost to this fault of the origin `at`.
    fn loses(self, at: SocketAddr, &Datagram { from, to, ref bytes }: &Datagram) -> bool {
        let is_between = ORIGINS.contains(&from) && ORIGINS.contains(&to);
        match self {
            Self::CutOff => from == at || to == at,
            Self::Mute => from == at,
            // An empty one stands for an answer over TCP, whose request would not have come.
            Self::Deaf => to == at || (from == at && bytes.is_empty()),
            Self::Parted => is_between,
            Self::PartedFromEdge => is_between || (from == at && bytes.is_empty()),
            Self::Unheard => is_between && from == at,
            Self::Killed(_) | Self::Paused | Self::DiskHung | Self::DiskSlow => false,
        }
    }
}

/// Two origins with an edge, apps, and one viewer on HTTP alone, who is the last.
pub struct Broadcast {
    pub swarm: Swarm,
    /// How much later than the origin's the standby's feed is.
    lag: TimeDelta,
    faults: Rc<Cell<[Option<Fault>; 2]>>,
}

impl Broadcast {
    /// This share of all datagrams is lost.
    pub fn new(apps: usize, loss: f64, seed: u64) -> Self {
        Self::with(apps, loss, seed, Some(TimeDelta::ZERO))
    }

    /// The same, with no standby or with one whose feed has this `lag`.
    pub fn with(apps: usize, loss: f64, seed: u64, lag: Option<TimeDelta>) -> Self {
        let mut swarm = Swarm::drawn(seed);
        swarm.has_standby = lag.is_some();
        let (faults, mut rng) = (Rc::new(Cell::new([None; 2])), ChaCha8Rng::seed_from_u64(seed));
        let present = faults.clone();
        swarm.meddler = Some(Box::new(move |it| {
            let loses =
                |(fault, at): (Option<Fault>, _)| fault.is_some_and(|fault| fault.loses(at, &it));
            let is_lost = !it.bytes.is_empty() && rng.random_bool(loss);
            Vec::from_iter(
                (!is_lost && !present.get().into_iter().zip(ORIGINS).any(loses)).then_some(it),
            )
        }));
        let mut broadcast = Self { swarm, faults, lag: lag.unwrap_or_default() };
        let origins = ORIGINS.into_iter().filter(|&at| at == ORIGIN || lag.is_some());
        origins.for_each(|at| broadcast.start(at, Disk::Empty));
        let swarm = &mut broadcast.swarm;
        (0..apps).for_each(|_| _ = swarm.join());
        swarm.http = HttpSources::Edge;
        let on_http = swarm.join();
        swarm.viewer(on_http).set_uses_peers(false);
        swarm.run(TimeDelta::secs(8));
        broadcast
    }

    fn start(&mut self, at: SocketAddr, disk: Disk) {
        let swarm = &mut self.swarm;
        let mut logged = swarm.promises.synced.keys().map(|it| it.term);
        let (last, lost_s) = match disk {
            Disk::Kept => (logged.next_back(), 0),
            Disk::Old => (logged.next(), 60),
            Disk::Empty => (None, 60),
        };
        swarm.start_origin(
            at,
            last,
            WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000 - lost_s,
        );
        swarm.origin_at(at).0.role.set_edge_budget(Some(Rate::kbps(50_000)));
        if at == STANDBY && self.lag > TimeDelta::ZERO {
            swarm.origin_at(at).1.connect_with_lag(self.lag);
        }
    }

    /// Ends the fault of the origin `at`, and begins the `next`.
    pub fn set_fault(&mut self, at: SocketAddr, next: Option<Fault>) {
        println!("{:?}: {next:?} at {at}", self.swarm.now);
        let mut faults = self.faults.get();
        if let Some(Fault::Killed(disk)) =
            std::mem::replace(&mut faults[usize::from(at == STANDBY)], next)
        {
            self.start(at, disk);
        }
        self.faults.set(faults);
        self.swarm.host(at).paused = next == Some(Fault::Paused);
        let studio = self.swarm.origin_at(at).1;
        studio.disk_stalled = next == Some(Fault::DiskHung);
        studio.slow_sync = (next == Some(Fault::DiskSlow)).then_some(TimeDelta::millis(700));
        if let Some(Fault::Killed(_)) = next {
            self.swarm.hosts.remove(&at);
        }
    }
}

/// The longest that a player stands still `since` then, if it shows each generation as it is given it
/// and has all the while been given what it had in hand at that moment.
fn longest_still(swarm: &Swarm, viewer: SocketAddr, since: Instant) -> TimeDelta {
    let host = &swarm.hosts[&viewer];
    let delays = host.played().zip(host.plays()).map(|((at, _), it)| (at, at - filmed_at(it)));
    let (mut delay, mut longest) = (TimeDelta::ZERO, TimeDelta::ZERO);
    for (at, next) in delays {
        longest = longest.max(if at > since { next - delay } else { TimeDelta::ZERO });
        delay = if at > since { delay.max(next) } else { next };
    }
    longest
}

/// Whenever between keyframes the origin `at` has this `fault`, nobody loses a frame or stands still for long.
fn assert_unseen(at: SocketAddr, fault: Fault, longest_ms: i64) {
    for (offset_ms, apps) in (0..1_000).step_by(170).zip([1, 4, 12].repeat(2)) {
        let mut broadcast = Broadcast::new(apps, 0.0, offset_ms as u64);
        // The cushion that a viewer starts with would hide a pause.
        broadcast.swarm.run(TimeDelta::secs(50) + TimeDelta::millis(offset_ms));
        let since = broadcast.swarm.now;
        for (fault, span_s) in [(Some(fault), 5), (None, 8)] {
            broadcast.set_fault(at, fault);
            broadcast.swarm.run(TimeDelta::secs(span_s));
        }
        let swarm = &broadcast.swarm;
        swarm.assert_undisturbed();
        assert_eq!(active(swarm).len(), 1);
        for &viewer in &swarm.audience {
            let (lost, still) =
                (swarm.lost_since(viewer, since), longest_still(swarm, viewer, since));
            println!(
                "{fault:?} at {at} after {offset_ms} ms: {viewer} lost {lost:?}, still {still:?}"
            );
            assert!(
                lost == TimeDelta::ZERO && still <= TimeDelta::millis(longest_ms),
                "{fault:?} at {offset_ms} ms: {viewer} of {apps} lost {lost:?}, and stood still for {still:?}"
            );
        }
    }
}

#[test]
fn an_origin_that_is_killed_or_paused_costs_no_frame_and_half_a_second_at_most() {
    for fault in [Fault::Killed(Disk::Empty), Fault::Paused] {
        assert_unseen(ORIGIN, fault, 500);
    }
}

#[test]
fn nor_does_one_that_is_cut_off() {
    assert_unseen(ORIGIN, Fault::CutOff, 500);
}

#[test]
fn nor_does_one_that_cannot_send() {
    assert_unseen(ORIGIN, Fault::Mute, 500);
}

#[test]
fn nor_does_one_that_hears_nothing() {
    assert_unseen(ORIGIN, Fault::Deaf, 500);
}

#[test]
fn nor_do_origins_that_are_parted() {
    for fault in [Fault::Parted, Fault::Unheard] {
        assert_unseen(ORIGIN, fault, 500);
    }
}

#[test]
fn nor_does_any_fault_of_the_standby() {
    FAULTS.into_iter().for_each(|fault| assert_unseen(STANDBY, fault, 500));
}

#[test]
fn a_disk_that_hangs_costs_no_frame_and_a_second_and_a_half_at_most() {
    assert_unseen(ORIGIN, Fault::DiskHung, 1_500);
    let mut swarm = pair_with(2, |_| {});
    swarm.origin().1.disk_stalled = true;
    swarm.run(TimeDelta::millis(1_300));
    assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), Some(TakeoverCause::DiskHung));
}

#[test]
fn when_a_partition_heals_the_origin_with_more_viewers_goes_on_and_nobody_loses_a_frame() {
    for (with_standby, leader) in [(2, ORIGIN), (6, STANDBY)] {
        let mut swarm = pair();
        let far = [&swarm.audience[..with_standby], &[STANDBY]].concat();
        let in_force = cut(&mut swarm, move |from, to| far.contains(&from) && !far.contains(&to));
        swarm.run(TimeDelta::secs(15));
        assert_eq!(active(&swarm), ORIGINS);
        let since = swarm.now;
        in_force.set(false);
        swarm.run(TimeDelta::secs(2));
        swarm.run_with(TimeDelta::secs(20), |swarm| assert_eq!(active(swarm), [leader]));
        assert_all_follow(&swarm, leader);
        assert!(swarm.audience.iter().all(|&it| swarm.lost_since(it, since) == TimeDelta::ZERO));
        let lineage = Lineage::from_iter(swarm.promises.synced.values().map(|it| it.manifest()));
        assert_eq!(
            lineage.chain(0).last().map(|it| it.term),
            terms(&swarm, swarm.audience[0]).pop()
        );
        assert_eq!(swarm.origin_at(STANDBY).0.role.stats().false_takeovers, 1);
    }
}

#[test]
fn a_viewer_that_has_played_another_branch_waits_for_a_keyframe_and_repeats_nothing() {
    let mut swarm = pair();
    let far = [&swarm.audience[..2], &[STANDBY]].concat();
    let in_force = cut(&mut swarm, move |from, to| far.contains(&from) && !far.contains(&to));
    swarm.run(TimeDelta::secs(5));
    // Half of the origin's frames are lost, so its numbers fall behind the standby's.
    swarm.origin().1.path = Some(Box::new(|it| (it.as_micros() % 40_000 == 0).then_some(it)));
    swarm.run(TimeDelta::secs(1));
    swarm.origin().1.path = None;
    swarm.run(TimeDelta::secs(9));
    in_force.set(false);
    swarm.run(TimeDelta::secs(10));
    assert_all_follow(&swarm, ORIGIN);
    let played = Vec::from_iter(swarm.hosts[&swarm.audience[0]].plays());
    let back = played.iter().rposition(|it| it.number().term.is_standby()).unwrap() + 1;
    assert!(played[back].manifest().keyframe);
}

#[test]
fn an_origin_that_is_lost_just_before_the_end_costs_none_of_the_last_frames() {
    let mut swarm = pair_with(2, |_| {});
    end_alone_after(&mut swarm, STANDBY, 0);
    swarm.run(TimeDelta::millis(90));
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::millis(60));
    finish(&mut swarm, STANDBY);
    let end = swarm.now;
    swarm.run(TimeDelta::secs(5));
    assert_eq!(ended(&swarm), 2);
    assert!(swarm.promises.played.values().all(|it| end - filmed_until(it) <= FRAME));
}

#[test]
fn an_origin_that_is_lost_with_all_its_viewers_leaves_no_hole_in_the_log() {
    let mut swarm = pair_with(4, |_| {});
    let lost = [&swarm.audience[..], &[ORIGIN]].concat();
    swarm.hosts.retain(|at, _| !lost.contains(at));
    swarm.audience.clear();
    swarm.run(TimeDelta::secs(12));
    assert_eq!(active(&swarm), [STANDBY]);
    let logged = Vec::from_iter(swarm.promises.synced.values());
    assert!(logged.iter().all(|it| it.id().epoch == logged[0].id().epoch));
}

#[test]
fn a_standby_that_has_missed_seconds_of_the_feed_and_the_log_does_not_keep_viewers_waiting() {
    let mut swarm = pair_with(2, |_| {});
    swarm.host(STANDBY).paused = true;
    swarm.run(TimeDelta::secs(7));
    swarm.hosts.remove(&ORIGIN);
    swarm.host(STANDBY).paused = false;
    swarm.host(STANDBY).socket.clear();
    swarm.origin_at(STANDBY).1.lose_backlog();
    swarm.run(TimeDelta::secs(4));
    assert_all_follow(&swarm, STANDBY);
}

#[test]
fn an_origin_with_no_feed_gives_way_though_viewers_bring_the_news_before_the_heartbeats() {
    let mut swarm = pair();
    let (since, mut to_lose) = (swarm.now, 4);
    swarm.meddler = Some(Box::new(move |it| match it.payload() {
        Some(TrackerMessage::Heartbeat(beat))
            if it.from == STANDBY && beat.is_active && to_lose > 0 =>
        {
            to_lose -= 1;
            vec![]
        }
        _ => vec![it],
    }));
    swarm.origin().1.camera_off = true;
    swarm.run(TimeDelta::secs(10));
    assert_all_follow(&swarm, STANDBY);
    assert!(swarm.audience.iter().all(|&it| swarm.lost_since(it, since) == TimeDelta::ZERO));
}

#[test]
fn a_standby_whose_clock_drifts_dates_video_as_the_origin_did() {
    for slow in ORIGINS {
        let mut swarm = pair_with(1, |_| {});
        // It loses 500 parts in a million, which comes to 150 ms.
        for _ in 0..150 {
            swarm.run(TimeDelta::secs(2));
            swarm.host(slow).clock_lost += TimeDelta::millis(1);
        }
        swarm.hosts.remove(&ORIGIN);
        swarm.run(TimeDelta::secs(2));
        let played = Vec::from_iter(swarm.hosts[&swarm.audience[0]].plays());
        let last = played.iter().rposition(|it| !it.number().term.is_standby()).unwrap();
        let [before, after] =
            [last, last + 3].map(|nth| filmed_at(played[nth]) - played[nth].manifest().time);
        assert!(
            before.max(after) - before.min(after) < TimeDelta::millis(40),
            "{before:?}, {after:?}"
        );
    }
}

#[test]
fn heartbeats_that_a_storm_makes_ever_more_uneven_cause_no_takeover() {
    let mut swarm = pair();
    for stall_ms in [30, 60, 90, 150, 250, 400] {
        for _ in 0..5 {
            swarm.host(ORIGIN).paused = true;
            swarm.run(TimeDelta::millis(stall_ms));
            swarm.host(ORIGIN).paused = false;
            swarm.run(TimeDelta::millis(470));
        }
    }
    assert_eq!(swarm.origin_at(STANDBY).0.role.takeover_cause(), None);
}

/// Faults the origin that leads, and half of the time has a second fault follow at either. The rig
/// checks that nothing is reissued, that no object has two contents, and each play's bytes and delay.
fn drawn_takeover(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut broadcast =
        Broadcast::new(rng.random_range(1..4), *[0.0, 0.05].choose(&mut rng).unwrap(), seed);
    let mut run = |broadcast: &mut Broadcast, at, fault: Option<&[Fault]>| {
        broadcast.set_fault(at, fault.and_then(|it| it.choose(&mut rng).copied()));
        let longest_ms = *[300, 1_500, 5_000].choose(&mut rng).unwrap();
        broadcast.swarm.run(TimeDelta::millis(rng.random_range(20..longest_ms)));
    };
    run(&mut broadcast, ORIGIN, None);
    run(&mut broadcast, ORIGIN, Some(&FAULTS));
    match seed % 4 {
        0 => run(&mut broadcast, STANDBY, Some(&FAULTS)),
        1 => {
            run(&mut broadcast, ORIGIN, None);
            run(&mut broadcast, STANDBY, Some(&FAULTS));
        }
        _ => {}
    }
    ORIGINS.into_iter().for_each(|at| run(&mut broadcast, at, None));
    let swarm = &mut broadcast.swarm;
    swarm.run(TimeDelta::secs(12));
    // An origin that has hardly heard the other cannot tell how far its feed lags, and viewers wait that out.
    let lags = swarm.promises.synced.values().map(|it| it.manifest().feed_lag());
    let lag = lags.max().filter(|&it| it > UNKNOWN_FEED_LAG);
    swarm.run(lag.unwrap_or_default());
    assert_eq!(active(swarm).len(), 1);
    swarm.assert_all_play();
    for viewer in &swarm.audience {
        let played = Vec::from_iter(swarm.hosts[viewer].plays());
        for pair in played.windows(2) {
            assert!(
                filmed_until(pair[0]) < filmed_at(pair[1]),
                "{viewer} saw {} again",
                pair[1].number()
            );
        }
    }
}

/// The seeds with which `draw` fails, and why, among the `usual` or those that the environment names.
#[expect(clippy::disallowed_methods, reason = "the seeds may come from the environment")]
pub fn failures_among(usual: &str, draw: impl Fn(u64) + RefUnwindSafe) -> Vec<(u64, String)> {
    let seeds = std::env::var("TAKEOVERS").unwrap_or(usual.into());
    let (from, to) = seeds.split_once("..").unwrap();
    let failure = |seed: u64| {
        println!("seed {seed}");
        let panic = std::panic::catch_unwind(|| draw(seed)).err()?;
        Some((seed, panic.downcast_ref::<String>().cloned().unwrap_or_default()))
    };
    (from.parse().unwrap()..to.parse().unwrap()).filter_map(failure).collect()
}

#[test]
fn no_drawn_takeover_repeats_or_reissues_anything_and_all_play_afterwards() {
    assert_eq!(failures_among("0..100", drawn_takeover), []);
}

#[test]
fn viewers_of_a_standbys_term_wait_out_no_lag_when_that_standby_restarts_alone() {
    let mut swarm = pair_with(4, |_| {});
    swarm.hosts.remove(&ORIGIN);
    swarm.run(TimeDelta::secs(18));
    assert_all_follow(&swarm, STANDBY);
    swarm.start_origin(STANDBY, Some(swarm.newest().manifest().term()), WALL_CLOCK);
    swarm.run(TimeDelta::secs(6));
    assert_all_follow(&swarm, STANDBY);
}

#[test]
fn a_pair_broadcasts_a_file_from_its_first_picture() {
    let mut swarm = Swarm::default();
    swarm.has_standby = true;
    // The standby is started first, so the origin's file lags by 0.4 s. That begins with a keyframe.
    let began = swarm.now + KEYFRAME_INTERVAL;
    for (at, wait_ms) in [(STANDBY, 580), (ORIGIN, 400)] {
        swarm.run(TimeDelta::millis(wait_ms));
        swarm.start_origin(at, None, WALL_CLOCK);
        let now = swarm.now;
        swarm.origin_at(at).0.role.place_file(now, 1, now + FRAME);
    }
    swarm.run(TimeDelta::secs(3));
    assert_eq!(swarm.promises.synced.values().next().map(filmed_at), Some(began));
}
