//! A pair of origins is never worse than one alone. Each draw is run with and without the standby. See journal 7000.
//!
//! `TAKEOVERS=A..B` makes other draws than the usual, and `make takeovers` makes 10,000.

use std::net::SocketAddr;
use std::sync::Mutex;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::{Event, Instant, TimeDelta};

use crate::failover::{active, assert_all_follow};
use crate::rig::*;
use crate::takeovers::{Broadcast, Disk, Fault, failures_among};

/// What the standby may cost a viewer.
const MARGIN: TimeDelta = TimeDelta::millis(500);
/// After the last fault, everyone plays and one origin leads within this long.
const RECOVERY: TimeDelta = TimeDelta::secs(10);

#[derive(Clone, Copy, Debug)]
enum Trouble {
    /// These origins each stand still now and then.
    Stalls(&'static [SocketAddr]),
    /// A link comes and goes, by this fault of that origin.
    Flaps(Fault, SocketAddr),
    /// The standby restarts on this disk while the origins are parted.
    RestartsParted(Disk),
    /// The standby has died, and the origin stands still now and then.
    StallsAlone,
    /// This origin has one long fault.
    Lasts(Fault, SocketAddr),
}

const TROUBLES: [Trouble; 16] = [
    Trouble::Stalls(&[ORIGIN]),
    Trouble::Stalls(&[STANDBY]),
    Trouble::Stalls(&[ORIGIN, STANDBY]),
    Trouble::Flaps(Fault::Parted, STANDBY),
    Trouble::Flaps(Fault::Unheard, ORIGIN),
    Trouble::Flaps(Fault::Unheard, STANDBY),
    Trouble::Flaps(Fault::CutOff, STANDBY),
    Trouble::Flaps(Fault::DiskHung, ORIGIN),
    Trouble::RestartsParted(Disk::Kept),
    Trouble::RestartsParted(Disk::Empty),
    Trouble::StallsAlone,
    Trouble::Lasts(Fault::Parted, STANDBY),
    Trouble::Lasts(Fault::PartedFromEdge, STANDBY),
    Trouble::Lasts(Fault::DiskHung, STANDBY),
    Trouble::Lasts(Fault::DiskSlow, STANDBY),
    Trouble::Lasts(Fault::DiskHung, ORIGIN),
];

/// From this millisecond on, that origin has this fault.
type Step = (i64, SocketAddr, Option<Fault>);

#[derive(Debug)]
struct Draw {
    seed: u64,
    apps: usize,
    loss: f64,
    /// How much later than the origin's the standby's feed is.
    lag: TimeDelta,
    steps: Vec<Step>,
}

impl Draw {
    fn new(seed: u64, trouble: Trouble) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (apps, loss) = (rng.random_range(1..5), *[0.0, 0.05].choose(&mut rng).unwrap());
        let lag = TimeDelta::millis(*[0, 0, 0, 300, 2_000].choose(&mut rng).unwrap());
        let start = rng.random_range(0..1_000);
        let end = start + rng.random_range(4_000..14_000);
        let mut now_and_then = |at, fault| {
            let (mut steps, mut ms) = (Vec::new(), start + rng.random_range(0..500));
            while ms < end {
                let length = rng.random_range(150..2_000);
                steps.extend([(ms, at, Some(fault)), (ms + length, at, None)]);
                ms += length + rng.random_range(300..4_000);
            }
            steps
        };
        let mut steps = match trouble {
            Trouble::Stalls(origins) => {
                origins.iter().flat_map(|&at| now_and_then(at, Fault::Paused)).collect()
            }
            Trouble::Flaps(fault, at) => now_and_then(at, fault),
            Trouble::RestartsParted(disk) => vec![
                (0, STANDBY, Some(Fault::Killed(disk))),
                (start + 1, STANDBY, Some(Fault::Parted)),
                (end, STANDBY, None),
            ],
            Trouble::StallsAlone => {
                let death = (0, STANDBY, Some(Fault::Killed(Disk::Kept)));
                [vec![death], now_and_then(ORIGIN, Fault::Paused)].concat()
            }
            Trouble::Lasts(fault, at) => vec![(start, at, Some(fault)), (end, at, None)],
        };
        steps.sort_by_key(|it| it.0);
        Self { seed, apps, loss, lag, steps }
    }

    /// How much each viewer loses.
    fn run(&self, has_standby: bool) -> Vec<TimeDelta> {
        let mut broadcast =
            Broadcast::with(self.apps, self.loss, self.seed, has_standby.then_some(self.lag));
        let since = broadcast.swarm.now;
        for &(ms, at, fault) in &self.steps {
            broadcast.swarm.run(since + TimeDelta::millis(ms) - broadcast.swarm.now);
            if has_standby || at == ORIGIN {
                broadcast.set_fault(at, fault);
            }
        }
        let swarm = &mut broadcast.swarm;
        swarm.run(RECOVERY);
        if has_standby {
            assert_eq!(active(swarm).len(), 1, "origins lead");
            swarm.assert_all_play();
            assert_true_delays(swarm, [TimeDelta::ZERO, self.lag]);
        }
        swarm.audience.iter().map(|&it| swarm.lost_since(it, since)).collect()
    }

    /// The most that the standby costs any viewer.
    fn cost(&self) -> TimeDelta {
        println!("{self:?}");
        let losses = self.run(true).into_iter().zip(self.run(false));
        losses.map(|(paired, alone)| paired - alone).max().unwrap()
    }
}

/// No viewer has been given a frame twice, or has taken one for younger than its signer's feed makes it.
/// The feeds of the origin and the standby have these `lags`.
fn assert_true_delays(swarm: &Swarm, lags: [TimeDelta; 2]) {
    for viewer in &swarm.audience {
        let mut shown = Instant::LONG_AGO;
        for (at, event) in &swarm.hosts[viewer].events {
            let Event::Play { generation, delay, .. } = event else { continue };
            let lag = lags[usize::from(generation.number().term.is_standby())];
            let age = *at - filmed_at(generation) - lag;
            assert!(*delay + FRAME * 2 >= age, "video of {age:?} passed for {delay:?}");
            assert!(shown <= filmed_at(generation), "{} came again", generation.number());
            shown = filmed_until(generation);
        }
    }
}

fn trouble_of(seed: u64) -> Trouble {
    TROUBLES[seed as usize % TROUBLES.len()]
}

/// Whether the leader changes again and again. That is known issue 7001.
fn is_origin_stalling(seed: u64) -> bool {
    matches!(trouble_of(seed), Trouble::Stalls(origins) if origins.contains(&ORIGIN))
}

/// Compares every fourth draw, from the `nth` on, so that four tests share the work.
fn compare_draws(nth: u64) {
    let failures = failures_among("0..192", |seed| {
        if (seed + seed / 16) % 4 == nth && !is_origin_stalling(seed) {
            let cost = Draw::new(seed, trouble_of(seed)).cost();
            assert!(cost <= MARGIN, "the standby cost a viewer {cost:?}");
        }
    });
    assert_eq!(failures, []);
}

/// The floor of known issue 7001. Of 64 fresh draws, 4 cost more than the margin, and none over 1.5 s.
#[test]
fn no_drawn_takeover_among_stalls_repeats_anything_and_few_cost_a_keyframe() {
    let costs = Mutex::new(Vec::new());
    let failures = failures_among("0..192", |seed| {
        if is_origin_stalling(seed) {
            let cost = Draw::new(seed, trouble_of(seed)).cost();
            costs.lock().unwrap().push(cost);
        }
    });
    assert_eq!(failures, []);
    let costs = costs.into_inner().unwrap();
    let misses = Vec::from_iter(costs.iter().filter(|&&it| it > MARGIN));
    assert!(misses.len() <= (costs.len() / 8).max(3), "{misses:?}");
    assert!(misses.iter().all(|&&it| it <= KEYFRAME_INTERVAL * 2), "{misses:?}");
}

#[test]
fn no_drawn_takeover_costs_more_than_having_no_standby_1() {
    compare_draws(0);
}

#[test]
fn no_drawn_takeover_costs_more_than_having_no_standby_2() {
    compare_draws(1);
}

#[test]
fn no_drawn_takeover_costs_more_than_having_no_standby_3() {
    compare_draws(2);
}

#[test]
fn no_drawn_takeover_costs_more_than_having_no_standby_4() {
    compare_draws(3);
}

#[test]
fn a_standby_whose_feed_is_ahead_does_not_date_its_backlog_as_fresh() {
    let mut broadcast = Broadcast::with(2, 0.0, 0, Some(TimeDelta::ZERO));
    let lag = TimeDelta::secs(3);
    broadcast.set_fault(STANDBY, Some(Fault::Killed(Disk::Kept)));
    broadcast.swarm.origin().1.connect_with_lag(lag);
    broadcast.swarm.run(TimeDelta::secs(8));
    broadcast.set_fault(STANDBY, None);
    broadcast.swarm.run(TimeDelta::secs(8));
    broadcast.set_fault(ORIGIN, Some(Fault::Killed(Disk::Kept)));
    broadcast.swarm.run(TimeDelta::secs(5));
    assert_all_follow(&broadcast.swarm, STANDBY);
    assert_true_delays(&broadcast.swarm, [lag, TimeDelta::ZERO]);
}
