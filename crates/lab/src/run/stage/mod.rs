//! A node's process: it takes orders on standard input, and writes notes to standard output.
//!
//! It stops by itself when the run ends or the conductor goes, however that happens.

mod origin;
mod program;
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

use origin::OriginProgram;
use program::{Notes, Program, Setting};
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::{Instant, TimeDelta, Tracker};
use viewer::ViewerProgram;

use super::load::Usage;
use super::message::{self, Brief, Deed, Entrance, Note, Order};
use crate::prefetch;
use crate::scenario::Scenario;
use crate::world::{HostId, HostKind, World};

/// The argument that makes the lab's program a node's process.
pub const COMMAND: &str = "stage";

/// Running totals are handed in this often, which bounds what a kill can take with it.
const SAMPLE_EVERY: TimeDelta = TimeDelta::millis(500);
/// How long the notes of viewers that share a process may wait. No fault kills such a process, and
/// each write wakes the conductor.
const SHARED_NOTES_WAIT: TimeDelta = TimeDelta::millis(50);

type Fallible<T = ()> = Result<T, Box<dyn Error>>;

/// Does as the conductor says until the run is over.
pub fn perform() -> Fallible {
    // A frozen process would never see its orders end.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let told_to_leave = Arc::default();
    signal_hook::flag::register(signal_hook::consts::SIGTERM, Arc::clone(&told_to_leave))?;

    let mut line = String::new();
    io::stdin().lock().read_line(&mut line)?;
    let brief: Brief = serde_json::from_str(&line)?;
    let world = World::new(&Scenario { seed: brief.seed, ..brief.scenario.parse()? });
    let setting = Setting::new(&world, brief);
    let mut stage = Stage { setting: &setting, seats: BTreeMap::new(), notes: Notes::default() };
    stage.run(&read_orders(), &told_to_leave)
}

fn read_orders() -> Receiver<Order> {
    let (post, orders) = mpsc::channel();
    let stage = thread::current();
    thread::spawn(move || {
        message::read(io::stdin()).try_for_each(|order| post.send(order).map(|()| stage.unpark()))
    });
    orders
}

struct Stage<'w> {
    setting: &'w Setting<'w>,
    seats: BTreeMap<HostId, Seat<'w>>,
    notes: Notes,
}

struct Seat<'w> {
    program: Box<dyn Program<'w> + 'w>,
    /// Never, while it is paused.
    due: Instant,
}

impl<'w> Stage<'w> {
    fn run(&mut self, orders: &Receiver<Order>, told_to_leave: &AtomicBool) -> Fallible {
        let (clock, end) = (self.setting.clock, self.setting.world.scenario.end());
        let (mut next_sample, mut next_flush) = (clock.now(), clock.now());
        while clock.now() < end && !told_to_leave.load(Ordering::Relaxed) {
            match orders.try_recv() {
                Ok(order) => self.obey(order)?,
                Err(TryRecvError::Disconnected) => return Ok(()),
                Err(TryRecvError::Empty) => {
                    let due = self.poll()?;
                    if next_sample <= clock.now() {
                        next_sample = clock.now() + SAMPLE_EVERY;
                        self.sample();
                    }
                    if self.seats.len() <= 1 || next_flush <= clock.now() {
                        next_flush = clock.now() + SHARED_NOTES_WAIT;
                        self.notes.flush()?;
                    }
                    sleep(clock.until(due.min(next_sample).min(end)));
                }
            }
        }
        if told_to_leave.load(Ordering::Relaxed) {
            self.seats.values_mut().for_each(|seat| seat.program.say_goodbye());
        }
        self.sample();
        self.notes.add(&Note::Done);
        Ok(self.notes.flush()?)
    }

    /// Runs the programs that are due, and says when the next one is.
    fn poll(&mut self) -> Fallible<Instant> {
        let now = self.setting.clock.now();
        let is_due = |seat: &&mut Seat| seat.due <= now || seat.program.may_be_woken();
        let mut due = Vec::with_capacity(self.seats.len());
        due.extend(self.seats.values_mut().filter(is_due));
        for turn in 0..due.len() {
            // A hundred viewers are more than the cache holds.
            if let Some(Seat { program, .. }) = due.get(turn + 2) {
                prefetch::for_reading(&**program, size_of_val(&**program));
            }
            if let Some(next) = due.get_mut(turn + 1) {
                next.program.socket().prefetch();
            }
            due[turn].due = due[turn].program.poll(&mut self.notes)?;
        }
        Ok(self.seats.values().map(|seat| seat.due).fold(Instant::NEVER, Instant::min))
    }

    fn sample(&mut self) {
        self.seats.values_mut().for_each(|seat| seat.program.sample(&mut self.notes));
        self.notes.add(&Note::Usage(Usage::of_this_process()));
    }

    fn obey(&mut self, Order { host, deed }: Order) -> Fallible {
        let host = HostId(host);
        if let Deed::Start(entrance) = deed {
            let mut program = self.launch(host, entrance)?;
            program.sample(&mut self.notes);
            self.seats.insert(host, Seat { program, due: Instant::LONG_AGO });
        }
        let Some(Seat { program, due }) = self.seats.get_mut(&host) else { return Ok(()) };
        match deed {
            Deed::Start(_) => {}
            Deed::SetCut(is_cut) => program.socket().line.set_cut(is_cut),
            Deed::Throttle(factor) => {
                program.socket().line.throttle(
                    self.setting.world,
                    self.setting.clock.now(),
                    factor,
                );
            }
            Deed::Pause => *due = Instant::NEVER,
            Deed::Resume => *due = Instant::LONG_AGO,
            Deed::Leave | Deed::Crash => {
                if matches!(deed, Deed::Leave) {
                    program.say_goodbye();
                }
                program.sample(&mut self.notes);
                self.seats.remove(&host);
            }
        }
        Ok(())
    }

    fn launch(&self, host: HostId, entrance: Entrance) -> Fallible<Box<dyn Program<'w> + 'w>> {
        let setting = self.setting;
        let socket = setting.socket(host, entrance)?;
        Ok(match setting.world.host(host).kind {
            HostKind::Origin => Box::new(OriginProgram::start(setting, socket, entrance)?),
            HostKind::Tracker => {
                let tracker = Tracker::new(setting.configs.tracker(fresh_seed()?), clock::now());
                Box::new(setting.driver(tracker, socket)?)
            }
            HostKind::Viewer { group } => {
                Box::new(ViewerProgram::start(setting, socket, group, entrance)?)
            }
        })
    }
}

/// Sleeps in whole milliseconds, as the shipped driver does, unless an order or the disk wakes it.
fn sleep(duration: Duration) {
    thread::park_timeout(Duration::from_millis(duration.as_micros().div_ceil(1000) as u64));
}
