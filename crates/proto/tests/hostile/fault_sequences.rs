//! Drawn sequences of faults at two origins, with viewers arriving throughout. See journal 347.
//!
//! `SEQUENCES=A..B` runs other seeds than the usual.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::{Event, State, TimeDelta};

use crate::failover::active;
use crate::rig::*;

/// This long after the last fault, one origin broadcasts, and everyone plays or knows why not.
const RECOVERY: TimeDelta = TimeDelta::secs(20);
/// The same where viewers skip 30 s.
const UNHEARD_RECOVERY: TimeDelta = TimeDelta::secs(42);
/// The most that a feed lags.
const LONGEST_LAG_MS: i64 = 2_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// It comes back with an empty disk, and with its clock and its ladder drawn afresh.
    Killed,
    Paused,
    CutOff,
    /// The two origins cannot hear each other.
    Parted,
    DiskHung,
    FeedLost,
    /// Its machine stands still, and its clock too. What is sent to it meanwhile is lost.
    Frozen,
}

const FAULTS: [Fault; 6] =
    [Fault::Killed, Fault::Paused, Fault::CutOff, Fault::Parted, Fault::DiskHung, Fault::FeedLost];

/// Whether origins are frozen in place of being paused. If so, now and then the first viewer is too.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Freezes {
    None,
    /// A machine's wall clock is put right as it wakes.
    ShownByWallClock,
    OfAllClocks,
}

/// How a feed comes to lag. Either way, nothing may be played over 8 s after it was filmed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lag {
    /// From its first frame, which no timestamp shows. The delay bound is set to leave room for that.
    Hidden,
    /// After its first frame. The delay bound is the default.
    Shown,
}

struct Sequence {
    swarm: Swarm,
    rng: ChaCha8Rng,
    /// Each origin's present fault.
    faults: Rc<RefCell<[Option<Fault>; 2]>>,
    /// How much later than the camera each gets the video.
    lags: [TimeDelta; 2],
    lag: Lag,
    freezes: Freezes,
}

const ORIGINS: [SocketAddr; 2] = [ORIGIN, STANDBY];

impl Sequence {
    fn new(seed: u64, lag: Lag, freezes: Freezes) -> Self {
        let (mut swarm, mut rng) = (Swarm::default(), ChaCha8Rng::seed_from_u64(seed));
        swarm.has_standby = true;
        swarm.max_delay =
            (lag == Lag::Hidden).then_some(MAX_DELAY - TimeDelta::millis(LONGEST_LAG_MS));
        let faults = Rc::new(RefCell::new([None; 2]));
        let present = faults.clone();
        swarm.meddler = Some(Box::new(move |it| {
            let is_lost = |(fault, origin): (&Option<Fault>, SocketAddr)| match fault {
                Some(Fault::CutOff) => [it.from, it.to].contains(&origin),
                Some(Fault::Parted) => ORIGINS.contains(&it.from) && ORIGINS.contains(&it.to),
                _ => false,
            };
            if present.borrow().iter().zip(ORIGINS).any(is_lost) { vec![] } else { vec![it] }
        }));
        let mut lags = [TimeDelta::ZERO; 2];
        if rng.random() {
            lags[rng.random_range(0..2)] = TimeDelta::millis(rng.random_range(0..LONGEST_LAG_MS));
        }
        let mut sequence = Self { swarm, rng, faults, lags, lag, freezes };
        (0..2).for_each(|nth| sequence.start(nth));
        sequence
    }

    fn start(&mut self, nth: usize) {
        let wall_clock = WALL_CLOCK + self.rng.random_range(0..120);
        self.swarm.start_origin(ORIGINS[nth], None, wall_clock);
        let (studio, lag) = (self.swarm.origin_at(ORIGINS[nth]).1, self.lags[nth]);
        studio.ladder = [6, 3][..self.rng.random_range(0..=2)].into();
        let mut next_lag = if self.lag == Lag::Hidden { lag } else { TimeDelta::ZERO };
        studio.path =
            Some(Box::new(move |filmed| Some(filmed + std::mem::replace(&mut next_lag, lag))));
    }

    /// Ends an origin's fault, and begins the `next`.
    fn set_fault(&mut self, nth: usize, next: Option<Fault>) {
        println!("{:?}: {next:?} at {}", self.swarm.now, ORIGINS[nth]);
        self.faults.borrow_mut()[nth] = next;
        if !self.swarm.hosts.contains_key(&ORIGINS[nth]) {
            self.start(nth);
        }
        self.swarm.host(ORIGINS[nth]).paused = matches!(next, Some(Fault::Paused | Fault::Frozen));
        let studio = self.swarm.origin_at(ORIGINS[nth]).1;
        studio.disk_stalled = matches!(next, Some(Fault::DiskHung));
        studio.camera_off = matches!(next, Some(Fault::FeedLost));
        if matches!(next, Some(Fault::Killed)) {
            self.swarm.hosts.remove(&ORIGINS[nth]);
        }
    }

    fn bring_viewer(&mut self) {
        let range = 200 + self.swarm.audience.len() as u16;
        let uses_peers = self.rng.random_bool(0.6);
        self.swarm.http = swarmcast_proto::edge::HttpSources::Origin;
        let viewer = self.swarm.join_at(address(range, 1, 5000), ORIGIN);
        let pinned = *[None, None, Some(1), Some(2)].choose(&mut self.rng).unwrap();
        self.swarm.viewer(viewer).set_uses_peers(uses_peers);
        self.swarm.viewer(viewer).pin_rendition(pinned);
        println!("{:?}: {viewer} comes; peers: {uses_peers}, pinned: {pinned:?}", self.swarm.now);
    }

    /// Runs for `span`, which the clocks of frozen machines do not count.
    fn run(&mut self, span: TimeDelta) {
        let faults = self.faults.borrow().into_iter().zip(ORIGINS);
        let origins = faults.filter(|(fault, _)| matches!(fault, Some(Fault::Frozen)));
        let freezes = self.freezes != Freezes::None;
        let viewer = (freezes && self.rng.random_bool(0.3)).then_some(self.swarm.audience[0]);
        viewer.into_iter().for_each(|it| self.swarm.host(it).paused = true);
        if self.freezes == Freezes::OfAllClocks {
            // It cannot know that what it holds has grown old. See journal 323.
            self.swarm.promises.unchecked = viewer.or(self.swarm.promises.unchecked);
        }
        self.swarm.run(span);
        for frozen in Vec::from_iter(origins.map(|(_, origin)| origin).chain(viewer)) {
            let host = self.swarm.host(frozen);
            host.clock_lost += span;
            host.socket.clear();
            host.paused = viewer != Some(frozen);
            if self.freezes == Freezes::ShownByWallClock {
                host.put_wall_clock_right();
            }
            if let Program::Origin(_, studio) = &mut host.program {
                studio.lose_backlog();
            }
        }
    }

    fn play(&mut self) {
        println!("the feeds lag by {:?}", self.lags);
        (0..2).for_each(|_| self.bring_viewer());
        self.swarm.run(TimeDelta::secs(8));
        for _ in 0..8 {
            let fault = FAULTS.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(0.7));
            let fault = match fault {
                Some(Fault::Paused) if self.freezes != Freezes::None => Some(Fault::Frozen),
                other => other,
            };
            let nth = self.rng.random_range(0..2);
            self.set_fault(nth, fault);
            if self.rng.random_bool(0.4) {
                self.bring_viewer();
            }
            let longest_ms = *[1_500, 5_000, 12_000].choose(&mut self.rng).unwrap();
            let span = TimeDelta::millis(self.rng.random_range(100..longest_ms));
            self.run(span);
        }
        (0..2).for_each(|nth| self.set_fault(nth, None));
        let swarm = &mut self.swarm;
        swarm.run(RECOVERY);
        // Its viewers wait out the longest lag, if it has taken over without having heard the other.
        let run = swarm.newest().id().epoch.run();
        let mut signed = swarm.promises.durable.values().map(|it| it.manifest());
        if signed.any(|it| it.id.epoch.run() == run && it.is_lag_unknown())
            && !dark_viewers(swarm).is_empty()
        {
            swarm.run(UNHEARD_RECOVERY - RECOVERY);
        }
        // The origin with more renditions takes over once it trusts its feed, which may be just now.
        if !dark_viewers(swarm).is_empty() && swarm.newest().id().seq < 70 {
            swarm.run(TimeDelta::secs(10));
        }
        assert_eq!((active(swarm).len(), dark_viewers(swarm)), (1, vec![]));
        assert!(swarm.audience.iter().any(|&viewer| swarm.is_playing(viewer)), "nobody plays");
        assert_nothing_repeated(swarm);
    }
}

/// Those who neither play, nor have been told that there is no room.
fn dark_viewers(swarm: &Swarm) -> Vec<SocketAddr> {
    let is_told = |viewer: &SocketAddr| {
        let mut events = swarm.hosts[viewer].events.iter().map(|(_, event)| event);
        let state = events.rfind(|it| matches!(it, Event::State(_)));
        matches!(state, Some(Event::State(State::Queued { .. } | State::Refused(_))))
    };
    swarm.audience.iter().copied().filter(|it| !swarm.is_playing(*it) && !is_told(it)).collect()
}

/// The rig checks this only where the epochs are of different origins.
fn assert_nothing_repeated(swarm: &Swarm) {
    for viewer in &swarm.audience {
        let played = Vec::from_iter(swarm.hosts[viewer].plays());
        for pair in played.windows(2).filter(|pair| pair[0].id().epoch != pair[1].id().epoch) {
            let (last, next) = (pair[0], pair[1]);
            assert!(filmed_until(last) < filmed_at(next), "{viewer} saw {} again", next.id());
        }
    }
}

/// The seeds that fail, each with the reason.
#[expect(clippy::disallowed_methods, reason = "the seeds may come from the environment")]
fn failures(usual_seeds: &str, lag: Lag, freezes: Freezes) -> Vec<(u64, String)> {
    let seeds = std::env::var("SEQUENCES").unwrap_or(usual_seeds.into());
    let (from, to) = seeds.split_once("..").unwrap();
    let failure = |seed: u64| {
        println!("seed {seed}");
        let panic = std::panic::catch_unwind(|| Sequence::new(seed, lag, freezes).play()).err()?;
        Some((seed, panic.downcast_ref::<String>().cloned().unwrap_or_default()))
    };
    (from.parse().unwrap()..to.parse().unwrap()).filter_map(failure).collect()
}

#[test]
fn after_any_sequence_of_faults_the_picture_comes_back_and_no_frame_is_repeated() {
    assert_eq!(failures("0..40", Lag::Hidden, Freezes::None), []);
}

#[test]
fn so_it_does_at_the_default_delay_bound() {
    assert_eq!(failures("0..40", Lag::Shown, Freezes::None), []);
}

/// See journal 1023.
#[test]
fn so_it_does_for_a_newcomer_who_waits_for_a_rendition_that_only_the_lost_origin_had() {
    assert_eq!(failures("20335..20336", Lag::Hidden, Freezes::None), []);
}

#[test]
fn so_it_does_if_machines_are_frozen_and_their_wall_clocks_are_put_right() {
    assert_eq!(failures("0..20", Lag::Hidden, Freezes::ShownByWallClock), []);
}

#[test]
fn so_it_does_if_all_their_clocks_stand_still() {
    assert_eq!(failures("0..20", Lag::Hidden, Freezes::OfAllClocks), []);
}
