//! The receiving half of a viewer: packets in, verified generations out.

pub(super) mod checksum_request;
pub(super) mod decoder;
mod fetched;
pub(super) mod partial_repair;
pub(super) mod pending;
pub(super) mod pollution_alert;
pub(super) mod pushes;
pub(super) mod requests;
mod verification;
pub(super) mod window;

use rand::Rng;

use self::decoder::GenerationDecoder;
use self::pollution_alert::PollutionAlert;
use self::requests::{PlayoutPosition, RepairContext};
use self::window::{MAX_PENDING, ReceiveWindow};
use super::event::{Event, ReceiveCounters};
use super::parents::parent::Parent;
use super::parents::{ParentId, ParentSet, Parents};
use crate::sender::{GenerationSource, PartialGeneration};
use crate::stream::cache::GenerationCache;
use crate::stream::generation::{Layout, MAX_BLOCK_LEN};
use crate::token_bucket::TokenBucket;
use crate::tuning::{CATCH_UP, EMPTY_STALLS, NEXT_UP};
use crate::wire::{CodedPacket, Have, ReceiverReport};
use crate::{Fidelity, Generation, GenerationId, Instant, Lanes, Net, TimeDelta};

/// The most packets pulled in one burst.
const INTAKE_BURST: f32 = 40.0;
/// How long a parent that has declined a pull is left alone.
const BACK_OFF: TimeDelta = TimeDelta::millis(50);

/// What came of a packet, a manifest or a digest.
#[derive(Default)]
pub(super) struct Outcome {
    pub seq: u32,
    /// This was the generation's first packet, or the first of a second push, and it has this many blocks.
    pub began: Option<usize>,
    pub verified: Option<Generation>,
    /// Parents proved to be polluters.
    pub convicted: ParentSet,
}

pub(super) struct Receiver {
    pub cache: GenerationCache,
    window: ReceiveWindow,
    /// The last finished assembly, whose memory the next one reuses.
    spare: Option<GenerationDecoder>,
    /// When a chase next needs a review, at the earliest.
    next_review: Instant,
    bulk_intake: TokenBucket,
    pub pollution: PollutionAlert,
    pub counters: ReceiveCounters,
    fidelity: Fidelity,
}

impl GenerationSource for Receiver {
    fn cache(&self) -> &GenerationCache {
        &self.cache
    }

    #[inline]
    fn partial(&self, seq: u32) -> Option<PartialGeneration<'_>> {
        Some(self.window.get(seq)?.decoder.as_ref()?.mix())
    }
}

impl Receiver {
    pub fn new(keep: TimeDelta, fidelity: Fidelity, now: Instant) -> Self {
        Self {
            cache: GenerationCache::new(keep),
            window: ReceiveWindow::default(),
            spare: None,
            next_review: Instant::NEVER,
            bulk_intake: TokenBucket::new(INTAKE_BURST, now),
            pollution: PollutionAlert::new(now),
            counters: ReceiveCounters::default(),
            fidelity,
        }
    }

    pub fn is_following(&self) -> bool {
        self.window.opened.is_some()
    }

    pub fn next_review(&self) -> Instant {
        self.next_review
    }

    /// Whether a generation has failed its hash and not been mended.
    pub fn is_corrupt(&self, seq: u32) -> bool {
        self.window
            .get(seq)
            .and_then(|pending| pending.decoder.as_ref())
            .is_some_and(GenerationDecoder::has_failed)
    }

    /// Fills in what a report to `parent` says about the stream.
    pub fn complete(
        &self,
        now: Instant,
        parent: &mut Parent,
        report: ReceiverReport,
    ) -> ReceiverReport {
        let verify_first = self.pollution.verifies_first(now);
        if !self.is_following() {
            // Claiming no epoch has the parent send its newest manifest, and push nothing.
            return ReceiverReport { verify_first, ..report };
        }
        // An origin that has just returned sends its first manifest well ahead of the packets.
        let next = self.cache.seqs().end.saturating_sub(parent.is_origin().into());
        let push_from = parent.push_from_or(next);
        let announces =
            verify_first || parent.status().is_some_and(|status| status.verify_first > 0);
        let wants = self.window.wants(if announces { 0 } else { push_from });
        ReceiverReport { epoch: self.cache.epoch().tag(), wants, verify_first, ..report }
    }

    /// Starts to chase whichever of `seqs` are missing.
    fn open(&mut self, now: Instant, seqs: std::ops::Range<u32>, parents: &Parents) {
        for seq in seqs.start.max(seqs.end.saturating_sub(MAX_PENDING as u32))..seqs.end {
            let missing = self.cache.generation(seq).is_none();
            let Some(index) = missing.then(|| self.window.add(seq, now)).flatten() else {
                continue;
            };
            let pending = &mut self.window[index];
            let epoch = self.cache.epoch().tag();
            pending.holders = parents.select(|it| {
                it.status().is_some_and(|it| it.epoch == epoch && it.have.contains(seq))
            });
            pending.next_review = now
                + parents.timers.stall
                    * if pending.holders.is_empty() { EMPTY_STALLS.into() } else { 0 };
            self.next_review = self.next_review.min(pending.next_review);
            if let Some(manifest) = self.cache.manifest(seq) {
                self.set_layout(index, manifest.layout(self.fidelity));
            }
        }
    }

    /// Chases everything up to and including `seq`.
    #[inline]
    fn open_through(&mut self, now: Instant, seq: u32, parents: &Parents) {
        if let Some(opened) = self.window.opened.filter(|&opened| opened <= seq) {
            self.window.opened = Some(seq + 1);
            self.open(now, opened..seq + 1, parents);
        }
    }

    /// Chases everything from `seq` on, older or newer than what is chased now.
    pub fn follow_from(&mut self, now: Instant, seq: u32, parents: &Parents) {
        let opened = *self.window.opened.get_or_insert(seq);
        self.open(now, seq..opened, parents);
        self.open_through(now, self.cache.seqs().end.saturating_sub(1), parents);
        // If the end was signed before we tuned in, no packet will ever come to conclude it.
        let end = self.cache.newest().filter(|newest| newest.last);
        if let Some(end) = end.and_then(|end| Generation::check(end, Vec::new(), self.fidelity)) {
            self.window.find(end.id().seq).map(|index| self.window.remove(index));
            self.cache.add_generation(end);
        }
    }

    /// Gives up the generations before `seq`.
    pub fn abandon_before(&mut self, seq: u32, events: &mut impl Extend<Event>) {
        for pending in self.window.drain_before(seq) {
            let held = pending.decoder.map_or(0, |decoder| decoder.held()) as u32;
            let id = GenerationId { epoch: self.cache.epoch(), seq: pending.seq };
            events.extend((held > 0).then_some(Event::Abandoned { id, held }));
        }
    }

    /// Gives up everything, until [`Self::follow_from`].
    pub fn stop_following(&mut self, events: &mut impl Extend<Event>) {
        self.abandon_before(u32::MAX, events);
        self.window.opened = None;
    }

    pub fn forget(&mut self, now: Instant, slot: ParentId) {
        for pending in self.window.iter_mut() {
            pending.forget(now, slot);
            self.next_review = self.next_review.min(pending.next_review);
        }
    }

    /// Fixes a generation's layout. Packets that gave another were lies.
    fn set_layout(&mut self, index: usize, layout: Option<Layout>) {
        let pending = &mut self.window[index];
        if pending.decoder.as_ref().is_none_or(|decoder| Some(decoder.layout()) != layout) {
            self.counters.polluted += pending.decoder.as_ref().map_or(0, GenerationDecoder::held);
            pending.pushes.carrying =
                Lanes::carrying(pending.seq, layout.map_or(0, |layout| layout.shape.blocks()));
            pending.decoder =
                layout.map(|layout| GenerationDecoder::new(layout, self.spare.take()));
        }
    }

    /// A parent has verified more.
    pub fn on_have(&mut self, now: Instant, slot: ParentId, have: &Have, parents: &Parents) {
        if let Some(newest) = self.cache.widen(have.newest).filter(|_| have.recent != 0) {
            self.open_through(now, newest, parents);
        }
        let Some(parent) = parents.get(slot) else { return };
        // Its last pushes may have been overtaken by this news.
        let review =
            if self.pollution.verifies_first(now) { now } else { now + parents.jitter.grace() };
        for pending in self.window.among(|seq| have.contains(seq)) {
            if !pending.holders.contains(slot) {
                if parent.has_verified_data() && pending.holders.is_empty() {
                    pending.progress = now;
                }
                pending.holders.insert(slot);
                pending.next_review = pending.next_review.min(review);
                self.next_review = self.next_review.min(review);
            }
        }
    }

    /// The window has a new manifest for `seq`.
    pub fn on_manifest(
        &mut self,
        now: Instant,
        seq: u32,
        parents: &mut Parents,
        rng: &mut impl Rng,
    ) -> Option<Outcome> {
        self.open_through(now, seq, parents);
        let index = self.window.find(seq)?;
        self.set_layout(index, self.cache.manifest(seq)?.layout(self.fidelity));
        if !self.window[index].holders.is_empty() {
            (self.window[index].next_review, self.next_review) = (now, now);
        }
        Some(self.conclude(now, index, parents, rng))
    }

    /// A parent's pushes have gone past `seqs`, so what it owes of them can be pulled at `review`.
    #[inline]
    fn on_moved_on(&mut self, review: Instant, seqs: std::ops::Range<u32>) {
        if seqs.is_empty() {
            return;
        }
        let passed = self.window.among(|seq| seqs.contains(&seq));
        for pending in
            passed.filter(|pending| !pending.holders.is_empty() || pending.is_nearly_whole())
        {
            pending.next_review = pending.next_review.min(review);
            self.next_review = self.next_review.min(review);
        }
    }

    /// Takes in a packet. `None` if it was of no use.
    #[inline]
    pub fn on_coded(
        &mut self,
        now: Instant,
        slot: ParentId,
        coded: &CodedPacket,
        same_epoch: bool,
        parents: &mut Parents,
        rng: &mut impl Rng,
    ) -> Option<Outcome> {
        let layout = Layout::of(coded.header.len, coded.header.small_mtu, self.fidelity)
            .filter(|it| it.shape.block_len() == coded.payload.len())?;
        let size = layout.block_len() as u64;
        self.counters.received += size;
        parents.get_mut(slot)?.on_data(now);
        let seq = self.cache.widen(coded.header.seq).filter(|_| same_epoch);
        if let Some(seq) = seq {
            self.open_through(now, seq, parents);
            if coded.header.request_id == 0 {
                let before = parents.get_mut(slot)?.on_push(seq);
                self.on_moved_on(now + parents.jitter.grace(), before..seq);
            }
        }
        let Some((seq, index)) = seq.and_then(|seq| Some((seq, self.window.find(seq)?))) else {
            let complete = seq.is_some_and(|seq| self.cache.generation(seq).is_some());
            *(if complete { &mut self.counters.overshoot } else { &mut self.counters.late }) +=
                size;
            return None;
        };
        if self.window[index].decoder.is_none() && self.cache.manifest(seq).is_none() {
            self.set_layout(index, Some(layout));
        }

        let pending = &mut self.window[index];
        let acceptable = |decoder: &&mut GenerationDecoder| {
            decoder.layout() == layout
                && (coded.header.verified
                    || !(decoder.has_failed() || self.pollution.verifies_first(now)))
        };
        let Some(decoder) = pending.decoder.as_mut().filter(acceptable) else {
            self.counters.polluted += size;
            return None;
        };
        let (first, full) = (decoder.held() == 0 && !decoder.has_failed(), decoder.missing() == 0);
        let innovative = !full
            && decoder.absorb(
                coded,
                slot,
                !self.pollution.has_seen_corruption() || parents.get(slot)?.has_verified_data(),
            );
        let revived = innovative && pending.on_growth(now, &coded.header, parents.timers.stall);
        pending.on_packet(now, slot, &coded.header, innovative, parents);
        self.next_review = self.next_review.min(pending.next_review);
        if !innovative {
            *(if full { &mut self.counters.overshoot } else { &mut self.counters.dependent }) +=
                size;
            return None;
        }
        let outcome = self.conclude(now, index, parents, rng);
        Some(Outcome { began: (first || revived).then_some(layout.shape.blocks()), ..outcome })
    }

    pub fn on_reject(
        &mut self,
        now: Instant,
        slot: ParentId,
        request_id: u8,
        parents: &mut Parents,
    ) {
        parents.get_mut(slot).into_iter().for_each(|parent| parent.back_off_until(now + BACK_OFF));
        self.window.iter_mut().for_each(|pending| pending.on_reject(now, slot, request_id));
        self.next_review = now;
    }

    /// Pulls what the generations that are due for a review lack.
    pub fn review(
        &mut self,
        now: Instant,
        position: PlayoutPosition,
        parents: &mut Parents,
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        let (verify_first, bitrate) = (self.pollution.verifies_first(now), self.cache.bitrate());
        let most = bitrate.scaled(CATCH_UP);
        let rate = parents.pull_budget(bitrate, verify_first).map_or(most, |left| left.min(most));
        let packets_per_sec = rate.as_bytes_per_sec() as f32 / MAX_BLOCK_LEN as f32;
        self.bulk_intake.fill(now, packets_per_sec, INTAKE_BURST);
        let PlayoutPosition { urgent_before, live_from, in_order, .. } = position;
        let head = position.head.unwrap_or(u32::MAX);
        let next_up =
            head..self.window.seqs_from(head).take(NEXT_UP).last().map_or(0, |seq| seq + 1);
        let mut context = RepairContext {
            now,
            next_up,
            parents,
            counters: &mut self.bulk_intake,
            verify_first,
            position,
            rng,
        };
        self.next_review = Instant::NEVER;
        let (backlog, urgent) = if in_order { (0, u32::MAX) } else { (live_from, urgent_before) };
        for pending in self.window.by_urgency(backlog, urgent) {
            // What little room there is would otherwise go to whichever's turn came first.
            if pending.next_review <= now || (in_order && pending.is_wanting) {
                pending.review(now, self.cache.manifest(pending.seq).is_some(), &mut context, net);
            }
            self.next_review = self.next_review.min(pending.next_review);
        }
    }
}
