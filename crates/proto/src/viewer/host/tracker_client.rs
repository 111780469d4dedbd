//! The one tracker that a viewer calls, the origins, and its proofs to them of who and where it is.
//!
//! What it has asked of them for one rendition is that subscription's `Registration`.

use std::net::SocketAddr;

use rand::Rng;

use super::tracker_choice::{Standing, TrackerChoice};
use super::tracker_directory::TrackerDirectory;
use crate::auth::{CredentialVerifier, Credentials};
use crate::prefix::is_ipv6;
use crate::viewer::config::ViewerConfig;
use crate::wire::{
    AdmissionDecision, Headcount, ListVersion, PeerResponse, ProvenAddress, RequestHeader,
    ScreenReport, TrackerList, TrackerMessage,
};
use crate::{Epoch, Instant, Manifest, Net, Profile, StreamKey, TimeDelta};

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

impl Ipv6Route {
    fn to(address: SocketAddr) -> Self {
        Self { address, proof: None, next_probe: Instant::LONG_AGO, retry: IPV6_RETRY }
    }
}

/// One tracker, which may be an origin's.
pub(in crate::viewer) struct Server {
    /// It is never used for another. It stays the same when the origins change roles.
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
    /// The separate tracker that we call, if any, then the passive origin if there is one, then the
    /// active origin. A relay has every separate tracker here.
    pub servers: Vec<Server>,
    pub choice: TrackerChoice,
    next_id: usize,
    /// Each tracker has a swarm of its own, and a relay feeds them all.
    calls_all: bool,
    /// The active origin wants the passive one to know us too.
    pub calls_standby: bool,
    /// If there are two origins, whether the active one is the standby.
    uses_standby: Option<bool>,
    /// Each server's IPv6 address, after the one that we call it by.
    ipv6_routes: Vec<(SocketAddr, SocketAddr)>,
    /// Requests go by TCP, so a late answer is not a lost one.
    pub is_reliable: bool,
    is_page: bool,
    /// See [`PeerResponse::is_rush`]. It is the last that our tracker has said with a verdict.
    pub is_rush: bool,
    pub credentials: Option<Box<Credentials>>,
    /// Goes with whatever is next sent to our tracker.
    pub screen: Option<ScreenReport>,
    /// Goes with each announcement there.
    pub headcount: Option<Headcount>,
    /// Goes with each announcement of room.
    pub card: Option<crate::wire::StandingCard>,
}

impl TrackerClient {
    pub fn new(config: &ViewerConfig, rng: &mut impl Rng) -> Self {
        let (seed, is_page) = (rng.random::<u32>(), config.profile == Profile::Browser);
        let directory = TrackerDirectory::new(config.trackers.clone(), is_page, seed.into());
        let origins = config.standby.iter().chain([&config.origin]);
        let server = |(id, &address)| Server { id, address, cookie: 0, ipv6: None };
        let credentials = |ticket| Box::new(Credentials::new(ticket, config.stream, &rng.random()));
        let mut client = Self {
            servers: origins.enumerate().map(server).collect(),
            choice: TrackerChoice::new(directory, 1.0 + f64::from(seed as u8) / 512.0),
            next_id: 2,
            calls_all: !config.profile.has_screen(),
            calls_standby: false,
            ipv6_routes: Vec::new(),
            uses_standby: config.standby.map(|_| false),
            is_reliable: is_page,
            is_rush: false,
            is_page,
            credentials: config.ticket.clone().map(credentials),
            screen: None,
            headcount: None,
            card: None,
        };
        client.follow_choice();
        client
    }

    /// Moves to another tracker, if it is time to. Each `Registration` must then `follow`.
    pub fn tick(&mut self, now: Instant, standing: Standing) {
        if self.choice.directory.take_change() {
            self.choice.on_directory_changed(standing);
            self.follow_choice();
        }
        if !self.calls_all {
            let chosen = self.choice.chosen();
            self.choice.tick(now, self.tracker(), standing, self.uses_tcp());
            if self.choice.chosen() != chosen {
                self.follow_choice();
            }
        }
    }

    /// Calls `server` afresh, if that is a separate tracker, and says whether it is.
    pub fn return_to(&mut self, server: SocketAddr) -> bool {
        let is_tracker = !self.calls_all && !self.is_any_origin(server);
        if is_tracker {
            self.choice.move_to(Some(server));
            self.follow_choice();
        }
        is_tracker
    }

    fn follow_choice(&mut self) {
        let wanted: Vec<_> = match self.calls_all {
            true => self.choice.directory.live().collect(),
            false => self.choice.chosen().into_iter().collect(),
        };
        for index in (0..self.first_origin()).rev() {
            if !wanted.contains(&self.servers[index].address) {
                self.servers.remove(index);
            }
        }
        for address in wanted {
            if self.index_of(address).is_none() {
                let route = self.ipv6_routes.iter().find(|(ipv4, _)| *ipv4 == address);
                let ipv6 = route.map(|&(_, ipv6)| Ipv6Route::to(ipv6));
                self.servers.insert(0, Server { id: self.next_id, address, cookie: 0, ipv6 });
                self.next_id += 1;
            }
        }
    }

    pub fn set_ipv6_route(&mut self, ipv4: SocketAddr, address: SocketAddr) {
        self.ipv6_routes.retain(|&(known, _)| known != ipv4);
        self.ipv6_routes.push((ipv4, address));
        for server in self.servers.iter_mut().filter(|server| server.address == ipv4) {
            server.ipv6 = Some(Ipv6Route::to(address));
        }
    }

    /// The second address of the server that we call at `ipv4` has turned out to be a translator's, as DNS64 makes up.
    pub fn drop_ipv6_route(&mut self, ipv4: SocketAddr) {
        self.ipv6_routes.retain(|&(known, _)| known != ipv4);
        self.servers.iter_mut().filter(|it| it.address == ipv4).for_each(|it| it.ipv6 = None);
    }

    /// The index of the tracker that we call for everything. It may be the active origin's own.
    pub fn current(&self) -> usize {
        if self.has_separate_tracker() { 0 } else { self.active() }
    }

    /// Whether we call a separate tracker in the origins' place.
    pub fn has_separate_tracker(&self) -> bool {
        !self.calls_all && self.first_origin() > 0
    }

    /// The address of the [current](Self::current) tracker.
    pub fn tracker(&self) -> SocketAddr {
        self.servers[self.current()].address
    }

    pub fn tracker_cookie(&self) -> u64 {
        self.servers[self.current()].cookie
    }

    pub fn is_tracker(&self, address: SocketAddr) -> bool {
        self.tracker() == address
    }

    /// Whether the server at `address` speaks for the broadcast: it is our tracker, or an origin.
    pub fn is_authority(&self, address: SocketAddr) -> bool {
        self.is_tracker(address) || self.is_any_origin(address)
    }

    /// Whether we call the server at `index` even while our tracker answers.
    pub fn is_called(&self, index: usize) -> bool {
        index == self.current()
            || self.calls_all
            || (self.calls_standby && !self.has_separate_tracker())
    }

    /// Whom to ask when the server at `index` has been no help. If it `is_silent`, the other origin
    /// may have taken over.
    pub fn next_after(&self, index: usize, is_silent: bool) -> usize {
        let next = (index + 1) % self.servers.len();
        let may_ask = self.is_called(next) || (is_silent && self.may_ask(next));
        if may_ask { next } else { self.current() }
    }

    /// Whether the server at `index` may ever be asked for a place or for parents, until we move.
    pub fn may_ask(&self, index: usize) -> bool {
        index == self.current() || !self.has_separate_tracker()
    }

    /// Whether requests go by TCP, or will once a socket has opened.
    pub fn uses_tcp(&self) -> bool {
        self.is_page || self.is_reliable
    }

    /// For [`RequestHeader::list`]. One who `is_admitted` hears of new lists from manifests.
    pub fn list_to_show(&self, now: Instant, is_admitted: bool) -> ListVersion {
        if is_admitted { ListVersion::default() } else { self.choice.directory.version(now) }
    }

    /// The server that we would call if our tracker failed. It may be the same.
    pub fn next_tracker(&self) -> SocketAddr {
        let origin = self.passive().filter(|_| !self.has_separate_tracker());
        let separate = self.choice.directory.next_after(self.choice.chosen());
        separate.unwrap_or(self.servers[origin.unwrap_or(self.active())].address)
    }

    /// Takes in a `list` that a server has sent. Returns whether it is genuine, and new.
    pub fn take_list(&mut self, now: Instant, list: &TrackerList, stream: &StreamKey) -> bool {
        let is_new = self.choice.directory.lacks(list.version) && list.is_signed_by(stream);
        if is_new {
            self.choice.directory.on_list(now, list);
            self.choice.is_referred = true;
        }
        is_new
    }

    /// A socket to `server` has failed to open.
    pub fn on_socket_refused(&mut self, server: SocketAddr, may_be_absent: bool) {
        if self.has_separate_tracker() && self.is_tracker(server) {
            self.choice.on_refused_socket(may_be_absent);
        }
    }

    /// Takes our tracker's headcount, and the active origin's word on whether to call the passive one too.
    pub fn on_answer(&mut self, from: SocketAddr, answer: &PeerResponse) {
        if self.is_tracker(from) {
            if answer.decision == AdmissionDecision::Admitted {
                self.is_rush = answer.is_rush;
            }
            self.headcount = answer.headcount.or(self.headcount).filter(|it| it.viewers > 0);
        }
        if self.is_origin(from) {
            self.calls_standby = !answer.is_crowd;
        }
    }

    /// The server at `from` has answered a request.
    pub fn on_reply(&mut self, from: SocketAddr) {
        if self.index_of(from).is_some_and(|it| self.may_ask(it)) {
            self.choice.on_reply();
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

    /// The same, or the other origin's while the active one's name has not been found.
    pub fn located_origin(&self) -> SocketAddr {
        let passive = self.passive().filter(|_| self.origin().ip().is_unspecified());
        self.servers[passive.unwrap_or(self.active())].address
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

    /// Whether the standby is the active origin, by the `is_passive` in an answer from `address`.
    pub fn is_standby_active(&self, address: SocketAddr, is_passive: bool) -> Option<bool> {
        let is_standby = self.is_origin(address) == self.uses_standby?;
        Some(is_passive != (is_standby && self.is_any_origin(address)))
    }

    /// The origin that an answer from `address` invites us to, given its `is_passive`.
    pub fn inviting_origin(&self, address: SocketAddr, is_passive: bool) -> SocketAddr {
        let other = self.passive().filter(|_| self.uses_standby != Some(is_passive));
        let named = self.servers[other.unwrap_or(self.active())].address;
        if self.is_any_origin(address) { address } else { named }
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
        // A separate tracker passes it on to both.
        let passive = passive.filter(|_| !self.has_separate_tracker());
        let Server { address, cookie, .. } = self.servers[passive.unwrap_or(self.current())];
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
    pub fn send(&mut self, index: usize, request: TrackerMessage, net: &mut impl Net) {
        // A dead passive origin is no reason to leave the active one, which may hold our lease.
        if index == self.current() {
            self.choice.on_request();
        }
        let Server { address, cookie, .. } = self.servers[index];
        let payload = match &self.credentials {
            Some(credentials) => credentials.write(request, cookie, index < self.first_origin()),
            None => request.write(),
        };
        net.send_unconnected(address, &payload);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::fixtures::{Notepad, address, at, key, rng};
    use crate::viewer::HttpSources;
    use crate::webrtc::tab_address;

    #[test]
    fn a_viewer_leaves_the_active_origin_for_its_own_silence_and_not_for_the_passive_ones() {
        let [origin, standby, tracker, local] = [1, 2, 3, 4].map(address);
        let config = ViewerConfig {
            profile: Profile::Native,
            stream: key().stream(),
            origin,
            standby: Some(standby),
            trackers: vec![tracker],
            local,
            player_buffer: TimeDelta::ZERO,
            wall_clock: None,
            max_upload: None,
            ticket: None,
            http: HttpSources::Edge,
            seed: [0; 32],
            params: &Params::DEFAULT,
        };
        let after_asking = |silent| {
            let mut client = TrackerClient::new(&config, &mut rng());
            client.choice.move_to(None);
            client.follow_choice();
            let index = client.index_of(silent).unwrap();
            for _ in 0..10 {
                let request = TrackerMessage::time_request(Default::default(), 0);
                client.send(index, request, &mut Notepad::default());
            }
            client.tick(at(0), Standing::Leaseholder);
            client.tick(at(3_000), Standing::Leaseholder);
            client.tracker()
        };
        assert_eq!([origin, standby].map(after_asking), [tracker, origin]);
    }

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
