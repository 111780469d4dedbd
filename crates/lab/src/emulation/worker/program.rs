//! What the programs on a worker have in common.

use std::io::{self, Write};

use swarmcast_node::{Driver, fresh_seed};
use swarmcast_proto::{Instant, Role, SeparateTracker};

use super::Fallible;
use super::socket::EmulatedSocket;
use crate::configs::Configs;
use crate::emulation::envelope::Route;
use crate::emulation::lab_clock::LabClock;
use crate::emulation::message::{self, Notification, StartState, WorkerSetup};
use crate::network::{HostId, World};

/// A shipped role in the shipped driver, and whatever watches it.
pub trait Program<'w> {
    /// Does what is due, and says when on the lab's clock there will be more.
    fn poll(&mut self, notifications: &mut Notifications) -> Fallible<Instant>;

    fn socket(&mut self) -> &mut EmulatedSocket<'w>;

    /// Whether another thread may have work for it before the time that it named.
    fn may_be_woken(&self) -> bool {
        false
    }

    /// Sends its running totals.
    fn sample(&mut self, notifications: &mut Notifications) {
        notifications.add(&Notification::Reading(self.socket().take_reading()));
    }

    fn say_goodbye(&mut self) {}
}

pub type Driven<'w, R> = Driver<R, EmulatedSocket<'w>>;

/// When, on the lab's clock, a driver next needs polling.
pub fn next_due<R: Role>(driver: &mut Driven<'_, R>) -> Instant {
    let timer = driver.next_timer();
    let socket = driver.socket_mut();
    socket.next_due().min(socket.clock.translate(timer))
}

/// A tracker has nothing to report but its traffic.
impl<'w> Program<'w> for Driven<'w, SeparateTracker> {
    fn poll(&mut self, _: &mut Notifications) -> Fallible<Instant> {
        Driver::poll(self, |_, _| {})?;
        Ok(next_due(self))
    }

    fn socket(&mut self) -> &mut EmulatedSocket<'w> {
        self.socket_mut()
    }
}

/// What is the same for every program of a run.
pub struct WorkerContext<'w> {
    pub world: &'w World,
    pub configs: Configs<'w>,
    pub clock: LabClock,
    pub setup: WorkerSetup,
}

impl<'w> WorkerContext<'w> {
    pub fn new(world: &'w World, setup: WorkerSetup) -> Self {
        let clock = LabClock::starting_at(Instant::from_micros(setup.zero_us));
        Self { world, configs: Configs::new(world), clock, setup }
    }

    pub fn socket(&self, host: HostId, start_state: StartState) -> io::Result<EmulatedSocket<'w>> {
        let WorkerSetup { port, cluster, .. } = &self.setup;
        let route = Route { port: *port, cluster: cluster.clone() };
        EmulatedSocket::open(self.world, self.clock, route, host, start_state)
    }

    pub fn driver<R: Role>(
        &self,
        role: R,
        socket: EmulatedSocket<'w>,
    ) -> io::Result<Driven<'w, R>> {
        Ok(Driver::new(role, self.configs.node(socket.host(), fresh_seed()?), socket))
    }
}

/// Notifications on their way to the orchestrator. Until they are flushed, a kill would lose them.
#[derive(Default)]
pub struct Notifications(Vec<u8>);

impl Notifications {
    pub fn add(&mut self, notification: &Notification) {
        message::write(&mut self.0, notification).expect("every note can be written as JSON");
    }

    pub fn flush(&mut self) -> io::Result<()> {
        io::stdout().write_all(self.0.drain(..).as_slice())
    }
}
