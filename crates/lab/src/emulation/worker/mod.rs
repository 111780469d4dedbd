//! A node's process: it takes commands on standard input, and writes notifications to standard
//! output.
//!
//! It stops by itself when the run ends or the orchestrator goes, however that happens.

mod browser;
mod fetcher;
mod gateway;
mod ip;
mod port;
mod program;
mod server;
mod signatures;
mod socket;
mod viewer;

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::Duration;

use browser::BrowserProgram;
use program::{Notifications, Program, WorkerContext};
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use server::ServerProgram;
use swarmcast_node::COALESCING_INTERVAL;
use swarmcast_proto::{Instant, TimeDelta};
use viewer::ViewerProgram;

use super::load::Usage;
use super::message::{self, Notification, Operation, StartState, WorkerCommand, WorkerSetup};
use crate::network::{HostId, HostKind, World};
use crate::prefetch;
use crate::scenario::Scenario;

/// The argument that makes the lab's program a node's process.
pub const COMMAND: &str = "worker";

/// Running totals are sent this often, which bounds what a kill can take with it.
const SAMPLE_EVERY: TimeDelta = TimeDelta::millis(500);
/// How long the notifications of viewers that share a process may wait. No fault kills such a
/// process, and each write wakes the orchestrator.
const SHARED_NOTIFICATIONS_WAIT: TimeDelta = TimeDelta::millis(50);
/// In a long sweep, packets leave at least this often.
const SEND_GAP: TimeDelta = TimeDelta::millis(4);
/// The clock is read after this many viewers' turns, to see whether that gap has passed.
const TURNS_IN_A_ROW: usize = 8;
/// How many times the mean a socket must be able to take, for keyframes and for the kernel's own records.
const BURSTS: i64 = 8;
/// This many viewers fill huge pages, and are a tenth cheaper on them.
const LARGE_PACK: usize = 32;

type Fallible<T = ()> = Result<T, Box<dyn Error>>;

/// Does as the orchestrator says until the run is over.
pub fn run() -> Fallible {
    // A frozen process would never see its commands end.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let told_to_leave = Arc::default();
    signal_hook::flag::register(signal_hook::consts::SIGTERM, Arc::clone(&told_to_leave))?;

    let setup: WorkerSetup = read_one()?;
    let world = World::new(&Scenario { seed: setup.seed, ..setup.scenario.parse()? });
    // The first command starts a program. A server must be started before there is a second thread.
    let first: WorkerCommand = read_one()?;
    let packs = setup.directory.packs;
    let has_viewers = packs.is_viewer(HostId(first.host));
    let _remembering = has_viewers.then(signatures::remember);
    if has_viewers && packs.size >= LARGE_PACK {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
    }
    let context = WorkerContext::new(&world, setup, HostId(first.host))?;
    let incoming = world.scenario.stream.renditions[0].scaled(packs.size as f64);
    let mut worker = Worker {
        context: &context,
        slots: Vec::new(),
        places: FxHashMap::default(),
        notifications: Notifications::default(),
        tick: if has_viewers { COALESCING_INTERVAL } else { TimeDelta::ZERO },
        next_sweep: Instant::LONG_AGO,
        read_gap: context.port.borrow_mut().time_to_fill(incoming)? / BURSTS,
    };
    worker.obey(first)?;
    worker.run(&read_commands(), &told_to_leave)
}

fn read_one<T: DeserializeOwned>() -> Fallible<T> {
    Ok(message::read(io::stdin()).next().ok_or("the orchestrator has gone")?)
}

fn read_commands() -> Receiver<WorkerCommand> {
    let (post, commands) = mpsc::channel();
    let worker = thread::current();
    thread::spawn(move || {
        message::read(io::stdin())
            .try_for_each(|command| post.send(command).map(|()| worker.unpark()))
    });
    commands
}

struct Worker<'w> {
    context: &'w WorkerContext<'w>,
    /// `None` while a host has no program.
    slots: Vec<Option<HostSlot<'w>>>,
    /// Each host's slot.
    places: FxHashMap<HostId, usize>,
    notifications: Notifications,
    /// A program runs at most once in this long, as the shipped driver has it.
    tick: TimeDelta,
    next_sweep: Instant,
    /// The socket is read this often, or it might overflow.
    read_gap: TimeDelta,
}

struct HostSlot<'w> {
    program: Box<dyn Program<'w> + 'w>,
    /// `None` while it is frozen.
    due: Option<Instant>,
}

impl<'w> Worker<'w> {
    fn run(&mut self, commands: &Receiver<WorkerCommand>, told_to_leave: &AtomicBool) -> Fallible {
        let (clock, end) = (self.context.clock, self.context.world.scenario.end());
        let (mut next_sample, mut next_flush) = (clock.now(), clock.now());
        while clock.now() < end && !told_to_leave.load(Ordering::Relaxed) {
            match commands.try_recv() {
                Ok(command) if self.ends_server(command) => break,
                Ok(command) => self.obey(command)?,
                Err(TryRecvError::Disconnected) => return Ok(()),
                Err(TryRecvError::Empty) => {
                    let due = self.poll()?;
                    if next_sample <= clock.now() {
                        next_sample = clock.now() + SAMPLE_EVERY;
                        self.sample();
                    }
                    if self.slots.len() <= 1 || next_flush <= clock.now() {
                        next_flush = clock.now() + SHARED_NOTIFICATIONS_WAIT;
                        self.notifications.flush()?;
                    }
                    sleep(clock.until(due.min(next_sample).min(end)));
                }
            }
        }
        if told_to_leave.load(Ordering::Relaxed) {
            self.slots.iter_mut().flatten().for_each(|slot| slot.program.say_goodbye());
            self.exchange()?;
        }
        self.sample();
        self.slots.clear();
        self.notifications.add(&Notification::Done);
        Ok(self.notifications.flush()?)
    }

    /// A server's process ends with it, since the next one needs a network that remembers nothing.
    fn ends_server(&self, WorkerCommand { host, operation }: WorkerCommand) -> bool {
        matches!(operation, Operation::Crash)
            && !self.context.setup.directory.packs.is_viewer(HostId(host))
    }

    /// Does what is due, and says when there may be more.
    fn poll(&mut self) -> Fallible<Instant> {
        self.exchange()?;
        let clock = self.context.clock;
        if self.next_sweep <= clock.now() {
            self.next_sweep = (self.next_sweep + self.tick).max(clock.now());
            self.sweep()?;
        }
        Ok(match self.slots.as_slice() {
            [Some(HostSlot { due: Some(due), .. })] if self.tick == TimeDelta::ZERO => *due,
            _ => self.next_sweep.min(clock.now() + self.read_gap),
        })
    }

    /// Gives a turn to each program that has something to do.
    fn sweep(&mut self) -> Fallible {
        let clock = self.context.clock;
        let (mut now, mut exchanged) = (clock.now(), clock.now());
        for turn in 0..self.slots.len() {
            // A hundred viewers are more than the cache holds.
            if let Some(Some(HostSlot { program, .. })) = self.slots.get(turn + 2) {
                prefetch::for_reading(&**program, size_of_val(&**program));
            }
            if let Some(Some(next)) = self.slots.get_mut(turn + 1) {
                next.program.socket().prefetch();
            }
            if let Some(HostSlot { program, due: Some(due) }) = &mut self.slots[turn]
                && *due <= now
            {
                *due = program.poll(&mut self.notifications)?;
            }
            if (turn + 1) % TURNS_IN_A_ROW == 0 {
                now = clock.now();
                if now - exchanged >= SEND_GAP.min(self.read_gap) {
                    exchanged = now;
                    self.exchange()?;
                }
            }
        }
        Ok(self.exchange()?)
    }

    /// Sends what the programs have sent, and gives them what is on its way to them.
    fn exchange(&mut self) -> io::Result<()> {
        self.context.port.borrow_mut().exchange(|flight, packet| {
            let slot = self.places.get(&flight.to).and_then(|&place| self.slots[place].as_mut());
            if let Some(HostSlot { program, due }) = slot {
                *due = due.map(|due| due.min(flight.arrives));
                program.socket().expect(flight, packet);
            }
        })
    }

    fn sample(&mut self) {
        let programs = self.slots.iter_mut().flatten();
        programs.for_each(|slot| slot.program.sample(&mut self.notifications));
        self.notifications.add(&Notification::Usage(Usage::of_this_process()));
    }

    fn obey(&mut self, WorkerCommand { host, operation }: WorkerCommand) -> Fallible {
        let host = HostId(host);
        let place = *self.places.entry(host).or_insert_with(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        if let Operation::Start(start_state) = operation {
            let mut program = self.launch(host, start_state)?;
            program.sample(&mut self.notifications);
            self.slots[place] = Some(HostSlot { program, due: Some(Instant::LONG_AGO) });
        }
        let Some(HostSlot { program, due }) = &mut self.slots[place] else { return Ok(()) };
        match operation {
            Operation::Start(_) => {}
            Operation::SetCut(is_cut) => program.socket().link.set_cut(is_cut),
            Operation::Throttle(factor) => {
                program.socket().link.throttle(
                    self.context.world,
                    self.context.clock.now(),
                    factor,
                );
            }
            Operation::Pause => *due = program.pause()?,
            Operation::Resume => *due = program.resume().map(|()| Some(Instant::LONG_AGO))?,
            Operation::Leave | Operation::Crash => {
                if matches!(operation, Operation::Leave) {
                    program.say_goodbye();
                }
                program.sample(&mut self.notifications);
                self.slots[place] = None;
            }
        }
        Ok(())
    }

    fn launch(&self, host: HostId, start_state: StartState) -> Fallible<Box<dyn Program<'w> + 'w>> {
        let context = self.context;
        let socket = context.socket(host, start_state);
        Ok(match context.world.host(host).kind {
            HostKind::Origin | HostKind::Tracker | HostKind::Edge => {
                let server = ServerProgram::start(context, socket, start_state);
                Box::new(server.map_err(|error| format!("{error:#}"))?)
            }
            HostKind::Viewer { .. } if context.world.is_tab(host) => {
                Box::new(BrowserProgram::start(context, socket).map_err(|it| format!("{it:#}"))?)
            }
            HostKind::Viewer { group } => {
                Box::new(ViewerProgram::start(context, socket, group, start_state)?)
            }
        })
    }
}

/// Sleeps in whole milliseconds, as the shipped driver does, unless an order wakes it.
fn sleep(duration: Duration) {
    thread::park_timeout(Duration::from_millis(duration.as_micros().div_ceil(1000) as u64));
}
