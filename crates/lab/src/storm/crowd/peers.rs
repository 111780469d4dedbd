//! One browser's peer connections, as far as servers see them: their STUN, and their descriptions.
//!
//! The core decides when each is made and what is said. A connection goes no further than having both
//! ends' descriptions. It is then *ready* if each has a public address.

use std::net::SocketAddr;

use rand::distr::Alphanumeric;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use swarmcast_proto::Instant;
use swarmcast_proto::connection::is_handshake_init;
use swarmcast_proto::webrtc::{Candidate, Description, Mapping, Pairing, Signalling, Step, is_tab};

use super::stun::{Owner, PortId, Stun};
use crate::address_search::{AddressSearch, DESCRIBING_TIME, GATHERING_TIME};

/// As in a real page.
const MAX_CONNECTIONS: usize = 96;
const LOCAL_NAME: &str = "01234567-89ab-4def-8123-456789abcdef.local";

pub enum PeerEvent {
    /// Send a signal to this go-between.
    Send(SocketAddr, Vec<u8>),
    /// The card with this id is ready.
    Card(u32, Description, Mapping),
    ParentReady(SocketAddr),
    ChildReady,
}

/// What a connection is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Name {
    Card(u32),
    Call(SocketAddr),
}

/// One that is not ready yet.
#[derive(Clone, Copy)]
struct Connection {
    name: Name,
    /// `None` while it waits for the finder.
    end: Option<End>,
    /// The peer has made the offer, and that had a public address.
    is_from_reachable: bool,
}

/// Our end of a connection.
#[derive(Clone, Copy)]
struct End {
    port: PortId,
    asks: bool,
    /// Its description can go from then on, once it has its public address.
    made: Instant,
    /// Once it has gone, whether it had one.
    was_reachable: Option<bool>,
}

pub struct Peers {
    pub signalling: Signalling,
    owner: Owner,
    /// How many ports it has opened.
    opened: u8,
    search: AddressSearch,
    finder: Option<PortId>,
    connections: Vec<Connection>,
    ready: Vec<PortId>,
    /// Until when the browser is busy making descriptions.
    describing_until: Instant,
    rng: Pcg32,
}

fn is_reachable(peer: SocketAddr, theirs: &Description) -> bool {
    !is_tab(peer)
        || theirs.candidates.iter().any(|it| it.is_address() && !it.host.ends_with(".local"))
}

fn random_word(rng: &mut Pcg32, len: usize) -> String {
    rng.sample_iter(Alphanumeric).take(len).map(char::from).collect()
}

impl Peers {
    pub fn new(owner: Owner, changes_ports: bool, seed: u64) -> Self {
        Self {
            signalling: Signalling::in_tab(MAX_CONNECTIONS),
            owner,
            opened: 0,
            search: AddressSearch::new(changes_ports),
            finder: None,
            connections: Vec::new(),
            ready: Vec::new(),
            describing_until: Instant::LONG_AGO,
            rng: Pcg32::seed_from_u64(seed),
        }
    }

    /// Calls a `parent` that the server at `via` has named, unless that has paired cards for it.
    pub fn call(&mut self, now: Instant, parent: SocketAddr, via: SocketAddr) {
        // Signalling opens a connection for a handshake's first packet, which here is never sent.
        let init = (0..=u8::MAX).map(|kind| [kind]).find(|it| is_handshake_init(it));
        if self.signalling.via(parent).is_none() {
            self.signalling.connect(now, parent, &init.expect("one kind is"), Some(via));
        }
    }

    pub fn make_card(&mut self, now: Instant, id: u32, stun: &mut Stun) {
        self.find_address(now, stun);
        let card = Connection { name: Name::Card(id), end: None, is_from_reachable: false };
        self.connections.push(card);
    }

    pub fn drop_card(&mut self, id: u32, stun: &mut Stun) {
        self.remove(Name::Card(id)).into_iter().for_each(|end| stun.close(end.port));
    }

    /// Returns whether the connection is ready.
    pub fn pair(&mut self, now: Instant, pairing: &Pairing) -> bool {
        let Pairing { card, peer, ref theirs, .. } = *pairing;
        let Some(index) = self.index_of(Name::Card(card)) else { return false };
        self.connections[index].name = Name::Call(peer);
        self.on_answer(now, peer, theirs)
    }

    /// The same.
    fn on_answer(&mut self, now: Instant, peer: SocketAddr, theirs: &Description) -> bool {
        let ours = self.index_of(Name::Call(peer)).and_then(|it| self.connections[it].end);
        let is_ready =
            ours.is_some_and(|it| it.was_reachable == Some(true)) && is_reachable(peer, theirs);
        if is_ready {
            let end = self.remove(Name::Call(peer));
            self.ready.extend(end.map(|it| it.port));
            self.signalling.on_open(now, peer);
        }
        is_ready
    }

    /// Whether it asks a second server for STUN too.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        now < self.search.doubt_ends()
    }

    pub fn has_stun_answer(&self) -> bool {
        self.search.mapping() != Mapping::Unknown
    }

    /// New connections ask these `servers` for STUN.
    pub fn tick(&mut self, now: Instant, servers: [Option<u8>; 2], stun: &mut Stun) {
        let second = servers[1].filter(|_| servers[1] != servers[0]);
        let old = std::mem::replace(&mut self.owner.servers, [servers[0], second]);
        if old[0] != servers[0] && self.search.on_new_server(now) {
            self.open_finder(now, stun);
        }
        self.signalling.tick(now);
        if self.search.poll_close(now) {
            self.finder.take().into_iter().for_each(|port| stun.close(port));
        }
    }

    /// One of its connections has had its first answer.
    pub fn on_stun_answer(&mut self, now: Instant, stun: &Stun) {
        if self.finder.is_some_and(|port| stun.is_answered(port)) {
            self.search.on_answer(now);
        }
    }

    /// When the next connection or description is due.
    pub fn next_timer(&self, stun: &Stun) -> Instant {
        self.connections.iter().map(|it| self.due(it, stun)).min().unwrap_or(Instant::NEVER)
    }

    fn due(&self, connection: &Connection, stun: &Stun) -> Instant {
        match connection.end {
            None => self.search.waits_until(),
            Some(End { was_reachable: Some(_), .. }) => Instant::NEVER,
            Some(end) if end.asks && !stun.is_answered(end.port) => end.made + GATHERING_TIME,
            Some(end) => end.made,
        }
    }

    /// The next thing that has happened. Drain it after every call.
    pub fn poll(&mut self, now: Instant, stun: &mut Stun) -> Option<PeerEvent> {
        loop {
            let event = match self.signalling.poll() {
                Some(step) => self.take_step(now, step, stun),
                None => {
                    let index = self.connections.iter().position(|it| self.due(it, stun) <= now)?;
                    self.advance(now, index, stun)
                }
            };
            if event.is_some() {
                return event;
            }
        }
    }

    /// The page has been closed.
    pub fn close(&mut self, stun: &mut Stun) {
        let ends = self.connections.drain(..).filter_map(|it| Some(it.end?.port));
        ends.chain(self.finder.take()).chain(self.ready.drain(..)).for_each(|it| stun.close(it));
    }

    pub fn find_address(&mut self, now: Instant, stun: &mut Stun) {
        if self.search.find(now) {
            self.open_finder(now, stun);
        }
    }

    fn open_finder(&mut self, now: Instant, stun: &mut Stun) {
        let port = self.open_port(now, true, stun);
        self.finder.replace(port).into_iter().for_each(|old| stun.close(old));
    }

    fn open_port(&mut self, at: Instant, asks: bool, stun: &mut Stun) -> PortId {
        let owner = if asks { self.owner } else { Owner { servers: [None; 2], ..self.owner } };
        let port = stun.open(at, owner, self.opened);
        self.opened = self.opened.wrapping_add(1);
        port
    }

    fn index_of(&self, name: Name) -> Option<usize> {
        self.connections.iter().position(|it| it.name == name)
    }

    fn remove(&mut self, name: Name) -> Option<End> {
        self.connections.remove(self.index_of(name)?).end
    }

    fn take_step(&mut self, now: Instant, step: Step, stun: &mut Stun) -> Option<PeerEvent> {
        match step {
            Step::Connect(peer, offer) => {
                self.find_address(now, stun);
                let is_from_reachable = offer.is_some_and(|it| is_reachable(peer, &it));
                let name = Name::Call(peer);
                self.connections.push(Connection { name, end: None, is_from_reachable });
            }
            Step::Answered(peer, answer) => {
                return self.on_answer(now, peer, &answer).then_some(PeerEvent::ParentReady(peer));
            }
            // Signalling gives up on those that are ready too, since they are silent. Their ports stay.
            Step::HangUp(peer) => stun.close(self.remove(Name::Call(peer))?.port),
            Step::Send(to, signal) => return Some(PeerEvent::Send(to, signal)),
            Step::Relay(..) => {}
        }
        None
    }

    /// Makes a connection, or else describes it.
    fn advance(&mut self, now: Instant, index: usize, stun: &mut Stun) -> Option<PeerEvent> {
        let Connection { name, end, is_from_reachable } = self.connections[index];
        let Some(end) = end else {
            let begins = self.describing_until.max(now);
            let (asks, made) =
                (self.search.mapping() == Mapping::Changed, begins + DESCRIBING_TIME);
            let port = self.open_port(begins, asks, stun);
            self.connections[index].end = Some(End { port, asks, made, was_reachable: None });
            self.describing_until = made;
            return None;
        };
        let mapping = match self.search.mapping() {
            Mapping::Changed if !stun.is_answered(end.port) => Mapping::Unknown,
            mapping => mapping,
        };
        let is_reachable = mapping != Mapping::Unknown;
        if !is_reachable {
            self.search.on_silence(now);
        }
        self.connections[index].end = Some(End { was_reachable: Some(is_reachable), ..end });
        let ours = self.describe(stun.address(end.port), is_reachable);
        match name {
            Name::Card(id) => return Some(PeerEvent::Card(id, ours, mapping)),
            Name::Call(peer) => self.signalling.on_described(now, peer, ours),
        }
        (is_reachable && is_from_reachable).then(|| {
            self.connections.remove(index);
            self.ready.push(end.port);
            PeerEvent::ChildReady
        })
    }

    fn describe(&mut self, address: SocketAddr, is_reachable: bool) -> Description {
        let local = Candidate { host: LOCAL_NAME.into(), port: address.port() };
        let ours = Description {
            ufrag: random_word(&mut self.rng, 4),
            password: random_word(&mut self.rng, 24),
            fingerprint: [0; 32],
            candidates: is_reachable.then(|| address.into()).into_iter().chain([local]).collect(),
        };
        ours.with_rtp_streams(&[self.rng.random()])
    }
}
