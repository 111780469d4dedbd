//! The trackers and origins that a viewer talks to, and its proofs to them of who and where it is.
//!
//! What it has asked of them for one rendition is that subscription's `Registration`.

use std::net::SocketAddr;

use rand::Rng;

use crate::auth::{CredentialVerifier, Credentials};
use crate::prefix::is_ipv6;
use crate::viewer::config::ViewerConfig;
use crate::wire::{ProvenAddress, RequestHeader, ScreenReport, TrackerMessage};
use crate::{Epoch, Instant, Manifest, Net, TimeDelta};

/// Besides the origin's, a viewer uses this many trackers, drawn from those in the link.
const SEPARATE_TRACKERS: usize = 2;
/// A cookie for our IPv6 address is renewed this often, well within its life.
const IPV6_REFRESH: TimeDelta = TimeDelta::secs(120);
/// A request for one is first repeated after this, and then after twice as long each time.
const IPV6_RETRY: TimeDelta = TimeDelta::millis(400);

/// A tracker's second address, where it sees our IPv6 one.
struct Ipv6Route {
    address: SocketAddr,
    proof: Option<ProvenAddress>,
    next_probe: Instant,
    retry: TimeDelta,
}

/// One tracker, which may be an origin's.
pub(in crate::viewer) struct Server {
    /// Below the number of servers. It stays the same when the origins change roles.
    pub id: usize,
    pub address: SocketAddr,
    /// Zero until the server has given us one.
    pub cookie: u64,
    ipv6: Option<Ipv6Route>,
}

impl Server {
    /// Asks for a cookie by IPv6, if it is time to. That shows both that IPv6 works, and that the
    /// address which others will be sent to is ours.
    pub fn probe_ipv6(&mut self, now: Instant, header: RequestHeader, net: &mut impl Net) {
        let Some(route) = self.ipv6.as_mut().filter(|route| now >= route.next_probe) else {
            return;
        };
        (route.next_probe, route.retry) = (now + route.retry, (route.retry * 2).min(IPV6_REFRESH));
        net.send_unconnected(route.address, &TrackerMessage::PeerRequest(header, 0).write());
    }

    /// Returns whether `proof` is the answer to [`Self::probe_ipv6`].
    pub fn take_ipv6_cookie(&mut self, now: Instant, proof: ProvenAddress) -> bool {
        let Some(route) = self.ipv6.as_mut().filter(|_| is_ipv6(proof.address)) else {
            return false;
        };
        (route.proof, route.next_probe, route.retry) =
            (Some(proof), now + IPV6_REFRESH, IPV6_RETRY);
        true
    }

    /// Returns whether the cookie is new, which means that the server ignored what we last said.
    pub fn take_cookie(&mut self, now: Instant, cookie: u64) -> bool {
        let old = std::mem::replace(&mut self.cookie, cookie);
        // The server may have restarted, which voids the other cookie too.
        if let Some(route) = self.ipv6.as_mut().filter(|_| old != cookie && old != 0) {
            route.next_probe = now;
        }
        old != cookie
    }

    /// Our IPv6 address, with this server's cookie for it.
    pub fn ipv6_proof(&self) -> Option<ProvenAddress> {
        self.ipv6.as_ref()?.proof
    }
}

pub(in crate::viewer) struct TrackerClient {
    /// The separate trackers, then the passive origin if there is one, then the active origin.
    pub servers: Vec<Server>,
    /// If there are two origins, whether the active one is the standby.
    uses_standby: Option<bool>,
    /// Requests go by TCP, so a late answer is not a lost one.
    pub is_reliable: bool,
    pub credentials: Option<Box<Credentials>>,
    /// Goes with whatever is next sent to the active origin.
    pub screen: Option<ScreenReport>,
}

impl TrackerClient {
    pub fn new(config: &ViewerConfig, rng: &mut impl Rng) -> Self {
        let trackers = &config.trackers;
        let first = rng.random_range(0..trackers.len().max(1) as u32) as usize;
        let chosen =
            trackers.iter().cycle().skip(first).take(trackers.len().min(SEPARATE_TRACKERS));
        let addresses = chosen.chain(&config.standby).chain([&config.origin]);
        let server = |(id, &address)| Server { id, address, cookie: 0, ipv6: None };
        let credentials = |ticket| Box::new(Credentials::new(ticket, config.stream, &rng.random()));
        Self {
            servers: addresses.enumerate().map(server).collect(),
            uses_standby: config.standby.map(|_| false),
            is_reliable: false,
            credentials: config.ticket.clone().map(credentials),
            screen: None,
        }
    }

    pub fn set_ipv6_route(&mut self, ipv4: SocketAddr, address: SocketAddr) {
        for server in self.servers.iter_mut().filter(|server| server.address == ipv4) {
            let next_probe = Instant::LONG_AGO;
            server.ipv6 = Some(Ipv6Route { address, proof: None, next_probe, retry: IPV6_RETRY });
        }
    }

    pub fn index_of(&self, address: SocketAddr) -> Option<usize> {
        self.servers.iter().position(|server| server.address == address)
    }

    /// The index of the origin that we take to be active.
    pub fn active(&self) -> usize {
        self.servers.len() - 1
    }

    /// If there are two origins, whether the active one is the standby.
    pub fn uses_standby(&self) -> Option<bool> {
        self.uses_standby
    }

    /// The index of the other origin, if there is one.
    pub fn passive(&self) -> Option<usize> {
        self.uses_standby.map(|_| self.active() - 1)
    }

    /// Servers from this index on are origins.
    pub fn first_origin(&self) -> usize {
        self.passive().unwrap_or(self.active())
    }

    /// The active origin's address.
    pub fn origin(&self) -> SocketAddr {
        self.servers[self.active()].address
    }

    pub fn origin_cookie(&self) -> u64 {
        self.servers[self.active()].cookie
    }

    pub fn is_origin(&self, address: SocketAddr) -> bool {
        self.origin() == address
    }

    /// Whether `address` is an origin's, active or not.
    pub fn is_any_origin(&self, address: SocketAddr) -> bool {
        self.servers[self.first_origin()..].iter().any(|server| server.address == address)
    }

    /// Takes the standby, or else the primary, for the active origin. Returns whether that is a change.
    pub fn use_origin(&mut self, standby: bool) -> bool {
        let is_change = self.uses_standby == Some(!standby);
        if is_change {
            let active = self.active();
            self.servers.swap(active - 1, active);
            self.uses_standby = Some(standby);
        }
        is_change
    }

    /// Whether the standby is the active origin, if the one at `address` is right that it `is_passive`.
    pub fn is_standby_active(&self, address: SocketAddr, is_passive: bool) -> Option<bool> {
        let uses_standby = self.uses_standby.filter(|_| self.is_any_origin(address))?;
        Some(uses_standby != (self.is_origin(address) == is_passive))
    }

    /// Gives a new address to the standby, if there is one, or else to the primary.
    pub fn move_origin(&mut self, standby: bool, address: SocketAddr) {
        let is_active = self.uses_standby.unwrap_or(false) == standby;
        if let Some(index) = if is_active { Some(self.active()) } else { self.passive() } {
            self.servers[index].address = address;
        }
    }

    /// Whether the origin would listen: a viewer with a ticket must first have its pass.
    pub fn may_call_origin(&self) -> bool {
        self.credentials.as_ref().is_none_or(|it| !it.wants_pass())
    }

    /// What checks others' passes, if the stream is paid for.
    pub fn pass_verifier(&self) -> Option<CredentialVerifier> {
        self.credentials.as_ref()?.verifier()
    }

    /// Shows the origin that signs in `stale` a `manifest` of a later epoch.
    pub fn send_stale_epoch(&self, stale: Epoch, manifest: Box<Manifest>, net: &mut impl Net) {
        let passive = self.passive().filter(|_| self.uses_standby != Some(stale.is_standby()));
        let Server { address, cookie, .. } = self.servers[passive.unwrap_or(self.active())];
        net.send_unconnected(address, &TrackerMessage::StaleEpoch { cookie, manifest }.write());
    }

    /// The origin at `address` seems to have told us, with this `token`, that our ticket has no room for our network.
    pub fn request_new_home(
        &mut self,
        now: Instant,
        address: SocketAddr,
        token: u64,
        net: &mut impl Net,
    ) {
        let Some(index) = self.index_of(address) else { return };
        let header =
            RequestHeader { token, cookie: self.servers[index].cookie, ..Default::default() };
        if let Some(request) =
            self.credentials.as_mut().and_then(|it| it.request_new_home(now, header))
        {
            self.send(index, request, net);
        }
    }

    /// Sends a request to the server at `index`, with our pass if we have one.
    pub fn send(&self, index: usize, request: TrackerMessage, net: &mut impl Net) {
        let Server { address, cookie, .. } = self.servers[index];
        let needs_pass = !matches!(request, TrackerMessage::SealedRequest(..));
        let credentials = self.credentials.as_ref().filter(|_| needs_pass);
        let shown = credentials.and_then(|it| match index < self.first_origin() {
            true => it.show_separate_tracker(cookie),
            false => it.show_tracker(cookie),
        });
        let request = match shown {
            Some(shown) => TrackerMessage::WithCredential(shown, Box::new(request)),
            None => request,
        };
        let mut payload = request.write();
        credentials.and_then(|it| it.mac_key(cookie)).inspect(|key| key.add_mac(&mut payload));
        net.send_unconnected(address, &payload);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::webrtc::tab_address;

    #[test]
    fn a_cookie_that_came_by_websocket_is_no_proof_of_ipv6() {
        let (address, next_probe) = ("[2001:db8::1]:443".parse().unwrap(), Instant::ZERO);
        let ipv6 = Some(Ipv6Route { address, proof: None, next_probe, retry: IPV6_RETRY });
        let mut server = Server { id: 0, address: ([192, 0, 2, 1], 443).into(), cookie: 0, ipv6 };
        let mut is_taken =
            |address| server.take_ipv6_cookie(Instant::ZERO, ProvenAddress { address, cookie: 7 });
        assert!(!is_taken(tab_address(&Default::default(), [11, 0, 0, 1].into())));
        assert!(is_taken("[2001:db8::2]:5000".parse().unwrap()));
    }
}
