//! The first seconds of a quick start, played before the rest of the viewer has been downloaded.
//!
//! The page has a lease, and fetches objects in order. This verifies each generation as its bytes
//! come, and plays it by the viewer's own clock and playout. See journal 1253.

use std::collections::VecDeque;

use super::event::Event;
use super::host::clock_sync::ClockSync;
use super::playout::Playout;
use crate::connection::unconnected_payload;
use crate::edge::object::{record_len, records};
use crate::edge::{ObjectName, head_start};
use crate::stream::cache::GenerationCache;
use crate::token_bucket::TokenBucket;
use crate::webrtc::PLAYER_BUFFER;
use crate::wire::{EdgeDecision, Grant, TimeNonce, TrackerMessage};
use crate::{Generation, GenerationId, Instant, Params, Profile, StreamKey, TimeDelta};

/// Another object is fetched once less video than this is in hand. Each delays the core's download.
const ENOUGH_IN_HAND: TimeDelta = TimeDelta::millis(1_200);
/// The cache holds all that one lease can bring.
const KEPT: TimeDelta = TimeDelta::secs(60);

/// An object that the page has begun to fetch.
struct Object {
    /// The next generation that it should hold.
    next: GenerationId,
    /// The bytes of that one so far.
    rest: Vec<u8>,
    /// What it has drawn from the lease.
    cost: usize,
    has_ended: bool,
}

/// The page's lease.
struct Lease {
    grant: Grant,
    bucket: TokenBucket,
}

impl Lease {
    fn tokens(&mut self, now: Instant) -> usize {
        let terms = self.grant.terms;
        self.bucket.fill(now, terms.rate.as_bytes_per_sec() as f32, terms.burst as f32) as usize
    }
}

/// Plays a page's first objects. The same calls always give the same events.
pub struct Opening {
    stream: StreamKey,
    nonce: TimeNonce,
    asked: Instant,
    granted: Instant,
    lease: Option<Lease>,
    objects: Vec<Object>,
    last_fetch: Instant,
    /// Nothing more is fetched, since a fetch has failed or the viewer has taken over.
    has_stopped: bool,
    clock: ClockSync,
    cache: GenerationCache,
    playout: Playout,
    /// When a generation that is dated zero would have been shown, once one has been.
    time_base: Option<Instant>,
    events: VecDeque<Event>,
}

impl Opening {
    /// For a page that `asked` for a lease then, and drew `nonce` for the time when it was `granted` one.
    pub fn new(stream: StreamKey, asked: Instant, granted: Instant, nonce: TimeNonce) -> Self {
        Self {
            stream,
            nonce,
            asked,
            granted,
            lease: None,
            objects: Vec::new(),
            last_fetch: asked,
            has_stopped: false,
            clock: ClockSync::default(),
            cache: GenerationCache::new(KEPT),
            // The true limit comes with the time, and nothing plays before that.
            playout: Playout::new(&Params::DEFAULT.playout, Profile::Browser, KEPT, asked),
            time_base: None,
            events: VecDeque::new(),
        }
    }

    /// Takes a datagram that has come on the page's socket.
    pub fn on_datagram(&mut self, now: Instant, datagram: &[u8]) {
        let Some(lease) = &self.lease else { return self.take_lease(datagram) };
        let message = unconnected_payload(datagram).and_then(TrackerMessage::parse);
        let Some((time, path)) = message.as_ref().and_then(TrackerMessage::as_time) else { return };
        // The page asks several times with one nonce, since a later answer must confirm the first.
        self.clock.expect(self.nonce, self.granted);
        self.clock.confirm();
        if self.clock.on_time(now, time, path, &self.stream) {
            self.playout.set_time(&self.clock, lease.grant.newest.epoch);
            self.playout.set_max_delay(time.max_delay - PLAYER_BUFFER);
        }
    }

    fn take_lease(&mut self, datagram: &[u8]) {
        let Some(response) = head_start::response(datagram) else { return };
        let EdgeDecision::Granted(grant) = response.decision else { return };
        let bucket = TokenBucket::new(grant.terms.burst as f32, self.granted);
        self.lease = Some(Lease { grant, bucket });
        head_start::objects(&response).into_iter().for_each(|it| self.begin(it));
        self.has_stopped |= self.objects.is_empty();
        // What comes before the keyframe is fetched afterwards, and is of use only to the viewer.
        if let Some(first) = self.objects.first_mut().filter(|_| response.start_offset > 0) {
            (first.next.seq, first.cost) = (grant.start, response.start_offset as usize);
        }
    }

    fn begin(&mut self, name: ObjectName) {
        let next = GenerationId { epoch: name.epoch, seq: head_start::seqs(name).start };
        self.objects.push(Object { next, rest: Vec::new(), cost: 0, has_ended: false });
    }

    /// More has come of the `nth` object that the page has fetched.
    pub fn on_bytes(&mut self, nth: usize, bytes: &[u8]) {
        let Some((object, lease)) = self.objects.get_mut(nth).zip(self.lease.as_ref()) else {
            return;
        };
        object.cost += bytes.len();
        object.rest.extend_from_slice(bytes);
        let mut taken = 0;
        for (manifest, blocks) in records(&object.rest) {
            let is_genuine = manifest.id == object.next && manifest.is_signed_by(&self.stream);
            let checked = is_genuine.then(|| Generation::check(&manifest, blocks.to_vec()));
            let Some(generation) = checked.flatten() else {
                self.has_stopped = true;
                break;
            };
            (taken, object.next) = (taken + record_len(&manifest), object.next.next());
            if manifest.id.seq == lease.grant.start {
                self.playout.on_fetched(&manifest);
            }
            if manifest.id.seq >= lease.grant.start {
                self.cache.add_manifest(manifest);
                self.cache.add_generation(generation);
            }
        }
        object.rest.drain(..taken);
    }

    /// The fetch of the `nth` object has ended, with `status` 0 if it failed.
    pub fn on_fetched(&mut self, now: Instant, nth: usize, status: u16) {
        let Some((object, lease)) = self.objects.get_mut(nth).zip(self.lease.as_mut()) else {
            return;
        };
        // Any part of a body may have been sent before a request timed out.
        if status == 0 {
            object.cost = head_start::most_bytes(&lease.grant);
        }
        object.has_ended = true;
        self.has_stopped |= status != 200 || !object.rest.is_empty();
        lease.tokens(now);
        lease.bucket.take(object.cost as f32);
    }

    /// The next thing to show. Drain it after every call.
    pub fn poll_event(&mut self, now: Instant) -> Option<Event> {
        if let Some(newest) = self.cache.newest().filter(|_| self.events.is_empty()) {
            self.playout.check_time(now, newest, &mut self.clock);
            let timeline = self.playout.timeline(now, &self.cache)?;
            self.playout.start_at_fetched(now, timeline);
            self.playout.advance(now, Some(timeline), |_| false, &mut self.events);
        }
        let event = self.events.pop_front()?;
        let Event::Play { generation, .. } = &event else { return self.poll_event(now) };
        self.time_base.get_or_insert(now - generation.manifest().time);
        Some(event)
    }

    /// The origin's limit on delay.
    pub fn max_delay(&self) -> TimeDelta {
        self.playout.max_delay() + PLAYER_BUFFER
    }

    /// The next object to fetch, if the picture needs it, the lease covers it and it should exist.
    pub fn poll_fetch(&mut self, now: Instant) -> Option<ObjectName> {
        let lease = self.lease.as_mut().filter(|_| !self.has_stopped)?;
        let grant = lease.grant;
        let name = head_start::object(&grant, self.objects.len())?;
        let unmade = i64::from(head_start::seqs(name).end) - i64::from(grant.newest.seq);
        let in_hand = self.time_base? + self.cache.newest()?.time - now;
        let under_way = self.objects.iter().filter(|it| !it.has_ended).count();
        let is_due = in_hand < ENOUGH_IN_HAND
            && under_way < head_start::OBJECTS
            && now >= self.granted + grant.interval * (unmade - 2)
            && now < self.asked + grant.terms.duration.min(KEPT)
            && lease.tokens(now) >= (under_way + 1) * head_start::most_bytes(&grant);
        is_due.then(|| {
            self.begin(name);
            self.last_fetch = now;
            name
        })
    }

    /// Fetches no more. Returns when it last began to.
    pub fn stop(&mut self) -> Instant {
        self.has_stopped = true;
        self.last_fetch
    }

    /// Which of the page's fetches is for `name`, if any is.
    pub fn position(&self, name: ObjectName) -> Option<usize> {
        let grant = &self.lease.as_ref()?.grant;
        (0..self.objects.len()).find(|&nth| head_start::object(grant, nth) == Some(name))
    }

    /// The lease, for a viewer that goes on from the last keyframe that was shown. It
    /// takes the page's objects from there on, and pays for them. It owes the bytes given for the others.
    pub fn hand_over(&mut self, now: Instant) -> Option<(Grant, usize)> {
        let lease = self.lease.as_mut()?;
        let mut grant = lease.grant;
        let is_shown = |seq| self.playout.is_playing() && Some(seq) < self.playout.head();
        let keyframe = self.cache.manifests().rfind(|it| it.keyframe && is_shown(it.id.seq));
        grant.start = keyframe.map_or(grant.start, |it| it.id.seq);
        grant.newest = self.cache.newest().map_or(grant.newest, |it| it.id.max(grant.newest));
        let ended = self.objects.iter().filter(|it| it.has_ended);
        let paid: usize = ended.clone().map(|it| it.cost).sum();
        let passed = ended.filter(|it| keyframe.is_some() && it.next.seq <= grant.start);
        grant.terms.burst = (lease.tokens(now) + paid) as u32;
        Some((grant, passed.map(|it| it.cost).sum()))
    }
}
