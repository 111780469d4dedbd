//! One viewer's request to a tracker.

use std::net::SocketAddr;

use super::client_profile::ClientProfile;
use super::load::Load;
use super::load_shedder::Priority;
use super::reachability::Paths;
use crate::prefix::Principal;
use crate::wire::{AdmissionDecision, PeerResponse, Reach, RequestHeader};
use crate::{Instant, TimeDelta};

/// Who is calling, and when.
#[derive(Clone, Copy)]
pub(super) struct Request {
    pub now: Instant,
    pub from: SocketAddr,
    pub header: RequestHeader,
    pub priority: Priority,
    pub load: Load,
    /// The caller's key in the dashboard's sample, if it has one.
    pub surveyed: Option<super::survey::SeatId>,
}

impl Request {
    /// The same request, as its sender would make it `now`. What it reported has been counted.
    pub fn repeated(self, now: Instant, load: Load) -> Self {
        let age_s = self.header.age_s.saturating_add(((now - self.now).as_millis() / 1_000) as u16);
        let header = RequestHeader { age_s, sample: Default::default(), ..self.header };
        Self { now, header, load, ..self }
    }

    pub fn prefix(&self) -> Principal {
        Principal::of(self.from)
    }

    pub fn client(&self) -> &'static ClientProfile {
        ClientProfile::of(self.from)
    }

    pub fn reach(&self) -> Reach {
        Paths::new(self.from, &self.header).reach
    }

    pub fn is_relay(&self) -> bool {
        self.priority == Priority::Relay
    }

    /// A prefix that asks more than its share is answered, but changes nothing for anyone else.
    pub fn counts(&self) -> bool {
        self.priority >= Priority::Proven
    }

    pub fn answer(&self, decision: AdmissionDecision, retry_after: TimeDelta) -> PeerResponse {
        let token = self.header.token;
        PeerResponse {
            token,
            decision,
            retry_after,
            origin: None,
            parents: vec![],
            relays: 0,
            overloaded: self.load.is_overloaded(),
            swarms: vec![],
            is_crowd: false,
            headcount: None,
            is_passive: false,
            stay_on_edge: false,
            edge_room: 0,
            edge_is_reserve: false,
            is_rush: false,
        }
    }
}
