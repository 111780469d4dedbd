//! One browser's WebSockets, which the core's [`TrackerSocket`] opens and closes as it does a real page's.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use rand::Rng;
use swarmcast_proto::Instant;
use swarmcast_proto::webrtc::{SocketAction, TabSecret, TrackerSocket, is_signal};

use super::https::{Handshakes, Route};
use super::refusals::Refusals;
use super::services::{News, Services};
use super::websocket::{SocketEvent, WebSocket};
use crate::storm::record::Count;

#[derive(Default)]
struct Slot {
    policy: TrackerSocket,
    refusals: Refusals,
    socket: Option<WebSocket>,
    /// That of the latest socket.
    serial: u32,
    /// The socket itself is being tried, and has yet to open.
    is_connecting: bool,
    /// The page opened it before the core had come, and the core has yet to ask for it.
    is_head_start: bool,
    /// The secret was in its address, which asks for a quick start.
    asks_to_start: bool,
}

impl Slot {
    fn close(&mut self, now: Instant) {
        self.socket = None;
        if std::mem::take(&mut self.is_connecting) {
            self.refusals.note_failure(now);
        }
    }
}

pub struct Sockets {
    browser: u32,
    ip: Ipv4Addr,
    secret: TabSecret,
    /// See [`TrackerSocket::may_be_absent`].
    pub has_stun_answer: bool,
    pub handshakes: Arc<Handshakes>,
    /// By server.
    slots: Box<[Slot]>,
}

impl Sockets {
    pub fn new(browser: u32, ip: Ipv4Addr, services: &mut Services) -> Self {
        let slots = services.servers.iter().map(|_| Slot::default()).collect();
        Self {
            browser,
            ip,
            secret: services.rng.random(),
            has_stun_answer: false,
            handshakes: Arc::default(),
            slots,
        }
    }

    pub fn are_all_closed(&self) -> bool {
        self.slots.iter().all(|slot| slot.socket.is_none())
    }

    pub fn is_opening(&self, server: usize) -> bool {
        self.slots[server].policy.is_opening()
    }

    pub fn may_be_absent(&self, server: usize) -> bool {
        self.slots[server].policy.may_be_absent
    }

    pub fn head_start(&mut self, now: Instant, server: usize, services: &mut Services) {
        self.open(now, server, services);
        self.slots[server].is_head_start = true;
    }

    fn open(&mut self, now: Instant, server: usize, services: &mut Services) {
        let is_first = self.slots.iter().all(|slot| slot.serial == 0);
        let slot = &mut self.slots[server];
        slot.close(now);
        slot.asks_to_start = is_first && !services.stage.plan.load.paid;
        let query = match slot.asks_to_start {
            true => format!("?start={}", self.secret.map(|it| it.to_string()).join(",")),
            false => String::new(),
        };
        slot.serial += 1;
        let (news, browser, serial) = (services.news.clone(), self.browser, slot.serial);
        let tell = move |event| _ = news.send((browser, News::Socket { server, serial, event }));
        let is_in_doubt = slot.refusals.is_in_doubt(now);
        let page = services.stage.plan.load.page.then(|| services.route(self.ip, 0));
        let route =
            Route { handshakes: self.handshakes.clone(), ..services.route(self.ip, server) };
        slot.socket = Some(WebSocket::open(route, page, query, is_in_doubt, tell));
        slot.is_connecting = !is_in_doubt;
        services.record.count(Count::SocketsTried, 1);
    }

    pub fn send(
        &mut self,
        now: Instant,
        to: SocketAddr,
        datagram: Vec<u8>,
        services: &mut Services,
    ) {
        let Some(server) = services.index_of(to).map(usize::from) else { return };
        let slot = &mut self.slots[server];
        slot.policy.may_be_absent = !self.has_stun_answer;
        match slot.policy.on_send(now, &datagram) {
            SocketAction::Send => {
                services.record.count(Count::MessagesSent, 1);
                services.record.count(Count::SignalsSent, is_signal(&datagram).into());
                slot.socket.as_ref().expect("the policy knows that it is open").send(datagram);
            }
            SocketAction::Open if std::mem::take(&mut slot.is_head_start) => {}
            SocketAction::Open => self.open(now, server, services),
            SocketAction::Wait => {}
        }
    }

    /// Takes in an `event` of the socket with this `serial`. Returns whether that is the current one.
    pub fn on_event(
        &mut self,
        now: Instant,
        (server, serial): (usize, u32),
        event: &SocketEvent,
        services: &mut Services,
    ) -> bool {
        let slot = &mut self.slots[server];
        let Some(socket) = slot.socket.as_ref().filter(|_| slot.serial == serial) else {
            return false;
        };
        match event {
            SocketEvent::Connecting => slot.is_connecting = true,
            SocketEvent::Open => {
                if !slot.asks_to_start {
                    socket.send(self.secret.to_vec());
                }
                slot.is_connecting = false;
                slot.refusals.note_success();
                slot.policy.on_open(now);
                services.record.count(Count::SocketsOpened, 1);
            }
            SocketEvent::Datagram(datagram) => {
                slot.policy.on_message(now, datagram);
                services.record.count(Count::MessagesReceived, 1);
            }
            SocketEvent::Closed => {
                slot.close(now);
                slot.policy.on_closed(now);
            }
        }
        true
    }

    pub fn tick(&mut self, now: Instant) {
        for slot in &mut self.slots {
            if slot.policy.poll_close(now) {
                slot.close(now);
            }
        }
    }
}
