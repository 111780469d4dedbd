//! Handing each message, tracker message and timer to the part of a subscription that it is meant for.

use std::net::SocketAddr;

use super::Subscription;
use crate::diagnostics::{ChildDrop, Diagnostic, ParentDrop};
use crate::viewer::discovery::Mesh;
use crate::viewer::parents::ParentId;
use crate::wire::{Downstream, DownstreamBody, EdgeDecision, TrackerMessage, Upstream, Versions};
use crate::{ConnectionId, Instant, Net, PeerAddress, Profile, Role, TimeDelta, inbound};

impl Role for Subscription {
    fn profile(&self) -> Profile {
        self.profile
    }

    fn versions(&self) -> Versions {
        self.flow.versions
    }

    fn should_accept(&self, _: SocketAddr) -> bool {
        self.mesh.join.is_admitted() && !self.is_on_trial && self.flow.upload.has_room_for_a_child()
    }

    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.flow.upload.sender.add(now, conn, net);
    }

    fn on_connected(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        net: &mut impl Net,
    ) {
        self.wake(now, net);
        let Some(slot) = self.mesh.parents.slot_of(conn) else { return self.flush(now, net) };
        self.mesh.on_connected(now, slot, reflexive_address, net);
        // The lease goes out first, ahead of any probe train.
        self.flush(now, net);
        self.mesh.request_peers(now, &mut self.flow.rng, net);
        if self.mesh.parents.get(slot).is_some() {
            self.flow.upload.confirm(now, conn, net);
            if self.mesh.parents.select(|it| it.is_connected()).len() <= 2 {
                self.on_parent_ready(now, conn, net);
            }
        }
    }

    fn on_closed(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.wake(now, net);
        match self.mesh.parents.slot_of(conn) {
            Some(slot) => {
                let connected =
                    self.mesh.parents.remove(slot, now).is_some_and(|it| it.is_connected());
                if !connected {
                    self.mesh.on_unreachable(net.address(conn));
                }
                let reason = if connected { ParentDrop::Closed } else { ParentDrop::Unreachable };
                net.log(Diagnostic::ParentDropped { peer: net.address(conn), reason });
            }
            None => self.flow.upload.sender.remove(conn, ChildDrop::Closed, net),
        }
        self.flush(now, net);
    }

    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        self.wake(now, net);
        if let Some(slot) = self.mesh.parents.slot_of(conn) {
            if let Some(down) = inbound::downstream(message, conn, net) {
                if !matches!(down.body, DownstreamBody::Coded(_)) {
                    self.flow.download.on_control(message.len());
                }
                self.on_parent_message(now, slot, down, net);
            }
        } else if let Some(up) = inbound::upstream(message, conn, net) {
            self.flow.download.on_control(message.len());
            self.on_child_message(now, conn, &up, net);
        }
        self.flush(now, net);
    }

    fn on_unconnected(
        &mut self,
        now: Instant,
        source: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        self.wake(now, net);
        let trackers = &mut self.mesh.trackers;
        match inbound::tracker_message(payload, source, net) {
            Some(TrackerMessage::TimeResponse(time)) => {
                self.flow.on_time(now, &time, &mut self.mesh)
            }
            Some(TrackerMessage::Cookie { token, cookie, reflexive_address }) => {
                if let Some(from) = trackers.sender(token) {
                    if trackers.is_origin(from) && cookie != trackers.origin_cookie() {
                        self.edge.iter_mut().for_each(|edge| edge.on_origin_connected(now));
                    }
                    trackers.on_cookie(now, from, cookie, reflexive_address);
                    self.discover(now, net);
                }
            }
            Some(TrackerMessage::PeerResponse(answer)) => {
                if let Some(from) = trackers.sender(answer.token) {
                    self.on_answer(now, from, &answer, net);
                }
            }
            Some(TrackerMessage::EdgeResponse(response))
                if trackers.sender(response.token).is_some_and(|from| trackers.is_origin(from)) =>
            {
                let is_granted = matches!(response.decision, EdgeDecision::Granted(_));
                net.log(Diagnostic::LeaseDecided { is_granted });
                if let Some(edge) = &mut self.edge {
                    edge.on_response(now, &response, &mut self.flow);
                }
                self.update_edge(now, net);
            }
            Some(TrackerMessage::EdgeResponse(response))
                if trackers.sender(response.token).is_some_and(|it| trackers.is_any_origin(it)) =>
            {
                if let Some((edge, EdgeDecision::Granted(grant))) =
                    self.edge.as_mut().zip(Some(response.decision))
                    && grant.newest.epoch > self.flow.receiver.cache.epoch()
                {
                    trackers.use_origin(grant.newest.epoch.is_standby());
                    edge.on_takeover(now);
                    self.update_edge(now, net);
                }
            }
            Some(TrackerMessage::Credential(token, pass)) if trackers.sender(token).is_some() => {
                self.on_credential(now, *pass, net);
            }
            // Anyone on the path could have sent it, so only the origin's signed time can refuse us.
            Some(TrackerMessage::UnsupportedVersion { token, .. })
                if trackers.sender(token).is_some_and(|from| trackers.is_origin(from)) =>
            {
                self.flow.playout.clock.refresh(now)
            }
            Some(TrackerMessage::Denied(token, why)) => {
                if let Some(from) = trackers.sender(token) {
                    self.on_denied(now, from, why, net);
                }
            }
            Some(TrackerMessage::PunchRequest { token, viewers })
                if trackers.sender(token).is_some() =>
            {
                self.mesh.punch_towards(&viewers, net)
            }
            _ => {}
        }
        self.flush(now, net);
    }

    fn on_busy(&mut self, time: TimeDelta) {
        self.flow.upload.on_busy(time);
    }

    fn on_punch(&mut self, peer: PeerAddress) {
        self.mesh.on_punch(peer);
    }

    fn on_tracker_connected(&mut self, now: Instant, tracker: SocketAddr) {
        self.mesh.trackers.on_connected(now, tracker);
        if tracker == self.mesh.origin() {
            self.flow.playout.clock.retry_now();
            self.edge.iter_mut().for_each(|edge| edge.on_origin_connected(now));
        }
        self.next_tick = now;
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.wake(now, net);
        if now >= self.next_tick {
            self.tick(now, net);
        }
        if self.has_fetched() {
            self.update_edge(now, net);
        }
        self.flush(now, net);
    }

    fn next_timer(&self) -> Instant {
        if self.has_fetched() {
            Instant::LONG_AGO
        } else {
            self.flow.poll_timeout().min(self.next_tick)
        }
    }
}

impl Subscription {
    #[inline]
    fn has_fetched(&self) -> bool {
        self.edge.as_ref().is_some_and(|edge| edge.has_responses())
    }

    /// Comes first in every call. After a long freeze, whatever is waiting in the socket is stale.
    #[inline]
    fn wake(&mut self, now: Instant, net: &mut impl Net) {
        self.flow.upload.note(now, net);
        if self.mesh.is_lost(now) {
            self.disconnect_all(now, net);
            self.mesh.on_lost(now);
        }
    }

    /// Comes last in every call.
    #[inline]
    fn flush(&mut self, now: Instant, net: &mut impl Net) {
        self.flow.flush(now, &mut self.mesh, net);
    }

    #[inline]
    fn on_parent_message(
        &mut self,
        now: Instant,
        slot: ParentId,
        down: Downstream,
        net: &mut impl Net,
    ) {
        match self.flow.on_message(now, slot, down, &mut self.mesh, net) {
            Some(DownstreamBody::ProbeResult(timing)) => self.on_measured(now, slot, timing, net),
            Some(DownstreamBody::PexResponse(peers)) => {
                self.mesh.on_pex_response(now, slot, &peers, net)
            }
            Some(DownstreamBody::Close(_)) => self.mesh.release(now, slot, ParentDrop::Closed, net),
            _ => {}
        }
    }

    fn on_child_message(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        up: &Upstream,
        net: &mut impl Net,
    ) {
        let sender = &mut self.flow.upload.sender;
        if !sender.on_message(now, conn, up, &self.flow.receiver, net) {
            return;
        }
        match *up {
            Upstream::Report(ref report) => {
                self.flow.upload.on_feedback(now, conn, report.feedback)
            }
            Upstream::PexAnnounce(announcement) => {
                self.mesh.pex_cache.insert(now, conn, announcement, net)
            }
            Upstream::PexRequest(reach, count) if sender.charge_request(conn) => {
                let Mesh { pex_cache, parents, .. } = &mut self.mesh;
                let contacts =
                    pex_cache.refer(now, (conn, reach, count), parents, &mut self.flow.rng, net);
                sender.say(now, conn, DownstreamBody::PexResponse(contacts), net);
            }
            Upstream::PunchRequest(viewer) if sender.charge_request(conn) => {
                self.mesh.punch_towards(&[viewer], net)
            }
            _ => {}
        }
    }
}
