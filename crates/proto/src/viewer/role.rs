//! Handing each message and timer to the subscription that it is meant for.

use std::net::SocketAddr;

use super::{Host, Subscription, Viewer};
use crate::prefix::is_ipv6;
use crate::wire::{
    AdmissionDecision, Denial, DownstreamBody, PeerResponse, TrackerMessage, Versions,
};
use crate::{ConnectionId, Instant, Net, PeerAddress, Profile, Rate, Role, TimeDelta, inbound};

impl Viewer {
    /// A new child is the current subscription's until it names another rendition.
    #[inline]
    fn owner(&mut self, conn: ConnectionId) -> (&mut Subscription, &mut Host) {
        let index =
            self.all().skip(1).position(|it| it.has_connection(conn)).map_or(0, |it| it + 1);
        let (mut all, host) = self.split();
        (all.nth(index).expect("it has just been counted"), host)
    }

    /// Opens a sealed reply, and drops one in an origin's name that a listener could have made.
    fn authenticate(
        &mut self,
        now: Instant,
        message: TrackerMessage,
        net: &mut impl Net,
    ) -> Option<TrackerMessage> {
        let trackers = &self.host.trackers;
        let is_denial = matches!(message, TrackerMessage::Denied(..));
        let is_doubtful = match (&message, &trackers.credentials) {
            (TrackerMessage::SealedReply(sealed), ours) => return ours.as_ref()?.open(sealed),
            (_, Some(credentials)) => credentials.expects_sealed(&message),
            (_, None) => is_denial && !self.host.is_paid,
        };
        let sender = |token| self.all().find_map(|it| it.sender_of(token, &self.host));
        let sender = message.token().filter(|_| is_doubtful).and_then(sender);
        let Some(origin) = sender.filter(|&it| trackers.is_authority(it)) else {
            return Some(message);
        };
        if let TrackerMessage::Denied(token, Denial::Shared) = message {
            self.host.trackers.request_new_home(now, origin, token, net);
        }
        // If it is genuine, the terms or the date have changed, and the signed time will say so.
        if is_denial {
            self.host.refuser = Some(origin);
            self.host.clock.refresh(now)
        } else {
            self.host.clock.refresh_soon()
        }
        None
    }

    /// Reads the loads in the origin's response. Returns whether that has sent a newcomer elsewhere.
    fn on_loads(&mut self, now: Instant, response: &PeerResponse, net: &mut impl Net) -> bool {
        let is_ours = |it: &Subscription| {
            it.sender_of(response.token, &self.host) == Some(self.host.trackers.tracker())
        };
        if !self.all().any(is_ours) {
            return false;
        }
        let is_currents = is_ours(&self.current);
        let was_awaited = now < std::mem::replace(&mut self.host.awaits_ladder, Instant::LONG_AGO);
        if response.swarms.is_empty() {
            self.forget_ladder(now, net);
            return false;
        }
        let can_fetch = self.config.http.has_edge() && !self.current.is_edge_down();
        self.policy.edge_room = Rate::kbps(if can_fetch { response.edge_room.into() } else { 0 });
        self.policy.on_loads(now, &response.swarms);
        self.end_stopped_helpers(now, net);
        let is_newcomer = is_currents
            && self.config.profile.has_screen()
            && !self.current.mesh().join.is_admitted()
            && !self.current.flow().receiver.is_following()
            // A viewer with no peers gets no other answer.
            && (response.decision != AdmissionDecision::AnnounceAck || was_awaited);
        let upload = &self.current.flow().upload;
        let is_full =
            matches!(response.decision, AdmissionDecision::Queued(_) | AdmissionDecision::Full);
        let fits_edge =
            self.policy.ladder.get(self.current.rendition()).is_some_and(|it| it.at_edge >= 1.0);
        let refused_with =
            (is_full && !fits_edge && upload.upload_lanes().is_some()).then(|| upload.offered());
        let elsewhere =
            self.policy.redirect(self.current.rendition(), refused_with).filter(|_| is_newcomer);
        elsewhere.inspect(|&rendition| self.replace(now, rendition, net)).is_some()
    }
}

impl Role for Viewer {
    fn profile(&self) -> Profile {
        self.config.profile
    }

    fn versions(&self) -> Versions {
        self.config.params.versions
    }

    fn should_accept(&self, _: SocketAddr) -> bool {
        self.all().any(Subscription::should_accept)
    }

    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.current.on_accepted(now, conn, net);
    }

    fn on_connected(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        net: &mut impl Net,
    ) {
        let (owner, host) = self.owner(conn);
        owner.on_connected(now, conn, reflexive_address, host, net);
        self.collect(now, net);
    }

    fn on_closed(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        let (owner, host) = self.owner(conn);
        owner.on_closed(now, conn, host, net);
        self.collect(now, net);
    }

    #[inline]
    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        let (owner, host) = self.owner(conn);
        owner.on_message(now, conn, message, host, net);
        if let Some(rendition) = owner.take_misdirected() {
            let (mut all, host) = self.split();
            match all.find(|it| it.rendition() == rendition) {
                Some(other) => {
                    other.on_accepted(now, conn, net);
                    other.on_message(now, conn, message, host, net);
                }
                None => net.close(conn),
            }
        }
        if let Some(time) = self.host.relayed_time.take() {
            let message = TrackerMessage::TimeResponse(*time);
            self.for_each(|it, host| it.on_tracker_message(now, &message, host, net));
        }
        self.collect(now, net);
    }

    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        let Some(message) = inbound::tracker_message(payload, from, net) else { return };
        let Some(message) = self.authenticate(now, message, net) else { return };
        let sender = |token| self.all().find_map(|it| it.sender_of(token, &self.host));
        let sender = message.token().and_then(sender);
        sender.inspect(|&it| self.host.trackers.on_reply(it));
        let is_good = match &message {
            // It left by IPv6 and arrived by IPv4, from another port than our other requests do.
            TrackerMessage::Cookie { reflexive_address, .. }
                if is_ipv6(from)
                    && reflexive_address.is_ipv4()
                    && sender.is_some_and(|it| it.is_ipv4()) =>
            {
                return sender.into_iter().for_each(|it| self.host.trackers.drop_ipv6_route(it));
            }
            TrackerMessage::Trackers(_, list) if sender.is_some() => {
                return self.on_referral(now, list, net);
            }
            TrackerMessage::PeerResponse(response) if self.on_loads(now, response, net) => {
                return self.on_timer(now, net);
            }
            TrackerMessage::TimeResponse(time) => {
                self.host.take_time(now, time, None, &self.config.stream)
            }
            TrackerMessage::TimeProof(time, path) => {
                self.host.take_time(now, time, Some(path), &self.config.stream)
            }
            TrackerMessage::Credential(token, pass) => {
                self.all().any(|it| it.sender_of(*token, &self.host).is_some())
                    && self.host.take_credential(now, (**pass).clone())
            }
            TrackerMessage::Delegation { token, cookie, delegation } => {
                self.all().any(|it| it.sender_of(*token, &self.host).is_some())
                    && self.host.take_delegation(now, *cookie, **delegation)
            }
            _ => true,
        };
        if is_good {
            self.for_each(|it, host| it.on_tracker_message(now, &message, host, net));
            self.collect(now, net);
        }
    }

    fn on_punch(&mut self, peer: PeerAddress) {
        self.host.on_punch(peer);
    }

    fn set_standing_card(&mut self, card: crate::wire::StandingCard) {
        self.host.trackers.card = Some(card);
    }

    fn on_tracker_connected(&mut self, now: Instant, tracker: SocketAddr) {
        if !self.host.trackers.uses_tcp() {
            self.on_udp_blocked(now, tracker);
        }
        self.host.trackers.is_reliable = true;
        if self.host.trackers.is_tracker(tracker) {
            self.host.clock.retry_now();
        }
        self.for_each(|it, host| it.on_tracker_connected(now, tracker, host));
    }

    fn on_late_timer(&mut self, lateness: TimeDelta) {
        self.host.uplink.on_late_timer(lateness);
    }

    fn on_busy(&mut self, time: TimeDelta) {
        self.host.uplink.on_busy(time);
    }

    /// A lease that only lapsed would be billed, and hold its share of the budget, for longer than it was used.
    fn on_shut_down(&mut self, now: Instant, net: &mut impl Net) {
        let (all, host) = self.split();
        all.for_each(|it| it.give_back_lease(now, host, net));
    }

    fn on_time_lost(&mut self) {
        // An answer that is waiting in the socket was signed before the loss.
        self.host.clock.retry_now();
        self.host.clock.forget();
        self.heed_lost_time();
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.choose_tracker(now);
        self.report_screen(now);
        let credentials = self.host.trackers.credentials.as_mut();
        if let Some(shown) = credentials.and_then(|it| it.show_children(now, net.key())) {
            let proof = DownstreamBody::Relay(shown);
            self.all_mut().for_each(|it| it.tell_children(now, &proof, net));
        }
        self.for_each(|it, host| it.on_timer(now, host, net));
        self.collect(now, net);
        if self.policy.ladder.get(self.current.rendition()).is_some()
            && self.told != crate::State::Ended
        {
            self.adapt(now, net);
        }
    }

    #[inline]
    fn next_timer(&self) -> Instant {
        self.all().map(Subscription::next_timer).fold(self.splicer.next_timer(), Instant::min)
    }
}
