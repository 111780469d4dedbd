//! A tab's new connections, until each has its public address and is described.

use std::net::SocketAddr;

use swarmcast_proto::webrtc::Mapping;
use swarmcast_proto::{Instant, TimeDelta};

use crate::address_search::{AddressSearch, DESCRIBING_TIME, GATHERING_TIME};

/// An unanswered STUN request is repeated after this long, and then after twice as long each time.
const FIRST_REPEAT: TimeDelta = TimeDelta::millis(250);
/// While a finder is open, it is looked at this often.
const TICK: TimeDelta = TimeDelta::millis(100);

/// What a connection is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Name {
    Card(u32),
    Call(SocketAddr),
}

pub enum GatheringStep {
    AskAddress,
    Describe(Name, Mapping),
}

/// A STUN request that has had no answer.
#[derive(Clone, Copy)]
struct Question {
    due: Instant,
    pause: TimeDelta,
}

impl Question {
    fn new(due: Instant) -> Self {
        Self { due, pause: FIRST_REPEAT }
    }

    fn poll(&mut self, now: Instant) -> bool {
        let is_due = now >= self.due;
        if is_due {
            *self = Self { due: now + self.pause, pause: self.pause * 2 };
        }
        is_due
    }
}

struct Connection {
    name: Name,
    /// `None` while it waits for the finder.
    made: Option<Instant>,
    question: Option<Question>,
}

pub struct Gathering {
    pub search: AddressSearch,
    /// Without a public address, a call is worth making only on a LAN.
    is_on_lan: bool,
    finder: Option<Question>,
    connections: Vec<Connection>,
    describing_until: Instant,
    due: Instant,
}

impl Gathering {
    pub fn new(changes_ports: bool, is_on_lan: bool) -> Self {
        Self {
            search: AddressSearch::new(changes_ports),
            is_on_lan,
            finder: None,
            connections: Vec::new(),
            describing_until: Instant::LONG_AGO,
            due: Instant::NEVER,
        }
    }

    pub fn find_address(&mut self, now: Instant) {
        if self.search.find(now) {
            (self.finder, self.due) = (Some(Question::new(now)), now);
        }
    }

    /// The tab asks another STUN server from now on.
    pub fn on_new_server(&mut self, now: Instant) {
        if self.finder.is_some() && self.search.on_new_server(now) {
            (self.finder, self.due) = (Some(Question::new(now)), now);
        }
    }

    pub fn add(&mut self, now: Instant, name: Name) {
        self.find_address(now);
        self.connections.push(Connection { name, made: None, question: None });
        self.due = now;
    }

    pub fn remove(&mut self, name: Name) {
        self.connections.retain(|it| it.name != name);
    }

    /// A server has answered. Each connection has a socket of its own, and so needs an answer of its own.
    pub fn on_answer(&mut self, now: Instant) {
        let of_connection = || self.connections.iter_mut().find_map(|it| it.question.take());
        if self.finder.take().or_else(of_connection).is_some() {
            self.search.on_answer(now);
        }
        self.due = now;
    }

    pub fn next_timer(&self) -> Instant {
        self.due
    }

    #[inline]
    pub fn poll(&mut self, now: Instant) -> Option<GatheringStep> {
        (now >= self.due).then(|| self.advance(now))?
    }

    fn advance(&mut self, now: Instant) -> Option<GatheringStep> {
        if self.search.poll_close(now) {
            self.finder = None;
        }
        let known = self.search.mapping();
        let mut due = if self.search.is_finding() { now + TICK } else { Instant::NEVER };
        for index in 0..self.connections.len() {
            let connection = &mut self.connections[index];
            if connection.made.is_none() && known != Mapping::Unknown {
                let begins = self.describing_until.max(now);
                self.describing_until = begins + DESCRIBING_TIME;
                connection.made = Some(self.describing_until);
                connection.question = self.search.asks_each(now).then(|| Question::new(begins));
            }
            let (ready, mapping) = match (connection.made, &mut connection.question) {
                (None, _) => (self.search.waits_until(), Mapping::Unknown),
                (Some(made), None) => (made, known),
                (Some(made), Some(question)) => {
                    if question.poll(now) {
                        return Some(GatheringStep::AskAddress);
                    }
                    due = due.min(question.due);
                    (made + GATHERING_TIME, Mapping::Unknown)
                }
            };
            let is_card = matches!(connection.name, Name::Card(_));
            if now < ready {
                due = due.min(ready);
                continue;
            } else if mapping == Mapping::Unknown {
                self.search.on_silence(now);
            }
            if mapping != Mapping::Unknown || is_card || self.is_on_lan {
                return Some(GatheringStep::Describe(self.connections.remove(index).name, mapping));
            }
        }
        if known == Mapping::Unknown && !self.connections.is_empty() {
            self.find_address(now);
        }
        if self.finder.as_mut().is_some_and(|it| it.poll(now)) {
            return Some(GatheringStep::AskAddress);
        }
        self.due = self.finder.map_or(due, |it| it.due.min(due));
        None
    }
}
