//! Follows the timeline in real time: starts nodes, injects faults, and records what they see.

use std::io::{self, IsTerminal};
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};

use super::envelope::Directory;
use super::lab_clock::LabClock;
use super::machines::{Part, RecordHeader, Share};
use super::message::{Notification, Operation, Reading, StartState, WorkerSetup};
use super::packs::Packs;
use super::process_group::ProcessGroup;
use super::record::{Incarnation, Record};
use super::server_folder::ServerFolder;
use super::{Options, RunError};
use crate::network::{Action, Change, HostId, Outages, Placement, TrafficCounters, World};
use crate::observation::{OriginObservation, Stamped, ViewerObservation};
use crate::process::find_program;
use crate::scenario::{MachineFault, MachineFaultKind, MachineFaults};

/// The origin and the trackers are up when the run begins, so they start this much earlier.
const HEAD_START: TimeDelta = TimeDelta::secs(1);
/// The longest that Ctrl-C goes unnoticed.
const GLANCE: TimeDelta = TimeDelta::millis(50);
/// A storm has thousands of actions a second, which need not each wake every orchestrator.
const LEAST_SLEEP: TimeDelta = TimeDelta::millis(16);
/// How long after the end the processes get to send their last notifications.
const LAST_NOTIFICATIONS: TimeDelta = TimeDelta::secs(5);
/// A viewer that wakes from a pause is behind with its packets through no fault of the machine's.
const WAKING: TimeDelta = TimeDelta::millis(500);
/// A machine gives the run up after waiting this long for a round of the deal.
const PATIENCE_WITH_DEALER: TimeDelta = TimeDelta::secs(20);

/// Dropping it stops every process.
pub struct Orchestrator<'w> {
    world: &'w World,
    clock: LabClock,
    process_group: ProcessGroup,
    folder: &'w mut ServerFolder,
    hosts: Vec<HostState>,
    /// On one of many machines, only what has not been synced yet.
    record: Record,
    part: Option<Part>,
    /// This machine's place, and how many there are.
    place: (u32, u32),
    began: Instant,
    interrupted: Arc<AtomicBool>,
    /// Keeps other runs on this machine from choosing the same port.
    _reservation: UdpSocket,
}

#[derive(Clone, Copy, Debug)]
struct HostState {
    starts: u32,
    throttle: f64,
    uploaded: u64,
    last_fed: Option<Instant>,
    resumed: Instant,
}

impl HostState {
    const UNSTARTED: Self =
        Self { starts: 0, throttle: 1.0, uploaded: 0, last_fed: None, resumed: Instant::LONG_AGO };
}

/// The state of each host, on a machine that has already recorded this much of the run.
fn hosts_after(world: &World, recorded: Option<&Record>) -> Vec<HostState> {
    let mut hosts = vec![HostState::UNSTARTED; world.hosts().len()];
    if let Some(recorded) = recorded {
        hosts[HostId::ORIGIN.index()].starts = recorded.incarnations.len() as u32;
        for &(host, predecessors) in recorded.sessions.keys() {
            hosts[host as usize].starts = predecessors + 1;
        }
    }
    hosts
}

impl TrafficCounters for Vec<HostState> {
    fn uploaded(&self, host: HostId) -> u64 {
        self[host.index()].uploaded
    }

    fn last_fed_by_origin(&self, host: HostId) -> Option<Instant> {
        self[host.index()].last_fed
    }
}

impl<'w> Orchestrator<'w> {
    pub fn new(
        world: &'w World,
        text: &str,
        options: &Options,
        folder: &'w mut ServerFolder,
        share: Option<&Share>,
    ) -> Result<Self, RunError> {
        let interrupted = hear_interrupts().map_err(RunError::Setup)?;
        prepare_for_many_processes();
        let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).map_err(RunError::Setup)?;
        let port = reservation.local_addr().map_err(RunError::Setup)?.port();
        let (seed, is_interrupted) = (world.scenario.seed, || interrupted.load(Ordering::Relaxed));
        let program = find_program(options.program.as_deref()).map_err(RunError::Program)?;
        let place = share.map_or((0, 1), |share| (share.host, share.hosts.count()));
        let placement = Placement::new(world, place.1);
        let is_dealt = share.is_some_and(|share| share.deal);
        if is_dealt && options.viewers_per_process.get() == 1 {
            return Err(RunError::Deal("--viewers-per-process must be over 1"));
        }
        let packs = Packs::new(world, placement, options.viewers_per_process, is_dealt);
        let (directory, digest) = (Directory { port, packs }, RecordHeader::digest(text, seed));
        let join = |share| Part::join(share, world, digest, directory, is_interrupted);
        let part = share.map(join).transpose()?;
        let zero = part.as_ref().map_or_else(|| clock::now() + HEAD_START, |part| part.zero);
        let setup = WorkerSetup {
            scenario: text.into(),
            seed,
            zero_us: zero.as_micros(),
            directory,
            program,
            player: options.player.clone().filter(|_| world.has_tabs()),
            servers: folder.path().into(),
            cluster: part.as_ref().map(|part| part.cluster.clone()),
        };
        let clock = LabClock::starting_at(zero);
        Ok(Self {
            world,
            clock,
            process_group: ProcessGroup::new(setup),
            folder,
            hosts: hosts_after(world, part.as_ref().map(Part::recorded)),
            record: Record::default(),
            part,
            place,
            began: clock.now(),
            interrupted,
            _reservation: reservation,
        })
    }

    /// Returns the record, or on one of many machines leaves it in its file.
    pub fn run(mut self) -> Result<Record, RunError> {
        let end = self.world.scenario.end();
        let mut timeline = Outages::new(self.world, self.time_missed());
        self.listen(Instant::LONG_AGO)?;
        if self.began <= Instant::ZERO {
            let first = Instant::ZERO + TimeDelta::micros(1);
            let (viewers, servers): (Vec<_>, _) =
                std::iter::from_fn(|| timeline.pop(first, &self.hosts))
                    .partition(|action| self.world.group_of(action.host).is_some());
            servers.into_iter().try_for_each(|action| self.act(action))?;
            while self.clock.now() < Instant::ZERO {
                self.listen(Instant::ZERO)?;
            }
            viewers.into_iter().try_for_each(|action| self.act(action))?;
        }
        while self.clock.now() < end {
            show_progress(self.clock.now(), end);
            self.listen(timeline.next_at().max(self.clock.now() + LEAST_SLEEP).min(end))?;
            while let Some(action) = timeline.pop(self.clock.now(), &self.hosts) {
                self.act(action)?;
            }
        }
        self.process_group.dismiss().map_err(RunError::Process)?;
        while !self.process_group.has_ended() && self.clock.now() < end + LAST_NOTIFICATIONS {
            self.listen(Instant::NEVER)?;
        }
        show_progress(end, end);
        let incarnation = Incarnation { is_finished: true, ..self.incarnation() };
        if let Some(mut part) = self.part.take() {
            part.sync(end, std::mem::take(&mut self.record), incarnation)?;
            part.finish()?;
        }
        self.record.incarnations.insert((self.place.0, incarnation.began_us), incarnation);
        Ok(self.record)
    }

    /// A machine that comes late takes up the timeline as one does that regains power.
    fn time_missed(&self) -> MachineFaults {
        let ((machine, machines), during) = (self.place, Instant::ZERO..self.began);
        let missed = MachineFault { machine, kind: MachineFaultKind::Crash, during };
        let faults = (!missed.during.is_empty()).then_some(missed).into_iter().collect();
        MachineFaults { machines, faults }
    }

    fn incarnation(&self) -> Incarnation {
        let (wall_s, cost) =
            ((self.clock.now() - self.began).as_secs_f64(), self.process_group.cost());
        Incarnation { began_us: self.began.as_micros(), wall_s, cost, ..Incarnation::default() }
    }

    /// Sleeps until `until` at the latest, and records the notifications that have come.
    fn listen(&mut self, until: Instant) -> Result<(), RunError> {
        std::thread::sleep(self.clock.until(until.min(self.clock.now() + GLANCE)));
        if self.interrupted.load(Ordering::Relaxed) {
            return Err(RunError::Interrupted);
        }
        self.take_notifications()?;
        let now = self.clock.now();
        self.folder.poll(now).map_err(RunError::Disk)?;
        let due =
            self.part.as_ref().filter(|part| part.is_sync_due(now)).map(|_| self.incarnation());
        self.part.as_mut().zip(due).map_or(Ok(()), |(part, incarnation)| {
            part.sync(now, std::mem::take(&mut self.record), incarnation)
        })
    }

    fn take_notifications(&mut self) -> Result<(), RunError> {
        while let Some(notification) = self.process_group.next_notification()? {
            match notification {
                Notification::Origin { host: 0, seen } => self.record.origin.push(seen),
                Notification::Origin { seen, .. } => self.record.standby.push(seen),
                Notification::ServerUsage { host, started_us, usage } => {
                    self.record.servers.entry((host, started_us)).or_default().raise_to(usage);
                }
                Notification::Fed(host) => {
                    self.hosts[host.seen as usize].last_fed = Some(host.at())
                }
                Notification::Viewer { host, predecessors, seen } => {
                    self.record.session(host, predecessors).seen.push(seen);
                }
                Notification::FrameLag { worst_us } => {
                    let lags = self.record.lags_at(self.clock.now());
                    lags.frame_us = lags.frame_us.max(worst_us);
                }
                Notification::Screen { host, screen } => {
                    self.record.screens.insert(host, screen);
                }
                Notification::Reading(reading) => self.take_reading(&reading),
                Notification::Usage(_) | Notification::Done => {}
            }
        }
        Ok(())
    }

    fn take_reading(&mut self, reading: &Reading) {
        let host = &mut self.hosts[reading.host as usize];
        host.uploaded += reading.uploaded;
        self.record.traffic.merge(&reading.traffic);
        if Instant::from_micros(reading.since_us) > host.resumed + WAKING {
            self.record.lags_at(self.clock.now()).packets.merge(&reading.lateness);
        }
    }

    /// Whether this machine plays `host`. It waits for a round of the deal that is late.
    fn plays(&mut self, host: HostId) -> Result<bool, RunError> {
        let mut since = None;
        loop {
            if let Some(plays) = self.part.as_ref().map_or(Some(true), |part| part.plays(host)) {
                return Ok(plays);
            }
            let now = self.clock.now();
            if now - *since.get_or_insert(now) > PATIENCE_WITH_DEALER {
                return Err(RunError::NoDealer);
            }
            self.listen(now + LEAST_SLEEP)?;
        }
    }

    fn act(&mut self, Action { at, host, change }: Action) -> Result<(), RunError> {
        // A browser is spared the faults, and watches from its first start to the end.
        let is_tab = self.world.is_tab(host);
        if is_tab && self.hosts[host.index()].starts > 0 || !self.plays(host)? {
            return Ok(());
        }
        let now = self.clock.now().min(self.world.scenario.end());
        let lags = self.record.lags_at(now);
        lags.action_us = lags.action_us.max((now - at).as_micros());
        if let Some(operation) = self.operation_for(now, host, change) {
            self.process_group.carry_out(host, operation).map_err(RunError::Process)?;
        }
        if self.world.group_of(host).is_some() && !is_tab {
            self.follow_viewer(now, host, change);
        } else if let Change::CrashOrigin(disk) = change {
            // Only now is it certain to do nothing more, and to have told all that it did.
            let died = self.clock.now();
            self.take_notifications()?;
            self.record.origin.push(Stamped::new(died, OriginObservation::Crashed));
            self.folder.crash(disk).map_err(RunError::Disk)?;
        }
        Ok(())
    }

    fn operation_for(&mut self, now: Instant, host: HostId, change: Change) -> Option<Operation> {
        let state = &mut self.hosts[host.index()];
        Some(match change {
            Change::Start => {
                state.starts += 1;
                Operation::Start(StartState {
                    predecessors: state.starts - 1,
                    throttle: state.throttle,
                })
            }
            Change::Leave => Operation::Leave,
            Change::Crash | Change::CrashOrigin(_) => Operation::Crash,
            Change::Pause | Change::Stall => Operation::Pause,
            Change::Resume | Change::Unstall => {
                state.resumed = now;
                Operation::Resume
            }
            Change::Cut => Operation::SetCut(true),
            Change::Restore => Operation::SetCut(false),
            Change::Throttle(factor) => {
                state.throttle = factor;
                Operation::Throttle(factor)
            }
            Change::Isolate | Change::Rejoin => return None,
        })
    }

    fn follow_viewer(&mut self, now: Instant, host: HostId, change: Change) {
        let Some(predecessors) = self.hosts[host.index()].starts.checked_sub(1) else { return };
        let session = self.record.session(host.0, predecessors);
        let seen = match change {
            Change::Start => return session.asked = now,
            Change::Leave | Change::Crash => return session.ended = now,
            Change::Pause => ViewerObservation::Paused,
            Change::Cut | Change::Isolate => ViewerObservation::Cut,
            Change::Resume | Change::Restore | Change::Rejoin => ViewerObservation::Back,
            Change::Stall | Change::Unstall | Change::Throttle(_) | Change::CrashOrigin(_) => {
                return;
            }
        };
        session.seen.push(Stamped::new(now, seen));
    }
}

fn hear_interrupts() -> io::Result<Arc<AtomicBool>> {
    let interrupted = Arc::default();
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
    }
    Ok(interrupted)
}

/// The usual limit on open files would allow 500, and huge pages would bloat every one of them.
/// A run may well do without either change.
fn prepare_for_many_processes() {
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

fn show_progress(now: Instant, end: Instant) {
    if io::stderr().is_terminal() {
        eprint!("\r\x1b[K");
        if now < end {
            eprint!("running in real time: {:.0} s left", (end - now).as_secs_f64());
        }
    }
}
