//! Which data channels a node has, and the signalling that opens them.
//!
//! An offer goes back through whoever named the peer, a tracker or a neighbour, and the answer
//! returns the same way. That go-between need not be honest, since the link inside the channel
//! proves the supplier's key.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use super::is_tab;
use super::signal::{Description, Leg, Signal};
use crate::link::{is_hello, postcard_in};
use crate::{Instant, Span};

/// An unanswered offer is repeated this often by mail...
const MAIL_REPEAT: Span = Span::millis(900);
/// ...and this often over links, which lose more and cost less.
const LINK_REPEAT: Span = Span::millis(300);
/// How long a channel may take to open.
const SETUP_TIME: Span = Span::secs(5);
/// Links speak several times a second, so a channel that is silent this long carries none.
const IDLE_TIME: Span = Span::secs(4);
/// A new offer replaces a channel only after this much silence. Sooner, it is a stale one.
const SUSPECT_TIME: Span = Span::secs(1);

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Make a connection, as an answer if there is an offer, and say when it is
    /// [described](Switchboard::on_described).
    Connect(SocketAddr, Option<Description>),
    /// The peer has answered our offer.
    Answered(SocketAddr, Description),
    /// Close the connection.
    HangUp(SocketAddr),
    /// Send a datagram to a peer or a go-between.
    Send(SocketAddr, Vec<u8>),
    /// Pass on a stranger's datagram, but only to someone that we are already in touch with.
    Relay(SocketAddr, Vec<u8>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Offering,
    /// The answer has come, or we gave it.
    Connecting,
    Open,
}

struct Call {
    via: SocketAddr,
    stage: Stage,
    /// The peer's offer's id, if the call is the peer's.
    answering: Option<u64>,
    ours: Option<Description>,
    /// When the call began or, once it is open, when a link last used it.
    heard: Instant,
    next_offer: Instant,
    repeat: Span,
    /// The node's latest hello, which goes as soon as the channel opens.
    hello: Option<Vec<u8>>,
}

impl Call {
    fn signal(&self, peer: SocketAddr) -> Option<Step> {
        let description = self.ours.clone()?;
        let signal = Signal {
            leg: if self.via == peer { Leg::Direct } else { Leg::To(peer) },
            is_answer: self.answering.is_some(),
            call: self.answering.unwrap_or_else(|| description.id()),
            description,
        };
        Some(Step::Send(self.via, signal.write()))
    }

    /// Whether a different offer from the same peer should take this call's place.
    fn yields_to(&self, now: Instant, offer: u64) -> bool {
        match self.stage {
            // Both have called at once, and each reaches the same verdict.
            Stage::Offering => self.ours.as_ref().is_none_or(|ours| ours.id() < offer),
            Stage::Connecting => false,
            Stage::Open => now - self.heard > SUSPECT_TIME,
        }
    }
}

/// One node's calls. Drain [`Self::poll`] after using it.
pub struct Switchboard {
    calls: BTreeMap<SocketAddr, Call>,
    max_calls: usize,
    /// Who last named a peer.
    introducer: Option<SocketAddr>,
    steps: VecDeque<Step>,
}

impl Switchboard {
    /// With no calls. If `max_calls` is 0 it only passes signals on.
    pub fn new(max_calls: usize) -> Self {
        Self { calls: BTreeMap::new(), max_calls, introducer: None, steps: VecDeque::new() }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    /// Whether there is an open channel to `peer`.
    pub fn is_open(&self, peer: SocketAddr) -> bool {
        self.calls.get(&peer).is_some_and(|call| call.stage == Stage::Open)
    }

    /// Whether an answer is awaited through `via`.
    pub fn awaits(&self, via: SocketAddr) -> bool {
        self.calls.values().any(|call| call.via == via && call.stage == Stage::Offering)
    }

    /// The node has sent `datagram` to a peer that it has no open channel to, while handling one
    /// from `cause`. If it is dialling, a channel is opened.
    pub fn dial(
        &mut self,
        now: Instant,
        peer: SocketAddr,
        datagram: &[u8],
        cause: Option<SocketAddr>,
    ) {
        if !is_hello(datagram) {
            return;
        }
        self.introducer = cause.or(self.introducer);
        if let Some(via) = self.introducer.filter(|_| !self.calls.contains_key(&peer)) {
            self.begin(now, peer, via, None);
        }
        if let Some(call) = self.calls.get_mut(&peer) {
            call.hello = Some(datagram.to_vec());
        }
    }

    fn begin(&mut self, now: Instant, peer: SocketAddr, via: SocketAddr, offer: Option<Signal>) {
        if self.calls.len() < self.max_calls {
            let call = Call {
                via,
                stage: if offer.is_some() { Stage::Connecting } else { Stage::Offering },
                answering: offer.as_ref().map(|offer| offer.call),
                ours: None,
                heard: now,
                next_offer: Instant::NEVER,
                repeat: if is_tab(via) || self.is_open(via) { LINK_REPEAT } else { MAIL_REPEAT },
                hello: None,
            };
            self.calls.insert(peer, call);
            self.steps.push_back(Step::Connect(peer, offer.map(|offer| offer.description)));
        }
    }

    /// Our end of the connection to `peer` is ready.
    pub fn on_described(&mut self, now: Instant, peer: SocketAddr, ours: Description) {
        let Some(call) = self.calls.get_mut(&peer) else { return };
        if !ours.is_valid() {
            return self.hang_up(peer);
        }
        (call.ours, call.next_offer) = (Some(ours), now + call.repeat);
        let (via, signal) = (call.via, call.signal(peer));
        self.send_surely(via, signal);
    }

    /// Mail mends its own losses. A channel does not, and a copy costs far less than a repeat's wait.
    fn send_surely(&mut self, to: SocketAddr, step: Option<Step>) {
        self.steps.extend(step.clone().filter(|_| self.is_open(to)));
        self.steps.extend(step);
    }

    /// The channel to `peer` has opened.
    pub fn on_open(&mut self, now: Instant, peer: SocketAddr) {
        let Some(call) = self.calls.get_mut(&peer) else { return };
        (call.stage, call.heard) = (Stage::Open, now);
        self.steps.extend(call.hello.take().map(|hello| Step::Send(peer, hello)));
    }

    /// A datagram for the node has come over the channel from `peer`.
    pub fn on_datagram(&mut self, now: Instant, peer: SocketAddr, datagram: &[u8]) {
        if let Some(call) = self.calls.get_mut(&peer).filter(|_| postcard_in(datagram).is_none()) {
            call.heard = now;
        }
    }

    /// Ends the call with `peer`, if there is one.
    pub fn hang_up(&mut self, peer: SocketAddr) {
        if self.calls.remove(&peer).is_some() {
            self.steps.push_back(Step::HangUp(peer));
        }
    }

    /// A [signal](super::is_signal) has come from `from`. Calls are taken only from peers that
    /// are `welcome`.
    pub fn on_signal(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
        welcome: impl Fn(SocketAddr) -> bool,
    ) {
        let Some(signal) = Signal::parse(datagram) else { return };
        let peer = match signal.leg {
            Leg::To(to) if is_tab(from) || is_tab(to) => {
                let passed_on = Signal { leg: Leg::From(from), ..signal };
                let step = Step::Relay(to, passed_on.write());
                return match self.is_open(from) {
                    true => self.steps.push_back(step),
                    false => self.send_surely(to, Some(step)),
                };
            }
            Leg::To(_) => return,
            Leg::Direct => from,
            Leg::From(peer) => peer,
        };
        if signal.is_answer {
            self.on_answer(peer, signal);
        } else if welcome(peer) {
            self.on_offer(now, peer, from, signal);
        }
    }

    fn on_answer(&mut self, peer: SocketAddr, answer: Signal) {
        if let Some(call) = self.calls.get_mut(&peer)
            && call.stage == Stage::Offering
            && call.ours.as_ref().is_some_and(|ours| ours.id() == answer.call)
        {
            call.stage = Stage::Connecting;
            self.steps.push_back(Step::Answered(peer, answer.description));
        }
    }

    fn on_offer(&mut self, now: Instant, peer: SocketAddr, via: SocketAddr, offer: Signal) {
        let mut hello = None;
        if let Some(call) = self.calls.get_mut(&peer) {
            if call.answering == Some(offer.call) {
                return self.steps.extend(call.signal(peer).filter(|_| call.stage != Stage::Open));
            }
            if !call.yields_to(now, offer.call) {
                return;
            }
            hello = call.hello.take();
            self.hang_up(peer);
        }
        self.begin(now, peer, via, Some(offer));
        self.calls.entry(peer).and_modify(|call| call.hello = hello);
    }

    /// Repeats offers, and ends calls that have failed or fallen idle. Call it every tenth of a
    /// second or so.
    pub fn upkeep(&mut self, now: Instant) {
        self.calls.retain(|&peer, call| {
            let patience = if call.stage == Stage::Open { IDLE_TIME } else { SETUP_TIME };
            if now - call.heard > patience {
                self.steps.push_back(Step::HangUp(peer));
                return false;
            }
            if call.stage == Stage::Offering && now >= call.next_offer {
                call.next_offer = now + call.repeat;
                self.steps.extend(call.signal(peer));
            }
            true
        });
    }
}
