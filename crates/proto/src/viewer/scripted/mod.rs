//! A browser's viewer as servers see it, light enough for one machine to run hundreds of thousands.
//!
//! What it says to servers, and when, is decided by a whole viewer's own [`Registration`], clock,
//! credentials and [`Lease`]. It has no connections and no video. In their place it follows a script:
//! its uplink is ample, and once it has a parent or a lease, it plays without a miss. See journal 1070.

mod actions;

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::actions::Actions;
pub use self::actions::ScriptedAction;
use super::config::ViewerConfig;
use super::discovery::join::Join;
use super::discovery::registration::Registration;
use super::edge::lease::Lease;
use super::event::State;
use super::host::Host;
use super::host::nat::PathEvent;
use super::host::tracker_choice::Standing;
use super::parents::Parents;
use super::parents::selection::{self, Need};
use super::screen::{Picture, ScreenMeter};
use crate::connection::unconnected_payload;
use crate::edge::{Purpose, Server};
use crate::tuning::LANES;
use crate::wire::{
    Moved, PeerResponse, ProvenAddress, RequestHeader, ScreenReport, TimeNonce, TrackerMessage,
};
use crate::{Carrier, Epoch, Instant, LinkProfile, Net, Params, PeerKey, StreamKey, TimeDelta};

/// From admission until a browser has opened a link and measured its uplink on it.
const MEASURING_TIME: TimeDelta = TimeDelta::millis(1_200);
/// Three streams' worth, so that nobody is queued for want of upload.
const UPLOAD_LANES: u16 = 3 * LANES as u16;
/// What a child books from each of its dozen parents.
const LANES_PER_CHILD: u16 = 3;
/// How far behind the origin it says that its picture is.
const DELAY: TimeDelta = TimeDelta::secs(3);

/// A viewer that deals with servers, and only pretends to watch.
pub struct ScriptedViewer {
    params: &'static Params,
    stream: StreamKey,
    host: Host,
    join: Join,
    registration: Registration,
    lease: Lease,
    /// Where it would fetch from.
    server: Server,
    screen: ScreenMeter,
    /// That of the stream which it pretends to play, or the default while it has none.
    epoch: Epoch,
    /// How many parents a whole viewer looks for at first.
    parents_wanted: usize,
    parents: Vec<SocketAddr>,
    /// The parents that have yet to answer, and when each was called.
    calls: Vec<(SocketAddr, Instant)>,
    children: u16,
    actions: Actions,
    rng: ChaCha8Rng,
}

impl ScriptedViewer {
    /// With this many parents, a browser finds the rest through them and asks no server.
    pub const ENOUGH_PARENTS: usize = 8;

    /// Asks to watch.
    pub fn new(config: &ViewerConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let mut host = Host::new(config, now, &mut rng);
        host.prefer_carrier(Carrier::Rtp);
        let no_parents = Parents::new(config.params, host.links.own());
        Self {
            params: config.params,
            stream: config.stream,
            join: Join::new(now),
            registration: Registration::new(&host.trackers, now, &mut rng),
            lease: Lease::new(rng.random(), now),
            server: if config.http.has_edge() { Server::Edge } else { Server::Origin },
            screen: ScreenMeter::new(&config.params.survey, now),
            epoch: Epoch::default(),
            parents_wanted: selection::need(&no_parents, now).parents,
            parents: Vec::new(),
            calls: Vec::new(),
            children: 0,
            actions: Actions { key: PeerKey(rng.random()), queue: Default::default() },
            host,
            rng,
        }
    }

    /// The next thing to do. Drain it after every call.
    pub fn poll_action(&mut self) -> Option<ScriptedAction> {
        self.actions.queue.pop_front()
    }

    /// Whether a tracker has let it in.
    pub fn is_admitted(&self) -> bool {
        self.join.is_admitted()
    }

    /// Whether it has verified a signed time.
    pub fn has_time(&self) -> bool {
        self.host.calendar.is_some()
    }

    /// Whether it may fetch the stream over HTTP.
    pub fn has_lease(&self, now: Instant) -> bool {
        self.lease.current(now).is_some()
    }

    /// Whether any parent is ready.
    pub fn has_parent(&self) -> bool {
        !self.parents.is_empty()
    }

    /// Whether [`Self::ENOUGH_PARENTS`] are ready.
    pub fn has_enough_parents(&self) -> bool {
        self.parents.len() >= Self::ENOUGH_PARENTS
    }

    /// Until when it will want nothing of a server, if it has joined.
    pub fn content_until(&self) -> Instant {
        match self.host.uses_peers {
            true if self.has_enough_parents() => Instant::NEVER,
            true => Instant::LONG_AGO,
            false => self.lease.renewal_due(),
        }
    }

    /// As [`Viewer::set_uses_peers`](crate::Viewer::set_uses_peers), before its first tick.
    pub fn set_uses_peers(&mut self, uses_peers: bool) {
        self.host.uses_peers = uses_peers;
    }

    /// Whether it allows peers.
    pub fn uses_peers(&self) -> bool {
        self.host.uses_peers
    }

    /// As [`Viewer::is_in_rush`](crate::Viewer::is_in_rush).
    pub fn is_in_rush(&self) -> bool {
        self.host.trackers.is_rush
    }

    /// As [`Viewer::take_over_join`](crate::Viewer::take_over_join).
    pub fn take_over_join(&mut self, token: u64) {
        self.registration.use_token(&self.host.trackers, token);
    }

    /// As [`Viewer::take_over_time`](crate::Viewer::take_over_time).
    pub fn take_over_time(&mut self, nonce: TimeNonce, sent: Instant, answered: Instant) {
        self.host.clock.expect_kept(nonce, sent, answered);
    }

    /// As [`Viewer::tracker`](crate::Viewer::tracker).
    pub fn tracker(&self) -> SocketAddr {
        self.host.trackers.tracker()
    }

    /// As [`Viewer::next_tracker`](crate::Viewer::next_tracker).
    pub fn next_tracker(&self) -> SocketAddr {
        self.host.trackers.next_tracker()
    }

    /// As [`Viewer::prefer_tracker`](crate::Viewer::prefer_tracker).
    pub fn prefer_tracker(&mut self, now: Instant, tracker: SocketAddr) {
        self.host.trackers.choice.directory.prefer(tracker);
        self.choose_tracker(now);
    }

    /// As [`Viewer::on_socket_refused`](crate::Viewer::on_socket_refused).
    pub fn on_socket_refused(&mut self, server: SocketAddr, may_be_absent: bool) {
        self.host.trackers.on_socket_refused(server, may_be_absent);
    }

    /// A link to `parent` would now open.
    pub fn on_parent_ready(&mut self, parent: SocketAddr) {
        self.calls.retain(|&(called, _)| called != parent);
        if !self.parents.contains(&parent) {
            self.parents.push(parent);
        }
        self.host.nat.on_event(PathEvent::PublicAddress { ipv6: false });
        self.host.nat.on_event(PathEvent::SameMapping);
    }

    /// A link from a child would now open.
    pub fn on_child_ready(&mut self) {
        self.children = self.children.saturating_add(1);
    }

    /// The swarm carries the stream in `epoch`. A viewer with a parent hears of that from a manifest,
    /// and one on the edge from that. Neither needs a server for its time.
    /// Returns whether it has followed a takeover.
    pub fn on_stream(&mut self, now: Instant, epoch: Epoch) -> bool {
        if let Some(grant) = self.lease.current(now) {
            self.lease.carry_over(now, Moved { epoch, term: epoch, keys: grant.keys });
        }
        let before = self.epoch;
        if !self.parents.is_empty() && epoch > self.epoch {
            self.epoch = epoch;
            self.registration.use_origin(&mut self.host.trackers, epoch.is_standby());
        }
        ![self.epoch, Epoch::default()].contains(&before)
    }

    /// As [`Role::on_tracker_connected`](crate::Role::on_tracker_connected). Call [`Self::tick`] next.
    pub fn on_tracker_connected(&mut self, now: Instant, tracker: SocketAddr) {
        self.host.trackers.is_reliable = true;
        if self.host.trackers.is_tracker(tracker) {
            self.host.clock.retry_now();
            self.lease.repeat_request(now);
        }
        self.registration.on_connected(now, &self.host.trackers, tracker);
    }

    /// Takes in a datagram that has come from the server at `from`.
    pub fn on_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) {
        let Some(message) = self.open(datagram) else { return };
        if message.token().is_some() {
            self.host.trackers.on_reply(from);
        }
        match message {
            TrackerMessage::TimeResponse(time) => {
                _ = self.host.take_time(now, &time, None, &self.stream)
            }
            TrackerMessage::TimeProof(time, path) => {
                _ = self.host.take_time(now, &time, Some(&path), &self.stream)
            }
            TrackerMessage::Trackers(_, list)
                if self.host.trackers.take_list(now, &list, &self.stream) =>
            {
                self.choose_tracker(now);
                self.registration.on_connected(now, &self.host.trackers, self.tracker());
                self.tick(now);
            }
            TrackerMessage::Credential(_, pass) => {
                if self.host.take_credential(now, *pass) {
                    self.registration.on_credential(now);
                }
                self.discover(now);
            }
            TrackerMessage::Delegation { cookie, delegation, .. } => {
                if self.host.take_delegation(now, cookie, *delegation) {
                    self.registration.on_credential(now);
                }
                self.discover(now);
            }
            TrackerMessage::Cookie { cookie, reflexive_address: address, .. } => {
                let (proof, has_played) = (ProvenAddress { address, cookie }, self.is_playing(now));
                self.registration.on_cookie(now, &mut self.host, from, proof, has_played);
                if self.host.trackers.credentials.is_some() {
                    self.lease.repeat_request(now);
                }
                self.discover(now);
            }
            TrackerMessage::PeerResponse(answer) => self.on_answer(now, from, &answer),
            TrackerMessage::EdgeResponse(response) if self.host.trackers.is_tracker(from) => {
                self.lease.on_response(now, &response, self.rng.random_range(0.75..1.25));
            }
            _ => {}
        }
    }

    /// Does whatever is due. Call it every tenth of a second or so.
    pub fn tick(&mut self, now: Instant) {
        self.choose_tracker(now);
        if let Some(nonce) = self.host.clock.poll(now, Epoch::default(), &mut self.rng) {
            let trackers = &self.host.trackers;
            let request = TrackerMessage::time_request(nonce, trackers.tracker_cookie());
            self.actions.send_unconnected(trackers.tracker(), &request.write());
        }
        self.report_screen(now);
        self.discover(now);
        self.keep_lease(now);
    }

    fn choose_tracker(&mut self, now: Instant) {
        let standing = match self.is_admitted() {
            true => Standing::Member,
            false if self.has_lease(now) => Standing::Leaseholder,
            false => Standing::Newcomer,
        };
        self.host.trackers.tick(now, standing);
        self.registration.follow(&self.host.trackers, &mut self.rng);
    }

    fn open(&self, datagram: &[u8]) -> Option<TrackerMessage> {
        match TrackerMessage::parse(unconnected_payload(datagram)?)? {
            TrackerMessage::SealedReply(it) => self.host.trackers.credentials.as_ref()?.open(&it),
            message => Some(message),
        }
    }

    fn is_playing(&self, now: Instant) -> bool {
        !self.parents.is_empty() || self.has_lease(now)
    }

    fn has_been_admitted_for(&self, now: Instant, time: TimeDelta) -> bool {
        self.join.is_admitted() && self.join.age(now) >= time
    }

    fn header(&self) -> RequestHeader {
        RequestHeader { versions: self.params.versions, ..RequestHeader::default() }
    }

    fn on_answer(&mut self, now: Instant, from: SocketAddr, answer: &PeerResponse) {
        if !self.host.uses_peers {
            let (answer, has_played) = ((from, answer.decision), self.is_playing(now));
            return self.registration.on_report_answered(
                now,
                &self.host.trackers,
                answer,
                has_played,
            );
        }
        let trackers = &mut self.host.trackers;
        if let Some(event) = self.registration.on_answer(now, trackers, from, answer, &self.join) {
            self.join.handle(now, event);
        }
        trackers.on_answer(from, answer);
        if self.epoch == Epoch::default()
            && let Some(standby) = trackers.is_standby_active(from, answer.is_passive)
        {
            self.registration.use_origin(trackers, standby);
        }
        for parent in answer.parents.iter().map(|it| it.address) {
            let is_new = !self.parents.contains(&parent)
                && self.calls.iter().all(|&(called, _)| called != parent);
            if is_new && self.join.is_admitted() {
                self.calls.push((parent, now));
                self.actions.queue.push_back(ScriptedAction::Call { parent, via: from });
            }
        }
    }

    fn report_screen(&mut self, now: Instant) {
        let (picture, standing) = match self.is_playing(now) {
            true => (Picture::Moving(DELAY), (State::Live, Some(now))),
            false => (Picture::Still, (State::Connecting, None)),
        };
        self.screen.on_picture(now, picture);
        let report = self.screen.report(now, standing, self.host.clock.rtt() / 2);
        self.host.trackers.screen = Some(ScreenReport { is_browser: true, ..report });
    }

    fn discover(&mut self, now: Instant) {
        if !self.host.uses_peers {
            let header = self.header();
            return self.registration.report(now, &mut self.host, header, &mut self.actions);
        }
        self.calls.retain(|&(_, called)| now - called < LinkProfile::RTP.setup_time);
        let counted = self.parents.len() + self.calls.len();
        let urgent = counted < Self::ENOUGH_PARENTS;
        let parents = if urgent { self.parents_wanted.saturating_sub(counted) } else { 0 };
        let header = RequestHeader {
            distance: self.host.clock.rtt().as_4ms(),
            age_s: (self.join.age(now).as_millis() / 1_000).min(u16::MAX.into()) as u16,
            reach: self.host.reach(),
            nat_untested: !self.host.nat.is_tested(),
            admitted: self.join.is_admitted(),
            upload_lanes: self.has_been_admitted_for(now, MEASURING_TIME).then_some(UPLOAD_LANES),
            ..self.header()
        };
        let Self { registration, host: Host { trackers, .. }, actions, .. } = self;
        registration.ask(now, trackers, Need { parents, urgent }, header, actions);
        if let Some(lanes) = header.upload_lanes {
            let room = lanes.saturating_sub(self.children.saturating_mul(LANES_PER_CHILD));
            registration.announce(now, trackers, header, room, actions);
        }
    }

    /// A browser that reaches no parent asks for the stream over HTTP.
    fn keep_lease(&mut self, now: Instant) {
        self.lease.is_served = self.server == Server::Edge && self.has_lease(now);
        if self.has_lease(now) {
            let allowed = self.lease.tokens(now);
            self.lease.pay(now, allowed);
        }
        let request = if !self.parents.is_empty() {
            self.lease.release(now)
        } else if (!self.host.uses_peers
            || self.has_been_admitted_for(now, self.params.edge.start_patience))
            && self.host.trackers.may_call_origin()
            && self.lease.needs_renewal(now)
        {
            self.lease.request(now, (Purpose::NoPath, true), self.server, false)
        } else {
            None
        };
        if let Some(request) = request {
            let (header, trackers) = (self.header(), &mut self.host.trackers);
            let tracker = trackers.current();
            self.registration.request_lease(trackers, tracker, request, header, &mut self.actions);
        }
    }
}
