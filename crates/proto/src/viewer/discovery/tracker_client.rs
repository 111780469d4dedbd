//! A viewer's dealings with trackers: asking to be let in, asking for parents, and announcing.

use std::net::SocketAddr;

use rand::Rng;

use super::join::{Join, JoinEvent};
use super::nat::NatDetector;
use super::qoe::QoeStats;
use super::tracker_session::TrackerSession;
use crate::auth::Credentials;
use crate::diagnostics::Diagnostic;
use crate::tuning::OVERLOAD_TIME;
use crate::viewer::parents::selection::Need;
use crate::webrtc::is_tab;
use crate::wire::{
    AdmissionDecision, Announcement, EdgeRequest, Nat, PeerResponse, ProvenAddress, QoeReport,
    Reach, RequestHeader, ScreenReport, TrackerMessage,
};
use crate::{Instant, JoinStep, Net, Refusal, TimeDelta};

/// Besides the origin's, a viewer uses this many trackers, drawn from those in the link.
const SEPARATE_TRACKERS: usize = 2;
/// The least time between requests for parents when lanes have none...
const URGENT_ASK_PAUSE: TimeDelta = TimeDelta::millis(350);
/// ...and otherwise.
const ASK_PAUSE: TimeDelta = TimeDelta::millis(1_500);
/// How long to wait for a tracker whose round trip is not known...
const FIRST_REPLY_TIME: TimeDelta = TimeDelta::millis(300);
/// ...and beyond the round trip for one whose is.
const REPLY_SLACK: TimeDelta = TimeDelta::millis(80);
/// TCP has usually mended a loss in this time.
const RELIABLE_REPLY_TIME: TimeDelta = TimeDelta::secs(1);
/// How long a viewer whose ticket was turned down waits to try again.
const DENIED_PAUSE: TimeDelta = TimeDelta::secs(5);

pub(crate) struct TrackerClient {
    /// The separate trackers, then the passive origin's if there is one, then the active origin's.
    sessions: Vec<TrackerSession>,
    /// If there are two origins, whether the active one is the standby.
    uses_standby: Option<bool>,
    /// The passive origin keeps us as a child, in case it must take over.
    pub is_child_of_passive: bool,
    /// The session that is asked next.
    current: usize,
    pub nat_detector: NatDetector,
    /// Our NAT as we described it in our last request, and in the last that was granted.
    asked_as: Nat,
    admitted_as: Nat,
    next_ask: Instant,
    asked: Instant,
    /// Requests in a row that went unanswered, and that were needed again straight after.
    unanswered: u8,
    repeats: u8,
    /// Requests go by TCP, so a late answer is not a lost one.
    is_reliable: bool,
    has_stopped_announcing: bool,
    /// Until then the last tracker to name parents is taken to be overloaded.
    overload_ends: Instant,
    pub credentials: Option<Box<Credentials>>,
    pub qoe: QoeStats,
    pub screen: Option<ScreenReport>,
}

impl TrackerClient {
    pub fn new(
        origin: SocketAddr,
        standby: Option<SocketAddr>,
        trackers: &[SocketAddr],
        local: SocketAddr,
        now: Instant,
        rng: &mut impl Rng,
    ) -> Self {
        let first = rng.random_range(0..trackers.len().max(1) as u32) as usize;
        let chosen =
            trackers.iter().cycle().skip(first).take(trackers.len().min(SEPARATE_TRACKERS));
        let session = |&address| TrackerSession::new(address, rng.random(), now);
        Self {
            sessions: chosen.chain(&standby).chain([&origin]).map(session).collect(),
            uses_standby: standby.map(|_| false),
            is_child_of_passive: false,
            current: usize::from(trackers.is_empty() && standby.is_some()),
            nat_detector: NatDetector::new(local),
            asked_as: Nat::Cone,
            admitted_as: Nat::Cone,
            next_ask: now,
            asked: Instant::LONG_AGO,
            unanswered: 0,
            repeats: 0,
            is_reliable: false,
            has_stopped_announcing: false,
            overload_ends: now,
            credentials: None,
            qoe: QoeStats::new(now),
            screen: None,
        }
    }

    pub fn inherit(&mut self, other: &Self) {
        self.sessions.iter_mut().zip(&other.sessions).for_each(|(it, other)| it.inherit(other));
        (self.current, self.uses_standby) = (other.current, other.uses_standby);
        self.nat_detector = other.nat_detector.clone();
        self.credentials = other.credentials.clone();
    }

    pub fn reach(&self) -> Reach {
        self.nat_detector.reach()
    }

    /// Whether we were admitted for a cone, and have since found that we can reach fewer.
    pub fn is_provisional(&self) -> bool {
        self.reach().nat > self.admitted_as.max(Nat::Cone)
    }

    pub fn set_ipv6_route(&mut self, server: SocketAddr, ipv6: SocketAddr) {
        let sessions = self.sessions.iter_mut().filter(|session| session.address == server);
        sessions.for_each(|session| session.set_ipv6_route(ipv6));
    }

    pub fn probe_ipv6(&mut self, now: Instant, header: RequestHeader, net: &mut impl Net) {
        self.sessions.iter_mut().for_each(|session| session.probe_ipv6(now, header, net));
    }

    /// The tracker that a tracker message with `token` comes from, whatever its source says.
    pub fn sender(&self, token: u64) -> Option<SocketAddr> {
        self.sessions.iter().find(|session| session.token == token).map(|session| session.address)
    }

    pub fn has_stopped_announcing(&self) -> bool {
        self.has_stopped_announcing
    }

    pub fn is_tracker_overloaded(&self, now: Instant) -> bool {
        now < self.overload_ends
    }

    /// Whether trackers have stopped answering, or are not finding what we need.
    pub fn is_stuck(&self) -> bool {
        self.unanswered >= 2 || self.repeats >= 3
    }

    /// Something has changed that a tracker would want to know before our turn comes.
    pub fn ask_soon(&mut self, now: Instant) {
        self.next_ask = self.next_ask.min(now);
    }

    /// Brings the next announcement to the origin forward, since its answer may hold an invitation.
    pub fn call_origin_soon(&mut self) {
        if let Some(session) = self.sessions.last_mut() {
            session.announce_soon();
        }
    }

    /// Cuts short the wait that it was given, unless a request is under way.
    pub fn ask_origin_now(&mut self, now: Instant) {
        if self.unanswered == 0 {
            (self.current, self.next_ask) = (self.sessions.len() - 1, now);
        }
    }

    /// Whatever was waiting for a tab's socket to `tracker` is said again.
    pub fn on_connected(&mut self, now: Instant, tracker: SocketAddr) {
        let Some(index) = self.sessions.iter().position(|it| it.address == tracker) else { return };
        self.is_reliable = true;
        self.sessions[index].repeat_announce(now);
        if self.unanswered > 0 {
            (self.current, self.next_ask, self.unanswered, self.repeats) = (index, now, 0, 0);
        }
    }

    pub fn on_cookie(
        &mut self,
        now: Instant,
        from: SocketAddr,
        cookie: u64,
        reflexive_address: SocketAddr,
    ) {
        let Some(index) = self.sessions.iter().position(|session| session.address == from) else {
            return;
        };
        let proof = ProvenAddress { address: reflexive_address, cookie };
        if self.sessions[index].take_ipv6_cookie(now, proof) {
            return self.nat_detector.on_seen_by_tracker(reflexive_address);
        }
        if !self.sessions[index].take_cookie(now, cookie) {
            return;
        }
        if self.unanswered > 0 && !(self.is_reliable && self.credentials.is_none()) {
            (self.current, self.next_ask, self.unanswered) = (index, now, 0);
        }
        if !is_tab(reflexive_address) {
            self.nat_detector.on_seen_by_tracker(reflexive_address);
        }
    }

    /// We have a pass, and can now ask to be let in.
    pub fn on_credential(&mut self, now: Instant) {
        (self.next_ask, self.unanswered, self.repeats) = (now, 0, 0);
    }

    /// Returns whether a denial stands. A separate tracker's clock may be wrong, so only the
    /// origin's does.
    pub fn on_denied(&mut self, now: Instant, from: SocketAddr) -> bool {
        let stands = self.is_any_origin(from);
        if stands {
            (self.unanswered, self.next_ask) = (0, now + DENIED_PAUSE);
            self.qoe.end_wait(now);
        }
        stands
    }

    /// Lets our entry lapse at every tracker, and does not ask to be admitted again before `until`.
    pub fn leave(&mut self, until: Instant) {
        (self.next_ask, self.unanswered) = (until, 0);
        // Answers still on their way, and entries still held, belong to the old tokens.
        self.sessions.iter_mut().for_each(|session| session.token = session.token.wrapping_add(1));
    }

    /// Whether the origin would listen: a viewer with a ticket must first have its pass.
    pub fn may_call_origin(&self) -> bool {
        self.credentials.as_ref().is_none_or(|it| it.credential_request().is_none())
    }

    pub fn send_edge_request(
        &self,
        request: EdgeRequest,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        let header = RequestHeader { screen: self.screen, ..header };
        self.request_lease(self.sessions.len() - 1, request, header, net);
    }

    /// The same to the origin that we take to be passive, if there is one.
    pub fn send_edge_request_to_passive(
        &self,
        request: EdgeRequest,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        if self.uses_standby.is_some() {
            self.request_lease(self.first_origin(), request, header, net);
        }
    }

    fn request_lease(
        &self,
        index: usize,
        request: EdgeRequest,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        let origin = &self.sessions[index];
        let header = RequestHeader { cookie: origin.cookie, token: origin.token, ..header };
        let EdgeRequest { purpose, whole_stream, .. } = request;
        net.log(Diagnostic::LeaseRequested { purpose, whole_stream });
        let payload = TrackerMessage::EdgeRequest(header, request);
        origin.send_unconnected(payload, self.credentials.as_deref(), net);
    }

    /// The active origin, as far as we know.
    pub fn origin(&self) -> SocketAddr {
        self.sessions[self.sessions.len() - 1].address
    }

    /// Zero until the origin has given us one.
    pub fn origin_cookie(&self) -> u64 {
        self.sessions.last().map_or(0, |origin| origin.cookie)
    }

    /// The index of the first session that is with an origin.
    fn first_origin(&self) -> usize {
        self.sessions.len() - 1 - usize::from(self.uses_standby.is_some())
    }

    /// `header` as the tracker at `index` is to see it.
    fn header_for(&self, index: usize, header: RequestHeader) -> RequestHeader {
        let is_passive = self.uses_standby.is_some() && index == self.first_origin();
        let fed_by_origin =
            if is_passive { self.is_child_of_passive } else { header.fed_by_origin };
        let screen = self.screen.filter(|_| index == self.sessions.len() - 1);
        self.sessions[index].fill_in(RequestHeader { fed_by_origin, screen, ..header })
    }

    /// Whether `address` is an origin's, active or not.
    pub fn is_any_origin(&self, address: SocketAddr) -> bool {
        self.sessions[self.first_origin()..].iter().any(|it| it.address == address)
    }

    /// Takes the standby, or else the primary, for the active origin.
    pub fn use_origin(&mut self, standby: bool) {
        if self.uses_standby == Some(!standby) {
            let passive = self.first_origin();
            self.sessions.swap(passive, passive + 1);
            self.uses_standby = Some(standby);
            self.current = if self.current >= passive { passive + 1 } else { self.current };
        }
    }

    /// The origin at `address` says whether it is passive. For a viewer with no stream to go by.
    pub fn on_origin_state(&mut self, address: SocketAddr, is_passive: bool) {
        if let Some(uses_standby) = self.uses_standby.filter(|_| self.is_any_origin(address))
            && self.is_origin(address) == is_passive
        {
            self.use_origin(!uses_standby);
        }
    }

    pub fn is_origin(&self, address: SocketAddr) -> bool {
        self.sessions.last().is_some_and(|origin| origin.address == address)
    }

    /// Gives a new address to the standby, if there is one, or else to the primary.
    pub fn move_origin(&mut self, standby: bool, address: SocketAddr) {
        let is_active = self.uses_standby.unwrap_or(false) == standby;
        if is_active || self.uses_standby.is_some() {
            let index = self.sessions.len() - 1 - usize::from(!is_active);
            self.sessions[index].address = address;
        }
    }

    /// Takes in a tracker's verdict, and says what it means for our `join`.
    pub fn on_answer(
        &mut self,
        now: Instant,
        from: SocketAddr,
        answer: &PeerResponse,
        join: &Join,
    ) -> Option<JoinEvent> {
        let retry_after = answer.retry_after.clamp(TimeDelta::millis(200), TimeDelta::secs(60));
        if join.is_admitted() {
            self.qoe.end_wait(now);
        } else if self.is_origin(from) {
            self.qoe.wait_was_told(self.asked);
        }
        if answer.decision == AdmissionDecision::LastAnnounceAck {
            self.sessions.iter_mut().find(|session| session.address == from)?.stop_announcing();
            self.has_stopped_announcing = true;
            return None;
        }
        if let AdmissionDecision::AnnounceAck | AdmissionDecision::Shed = answer.decision {
            self.sessions
                .iter_mut()
                .find(|session| session.address == from)?
                .on_announce_ack(retry_after);
        } else {
            self.unanswered = 0;
            self.overload_ends = if answer.overloaded { now + OVERLOAD_TIME } else { now };
            self.next_ask =
                now + retry_after.max(URGENT_ASK_PAUSE * (1 + i64::from(self.repeats) / 4));
        }
        if answer.decision == AdmissionDecision::Admitted {
            self.admitted_as = self.asked_as;
        }
        let turned_away = matches!(
            answer.decision,
            AdmissionDecision::Queued(_) | AdmissionDecision::Full | AdmissionDecision::NoPath
        );
        let no_help = answer.parents.len() < 2 || self.is_stuck();
        if turned_away || (answer.decision != AdmissionDecision::AnnounceAck && no_help) {
            self.current = (self.sessions.iter().position(|session| session.address == from)? + 1)
                % self.sessions.len();
        }
        if turned_away && !join.is_admitted() {
            self.next_ask = now + retry_after;
        }
        match answer.decision {
            AdmissionDecision::Admitted if !join.is_admitted() => {
                self.repeats = 0;
                Some(JoinEvent::Reached(JoinStep::Admitted))
            }
            AdmissionDecision::Shed if join.is_admitted() => {
                self.leave(now + retry_after);
                Some(JoinEvent::Refused(Refusal::Shed))
            }
            AdmissionDecision::NoPath => {
                if join.is_admitted() {
                    self.leave(now + retry_after);
                }
                Some(JoinEvent::Refused(Refusal::NoPath))
            }
            AdmissionDecision::Queued(wait_s) => {
                Some(JoinEvent::Queued((wait_s > 0).then(|| TimeDelta::secs(wait_s.into()))))
            }
            AdmissionDecision::Full => Some(JoinEvent::Refused(Refusal::Full)),
            _ => None,
        }
    }

    /// Asks to be let in, or for the parents that we `need`, if it is time to.
    pub fn ask(&mut self, now: Instant, need: Need, header: RequestHeader, net: &mut impl Net) {
        let awaits_verdict = !header.admitted || header.provisional;
        if awaits_verdict && header.reach.nat != self.asked_as {
            self.next_ask = now;
        }
        let pressing = awaits_verdict || need.urgent;
        if !pressing && need.parents < 2 {
            (self.unanswered, self.repeats) = (0, 0);
            return;
        }
        if now < self.next_ask
            || (!pressing && now - self.asked < ASK_PAUSE * (1 + i64::from(self.repeats)))
        {
            return;
        }
        if self.unanswered > 0 {
            self.current = (self.current + 1) % self.sessions.len();
        } else {
            self.repeats = (self.repeats + 1).min(10);
        }
        self.unanswered = self.unanswered.saturating_add(1);
        let rtt = TimeDelta::from_4ms(header.distance);
        let timeout = if self.is_reliable {
            RELIABLE_REPLY_TIME
        } else if rtt == TimeDelta::ZERO {
            FIRST_REPLY_TIME
        } else {
            rtt + REPLY_SLACK
        };
        (self.asked, self.next_ask) =
            (now, now + timeout.max(TimeDelta::millis(100) * i64::from(self.unanswered.min(5))));
        let credential_request =
            self.credentials.as_ref().and_then(|credentials| credentials.credential_request());
        if credential_request.is_some() && self.current < self.first_origin() {
            // Either origin can give a pass, and the one that we take for active may be gone.
            let origins = self.sessions.len() - self.first_origin();
            self.current = self.sessions.len() - 1 - usize::from(self.unanswered / 3) % origins;
        }
        let session = &self.sessions[self.current];
        let queues_at_origin = !header.admitted && self.is_origin(session.address);
        let sample = if queues_at_origin { self.qoe.waiting(now) } else { QoeReport::default() };
        let header = self.header_for(self.current, RequestHeader { sample, ..header });
        self.asked_as = header.reach.nat;
        // Some will be gone, full or out of reach.
        let count = (need.parents + need.parents / 6 + usize::from(need.urgent)) as u8;
        let payload = match credential_request {
            Some(credential_request) => {
                TrackerMessage::CredentialRequest(header, Box::new(credential_request))
            }
            None => TrackerMessage::PeerRequest(header, count),
        };
        session.send_unconnected(payload, self.credentials.as_deref(), net);
    }

    /// Announces to each tracker whose turn has come, or whose idea of our room is far out.
    pub fn announce(&mut self, now: Instant, header: RequestHeader, room: u16, net: &mut impl Net) {
        let origin = self.sessions.len() - 1;
        // A viewer that has left has only its misses to tell, and only to the origin.
        let first = if header.admitted { 0 } else { origin };
        for index in first..=origin {
            let session = &mut self.sessions[index];
            if session.is_announce_due(now, room, header.upload_lanes.unwrap_or(0)) {
                session.on_announced(now, room);
                let sample =
                    if index == origin { self.qoe.take_playback() } else { QoeReport::default() };
                let (header, session) = (
                    self.header_for(index, RequestHeader { sample, ..header }),
                    &self.sessions[index],
                );
                let payload =
                    TrackerMessage::Announce(header, Announcement { key: net.key(), room });
                session.send_unconnected(payload, self.credentials.as_deref(), net);
            }
        }
    }
}
