//! A node's process: it takes commands on standard input, and writes notifications to standard
//! output.
//!
//! It stops by itself when the run ends or the orchestrator goes, however that happens.

mod fetcher;
mod ip;
mod program;
mod server;
mod socket;
mod viewer;

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, BufRead};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::Duration;

use program::{Notifications, Program, WorkerContext};
use serde::de::DeserializeOwned;
use server::ServerProgram;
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

type Fallible<T = ()> = Result<T, Box<dyn Error>>;

/// Does as the orchestrator says until the run is over.
pub fn run() -> Fallible {
    // A frozen process would never see its commands end.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let told_to_leave = Arc::default();
    signal_hook::flag::register(signal_hook::consts::SIGTERM, Arc::clone(&told_to_leave))?;

    let setup: WorkerSetup = read_one()?;
    let world = World::new(&Scenario { seed: setup.seed, ..setup.scenario.parse()? });
    let context = WorkerContext::new(&world, setup);
    let mut worker = Worker {
        context: &context,
        slots: BTreeMap::new(),
        notifications: Notifications::default(),
    };
    // The first command starts a program. A server must be started before there is a second thread.
    worker.obey(read_one()?)?;
    worker.run(&read_commands(), &told_to_leave)
}

fn read_one<T: DeserializeOwned>() -> Fallible<T> {
    let mut line = String::new();
    io::stdin().lock().read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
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
    slots: BTreeMap<HostId, HostSlot<'w>>,
    notifications: Notifications,
}

struct HostSlot<'w> {
    program: Box<dyn Program<'w> + 'w>,
    /// Never, while it is paused.
    due: Instant,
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
            self.slots.values_mut().for_each(|slot| slot.program.say_goodbye());
        }
        self.sample();
        self.slots.clear();
        self.notifications.add(&Notification::Done);
        Ok(self.notifications.flush()?)
    }

    /// A server's process ends with it, since the next one needs a network that remembers nothing.
    fn ends_server(&self, WorkerCommand { host, operation }: WorkerCommand) -> bool {
        matches!(operation, Operation::Crash) && self.context.world.group_of(HostId(host)).is_none()
    }

    /// Runs the programs that are due, and says when the next one is.
    fn poll(&mut self) -> Fallible<Instant> {
        let now = self.context.clock.now();
        let is_due = |slot: &&mut HostSlot| slot.due <= now;
        let mut due = Vec::with_capacity(self.slots.len());
        due.extend(self.slots.values_mut().filter(is_due));
        for turn in 0..due.len() {
            // A hundred viewers are more than the cache holds.
            if let Some(HostSlot { program, .. }) = due.get(turn + 2) {
                prefetch::for_reading(&**program, size_of_val(&**program));
            }
            if let Some(next) = due.get_mut(turn + 1) {
                next.program.socket().prefetch();
            }
            due[turn].due = due[turn].program.poll(&mut self.notifications)?;
        }
        Ok(self.slots.values().map(|slot| slot.due).fold(Instant::NEVER, Instant::min))
    }

    fn sample(&mut self) {
        self.slots.values_mut().for_each(|slot| slot.program.sample(&mut self.notifications));
        self.notifications.add(&Notification::Usage(Usage::of_this_process()));
    }

    fn obey(&mut self, WorkerCommand { host, operation }: WorkerCommand) -> Fallible {
        let host = HostId(host);
        if let Operation::Start(start_state) = operation {
            let mut program = self.launch(host, start_state)?;
            program.sample(&mut self.notifications);
            self.slots.insert(host, HostSlot { program, due: Instant::LONG_AGO });
        }
        let Some(HostSlot { program, due }) = self.slots.get_mut(&host) else { return Ok(()) };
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
            Operation::Resume => *due = program.resume().map(|()| Instant::LONG_AGO)?,
            Operation::Leave | Operation::Crash => {
                if matches!(operation, Operation::Leave) {
                    program.say_goodbye();
                }
                program.sample(&mut self.notifications);
                self.slots.remove(&host);
            }
        }
        Ok(())
    }

    fn launch(&self, host: HostId, start_state: StartState) -> Fallible<Box<dyn Program<'w> + 'w>> {
        let context = self.context;
        let socket = context.socket(host, start_state)?;
        Ok(match context.world.host(host).kind {
            HostKind::Origin | HostKind::Tracker | HostKind::Edge => {
                let server = ServerProgram::start(context, socket, start_state);
                Box::new(server.map_err(|error| format!("{error:#}"))?)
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
