//! A viewer's session with one tracker: the secrets that they share, and when to announce there.

use std::net::SocketAddr;

use crate::auth::Credentials;
use crate::wire::{ProvenAddress, RequestHeader, TrackerMessage};
use crate::{Instant, Net, TimeDelta};

/// The least time between announcements, however much has changed.
const ANNOUNCE_PAUSE: TimeDelta = TimeDelta::millis(500);

/// A cookie for our IPv6 address is renewed this often, well within its life...
const IPV6_REFRESH: TimeDelta = TimeDelta::secs(120);
/// ...and a request for one is first repeated after this, and then after twice as long each time.
const IPV6_RETRY: TimeDelta = TimeDelta::millis(400);

/// A tracker's second address, where it sees our IPv6 one.
#[derive(Clone)]
struct Ipv6Route {
    server: SocketAddr,
    proof: Option<ProvenAddress>,
    next_probe: Instant,
    retry: TimeDelta,
}

pub(crate) struct TrackerSession {
    pub address: SocketAddr,
    pub cookie: u64,
    /// Our secret with this tracker alone, so that one cannot speak for another.
    pub token: u64,
    /// When to announce there next, and when that was last done.
    next_announce: Instant,
    announced: Instant,
    interval: TimeDelta,
    /// The room last announced there.
    room: u16,
    ipv6: Option<Ipv6Route>,
}

impl TrackerSession {
    pub fn new(address: SocketAddr, token: u64, now: Instant) -> Self {
        Self {
            address,
            cookie: 0,
            token,
            next_announce: now,
            announced: Instant::LONG_AGO,
            interval: TimeDelta::secs(2),
            room: 0,
            ipv6: None,
        }
    }

    /// Takes over the tracker of `other`, and the proofs of our addresses there.
    pub fn inherit(&mut self, other: &Self) {
        (self.address, self.cookie, self.ipv6) = (other.address, other.cookie, other.ipv6.clone());
    }

    pub fn set_ipv6_route(&mut self, server: SocketAddr) {
        let next_probe = Instant::LONG_AGO;
        self.ipv6 = Some(Ipv6Route { server, proof: None, next_probe, retry: IPV6_RETRY });
    }

    /// Asks for a cookie by IPv6, if it is time to. That shows both that IPv6 works, and that the
    /// address which others will be sent to is ours.
    pub fn probe_ipv6(&mut self, now: Instant, header: RequestHeader, net: &mut impl Net) {
        let Some(route) = self.ipv6.as_mut().filter(|it| now >= it.next_probe) else { return };
        (route.next_probe, route.retry) = (now + route.retry, (route.retry * 2).min(IPV6_REFRESH));
        let header = RequestHeader { token: self.token, cookie: 0, ..header };
        net.send_unconnected(route.server, &TrackerMessage::PeerRequest(header, 0).write());
    }

    /// Returns whether `proof` is the answer to [`Self::probe_ipv6`].
    pub fn take_ipv6_cookie(&mut self, now: Instant, proof: ProvenAddress) -> bool {
        let Some(route) = self.ipv6.as_mut().filter(|_| proof.address.is_ipv6()) else {
            return false;
        };
        (route.proof, route.next_probe, route.retry) =
            (Some(proof), now + IPV6_REFRESH, IPV6_RETRY);
        true
    }

    /// Fills in what is between us and this tracker alone.
    pub fn fill_in(&self, header: RequestHeader) -> RequestHeader {
        let ipv6_address = self.ipv6.as_ref().and_then(|route| route.proof);
        RequestHeader { cookie: self.cookie, token: self.token, ipv6_address, ..header }
    }

    /// Returns whether the cookie is new. If so, the tracker has ignored us, and an announcement is due.
    pub fn take_cookie(&mut self, now: Instant, cookie: u64) -> bool {
        let old = std::mem::replace(&mut self.cookie, cookie);
        let is_new = old != cookie;
        // The tracker may have restarted, which voids the other cookie too.
        if let Some(route) = self.ipv6.as_mut().filter(|_| is_new && old != 0) {
            route.next_probe = now;
        }
        if is_new {
            (self.next_announce, self.announced) = (now, Instant::LONG_AGO);
        }
        is_new
    }

    /// The tracker has answered an announcement, and wants the next after `interval`.
    pub fn on_announce_ack(&mut self, interval: TimeDelta) {
        (self.interval, self.next_announce) = (interval, self.announced + interval);
    }

    /// The tracker will count us without announcements. They resume if a socket to it opens again.
    pub fn stop_announcing(&mut self) {
        (self.next_announce, self.room) = (Instant::NEVER, u16::MAX);
    }

    pub fn repeat_announce(&mut self, now: Instant) {
        self.next_announce = now;
    }

    pub fn announce_soon(&mut self) {
        self.next_announce = self.next_announce.min(self.announced + ANNOUNCE_PAUSE);
    }

    /// Whether its turn has come, or its idea of our `room` is far too low for our `upload_lanes`.
    pub fn is_announce_due(&self, now: Instant, room: u16, upload_lanes: u16) -> bool {
        let outdated = room.saturating_sub(self.room) > (upload_lanes / 3).max(3);
        let pause = if self.room == 0 { ANNOUNCE_PAUSE / 5 } else { ANNOUNCE_PAUSE };
        now >= self.next_announce || (outdated && now - self.announced >= pause)
    }

    /// The answer puts the next announcement off; without one, this is tried again soon.
    pub fn on_announced(&mut self, now: Instant, room: u16) {
        (self.announced, self.next_announce, self.room) =
            (now, now + (self.interval / 4).max(ANNOUNCE_PAUSE), room);
    }

    pub fn send_unconnected(
        &self,
        payload: TrackerMessage,
        credentials: Option<&Credentials>,
        net: &mut impl Net,
    ) {
        let payload =
            match credentials.and_then(|credentials| credentials.show_tracker(self.cookie)) {
                Some(shown) => TrackerMessage::WithCredential(shown, Box::new(payload)),
                None => payload,
            };
        net.send_unconnected(self.address, &payload.write());
    }
}
