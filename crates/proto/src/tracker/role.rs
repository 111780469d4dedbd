//! What a tracker does with each request and timer.
//!
//! It checks cookies and credentials, and asks the load shedder whether to reply. Requests that pass
//! go to the handler of their rendition.

use std::net::{IpAddr, SocketAddr};

use super::client_profile::ClientProfile;
use super::dealer::Hand;
use super::listeners::Listener;
use super::load_shedder::Priority;
use super::request::Request;
use super::{ChildNews, Tracker};
use crate::diagnostics::{Diagnostic, PacketDrop, ViewerRefusal};
use crate::tuning::TICK;
use crate::webrtc::is_tab;
use crate::wire::{
    AdmissionDecision, CredentialProof, Headcount, PackedDeck, PeerResponse, ProvenAddress,
    RequestHeader, ScreenReport, TrackerMessage, Versions,
};
use crate::{ConnectionId, Instant, MAX_RENDITIONS, Net, Role, TimeDelta, inbound};

/// When a viewer that cannot leave a rendition that has gone is to ask again.
const GONE_RETRY: TimeDelta = TimeDelta::secs(2);
/// So many listeners at most are answered after each request, and at each tick. An announcement makes room for two or three.
const LISTENERS_A_REQUEST: usize = 4;
const LISTENERS_A_TICK: usize = 32;

impl Tracker {
    /// Deals with a `payload` that is not to be parsed, and says if it is one: a deck, or a request
    /// in another version.
    pub(crate) fn take_unparsed(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) -> bool {
        let deck = PackedDeck::parse(payload).filter(|_| is_tab(from));
        deck.map(|it| self.dealer.on_deck(now, from, it, payload)).is_some()
            || self.refuse_version(now, from, payload, net)
    }

    /// Whether `payload` is a request from a node that speaks none of our versions. If so, it gets
    /// a reply that is no longer than the shortest request.
    fn refuse_version(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) -> bool {
        let versions = self.versions;
        let prefix = TrackerMessage::request_prefix(payload);
        let Some((_, token)) = prefix.filter(|&(theirs, _)| versions.negotiate(theirs).is_err())
        else {
            return false;
        };
        net.log(Diagnostic::PacketDropped { from, reason: PacketDrop::UnsupportedVersion });
        if self.can_reply(now, from, 0) {
            self.send_prepaid(
                from,
                &TrackerMessage::UnsupportedVersion { token, versions }.write(),
                net,
            );
        }
        true
    }

    pub(crate) fn handle(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (payload, bytes): (TrackerMessage, &[u8]),
        net: &mut impl Net,
    ) {
        let (shown, payload) = match payload {
            TrackerMessage::WithCredential(shown, inner) => (Some(shown), *inner),
            TrackerMessage::TicketUses(nonce, sealed) => {
                return self.authorizer.on_ticket_uses(now, from, (nonce, &sealed.0), net);
            }
            bare => (None, bare),
        };
        let (TrackerMessage::PeerRequest(header, _)
        | TrackerMessage::Announce(header, _)
        | TrackerMessage::SealedRequest(header, _)) = payload
        else {
            return;
        };

        if let (TrackerMessage::SealedRequest(_, sealed), Some(issuer)) =
            (&payload, &mut self.authorizer.issuer)
        {
            issuer.note_caller(&sealed.holder, from.ip());
        }
        let overloaded =
            Diagnostic::ViewerRefused { viewer: from, reason: ViewerRefusal::TrackerOverloaded };
        let proof = self.check_cookie(now, from, header.cookie);
        let is_ours = |it: &ProvenAddress| self.check_cookie(now, it.address, it.cookie).is_ok();
        let header = RequestHeader { ipv6_address: header.ipv6_address.filter(is_ours), ..header };
        // A pass or a sealed ticket is bound to a cookie, so it needs that whatever its transport proves.
        let needs_cookie = shown.is_some() || matches!(payload, TrackerMessage::SealedRequest(..));
        let client = ClientProfile::of(from);
        let is_proven = proof.is_ok() || (client.is_proven && !needs_cookie);
        let Some(priority) = self.shedder.admit(now, from, is_proven) else {
            return net.log(overloaded);
        };
        // After an announcement a tab listens, and that request is answered too.
        let replies = 1 + usize::from(matches!(payload, TrackerMessage::Announce(..)));
        self.shedder.attribute(from, priority, 0, replies * client.reply_bytes);
        // The cookie goes first, since it tells the caller which of the parents share its prefix.
        if let Err(cookie) = proof {
            self.shedder.attribute(from, priority, 0, client.handshake_bytes);
            if needs_cookie || client.is_proven {
                self.send_delegation(from, header.token, cookie, net);
            }
            self.send_unconnected(
                from,
                &TrackerMessage::Cookie { token: header.token, cookie, reflexive_address: from },
                net,
            );
        }
        if is_proven && let Some(list) = self.list_for(&header) {
            let bytes = self.send_unconnected(from, &list, net);
            self.shedder.attribute(from, priority, bytes, 0);
        } else if is_proven {
            let load = self.shedder.load();
            let changes_ports =
                client.holds_socket().then(|| self.dealer.changes_ports(from)).flatten();
            let report = header.screen.map(|it| ScreenReport { changes_ports, ..it });
            let surveyed = report.and_then(|it| self.survey.note(now, from, it));
            let rendition = usize::from(header.rendition);
            let place_end = |it: &Self| it.handlers.get(rendition)?.listeners.place_end(from);
            let had_place = place_end(self).is_some();
            self.serve(
                Request { now, from, header, priority, load, surveyed },
                (payload, bytes),
                shown.as_deref(),
                net,
            );
            if let Some(end) = place_end(self).or(had_place.then_some(now)) {
                self.send_to_tab(from, &TrackerMessage::AwaitRoom(end.max(now) - now), net);
            }
            self.answer_listeners(now, (rendition, LISTENERS_A_REQUEST), net);
        }
    }

    /// Whether a request for a lease on the edge is to be served. If not, the caller is sent the
    /// cookie or the denial that it is due.
    pub(crate) fn admit_to_edge(
        &mut self,
        now: Instant,
        from: SocketAddr,
        header: &RequestHeader,
        (shown, bytes): (Option<&CredentialProof>, &[u8]),
        net: &mut impl Net,
    ) -> bool {
        let (token, proof) = (header.token, self.check_cookie(now, from, header.cookie));
        let proof =
            if ClientProfile::of(from).is_proven && shown.is_none() { Ok(()) } else { proof };
        let Some(priority) = self.shedder.admit(now, from, proof.is_ok()) else { return false };
        let reply =
            match proof.map(|()| self.authorizer.admit(now, from, header.cookie, shown, bytes)) {
                Ok(Some(Ok(_))) => {
                    let (load, rendition) = (self.shedder.load(), usize::from(header.rendition));
                    let handler = self.handlers.get_mut(rendition);
                    if let Some(handler) = handler.filter(|_| priority == Priority::Proven) {
                        handler.note_lease_sample(header, load);
                    }
                    self.note_rendition(from, header);
                    self.tell_of_end(from, header, net);
                    return true;
                }
                Ok(None) => return false,
                Ok(Some(Err(why))) => TrackerMessage::Denied(token, why),
                Err(cookie) => TrackerMessage::Cookie { token, cookie, reflexive_address: from },
            };
        if shown.is_some() {
            self.send_delegation(from, token, proof.err().unwrap_or(header.cookie), net);
        }
        self.send_unconnected(from, &reply, net);
        false
    }

    /// Tells a viewer which key stands in for the stream's here, if any does. A request with a ticket
    /// or a pass is longer than this reply.
    fn send_delegation(&mut self, to: SocketAddr, token: u64, cookie: u64, net: &mut impl Net) {
        if let Some(it) = self.authorizer.issuer.as_ref().and_then(|it| it.checker.delegation) {
            let delegation = Box::new(it);
            self.send_unconnected(
                to,
                &TrackerMessage::Delegation { token, cookie, delegation },
                net,
            );
        }
    }

    fn tell_of_end(&mut self, to: SocketAddr, header: &RequestHeader, net: &mut impl Net) {
        if let Some(news) = self.ending.news(header.token, header.rendition) {
            self.send_unconnected(to, &news, net);
        }
    }

    /// A viewer may be in several renditions' swarms, and counts as watching the one on its screen.
    fn note_rendition(&mut self, from: SocketAddr, header: &RequestHeader) {
        let Some(screen) = header.screen.filter(|_| self.handlers.len() > 1) else { return };
        for (handler, rendition) in self.handlers.iter_mut().zip(0..) {
            handler.table.set_plays(from, rendition == screen.rendition);
        }
    }

    fn note_child(
        &mut self,
        &Request { from, header, .. }: &Request,
        answer: Option<&PeerResponse>,
    ) {
        let Some(news) = &mut self.child_news else { return };
        if answer.is_some_and(|it| it.origin.is_some()) {
            news.push(ChildNews::Invited(header.rendition, from));
        } else if header.fed_by_origin {
            news.push(ChildNews::Claims(from));
        }
    }

    /// For a caller that has proved its address.
    fn serve(
        &mut self,
        request: Request,
        (payload, bytes): (TrackerMessage, &[u8]),
        shown: Option<&CredentialProof>,
        net: &mut impl Net,
    ) {
        let Request { now, from, header, priority, .. } = request;
        let denied = |why| TrackerMessage::Denied(header.token, why);
        let pass_or_denial = |outcome: Result<_, _>| {
            outcome.map_or_else(denied, |pass| {
                TrackerMessage::Credential(header.token, Box::new(pass))
            })
        };
        let reply = match &payload {
            TrackerMessage::SealedRequest(_, sealed) => self
                .authorizer
                .exchange_sealed(now, from, header.cookie, sealed)
                .map(pass_or_denial),
            _ => match self.authorizer.admit(now, from, header.cookie, shown, bytes) {
                Some(Ok(relay)) => {
                    let priority = if relay { Priority::Relay } else { priority };
                    let request = Request { priority, ..request };
                    let answer = self.answer(&request, &payload, net);
                    self.complete(&request, answer, net)
                }
                Some(Err(why)) => Some(denied(why)),
                None => None,
            },
        };
        let may_lack_our_key = match &reply {
            None => matches!(payload, TrackerMessage::SealedRequest(..)),
            Some(reply) => shown.is_some() && matches!(reply, TrackerMessage::Denied(..)),
        };
        if may_lack_our_key {
            self.send_delegation(from, header.token, header.cookie, net);
        }
        self.reply(&request, reply, net);
    }

    /// Answers up to `most` of a `rendition`'s listeners, as far as there is room for them.
    fn answer_listeners(
        &mut self,
        now: Instant,
        (rendition, most): (usize, usize),
        net: &mut impl Net,
    ) {
        for _ in 0..most {
            let handler = self.handlers.get_mut(rendition).filter(|it| it.listeners.len() > 0);
            let Some(listener) = handler.and_then(|it| it.take_listener(now, self.shedder.load()))
            else {
                return;
            };
            let Listener { request, count, hand } = listener;
            if !self.is_passive && self.is_authorized(request.from) {
                // It may have used some of its cards to measure its uplink.
                let count = count.min(hand.len());
                let answer = self.give_parents(&request, count, Some(hand), net).0;
                let reply = self.complete(&request, Some(answer), net);
                self.reply(&request, reply, net);
            }
            self.send_to_tab(request.from, &TrackerMessage::AwaitRoom(TimeDelta::ZERO), net);
        }
    }

    /// Adds to an `answer` all that does not depend on what was asked.
    fn complete(
        &mut self,
        request: &Request,
        answer: Option<PeerResponse>,
        net: &mut impl Net,
    ) -> Option<TrackerMessage> {
        let Request { from, ref header, .. } = *request;
        self.note_child(request, answer.as_ref());
        self.note_rendition(from, header);
        self.tell_of_end(from, header, net);
        let (answer, handler) = (answer?, self.handlers.get(usize::from(header.rendition)));
        Some(TrackerMessage::PeerResponse(PeerResponse {
            swarms: self.swarm_loads_for(header.rendition),
            is_crowd: self.has_crowd(),
            is_passive: self.is_passive || self.follows_standby,
            edge_is_reserve: handler
                .is_some_and(|it| it.admission.is_edge_reserve(it.table.prefix_totals())),
            edge_room: self.edge_room.as_kbps().try_into().unwrap_or(u32::MAX),
            ..answer
        }))
    }

    fn reply(&mut self, request: &Request, reply: Option<TrackerMessage>, net: &mut impl Net) {
        let Request { now, from, header, priority, .. } = *request;
        if let Some((key, reply)) = request.surveyed.zip(reply.as_ref()) {
            self.survey.on_reply(now, key, reply);
        }
        if let Some(reason) = ViewerRefusal::of(reply.as_ref()) {
            net.log(Diagnostic::ViewerRefused { viewer: from, reason });
        }
        reply.iter().for_each(|reply| self.ending.on_reply(now, (from, &header), reply));
        let bytes = reply.map_or(0, |reply| self.send_unconnected(from, &reply, net));
        self.shedder.attribute(from, priority, bytes, 0);
    }

    fn answer(
        &mut self,
        request: &Request,
        payload: &TrackerMessage,
        net: &mut impl Net,
    ) -> Option<PeerResponse> {
        let (now, rendition) = (request.now, request.header.rendition);
        if request.header.no_peers && matches!(payload, TrackerMessage::Announce(..)) {
            // It may still be listed in a rendition that it has left.
            self.handlers.iter_mut().for_each(|it| it.table.remove(request.from));
            self.handlers.iter_mut().for_each(|it| _ = it.listeners.remove(request.from));
            self.panel.remove(request.from);
        }
        let known = if self.bitrates.is_empty() { MAX_RENDITIONS } else { self.bitrates.len() };
        if usize::from(rendition) >= known {
            // The loads that go with this say that the rendition has stopped.
            let is_gone = self.has_every_rendition && usize::from(rendition) < MAX_RENDITIONS;
            return is_gone.then(|| PeerResponse {
                token: request.header.token,
                retry_after: GONE_RETRY,
                decision: AdmissionDecision::AnnounceAck,
                relays: 0,
                overloaded: false,
                origin: None,
                parents: Vec::new(),
                swarms: Vec::new(),
                is_crowd: false,
                headcount: None,
                is_passive: false,
                stay_on_edge: false,
                edge_room: 0,
                edge_is_reserve: false,
                is_rush: false,
            });
        }
        if let Some(answer) = self.defer_to_active(request, payload) {
            return Some(answer);
        }
        let request = &self.handler(now, rendition).believe(request);
        let count = match *payload {
            TrackerMessage::Announce(_, announcement) => {
                let handler = &mut self.handlers[usize::from(rendition)];
                let answer = handler.on_announce(request, announcement, &mut self.panel);
                let answer = handler.space_out(request, answer);
                self.take_cards(request, &answer, net);
                let headcount = self.exchange_headcount(request, announcement.headcount);
                return Some(PeerResponse { headcount, ..answer });
            }
            TrackerMessage::PeerRequest(_, count) => count.into(),
            _ => return None,
        };
        // A browser that had stopped announcing, and has been shed, must no longer be counted.
        if !request.header.admitted && self.handlers.len() == 1 {
            self.panel.remove(request.from);
        }
        let hand = self.dealer.take_hand(now, request.from);
        let (answer, hand) = self.give_parents(request, count, hand, net);
        // A second answer would not wait for the keeper's word.
        let hand = hand.filter(|_| !self.authorizer.awaits_keeper(request.from));
        Some(self.handler(now, rendition).offer_place((request, count, hand), answer))
    }

    /// Answers a request for `count` parents, and returns what is left of the `hand` that came with it.
    fn give_parents(
        &mut self,
        request: &Request,
        count: usize,
        mut hand: Option<Hand>,
        net: &mut impl Net,
    ) -> (PeerResponse, Option<Hand>) {
        let (now, rendition) = (request.now, request.header.rendition);
        let (answer, parents) = self.handler(now, rendition).on_peer_request(request, count);
        let answer = self.introduce((request, hand.as_mut()), answer, parents, net);
        (self.handler(now, rendition).space_out(request, answer), hand)
    }

    /// Counts those for whom the caller stood at another tracker, and says for how many it stands here.
    fn exchange_headcount(
        &mut self,
        request: &Request,
        shown: Option<Headcount>,
    ) -> Option<Headcount> {
        let Request { now, from, header, .. } = *request;
        let date = self.authorizer.verifier.unix_s(now);
        if let Some(shown) = shown.filter(|&it| self.headcounts.take(from, it, date)) {
            let header = RequestHeader { upload_lanes: Some(shown.upload_lanes), ..header };
            self.panel.restore(now, (from, header), super::headcounts::rows(shown));
        }
        let followers = self.panel.followers_of(from);
        (followers.0 > 0 || shown.is_some()).then_some(())?;
        let totals = self.handlers[usize::from(header.rendition)].table.prefix_totals();
        let per_prefix = f64::from(totals.all().viewers) / totals.prefixes().max(1) as f64;
        self.headcounts.issue(from, followers, per_prefix, date)
    }
}

impl Role for Tracker {
    fn versions(&self) -> Versions {
        self.versions
    }

    fn should_accept(&self, _: SocketAddr) -> bool {
        false
    }

    fn on_accepted(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}

    fn on_connected(&mut self, _: Instant, _: ConnectionId, _: SocketAddr, _: &mut impl Net) {}

    fn on_closed(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}

    fn on_message(&mut self, _: Instant, _: ConnectionId, _: &[u8], _: &mut impl Net) {}

    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        if !self.take_unparsed(now, from, payload, net)
            && let Some(message) = inbound::tracker_message(payload, from, net)
        {
            self.handle(now, from, (message, payload), net);
        }
    }

    fn on_tab_located(&mut self, now: Instant, tab: SocketAddr, ip: IpAddr) {
        self.authorizer.note_tab(now, tab, ip);
    }

    fn on_overhead(&mut self, bytes: u64) {
        self.shedder.note_overhead(bytes);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.authorizer.on_timer(now, net);
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK;
        self.shedder.tick();
        self.authorizer.tick(now);
        self.dealer.tick(now);
        let load = self.shedder.load();
        self.panel.tick(now, load.affordable_sockets());
        for handler in &mut self.handlers {
            handler.tick(now, load);
        }
        for rendition in 0..self.handlers.len() {
            self.answer_listeners(now, (rendition, LISTENERS_A_TICK), net);
        }
    }

    fn next_timer(&self) -> Instant {
        self.next_tick.min(self.authorizer.next_timer())
    }
}
