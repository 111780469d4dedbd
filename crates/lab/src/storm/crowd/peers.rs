//! One browser's peer connections, as far as servers see them: their STUN, their offers and their answers.
//!
//! The core's [`Signalling`] decides when each is made and what is said. A connection goes no further
//! than the answer. It is then *ready* if each end has told the other a public address.

use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::distr::Alphanumeric;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use swarmcast_proto::connection::is_handshake_init;
use swarmcast_proto::webrtc::{Candidate, Description, Signalling, Step, is_tab};
use swarmcast_proto::{Instant, TimeDelta};

use super::stun::{Owner, PortId, Stun};

/// As in a real page.
const MAX_CONNECTIONS: usize = 96;
/// Chromium makes spares one after another, and each takes about this long.
const MAKING_TIME: TimeDelta = TimeDelta::millis(5);
/// The same for offers and answers.
const DESCRIBING_TIME: TimeDelta = TimeDelta::millis(10);
/// If no STUN server has answered by then, a page makes do with its local address. See `web/src/ice.js`.
const GATHERING_TIME: TimeDelta = TimeDelta::secs(1);
/// It then asks a second server too, for this long.
const DOUBT_TIME: TimeDelta = TimeDelta::secs(30);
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
    port: PortId,
    /// The peer has made the offer, and that had a public address.
    is_from_reachable: bool,
    stage: CallStage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CallStage {
    /// Its description can go from then on, once it has its public address.
    Gathering(Instant),
    Described {
        is_reachable: bool,
    },
}

pub struct Peers {
    signalling: Signalling,
    owner: Owner,
    /// How many ports it has opened.
    opened: u8,
    /// The connection to nobody by which a page first finds its address, and when that is closed.
    finder: Option<(PortId, Instant)>,
    spares: VecDeque<PortId>,
    calls: Vec<Call>,
    ready: Vec<PortId>,
    /// Until when the browser is busy making spares, and making descriptions.
    making_until: Instant,
    describing_until: Instant,
    doubt_ends: Instant,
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
    pub fn new(now: Instant, owner: Owner, seed: u64, stun: &mut Stun) -> Self {
        Self {
            signalling: Signalling::in_tab(MAX_CONNECTIONS, now),
            owner,
            opened: 1,
            finder: Some((stun.open(now, owner, 0), now + GATHERING_TIME * 2)),
            spares: VecDeque::new(),
            calls: Vec::new(),
            ready: Vec::new(),
            making_until: now,
            describing_until: now,
            doubt_ends: now,
            rng: Pcg32::seed_from_u64(seed),
        }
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
        now < self.doubt_ends
    }

    /// New connections ask these `servers` for STUN.
    pub fn tick(&mut self, now: Instant, servers: [Option<u8>; 2], stun: &mut Stun) {
        let second = servers[1].filter(|_| servers[1] != servers[0]);
        let old = std::mem::replace(&mut self.owner.servers, [servers[0], second]);
        let has_address =
            !self.ready.is_empty() || self.spares.iter().any(|&it| stun.is_answered(it));
        if old[0] != servers[0] && !has_address {
            for spare in std::mem::take(&mut self.spares) {
                stun.close(spare);
                self.take_step(now, Step::AddSpare, stun);
            }
        }
        self.signalling.tick(now);
        if let Some((port, _)) = self.finder.take_if(|(_, closes)| now >= *closes) {
            stun.close(port);
        }
    }

    /// When the next description is due.
    pub fn next_timer(&self, stun: &Stun) -> Instant {
        self.calls.iter().map(|call| call.due(stun)).min().unwrap_or(Instant::NEVER)
    }

    /// The next thing that has happened. Drain it after every call.
    pub fn poll(&mut self, now: Instant, stun: &mut Stun) -> Option<PeerEvent> {
        loop {
            let event = match self.signalling.poll() {
                Some(step) => self.take_step(now, step, stun),
                None => {
                    let index = self.calls.iter().position(|call| call.due(stun) <= now)?;
                    self.describe(now, index, stun)
                }
            };
            if event.is_some() {
                return event;
            }
        }
    }

    /// The page has been closed.
    pub fn close(self, stun: &mut Stun) {
        let others = self.calls.iter().map(|it| it.port).chain(self.finder.map(|(port, _)| port));
        others.chain(self.spares).chain(self.ready).for_each(|port| stun.close(port));
    }

    fn open_port(&mut self, at: Instant, stun: &mut Stun) -> PortId {
        let port = stun.open(at, self.owner, self.opened);
        self.opened = self.opened.wrapping_add(1);
        port
    }

    fn call_with(&self, peer: SocketAddr) -> Option<usize> {
        self.calls.iter().position(|call| call.peer == peer)
    }

    fn take_step(&mut self, now: Instant, step: Step, stun: &mut Stun) -> Option<PeerEvent> {
        match step {
            Step::AddSpare => {
                self.making_until = self.making_until.max(now) + MAKING_TIME;
                let port = self.open_port(self.making_until, stun);
                self.spares.push_back(port);
            }
            Step::DropSpare => stun.close(self.spares.pop_front()?),
            Step::Connect(peer, offer) => {
                let begins = self.describing_until.max(now);
                self.describing_until = begins + DESCRIBING_TIME;
                let port = self.spares.pop_front().unwrap_or_else(|| self.open_port(begins, stun));
                let is_from_reachable = offer.is_some_and(|it| is_reachable(peer, &it));
                let stage = CallStage::Gathering(self.describing_until);
                self.calls.push(Call { peer, port, is_from_reachable, stage });
            }
            Step::Answered(peer, answer) => {
                let index = self.call_with(peer)?;
                let is_ours_good =
                    self.calls[index].stage == CallStage::Described { is_reachable: true };
                if is_ours_good && is_reachable(peer, &answer) {
                    self.ready.push(self.calls.remove(index).port);
                    self.signalling.hang_up(peer);
                    return Some(PeerEvent::ParentReady(peer));
                }
            }
            // Signalling gives up on those that are ready too, since they never open. Their ports stay.
            Step::HangUp(peer) => stun.close(self.calls.remove(self.call_with(peer)?).port),
            Step::Send(to, signal) => return Some(PeerEvent::Send(to, signal)),
            Step::Relay(..) => {}
        }
        None
    }

    fn describe(&mut self, now: Instant, index: usize, stun: &Stun) -> Option<PeerEvent> {
        let call = &mut self.calls[index];
        let (address, is_reachable) = (stun.address(call.port), stun.is_answered(call.port));
        if !is_reachable {
            self.doubt_ends = now + DOUBT_TIME;
        }
        let local = Candidate { host: LOCAL_NAME.into(), port: address.port() };
        let ours = Description {
            ufrag: random_word(&mut self.rng, 4),
            password: random_word(&mut self.rng, 24),
            fingerprint: [0; 32],
            candidates: [local].into_iter().chain(is_reachable.then(|| address.into())).collect(),
        };
        self.signalling.on_described(now, call.peer, ours.with_rtp_streams(&[self.rng.random()]));
        call.stage = CallStage::Described { is_reachable };
        (is_reachable && call.is_from_reachable).then(|| {
            self.ready.push(self.calls.remove(index).port);
            PeerEvent::ChildReady
        })
    }
}

impl Call {
    /// When its description is to go.
    fn due(&self, stun: &Stun) -> Instant {
        match self.stage {
            CallStage::Gathering(from) if stun.is_answered(self.port) => from,
            CallStage::Gathering(from) => from + GATHERING_TIME,
            CallStage::Described { .. } => Instant::NEVER,
        }
    }
}
