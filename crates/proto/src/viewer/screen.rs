//! What a viewer shows: the [`Playout`], run by the origin's [`Clock`] over what the [`Receiver`] holds.

use std::collections::VecDeque;

use super::clock::Clock;
use super::event::Event;
use super::playout::{Playout, Timeline};
use super::receiver::Receiver;
use super::suppliers::Suppliers;
use crate::window::Window;
use crate::wire::Up;
use crate::{Instant, LinkId, Manifest, Net, Span};

/// How many suppliers are asked for recent manifests before making do with what has come.
const TUNING_REQUESTS: u8 = 5;
/// Manifests are asked for from this long before the viewer asked to watch.
const LOOK_BACK: Span = Span::secs(3);
/// After an outage, it takes about this long to be heard from again.
const RECONNECT_TIME: Span = Span::millis(1_450);
/// With this many lanes granted, pulls can make up the rest.
const FED_LANES: u8 = 26;

pub(super) struct Screen {
    pub clock: Clock,
    playout: Playout,
    max_delay: Span,
    /// The generations from here on were followed from birth, so their ages show our true lag.
    live_from: u32,
    tuning_requests: u8,
}

impl Screen {
    pub fn new(max_delay: Span, now: Instant) -> Self {
        let playout = Playout::new(max_delay, now);
        Self { clock: Clock::default(), playout, max_delay, live_from: 0, tuning_requests: 0 }
    }

    pub fn enter_tab(&mut self) {
        self.playout.in_tab = true;
    }

    pub fn has_played(&self) -> bool {
        self.playout.has_played()
    }

    pub fn stop_pacing(&mut self) {
        self.playout.unpaced = true;
    }

    pub fn head(&self) -> Option<u32> {
        self.playout.head()
    }

    pub fn next_timer(&self) -> Instant {
        self.playout.next_timer()
    }

    /// How old a generation usually is when it has been verified.
    pub fn lag(&self) -> Span {
        self.playout.delay.usual_age()
    }

    pub fn is_falling_behind(&self) -> bool {
        self.lag() > self.max_delay / 2
    }

    /// The first generation that came after we tuned in, and is not just being caught up on.
    pub fn live_from(&self) -> u32 {
        self.live_from
    }

    fn timeline<'a>(&self, now: Instant, window: &'a Window) -> Option<Timeline<'a>> {
        let began = self.clock.began(window.epoch(), now)?;
        Some(Timeline { window, began, doubt: self.clock.round_trip() })
    }

    /// The first generation that will not be due for a while.
    pub fn urgent_before(&self, now: Instant, window: &Window) -> u32 {
        self.timeline(now, window).map_or(0, |timeline| self.playout.urgent_before(now, timeline))
    }

    /// The window is about to move on to a later epoch.
    pub fn end_epoch(&mut self, now: Instant, window: &Window) {
        self.playout.end_epoch(now, self.timeline(now, window));
    }

    /// The viewer has lost every supplier, and will have to find its place again.
    pub fn tune_out(&mut self) {
        self.tuning_requests = 0;
    }

    /// The viewer follows the stream from `seq` on, for the first time or after an outage.
    pub fn tune_in(&mut self, now: Instant, seq: u32) {
        self.live_from = seq;
        if self.playout.tuning_since().is_none() {
            self.playout.retune(now - RECONNECT_TIME);
        }
    }

    /// Whether it needs more manifests to find a keyframe among.
    pub fn wants_manifests(&self, receiver: &Receiver) -> bool {
        !receiver.is_tuned()
            || (self.playout.tuning_since().is_some() && self.tuning_requests < TUNING_REQUESTS)
    }

    pub fn request_manifests(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        let asked = self.playout.tuning_since().unwrap_or(now - RECONNECT_TIME);
        let back = (now - asked + LOOK_BACK).min(self.max_delay);
        net.send(link, &Up::Tune((back.as_millis() / 100).min(255) as u8).write(), 0);
        self.tuning_requests = self.tuning_requests.saturating_add(1);
    }

    pub fn on_verified(&mut self, now: Instant, manifest: &Manifest) {
        if let Some(began) =
            self.clock.began(manifest.id.epoch, now).filter(|_| manifest.id.seq >= self.live_from)
        {
            self.playout.delay.on_verified(now, now - (began + manifest.time));
        }
    }

    /// Chooses where to start if that is still open, plays what is due, and lets go of the past.
    pub fn update(
        &mut self,
        now: Instant,
        receiver: &mut Receiver,
        suppliers: &Suppliers,
        events: &mut VecDeque<Event>,
    ) {
        if self.playout.tuning_since().is_some()
            && receiver.is_tuned()
            && let Some(timeline) = self.timeline(now, &receiver.window)
        {
            self.playout.delay.expect(now, suppliers.usual_lag());
            let impatient = self.tuning_requests >= TUNING_REQUESTS;
            if let Some(start) =
                self.playout.tune(now, timeline, impatient, |seq| suppliers.have_plenty(seq))
            {
                receiver.tune_to(now, start, suppliers);
            }
        }
        if self.playout.in_tab && !self.playout.is_playing() {
            self.playout.underfed = suppliers.granted() < FED_LANES;
        }
        let timeline = self.timeline(now, &receiver.window);
        self.playout.advance(now, timeline, |seq| receiver.is_corrupt(seq), events);
        // Until play begins, even generations before the start are finished, for the children's sake.
        // A tab cannot spare the pulls.
        let lets_go = self.playout.is_playing() || self.playout.in_tab;
        let played = self.playout.head().filter(|_| lets_go).unwrap_or(0);
        receiver.abandon_before(played.max(receiver.window.seqs().start), events);
    }
}
