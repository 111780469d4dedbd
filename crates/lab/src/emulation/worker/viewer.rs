//! A viewer, and a player that records all that it is given.

use swarmcast_node::{Driver, Wakeups, WebRtc, clock, fresh_seed};
use swarmcast_proto::edge::Fetch;
use swarmcast_proto::{Event, Instant, ViewerConfig};

use super::Fallible;
use super::fetcher::Fetcher;
use super::program::{Notifications, Program, WorkerContext};
use super::socket::EmulatedSocket;
use crate::attackers::Actor;
use crate::emulation::message::{Notification, StartState};
use crate::network::HostId;
use crate::observation::{Contact, Stamped, ViewerObservation};
use crate::scenario::Behaviour;

pub struct ViewerProgram<'w> {
    context: &'w WorkerContext<'w>,
    driver: Driver<Actor, WebRtc<EmulatedSocket<'w>>>,
    /// Most viewers never need one.
    fetcher: Option<Box<Fetcher>>,
    behaviour: Behaviour,
    host: u32,
    predecessors: u32,
    unheard: Vec<Contact>,
}

impl<'w> ViewerProgram<'w> {
    pub fn start(
        context: &'w WorkerContext<'w>,
        socket: EmulatedSocket<'w>,
        group: usize,
        StartState { predecessors, .. }: StartState,
    ) -> Fallible<Self> {
        let (behaviour, host) = (context.world.scenario.groups[group].behaviour, socket.host().0);
        let node = context.configs.node(socket.host(), fresh_seed()?);
        let wakeups = Wakeups::Coalesced(socket.arrivals.clone());
        let actor = ask_to_watch(context, &socket, behaviour)?;
        let socket = WebRtc::new(socket, node.max_connections, None)?;
        let mut driver = Driver::new(actor, node, socket);
        driver.set_wakeups(wakeups);
        let unheard = vec![Contact::Server, Contact::Viewer, Contact::Video];
        Ok(Self { context, driver, fetcher: None, behaviour, host, predecessors, unheard })
    }

    fn fetch(&mut self, fetch: &Fetch) {
        let (world, socket) = (self.context.world, self.driver.socket_mut().beneath());
        let server = world.server_for(fetch);
        socket.reading.traffic.edge_requests += u64::from(Some(server) == world.edge());
        let (address, now) = (world.public_address(socket.host()), socket.clock.now());
        let fetcher = self.fetcher.get_or_insert_with(|| Fetcher::new(address, now).into());
        fetcher.fetch(fetch, world.server_address(server), socket);
    }

    /// Hands over the fetches that have ended, and says when there is more to do.
    fn poll_fetcher(&mut self) -> Instant {
        let Some(fetcher) = &mut self.fetcher else {
            self.driver.socket_mut().beneath().segments.clear();
            return Instant::NEVER;
        };
        let mut ended = Vec::new();
        let due = fetcher
            .poll(self.driver.socket_mut().beneath(), |id, response| ended.push((id, response)));
        let due = if ended.is_empty() { due } else { Instant::LONG_AGO };
        ended
            .into_iter()
            .for_each(|(id, response)| self.driver.role_mut().on_fetched(id, response));
        due
    }

    fn note_first_contacts(&mut self, notifications: &mut Notifications) {
        let mut unheard = std::mem::take(&mut self.unheard);
        unheard.retain(|&contact| {
            let is_heard = match contact {
                Contact::Server => self.driver.socket_mut().beneath().has_heard_server,
                Contact::Viewer => self.driver.socket_mut().beneath().has_heard_viewer,
                Contact::Video => self.driver.role().stats().counters.received > 0,
            };
            if is_heard {
                notifications.add(&self.notification(ViewerObservation::Heard(contact)));
            }
            !is_heard
        });
        self.unheard = unheard;
    }

    fn notification(&self, seen: ViewerObservation) -> Notification {
        let seen = Stamped::new(self.context.clock.now(), seen);
        Notification::Viewer { host: self.host, predecessors: self.predecessors, seen }
    }
}

fn ask_to_watch(
    context: &WorkerContext,
    socket: &EmulatedSocket,
    behaviour: Behaviour,
) -> Fallible<Actor> {
    let config = context.configs.viewer(socket.host(), socket.link.local(), fresh_seed()?);
    let http = context.configs.http_sources(socket.host());
    Ok(Actor::new(behaviour, ViewerConfig { http, ..config }, clock::now()))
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
    fn poll(&mut self, notifications: &mut Notifications) -> Fallible<Instant> {
        let (host, predecessors, lab_clock) = (self.host, self.predecessors, self.context.clock);
        let mut fetches = Vec::new();
        self.driver.poll(|actor, _| {
            while let Some(event) = actor.poll_event() {
                let now = clock::now();
                if let Some(seen) = put_out(&event, now) {
                    let seen = Stamped::new(lab_clock.translate(now), seen);
                    notifications.add(&Notification::Viewer { host, predecessors, seen });
                } else if let Event::Fetch(fetch) = event {
                    fetches.push(fetch);
                }
            }
        })?;
        self.note_first_contacts(notifications);
        fetches.iter().for_each(|fetch| self.fetch(fetch));
        let fetcher_due = self.poll_fetcher();
        // What it sends at the next poll leaves from this socket, which keeps each identity to one.
        let socket = self.driver.role().socket();
        self.driver.socket_mut().beneath().link.use_socket(socket);
        if self.driver.role().wants_new_identity() {
            self.say_goodbye();
            self.driver.socket_mut().beneath().link.reopen(self.context.world);
            let actor =
                ask_to_watch(self.context, self.driver.socket_mut().beneath(), self.behaviour)?;
            self.driver.restart(actor, self.context.configs.node(HostId(host), fresh_seed()?));
            self.fetcher = None;
        }
        let timer = lab_clock.translate(self.driver.next_timer());
        if self.driver.socket_mut().has_channels() {
            // Their timers are not the driver's.
            return Ok(Instant::LONG_AGO);
        }
        Ok(timer.min(fetcher_due).min(self.driver.socket_mut().beneath().next_due()))
    }

    fn socket(&mut self) -> &mut EmulatedSocket<'w> {
        self.driver.socket_mut().beneath()
    }

    fn sample(&mut self, notifications: &mut Notifications) {
        let now = self.context.clock.now();
        let bytes_per_sec = self.socket().link.uplink(now).as_bytes_per_sec();
        notifications.add(&self.notification(ViewerObservation::Uplink { bytes_per_sec }));
        notifications.add(
            &self.notification(ViewerObservation::ReceiveCounters(
                self.driver.role().stats().counters,
            )),
        );
        notifications.add(&Notification::Reading(self.socket().take_reading()));
    }

    fn say_goodbye(&mut self) {
        self.driver.shut_down();
    }
}
