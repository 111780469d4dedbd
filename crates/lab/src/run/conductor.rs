//! Follows the timeline in real time: starts nodes, strikes them, and writes down what they see.

use std::io::{self, IsTerminal};
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, Span};

use super::company::Company;
use super::lab_clock::LabClock;
use super::message::{Brief, Deed, Entrance, Note, Reading};
use super::origin_disk::OriginDisk;
use super::record::{LifeRecord, Record};
use super::{Options, RunError};
use crate::observation::{OriginObservation, Stamped, ViewerObservation};
use crate::world::{Action, Change, HostId, HostKind, Meters, Timeline, World};

/// The origin and the trackers are up when the run begins, so they start this much earlier.
const HEAD_START: Span = Span::millis(500);
/// The longest that Ctrl-C goes unnoticed.
const GLANCE: Span = Span::millis(50);
/// How long after the end the processes get to hand in their last notes.
const LAST_NOTES: Span = Span::secs(5);
/// A viewer that wakes from a pause is behind with its packets through no fault of the machine's.
const WAKING: Span = Span::millis(500);

/// Dropping it stops every process and then deletes the origin's folder.
pub struct Conductor<'w> {
    world: &'w World,
    clock: LabClock,
    company: Company,
    disk: OriginDisk,
    hosts: Vec<HostState>,
    record: Record,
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

impl Meters for Vec<HostState> {
    fn uploaded(&self, host: HostId) -> u64 {
        self[host.index()].uploaded
    }

    fn last_fed_by_origin(&self, host: HostId) -> Option<Instant> {
        self[host.index()].last_fed
    }
}

impl<'w> Conductor<'w> {
    pub fn new(world: &'w World, text: &str, options: &Options) -> Result<Self, RunError> {
        let interrupted = hear_interrupts().map_err(RunError::Setup)?;
        prepare_for_many_processes();
        let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).map_err(RunError::Setup)?;
        let parent = options.disk.clone().unwrap_or_else(std::env::temp_dir);
        let disk = OriginDisk::within(&parent).map_err(RunError::Disk)?;
        let zero = clock::now() + HEAD_START;
        let brief = Brief {
            scenario: text.into(),
            seed: world.scenario.seed,
            zero_us: zero.as_micros(),
            port: reservation.local_addr().map_err(RunError::Setup)?.port(),
            data: disk.path().into(),
        };
        Ok(Self {
            world,
            clock: LabClock::starting_at(zero),
            company: Company::new(world, brief, options.viewers_per_process),
            disk,
            hosts: vec![HostState::UNSTARTED; world.hosts().len()],
            record: Record::default(),
            interrupted,
            _reservation: reservation,
        })
    }

    pub fn conduct(mut self) -> Result<Record, RunError> {
        let end = self.world.scenario.end();
        let mut timeline = Timeline::new(self.world);
        for _ in 0..=self.world.trackers().len() {
            let start = timeline.pop(Instant::NEVER, &self.hosts).expect("servers start first");
            self.act(start)?;
        }
        while self.clock.now() < end {
            show_progress(self.clock.now(), end);
            self.listen(timeline.next_at().min(end))?;
            while let Some(action) = timeline.pop(self.clock.now(), &self.hosts) {
                self.act(action)?;
            }
        }
        self.company.dismiss().map_err(RunError::Process)?;
        while !self.company.has_ended() && self.clock.now() < end + LAST_NOTES {
            self.listen(Instant::NEVER)?;
        }
        show_progress(end, end);
        self.record.cost = self.company.cost();
        self.record.wall_s = (self.clock.now() - Instant::ZERO + HEAD_START).as_secs_f64();
        Ok(self.record)
    }

    /// Sleeps until `until` at the latest, and takes down the notes that have come.
    fn listen(&mut self, until: Instant) -> Result<(), RunError> {
        std::thread::sleep(self.clock.until(until.min(self.clock.now() + GLANCE)));
        if self.interrupted.load(Ordering::Relaxed) {
            return Err(RunError::Interrupted);
        }
        self.take_notes()
    }

    fn take_notes(&mut self) -> Result<(), RunError> {
        while let Some(note) = self.company.next_note()? {
            match note {
                Note::Origin(seen) => self.record.origin.push(seen),
                Note::Synced(end) => self.disk.synced(end),
                Note::Fed(host) => self.hosts[host.seen as usize].last_fed = Some(host.at()),
                Note::Viewer { host, predecessors, seen } => {
                    self.record.life(host, predecessors).seen.push(seen);
                }
                Note::FrameLag { worst_us } => {
                    self.record.lags.frame = self.record.lags.frame.max(Span::micros(worst_us));
                }
                Note::Reading(reading) => self.take_reading(&reading),
                Note::Usage(_) | Note::Done => {}
            }
        }
        Ok(())
    }

    fn take_reading(&mut self, reading: &Reading) {
        let host = &mut self.hosts[reading.host as usize];
        host.uploaded += reading.uploaded;
        self.record.traffic.merge(&reading.traffic);
        if Instant::from_micros(reading.since_us) > host.resumed + WAKING {
            self.record.lags.packets.merge(&reading.lateness);
        }
    }

    fn act(&mut self, Action { at, host, change }: Action) -> Result<(), RunError> {
        let now = self.clock.now().min(self.world.scenario.end());
        self.record.lags.action = self.record.lags.action.max(now - at);
        if let Some(deed) = self.deed_for(now, host, change) {
            self.company.carry_out(host, deed).map_err(RunError::Process)?;
        }
        if let HostKind::Viewer { group } = self.world.host(host).kind {
            self.follow_viewer(now, host, group, change);
        } else if let Change::CrashOrigin(disk) = change {
            // Only now is it certain to do nothing more, and to have told all that it did.
            let died = self.clock.now();
            self.take_notes()?;
            self.record.origin.push(Stamped::new(died, OriginObservation::Crashed));
            self.disk.crash(died, disk).map_err(RunError::Disk)?;
        }
        Ok(())
    }

    fn deed_for(&mut self, now: Instant, host: HostId, change: Change) -> Option<Deed> {
        let state = &mut self.hosts[host.index()];
        Some(match change {
            Change::Start => {
                state.starts += 1;
                Deed::Start(Entrance { predecessors: state.starts - 1, throttle: state.throttle })
            }
            Change::Leave => Deed::Leave,
            Change::Crash | Change::CrashOrigin(_) => Deed::Crash,
            Change::Pause => Deed::Pause,
            Change::Resume => {
                state.resumed = now;
                Deed::Resume
            }
            Change::Cut => Deed::SetCut(true),
            Change::Mend => Deed::SetCut(false),
            Change::Throttle(factor) => {
                state.throttle = factor;
                Deed::Throttle(factor)
            }
            Change::Isolate | Change::Reunite => return None,
        })
    }

    fn follow_viewer(&mut self, now: Instant, host: HostId, group: usize, change: Change) {
        let Some(predecessors) = self.hosts[host.index()].starts.checked_sub(1) else { return };
        let ended = self.world.scenario.end();
        let fresh = || LifeRecord { group, asked: now, ended, seen: Vec::new() };
        let life = self.record.lives.entry((host.0, predecessors)).or_insert_with(fresh);
        let seen = match change {
            Change::Leave | Change::Crash => return life.ended = now,
            Change::Pause => ViewerObservation::Paused,
            Change::Cut | Change::Isolate => ViewerObservation::Cut,
            Change::Resume | Change::Mend | Change::Reunite => ViewerObservation::Back,
            Change::Start | Change::Throttle(_) | Change::CrashOrigin(_) => return,
        };
        life.seen.push(Stamped::new(now, seen));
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
    #[cfg(target_os = "linux")]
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
