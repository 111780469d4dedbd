//! The viewer: joins, receives, verifies, plays and forwards.
//!
//! The [`Mesh`] finds suppliers and keeps them, and the stream passes from them through the [`Flow`]
//! to the player and to children. This file leads a join, and `dispatch.rs` hands each what is meant for it.

mod assembly;
mod audit;
mod board;
mod chase;
mod chases;
mod clock;
mod config;
mod delay;
mod diary;
mod dispatch;
mod errand;
mod event;
mod flow;
mod gleaning;
mod hiccup;
mod inquiries;
mod leases;
mod line;
mod membership;
mod mesh;
mod meter;
mod narrows;
mod overheads;
mod playout;
mod probe;
mod pushes;
mod receiver;
mod recheck;
mod screen;
mod spill;
mod supplier;
mod suppliers;
mod thrift;
mod uplink;
mod upload;
mod wariness;
mod whereabouts;

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::config::ViewerConfig;
pub use self::event::{Event, Intake, Refusal, SkipReason, State, ViewerStats};
use self::flow::Flow;
use self::membership::Membership;
use self::mesh::Mesh;
use crate::ticket::Wallet;
use crate::tuning::UPKEEP;
use crate::wire::{Answer, Caller, Denial, DownBody, Nat, Pass, Timing, Verdict};
use crate::{Instant, LinkId, Net, Rate};

/// One member of the audience.
pub struct Viewer {
    mesh: Mesh,
    flow: Flow,
    /// What its owner said that it may upload, which is all that a relay has to go by.
    max_upload: Option<Rate>,
    next_upkeep: Instant,
}

impl Viewer {
    /// Asks to watch.
    pub fn new(config: ViewerConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let mut membership =
            Membership::new(config.origin, &config.trackers, config.local, now, &mut rng);
        membership.wallet = config.ticket.clone().map(|ticket| {
            Box::new(Wallet::new(ticket, config.stream, config.fidelity, &rng.random()))
        });
        Self {
            mesh: Mesh::new(membership, config.origin, now),
            flow: Flow::new(&config, rng, now),
            max_upload: config.max_upload,
            next_upkeep: now,
        }
    }

    /// The next thing that happened. Drain it after every [`Role`](crate::Role) call.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.flow.events.pop_front().inspect(|event| self.mesh.membership.diary.note(event))
    }

    /// Replaces [`ViewerConfig::local`]. While a router forwards a port to us, that is our address.
    pub fn set_local(&mut self, local: SocketAddr) {
        self.mesh.membership.whereabouts.set_local(local);
    }

    /// Replaces [`ViewerConfig::origin`], for an origin that has moved.
    pub fn set_origin(&mut self, origin: SocketAddr) {
        self.mesh.set_origin(origin);
    }

    /// What stands between it and other viewers, as far as it can tell.
    pub fn nat(&self) -> Nat {
        self.mesh.membership.nat()
    }

    /// A snapshot.
    pub fn stats(&self) -> ViewerStats {
        let supply = &self.flow.upload.supply;
        ViewerStats {
            intake: self.flow.receiver.intake,
            forwarded: supply.outflow.forwarded,
            recoded: supply.outflow.recoded,
            suppliers: self.mesh.suppliers.select(|it| it.linked).count_ones() as usize,
            relays: self.mesh.suppliers.select(|it| it.is_relay).count_ones() as usize,
            children: supply.children(),
            uplink: self.flow.upload.estimate(),
            lanes_in: self.mesh.suppliers.granted(),
            lanes_out: supply.leased(),
            lag: self.flow.screen.lag(),
            wary: self.flow.receiver.wariness.is_wary(self.next_upkeep),
        }
    }

    /// Changes [`ViewerConfig::max_upload`]. Children that no longer fit are let go.
    pub fn set_max_upload(&mut self, limit: Option<Rate>) {
        self.flow.upload.set_limit(limit);
    }

    /// Says that it runs in a browser, whose links are narrow and whose player has its own buffer.
    pub fn in_tab(mut self) -> Self {
        self.mesh.suppliers.in_tab = true;
        self.flow.upload.enter_tab();
        self.flow.screen.enter_tab();
        self
    }

    /// Plays each generation as soon as it is verified and next, for a player that keeps time itself.
    pub fn unpaced(mut self) -> Self {
        self.flow.screen.stop_pacing();
        self
    }

    /// Lets go of every neighbour, and of all that is half received.
    fn withdraw(&mut self, now: Instant, net: &mut impl Net) {
        self.mesh.withdraw(now, net);
        self.flow.upload.supply.dismiss_all(now, net);
        self.flow.tune_out();
    }

    fn on_answer(&mut self, now: Instant, from: SocketAddr, answer: &Answer, net: &mut impl Net) {
        // A tracker's census is made of strangers' claims, so a shortage must be visible from here too.
        if answer.verdict == Verdict::Shed && self.mesh.sees_plenty(now) {
            return;
        }
        if let Some(state) = self.mesh.membership.on_answer(now, from, answer) {
            self.flow.set_state(state);
        }
        let only_waiting =
            !self.mesh.membership.is_admitted() && self.flow.upload.strength().is_some();
        if answer.verdict == Verdict::Shed || only_waiting {
            self.withdraw(now, net);
        } else {
            self.mesh.follow(now, from, answer, net);
        }
    }

    fn on_pass(&mut self, now: Instant, pass: Pass, net: &mut impl Net) {
        let Some(wallet) = self.mesh.membership.wallet.as_mut() else { return };
        if wallet.take(now, pass) {
            self.flow.upload.supply.door = wallet.door().map(Box::new);
            if let Some(uplink) = self.max_upload.filter(|_| pass.relay) {
                self.flow.upload.assume(now, uplink);
            }
            self.mesh.membership.on_pass(now);
            self.canvass(now, net);
        }
    }

    fn on_denied(&mut self, now: Instant, from: SocketAddr, why: Denial, net: &mut impl Net) {
        if self.mesh.membership.on_denied(now, from) {
            self.withdraw(now, net);
            self.flow.set_state(State::Refused(Refusal::Ticket(why)));
        }
    }

    fn on_measured(&mut self, now: Instant, slot: usize, timing: Timing, net: &mut impl Net) {
        let Some(link) = self.mesh.suppliers.get(slot).map(|it| it.link) else { return };
        if self.flow.upload.on_measured(now, link, timing, self.flow.receiver.window.bitrate(), net)
        {
            self.mesh.membership.on_measured(now);
            self.canvass(now, net);
        }
    }

    fn canvass(&mut self, now: Instant, net: &mut impl Net) {
        let suppliers = &self.mesh.suppliers;
        let worth = |strength| match self.flow.upload.among_tabs {
            true => overheads::worth(strength, suppliers.loss()),
            false => strength,
        };
        let caller = Caller {
            distance: (self.flow.screen.clock.round_trip().as_millis() / 4).min(255) as u8,
            strength: self.flow.upload.strength().map(worth),
            starving: self.flow.screen.is_falling_behind(),
            ..Caller::default()
        };
        self.mesh.canvass(now, caller, self.flow.upload.supply.room(), &mut self.flow.rng, net);
    }

    /// Puts a supplier to the uses that a new viewer has for one, beyond its lanes.
    fn settle_in(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        if self.mesh.membership.is_admitted()
            && self.flow.screen.wants_manifests(&self.flow.receiver)
        {
            self.flow.screen.request_manifests(now, link, net);
        }
        if self.flow.upload.wants_to_probe(now) {
            self.flow.upload.probe(now, link, net);
        }
    }

    fn upkeep(&mut self, now: Instant, net: &mut impl Net) {
        self.next_upkeep = now + UPKEEP;
        if self.mesh.membership.wallet.as_ref().is_some_and(|wallet| wallet.has_expired(now)) {
            self.on_denied(now, self.mesh.origin(), Denial::Expired, net);
        }
        let wallet = self.mesh.membership.wallet.as_mut();
        if let Some(shown) = wallet.and_then(|wallet| wallet.show_children(now, net.key())) {
            self.flow.upload.supply.tell_all(now, &DownBody::Relay(shown), net);
        }
        self.mesh.suppliers.is_thrifty = self.flow.upload.calls_for_thrift();
        self.mesh.upkeep(now, self.flow.receiver.window.bitrate(), net);
        self.mesh.seek_news(now, &self.flow.receiver.window, net);
        if (self.flow.screen.wants_manifests(&self.flow.receiver)
            || self.flow.upload.wants_to_probe(now))
            && let Some(link) = self.mesh.any_supplier(now, &mut self.flow.rng)
        {
            self.settle_in(now, link, net);
        }
        self.flow.upkeep(now, &self.mesh, net);
        self.canvass(now, net);
        self.flow.show(now, &self.mesh);
    }
}

#[cfg(test)]
mod tests;
