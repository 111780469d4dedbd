//! The viewer: joins, receives, verifies, plays and forwards.
//!
//! A packet comes from a supplier in the [`Mesh`] to the [`Receiver`], and goes from there to the
//! [`Screen`] and, recoded, to the [`Upload`]. This file only carries news between those four.

mod assembly;
mod chase;
mod clock;
mod config;
mod delay;
mod diary;
mod errand;
mod event;
mod leases;
mod membership;
mod mesh;
mod meter;
mod narrows;
mod playout;
mod probe;
mod receiver;
mod screen;
mod spill;
mod suppliers;
mod uplink;
mod upload;
mod wariness;

use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::config::ViewerConfig;
use self::errand::Outlook;
pub use self::event::{Event, Intake, Refusal, SkipReason, State, ViewerStats};
use self::membership::Membership;
use self::mesh::Mesh;
use self::receiver::{Outcome, Receiver};
use self::screen::Screen;
use self::suppliers::{Supplier, slots};
use self::upload::Upload;
use crate::ticket::Wallet;
use crate::tuning::UPKEEP;
use crate::wire::{
    Answer, Caller, Denial, Down, DownBody, Farewell, Nat, Pass, Postcard, Report, Up, Verdict,
};
use crate::{GenerationId, Instant, Lanes, LinkId, Manifest, Net, Rate, Role, Span};

/// A manifest older than this, by the newest, is one that the children have had already.
const NEWS: Span = Span::secs(1);
/// After a gap of this share of the greatest delay, a viewer starts again at a new keyframe.
const LONG_OUTAGE: f64 = 0.7;
/// The first that a viewer hears of a new epoch may be this many generations into it.
const NEWS_LAG: u32 = 8;

/// One member of the audience.
pub struct Viewer {
    config: ViewerConfig,
    state: State,
    mesh: Mesh,
    receiver: Receiver,
    screen: Screen,
    upload: Upload,
    next_upkeep: Instant,
    events: VecDeque<Event>,
    rng: ChaCha8Rng,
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
            state: State::Connecting,
            mesh: Mesh::new(membership, config.origin, now),
            receiver: Receiver::new(config.max_delay, config.fidelity, now),
            screen: Screen::new(config.max_delay, now),
            upload: Upload::new(config.max_upload, config.fidelity, rng.random(), now),
            next_upkeep: now,
            events: VecDeque::new(),
            config,
            rng,
        }
    }

    /// The next thing that happened. Drain it after every [`Role`] call.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front().inspect(|event| self.mesh.membership.diary.note(event))
    }

    /// Replaces [`ViewerConfig::local`]. While a router forwards a port to us, that is our address.
    pub fn set_local(&mut self, local: SocketAddr) {
        self.mesh.membership.set_local(local);
    }

    /// Replaces [`ViewerConfig::origin`], for an origin that has moved.
    pub fn set_origin(&mut self, origin: SocketAddr) {
        self.config.origin = origin;
        self.mesh.set_origin(origin);
    }

    /// What stands between it and other viewers, as far as it can tell.
    pub fn nat(&self) -> Nat {
        self.mesh.membership.nat()
    }

    /// A snapshot.
    pub fn stats(&self) -> ViewerStats {
        let supply = &self.upload.supply;
        ViewerStats {
            intake: self.receiver.intake,
            forwarded: supply.output.forwarded,
            recoded: supply.output.recoded,
            suppliers: self.mesh.suppliers.select(|it| it.linked).count_ones() as usize,
            children: supply.children(),
            uplink: self.upload.estimate(),
            lanes_in: self.mesh.suppliers.granted(),
            lanes_out: supply.leased(),
            lag: self.screen.lag(),
            wary: self.receiver.wariness.is_wary(self.next_upkeep),
        }
    }

    /// Changes [`ViewerConfig::max_upload`]. Children that no longer fit are let go.
    pub fn set_max_upload(&mut self, limit: Option<Rate>) {
        self.upload.set_limit(limit);
    }

    /// Says that it runs in a browser, whose links are narrow and whose player has its own buffer.
    pub fn in_tab(mut self) -> Self {
        self.mesh.suppliers.in_tab = true;
        self.upload.enter_tab();
        self.screen.enter_tab();
        self
    }

    fn set_state(&mut self, state: State) {
        if std::mem::replace(&mut self.state, state) != state {
            self.events.push_back(Event::State(state));
        }
    }

    /// Lets go of every neighbour, and of all that is half received.
    fn withdraw(&mut self, now: Instant, net: &mut impl Net) {
        self.mesh.withdraw(now, net);
        self.upload.supply.dismiss_all(now, net);
        self.receiver.tune_out(&mut self.events);
        self.screen.tune_out();
    }

    /// Starts to follow the stream from generation `seq`.
    fn tune_in(&mut self, now: Instant, seq: u32, net: &mut impl Net) {
        self.mesh.suppliers.push_from(seq);
        self.receiver.tune_to(now, seq, &self.mesh.suppliers);
        self.screen.tune_in(now, seq);
        self.ask_time(now, net);
    }

    fn shun(&mut self, slot: usize, net: &mut impl Net) {
        self.events
            .extend(self.mesh.suppliers.get(slot).map(|it| Event::Shunned(net.address(it.link))));
        self.mesh.suppliers.dismiss(slot, Farewell::Shunned, Instant::NEVER, net);
    }

    fn show(&mut self, now: Instant) {
        self.screen.update(now, &mut self.receiver, &self.mesh.suppliers, &mut self.events);
    }

    fn on_answer(&mut self, now: Instant, from: SocketAddr, answer: &Answer, net: &mut impl Net) {
        // A tracker's census is made of strangers' claims, so a shortage must be visible from here too.
        if answer.verdict == Verdict::Shed && self.mesh.sees_plenty(now) {
            return;
        }
        if let Some(state) = self.mesh.membership.on_answer(now, from, answer) {
            self.set_state(state);
        }
        let only_waiting = !self.mesh.membership.is_admitted() && self.upload.strength().is_some();
        if answer.verdict == Verdict::Shed || only_waiting {
            self.withdraw(now, net);
        } else {
            self.mesh.follow(now, from, answer, net);
        }
    }

    fn on_pass(&mut self, now: Instant, pass: Pass, net: &mut impl Net) {
        let Some(wallet) = self.mesh.membership.wallet.as_mut() else { return };
        if wallet.take(now, pass) {
            self.upload.supply.door = wallet.door().map(Box::new);
            if let Some(uplink) = self.config.max_upload.filter(|_| pass.relay) {
                self.upload.assume(now, uplink);
            }
            self.mesh.membership.on_pass(now);
            self.canvass(now, net);
        }
    }

    fn on_denied(&mut self, now: Instant, from: SocketAddr, why: Denial, net: &mut impl Net) {
        if self.mesh.membership.on_denied(now, from) {
            self.withdraw(now, net);
            self.set_state(State::Refused(Refusal::Ticket(why)));
        }
    }

    #[inline]
    fn on_down(
        &mut self,
        now: Instant,
        slot: usize,
        Down { status, body }: Down,
        net: &mut impl Net,
    ) {
        let same_epoch = status.epoch == self.receiver.window.epoch().tag();
        self.mesh.on_heard(now);
        if let Some(previous) = self.mesh.suppliers.on_status(now, slot, &status) {
            if same_epoch && previous.is_none_or(|it| it.have != status.have) {
                self.receiver.on_have(now, slot, &status.have, &self.mesh.suppliers);
            }
            if previous.is_none() {
                self.mesh.assign_lanes(now);
            }
        }
        let (suppliers, rng) = (&mut self.mesh.suppliers, &mut self.rng);
        match body {
            DownBody::Bare => {}
            DownBody::Coded(coded) => {
                let outcome = self.receiver.on_coded(now, slot, &coded, same_epoch, suppliers, rng);
                outcome.into_iter().for_each(|outcome| self.on_outcome(now, outcome, net));
            }
            DownBody::Digest(seq, digest) => {
                let outcome = self.receiver.on_digest(now, slot, seq, &digest, rng);
                outcome.into_iter().for_each(|outcome| self.on_outcome(now, outcome, net));
            }
            DownBody::Manifests(manifests) => {
                manifests
                    .into_iter()
                    .for_each(|manifest| self.on_manifest(now, slot, manifest, net));
                let end = self.receiver.window.seqs().end;
                if !self.receiver.is_tuned() && self.mesh.membership.is_admitted() && end > 0 {
                    self.tune_in(now, end, net);
                }
                self.show(now);
            }
            DownBody::Declined(ticket) => self.receiver.on_declined(now, slot, ticket, suppliers),
            DownBody::Measured(timing) => {
                let Some(link) = suppliers.get(slot).map(|supplier| supplier.link) else { return };
                if self.upload.on_measured(now, link, timing, self.receiver.window.bitrate(), net) {
                    self.mesh.membership.on_measured(now);
                    self.canvass(now, net);
                }
            }
            DownBody::Referrals(contacts) => self.mesh.on_referrals(now, slot, &contacts, net),
            DownBody::Bye(_) => self.mesh.release(now, slot, net),
        }
    }

    fn on_manifest(&mut self, now: Instant, slot: usize, manifest: Manifest, net: &mut impl Net) {
        let window = &self.receiver.window;
        let GenerationId { epoch, seq } = manifest.id;
        if epoch < window.epoch()
            && let Some((supplier, newest)) = self.mesh.suppliers.get(slot).zip(window.newest())
        {
            return net.send(supplier.link, &Up::Newer(Box::new(newest.clone())).write(), 0);
        }
        if !window.lacks(&manifest) {
            return;
        }
        if !manifest.is_signed_by(&self.config.stream, self.config.fidelity) {
            return self.shun(slot, net);
        }

        let restarted = epoch > window.epoch() && self.receiver.is_tuned();
        // Fetching all that a cut-off origin made meanwhile would starve what it makes now.
        let is_after_outage = |newest: &Manifest| {
            manifest.time - newest.time > self.config.max_delay.scaled(LONG_OUTAGE)
                && seq > newest.id.seq + 1
        };
        let resumed = epoch == window.epoch()
            && self.receiver.is_tuned()
            && window.newest().is_some_and(is_after_outage);
        if epoch > window.epoch() {
            self.screen.end_epoch(now, window);
            self.receiver.tune_out(&mut self.events);
            self.upload.supply.begin_epoch(now, &manifest, net);
        } else if window.newest().is_some_and(|newest| newest.time - manifest.time < NEWS) {
            self.upload.supply.pass_on(now, &manifest, Lanes::announcing(seq), net);
        }
        self.receiver.window.add_manifest(manifest);
        self.mesh.on_manifest(now);

        if resumed {
            self.receiver.tune_out(&mut self.events);
            self.screen.tune_out();
        }
        if restarted || resumed {
            self.tune_in(now, if restarted { seq.saturating_sub(NEWS_LAG) } else { seq }, net);
        }
        let outcome = self.receiver.on_manifest(now, seq, &mut self.mesh.suppliers, &mut self.rng);
        outcome.into_iter().for_each(|outcome| self.on_outcome(now, outcome, net));
    }

    #[inline]
    fn on_outcome(&mut self, now: Instant, outcome: Outcome, net: &mut impl Net) {
        let (seq, supply) = (outcome.seq, &mut self.upload.supply);
        if let Some(blocks) = outcome.began.filter(|_| seq >= self.screen.live_from()) {
            supply.start_wave(now, seq, blocks, &self.receiver.window);
        }
        if let Some(generation) = outcome.verified {
            supply.on_verified(now, seq, &self.receiver, net);
            let manifest = generation.manifest();
            self.events.push_back(Event::Verified { id: manifest.id, len: manifest.len.into() });
            self.screen.on_verified(now, manifest);
            if !self.screen.is_falling_behind() {
                self.mesh.on_news(now);
            }
            self.set_state(State::Live);
            self.show(now);
        } else {
            supply.on_progress(now, seq, &self.receiver);
        }
        slots(outcome.convicted).for_each(|slot| self.shun(slot, net));
    }

    fn on_up(&mut self, now: Instant, link: LinkId, up: &Up, net: &mut impl Net) {
        let supply = &mut self.upload.supply;
        if !supply.on_message(now, link, up, &self.receiver, net) {
            return;
        }
        match *up {
            Up::Report(ref report) if supply.believes(link) => {
                self.upload.on_feedback(now, link, report.feedback)
            }
            Up::Refer(nat) if supply.grant_favour(link) => {
                let contacts = self.mesh.refer(now, link, nat, &mut self.rng, net);
                supply.say(now, link, DownBody::Referrals(contacts), net);
            }
            Up::Introduce(viewer) if self.mesh.may_contact(viewer) && supply.grant_favour(link) => {
                net.punch(viewer)
            }
            _ => {}
        }
    }

    fn ask_time(&mut self, now: Instant, net: &mut impl Net) {
        if let Some(request) =
            self.screen.clock.poll(now, self.receiver.window.epoch(), &mut self.rng)
        {
            net.post(self.config.origin, &request.write());
        }
    }

    fn canvass(&mut self, now: Instant, net: &mut impl Net) {
        let caller = Caller {
            distance: (self.screen.clock.round_trip().as_millis() / 4).min(255) as u8,
            strength: self.upload.strength(),
            starving: self.screen.is_falling_behind(),
            ..Caller::default()
        };
        self.mesh.canvass(now, caller, self.upload.supply.room(), &mut self.rng, net);
    }

    /// Puts a supplier to the uses that a new viewer has for one, beyond its lanes.
    fn settle_in(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        if self.mesh.membership.is_admitted() && self.screen.wants_manifests(&self.receiver) {
            self.screen.request_manifests(now, link, net);
        }
        if self.upload.wants_to_probe(now) {
            self.upload.probe(now, link, net);
        }
    }

    fn upkeep(&mut self, now: Instant, net: &mut impl Net) {
        self.next_upkeep = now + UPKEEP;
        if self.mesh.membership.wallet.as_ref().is_some_and(|wallet| wallet.has_expired(now)) {
            self.on_denied(now, self.config.origin, Denial::Expired, net);
        }
        self.mesh.upkeep(now, self.receiver.window.bitrate(), net);
        self.mesh.seek_news(now, &self.receiver.window, net);
        if (self.screen.wants_manifests(&self.receiver) || self.upload.wants_to_probe(now))
            && let Some(link) = self.mesh.any_supplier(now, &mut self.rng)
        {
            self.settle_in(now, link, net);
        }
        self.receiver
            .wariness
            .follow(now, self.mesh.suppliers.iter().filter_map(|(_, it)| Some(it.status?.wary)));
        let wary = self.receiver.wariness.level(now);
        self.upload.supply.describe(self.mesh.membership.nat(), self.screen.lag(), wary);
        self.upload.upkeep(now, self.receiver.window.bitrate(), self.mesh.suppliers.loss(), net);
        self.ask_time(now, net);
        self.canvass(now, net);
        self.show(now);
    }

    /// Comes first in every call. After a long freeze, whatever is waiting in the socket is stale.
    #[inline]
    fn wake(&mut self, now: Instant, net: &mut impl Net) {
        self.upload.note(now, net);
        if self.mesh.is_lost(now) {
            self.withdraw(now, net);
            self.mesh.membership.ask_soon(now);
        }
    }

    /// Comes last in every call: pulls, reports and forwards whatever has become due.
    #[inline]
    fn flush(&mut self, now: Instant, net: &mut impl Net) {
        let suppliers = &mut self.mesh.suppliers;
        slots(suppliers.take_departed()).for_each(|slot| self.receiver.forget(now, slot));
        if now >= self.receiver.next_review() {
            let outlook = Outlook {
                urgent_before: self.screen.urgent_before(now, &self.receiver.window),
                live_from: self.screen.live_from(),
                strength: self.upload.presumed_strength(),
            };
            self.receiver.review(now, outlook, suppliers, &mut self.rng, net);
        }
        if suppliers.due != 0 {
            let report = Report {
                newcomer: self.state != State::Live,
                cornered: self.mesh.membership.nat() == Nat::Symmetric,
                strength: self.upload.presumed_strength(),
                ..Report::default()
            };
            let wallet = self.mesh.membership.wallet.as_deref();
            let begin = |supplier: &mut Supplier| {
                let pass = wallet.and_then(|it| {
                    it.show_supplier(
                        supplier.contact.key,
                        supplier.is_origin,
                        supplier.status.is_some(),
                    )
                });
                self.receiver.complete(now, supplier, Report { pass, ..report.clone() })
            };
            suppliers.report(now, begin, net);
        }
        self.upload.supply.pump(now, &self.receiver, net);
    }
}

impl Role for Viewer {
    fn would_answer(&self, _: SocketAddr) -> bool {
        self.mesh.membership.is_admitted() && self.upload.has_place_for_a_child()
    }

    fn on_answered(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.upload.supply.add(now, link, net);
    }

    fn on_dialled(&mut self, now: Instant, link: LinkId, seen_as: SocketAddr, net: &mut impl Net) {
        self.wake(now, net);
        let Some(slot) = self.mesh.suppliers.slot_of(link) else { return self.flush(now, net) };
        self.mesh.on_dialled(now, slot, seen_as, net);
        // The lease goes out first, ahead of any probe train.
        self.flush(now, net);
        if self.mesh.suppliers.select(|it| it.linked).count_ones() <= 2
            && self.mesh.suppliers.get(slot).is_some()
        {
            self.settle_in(now, link, net);
        }
    }

    fn on_closed(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.wake(now, net);
        match self.mesh.suppliers.slot_of(link) {
            Some(slot) => _ = self.mesh.suppliers.remove(slot, now),
            None => self.upload.supply.remove(link),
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
            Some(Postcard::Time(time)) => {
                self.screen.clock.on_time(now, &time, &self.config.stream, self.config.fidelity);
                self.show(now);
            }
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
            Some(Postcard::Introduce { token, viewer })
                if membership.sender(token).is_some() && self.mesh.may_contact(viewer) =>
            {
                net.punch(viewer)
            }
            _ => {}
        }
        self.flush(now, net);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.wake(now, net);
        if now >= self.next_upkeep {
            self.upkeep(now, net);
        } else if now >= self.screen.next_timer() {
            self.show(now);
        }
        self.flush(now, net);
    }

    fn next_timer(&self) -> Instant {
        let parts = [
            self.screen.next_timer(),
            self.receiver.next_review(),
            self.upload.supply.next_timer(),
        ];
        parts.into_iter().fold(self.next_upkeep, Instant::min)
    }
}

#[cfg(test)]
mod tests;
