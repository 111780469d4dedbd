//! What a viewer knows of its machine and of the broadcaster's servers.
//!
//! None of it depends on a rendition, so there is one [`Host`] however many a viewer carries. Each
//! subscription borrows it for the length of a call.

pub(super) mod clock_sync;
mod latest_epoch;
pub(super) mod nat;
pub(super) mod nat_filtering;
pub(super) mod tracker_choice;
pub(super) mod tracker_client;
mod tracker_directory;
pub(super) mod uplink;

use std::net::SocketAddr;

use rand::Rng;

use self::clock_sync::ClockSync;
use self::latest_epoch::LatestEpoch;
use self::nat::{NatDetector, PathEvent};
use self::nat_filtering::FilterTest;
use self::tracker_client::TrackerClient;
use self::uplink::Uplink;
use super::config::ViewerConfig;
use crate::auth::CredentialVerifier;
use crate::prefix::{HomePrefixes, is_ipv6, is_on_link, may_contact};
use crate::wire::{
    Credential, Delegation, NoncePath, Reach, SignedTime, TimeNonce, TrackerMessage,
};
use crate::{
    Carrier, Instant, IpPrefix, LinkProfile, Links, Net, PeerAddress, Profile, Rate, StreamKey,
};

pub(super) struct Host {
    pub profile: Profile,
    /// Whether its owner lets it be in a swarm.
    pub uses_peers: bool,
    /// Until then nothing is fetched, unless a tracker says which renditions there are.
    pub awaits_ladder: Instant,
    pub links: Links,
    pub uplink: Uplink,
    pub home: HomePrefixes,
    pub nat: NatDetector,
    pub filter_test: FilterTest,
    pub clock: ClockSync,
    /// A time that a parent has brought, until every subscription has been told of it.
    pub relayed_time: Option<Box<SignedTime>>,
    pub trackers: TrackerClient,
    pub latest_epoch: LatestEpoch,
    /// What checks relays' passes by the origin's date. It is `None` until the origin has signed its
    /// time.
    pub calendar: Option<CredentialVerifier>,
    /// The origin's last signed time said that the stream is paid for.
    pub is_paid: bool,
    /// A server whose refusal cannot be judged until we have the time. It may be the only one alive.
    pub refuser: Option<SocketAddr>,
    /// What its owner said that it may upload, which is all that a relay has to go by.
    max_upload: Option<Rate>,
}

impl Host {
    pub fn new(config: &ViewerConfig, now: Instant, rng: &mut impl Rng) -> Self {
        let links = Links::new(config.profile);
        let filter_test =
            if links.own().traverses_nats { FilterTest::Over } else { FilterTest::Ready };
        Self {
            profile: config.profile,
            awaits_ladder: Instant::LONG_AGO,
            uses_peers: true,
            uplink: Uplink::new(&config.params.congestion, links.own(), config.max_upload, now),
            links,
            home: HomePrefixes::default(),
            nat: NatDetector::new(config.local),
            filter_test,
            clock: ClockSync::new(config.wall_clock),
            relayed_time: None,
            trackers: TrackerClient::new(config, rng),
            latest_epoch: LatestEpoch::default(),
            calendar: None,
            is_paid: false,
            refuser: None,
            max_upload: config.max_upload,
        }
    }

    pub fn reach(&self) -> Reach {
        self.nat.reach()
    }

    /// A handshake over `link` has completed, with the origin or else with `peer`, which says that it
    /// saw us at `seen_at`.
    pub fn on_connected(
        &mut self,
        peer: Option<SocketAddr>,
        link: LinkProfile,
        seen_at: SocketAddr,
    ) {
        // Where the carrier chose the path, a peer repeats the address that it was given. That is the
        // one in use only if we have no other.
        let is_witness = !link.traverses_nats || !self.reach().ipv6;
        self.nat.on_connected(peer);
        if peer.is_some() && is_witness && !self.links.own().traverses_nats {
            self.nat.on_seen_by_peer(seen_at);
        }
    }

    /// A handshake with `peer` has gone unanswered.
    pub fn on_unreachable(&mut self, peer: SocketAddr) {
        // A failure by IPv6 says nothing of our NAT, and a carrier that tries paths reports its own.
        let is_reported = self.links.own().traverses_nats && self.nat.has_public_address();
        // Any NAT that has let one connection through would let one through to an origin that was up.
        let is_outage = self.trackers.is_any_origin(peer) && self.nat.has_connected;
        if !is_ipv6(peer) && !is_reported && !is_outage {
            self.nat.on_event(PathEvent::Failed);
        }
    }

    pub fn prefer_carrier(&mut self, carrier: Carrier) {
        self.links.prefer(carrier);
        self.uplink.link = self.links.own();
    }

    /// Returns whether that is a change.
    pub fn set_max_upload(&mut self, limit: Option<Rate>) -> bool {
        self.uplink.set_limit(limit);
        std::mem::replace(&mut self.max_upload, limit) != limit
    }

    /// Takes a signed time. Returns whether the origin signed it in response to a request of ours.
    pub fn take_time(
        &mut self,
        now: Instant,
        time: &SignedTime,
        path: Option<&NoncePath>,
        stream: &StreamKey,
    ) -> bool {
        let is_taken = self.clock.on_time(now, time, path, stream);
        if is_taken {
            self.follow_terms(now, time, stream);
        }
        is_taken
    }

    /// Takes a parent's answer, whose `path` and signature have been checked, if it is to a request of ours.
    pub fn take_relayed_time(
        &mut self,
        now: Instant,
        time: Box<SignedTime>,
        path: &NoncePath,
        stream: &StreamKey,
    ) {
        if self.clock.on_relayed_time(now, &time, path.nonce) {
            self.follow_terms(now, &time, stream);
            self.relayed_time = Some(time);
        }
    }

    fn follow_terms(&mut self, now: Instant, time: &SignedTime, stream: &StreamKey) {
        let dated = CredentialVerifier { stream: *stream, wall_clock: (time.date(), now) };
        (self.calendar, self.is_paid) = (Some(dated), time.wall_clock().is_some());
        (self.trackers.choice.has_time, self.refuser) = (true, None);
        if let Some(credentials) = &mut self.trackers.credentials {
            credentials.on_time(now, time);
            // On a free stream only a relay has a use for a pass, and no separate tracker gives any.
            if self.profile.has_screen() && credentials.wants_pass() {
                credentials.go_without();
            }
        }
    }

    /// Sends `nonce` to our server, unless parents are to have longer. See [`ClockSync::needs_server`].
    pub fn ask_server_time(
        &self,
        now: Instant,
        nonce: TimeNonce,
        can_spare_server: bool,
        net: &mut impl Net,
    ) {
        if self.clock.needs_server(now, can_spare_server) {
            let request = TrackerMessage::time_request(nonce, self.trackers.tracker_cookie());
            net.send_unconnected(self.trackers.tracker(), &request.write());
            let other = self.refuser.filter(|&it| !self.trackers.is_tracker(it));
            if let Some(server) = self.trackers.servers.iter().find(|it| Some(it.address) == other)
            {
                let request = TrackerMessage::time_request(nonce, server.cookie);
                net.send_unconnected(server.address, &request.write());
            }
        }
    }

    /// Takes a separate tracker's key. Returns whether a request that lacked it is worth repeating at once.
    pub fn take_delegation(&mut self, now: Instant, cookie: u64, delegation: Delegation) -> bool {
        let Some(credentials) = &mut self.trackers.credentials else { return false };
        credentials.on_delegation(now, cookie, delegation)
            && self.trackers.servers.iter().any(|it| it.cookie == cookie)
    }

    /// Takes the pass that the origin gave for our ticket. Returns whether it is good, and new.
    pub fn take_credential(&mut self, now: Instant, pass: Credential) -> bool {
        let Some(credentials) = &mut self.trackers.credentials else { return false };
        let is_taken = credentials.take(now, pass);
        if credentials.wants_pass() {
            // It may be on other terms, if those have changed once more.
            self.clock.refresh_soon();
        }
        let is_relay = is_taken && credentials.is_relay() && !self.profile.has_screen();
        if let Some(uplink) = self.max_upload.filter(|_| is_relay) {
            self.uplink.assume(now, uplink);
        }
        is_taken
    }

    /// Punches towards `viewers`, but once into each prefix, so that a list multiplies no flood.
    pub fn punch_towards(&mut self, viewers: &[SocketAddr], net: &mut impl Net) {
        for (index, &viewer) in viewers.iter().enumerate() {
            if self.may_contact(viewer) && !IpPrefix::is_shared(viewer, &viewers[..index]) {
                self.filter_test.on_punching(viewer);
                net.punch(viewer);
            }
        }
    }

    pub fn on_punch(&mut self, peer: PeerAddress) {
        if self.filter_test.on_punch(peer) {
            self.nat.on_event(PathEvent::Unsolicited);
        }
    }

    /// Whether a stranger may have us send to `address`.
    pub fn may_contact(&self, address: SocketAddr) -> bool {
        self.uses_peers
            && (may_contact(address, self.trackers.located_origin())
                || self.nat.private_address().is_some_and(|ours| is_on_link(address, ours)))
    }
}
