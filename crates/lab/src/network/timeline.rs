//! Everything that is done to hosts, in order: starts, faults and returns.

use std::collections::{BTreeMap, VecDeque};

use swarmcast_proto::{Instant, TimeDelta};

use super::victims::{Candidates, LOOKBACK, TrafficCounters, share_of};
use super::{Action, Change, HostId, Rng, RngStream, World};
use crate::scenario::{Disk, FaultKind, Nodes, Pick, Quota, Servers, Victims, ViewerFault};

/// A victim that another fault has down when its moment comes is tried this often until it is back.
const RETRY: TimeDelta = TimeDelta::secs(1);

#[derive(Clone, Copy, Debug)]
enum Step {
    Start(HostId),
    Mark {
        fault: usize,
    },
    Open {
        fault: usize,
    },
    /// The next random hit of a fault that has a rate.
    Tick {
        fault: usize,
    },
    Hit {
        fault: usize,
        effect: ViewerFault,
        host: HostId,
    },
    Recover {
        effect: ViewerFault,
        host: HostId,
    },
    Partition {
        index: usize,
        change: Change,
    },
    /// An `origin_pause` begins or ends.
    OriginPause,
    Stall {
        fault: usize,
        host: HostId,
    },
    Unstall {
        fault: usize,
        host: HostId,
    },
}

#[derive(Clone, Debug, Default)]
struct Condition {
    running: bool,
    gone_for_good: bool,
    /// Pauses, cuts and partitions in force.
    suspensions: u32,
    throttles: Vec<f64>,
    /// The fault whose stall is in force.
    stalled_by: Option<usize>,
}

impl Condition {
    fn is_connected(&self) -> bool {
        self.running && self.suspensions == 0
    }
}

/// The course of a run's starts and faults.
#[derive(Debug)]
pub struct Timeline<'w> {
    world: &'w World,
    /// By time, and then in the order of planning.
    steps: BTreeMap<(Instant, u64), Step>,
    planned: u64,
    ready: VecDeque<Action>,
    conditions: Vec<Condition>,
    /// The partitions in force.
    partitions: Vec<usize>,
    /// An earlier crash must not bring it back.
    is_origin_lost: bool,
    /// These two go by the scenario's faults.
    rng: Vec<Rng>,
    candidates: BTreeMap<usize, Candidates>,
}

impl<'w> Timeline<'w> {
    /// The timeline of a run that has not begun. The origin and trackers start at its first moment.
    pub fn new(world: &'w World) -> Self {
        let scenario = &world.scenario;
        let rng = |fault| Rng::new(scenario.seed, RngStream::Fault, fault as u32);
        let mut timeline = Self {
            world,
            steps: BTreeMap::new(),
            planned: 0,
            ready: VecDeque::new(),
            conditions: vec![Condition::default(); world.hosts().len()],
            partitions: Vec::new(),
            is_origin_lost: false,
            rng: (0..scenario.faults.len()).map(rng).collect(),
            candidates: BTreeMap::new(),
        };
        for host in world.hosts() {
            timeline.plan(world.host(host).starts, Step::Start(host));
        }
        for (index, partition) in world.partitions.iter().enumerate() {
            timeline
                .plan(partition.during.start, Step::Partition { index, change: Change::Isolate });
            timeline.plan(partition.during.end, Step::Partition { index, change: Change::Rejoin });
        }
        for at in world.origin_pauses.iter().flat_map(|pause| [pause.start, pause.end]) {
            timeline.plan(at, Step::OriginPause);
        }
        for (fault, entry) in scenario.faults.iter().enumerate() {
            if let FaultKind::Viewers { victims, .. }
            | FaultKind::Stall { nodes: Nodes::Viewers(victims), .. } = &entry.kind
            {
                timeline.candidates.insert(fault, Candidates::new(world, victims));
                if victims.pick == Pick::TopUploaders {
                    timeline.plan(entry.during.low - LOOKBACK, Step::Mark { fault });
                }
            }
            timeline.plan(entry.during.low, Step::Open { fault });
        }
        timeline
    }

    /// When [`Self::pop`] may next have something.
    pub fn next_at(&self) -> Instant {
        let planned = || self.steps.keys().next().map_or(Instant::NEVER, |(at, _)| *at);
        self.ready.front().map_or_else(planned, |action| action.at)
    }

    /// The next action that is due before `until`.
    pub fn pop(&mut self, until: Instant, counters: &impl TrafficCounters) -> Option<Action> {
        while self.ready.is_empty() && self.next_at() < until {
            let ((at, _), step) = self.steps.pop_first()?;
            self.take(at, step, counters);
        }
        (self.next_at() < until).then(|| self.ready.pop_front()).flatten()
    }

    fn plan(&mut self, at: Instant, step: Step) {
        if at < self.world.scenario.end() {
            self.planned += 1;
            self.steps.insert((at, self.planned), step);
        }
    }

    fn take(&mut self, now: Instant, step: Step, counters: &impl TrafficCounters) {
        match step {
            Step::Start(host) => self.start(now, host),
            Step::Mark { fault } => {
                self.candidates.entry(fault).and_modify(|candidates| candidates.mark(counters));
            }
            Step::Open { fault } => self.open(now, fault, counters),
            Step::Tick { fault } => self.tick(now, fault),
            Step::Hit { fault, effect, host } => match &self.conditions[host.index()] {
                victim if victim.is_connected() => self.hit(now, fault, effect, host),
                victim if victim.gone_for_good => {}
                _ => self.plan(now + RETRY, step),
            },
            Step::Recover { effect, host } => self.recover(now, effect, host),
            Step::Stall { fault, host } => self.stall(now, fault, host),
            Step::Unstall { fault, host } => {
                if self.conditions[host.index()].stalled_by == Some(fault) {
                    self.act(now, host, Change::Unstall);
                }
                self.plan_stall(now, fault, host);
            }
            Step::OriginPause => self.pause_or_resume_origin(now),
            Step::Partition { index, change } => {
                self.partitions.retain(|other| *other != index);
                self.partitions.extend((change == Change::Isolate).then_some(index));
                for host in self.world.viewers() {
                    self.apply_partition(now, index, host, change);
                }
            }
        }
    }

    fn act(&mut self, at: Instant, host: HostId, change: Change) {
        let stops = matches!(
            change,
            Change::Pause | Change::Leave | Change::Crash | Change::CrashOrigin(_)
        );
        if stops && self.conditions[host.index()].stalled_by.is_some() {
            self.act(at, host, Change::Unstall);
        }
        let condition = &mut self.conditions[host.index()];
        match change {
            Change::Start => condition.running = true,
            Change::Leave | Change::Crash => condition.running = false,
            Change::CrashOrigin(_) => (condition.running, condition.suspensions) = (false, 0),
            Change::Pause | Change::Cut | Change::Isolate => condition.suspensions += 1,
            Change::Resume | Change::Restore | Change::Rejoin => condition.suspensions -= 1,
            Change::Unstall => condition.stalled_by = None,
            Change::Stall | Change::Throttle(_) => {}
        }
        self.ready.push_back(Action { at, host, change });
    }

    fn start(&mut self, now: Instant, host: HostId) {
        if host == HostId::ORIGIN && self.is_origin_lost {
            return;
        }
        self.act(now, host, Change::Start);
        if host == HostId::ORIGIN {
            self.pause_or_resume_origin(now);
        } else if self.world.group_of(host).is_some() {
            for index in self.partitions.clone() {
                self.apply_partition(now, index, host, Change::Isolate);
            }
        }
    }

    fn pause_or_resume_origin(&mut self, now: Instant) {
        let origin = &self.conditions[HostId::ORIGIN.index()];
        match (origin.running, origin.suspensions > 0, self.world.is_origin_paused(now)) {
            (true, false, true) => self.act(now, HostId::ORIGIN, Change::Pause),
            (true, true, false) => self.act(now, HostId::ORIGIN, Change::Resume),
            _ => {}
        }
    }

    fn apply_partition(&mut self, now: Instant, index: usize, host: HostId, change: Change) {
        let (region, origin) = (self.world.host(host).region, self.world.scenario.origin.region);
        if self.conditions[host.index()].running
            && self.world.partitions[index].separates(region, origin)
        {
            self.act(now, host, change);
        }
    }

    fn open(&mut self, now: Instant, fault: usize, counters: &impl TrafficCounters) {
        let entry = self.world.scenario.faults[fault];
        match entry.kind {
            FaultKind::Viewers { effect, victims } => {
                let Quota::Share(share) = victims.quota else { return self.plan_tick(now, fault) };
                let is_connected = |host: HostId| self.conditions[host.index()].is_connected();
                let rng = &mut self.rng[fault];
                for host in self.candidates[&fault].choose(now, share, is_connected, counters, rng)
                {
                    let at = self.rng[fault].moment(entry.during);
                    self.plan(at, Step::Hit { fault, effect, host });
                }
            }
            FaultKind::Stall { nodes, .. } => {
                let hosts = match nodes {
                    Nodes::Viewers(Victims { quota: Quota::Share(share), .. }) => {
                        // Those who have yet to join have busy machines too.
                        self.candidates[&fault].choose(
                            now,
                            share,
                            |_| true,
                            counters,
                            &mut self.rng[fault],
                        )
                    }
                    Nodes::Viewers(_) => unreachable!("the scenario was checked"),
                    Nodes::Servers(Servers::Origin) => vec![HostId::ORIGIN],
                    Nodes::Servers(Servers::Standby) => Vec::from_iter(self.world.standby()),
                    Nodes::Servers(Servers::Trackers) => self.world.trackers().collect(),
                };
                hosts.into_iter().for_each(|host| self.plan_stall(now, fault, host));
            }
            FaultKind::OriginThrottle { factor } => {
                self.hit(now, fault, ViewerFault::Throttle { factor }, HostId::ORIGIN);
            }
            FaultKind::OriginCrash { disk } => {
                self.crash_server(now, fault, HostId::ORIGIN, Change::CrashOrigin(disk));
            }
            FaultKind::OriginLost => {
                self.is_origin_lost = true;
                self.crash_server(now, fault, HostId::ORIGIN, Change::CrashOrigin(Disk::Empty));
            }
            FaultKind::EdgeOutage => {
                let edge = self.world.edge().expect("the scenario was checked");
                self.crash_server(now, fault, edge, Change::Crash);
            }
            FaultKind::TrackerCrash { share } => {
                let mut trackers: Vec<_> = self.world.trackers().collect();
                self.rng[fault].shuffle(&mut trackers);
                for &host in trackers.iter().take(share_of(trackers.len(), share)) {
                    self.crash_server(now, fault, host, Change::Crash);
                }
            }
            // The world has drawn their times already.
            FaultKind::Partition { .. } | FaultKind::Hiccup { .. } | FaultKind::OriginPause => {}
        }
    }

    /// The gaps between stalls are exponential, with the mean that steals the fault's share of the time.
    fn plan_stall(&mut self, now: Instant, fault: usize, host: HostId) {
        let entry = self.world.scenario.faults[fault];
        if let (FaultKind::Stall { stolen, .. }, Some(lengths)) = (entry.kind, entry.back_after) {
            let mean_length_s = (lengths.low + lengths.high).as_secs_f64() / 2.0;
            let at = now + self.rng[fault].wait(mean_length_s * (1.0 - stolen) / stolen);
            if at <= entry.during.high {
                self.plan(at, Step::Stall { fault, host });
            }
        }
    }

    fn stall(&mut self, now: Instant, fault: usize, host: HostId) {
        let condition = &mut self.conditions[host.index()];
        if condition.is_connected() && condition.stalled_by.is_none() {
            condition.stalled_by = Some(fault);
            self.act(now, host, Change::Stall);
        }
        let lengths = self.world.scenario.faults[fault].back_after;
        let at = now + self.rng[fault].span(lengths.expect("the scenario was checked"));
        self.plan(at, Step::Unstall { fault, host });
    }

    fn crash_server(&mut self, now: Instant, fault: usize, host: HostId, change: Change) {
        if self.conditions[host.index()].running {
            self.act(now, host, change);
            self.plan_return(now, fault, ViewerFault::Crash, host);
        }
    }

    /// Poisson thinning: draws are made among all candidates, and those of one not connected are
    /// discarded. That leaves just the wanted rate on each who is, newcomers included.
    fn tick(&mut self, now: Instant, fault: usize) {
        let host = self.candidates[&fault].any(&mut self.rng[fault]);
        if let FaultKind::Viewers { effect, .. } = self.world.scenario.faults[fault].kind
            && self.conditions[host.index()].is_connected()
        {
            self.hit(now, fault, effect, host);
        }
        self.plan_tick(now, fault);
    }

    fn plan_tick(&mut self, now: Instant, fault: usize) {
        let entry = self.world.scenario.faults[fault];
        if let FaultKind::Viewers { victims, .. } = entry.kind
            && let Quota::PerMinute(share) = victims.quota
        {
            let draws_a_minute = share * self.candidates[&fault].len() as f64;
            let at = now + self.rng[fault].wait(60.0 / draws_a_minute);
            if at <= entry.during.high {
                self.plan(at, Step::Tick { fault });
            }
        }
    }

    fn hit(&mut self, now: Instant, fault: usize, effect: ViewerFault, host: HostId) {
        let throttles = &mut self.conditions[host.index()].throttles;
        let change = match effect {
            ViewerFault::Leave => Change::Leave,
            ViewerFault::Crash => Change::Crash,
            ViewerFault::Pause => Change::Pause,
            ViewerFault::Cut => Change::Cut,
            ViewerFault::Throttle { factor } => {
                throttles.push(factor);
                Change::Throttle(throttles.iter().product())
            }
        };
        self.act(now, host, change);
        self.plan_return(now, fault, effect, host);
    }

    fn plan_return(&mut self, now: Instant, fault: usize, effect: ViewerFault, host: HostId) {
        if let Some(after) = self.world.scenario.faults[fault].back_after {
            let at = now + self.rng[fault].span(after);
            self.plan(at, Step::Recover { effect, host });
        } else if !matches!(effect, ViewerFault::Throttle { .. }) {
            self.conditions[host.index()].gone_for_good = true;
        }
    }

    fn recover(&mut self, now: Instant, effect: ViewerFault, host: HostId) {
        match effect {
            ViewerFault::Leave | ViewerFault::Crash => self.start(now, host),
            ViewerFault::Pause => self.act(now, host, Change::Resume),
            ViewerFault::Cut => self.act(now, host, Change::Restore),
            ViewerFault::Throttle { factor } => {
                let throttles = &mut self.conditions[host.index()].throttles;
                if let Some(ended) = throttles.iter().position(|other| *other == factor) {
                    throttles.remove(ended);
                }
                let change = Change::Throttle(throttles.iter().product());
                self.act(now, host, change);
            }
        }
    }
}
