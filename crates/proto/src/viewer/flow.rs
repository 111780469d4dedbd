//! The stream's way through a viewer.
//!
//! A packet comes from a supplier in the [`Mesh`] to the [`Receiver`], and goes from there to the
//! [`Screen`] and, recoded, to the [`Upload`].

use std::collections::VecDeque;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use swarmcast_codec::Digest;

use super::config::ViewerConfig;
use super::errand::Outlook;
use super::event::{Event, State};
use super::mesh::Mesh;
use super::receiver::{Outcome, Receiver};
use super::screen::Screen;
use super::suppliers::slots;
use super::upload::Upload;
use crate::ticket::proves_relay;
use crate::wire::{Coded, Farewell, Postcard, Report, ShortSeq, Shown, SignedTime, Status, Up};
use crate::{Fidelity, GenerationId, Instant, Lanes, Manifest, Net, Span, StreamKey};

/// A manifest from before we tuned in, and this much older than the newest, is no news to children.
const NEWS: Span = Span::secs(1);
/// After a gap of this share of the greatest delay, a viewer starts again at a new keyframe.
const LONG_OUTAGE: f64 = 0.7;
/// The first that a viewer hears of a new epoch may be this many generations into it.
const NEWS_LAG: u32 = 8;
/// A tab with an uplink of this many lanes is never a newcomer.
const WELCOME_STRENGTH: u16 = 60;

pub(super) struct Flow {
    pub receiver: Receiver,
    pub screen: Screen,
    pub upload: Upload,
    pub events: VecDeque<Event>,
    pub rng: ChaCha8Rng,
    state: State,
    stream: StreamKey,
    fidelity: Fidelity,
    max_delay: Span,
}

impl Flow {
    pub fn new(config: &ViewerConfig, mut rng: ChaCha8Rng, now: Instant) -> Self {
        let ViewerConfig { stream, fidelity, max_delay, max_upload, .. } = *config;
        Self {
            receiver: Receiver::new(max_delay, fidelity, now),
            screen: Screen::new(max_delay, now),
            upload: Upload::new(max_upload, fidelity, rng.random(), now),
            events: VecDeque::new(),
            rng,
            state: State::Connecting,
            stream,
            fidelity,
            max_delay,
        }
    }

    pub fn next_timer(&self) -> Instant {
        self.screen
            .next_timer()
            .min(self.receiver.next_review())
            .min(self.upload.supply.next_timer())
    }

    pub fn set_state(&mut self, state: State) {
        if std::mem::replace(&mut self.state, state) != state {
            self.events.push_back(Event::State(state));
        }
    }

    /// Starts to follow the stream from generation `seq`.
    fn tune_in(&mut self, now: Instant, seq: u32, mesh: &mut Mesh, net: &mut impl Net) {
        mesh.suppliers.push_from(seq);
        self.receiver.tune_to(now, seq, &mesh.suppliers);
        self.screen.tune_in(now, seq);
        self.ask_time(now, mesh, net);
    }

    /// Lets go of all that is half received.
    pub fn tune_out(&mut self) {
        self.receiver.tune_out(&mut self.events);
        self.screen.tune_out();
    }

    pub fn show(&mut self, now: Instant, mesh: &Mesh) {
        self.screen.update(now, &mut self.receiver, &mesh.suppliers, &mut self.events);
    }

    fn ask_time(&mut self, now: Instant, mesh: &Mesh, net: &mut impl Net) {
        let epoch = self.receiver.window.epoch();
        if let Some(nonce) = self.screen.clock.poll(now, epoch, &mut self.rng) {
            let cookie = mesh.membership.origin_cookie();
            net.post(mesh.origin(), &Postcard::AskTime { nonce, cookie }.write());
        }
    }

    pub fn on_time(&mut self, now: Instant, time: &SignedTime, mesh: &Mesh) {
        self.screen.clock.on_time(now, time, &self.stream, self.fidelity);
        self.show(now, mesh);
    }

    fn shun(&mut self, slot: usize, mesh: &mut Mesh, net: &mut impl Net) {
        self.events.extend(mesh.suppliers.get(slot).map(|it| Event::Shunned(net.address(it.link))));
        mesh.suppliers.dismiss(slot, Farewell::Shunned, Instant::NEVER, net);
    }

    /// A supplier says that it is a relay. It is not given a second chance to waste our time.
    #[cold]
    pub fn on_relay_proof(
        &mut self,
        slot: usize,
        shown: &Shown,
        mesh: &mut Mesh,
        net: &mut impl Net,
    ) {
        let Some(supplier) = mesh.suppliers.get_mut(slot).filter(|it| !it.is_relay) else { return };
        supplier.is_relay = proves_relay(shown, supplier.contact.key, self.stream, self.fidelity);
        if !supplier.is_relay {
            self.shun(slot, mesh, net);
        }
    }

    /// Takes in the head of a supplier's message. Returns whether it speaks of our epoch.
    #[inline]
    pub fn on_status(
        &mut self,
        now: Instant,
        slot: usize,
        status: &Status,
        mesh: &mut Mesh,
    ) -> bool {
        let same_epoch = status.epoch == self.receiver.window.epoch().tag();
        mesh.on_heard(now);
        if let Some(previous) = mesh.suppliers.on_status(now, slot, status) {
            if same_epoch && previous.is_none_or(|it| it.have != status.have) {
                self.receiver.on_have(now, slot, &status.have, &mesh.suppliers);
            }
            if previous.is_none() {
                mesh.assign_lanes(now);
            }
        }
        same_epoch
    }

    #[inline]
    pub fn on_coded(
        &mut self,
        now: Instant,
        slot: usize,
        coded: &Coded,
        same_epoch: bool,
        mesh: &mut Mesh,
        net: &mut impl Net,
    ) {
        let (suppliers, rng) = (&mut mesh.suppliers, &mut self.rng);
        if let Some(outcome) = self.receiver.on_coded(now, slot, coded, same_epoch, suppliers, rng)
        {
            self.on_outcome(now, outcome, mesh, net);
        }
    }

    pub fn on_digest(
        &mut self,
        now: Instant,
        slot: usize,
        seq: ShortSeq,
        digest: &Digest,
        mesh: &mut Mesh,
        net: &mut impl Net,
    ) {
        if let Some(outcome) = self.receiver.on_digest(now, slot, seq, digest, &mut self.rng) {
            self.on_outcome(now, outcome, mesh, net);
        }
    }

    pub fn on_manifests(
        &mut self,
        now: Instant,
        slot: usize,
        manifests: Vec<Manifest>,
        mesh: &mut Mesh,
        net: &mut impl Net,
    ) {
        for manifest in manifests {
            let window = &self.receiver.window;
            if manifest.id.epoch < window.epoch()
                && let Some((supplier, newest)) = mesh.suppliers.get(slot).zip(window.newest())
            {
                net.send(supplier.link, &Up::Newer(Box::new(newest.clone())).write(), 0);
            } else if !window.lacks(&manifest) {
                continue;
            } else if manifest.is_signed_by(&self.stream, self.fidelity) {
                self.adopt(now, manifest, mesh, net);
            } else {
                self.shun(slot, mesh, net);
            }
        }
        let end = self.receiver.window.seqs().end;
        if !self.receiver.is_tuned() && mesh.membership.is_admitted() && end > 0 {
            self.tune_in(now, end, mesh, net);
        }
        self.show(now, mesh);
    }

    /// Takes in a new and genuine manifest, and passes it on.
    fn adopt(&mut self, now: Instant, manifest: Manifest, mesh: &mut Mesh, net: &mut impl Net) {
        let window = &self.receiver.window;
        let GenerationId { epoch, seq } = manifest.id;
        let restarted = epoch > window.epoch() && self.receiver.is_tuned();
        // Fetching all that a cut-off origin made meanwhile would starve what it makes now.
        let is_after_outage = |newest: &Manifest| {
            manifest.time - newest.time > self.max_delay.scaled(LONG_OUTAGE)
                && seq > newest.id.seq + 1
        };
        let resumed = epoch == window.epoch()
            && self.receiver.is_tuned()
            && window.newest().is_some_and(is_after_outage);
        if epoch > window.epoch() {
            self.screen.end_epoch(now, window);
            self.receiver.tune_out(&mut self.events);
            self.upload.supply.begin_epoch(now, &manifest, net);
        } else if seq >= self.screen.live_from() && self.receiver.is_tuned()
            || window.newest().is_some_and(|newest| newest.time - manifest.time < NEWS)
        {
            self.upload.supply.pass_on(now, &manifest, Lanes::announcing(seq), net);
        }
        self.receiver.window.add_manifest(manifest);
        mesh.on_manifest(now);

        if restarted {
            self.tune_in(now, seq.saturating_sub(NEWS_LAG), mesh, net);
        } else if resumed {
            self.tune_out();
            self.tune_in(now, seq, mesh, net);
        }
        if let Some(outcome) =
            self.receiver.on_manifest(now, seq, &mut mesh.suppliers, &mut self.rng)
        {
            self.on_outcome(now, outcome, mesh, net);
        }
    }

    #[inline]
    fn on_outcome(&mut self, now: Instant, outcome: Outcome, mesh: &mut Mesh, net: &mut impl Net) {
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
                mesh.on_news(now);
            }
            self.set_state(State::Live);
            self.show(now, mesh);
        } else {
            supply.outflow.on_progress(now, seq, &self.receiver);
        }
        slots(outcome.convicted).for_each(|slot| self.shun(slot, mesh, net));
    }

    pub fn upkeep(&mut self, now: Instant, mesh: &Mesh, net: &mut impl Net) {
        let wariness = &mut self.receiver.wariness;
        wariness.set_exempt(now, mesh.suppliers.are_mostly_tabs());
        wariness.follow(now, mesh.suppliers.iter().filter_map(|(_, it)| Some(it.status?.wary)));
        self.upload.supply.outflow.describe(
            mesh.membership.nat(),
            self.screen.lag(),
            wariness.level(now),
        );
        self.upload.among_tabs = mesh.suppliers.are_among_tabs();
        self.upload.upkeep(now, self.receiver.window.bitrate(), mesh.suppliers.loss(), net);
        self.ask_time(now, mesh, net);
    }

    /// Whether we give way to those who are watching. A tab can take seconds to get from its first
    /// generation to its first picture, but a strong one gives far more meanwhile than it takes.
    fn is_newcomer(&self, mesh: &Mesh) -> bool {
        match mesh.suppliers.in_tab {
            true => !self.screen.has_played() && self.upload.strength() < Some(WELCOME_STRENGTH),
            false => self.state != State::Live,
        }
    }

    /// Pulls, reports and forwards whatever has become due.
    #[inline]
    pub fn flush(&mut self, now: Instant, mesh: &mut Mesh, net: &mut impl Net) {
        slots(mesh.suppliers.take_departed()).for_each(|slot| self.receiver.forget(now, slot));
        if now >= self.receiver.next_review() {
            let outlook = Outlook {
                head: self.screen.head(),
                urgent_before: self.screen.urgent_before(now, &self.receiver.window),
                live_from: self.screen.live_from(),
                in_order: mesh.suppliers.in_tab,
                strength: self.upload.presumed_strength(),
            };
            self.receiver.review(now, outlook, &mut mesh.suppliers, &mut self.rng, net);
        }
        if mesh.suppliers.due != 0 {
            let report = Report {
                newcomer: self.is_newcomer(mesh),
                strength: self.upload.presumed_strength(),
                ..Report::default()
            };
            mesh.report(now, |supplier| self.receiver.complete(now, supplier, report.clone()), net);
        }
        self.upload.supply.pump(now, &self.receiver, net);
    }
}
