//! Lays the faults of whole machines over a timeline.
//!
//! The timeline itself must not hear of them: every machine of a real run follows its own copy,
//! and none knows the others' faults.

use std::collections::VecDeque;
use std::iter::repeat_n;

use swarmcast_proto::Instant;

use super::{Action, Change, HostId, Placement, Timeline, TrafficCounters, World};
use crate::scenario::{Disk, MachineFaultKind, MachineFaults};

/// A [`Timeline`] whose actions are held back from machines that have a fault.
#[derive(Debug)]
pub struct Outages<'w> {
    world: &'w World,
    timeline: Timeline<'w>,
    faults: MachineFaults,
    placement: Placement,
    /// When some machine's fault begins or ends, latest first.
    turns: Vec<(Instant, u32)>,
    /// For each host: as the timeline would have it, and as it is. Empty if there are no faults.
    states: Vec<(State, State)>,
    ready: VecDeque<Action>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct State {
    starts: u32,
    /// How its program ended, unless it is running.
    ended: Option<Change>,
    is_paused: bool,
    is_stalled: bool,
    is_cut: bool,
    isolations: u32,
    throttle: f64,
}

impl State {
    const UNSTARTED: Self = Self {
        starts: 0,
        ended: Some(Change::Crash),
        is_paused: false,
        is_stalled: false,
        is_cut: false,
        isolations: 0,
        throttle: 1.0,
    };

    fn apply(&mut self, change: Change) {
        let fresh = Self { throttle: self.throttle, ended: None, ..Self::UNSTARTED };
        match change {
            Change::Start => *self = Self { starts: self.starts + 1, ..fresh },
            Change::Leave | Change::Crash | Change::CrashOrigin(_) => self.ended = Some(change),
            Change::Pause | Change::Resume => self.is_paused = change == Change::Pause,
            Change::Stall | Change::Unstall => self.is_stalled = change == Change::Stall,
            Change::Cut | Change::Restore => self.is_cut = change == Change::Cut,
            Change::Isolate => self.isolations += 1,
            Change::Rejoin => self.isolations -= 1,
            Change::Throttle(factor) => self.throttle = factor,
        }
    }

    /// What has to be done to get from here to `goal`. `death` ends a program that was superseded.
    fn changes_to(mut self, goal: Self, death: Change) -> Vec<Change> {
        let mut changes = Vec::new();
        let stalls = goal.is_stalled && !goal.is_paused && goal.ended.is_none();
        if self.is_stalled && !(stalls && goal.starts == self.starts) {
            changes.push(Change::Unstall);
            self.is_stalled = false;
        }
        if self.ended.is_none() && (goal.ended.is_some() || goal.starts != self.starts) {
            changes.push(goal.ended.unwrap_or(death));
            self.ended = Some(death);
        }
        if goal.throttle != self.throttle {
            changes.push(Change::Throttle(goal.throttle));
        }
        if goal.ended.is_some() {
            return changes;
        }
        if self.ended.is_some() {
            changes.push(Change::Start);
            self.apply(Change::Start);
        }
        let mut step = |from: u32, to: u32, up, down| {
            changes.extend(repeat_n(if to > from { up } else { down }, from.abs_diff(to) as usize));
        };
        step(self.isolations, goal.isolations, Change::Isolate, Change::Rejoin);
        step(self.is_cut.into(), goal.is_cut.into(), Change::Cut, Change::Restore);
        step(self.is_paused.into(), goal.is_paused.into(), Change::Pause, Change::Resume);
        step(self.is_stalled.into(), stalls.into(), Change::Stall, Change::Unstall);
        changes
    }
}

impl<'w> Outages<'w> {
    /// The course of a run in which `faults` occur as well as the scenario's own.
    pub fn new(world: &'w World, faults: MachineFaults) -> Self {
        let ends = faults
            .faults
            .iter()
            .flat_map(|fault| [fault.during.start, fault.during.end].map(|at| (at, fault.machine)));
        let mut turns: Vec<_> = ends.filter(|(at, _)| *at < world.scenario.end()).collect();
        turns.sort_unstable_by(|one, other| other.cmp(one));
        let hosts = if turns.is_empty() { 0 } else { world.hosts().len() };
        let states = vec![(State::UNSTARTED, State::UNSTARTED); hosts];
        let (placement, timeline) = (Placement::new(world, faults.machines), Timeline::new(world));
        Self { world, timeline, faults, placement, turns, states, ready: [].into() }
    }

    /// When [`Self::pop`] may next have something.
    pub fn next_at(&self) -> Instant {
        self.ready.front().map_or(self.next_turn().min(self.timeline.next_at()), |next| next.at)
    }

    /// The next action that is due before `until`.
    pub fn pop(&mut self, until: Instant, counters: &impl TrafficCounters) -> Option<Action> {
        if self.states.is_empty() {
            return self.timeline.pop(until, counters);
        }
        while self.ready.is_empty() {
            if let Some(action) = self.timeline.pop(until.min(self.next_turn()), counters) {
                self.states[action.host.index()].0.apply(action.change);
                self.settle(action.at, action.host);
            } else {
                let (at, machine) = self.turns.pop_if(|(at, _)| *at < until)?;
                let placement = self.placement;
                for host in self.world.hosts().filter(|&it| placement.machine_of(it) == machine) {
                    self.settle(at, host);
                }
            }
        }
        self.ready.pop_front()
    }

    fn next_turn(&self) -> Instant {
        self.turns.last().map_or(Instant::NEVER, |(at, _)| *at)
    }

    /// Brings a host as near to the timeline's idea of it as its machine allows.
    fn settle(&mut self, at: Instant, host: HostId) {
        let suffers = |kind| {
            let mut faults = self.faults.of(self.placement.machine_of(host));
            faults.any(|fault| fault.kind == kind && fault.during.contains(&at))
        };
        let death =
            if host == HostId::ORIGIN { Change::CrashOrigin(Disk::Kept) } else { Change::Crash };
        let (wanted, actual) = self.states[host.index()];
        let goal = if suffers(MachineFaultKind::Crash) {
            State { ended: Some(death), ..wanted }
        } else if suffers(MachineFaultKind::Pause) {
            State { is_paused: true, ..actual }
        } else {
            State { is_cut: wanted.is_cut || suffers(MachineFaultKind::Cut), ..wanted }
        };
        let changes = actual.changes_to(goal, death);
        self.ready.extend(changes.into_iter().map(|change| Action { at, host, change }));
        self.states[host.index()].1 = goal;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Host 1 is the viewer. It is cut from 20 s to 40 s, and gone from 60 s to 62 s.
    const SCENARIO: &str = r#"
        duration_s = 100
        stream.bitrate_kbps = 100
        origin = { cap_kbps = 1000, region = "here" }
        network = { loss = 0, regions = ["here"], rtt_ms = [[100]] }
        viewers = [{ name = "one", count = 1, join_s = [10, 10], upload_kbps = [800, 800] }]
        faults = [
            { kind = "cut", during_s = [20, 20], share = 1, back_after_s = [20, 20] },
            { kind = "leave", during_s = [60, 60], share = 1, back_after_s = [2, 2] },
        ]
    "#;

    struct Idle;

    impl TrafficCounters for Idle {
        fn uploaded(&self, _: HostId) -> u64 {
            0
        }

        fn last_fed_by_origin(&self, _: HostId) -> Option<Instant> {
            None
        }
    }

    fn story(host: u32, kind: &str, start_s: u32, end_s: u32) -> String {
        let world = World::new(&SCENARIO.parse().unwrap());
        let fault = format!("host = {host}\nkind = '{kind}'\nstart_s = {start_s}\nend_s = {end_s}");
        let faults = format!("hosts = 2\n[[faults]]\n{fault}").parse().unwrap();
        let mut outages = Outages::new(&world, faults);
        let actions = std::iter::from_fn(|| outages.pop(Instant::NEVER, &Idle));
        let told = actions.filter(|action| action.host == HostId(host)).map(|action| {
            format!("{} {:?}", (action.at - Instant::ZERO).as_secs_f64(), action.change)
        });
        told.collect::<Vec<_>>().join(", ")
    }

    #[test]
    fn a_machine_that_regains_power_starts_its_hosts_in_the_state_that_they_should_be_in() {
        let expected = "10 Start, 15 Crash, 30 Start, 30 Cut, 40 Restore, 60 Leave, 62 Start";
        assert_eq!(story(1, "crash", 15, 30), expected);
        assert_eq!(story(0, "crash", 15, 30), "0 Start, 15 CrashOrigin(Kept), 30 Start");
    }

    #[test]
    fn a_frozen_machine_does_what_it_missed_when_it_wakes() {
        let expected = "10 Start, 20 Cut, 35 Pause, 70 Crash, 70 Start";
        assert_eq!(story(1, "pause", 35, 70), expected);
        assert!(story(1, "pause", 5, 15).starts_with("15 Start, 20 Cut"));
    }

    #[test]
    fn a_host_on_a_cut_machine_stays_cut_through_its_own_faults() {
        let expected = "10 Start, 20 Cut, 60 Leave, 62 Start, 62 Cut, 70 Restore";
        assert_eq!(story(1, "cut", 30, 70), expected);
    }
}
