//! Handing each message, postcard and timer to the part of the viewer that it is meant for.

use std::net::SocketAddr;

use super::Viewer;
use super::mesh::Mesh;
use crate::wire::{Down, DownBody, Postcard, Up};
use crate::{Instant, LinkId, Net, Role};

impl Role for Viewer {
    fn would_answer(&self, _: SocketAddr) -> bool {
        self.mesh.membership.is_admitted() && self.flow.upload.has_place_for_a_child()
    }

    fn on_answered(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.flow.upload.supply.add(now, link, net);
    }

    fn on_dialled(&mut self, now: Instant, link: LinkId, seen_as: SocketAddr, net: &mut impl Net) {
        self.wake(now, net);
        let Some(slot) = self.mesh.suppliers.slot_of(link) else { return self.flush(now, net) };
        self.mesh.on_dialled(now, slot, seen_as, net);
        // The lease goes out first, ahead of any probe train.
        self.flush(now, net);
        self.mesh.inquire(now, &mut self.flow.rng, net);
        if self.mesh.suppliers.get(slot).is_some() {
            self.flow.upload.confirm(now, link, net);
            if self.mesh.suppliers.select(|it| it.linked).count_ones() <= 2 {
                self.settle_in(now, link, net);
            }
        }
    }

    fn on_closed(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.wake(now, net);
        match self.mesh.suppliers.slot_of(link) {
            Some(slot) => _ = self.mesh.suppliers.remove(slot, now),
            None => self.flow.upload.supply.remove(link),
        }
        self.flush(now, net);
    }

    fn on_message(&mut self, now: Instant, link: LinkId, message: &[u8], net: &mut impl Net) {
        self.wake(now, net);
        match self.mesh.suppliers.slot_of(link) {
            Some(slot) => {
                Down::parse(message).into_iter().for_each(|down| self.on_down(now, slot, down, net))
            }
            None => Up::parse(message).into_iter().for_each(|up| self.on_up(now, link, &up, net)),
        }
        self.flush(now, net);
    }

    fn on_postcard(&mut self, now: Instant, _: SocketAddr, postcard: &[u8], net: &mut impl Net) {
        self.wake(now, net);
        let membership = &mut self.mesh.membership;
        match Postcard::parse(postcard) {
            Some(Postcard::Time(time)) => self.flow.on_time(now, &time, &self.mesh),
            Some(Postcard::Cookie { token, cookie, seen_as }) => {
                if let Some(from) = membership.sender(token) {
                    membership.on_cookie(now, from, cookie, seen_as);
                    self.canvass(now, net);
                }
            }
            Some(Postcard::Answer(answer)) => {
                if let Some(from) = membership.sender(answer.token) {
                    self.on_answer(now, from, &answer, net);
                }
            }
            Some(Postcard::Pass(token, pass)) if membership.sender(token).is_some() => {
                self.on_pass(now, *pass, net);
            }
            Some(Postcard::Denied(token, why)) => {
                if let Some(from) = membership.sender(token) {
                    self.on_denied(now, from, why, net);
                }
            }
            Some(Postcard::Introduce { token, viewers }) if membership.sender(token).is_some() => {
                self.mesh.expect(&viewers, net)
            }
            _ => {}
        }
        self.flush(now, net);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.wake(now, net);
        if now >= self.next_upkeep {
            self.upkeep(now, net);
        } else if now >= self.flow.screen.next_timer() {
            self.flow.show(now, &self.mesh);
        }
        self.flush(now, net);
    }

    fn next_timer(&self) -> Instant {
        self.flow.next_timer().min(self.next_upkeep)
    }
}

impl Viewer {
    /// Comes first in every call. After a long freeze, whatever is waiting in the socket is stale.
    #[inline]
    fn wake(&mut self, now: Instant, net: &mut impl Net) {
        self.flow.upload.note(now, net);
        if self.mesh.is_lost(now) {
            self.withdraw(now, net);
            self.mesh.membership.ask_soon(now);
        }
    }

    /// Comes last in every call.
    #[inline]
    fn flush(&mut self, now: Instant, net: &mut impl Net) {
        self.flow.flush(now, &mut self.mesh, net);
    }

    #[inline]
    fn on_down(&mut self, now: Instant, slot: usize, down: Down, net: &mut impl Net) {
        let same_epoch = self.flow.on_status(now, slot, &down.status, &mut self.mesh);
        let (flow, mesh) = (&mut self.flow, &mut self.mesh);
        match down.body {
            DownBody::Bare => {}
            DownBody::Relay(shown) => flow.on_relay_proof(slot, &shown, mesh, net),
            DownBody::Coded(coded) => flow.on_coded(now, slot, &coded, same_epoch, mesh, net),
            DownBody::Digest(seq, digest) => flow.on_digest(now, slot, seq, &digest, mesh, net),
            DownBody::Manifests(manifests) => flow.on_manifests(now, slot, manifests, mesh, net),
            DownBody::Declined(ticket) => {
                flow.receiver.on_declined(now, slot, ticket, &mut mesh.suppliers)
            }
            DownBody::Measured(timing) => self.on_measured(now, slot, timing, net),
            DownBody::Referrals(contacts) => mesh.on_referrals(now, slot, &contacts, net),
            DownBody::Bye(_) => mesh.release(now, slot, net),
        }
    }

    fn on_up(&mut self, now: Instant, link: LinkId, up: &Up, net: &mut impl Net) {
        let supply = &mut self.flow.upload.supply;
        if !supply.on_message(now, link, up, &self.flow.receiver, net) {
            return;
        }
        match *up {
            Up::Report(ref report) if supply.believes(link) => {
                self.flow.upload.on_feedback(now, link, report.feedback)
            }
            Up::Notice(notice) => self.mesh.board.pin(now, link, notice, net),
            Up::Refer(nat, count) if supply.grant_favour(link) => {
                let Mesh { board, suppliers, .. } = &mut self.mesh;
                let contacts =
                    board.refer(now, (link, nat, count), suppliers, &mut self.flow.rng, net);
                supply.say(now, link, DownBody::Referrals(contacts), net);
            }
            Up::Introduce(viewer) if self.mesh.may_contact(viewer) && supply.grant_favour(link) => {
                net.punch(viewer)
            }
            _ => {}
        }
    }
}
