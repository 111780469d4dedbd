//! The origin: cuts the input into generations, signs them, and seeds the swarm once they are durable.

mod config;
mod cutter;
mod press;
mod reach;
mod release;
mod second_push;
mod timekeeper;

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::config::OriginConfig;
use self::press::Press;
use self::reach::Reach;
use self::release::{Release, Released};
use self::timekeeper::Timekeeper;
use crate::cadence::Cadence;
use crate::generation::blocks_for;
use crate::supply::Supply;
use crate::ticket::{Booth, Door, Inspector};
use crate::tracker::Seat;
use crate::tuning::{BROAD_ORIGIN, STRONG, UPKEEP};
use crate::window::Window;
use crate::wire::{Postcard, Up};
use crate::{
    Audience, Generation, GenerationId, Instant, Lanes, LinkId, Net, Role, Span, Tracker,
    TrackerConfig,
};

/// The share of the cap that the origin paces itself to, just inside the link layer's hard gate.
const PACED_SHARE: f64 = 0.94;
/// The most of the cap that the tracker and the time may take from the stream.
const TRACKER_SHARE: f64 = 0.35;
/// Tabs are let in only while the stream keeps this many times its own rate...
const KEPT_STREAMS: f64 = 3.0;
/// ...but at least this share of the pace...
const LEAST_KEPT_SHARE: f64 = 0.35;
/// ...and at most this.
const MOST_KEPT_SHARE: f64 = 0.85;
/// One address range may have a seat for every this many lanes: about one seat in seven.
const LANES_A_RANGE: usize = 64;
/// How long after the end the origin goes on serving, at least.
const LINGER: Span = Span::secs(1);

/// A snapshot of an origin.
#[derive(Clone, Copy, Debug, Default)]
pub struct OriginStats {
    /// Generations recorded and released.
    pub published: u64,
    /// Viewers that it supplies directly.
    pub children: usize,
}

/// The source of a stream, with a tracker built in.
pub struct Origin {
    config: OriginConfig,
    press: Press,
    release: Release,
    reach: Reach,
    window: Window,
    supply: Supply,
    tracker: Tracker,
    timekeeper: Timekeeper,
    published: u64,
    next_upkeep: Instant,
}

impl Origin {
    /// Starts a new epoch.
    pub fn new(config: OriginConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let budget = config.cap.scaled(TRACKER_SHARE);
        let OriginConfig { wall_clock, fidelity, .. } = config;
        let (stream, paid) = (config.key.stream(), config.tickets.required);
        let mut supply = Supply::new(LANES_A_RANGE, rng.random(), now).of_origin();
        let inspector = Inspector { stream, fidelity, calendar: (wall_clock, now) };
        supply.door = Some(Box::new(Door::new(inspector, paid)));
        let tracker =
            TrackerConfig { stream, budget, paid, wall_clock, seed: rng.random(), fidelity };
        let booth = Booth::new(config.key.clone(), config.tickets.clone());
        Self {
            press: Press::new(&config, rng, now),
            release: Release::new(config.last_epoch.is_some(), config.max_delay),
            reach: Reach::new(now),
            window: Window::new(config.max_delay),
            supply,
            tracker: Tracker::new(tracker, now).with_booth(booth),
            timekeeper: Timekeeper::new(),
            published: 0,
            next_upkeep: now,
            config,
        }
    }

    /// Lets the input be dated as early as `earliest`, which may be before the origin was made.
    pub fn with_input_since(mut self, earliest: Instant) -> Self {
        self.press.clock_began = self.press.clock_began.min(earliest);
        self
    }

    /// Takes whole transport packets. `keyframe` says that a player can start at the first of them.
    /// Input before the first keyframe is dropped.
    pub fn ingest(&mut self, now: Instant, packets: &[u8], keyframe: bool) {
        self.ingest_dated(now, now, packets, keyframe);
    }

    /// The same for packets that may have waited since they `came`. Any that are too early to be
    /// given their true date are dropped.
    pub fn ingest_dated(&mut self, now: Instant, came: Instant, packets: &[u8], keyframe: bool) {
        self.press.ingest(now, came, packets, keyframe);
    }

    /// The input has ended: tells viewers so.
    pub fn finish(&mut self, now: Instant) {
        self.press.finish(now);
    }

    /// Whether the broadcast has ended and viewers have had time to fetch all of it.
    pub fn is_done(&self, now: Instant) -> bool {
        let linger = if self.supply.children() == 0 { LINGER } else { self.config.max_delay };
        self.press.finished().is_some_and(|ended| now - ended >= linger)
    }

    /// The next generation to record. Call it after [`Self::ingest`], [`Self::finish`] and every timer.
    pub fn poll_record(&mut self) -> Option<Generation> {
        self.press.poll_record()
    }

    /// Every generation up to `id` is durable, and may now be sent.
    pub fn recorded(&mut self, id: GenerationId) {
        let began = self.press.clock_began;
        for generation in self.press.recorded(id) {
            self.release.push(began + generation.manifest().time, generation);
        }
    }

    /// A snapshot.
    pub fn stats(&self) -> OriginStats {
        OriginStats { published: self.published, children: self.supply.children() }
    }

    /// How the whole swarm is doing, as far as the origin can tell.
    pub fn audience(&self) -> Audience {
        self.tracker.audience(Lanes::price(self.window.bitrate()))
    }

    /// Viewers ask for no pushes in an epoch that they have not heard of, so the news goes ahead.
    fn announce_epoch(&mut self, now: Instant, net: &mut impl Net) {
        if let Some(first) = self.release.upcoming().filter(|it| it.id.epoch != self.window.epoch())
        {
            self.supply.begin_epoch(now, first, net);
            self.window.add_manifest(first.clone());
        }
    }

    fn publish(&mut self, now: Instant, released: Released, net: &mut impl Net) {
        let Released { generation, is_stale } = released;
        let manifest = generation.manifest().clone();
        if manifest.id.epoch == self.window.epoch() {
            self.supply.pass_on(now, &manifest, Lanes::ALL, net);
        } else {
            self.supply.begin_epoch(now, &manifest, net);
        }
        let seq = manifest.id.seq;
        if !is_stale {
            self.supply.start_wave(
                now,
                seq,
                blocks_for(manifest.len, manifest.narrow),
                &self.window,
            );
        }
        self.window.add_manifest(manifest);
        self.press.broad = self.is_broad();
        self.published += u64::from(self.window.generation(seq).is_none());
        self.window.add_generation(generation);
        self.supply.on_verified(now, seq, &self.window, net);
    }

    fn is_broad(&self) -> bool {
        self.config.cap.ratio(self.window.bitrate()) >= BROAD_ORIGIN
    }

    /// Thin leases to many viewers spread a generation fastest.
    fn seats(&self) -> usize {
        let cadence = Cadence::of(self.window.bitrate());
        (self.supply.lanes() as usize
            / usize::from(if self.is_broad() { cadence.thin } else { cadence.seed }))
        .max(1)
    }

    fn upkeep(&mut self, now: Instant, net: &mut impl Net) {
        // If we are late ourselves, the children's reports may be waiting to be read.
        if now - std::mem::replace(&mut self.next_upkeep, now + UPKEEP) < UPKEEP {
            self.supply.notice_hush(now);
        }
        let pace = self.config.cap.scaled(PACED_SHARE);
        let capacity = pace.scaled(1.0 - self.tracker.egress().ratio(pace));
        self.supply.set_uplink(capacity, pace, self.window.bitrate());
        self.supply.upkeep(now, net);
        self.mend_gap(now);
        // Seats come and go with the tracker's traffic; a little slack saves evictions.
        while self.supply.heard_children(now) > self.seats() + self.seats() / 8
            && let Some((weakest, _)) = self.supply.weakest(now)
        {
            self.supply.dismiss(now, weakest, net);
        }
        let kept = self.window.bitrate().scaled(KEPT_STREAMS).max(pace.scaled(LEAST_KEPT_SHARE));
        self.tracker.offer(
            now,
            Seat {
                afford: pace.less(kept.min(pace.scaled(MOST_KEPT_SHARE))),
                key: net.key(),
                capacity: self.supply.capacity() as u32,
                seats: self.seats(),
                vacant: self.seats().saturating_sub(self.supply.heard_children(now)),
                weakest: self.supply.weakest(now).map_or(STRONG, |(_, strength)| strength),
            },
        );
    }

    fn tell_time(&mut self, now: Instant, net: &mut impl Net) {
        if now >= self.timekeeper.due() {
            let OriginConfig { key, fidelity, .. } = &self.config;
            let (time, askers) = self.timekeeper.answer(
                self.press.next.epoch,
                now - self.press.clock_began,
                key,
                *fidelity,
            );
            askers.into_iter().for_each(|to| self.tracker.post(to, &time, net));
        }
    }
}

impl Role for Origin {
    fn would_answer(&self, _: SocketAddr) -> bool {
        self.supply.children() < 3 * self.seats() + 16
    }

    fn on_answered(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.supply.add(now, link, net);
    }

    fn on_dialled(&mut self, _: Instant, _: LinkId, _: SocketAddr, _: &mut impl Net) {
        unreachable!("the origin never dials");
    }

    fn on_closed(&mut self, _: Instant, link: LinkId, _: &mut impl Net) {
        self.supply.remove(link);
    }

    fn on_message(&mut self, now: Instant, link: LinkId, message: &[u8], net: &mut impl Net) {
        let Some(up) = Up::parse(message) else { return };
        self.supply.on_message(now, link, &up, &self.window, net);
        if let Up::Newer(manifest) = up
            && self.supply.grant_favour(link)
        {
            self.press.catch_up(&manifest);
        }
        self.supply.pump(now, &self.window, net);
    }

    fn on_postcard(&mut self, now: Instant, from: SocketAddr, postcard: &[u8], net: &mut impl Net) {
        // Shorter blocks cost 1% more bytes, so they are used only once a browser has come.
        self.press.cutter.narrow |= crate::webrtc::is_tab(from);
        match Postcard::parse(postcard) {
            Some(Postcard::AskTime { nonce, cookie })
                if self.tracker.can_reply(now, from, cookie) =>
            {
                self.timekeeper.ask(now, from, nonce);
                self.tell_time(now, net);
            }
            Some(postcard) => self.tracker.handle(now, from, postcard, net),
            None => {}
        }
    }

    fn on_overhead(&mut self, bytes: u64) {
        self.tracker.on_overhead(bytes);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.press.on_timer(now);
        if now >= self.next_upkeep {
            self.upkeep(now, net);
        }
        self.release.note_children(now, self.supply.leased() > 0);
        while let Some(released) = self.release.pop(now) {
            self.publish(now, released, net);
        }
        self.announce_epoch(now, net);
        self.withhold_gap();
        self.tracker.on_timer(now, net);
        self.tell_time(now, net);
        self.supply.pump(now, &self.window, net);
    }

    fn next_timer(&self) -> Instant {
        [
            self.release.due(),
            self.press.cutter.deadline(),
            self.supply.next_timer(),
            self.tracker.next_timer(),
            self.timekeeper.due(),
        ]
        .into_iter()
        .fold(self.next_upkeep, Instant::min)
    }
}

#[cfg(test)]
mod cutter_tests;
#[cfg(test)]
mod release_tests;
