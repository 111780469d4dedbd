//! As much of ICE (RFC 8445) as decides who can connect, and by which addresses.
//!
//! A tab has one socket here, where a browser has one for each connection. A NAT treats the two
//! alike, since no two of a tab's connections have the same remote address.

use std::net::SocketAddr;

use swarmcast_proto::webrtc::Description;
use swarmcast_proto::{Instant, PathEvent, TimeDelta};

use super::lan::Lan;
use super::stand_in;
use crate::scenario::Nat;

/// As in the page: checks that have gone unanswered for this long have failed.
const CHECK_TIME: TimeDelta = TimeDelta::secs(2);

/// A tab has one socket, whose public port it does not know. This stands for that in its descriptions.
pub const PUBLIC_PORT: u16 = 1;

/// One connection's remote candidates.
pub struct Ice {
    /// These stand for the user name fragments, by which a check from an unknown address finds its
    /// connection.
    pub local_id: u32,
    pub remote_id: u32,
    /// The peer's IPv4 address as a server sees it, the others that it has described, and those
    /// that its checks have come from. Once one has worked, it is the only one.
    candidates: Vec<SocketAddr>,
    is_selected: bool,
    /// The peer had no public address to describe, so the first of those is not known.
    is_first_hidden: bool,
    /// When the answer to our offer came.
    answered: Instant,
}

impl Ice {
    pub fn new(peer: SocketAddr) -> Self {
        let candidates = vec![stand_in::real(peer)];
        Self {
            local_id: 0,
            remote_id: 0,
            candidates,
            is_selected: false,
            is_first_hidden: false,
            answered: Instant::NEVER,
        }
    }

    /// The part of a description's password that tells it from its maker's others.
    pub fn id_of(description: &Description) -> u32 {
        let digits = description.password.get(16..).unwrap_or_default();
        u32::from_str_radix(digits, 16).unwrap_or_default()
    }

    /// `mdns` is the LAN on which we can resolve names, if there is one.
    pub fn on_remote_description(&mut self, description: &Description, mdns: Option<Lan>) {
        self.remote_id = Self::id_of(description);
        if let Some(neighbour) = mdns.and_then(|lan| lan.resolve(description)) {
            self.add_candidate(neighbour);
        }
        for candidate in description.candidates.iter().filter(|it| it.port != PUBLIC_PORT) {
            if let Ok(ip) = candidate.host.parse() {
                self.add_candidate(SocketAddr::new(ip, candidate.port));
            }
        }
    }

    pub fn on_answer(&mut self, now: Instant, answer: &Description, mdns: Option<Lan>) {
        self.answered = now;
        self.on_remote_description(answer, mdns);
    }

    /// The peer's card has no public address.
    pub fn hide_first(&mut self) {
        self.is_first_hidden = true;
    }

    /// Returns whether it is new, and could still be used.
    pub fn add_candidate(&mut self, address: SocketAddr) -> bool {
        self.is_first_hidden &= address != self.candidates[0];
        let is_new = !self.is_selected && !self.candidates.contains(&address);
        self.candidates.extend(is_new.then_some(address));
        is_new
    }

    /// The handshake has moved on with a packet from `address`.
    pub fn select(&mut self, address: SocketAddr) {
        (self.candidates, self.is_selected, self.is_first_hidden) = (vec![address], true, false);
    }

    pub fn is_selected(&self) -> bool {
        self.is_selected
    }

    /// Where checks go.
    pub fn candidates(&self) -> &[SocketAddr] {
        &self.candidates[usize::from(self.is_first_hidden)..]
    }

    /// Where data goes.
    pub fn path(&self) -> SocketAddr {
        self.candidates[0]
    }
}

/// What a page reads from its connections' statistics. With a socket for each connection, those
/// show exactly what the NAT did to that connection, so here the NAT's kind stands in for them.
pub struct PathObserver {
    /// `None` for a native node, which has no such statistics.
    nat: Option<Nat>,
    events: Vec<PathEvent>,
}

impl PathObserver {
    pub fn new(nat: Option<Nat>) -> Self {
        Self { nat, events: Vec::new() }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = PathEvent> {
        self.events.drain(..)
    }

    pub fn on_public_address(&mut self, server: SocketAddr) {
        self.events.push(PathEvent::PublicAddress { ipv6: server.is_ipv6() });
    }

    /// A peer's check has come before its answer.
    pub fn on_early_check(&mut self, source: SocketAddr) {
        if crosses_nat(source) && matches!(self.nat, Some(Nat::None | Nat::FullCone)) {
            self.events.push(PathEvent::Unsolicited);
        }
    }

    /// Returns whether the peer sees the port that servers do, if this `path` shows that.
    pub fn on_open(&mut self, path: SocketAddr) -> Option<bool> {
        let is_same = self.nat.filter(|_| crosses_nat(path))? != Nat::Symmetric;
        self.events.push(if is_same {
            PathEvent::SameMapping
        } else {
            PathEvent::DifferentMapping
        });
        Some(is_same)
    }

    pub fn on_closed(&mut self, now: Instant, ice: &Ice) {
        if self.nat.is_some() && !ice.is_selected && ice.answered < now - CHECK_TIME {
            self.events.push(PathEvent::Failed);
        }
    }
}

/// A path by IPv6 or across the LAN says nothing about the NAT.
fn crosses_nat(path: SocketAddr) -> bool {
    matches!(path, SocketAddr::V4(path) if !path.ip().is_private())
}
