//! The viewer: joins, receives, verifies, plays and forwards.
//!
//! A packet goes from a [supplier](suppliers) to the [`Receiver`], and from there to the
//! [`Playout`] and, recoded, to the [`Supply`]. This file only carries news between the parts.

mod assembly;
mod chase;
mod clock;
mod delay;
mod event;
mod leases;
mod membership;
mod meter;
mod playout;
mod probe;
mod receiver;
mod suppliers;
mod uplink;
mod wariness;

use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::clock::Clock;
pub use self::event::{Event, Intake, Refusal, SkipReason, State, ViewerStats};
use self::membership::Membership;
use self::playout::{Playout, Timeline};
use self::probe::Prober;
use self::receiver::{Outcome, Receiver};
use self::suppliers::{Supplier, Suppliers, may_contact, slots};
use self::uplink::Uplink;
use crate::supply::Supply;
use crate::tuning::{DEAD, KEEPALIVE, UPKEEP};
use crate::wire::{Answer, Caller, Down, DownBody, Farewell, Nat, Postcard, Report, Up, Verdict};
use crate::{
    Contact, Fidelity, GenerationId, Instant, Lanes, LinkId, Manifest, Net, Rate, Role, Span,
    StreamKey,
};

/// How long a supplier that was let go, or could not be reached, is left alone.
const COOLING_OFF: Span = Span::secs(4);
/// How many suppliers are asked for recent manifests before making do with what has come.
const TUNING_REQUESTS: u8 = 4;
/// After an outage, it takes about this long to be heard from again.
const RECONNECT_TIME: Span = Span::millis(1_200);

/// What a viewer is told.
#[derive(Clone, Debug)]
pub struct ViewerConfig {
    /// Whose signature to trust.
    pub stream: StreamKey,
    /// Where the origin, and so its built-in tracker, listens.
    pub origin: SocketAddr,
    /// Where the separate trackers listen.
    pub trackers: Vec<SocketAddr>,
    /// This host's own address on the route to the origin. If others see the same, there is no NAT.
    pub local: SocketAddr,
    /// How far behind the origin a generation may be played.
    pub max_delay: Span,
    /// The owner's limit on upload. [`Rate::ZERO`] forwards nothing, and says so.
    pub max_upload: Option<Rate>,
    /// Fresh randomness.
    pub seed: [u8; 32],
    /// [`Fidelity::REAL`], outside simulators.
    pub fidelity: Fidelity,
}

/// One member of the audience.
pub struct Viewer {
    config: ViewerConfig,
    state: State,
    membership: Membership,
    clock: Clock,
    suppliers: Suppliers,
    receiver: Receiver,
    playout: Playout,
    supply: Supply,
    uplink: Uplink,
    prober: Prober,
    /// When any supplier was last heard.
    heard: Instant,
    /// The generations from here on were followed from birth, so their ages show our true lag.
    live_from: u32,
    tuning_requests: u8,
    next_referral: Instant,
    next_upkeep: Instant,
    events: VecDeque<Event>,
    rng: ChaCha8Rng,
}

impl Viewer {
    /// Asks to watch.
    pub fn new(config: ViewerConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        Self {
            state: State::Connecting,
            membership: Membership::new(
                config.origin,
                &config.trackers,
                config.local,
                now,
                &mut rng,
            ),
            clock: Clock::default(),
            suppliers: Suppliers::new(),
            receiver: Receiver::new(config.max_delay, config.fidelity, now),
            playout: Playout::new(config.max_delay, now),
            supply: Supply::new(rng.random(), now),
            uplink: Uplink::new(now),
            prober: Prober::new(config.max_upload != Some(Rate::ZERO)),
            heard: Instant::NEVER,
            live_from: 0,
            tuning_requests: 0,
            next_referral: now,
            next_upkeep: now,
            events: VecDeque::new(),
            config,
            rng,
        }
    }

    /// The next thing that happened. Drain it after every [`Role`] call.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// A snapshot.
    pub fn stats(&self) -> ViewerStats {
        ViewerStats {
            intake: self.receiver.intake,
            forwarded: self.supply.output.forwarded,
            recoded: self.supply.output.recoded,
            suppliers: self.suppliers.select(|it| it.linked).count_ones() as usize,
            children: self.supply.children(),
            uplink: self.uplink.estimate(),
            lanes_in: self.suppliers.granted(),
            lanes_out: self.supply.leased(),
            lag: self.playout.delay.usual_age(),
            wary: self.receiver.wariness.is_wary(self.next_upkeep),
        }
    }

    fn set_state(&mut self, state: State) {
        if std::mem::replace(&mut self.state, state) != state {
            self.events.push_back(Event::State(state));
        }
    }

    fn strength(&self) -> u16 {
        self.supply.capacity() as u16
    }

    /// Tells the sending half what the uplink can take.
    fn apply_uplink(&mut self) {
        let limit = self
            .config
            .max_upload
            .map_or(Rate::bytes_per_sec(u64::MAX), |limit| limit.scaled(0.95));
        let (capacity, pace) = (self.uplink.estimate().min(limit), self.uplink.pace().min(limit));
        self.supply.set_uplink(capacity, pace, self.receiver.window.bitrate());
    }

    fn drop_supplier(&mut self, now: Instant, slot: usize, why: Farewell, net: &mut impl Net) {
        let until = match self.suppliers.get(slot) {
            Some(supplier) if why == Farewell::Shunned => {
                self.events.push_back(Event::Shunned(supplier.contact.address));
                Instant::NEVER
            }
            // Silence may be our own fault, and the origin may be all that there is.
            Some(supplier) if supplier.is_origin || !supplier.is_live(now) => now,
            _ => now + COOLING_OFF,
        };
        self.suppliers.dismiss(slot, why, until, net);
        self.receiver.forget(now, slot);
    }

    fn drop_suppliers(
        &mut self,
        now: Instant,
        test: impl Fn(&Supplier) -> bool,
        net: &mut impl Net,
    ) {
        slots(self.suppliers.select(test))
            .for_each(|slot| self.drop_supplier(now, slot, Farewell::Surplus, net));
    }

    /// Lets go of every neighbour, and of all that is half received.
    fn withdraw(&mut self, now: Instant, net: &mut impl Net) {
        self.drop_suppliers(now, |_| true, net);
        self.supply.dismiss_all(now, net);
        self.receiver.tune_out(&mut self.events);
        self.heard = Instant::NEVER;
    }

    fn dial(&mut self, now: Instant, contacts: &[Contact], net: &mut impl Net) {
        for &contact in
            contacts.iter().filter(|it| may_contact(it.address.ip(), self.config.origin.ip()))
        {
            self.suppliers.dial(now, contact, false, net);
        }
    }

    fn on_answer(&mut self, now: Instant, from: SocketAddr, answer: &Answer, net: &mut impl Net) {
        if let Some(state) = self.membership.on_answer(now, from, answer) {
            self.set_state(state);
        }
        if answer.verdict == Verdict::Shed
            || (!self.membership.is_admitted() && self.prober.is_done())
        {
            return self.withdraw(now, net);
        }
        if let Some(key) = answer.origin {
            self.suppliers.dial(now, Contact { address: self.config.origin, key }, true, net);
        }
        if self.membership.is_admitted() || self.suppliers.iter().count() < 2 {
            self.dial(now, &answer.suppliers, net);
        }
    }

    #[inline]
    fn on_down(&mut self, now: Instant, slot: usize, down: Down, net: &mut impl Net) {
        let status = &down.status;
        let same_epoch = status.epoch == self.receiver.window.epoch().tag();
        self.heard = now;
        if let Some(previous) = self.suppliers.on_status(now, slot, status) {
            if same_epoch && previous.is_none_or(|it| it.have != status.have) {
                self.receiver.on_have(now, slot, &status.have, &self.suppliers);
            }
            if previous.is_none() && self.membership.is_admitted() {
                leases::assign(&mut self.suppliers, now);
            }
        }
        match down.body {
            DownBody::Bare => {}
            DownBody::Coded(coded) => {
                let outcome = self.receiver.on_coded(
                    now,
                    slot,
                    &coded,
                    same_epoch,
                    &mut self.suppliers,
                    &mut self.rng,
                );
                outcome
                    .into_iter()
                    .for_each(|(seq, outcome)| self.on_outcome(now, seq, outcome, net));
            }
            DownBody::Manifests(manifests) => {
                manifests
                    .into_iter()
                    .for_each(|manifest| self.on_manifest(now, slot, manifest, net));
                self.tune(now);
            }
            DownBody::Declined(ticket) => self.receiver.on_declined(now, slot, ticket),
            DownBody::Digest(seq, digest) => {
                let outcome = self.receiver.on_digest(now, slot, seq, &digest, &mut self.rng);
                self.on_outcome(now, 0, outcome, net);
            }
            DownBody::Measured { train, gap_us } => {
                self.on_measured(now, slot, train, Span::micros(gap_us.into()), net)
            }
            DownBody::Referrals(contacts) if now < self.next_referral => {
                self.dial(now, &contacts[..contacts.len().min(4)], net)
            }
            DownBody::Referrals(_) => {}
            DownBody::Bye(_) => self.drop_supplier(now, slot, Farewell::Surplus, net),
        }
    }

    fn on_manifest(&mut self, now: Instant, slot: usize, manifest: Manifest, net: &mut impl Net) {
        let window = &self.receiver.window;
        let GenerationId { epoch, seq } = manifest.id;
        if epoch < window.epoch()
            && let Some((supplier, newest)) = self.suppliers.get(slot).zip(window.newest())
        {
            return net.send(supplier.link, &Up::Newer(Box::new(newest.clone())).write(), 0);
        }
        if !window.lacks(&manifest) {
            return;
        }
        if !manifest.is_signed_by(&self.config.stream, self.config.fidelity) {
            return self.drop_supplier(now, slot, Farewell::Shunned, net);
        }

        let restarted = epoch > window.epoch() && self.receiver.is_tuned();
        if epoch > window.epoch() {
            let timeline =
                self.clock.began(window.epoch(), now).map(|began| Timeline { window, began });
            self.playout.end_epoch(now, timeline);
            self.receiver.tune_out(&mut self.events);
            self.supply.begin_epoch(now, &manifest, net);
        } else if window.newest().is_some_and(|newest| newest.time - manifest.time < Span::secs(1))
        {
            self.supply.pass_on(now, &manifest, Lanes::announcing(seq), net);
        }
        self.receiver.window.add_manifest(manifest);
        if restarted {
            self.tune_in(now, seq, net);
        }
        let outcome = self.receiver.on_manifest(now, seq, &mut self.suppliers, &mut self.rng);
        self.on_outcome(now, seq, outcome, net);
    }

    #[inline]
    fn on_outcome(&mut self, now: Instant, seq: u32, outcome: Outcome, net: &mut impl Net) {
        if let Some(blocks) = outcome.began.filter(|_| seq >= self.live_from) {
            self.supply.start_wave(now, seq, blocks);
        }
        if outcome.verified {
            self.on_verified(now, seq, net);
        } else {
            self.supply.on_progress(now, seq, &self.receiver);
        }
        slots(outcome.convicted)
            .for_each(|slot| self.drop_supplier(now, slot, Farewell::Shunned, net));
    }

    fn on_verified(&mut self, now: Instant, seq: u32, net: &mut impl Net) {
        self.supply.on_verified(now, seq, &self.receiver, net);
        let Some(&Manifest { id, len, time, .. }) = self.receiver.window.manifest(seq) else {
            return;
        };
        self.events.push_back(Event::Verified { id, len: len.into() });
        if let Some(began) = self.clock.began(id.epoch, now).filter(|_| seq >= self.live_from) {
            self.playout.delay.on_verified(now, now - (began + time));
        }
        self.set_state(State::Live);
        self.play(now);
    }

    fn on_measured(&mut self, now: Instant, slot: usize, train: u8, gap: Span, net: &mut impl Net) {
        let Some(link) = self.suppliers.get(slot).map(|supplier| supplier.link) else { return };
        let Some(rate) = self.prober.on_measured(link, train, gap) else { return };
        self.uplink.on_probed(rate);
        self.apply_uplink();
        if !self.prober.is_done() {
            self.prober.send(now, link, self.config.fidelity, net);
        } else if !self.membership.is_admitted() {
            self.membership.ask_soon(now);
            self.visit_trackers(now, net);
        }
    }

    fn on_up(&mut self, now: Instant, link: LinkId, up: &Up, net: &mut impl Net) {
        if !self.supply.on_message(now, link, up, &self.receiver.window, net) {
            return;
        }
        match *up {
            Up::Report(ref report) => {
                self.uplink.on_feedback(now, link, report.feedback, self.supply.children());
                self.apply_uplink();
            }
            Up::Refer(nat) if self.supply.grant_favour(link) => self.refer(now, link, nat, net),
            Up::Introduce(viewer)
                if may_contact(viewer.ip(), self.config.origin.ip())
                    && self.supply.grant_favour(link) =>
            {
                net.punch(viewer);
            }
            _ => {}
        }
    }

    /// Introduces a child to those of our own suppliers that have room.
    fn refer(&mut self, now: Instant, child: LinkId, nat: Nat, net: &mut impl Net) {
        let has_room = |it: &Supplier| {
            it.status.is_some_and(|it| it.limit > it.granted && nat.can_reach(it.nat))
        };
        let candidates = self
            .suppliers
            .select(|it| it.is_live(now) && it.trusted && !it.is_origin && has_room(it));
        let mut contacts = Vec::new();
        for slot in slots(candidates)
            .skip(
                self.rng.random_range(0..candidates.count_ones().saturating_sub(2).max(1)) as usize
            )
            .take(3)
        {
            let Some(supplier) = self.suppliers.get(slot) else { continue };
            if supplier.status.is_some_and(|status| status.nat != Nat::Open) {
                net.send(supplier.link, &Up::Introduce(net.address(child)).write(), 0);
            }
            contacts.push(supplier.contact);
        }
        self.supply.say(now, child, DownBody::Referrals(contacts), net);
    }

    /// Starts to follow the stream from generation `seq`.
    fn tune_in(&mut self, now: Instant, seq: u32, net: &mut impl Net) {
        self.receiver.tune_to(now, seq, &self.suppliers);
        (self.live_from, self.tuning_requests) = (seq, 0);
        self.suppliers.iter_mut().for_each(|(_, supplier)| supplier.push_from = Some(seq));
        self.suppliers.due = self.suppliers.select(|it| it.linked);
        self.ask_time(now, net);
    }

    /// Has the playout choose where to start, if it has not, and fetches from there.
    fn tune(&mut self, now: Instant) {
        let window = &self.receiver.window;
        if self.playout.tuning_since().is_none() || !self.receiver.is_tuned() {
            return;
        }
        let Some(began) = self.clock.began(window.epoch(), now) else { return };
        let mut lags: Vec<u8> =
            self.suppliers.iter().filter_map(|(_, it)| Some(it.status?.lag)).collect();
        lags.sort_unstable();
        let lag =
            lags.get(lags.len() / 2).map_or(Span::ZERO, |&lag| Span::millis(32) * i64::from(lag));
        self.playout.delay.expect(now, lag);
        if let Some(start) = self.playout.tune(
            now,
            Timeline { window, began },
            self.tuning_requests >= TUNING_REQUESTS,
        ) {
            self.receiver.tune_to(now, start, &self.suppliers);
            self.play(now);
        }
    }

    /// Asks a supplier for the manifests among which a keyframe to start at will be.
    fn request_manifests(&mut self, now: Instant, net: &mut impl Net) {
        let Some(asked) =
            self.playout.tuning_since().filter(|_| self.tuning_requests < TUNING_REQUESTS)
        else {
            return;
        };
        if let Some(link) = self.any_supplier(now) {
            let back = (now - asked + Span::secs(3)).min(self.config.max_delay);
            net.send(link, &Up::Tune((back.as_millis() / 100).min(255) as u8).write(), 0);
            self.tuning_requests += 1;
        }
    }

    fn any_supplier(&mut self, now: Instant) -> Option<LinkId> {
        let linked = self.suppliers.select(|it| it.linked && now - it.heard < KEEPALIVE * 2);
        let slot =
            slots(linked).nth(self.rng.random_range(0..linked.count_ones().max(1)) as usize)?;
        Some(self.suppliers.get(slot)?.link)
    }

    fn play(&mut self, now: Instant) {
        let window = &self.receiver.window;
        let timeline =
            self.clock.began(window.epoch(), now).map(|began| Timeline { window, began });
        self.playout.advance(now, timeline, |seq| self.receiver.is_corrupt(seq), &mut self.events);
        // Generations that were pushed before our start are finished for the children's sake.
        let expired = window.seqs().start;
        let played = self.playout.head().filter(|_| self.playout.is_playing()).unwrap_or(0);
        self.receiver.abandon_before(expired.max(played), &mut self.events);
    }

    fn ask_time(&mut self, now: Instant, net: &mut impl Net) {
        if let Some(request) = self.clock.poll(now, self.receiver.window.epoch(), &mut self.rng) {
            net.post(self.config.origin, &request.write());
        }
    }

    fn visit_trackers(&mut self, now: Instant, net: &mut impl Net) {
        let need = leases::need(&self.suppliers, now);
        let round_trip = self.clock.round_trip();
        let caller = Caller {
            distance: (round_trip.as_millis() / 4).min(255) as u8,
            strength: self.prober.is_done().then(|| self.strength()),
            fed_by_origin: self.suppliers.iter().any(|(_, it)| it.is_origin),
            starving: self.playout.delay.usual_age() > self.config.max_delay / 2 || need.urgent,
            ..self.membership.caller(now)
        };
        self.membership.ask(now, need, caller, round_trip, net);
        if self.membership.is_admitted() && self.heard != Instant::NEVER && self.prober.is_done() {
            // A few lanes are enough to start giving: recoded, they are new to each of many children.
            let room = if self.suppliers.granted() >= 6u8 {
                self.supply.room().min(u16::MAX.into()) as u16
            } else {
                0
            };
            self.membership.advertise(now, caller, room, net);
        }
        if self.membership.is_admitted()
            && self.membership.is_stuck()
            && now >= self.next_referral
            && let Some(link) = self.any_supplier(now)
        {
            net.send(link, &Up::Refer(self.membership.nat()).write(), 0);
            self.next_referral = now + Span::millis(if need.urgent { 600 } else { 3_000 });
        }
    }

    fn upkeep(&mut self, now: Instant, net: &mut impl Net) {
        self.next_upkeep = now + UPKEEP;
        self.drop_suppliers(now, |it| it.linked && now - it.heard > DEAD, net);
        if self.membership.is_admitted() {
            if let Some(slot) = leases::dispensable(&self.suppliers, now) {
                self.drop_supplier(now, slot, Farewell::Surplus, net);
            }
            leases::assign(&mut self.suppliers, now);
            self.request_manifests(now, net);
        }
        // A lease that has not been confirmed in a round trip was probably lost on the way.
        let unconfirmed =
            |it: &Supplier| it.status.is_none_or(|status| status.granted != it.lanes.count());
        let patience = |it: &Supplier| {
            if unconfirmed(it) { (it.round_trip + UPKEEP / 2).min(KEEPALIVE) } else { KEEPALIVE }
        };
        self.suppliers.due |=
            self.suppliers.select(|it| it.linked && now - it.reported >= patience(it));

        if self.prober.is_due(now)
            && let Some(link) = self.any_supplier(now)
        {
            self.prober.send(now, link, self.config.fidelity, net);
        }
        if self.supply.leased() == 0 {
            self.uplink.idle();
        }
        self.apply_uplink();
        self.supply.describe(
            self.membership.nat(),
            self.playout.delay.usual_age(),
            self.receiver.wariness.is_wary(now),
        );
        self.supply.upkeep(now, net);
        self.ask_time(now, net);
        self.visit_trackers(now, net);
        self.tune(now);
        self.play(now);
    }

    /// Comes before everything: notices that we have been frozen or cut off for so long that our
    /// neighbours have given up on us, and that whatever is waiting in the socket is stale.
    #[inline]
    fn wake(&mut self, now: Instant, net: &mut impl Net) {
        self.uplink.note(now, net.sent());
        if now - self.heard > DEAD {
            self.withdraw(now, net);
            self.membership.ask_soon(now);
        }
    }

    /// Comes after everything: pulls, reports and forwards whatever has become due.
    #[inline]
    fn settle(&mut self, now: Instant, net: &mut impl Net) {
        if now >= self.receiver.next_review() {
            let window = &self.receiver.window;
            let timeline =
                self.clock.began(window.epoch(), now).map(|began| Timeline { window, began });
            let urgent_before =
                timeline.map_or(0, |timeline| self.playout.urgent_before(now, timeline));
            self.receiver.review(now, urgent_before, &mut self.suppliers, &mut self.rng, net);
        }
        for slot in slots(std::mem::take(&mut self.suppliers.due)) {
            self.report(now, slot, net);
        }
        self.supply.pump(now, &self.receiver, net);
    }

    fn report(&mut self, now: Instant, slot: usize, net: &mut impl Net) {
        let (strength, jitter, window) =
            (self.strength(), self.suppliers.jitter, &self.receiver.window);
        let Some(supplier) = self.suppliers.get_mut(slot).filter(|it| it.linked) else { return };
        let wary = self.receiver.wariness.is_wary(now);
        if self.receiver.is_tuned() {
            supplier.push_from.get_or_insert(window.seqs().end);
        }
        let announces = wary || supplier.status.is_some_and(|status| status.wary);
        let report = Report {
            // Claiming no epoch has the supplier send its newest manifest, and push nothing.
            epoch: if self.receiver.is_tuned() { window.epoch().tag() } else { 0 },
            lanes: supplier.lanes,
            wants: self.receiver.wants(supplier.push_from.filter(|_| !announces).unwrap_or(0)),
            wary,
            newcomer: self.state != State::Live,
            strength: if self.prober.is_done() {
                strength
            } else {
                strength.max(Lanes::ALL.count().into())
            },
            feedback: supplier.meter.take_feedback(jitter),
            pulls: supplier.pulls.drain(..).take(Report::MAX_PULLS).collect(),
        };
        supplier.reported = now;
        net.send(supplier.link, &Up::Report(report).write(), 0);
    }
}

impl Role for Viewer {
    fn would_answer(&self, _: SocketAddr) -> bool {
        self.membership.is_admitted()
            && self.supply.capacity() >= 1.0
            && self.supply.children() < self.strength() as usize / 2 + 6
    }

    fn on_answered(&mut self, now: Instant, link: LinkId, _: &mut impl Net) {
        self.supply.add(now, link);
    }

    fn on_dialled(&mut self, now: Instant, link: LinkId, seen_as: SocketAddr, net: &mut impl Net) {
        self.wake(now, net);
        let Some(slot) = self.suppliers.slot_of(link) else { return };
        self.suppliers.on_dialled(now, slot);
        if self.suppliers.get(slot).is_some_and(|supplier| !supplier.is_origin) {
            self.membership.on_seen(seen_as);
        }
        if self.membership.is_admitted() {
            leases::assign(&mut self.suppliers, now);
        }
        self.settle(now, net);
        if self.prober.is_due(now) {
            self.prober.send(now, link, self.config.fidelity, net);
        }
    }

    fn on_closed(&mut self, now: Instant, link: LinkId, _: &mut impl Net) {
        match self.suppliers.slot_of(link) {
            Some(slot) => {
                self.suppliers.remove(slot, now);
                self.receiver.forget(now, slot);
            }
            None => self.supply.remove(link),
        }
    }

    fn on_message(&mut self, now: Instant, link: LinkId, message: &[u8], net: &mut impl Net) {
        self.wake(now, net);
        if let Some(slot) = self.suppliers.slot_of(link) {
            let Some(down) = Down::parse(message) else { return };
            let brings_manifests = matches!(down.body, DownBody::Manifests(_));
            self.on_down(now, slot, down, net);
            if brings_manifests && !self.receiver.is_tuned() && self.membership.is_admitted() {
                if self.playout.tuning_since().is_none() {
                    self.playout.retune(now - RECONNECT_TIME);
                }
                self.tune_in(now, self.receiver.window.seqs().end, net);
                self.request_manifests(now, net);
            }
        } else if let Some(up) = Up::parse(message) {
            self.on_up(now, link, &up, net);
        }
        self.settle(now, net);
    }

    fn on_postcard(&mut self, now: Instant, from: SocketAddr, postcard: &[u8], net: &mut impl Net) {
        self.wake(now, net);
        match Postcard::parse(postcard) {
            Some(Postcard::Time(time)) => {
                self.clock.on_time(now, &time, &self.config.stream, self.config.fidelity);
                self.tune(now);
            }
            Some(Postcard::Cookie { token, cookie, seen_as })
                if self.membership.is_genuine(token) =>
            {
                self.membership.on_cookie(now, from, cookie, seen_as);
                self.visit_trackers(now, net);
            }
            Some(Postcard::Answer(answer)) if self.membership.is_genuine(answer.token) => {
                self.on_answer(now, from, &answer, net);
            }
            Some(Postcard::Introduce { token, viewer }) if self.membership.is_genuine(token) => {
                net.punch(viewer)
            }
            _ => {}
        }
        self.settle(now, net);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.wake(now, net);
        if now >= self.next_upkeep {
            self.upkeep(now, net);
        } else if now >= self.playout.next_timer() {
            self.play(now);
        }
        self.settle(now, net);
    }

    fn next_timer(&self) -> Instant {
        self.next_upkeep
            .min(self.playout.next_timer())
            .min(self.receiver.next_review())
            .min(self.supply.next_timer())
    }
}
