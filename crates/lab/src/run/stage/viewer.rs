//! A viewer, and a player that notes all that it is given.

use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::{Event, Instant};

use super::Fallible;
use super::program::{Driven, Notes, Program, Setting, next_due};
use super::socket::EmulatedSocket;
use crate::behaviour::Actor;
use crate::observation::{Stamped, ViewerObservation};
use crate::run::message::{Entrance, Note};
use crate::scenario::Behaviour;
use crate::world::HostId;

pub struct ViewerProgram<'w> {
    setting: &'w Setting<'w>,
    driver: Driven<'w, Actor>,
    behaviour: Behaviour,
    host: u32,
    predecessors: u32,
}

impl<'w> ViewerProgram<'w> {
    pub fn start(
        setting: &'w Setting<'w>,
        socket: EmulatedSocket<'w>,
        group: usize,
        Entrance { predecessors, .. }: Entrance,
    ) -> Fallible<Self> {
        let (behaviour, host) = (setting.world.scenario.groups[group].behaviour, socket.host().0);
        let driver = setting.driver(ask_to_watch(setting, &socket, behaviour)?, socket)?;
        Ok(Self { setting, driver, behaviour, host, predecessors })
    }

    fn note(&self, seen: ViewerObservation) -> Note {
        let seen = Stamped::new(self.setting.clock.now(), seen);
        Note::Viewer { host: self.host, predecessors: self.predecessors, seen }
    }
}

fn ask_to_watch(
    setting: &Setting,
    socket: &EmulatedSocket,
    behaviour: Behaviour,
) -> Fallible<Actor> {
    let config = setting.configs.viewer(socket.host(), socket.line.local(), fresh_seed()?);
    Ok(Actor::new(behaviour, config, clock::now()))
}

/// What a player that is handed `event` at `now` puts out. As any driver must, it skips a
/// generation that it is too late to write, which a pause at the wrong moment can cause.
fn put_out(event: &Event, now: Instant) -> Option<ViewerObservation> {
    match event {
        Event::Play { generation, deadline, .. } if now > *deadline => {
            Some(ViewerObservation::Skipped {
                from: generation.id(),
                until: generation.id().next(),
            })
        }
        _ => ViewerObservation::of(event),
    }
}

impl<'w> Program<'w> for ViewerProgram<'w> {
    fn poll(&mut self, notes: &mut Notes) -> Fallible<Instant> {
        let (host, predecessors, lab_clock) = (self.host, self.predecessors, self.setting.clock);
        self.driver.poll(|actor, _| {
            while let Some(event) = actor.poll_event() {
                let now = clock::now();
                if let Some(seen) = put_out(&event, now) {
                    let seen = Stamped::new(lab_clock.translate(now), seen);
                    notes.add(&Note::Viewer { host, predecessors, seen });
                }
            }
        })?;
        // What it sends at the next poll leaves from this socket, which keeps each identity to one.
        let socket = self.driver.role().socket();
        self.driver.socket_mut().line.use_socket(socket);
        if self.driver.role().wants_new_identity() {
            self.say_goodbye();
            self.driver.socket_mut().line.reopen(self.setting.world);
            let actor = ask_to_watch(self.setting, self.driver.socket_mut(), self.behaviour)?;
            self.driver.restart(actor, self.setting.configs.node(HostId(host), fresh_seed()?));
        }
        Ok(next_due(&mut self.driver))
    }

    fn socket(&mut self) -> &mut EmulatedSocket<'w> {
        self.driver.socket_mut()
    }

    fn sample(&mut self, notes: &mut Notes) {
        let now = self.setting.clock.now();
        let bytes_per_sec = self.socket().line.uplink(now).as_bytes_per_sec();
        notes.add(&self.note(ViewerObservation::Uplink { bytes_per_sec }));
        notes.add(
            &self.note(ViewerObservation::ReceiveCounters(self.driver.role().stats().counters)),
        );
        notes.add(&Note::Reading(self.socket().take_reading()));
    }

    fn say_goodbye(&mut self) {
        self.driver.shut_down();
    }
}
