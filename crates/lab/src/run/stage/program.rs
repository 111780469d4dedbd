//! What the programs on a stage have in common.

use std::io::{self, Write};

use swarmcast_node::{Driver, fresh_seed};
use swarmcast_proto::{Fidelity, Instant, Role, Tracker};

use super::Fallible;
use super::socket::EmulatedSocket;
use crate::configs::Configs;
use crate::run::lab_clock::LabClock;
use crate::run::message::{self, Brief, Entrance, Note};
use crate::run::parcel::Route;
use crate::world::{HostId, World};

/// A shipped role in the shipped driver, and whatever watches it.
pub trait Program<'w> {
    /// Does what is due, and says when on the lab's clock there will be more.
    fn poll(&mut self, notes: &mut Notes) -> Fallible<Instant>;

    fn socket(&mut self) -> &mut EmulatedSocket<'w>;

    /// Whether another thread may have work for it before the time that it named.
    fn may_be_woken(&self) -> bool {
        false
    }

    /// Hands in its running totals.
    fn sample(&mut self, notes: &mut Notes) {
        notes.add(&Note::Reading(self.socket().take_reading()));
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
impl<'w> Program<'w> for Driven<'w, Tracker> {
    fn poll(&mut self, _: &mut Notes) -> Fallible<Instant> {
        Driver::poll(self, |_, _| {})?;
        Ok(next_due(self))
    }

    fn socket(&mut self) -> &mut EmulatedSocket<'w> {
        self.socket_mut()
    }
}

/// What is the same for every program of a run.
pub struct Setting<'w> {
    pub world: &'w World,
    pub configs: Configs<'w>,
    pub clock: LabClock,
    pub brief: Brief,
}

impl<'w> Setting<'w> {
    pub fn new(world: &'w World, brief: Brief) -> Self {
        let clock = LabClock::starting_at(Instant::from_micros(brief.zero_us));
        Self { world, configs: Configs::new(world, Fidelity::REAL), clock, brief }
    }

    pub fn socket(&self, host: HostId, entrance: Entrance) -> io::Result<EmulatedSocket<'w>> {
        let Brief { port, neighbourhood, .. } = &self.brief;
        let route = Route { port: *port, neighbourhood: neighbourhood.clone() };
        EmulatedSocket::open(self.world, self.clock, route, host, entrance)
    }

    pub fn driver<R: Role>(
        &self,
        role: R,
        socket: EmulatedSocket<'w>,
    ) -> io::Result<Driven<'w, R>> {
        Ok(Driver::new(role, self.configs.node(socket.host(), fresh_seed()?), socket))
    }
}

/// Notes on their way to the conductor. Until they are flushed, a kill would lose them.
#[derive(Default)]
pub struct Notes(Vec<u8>);

impl Notes {
    pub fn add(&mut self, note: &Note) {
        message::write(&mut self.0, note).expect("every note can be written as JSON");
    }

    pub fn flush(&mut self) -> io::Result<()> {
        io::stdout().write_all(self.0.drain(..).as_slice())
    }
}
