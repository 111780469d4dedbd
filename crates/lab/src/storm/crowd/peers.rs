//! One browser's peer connections, as far as servers see them: their STUN, their offers and their answers.
//!
//! The core's [`Signalling`] decides when each is made and what is said. A connection goes no further
//! than the answer. It is then *ready* if each end has told the other a public address.

use std::net::SocketAddr;

use rand::distr::Alphanumeric;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use swarmcast_proto::connection::is_handshake_init;
use swarmcast_proto::webrtc::{Candidate, Description, Signalling, Step, is_tab};
use swarmcast_proto::{Instant, TimeDelta};

use super::stun::{Owner, PortId, Stun};
use crate::address_search::{AddressSearch, GATHERING_TIME, Source};

/// As in a real page.
const MAX_CONNECTIONS: usize = 96;
/// Chromium describes connections one after another, and each takes about this long.
const DESCRIBING_TIME: TimeDelta = TimeDelta::millis(10);
const LOCAL_NAME: &str = "01234567-89ab-4def-8123-456789abcdef.local";

pub enum PeerEvent {
    /// Send a signal to this go-between.
    Send(SocketAddr, Vec<u8>),
    ParentReady(SocketAddr),
    ChildReady,
}

/// A connection that is not ready yet.
struct Call {
    peer: SocketAddr,
    /// `None` while it waits for the finder.
    end: Option<End>,
    /// The peer has made the offer, and that had a public address.
    is_from_reachable: bool,
}

/// Our end of a connection.
#[derive(Clone, Copy)]
struct End {
    port: PortId,
    source: Source,
    /// Its description can go from then on, once it has its public address.
    made: Instant,
    /// Once it has gone, whether it had one.
    was_reachable: Option<bool>,
}

pub struct Peers {
    signalling: Signalling,
    owner: Owner,
    /// How many ports it has opened.
    opened: u8,
    search: AddressSearch,
    finder: Option<PortId>,
    calls: Vec<Call>,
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
    pub fn new(
        now: Instant,
        owner: Owner,
        changes_ports: bool,
        seed: u64,
        stun: &mut Stun,
    ) -> Self {
        let mut peers = Self {
            signalling: Signalling::in_tab(MAX_CONNECTIONS, now),
            owner,
            opened: 0,
            search: AddressSearch::new(changes_ports),
            finder: None,
            calls: Vec::new(),
            ready: Vec::new(),
            describing_until: now,
            rng: Pcg32::seed_from_u64(seed),
        };
        peers.find_address(now, stun);
        peers
    }

    /// Calls a `parent` that the server at `via` has named.
    pub fn call(&mut self, now: Instant, parent: SocketAddr, via: SocketAddr) {
        // Signalling opens a connection for a handshake's first packet, which here is never sent.
        let init = (0..=u8::MAX).map(|kind| [kind]).find(|it| is_handshake_init(it));
        if self.signalling.via(parent).is_none() {
            self.signalling.connect(now, parent, &init.expect("one kind is"), Some(via));
        }
    }

    pub fn on_socket_open(&mut self, now: Instant, server: SocketAddr) {
        self.signalling.on_socket_open(now, server);
    }

    pub fn on_socket_closed(&mut self) {
        self.signalling.on_socket_closed();
    }

    pub fn on_signal(&mut self, now: Instant, from: SocketAddr, signal: &[u8]) {
        self.signalling.on_signal(now, from, signal, |_| true);
    }

    /// Whether it asks a second server for STUN too.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        now < self.search.doubt_ends()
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
        self.calls.iter().map(|call| self.due(call, stun)).min().unwrap_or(Instant::NEVER)
    }

    fn due(&self, call: &Call, stun: &Stun) -> Instant {
        call.end.map_or(self.search.waits_until(), |end| end.due(stun))
    }

    /// The next thing that has happened. Drain it after every call.
    pub fn poll(&mut self, now: Instant, stun: &mut Stun) -> Option<PeerEvent> {
        loop {
            let event = match self.signalling.poll() {
                Some(step) => self.take_step(now, step, stun),
                None => {
                    let index = self.calls.iter().position(|call| self.due(call, stun) <= now)?;
                    self.advance_call(now, index, stun)
                }
            };
            if event.is_some() {
                return event;
            }
        }
    }

    /// The page has been closed.
    pub fn close(self, stun: &mut Stun) {
        let ends = self.calls.iter().filter_map(|it| it.end).map(|it| it.port);
        ends.chain(self.finder).chain(self.ready).for_each(|port| stun.close(port));
    }

    fn find_address(&mut self, now: Instant, stun: &mut Stun) {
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

    fn make_end(&mut self, now: Instant, stun: &mut Stun) -> End {
        let (begins, source) = (self.describing_until.max(now), self.search.source());
        self.describing_until = begins + DESCRIBING_TIME;
        let port = self.open_port(begins, source == Source::Asked, stun);
        End { port, source, made: self.describing_until, was_reachable: None }
    }

    fn call_with(&self, peer: SocketAddr) -> Option<usize> {
        self.calls.iter().position(|call| call.peer == peer)
    }

    fn take_step(&mut self, now: Instant, step: Step, stun: &mut Stun) -> Option<PeerEvent> {
        match step {
            Step::Connect(peer, offer) => {
                self.find_address(now, stun);
                let is_from_reachable = offer.is_some_and(|it| is_reachable(peer, &it));
                self.calls.push(Call { peer, end: None, is_from_reachable });
            }
            Step::Answered(peer, answer) => {
                let index = self.call_with(peer)?;
                let end = self.calls[index].end?;
                if end.was_reachable == Some(true) && is_reachable(peer, &answer) {
                    self.calls.remove(index);
                    self.ready.push(end.port);
                    self.signalling.hang_up(peer);
                    return Some(PeerEvent::ParentReady(peer));
                }
            }
            // Signalling gives up on those that are ready too, since they never open. Their ports stay.
            Step::HangUp(peer) => stun.close(self.calls.remove(self.call_with(peer)?).end?.port),
            Step::Send(to, signal) => return Some(PeerEvent::Send(to, signal)),
            Step::Relay(..) | Step::AddSpare | Step::DropSpare => {}
        }
        None
    }

    /// Makes its connection, or else describes that.
    fn advance_call(&mut self, now: Instant, index: usize, stun: &mut Stun) -> Option<PeerEvent> {
        let Call { peer, end, is_from_reachable } = self.calls[index];
        let Some(end) = end else {
            self.calls[index].end = Some(self.make_end(now, stun));
            return None;
        };
        let (ours, is_reachable) = self.describe(now, end, stun);
        self.signalling.on_described(now, peer, ours);
        self.calls[index].end = Some(End { was_reachable: Some(is_reachable), ..end });
        (is_reachable && is_from_reachable).then(|| {
            self.calls.remove(index);
            self.ready.push(end.port);
            PeerEvent::ChildReady
        })
    }

    /// Also says whether that has a public address.
    fn describe(&mut self, now: Instant, end: End, stun: &Stun) -> (Description, bool) {
        let is_reachable = self.search.source() == Source::Inferred || stun.is_answered(end.port);
        if !is_reachable {
            self.search.on_silence(now);
        }
        let address = stun.address(end.port);
        let local = Candidate { host: LOCAL_NAME.into(), port: address.port() };
        let ours = Description {
            ufrag: random_word(&mut self.rng, 4),
            password: random_word(&mut self.rng, 24),
            fingerprint: [0; 32],
            candidates: is_reachable.then(|| address.into()).into_iter().chain([local]).collect(),
        };
        (ours.with_rtp_streams(&[self.rng.random()]), is_reachable)
    }
}

impl End {
    /// When its description is to go.
    fn due(&self, stun: &Stun) -> Instant {
        match self.source {
            _ if self.was_reachable.is_some() => Instant::NEVER,
            Source::Asked if !stun.is_answered(self.port) => self.made + GATHERING_TIME,
            _ => self.made,
        }
    }
}
