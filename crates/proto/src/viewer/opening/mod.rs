//! The first seconds of a quick start, played before the rest of the viewer has been downloaded.
//!
//! The page has a lease, and fetches objects in order. This verifies each generation as its bytes
//! come, and plays it by the viewer's own clock and playout. See journals 1253 and 1381.

mod caller;
mod objects;

use std::collections::VecDeque;

use self::caller::Caller;
use self::objects::Objects;
use super::config::WallClock;
use super::edge::PageSupply;
use super::event::Event;
use super::host::clock_sync::ClockSync;
use super::playout::Playout;
use crate::auth::Credentials;
use crate::connection::unconnected_payload;
use crate::edge::head_start::{self, PageFetch};
use crate::stream::cache::GenerationCache;
use crate::webrtc::PLAYER_BUFFER;
use crate::wire::{EdgeDecision, EdgeResponse, TimeNonce, TrackerMessage};
use crate::{Instant, Params, Profile, StreamKey, Ticket, TimeDelta};

/// Another object is fetched once less video than this is in hand. Each delays the core's download.
const ENOUGH_IN_HAND: TimeDelta = TimeDelta::millis(1_500);
/// So many objects are fetched at a time once the first has begun to come. At 5% loss and 100 ms, a new
/// connection carries only about 1 Mbit/s.
const MOST_FETCHES: usize = 3;
/// The lease is renewed when this much of it is left.
const RENEWAL_LEAD: TimeDelta = TimeDelta::millis(1_500);
/// This long after the last fetch, its keyframe would leave the viewer too far behind. By then the
/// lease has also earned back more than the page drew.
const STALE: TimeDelta = TimeDelta::millis(2_500);
/// Nothing older than this is of use to the viewer.
const KEPT: TimeDelta = TimeDelta::secs(60);

/// Plays a page's first objects. The same calls always give the same events.
pub struct Opening {
    stream: StreamKey,
    nonce: TimeNonce,
    /// When the nonce was drawn.
    began: Instant,
    caller: Caller,
    /// Once there is a lease: the response that last granted it, and what has been fetched under it.
    leased: Option<(EdgeResponse, Objects)>,
    /// Nothing more is asked for, since the viewer has come.
    has_stopped: bool,
    clock: ClockSync,
    cache: GenerationCache,
    playout: Playout,
    /// When a generation that is dated zero would have been shown, once one has been.
    time_base: Option<Instant>,
    events: VecDeque<Event>,
}

impl Opening {
    /// For a page that `asked` for a lease then, and later `began` to ask for the time with `nonce`.
    pub fn new(stream: StreamKey, asked: Instant, began: Instant, nonce: TimeNonce) -> Self {
        Self {
            stream,
            nonce,
            began,
            caller: Caller::new(asked),
            leased: None,
            has_stopped: false,
            clock: ClockSync::default(),
            cache: GenerationCache::new(KEPT),
            // The true limit comes with the time, and nothing plays before that.
            playout: Playout::new(&Params::DEFAULT.playout, Profile::Browser, KEPT, asked),
            time_base: None,
            events: VecDeque::new(),
        }
    }

    /// Gives the browser's own, before any datagram. See [`ViewerConfig::wall_clock`](crate::ViewerConfig).
    pub fn with_wall_clock(self, wall_clock: WallClock) -> Self {
        Self { clock: ClockSync::new(Some(wall_clock)), ..self }
    }

    /// The page has asked for no lease, since it has a `ticket` to exchange first. Its pass will be
    /// for the key that is made of `secret`. Its tracker `is_separate`, or else is an origin.
    pub fn use_ticket(&mut self, ticket: Ticket, secret: &[u8; 32], is_separate: bool) {
        self.caller.use_credentials(Credentials::new(ticket, self.stream, secret), is_separate);
    }

    /// Takes a datagram that has come on the page's socket.
    pub fn on_datagram(&mut self, now: Instant, datagram: &[u8]) {
        let Some(message) = unconnected_payload(datagram).and_then(TrackerMessage::parse) else {
            return;
        };
        if let Some((time, path)) = message.as_time() {
            // The page asks several times with one nonce, since a later answer must confirm the first.
            self.clock.expect(self.nonce, self.began);
            self.clock.confirm();
            if self.clock.on_time(now, time, path, &self.stream) {
                self.playout.set_max_delay(time.max_delay - PLAYER_BUFFER);
                self.caller.on_time(now, time);
            }
        } else if let Some((response, asked)) = self.caller.on_message(now, message) {
            self.on_response(now, response, asked);
        }
        if let Some((_, objects)) = &self.leased {
            self.playout.set_time(&self.clock, objects.grant.newest.epoch);
        }
    }

    fn on_response(&mut self, now: Instant, response: EdgeResponse, asked: Instant) {
        let EdgeDecision::Granted(grant) = response.decision else { return };
        match &mut self.leased {
            _ if self.has_stopped && self.caller.has_spoken() => {}
            Some((last, objects)) => {
                if objects.renew(now, grant, asked) {
                    *last = response;
                }
            }
            None => {
                let mut objects = Objects::new(now, grant, asked, response.start_offset);
                // The gateway has told the page of these already.
                if !self.caller.has_spoken() {
                    head_start::objects(&response).iter().for_each(|_| _ = objects.begin(now));
                }
                self.leased = Some((response, objects));
            }
        }
    }

    /// More has come of the `nth` object that the page has fetched.
    pub fn on_bytes(&mut self, now: Instant, nth: usize, bytes: &[u8]) {
        let Some((_, objects)) = &mut self.leased else { return };
        for generation in objects.on_bytes(now, nth, bytes, &self.stream) {
            if generation.id().seq == objects.grant.start {
                self.playout.on_fetched(generation.manifest());
            }
            self.cache.add_manifest(generation.manifest().clone());
            self.cache.add_generation(generation);
        }
    }

    /// The fetch of the `nth` object has ended, with `status` 0 if it failed.
    pub fn on_fetched(&mut self, now: Instant, nth: usize, status: u16) {
        self.leased.iter_mut().for_each(|(_, objects)| objects.on_fetched(now, nth, status));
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

    /// Whether the tracker has said that the stream is MPEG-TS.
    pub fn expects_ts(&self) -> bool {
        self.leased.as_ref().is_some_and(|(response, _)| response.is_ts)
    }

    /// How much video would be left if the picture had never stood still, once there is one.
    fn in_hand(&self, now: Instant) -> Option<TimeDelta> {
        let shown = self.cache.manifest(self.playout.head()?.checked_sub(1)?)?;
        Some(self.time_base? + shown.time - now)
    }

    /// The next object to fetch, if the picture needs it, the lease covers it and it should exist.
    pub fn poll_fetch(&mut self, now: Instant) -> Option<PageFetch> {
        let in_hand = self.in_hand(now);
        let (response, objects) = self.leased.as_mut().filter(|_| !self.has_stopped)?;
        let most = if objects.has_bytes() { MOST_FETCHES } else { head_start::OBJECTS };
        let is_needed = match in_hand {
            Some(in_hand) => in_hand < ENOUGH_IN_HAND && objects.under_way() < most,
            None => objects.count() < most,
        };
        let fetch = (is_needed && objects.may_begin(now)).then(|| objects.begin(now))??;
        Some(PageFetch { permit: crate::edge::Permit::of(response), ..fetch })
    }

    /// The next datagram for the page's socket.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Vec<u8>> {
        if self.has_stopped {
            return None;
        }
        let objects = self.leased.as_ref().map(|(_, objects)| objects);
        // A line that cannot keep up is better left to the core's download.
        if let Some(objects) = objects.filter(|it| !it.has_failed && now + RENEWAL_LEAD >= it.ends)
            && self.in_hand(now) > Some(TimeDelta::ZERO - RENEWAL_LEAD)
        {
            self.caller.renew(objects.ends);
        }
        self.caller.poll_transmit(now, objects.map_or((0, 0), |it| (it.drawn, it.count() as u32)))
    }

    /// Asks for no more. Returns until when a viewer may go on from its lease, if it has one.
    pub fn stop(&mut self) -> Option<Instant> {
        self.has_stopped = true;
        self.leased.as_ref().map(|(_, it)| (it.last_fetch() + STALE).min(it.ends))
    }

    /// The tracker's cookie, and all that has come of a ticket so far.
    pub(super) fn credentials(&self) -> Option<(u64, Credentials)> {
        self.caller.credentials()
    }

    /// The reply to a viewer that has asked for a lease with `token`. It gets what is left of ours, and
    /// goes on from the last keyframe that was shown.
    pub fn hand_over(&mut self, now: Instant, token: u64) -> Option<Vec<u8>> {
        let (response, objects) = self.leased.as_mut()?;
        let is_shown = |seq| self.playout.is_playing() && Some(seq) < self.playout.head();
        let keyframe = self.cache.manifests().rfind(|it| it.keyframe && is_shown(it.id.seq));
        let grant = objects.hand_over(now, keyframe.map(|it| it.id.seq));
        let decision = EdgeDecision::Granted(grant);
        Some(self.caller.as_reply(EdgeResponse { token, decision, ..*response }))
    }

    /// What the viewer has yet to hear of the page's fetches, once it has their lease.
    pub(super) fn take_supply(&mut self, now: Instant) -> Option<PageSupply> {
        self.leased.as_mut()?.1.take_supply(now, &self.cache)
    }

    /// Whether the viewer has had all that the page will ever fetch.
    pub fn is_spent(&self) -> bool {
        self.leased.as_ref().is_none_or(|(_, objects)| objects.is_spent())
    }

    /// Lets go of the video, since the viewer needs no more of it.
    pub fn close(&mut self) {
        (self.leased, self.cache) = (None, GenerationCache::new(KEPT));
    }
}
