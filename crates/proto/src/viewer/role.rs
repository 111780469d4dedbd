//! Handing each message and timer to the subscription that it is meant for.

use std::net::SocketAddr;

use super::{Subscription, Viewer};
use crate::wire::{AdmissionDecision, TrackerMessage, Versions};
use crate::{ConnectionId, Instant, Net, PeerAddress, Profile, Role, TimeDelta};

impl Viewer {
    /// A new child is the current subscription's until it names another rendition.
    #[inline]
    fn owner(&mut self, conn: ConnectionId) -> &mut Subscription {
        let index =
            self.all().skip(1).position(|it| it.has_connection(conn)).map_or(0, |it| it + 1);
        self.all_mut().nth(index).expect("it has just been counted")
    }

    /// Reads the loads in the origin's response. Returns whether that has sent a newcomer elsewhere.
    fn on_loads(&mut self, now: Instant, payload: &[u8], net: &mut impl Net) -> bool {
        let Some(TrackerMessage::PeerResponse(response)) = TrackerMessage::parse(payload) else {
            return false;
        };
        let is_ours =
            |it: &Subscription| it.mesh.trackers.sender(response.token) == Some(it.mesh.origin());
        if response.swarms.is_empty() || !self.all().any(is_ours) {
            return false;
        }
        self.policy.on_loads(now, &response.swarms);
        let is_newcomer = is_ours(&self.current)
            && self.config.profile != Profile::Relay
            && !self.current.mesh.join.is_admitted()
            && !self.current.flow.receiver.is_following()
            && response.decision != AdmissionDecision::AnnounceAck;
        let upload = &self.current.flow.upload;
        let is_full =
            matches!(response.decision, AdmissionDecision::Queued(_) | AdmissionDecision::Full);
        let refused_with = (is_full && upload.upload_lanes().is_some()).then(|| upload.offered());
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

    fn should_accept(&self, from: SocketAddr) -> bool {
        self.all().any(|it| it.should_accept(from))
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
        self.owner(conn).on_connected(now, conn, reflexive_address, net);
        self.collect(now, net);
    }

    fn on_closed(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.owner(conn).on_closed(now, conn, net);
        self.collect(now, net);
    }

    #[inline]
    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        let owner = self.owner(conn);
        owner.on_message(now, conn, message, net);
        if let Some(rendition) = owner.flow.upload.sender.take_misdirected() {
            match self.all_mut().find(|it| it.rendition() == rendition) {
                Some(other) => {
                    other.on_accepted(now, conn, net);
                    other.on_message(now, conn, message, net);
                }
                None => net.close(conn),
            }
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
        if self.on_loads(now, payload, net) {
            return self.on_timer(now, net);
        }
        // Each knows its own by the token or the nonce.
        self.all_mut().for_each(|it| it.on_unconnected(now, from, payload, net));
        self.collect(now, net);
    }

    fn on_punch(&mut self, peer: PeerAddress) {
        self.all_mut().for_each(|it| it.on_punch(peer));
    }

    fn on_tracker_connected(&mut self, now: Instant, tracker: SocketAddr) {
        self.all_mut().for_each(|it| it.on_tracker_connected(now, tracker));
    }

    fn on_busy(&mut self, time: TimeDelta) {
        self.all_mut().for_each(|it| it.on_busy(time));
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.report_screen(now);
        self.all_mut().for_each(|it| it.on_timer(now, net));
        self.collect(now, net);
        if self.policy.ladder.get(self.current.rendition()).is_some()
            && self.told != crate::State::Ended
        {
            self.adapt(now, net);
        }
    }

    #[inline]
    fn next_timer(&self) -> Instant {
        self.all().map(Role::next_timer).fold(Instant::NEVER, Instant::min)
    }
}
