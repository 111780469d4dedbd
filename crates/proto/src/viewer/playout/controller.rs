//! What a viewer shows: the [`Playout`], run by the origin's [`ClockSync`] over what the [`Receiver`] holds.

use std::collections::VecDeque;

use super::{Playout, Timeline};
use crate::params::PlayoutParams;
use crate::stream::cache::GenerationCache;
use crate::viewer::event::Event;
use crate::viewer::host::clock_sync::{ClockSync, Reading};
use crate::viewer::parents::Parents;
use crate::viewer::receive::Receiver;
use crate::wire::Upstream;
use crate::{ConnectionId, Epoch, Instant, Manifest, Net, Profile, TimeDelta};

/// How many parents are asked for recent manifests before making do with what has come.
const MAX_MANIFEST_REQUESTS: u8 = 5;
/// Manifests are asked for from this long before the viewer asked to watch.
const LOOK_BACK: TimeDelta = TimeDelta::secs(3);
/// After an outage, it takes about this long to be heard from again.
const RECONNECT_TIME: TimeDelta = TimeDelta::millis(1_450);
/// With this many lanes granted, pulls can make up the rest.
const FED_LANES: u8 = 26;

pub(crate) struct PlayoutController {
    /// The host's latest reading of the clock that dates our epoch.
    time: Option<Reading>,
    playout: Playout,
    max_delay: TimeDelta,
    /// The generations from here on were followed from their first packet, so their ages show our true lag.
    live_from: u32,
    manifest_requests: u8,
    /// Something has happened that may change what is to be played.
    is_dirty: bool,
}

impl PlayoutController {
    pub fn new(
        params: &'static PlayoutParams,
        profile: Profile,
        max_delay: TimeDelta,
        now: Instant,
    ) -> Self {
        let playout = Playout::new(params, profile, max_delay, now);
        Self { time: None, playout, max_delay, live_from: 0, manifest_requests: 0, is_dirty: false }
    }

    pub fn set_max_delay(&mut self, max_delay: TimeDelta) {
        self.max_delay = max_delay;
        self.playout.set_max_delay(max_delay);
    }

    pub fn set_least_delay(&mut self, delay: TimeDelta) {
        self.playout.delay.floor = delay;
    }

    /// Looks for a keyframe to start at, as if the stream had been wanted `since` then.
    pub fn seek(&mut self, since: Instant) {
        self.playout.seek(since);
    }

    /// Goes by what `clock` knows of `epoch`. Another rendition may have moved it on to a later one.
    pub fn set_time(&mut self, clock: &ClockSync, epoch: Epoch) {
        self.time = clock.reading(epoch).or(self.time);
    }

    /// When `epoch` began, at the earliest, if that is known.
    pub fn began(&self, epoch: Epoch, now: Instant) -> Option<Instant> {
        self.time?.began(epoch, now)
    }

    /// Forgets what it has played, and starts again as if it had been wanted `since` then.
    pub fn rewind(&mut self, since: Instant) {
        (self.playout.expected, self.playout.frontier) = (None, Instant::LONG_AGO);
        self.playout.previous_epoch.clear();
        self.playout.seek(since);
        self.invalidate();
    }

    /// The player is running dry on a full line, so play starts with the first keyframe after `since`.
    pub fn start_no_earlier(&mut self, since: Instant) {
        self.playout.seek(since);
        self.playout.skips_past = true;
    }

    /// Since when it has wanted the stream, if it has yet to find where to start.
    pub fn seeking_since(&self) -> Option<Instant> {
        self.playout.seeking_since()
    }

    /// Keeps a viewer that has yet to play from starting, if it `must_wait`.
    pub fn hold_start(&mut self, must_wait: impl FnOnce() -> bool) {
        self.playout.is_held = !self.has_played() && must_wait();
    }

    /// See [`Playout::frontier`].
    pub fn frontier(&self) -> Instant {
        self.playout.frontier()
    }

    pub fn has_played(&self) -> bool {
        self.playout.has_played()
    }

    pub fn is_playing(&self) -> bool {
        self.playout.is_playing()
    }

    /// The greatest age at which a generation is still handed over.
    pub fn age_limit(&self) -> TimeDelta {
        self.playout.limit
    }

    pub fn has_ended(&self) -> bool {
        self.playout.phase == super::Phase::Ended
    }

    /// A generation has come over HTTP.
    pub fn on_fetched(&mut self, manifest: &Manifest) {
        self.playout.on_fetched(manifest);
    }

    pub fn head(&self) -> Option<u32> {
        self.playout.head()
    }

    /// When [`Self::advance`] next has something to do.
    #[inline]
    pub fn poll_timeout(&self) -> Instant {
        if self.is_dirty { Instant::LONG_AGO } else { self.playout.next_timer() }
    }

    /// The manifests, the clock or the parents may have changed.
    pub fn invalidate(&mut self) {
        self.is_dirty = true;
    }

    /// How old a generation usually is when it has been verified.
    pub fn lag(&self) -> TimeDelta {
        self.playout.delay.usual_age()
    }

    /// The age of the oldest generation that is still to come, while playing.
    pub fn backlog(&self, now: Instant, cache: &GenerationCache) -> Option<TimeDelta> {
        let head = self.head().filter(|_| self.is_playing())?;
        let began = self.began(cache.epoch(), now)?;
        let missing = (head..cache.seqs().end).filter(|&seq| cache.generation(seq).is_none());
        let oldest = missing.filter_map(|seq| cache.manifest(seq)).next();
        Some(oldest.map_or(TimeDelta::ZERO, |it| now - (began + it.time)))
    }

    pub fn is_falling_behind(&self) -> bool {
        self.lag() > self.max_delay / 2
    }

    /// The first generation that came after we joined, and is not just being caught up on.
    pub fn live_from(&self) -> u32 {
        self.live_from
    }

    fn timeline<'a>(&self, now: Instant, cache: &'a GenerationCache) -> Option<Timeline<'a>> {
        let began = self.began(cache.epoch(), now)?;
        Some(Timeline { cache, began, uncertainty: self.time?.rtt })
    }

    /// When a generation whose manifest's time is zero would be played, once a start has been chosen.
    pub fn time_base(&self, now: Instant, cache: &GenerationCache) -> Option<Instant> {
        self.head()?;
        Some(self.began(cache.epoch(), now)? + self.playout.delay.current())
    }

    /// The cache is about to move on to a later epoch.
    pub fn end_epoch(&mut self, now: Instant, cache: &GenerationCache) {
        self.playout.end_epoch(now, self.timeline(now, cache));
    }

    /// The viewer has lost every parent, and will have to choose a start again.
    pub fn stop_following(&mut self) {
        self.manifest_requests = 0;
    }

    /// The viewer follows the stream from `seq` on, for the first time or after an outage.
    pub fn start_following(&mut self, now: Instant, seq: u32) {
        self.live_from = seq;
        if self.playout.seeking_since().is_none() {
            self.playout.seek(now - RECONNECT_TIME);
        }
    }

    /// Whether it needs more manifests to find a keyframe among.
    pub fn wants_manifests(&self, receiver: &Receiver) -> bool {
        !receiver.is_following()
            || (self.playout.seeking_since().is_some()
                && self.manifest_requests < MAX_MANIFEST_REQUESTS)
    }

    pub fn request_manifests(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        let asked = self.playout.seeking_since().unwrap_or(now - RECONNECT_TIME);
        let back = (now - asked + LOOK_BACK).min(self.max_delay);
        net.send(conn, &Upstream::ManifestRequest((back.as_millis() / 100).min(255) as u8).write());
        self.manifest_requests = self.manifest_requests.saturating_add(1);
    }

    pub fn on_verified(&mut self, now: Instant, manifest: &Manifest) {
        self.is_dirty = true;
        if let Some(began) =
            self.began(manifest.id.epoch, now).filter(|_| manifest.id.seq >= self.live_from)
        {
            self.playout.delay.on_verified(now, now - (began + manifest.time));
        }
    }

    /// Chooses the generation to start from, if that is still open and can now be settled.
    pub fn choose_start(
        &mut self,
        now: Instant,
        receiver: &Receiver,
        parents: &Parents,
    ) -> Option<u32> {
        self.playout.seeking_since().filter(|_| receiver.is_following())?;
        let timeline = self.timeline(now, &receiver.cache)?;
        self.playout.delay.expect(now, parents.usual_lag());
        self.playout.can_catch_up = parents.policy().can_catch_up;
        let impatient = self.manifest_requests >= MAX_MANIFEST_REQUESTS;
        self.playout.choose_start(now, timeline, impatient, |seq| parents.have_plenty(seq))
    }

    /// Plays what is due. Returns the oldest generation that is still of use.
    pub fn advance(
        &mut self,
        now: Instant,
        receiver: &Receiver,
        parents: &Parents,
        events: &mut VecDeque<Event>,
    ) -> u32 {
        self.is_dirty = false;
        if !self.playout.is_playing() {
            self.playout.can_catch_up = parents.policy().can_catch_up;
            self.playout.underfed = parents.granted() < FED_LANES;
        }
        let timeline = self.timeline(now, &receiver.cache);
        self.playout.advance(now, timeline, |seq| receiver.is_corrupt(seq), events);
        // Until play begins, even generations before the start are finished, for the children's sake.
        // Narrow links cannot spare the pulls.
        let lets_go = self.playout.is_playing() || !self.playout.can_catch_up;
        self.playout.head().filter(|_| lets_go).unwrap_or(0).max(receiver.cache.seqs().start)
    }
}
