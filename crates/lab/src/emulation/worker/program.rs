//! What the programs on a worker have in common.

use std::cell::RefCell;
use std::io::{self, Write};

use swarmcast_proto::Instant;

use super::Fallible;
use super::port::Port;
use super::socket::EmulatedSocket;
use crate::configs::Configs;
use crate::emulation::envelope::Route;
use crate::emulation::lab_clock::LabClock;
use crate::emulation::message::{self, Notification, StartState, WorkerSetup};
use crate::network::{HostId, World};

/// What runs on one host, and whatever watches it.
pub trait Program<'w> {
    /// Does what is due, and says when on the lab's clock there will be more.
    fn poll(&mut self, notifications: &mut Notifications) -> Fallible<Instant>;

    fn socket(&mut self) -> &mut EmulatedSocket<'w>;

    /// Sends its running totals.
    fn sample(&mut self, notifications: &mut Notifications);

    /// Freezes it, and says when it needs polling meanwhile, if it does.
    fn pause(&mut self) -> Fallible<Option<Instant>> {
        Ok(None)
    }

    fn resume(&mut self) -> Fallible {
        Ok(())
    }

    fn say_goodbye(&mut self) {}
}

/// What is the same for every program of a run.
pub struct WorkerContext<'w> {
    pub world: &'w World,
    pub configs: Configs<'w>,
    pub clock: LabClock,
    pub setup: WorkerSetup,
    pub port: RefCell<Port>,
}

impl<'w> WorkerContext<'w> {
    /// For the process that has `host`.
    pub fn new(world: &'w World, setup: WorkerSetup, host: HostId) -> io::Result<Self> {
        let clock = LabClock::starting_at(Instant::from_micros(setup.zero_us));
        let route = Route { directory: setup.directory, cluster: setup.cluster.clone() };
        let port = Port::open(route, host)?.into();
        Ok(Self { world, configs: Configs::new(world), clock, setup, port })
    }

    pub fn socket(&self, host: HostId, start_state: StartState) -> EmulatedSocket<'_> {
        EmulatedSocket::open(self.world, self.clock, &self.port, host, start_state)
    }
}

/// Notifications on their way to the orchestrator. Until they are flushed, a kill would lose them.
#[derive(Default)]
pub struct Notifications(Vec<u8>);

impl Notifications {
    pub fn add(&mut self, notification: &Notification) {
        message::encode(notification, &mut self.0);
    }

    pub fn flush(&mut self) -> io::Result<()> {
        io::stdout().write_all(self.0.drain(..).as_slice())?;
        io::stdout().flush()
    }
}
