//! A subscription's dealings with trackers: asking to be let in, asking for parents, and announcing.

use std::net::SocketAddr;

use rand::Rng;

use super::join::{Join, JoinEvent};
use super::qoe::QoeStats;
use crate::diagnostics::Diagnostic;
use crate::tuning::OVERLOAD_TIME;
use crate::viewer::host::Host;
use crate::viewer::host::tracker_client::TrackerClient;
use crate::viewer::parents::selection::Need;
use crate::wire::{
    AdmissionDecision, Announcement, Defaulter, EdgeRequest, Nat, PeerResponse, ProvenAddress,
    QoeReport, RequestHeader, TrackerMessage,
};
use crate::{Instant, JoinStep, Net, Refusal, TimeDelta};

/// The least time between requests for parents while some lanes have none.
const URGENT_ASK_PAUSE: TimeDelta = TimeDelta::millis(350);
/// The least time between other requests for parents.
const ASK_PAUSE: TimeDelta = TimeDelta::millis(1_500);
/// The least time between announcements, however much has changed.
const ANNOUNCE_PAUSE: TimeDelta = TimeDelta::millis(500);
/// How long to wait for a tracker whose round trip is not known.
const FIRST_REPLY_TIME: TimeDelta = TimeDelta::millis(300);
/// How long to wait beyond the round trip, once that is known.
const REPLY_SLACK: TimeDelta = TimeDelta::millis(80);
/// TCP has usually repaired a loss in this time.
const RELIABLE_REPLY_TIME: TimeDelta = TimeDelta::secs(1);
/// How often a viewer that allows no peers reports to the origin, once it plays.
const REPORT_INTERVAL: TimeDelta = TimeDelta::secs(10);

/// A withdrawal of consent is sent to a tracker this many times, unless it is answered.
const WITHDRAWALS: u8 = 10;
/// A tracker would heed no more reports than this.
const MAX_DEFAULTERS: usize = 3;

/// How long a tracker's `answer` has us wait, within reason.
pub(in crate::viewer) fn retry_after(answer: &PeerResponse) -> TimeDelta {
    answer.retry_after.clamp(TimeDelta::millis(200), TimeDelta::secs(60))
}

/// Our entry in one tracker's table.
struct Entry {
    /// Our secret with this tracker alone, so that one cannot speak for another.
    token: u64,
    next_announce: Instant,
    announced: Instant,
    /// How often the tracker wants announcements.
    interval: TimeDelta,
    /// The room last announced there.
    room: u16,
    /// The parents that have yet to be reported there, one in each announcement.
    defaulters: Vec<Defaulter>,
    /// How many more times it is to be told that we allow no peers, and when next.
    withdrawals: (u8, Instant),
}

impl Entry {
    /// Whether its turn has come, or its idea of our `room` is far too low for our `upload_lanes`.
    fn is_announce_due(&self, now: Instant, room: u16, upload_lanes: u16) -> bool {
        let is_outdated = room.saturating_sub(self.room) > (upload_lanes / 3).max(3);
        let pause = if self.room == 0 { ANNOUNCE_PAUSE / 5 } else { ANNOUNCE_PAUSE };
        let has_report = !self.defaulters.is_empty() && self.next_announce != Instant::NEVER;
        now >= self.next_announce || has_report || (is_outdated && now - self.announced >= pause)
    }
}

pub(in crate::viewer) struct Registration {
    /// By the id of the server.
    entries: Vec<Entry>,
    /// The passive origin keeps us as a child, in case it must take over.
    pub is_child_of_passive: bool,
    /// The index of the server that is asked next.
    current: usize,
    /// Our NAT as we described it in our last request.
    asked_as: Nat,
    /// The same in the last request that was granted.
    admitted_as: Nat,
    next_ask: Instant,
    asked: Instant,
    /// The server that our last request went to.
    asked_of: Option<SocketAddr>,
    /// Requests in a row that went unanswered.
    unanswered: u8,
    /// Requests in a row that were answered, and needed again straight after.
    repeats: u8,
    has_stopped_announcing: bool,
    /// Until then the last tracker to name parents is taken to be overloaded.
    overload_ends: Instant,
    pub qoe: QoeStats,
}

impl Registration {
    pub fn new(trackers: &TrackerClient, now: Instant, rng: &mut impl Rng) -> Self {
        let entry = |_| Entry {
            token: rng.random(),
            next_announce: now,
            announced: Instant::LONG_AGO,
            interval: TimeDelta::secs(2),
            room: 0,
            defaulters: Vec::new(),
            withdrawals: (0, now),
        };
        Self {
            entries: trackers.servers.iter().map(entry).collect(),
            is_child_of_passive: false,
            current: if trackers.first_origin() == 0 { trackers.active() } else { 0 },
            asked_as: Nat::Cone,
            admitted_as: Nat::Cone,
            next_ask: now,
            asked: Instant::LONG_AGO,
            asked_of: None,
            unanswered: 0,
            repeats: 0,
            has_stopped_announcing: false,
            overload_ends: now,
            qoe: QoeStats::new(now),
        }
    }

    /// Spares the trackers as far as our registration in an`other` rendition was told to.
    pub fn inherit(&mut self, other: &Self) {
        (self.admitted_as, self.overload_ends) = (other.admitted_as, other.overload_ends);
        self.has_stopped_announcing = other.has_stopped_announcing;
        for (entry, other) in self.entries.iter_mut().zip(&other.entries) {
            if other.next_announce == Instant::NEVER {
                (entry.next_announce, entry.room) = (Instant::NEVER, u16::MAX);
            }
        }
    }

    fn entry(&mut self, trackers: &TrackerClient, index: usize) -> &mut Entry {
        &mut self.entries[trackers.servers[index].id]
    }

    /// The server that a message with `token` comes from, whatever its source address says.
    pub fn sender(&self, trackers: &TrackerClient, token: u64) -> Option<SocketAddr> {
        let mut servers = trackers.servers.iter();
        servers.find(|server| self.entries[server.id].token == token).map(|server| server.address)
    }

    /// Whether we were admitted for a cone NAT, and have since found that ours is a worse `nat`.
    pub fn is_provisional(&self, nat: Nat) -> bool {
        nat > self.admitted_as.max(Nat::Cone)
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
    pub fn call_origin_soon(&mut self, trackers: &TrackerClient) {
        let entry = self.entry(trackers, trackers.active());
        entry.next_announce = entry.next_announce.min(entry.announced + ANNOUNCE_PAUSE);
    }

    /// We no longer allow peers. Every tracker that has heard from us must be told, and no other.
    pub fn on_consent_withdrawn(&mut self, now: Instant, trackers: &TrackerClient) {
        for server in trackers.servers.iter().filter(|it| it.cookie != 0) {
            self.entries[server.id].withdrawals = (WITHDRAWALS, now);
        }
    }

    /// Tells those that are due. The active origin hears it in every report.
    pub fn withdraw(
        &mut self,
        now: Instant,
        trackers: &TrackerClient,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        for index in 0..trackers.active() {
            let (left, due) = &mut self.entry(trackers, index).withdrawals;
            if *left > 0 && now >= *due {
                (*left, *due) = (*left - 1, now + ANNOUNCE_PAUSE);
                let header = self.header_for(trackers, index, header);
                let nothing = Announcement { key: net.key(), room: 0, defaulter: None };
                trackers.send(index, TrackerMessage::Announce(header, nothing), net);
            }
        }
    }

    /// The server at `from` has heard that we allow no peers. A viewer that has yet to play asks the
    /// origin again sooner, since it may have come before the renditions did.
    pub fn on_report_answered(
        &mut self,
        now: Instant,
        trackers: &TrackerClient,
        from: SocketAddr,
        has_played: bool,
    ) {
        if let Some(index) = trackers.index_of(from).filter(|&it| it != trackers.active()) {
            self.entry(trackers, index).withdrawals.0 = 0;
            return;
        }
        let pause = if has_played { REPORT_INTERVAL } else { REPORT_INTERVAL / 4 };
        self.entry(trackers, trackers.active()).next_announce = now + pause;
    }

    /// Cuts short the wait that it was given, unless a request is under way.
    pub fn ask_origin_now(&mut self, now: Instant, trackers: &TrackerClient) {
        if self.unanswered == 0 {
            (self.current, self.next_ask) = (trackers.active(), now);
        }
    }

    /// Takes the standby, or else the primary, for the active origin.
    pub fn use_origin(&mut self, trackers: &mut TrackerClient, standby: bool) {
        if trackers.use_origin(standby) && self.current >= trackers.first_origin() {
            self.current = trackers.active();
        }
    }

    /// Whatever was waiting for a TCP connection to `tracker` is said again.
    pub fn on_connected(&mut self, now: Instant, trackers: &TrackerClient, tracker: SocketAddr) {
        let Some(index) = trackers.index_of(tracker) else { return };
        self.entry(trackers, index).next_announce = now;
        if self.unanswered > 0 {
            (self.current, self.next_ask, self.unanswered, self.repeats) = (index, now, 0, 0);
        }
    }

    pub fn on_cookie(
        &mut self,
        now: Instant,
        host: &mut Host,
        from: SocketAddr,
        proof: ProvenAddress,
        has_played: bool,
    ) {
        let Host { trackers, nat, home, .. } = host;
        let Some(index) = trackers.index_of(from) else { return };
        home.note(proof.address);
        if trackers.servers[index].take_ipv6_cookie(now, proof) {
            return nat.on_seen_by_tracker(proof.address);
        }
        if !trackers.servers[index].take_cookie(now, proof.cookie) {
            return;
        }
        let entry = self.entry(trackers, index);
        (entry.next_announce, entry.announced) = (now, Instant::LONG_AGO);
        // A request with a bad cookie gets no verdict, so one that came was a listener's. See journal 920.
        let is_waiting = self.unanswered > 0 || (!has_played && self.asked_of == Some(from));
        // Over TCP a request is answered along with its cookie, unless it needs a pass.
        if is_waiting && !(trackers.is_reliable && trackers.credentials.is_none()) {
            (self.current, self.next_ask, self.unanswered) = (index, now, 0);
        }
        nat.on_seen_by_tracker(proof.address);
    }

    /// Tells trackers that `parent` granted us lanes and sent nothing on them, or that we have banned it.
    pub fn report_defaulter(&mut self, parent: Defaulter) {
        for entry in self.entries.iter_mut().filter(|entry| entry.defaulters.len() < MAX_DEFAULTERS)
        {
            entry.defaulters.push(parent);
        }
    }

    /// We have a pass, and can now ask to be let in.
    pub fn on_credential(&mut self, now: Instant) {
        (self.next_ask, self.unanswered, self.repeats) = (now, 0, 0);
    }

    /// Lets our entry lapse at every tracker, and does not ask to be admitted again before `until`.
    pub fn start_afresh(&mut self, until: Instant) {
        (self.next_ask, self.unanswered) = (until, 0);
        // Answers still on their way, and entries still held, belong to the old tokens.
        self.entries.iter_mut().for_each(|entry| entry.token = entry.token.wrapping_add(1));
    }

    pub fn probe_ipv6(
        &self,
        now: Instant,
        trackers: &mut TrackerClient,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        for server in &mut trackers.servers {
            let token = self.entries[server.id].token;
            server.probe_ipv6(now, RequestHeader { token, cookie: 0, ..header }, net);
        }
    }

    /// Asks the origin at `index` for a lease on fetching over HTTP, or gives one back.
    pub fn request_lease(
        &self,
        trackers: &TrackerClient,
        index: usize,
        request: EdgeRequest,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        let EdgeRequest { purpose, whole_stream, .. } = request;
        net.log(Diagnostic::LeaseRequested { purpose, whole_stream });
        let header = self.header_for(trackers, index, header);
        let header = RequestHeader { fed_by_origin: false, ipv6_address: None, ..header };
        trackers.send(index, TrackerMessage::EdgeRequest(header, request), net);
    }

    /// `header` as the server at `index` is to see it.
    fn header_for(
        &self,
        trackers: &TrackerClient,
        index: usize,
        header: RequestHeader,
    ) -> RequestHeader {
        let (server, is_passive) = (&trackers.servers[index], trackers.passive() == Some(index));
        RequestHeader {
            cookie: server.cookie,
            token: self.entries[server.id].token,
            ipv6_address: server.ipv6_proof(),
            fed_by_origin: if is_passive { self.is_child_of_passive } else { header.fed_by_origin },
            screen: trackers.screen.filter(|_| index == trackers.active()),
            ..header
        }
    }

    /// Takes in the verdict of the tracker at `from`, and says what it means for our `join`.
    pub fn on_answer(
        &mut self,
        now: Instant,
        trackers: &TrackerClient,
        from: SocketAddr,
        answer: &PeerResponse,
        join: &Join,
    ) -> Option<JoinEvent> {
        use AdmissionDecision::*;
        let index = trackers.index_of(from)?;
        let retry_after = retry_after(answer);
        if join.is_admitted() {
            self.qoe.end_wait(now);
        } else if trackers.is_origin(from) {
            self.qoe.wait_was_told(self.asked);
        }
        let entry = self.entry(trackers, index);
        match answer.decision {
            // The tracker will count us without announcements. They resume if we connect to it again.
            LastAnnounceAck => {
                (entry.next_announce, entry.room) = (Instant::NEVER, u16::MAX);
                self.has_stopped_announcing = true;
                return None;
            }
            AnnounceAck | Shed => {
                (entry.interval, entry.next_announce) = (retry_after, entry.announced + retry_after)
            }
            Admitted | Queued(_) | Full | NoPath => {
                self.unanswered = 0;
                self.overload_ends = if answer.overloaded { now + OVERLOAD_TIME } else { now };
                self.next_ask =
                    now + retry_after.max(URGENT_ASK_PAUSE * (1 + i64::from(self.repeats) / 4));
            }
        }
        if answer.decision == Admitted {
            self.admitted_as = self.asked_as;
        }
        let is_turned_away = matches!(answer.decision, Queued(_) | Full | NoPath);
        let is_no_help = answer.parents.len() < 2 || self.is_stuck();
        if is_turned_away || (answer.decision != AnnounceAck && is_no_help) {
            self.current = (index + 1) % self.entries.len();
        }
        if is_turned_away && !join.is_admitted() {
            self.next_ask = now + retry_after;
        }
        match answer.decision {
            Admitted if !join.is_admitted() => {
                self.repeats = 0;
                Some(JoinEvent::Reached(JoinStep::Admitted))
            }
            NoPath => Some(JoinEvent::Refused(Refusal::NoPath)),
            Queued(wait_s) => {
                Some(JoinEvent::Queued((wait_s > 0).then(|| TimeDelta::secs(wait_s.into()))))
            }
            Full => Some(JoinEvent::Refused(Refusal::Full)),
            _ => None,
        }
    }

    /// Asks to be let in, or for the parents that we `need`, if it is time to.
    pub fn ask(
        &mut self,
        now: Instant,
        trackers: &TrackerClient,
        need: Need,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        let awaits_verdict = !header.admitted || header.provisional;
        if awaits_verdict && header.reach.nat != self.asked_as {
            self.next_ask = now;
        }
        let is_pressing = awaits_verdict || need.urgent || !trackers.may_call_origin();
        if !is_pressing && need.parents < 2 {
            (self.unanswered, self.repeats) = (0, 0);
            return;
        }
        let is_too_soon =
            !is_pressing && now - self.asked < ASK_PAUSE * (1 + i64::from(self.repeats));
        let cookie = trackers.servers[self.current].cookie;
        let awaits_time = trackers.credentials.as_ref().is_some_and(|it| it.awaits_time(cookie));
        if now < self.next_ask || is_too_soon || awaits_time {
            return;
        }
        if self.unanswered > 0 {
            self.current = (self.current + 1) % self.entries.len();
        } else {
            self.repeats = (self.repeats + 1).min(10);
        }
        self.unanswered = self.unanswered.saturating_add(1);
        let timeout = match TimeDelta::from_4ms(header.distance) {
            _ if trackers.is_reliable => RELIABLE_REPLY_TIME,
            TimeDelta::ZERO => FIRST_REPLY_TIME,
            rtt => rtt + REPLY_SLACK,
        };
        let back_off = TimeDelta::millis(100) * i64::from(self.unanswered.min(5));
        (self.asked, self.next_ask) = (now, now + timeout.max(back_off));

        if !trackers.may_call_origin() && self.current < trackers.first_origin() {
            // Either origin can give a pass, and the one that we take for active may be gone.
            let origins = self.entries.len() - trackers.first_origin();
            self.current = trackers.active() - usize::from(self.unanswered / 3) % origins;
        }
        let queues_at_origin = !header.admitted && self.current == trackers.active();
        let sample = if queues_at_origin { self.qoe.waiting(now) } else { QoeReport::default() };
        let header = self.header_for(trackers, self.current, RequestHeader { sample, ..header });
        self.asked_as = header.reach.nat;
        self.asked_of = Some(trackers.servers[self.current].address);
        // Some will be gone, full or out of reach.
        let count = (need.parents + need.parents / 6 + usize::from(need.urgent)) as u8;
        let request = trackers.credentials.as_ref().and_then(|it| it.request(header));
        trackers.send(
            self.current,
            request.unwrap_or(TrackerMessage::PeerRequest(header, count)),
            net,
        );
    }

    /// Announces to each tracker whose turn has come, or whose idea of our `room` is far out.
    pub fn announce(
        &mut self,
        now: Instant,
        trackers: &TrackerClient,
        header: RequestHeader,
        room: u16,
        net: &mut impl Net,
    ) {
        let origin = trackers.active();
        // A viewer that has left has only its misses to tell, and only to the origin.
        let first = if header.admitted { 0 } else { origin };
        for index in first..=origin {
            let entry = self.entry(trackers, index);
            if !entry.is_announce_due(now, room, header.upload_lanes.unwrap_or(0)) {
                continue;
            }
            // The answer puts the next announcement off. Without one, this is tried again soon.
            let retry = (entry.interval / 4).max(ANNOUNCE_PAUSE);
            (entry.announced, entry.next_announce, entry.room) = (now, now + retry, room);
            let defaulter = entry.defaulters.pop();
            let sample =
                if index == origin { self.qoe.take_playback() } else { QoeReport::default() };
            let header = self.header_for(trackers, index, RequestHeader { sample, ..header });
            let announcement = Announcement { key: net.key(), room, defaulter };
            trackers.send(index, TrackerMessage::Announce(header, announcement), net);
        }
    }
}
