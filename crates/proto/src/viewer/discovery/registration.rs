//! A subscription's dealings with its tracker: asking to be let in, asking for parents, and announcing.

use std::net::SocketAddr;

use rand::Rng;

use super::join::{Join, JoinEvent};
use super::qoe::QoeStats;
use crate::diagnostics::Diagnostic;
use crate::tuning::OVERLOAD_TIME;
use crate::viewer::host::Host;
use crate::viewer::host::tracker_client::{Server, TrackerClient};
use crate::viewer::parents::selection::Need;
use crate::webrtc::SOCKET_IDLE_TIMEOUT;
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

/// Some NATs forget a mapping after 30 s, and a busy tracker wants announcements only every 60.
const KEEPALIVE_INTERVAL: TimeDelta = TimeDelta::secs(20);

/// After this many unanswered requests in a row, the other origin is asked too.
const SILENT_AFTER: u8 = 2;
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
    /// The server's id.
    server: usize,
    /// Our secret with this tracker alone, so that one cannot speak for another.
    token: u64,
    next_announce: Instant,
    announced: Instant,
    kept_alive: Instant,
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
    fn new(server: usize, token: u64) -> Self {
        Self {
            server,
            token,
            next_announce: Instant::LONG_AGO,
            announced: Instant::LONG_AGO,
            kept_alive: Instant::LONG_AGO,
            interval: TimeDelta::secs(2),
            room: 0,
            defaulters: Vec::new(),
            withdrawals: (0, Instant::LONG_AGO),
        }
    }

    fn stop_announcing(&mut self) {
        (self.next_announce, self.room) = (Instant::NEVER, u16::MAX);
    }

    /// Whether to send something now that needs no answer, so that the tracker's requests to punch still pass our NAT.
    /// It sends none of those to a viewer that has offered no room.
    fn take_keepalive(&mut self, now: Instant) -> bool {
        let is_offered = self.room > 0 && self.next_announce != Instant::NEVER;
        let is_due = is_offered && now >= self.announced.max(self.kept_alive) + KEEPALIVE_INTERVAL;
        if is_due {
            self.kept_alive = now;
        }
        is_due
    }

    /// Whether its turn has come, or its idea of our `room` is far too low for our `upload_lanes`.
    fn is_announce_due(&self, now: Instant, room: u16, upload_lanes: u16) -> bool {
        let is_outdated = room.saturating_sub(self.room) > (upload_lanes / 3).max(3);
        let pause = if self.room == 0 { ANNOUNCE_PAUSE / 5 } else { ANNOUNCE_PAUSE };
        let has_report = !self.defaulters.is_empty() && self.next_announce != Instant::NEVER;
        now >= self.next_announce || has_report || (is_outdated && now - self.announced >= pause)
    }
}

pub(in crate::viewer) struct Registration {
    /// One for each of the client's servers.
    entries: Vec<Entry>,
    /// The id of the client's current tracker, when we last looked.
    tracker: usize,
    /// The passive origin keeps us as a child, in case it must take over.
    pub is_child_of_passive: bool,
    /// The index of the server that is asked next.
    current: usize,
    /// Our NAT as we described it in our last request.
    asked_as: Nat,
    /// The best in any request that the next answer may be to.
    answered_as: Nat,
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
    /// It asks again as soon as a socket opens.
    awaits_socket: bool,
    has_stopped_announcing: bool,
    /// See [`RequestHeader::is_imputed`].
    is_imputed: bool,
    /// It was invited by the origin as it stopped, and announces again once it is that one's child.
    resumes_as_child: bool,
    /// Until then the last tracker to name parents is taken to be overloaded.
    overload_ends: Instant,
    pub qoe: QoeStats,
}

impl Registration {
    pub fn new(trackers: &TrackerClient, now: Instant, rng: &mut impl Rng) -> Self {
        Self {
            entries: trackers.servers.iter().map(|it| Entry::new(it.id, rng.random())).collect(),
            tracker: trackers.servers[trackers.current()].id,
            is_child_of_passive: false,
            current: trackers.current(),
            asked_as: Nat::Cone,
            answered_as: Nat::Cone,
            admitted_as: Nat::Cone,
            next_ask: now,
            asked: Instant::LONG_AGO,
            asked_of: None,
            unanswered: 0,
            repeats: 0,
            awaits_socket: false,
            has_stopped_announcing: false,
            is_imputed: false,
            resumes_as_child: false,
            overload_ends: now,
            qoe: QoeStats::new(now),
        }
    }

    /// Spares the trackers as far as our registration in an`other` rendition was told to.
    pub fn inherit(&mut self, other: &Self) {
        (self.admitted_as, self.overload_ends) = (other.admitted_as, other.overload_ends);
        self.has_stopped_announcing = other.has_stopped_announcing;
        self.is_imputed = other.is_imputed;
        for other in other.entries.iter().filter(|it| it.next_announce == Instant::NEVER) {
            let ours = self.entries.iter_mut().filter(|it| it.server == other.server);
            ours.for_each(Entry::stop_announcing);
        }
    }

    /// Keeps up with the client's choice of servers. Returns whether its tracker has changed.
    pub fn follow(&mut self, trackers: &TrackerClient, rng: &mut impl Rng) -> bool {
        for server in &trackers.servers {
            if self.entries.iter().all(|it| it.server != server.id) {
                self.entries.push(Entry::new(server.id, rng.random()));
            }
        }
        let has_moved = self.carry_silence_over(trackers);
        self.entries.retain(|entry| trackers.servers.iter().any(|it| it.id == entry.server));
        if has_moved || self.current >= self.entries.len() {
            (self.current, self.next_ask) = (trackers.current(), Instant::LONG_AGO);
            self.unanswered = 0;
        }
        has_moved
    }

    /// A viewer that has stopped announcing does not begin again for a new tracker, or a whole crowd
    /// would open sockets at once. Returns whether the tracker is new.
    fn carry_silence_over(&mut self, trackers: &TrackerClient) -> bool {
        let old = std::mem::replace(&mut self.tracker, trackers.servers[trackers.current()].id);
        if self.entries.iter().any(|it| it.server == old && it.next_announce == Instant::NEVER) {
            self.entry(trackers, trackers.current()).stop_announcing();
        }
        old != self.tracker
    }

    fn position(&self, server: &Server) -> usize {
        let position = self.entries.iter().position(|it| it.server == server.id);
        position.expect("it has followed the client's servers")
    }

    fn entry(&mut self, trackers: &TrackerClient, index: usize) -> &mut Entry {
        let position = self.position(&trackers.servers[index]);
        &mut self.entries[position]
    }

    fn token(&self, server: &Server) -> u64 {
        self.entries[self.position(server)].token
    }

    /// The server that a message with `token` comes from, whatever its source address says.
    pub fn sender(&self, trackers: &TrackerClient, token: u64) -> Option<SocketAddr> {
        trackers.servers.iter().find(|it| self.token(it) == token).map(|it| it.address)
    }

    /// Goes by this `token` at the current tracker.
    pub fn use_token(&mut self, trackers: &TrackerClient, token: u64) {
        self.entry(trackers, trackers.current()).token = token;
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

    /// Brings the next announcement forward, since its answer may hold an invitation.
    pub fn call_origin_soon(&mut self, trackers: &TrackerClient) {
        let entry = self.entry(trackers, trackers.current());
        entry.next_announce = entry.next_announce.min(entry.announced + ANNOUNCE_PAUSE);
    }

    /// Announces at once wherever room is on offer.
    pub fn take_back_offers(&mut self) {
        let offered = self.entries.iter_mut().filter(|it| it.room > 0);
        offered.for_each(|it| it.next_announce = Instant::LONG_AGO);
    }

    /// We no longer allow peers. Every tracker that has heard from us must be told, and no other.
    pub fn on_consent_withdrawn(&mut self, now: Instant, trackers: &TrackerClient) {
        for server in trackers.servers.iter().filter(|it| it.cookie != 0) {
            let position = self.position(server);
            self.entries[position].withdrawals = (WITHDRAWALS, now);
        }
    }

    /// Says whatever is due, for a viewer that allows no peers.
    pub fn report(
        &mut self,
        now: Instant,
        host: &mut Host,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        let header =
            RequestHeader { distance: host.clock.rtt().as_4ms(), no_peers: true, ..header };
        if host.trackers.may_call_origin() {
            self.withdraw(now, &mut host.trackers, header, net);
            self.announce(now, &mut host.trackers, header, 0, net);
        } else {
            // Until it has a pass, this asks an origin for that and for nothing else.
            self.ask(now, &mut host.trackers, Need { parents: 0, urgent: false }, header, net);
        }
    }

    /// Tells those that are due. The current tracker hears it in every report.
    fn withdraw(
        &mut self,
        now: Instant,
        trackers: &mut TrackerClient,
        header: RequestHeader,
        net: &mut impl Net,
    ) {
        let current = trackers.current();
        for index in (0..trackers.servers.len()).filter(|&it| it != current) {
            let (left, due) = &mut self.entry(trackers, index).withdrawals;
            if *left > 0 && now >= *due {
                (*left, *due) = (*left - 1, now + ANNOUNCE_PAUSE);
                let header = self.header_for(trackers, index, header);
                let nothing =
                    Announcement { key: net.key(), room: 0, defaulter: None, headcount: None };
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
        (from, decision): (SocketAddr, AdmissionDecision),
        has_played: bool,
    ) {
        if let Some(index) = trackers.index_of(from).filter(|&it| it != trackers.current()) {
            self.entry(trackers, index).withdrawals.0 = 0;
            return;
        }
        if decision == AdmissionDecision::LastAnnounceAck {
            self.has_stopped_announcing = true;
            return self.entry(trackers, trackers.current()).stop_announcing();
        }
        let pause = if has_played { REPORT_INTERVAL } else { REPORT_INTERVAL / 4 };
        self.entry(trackers, trackers.current()).next_announce = now + pause;
    }

    /// Cuts short the wait that it was given, unless a request is under way.
    pub fn ask_origin_now(&mut self, now: Instant, trackers: &TrackerClient) {
        if self.unanswered == 0 {
            (self.current, self.next_ask) = (trackers.current(), now);
        }
    }

    /// Takes the standby, or else the primary, for the active origin.
    pub fn use_origin(&mut self, trackers: &mut TrackerClient, standby: bool) {
        if trackers.use_origin(standby) {
            self.carry_silence_over(trackers);
            if self.current >= trackers.first_origin() {
                self.current = trackers.current();
            }
        }
    }

    /// Whatever was waiting for a TCP connection to `tracker` is said again.
    pub fn on_connected(&mut self, now: Instant, trackers: &TrackerClient, tracker: SocketAddr) {
        let Some(index) = trackers.index_of(tracker) else { return };
        self.entry(trackers, index).next_announce = now;
        if std::mem::take(&mut self.awaits_socket) {
            self.next_ask = now;
        }
        if self.unanswered > 0 && trackers.may_ask(index) {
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
        if is_waiting
            && trackers.may_ask(index)
            && !(trackers.is_reliable && trackers.credentials.is_none())
        {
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
        for index in 0..trackers.servers.len() {
            if trackers.is_called(index) {
                let server = &mut trackers.servers[index];
                let token = self.token(server);
                server.probe_ipv6(now, RequestHeader { token, cookie: 0, ..header }, net);
            }
        }
    }

    /// Asks the server at `index` for a lease on fetching over HTTP, or gives one back.
    pub fn request_lease(
        &self,
        trackers: &mut TrackerClient,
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
            token: self.token(server),
            is_one_of_few: is_passive && header.admitted && !trackers.is_called(index),
            is_imputed: self.is_imputed && header.admitted,
            ipv6_address: server.ipv6_proof(),
            fed_by_origin: if is_passive { self.is_child_of_passive } else { header.fed_by_origin },
            screen: trackers.screen.filter(|_| index == trackers.current()),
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
        } else if trackers.is_tracker(from) {
            self.qoe.wait_was_told(self.asked);
        }
        if trackers.is_tracker(from) && (answer.decision != Admitted || !join.is_admitted()) {
            self.is_imputed = answer.decision == LastAnnounceAck;
        }
        let entry = self.entry(trackers, index);
        match answer.decision {
            // The tracker will count us without announcements. They resume if we connect to it again.
            LastAnnounceAck => {
                entry.stop_announcing();
                self.has_stopped_announcing |= trackers.is_tracker(from);
                self.resumes_as_child |= answer.origin.is_some();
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
            self.admitted_as = std::mem::replace(&mut self.answered_as, self.asked_as);
        }
        let is_turned_away = matches!(answer.decision, Queued(_) | Full | NoPath);
        let is_no_help = answer.parents.len() < 2 || self.is_stuck();
        if is_turned_away || (answer.decision != AnnounceAck && is_no_help) {
            self.current = trackers.next_after(index, false);
        }
        if is_turned_away && !join.is_admitted() {
            // One with a picture can wait until the renewal of its lease opens a socket anyway.
            self.awaits_socket =
                join.is_fed_by_edge() && trackers.uses_tcp() && retry_after >= SOCKET_IDLE_TIMEOUT;
            self.next_ask = now + retry_after * if self.awaits_socket { 4 } else { 1 };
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
        trackers: &mut TrackerClient,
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
            self.current = trackers.next_after(self.current, self.unanswered >= SILENT_AFTER);
        } else {
            if !trackers.is_called(self.current) && now - self.asked > ASK_PAUSE {
                self.current = trackers.current();
            }
            self.repeats = (self.repeats + 1).min(10);
        }
        self.unanswered = self.unanswered.saturating_add(1);
        let timeout = match TimeDelta::from_4ms(header.distance) {
            _ if trackers.uses_tcp() => RELIABLE_REPLY_TIME,
            TimeDelta::ZERO => FIRST_REPLY_TIME,
            rtt => rtt + REPLY_SLACK,
        };
        let back_off = TimeDelta::millis(100) * i64::from(self.unanswered.min(5));
        (self.asked, self.next_ask) = (now, now + timeout.max(back_off));

        let gives_passes = trackers.is_authority(trackers.servers[self.current].address);
        if !trackers.may_call_origin() && !gives_passes {
            // Either origin can give a pass, and the one that we take for active may be gone.
            let origins = self.entries.len() - trackers.first_origin();
            self.current = trackers.active() - usize::from(self.unanswered / 3) % origins;
        }
        let is_queueing = !header.admitted && self.current == trackers.current();
        let sample = if is_queueing { self.qoe.waiting(now) } else { QoeReport::default() };
        let list = trackers.list_to_show(now, header.admitted);
        let header =
            self.header_for(trackers, self.current, RequestHeader { sample, list, ..header });
        self.asked_as = header.reach.nat;
        self.answered_as =
            if self.unanswered > 1 { self.answered_as.min(self.asked_as) } else { self.asked_as };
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
        trackers: &mut TrackerClient,
        header: RequestHeader,
        room: u16,
        net: &mut impl Net,
    ) {
        let current = trackers.current();
        if header.fed_by_origin && std::mem::take(&mut self.resumes_as_child) {
            self.entry(trackers, current).next_announce = now;
        }
        // The passive origin needs children in case it must take over, and the active one's are the best.
        let knows_an_origin = header.fed_by_origin || self.is_child_of_passive;
        for index in 0..trackers.servers.len() {
            let is_wanted =
                trackers.is_called(index) || (knows_an_origin && trackers.passive() == Some(index));
            // A viewer that has left has only its misses to tell, and only to its own tracker.
            if index != current && !(header.admitted && is_wanted) {
                continue;
            }
            let entry = self.entry(trackers, index);
            if !entry.is_announce_due(now, room, header.upload_lanes.unwrap_or(0)) {
                if entry.take_keepalive(now) && !trackers.uses_tcp() {
                    net.punch(trackers.servers[index].address);
                }
                continue;
            }
            // The answer puts the next announcement off. Without one, this is tried again soon.
            let retry = (entry.interval / 4).max(ANNOUNCE_PAUSE);
            (entry.announced, entry.next_announce, entry.room) = (now, now + retry, room);
            let defaulter = entry.defaulters.pop();
            let sample =
                if index == current { self.qoe.take_playback() } else { QoeReport::default() };
            let list = trackers.list_to_show(now, header.admitted);
            let card = trackers.card.filter(|_| room > 0);
            let header = RequestHeader { sample, list, card, ..header };
            let header = self.header_for(trackers, index, header);
            let headcount = trackers.headcount.filter(|_| index == current);
            let announcement = Announcement { key: net.key(), room, defaulter, headcount };
            trackers.send(index, TrackerMessage::Announce(header, announcement), net);
        }
    }
}
