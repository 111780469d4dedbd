//! The objects that a page fetches, one after another, and the lease that pays for them.

use crate::edge::head_start::{self, PageFetch};
use crate::edge::object::{record_len, records};
use crate::edge::{FETCH_TIMEOUT, interval_of};
use crate::stream::cache::GenerationCache;
use crate::token_bucket::TokenBucket;
use crate::viewer::edge::{PagePart, PageSupply};
use crate::wire::Grant;
use crate::{Generation, GenerationId, Instant, StreamKey, TimeDelta};

/// A body that has stopped for this long is in TCP's back-off, so the viewer no longer counts on it.
const STUCK: TimeDelta = TimeDelta::millis(600);

/// One that the page has begun to fetch.
struct Object {
    began: Instant,
    /// When any of it last came.
    heard: Option<Instant>,
    /// The next generation that it should hold, and the number of the first that it does not.
    next: GenerationId,
    end: u32,
    /// The bytes of the next so far.
    rest: Vec<u8>,
    /// The bytes that have come, and the most that can.
    cost: usize,
    most_bytes: usize,
    has_ended: bool,
}

pub(super) struct Objects {
    /// The latest, but with the first one's `start`.
    pub grant: Grant,
    granted: Instant,
    pub ends: Instant,
    bucket: TokenBucket,
    /// The bytes of all fetches that have ended.
    pub drawn: u64,
    /// Where in the first object the keyframe is.
    start_offset: u32,
    all: Vec<Object>,
    /// Something other than the stream has come, so nothing more is fetched.
    pub has_failed: bool,
    /// Once the viewer has the lease: the next generation for it, and what else it has yet to hear.
    viewer: Option<(u32, PageSupply)>,
}

impl Objects {
    pub fn new(now: Instant, grant: Grant, asked: Instant, start_offset: u32) -> Self {
        Self {
            grant,
            granted: now,
            ends: asked + grant.terms.duration,
            bucket: TokenBucket::new(grant.terms.burst as f32, now),
            drawn: 0,
            start_offset,
            all: Vec::new(),
            has_failed: false,
            viewer: None,
        }
    }

    /// Returns whether `grant` is of use, which one for other objects is not.
    pub fn renew(&mut self, now: Instant, grant: Grant, asked: Instant) -> bool {
        let is_of_use = grant.term == self.grant.term && grant.keys.span == self.grant.keys.span;
        if is_of_use {
            self.tokens(now);
            self.grant = Grant { start: self.grant.start, ..grant };
            (self.granted, self.ends) = (now, asked + grant.terms.duration);
        }
        is_of_use
    }

    fn tokens(&mut self, now: Instant) -> f32 {
        let terms = self.grant.terms;
        self.bucket.fill(now, terms.rate.as_bytes_per_sec() as f32, terms.burst as f32)
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn under_way(&self) -> usize {
        self.all.iter().filter(|it| !it.has_ended).count()
    }

    pub fn has_bytes(&self) -> bool {
        self.all.iter().any(|it| it.heard.is_some())
    }

    pub fn last_fetch(&self) -> Instant {
        self.all.last().map_or(self.granted, |it| it.began)
    }

    /// The grant, as if it began where the objects so far end.
    fn rest_of_grant(&self) -> Grant {
        Grant { start: self.all.last().map_or(self.grant.start, |it| it.end), ..self.grant }
    }

    /// About the number of the origin's newest generation.
    fn newest(&self, now: Instant) -> u32 {
        let made = (now - self.granted).as_micros() / interval_of(&self.grant).as_micros();
        self.grant.newest.seq.saturating_add(made as u32)
    }

    /// Whether the lease covers the next object, and that should exist by the time it is asked for.
    pub fn may_begin(&mut self, now: Instant) -> bool {
        let grant = self.rest_of_grant();
        let end = head_start::object(&grant, 0).map(|it| head_start::seqs(it).end);
        !self.has_failed
            && end.is_some_and(|end| end - 1 <= self.newest(now))
            && now < self.ends
            && self.tokens(now) as usize >= (self.under_way() + 1) * head_start::most_bytes(&grant)
    }

    pub fn begin(&mut self, now: Instant) -> Option<PageFetch> {
        let grant = self.rest_of_grant();
        let name = head_start::object(&grant, 0)?;
        let (seqs, most_bytes) = (head_start::seqs(name), head_start::most_bytes(&grant));
        let offset = if self.all.is_empty() { self.start_offset } else { 0 };
        let seq = if offset > 0 { grant.start } else { seqs.start };
        self.all.push(Object {
            began: now,
            heard: None,
            next: GenerationId { epoch: grant.newest.epoch, seq },
            end: seqs.end,
            rest: Vec::new(),
            cost: 0,
            most_bytes,
            has_ended: false,
        });
        Some(PageFetch {
            server: head_start::server(&grant),
            name,
            offset,
            most_bytes,
            permit: None,
        })
    }

    /// Returns the genuine generations that these `bytes` of the `nth` complete, from the grant's start on.
    pub fn on_bytes(
        &mut self,
        now: Instant,
        nth: usize,
        bytes: &[u8],
        stream: &StreamKey,
    ) -> Vec<Generation> {
        let (mut verified, mut taken) = (Vec::new(), 0);
        let Some(object) = self.all.get_mut(nth) else { return verified };
        (object.cost, object.heard) = (object.cost + bytes.len(), Some(now));
        object.rest.extend_from_slice(bytes);
        for (manifest, blocks) in records(&object.rest) {
            let is_genuine = manifest.id == object.next && manifest.is_signed_by(stream);
            let checked = is_genuine.then(|| Generation::check(&manifest, blocks.to_vec()));
            let Some(generation) = checked.flatten() else {
                self.has_failed = true;
                break;
            };
            (taken, object.next) = (taken + record_len(&manifest), object.next.next());
            verified.extend((manifest.id.seq >= self.grant.start).then_some(generation));
        }
        object.rest.drain(..taken);
        verified
    }

    pub fn on_fetched(&mut self, now: Instant, nth: usize, status: u16) {
        self.tokens(now);
        let Some(object) = self.all.get_mut(nth).filter(|it| !it.has_ended) else { return };
        // Any part of a body may have been sent before a request timed out.
        let cost = match status {
            0 => object.most_bytes,
            // The server has ignored the range.
            200 if nth == 0 => object.cost + self.start_offset as usize,
            _ => object.cost,
        };
        object.has_ended = true;
        self.has_failed |= object.next.seq < object.end;
        self.bucket.take(cost as f32);
        self.drawn += cost as u64;
        self.viewer.iter_mut().for_each(|(_, supply)| supply.owed += cost);
    }

    /// What is left of the lease, for a viewer that begins at `keyframe`, or else where we did.
    pub fn hand_over(&mut self, now: Instant, keyframe: Option<u32>) -> Grant {
        let mut grant = Grant { start: keyframe.unwrap_or(self.grant.start), ..self.grant };
        grant.newest.seq = self.newest(now);
        grant.terms.duration = (self.ends - now).max(TimeDelta::ZERO);
        // The viewer's bucket begins full.
        let owed = (grant.terms.burst as f32 - self.tokens(now)) as usize;
        let repaid = self.drawn.saturating_sub(owed as u64);
        let supply = PageSupply {
            owed,
            repaid,
            requests: self.count() as u32,
            live: grant.newest.seq,
            made: self.grant.newest.seq,
            ..Default::default()
        };
        self.viewer = Some((grant.start, supply));
        grant
    }

    /// Generations go in order, or the viewer would start at a keyframe that had overtaken others.
    pub fn take_supply(&mut self, now: Instant, cache: &GenerationCache) -> Option<PageSupply> {
        // A page that has slept tells us no more.
        while let Some(nth) =
            self.all.iter().position(|it| !it.has_ended && now - it.began > FETCH_TIMEOUT)
        {
            self.on_fetched(now, nth, 0);
        }
        let (next, supply) = self.viewer.as_mut()?;
        let PageSupply { live, made, .. } = *supply;
        let mut supply = std::mem::replace(supply, PageSupply { live, made, ..Default::default() });
        let mut from = *next;
        for object in &self.all {
            if supply.coming.is_empty() {
                let come = if object.has_ended { object.end } else { object.next.seq };
                let generations = (*next..come).filter_map(|seq| cache.generation(seq));
                supply.generations.extend(generations.cloned());
                *next = come.max(*next);
                from = *next;
            }
            if from < object.end || !object.has_ended {
                let first = std::mem::replace(&mut from, object.end);
                let is_stuck = !object.has_ended && object.heard.is_some_and(|it| now - it > STUCK);
                supply.coming.push(PagePart {
                    epoch: object.next.epoch,
                    seqs: first..if is_stuck { first } else { object.end },
                    cost: if object.has_ended { 0 } else { object.most_bytes },
                    began: object.began,
                });
            }
        }
        Some(supply)
    }

    pub fn is_spent(&self) -> bool {
        self.viewer.is_none() || self.under_way() == 0
    }
}
