//! Getting the rest of one generation: what is still on its way, and whom to pull the remainder from.
//!
//! The receiver owns the budget. It asks for exactly what neither pushes nor earlier pulls will
//! bring, so that little is sent that it turns out not to need.

use rand::Rng;

use super::checksum_request::ChecksumRequest;
use super::decoder::GenerationDecoder;
use super::partial_repair::PartialRepair;
use super::pushes::Pushes;
use super::requests::{InFlightRequest, RepairContext, SERVICE};
use crate::tuning::{EMPTY_STALLS, HEDGE, NEARLY_WHOLE, PUSH_PATIENCE, REPAIR};
use crate::viewer::parents::{ParentId, ParentSet, Parents};
use crate::wire::PacketHeader;
use crate::{Instant, Net, TimeDelta};

/// How soon to try again when nobody could be asked.
const RETRY: TimeDelta = TimeDelta::millis(40);

/// A push that helps after this many stalls without progress is taken for a second one.
const REVIVAL_STALLS: i64 = 5;

pub(crate) struct PendingGeneration {
    pub seq: u32,
    /// There is one as soon as the generation's length is known.
    pub decoder: Option<GenerationDecoder>,
    pub pushes: Pushes,
    /// Parents that say they have verified it.
    pub holders: ParentSet,
    /// Holders that have failed us over it, and those that seem to have polluted it.
    pub tried: ParentSet,
    pub accused: ParentSet,
    /// We no longer count on pushes, and have asked that they stop.
    pub push_timed_out: bool,
    pub checksum_request: Option<ChecksumRequest>,
    /// When a push last came or, if later, when a trusted holder was first known.
    pub progress: Instant,
    /// When its rank last rose.
    grew: Instant,
    pub next_review: Instant,
    /// At its last review, there was no room for all that it had to pull.
    pub is_wanting: bool,
    next_manifest_request: Instant,
    partial_repair: Option<PartialRepair>,
    /// A pull of it has gone unanswered, or brought nothing new.
    request_failed: bool,
    pulls: Vec<InFlightRequest>,
}

impl PendingGeneration {
    pub fn new(seq: u32, now: Instant) -> Self {
        Self {
            seq,
            decoder: None,
            pushes: Pushes::new(seq),
            holders: ParentSet::EMPTY,
            tried: ParentSet::EMPTY,
            accused: ParentSet::EMPTY,
            push_timed_out: false,
            checksum_request: None,
            progress: now,
            grew: now,
            next_review: Instant::NEVER,
            is_wanting: false,
            next_manifest_request: now,
            partial_repair: None,
            request_failed: false,
            pulls: Vec::new(),
        }
    }

    /// Notes that a packet has raised the rank. Returns whether the generation had run dry and is
    /// being pushed again, in which case our children need that too.
    #[inline]
    pub fn on_growth(&mut self, now: Instant, header: &PacketHeader, stall: TimeDelta) -> bool {
        now - std::mem::replace(&mut self.grew, now) > stall * REVIVAL_STALLS
            && header.request_id == 0
            && self.decoder.as_ref().is_some_and(|it| it.missing() >= REPAIR.into())
    }

    /// Notes that a packet came, `innovative` or not.
    #[inline]
    pub fn on_packet(
        &mut self,
        now: Instant,
        slot: ParentId,
        header: &PacketHeader,
        innovative: bool,
        parents: &mut Parents,
    ) {
        let grace = parents.jitter.grace();
        if header.request_id == 0 && innovative {
            self.partial_repair = None;
        } else if let Some(partial_repair) = &mut self.partial_repair {
            partial_repair.on_packet(slot, innovative);
        }
        let awaits_pushes =
            self.holders.is_empty() && self.partial_repair.is_none() && !self.is_nearly_whole();
        self.next_review = now + if awaits_pushes { parents.timers.stall } else { grace };
        if header.request_id == 0 {
            self.progress = now;
            self.pushes.note(slot, header, innovative);
        } else if let Some(pull) = self.pending(slot, header.request_id) {
            if !std::mem::replace(&mut pull.answered, true)
                && let Some(parent) = parents.get_mut(slot)
            {
                parent.on_answer(now - pull.sent, innovative);
            }
            pull.coming = pull.coming.min(header.left);
            if pull.coming <= REPAIR {
                pull.due = pull.due.min(now + grace + SERVICE);
            }
            self.request_failed |= !innovative;
        } else if let Some(parent) = parents.get_mut(slot).filter(|it| it.by_channel()) {
            parent.on_late_answer();
        }
    }

    /// Whether so little is missing that a repair might finish it.
    #[inline]
    pub fn is_nearly_whole(&self) -> bool {
        self.decoder
            .as_ref()
            .filter(|it| !it.has_failed())
            .is_some_and(|it| it.missing() <= NEARLY_WHOLE.min(it.layout().shape.blocks() / 3))
    }

    fn pending(&mut self, slot: ParentId, request_id: u8) -> Option<&mut InFlightRequest> {
        self.pulls.iter_mut().find(|pull| (pull.slot, pull.request_id) == (slot, request_id))
    }

    pub fn on_reject(&mut self, now: Instant, slot: ParentId, request_id: u8) {
        if let Some(pull) = self.pending(slot, request_id) {
            (pull.coming, pull.answered) = (0, true);
            self.partial_repair.iter_mut().for_each(|it| it.on_reject(slot));
            self.tried.insert(slot);
            self.next_review = now;
        }
    }

    /// A parent has gone, and another may take its slot.
    pub fn forget(&mut self, now: Instant, slot: ParentId) {
        for mask in [&mut self.holders, &mut self.tried, &mut self.accused] {
            mask.remove(slot);
        }
        self.pushes.forget(slot);
        self.pulls.retain(|pull| pull.slot != slot);
        self.decoder.iter_mut().for_each(|decoder| decoder.forget(slot));
        self.next_review = self.next_review.min(now + RETRY);
    }

    /// Begins to look for a digest.
    pub fn request_checksum(&mut self, now: Instant, seed: [u8; 16]) {
        self.checksum_request = Some(ChecksumRequest::new(seed, now));
        self.next_review = now;
    }

    /// Asks for whatever is missing and not on its way, and sets the time of the next review.
    pub fn review(
        &mut self,
        now: Instant,
        has_manifest: bool,
        context: &mut RepairContext<impl Rng>,
        net: &mut impl Net,
    ) {
        (self.next_review, self.is_wanting) = (Instant::NEVER, false);
        let holders = self.holders & context.parents.select(|it| it.is_live(now));
        let holders = (holders - self.accused).or(holders);
        if holders.is_empty() && !self.holders.is_empty() {
            self.next_review = now + PUSH_PATIENCE;
        }
        let parts = self.parts(now, context);
        if (holders | parts).is_empty() {
            return self.repair_from_partial(now, context);
        }
        if !has_manifest && !holders.is_empty() {
            self.request_manifest(now, holders, context);
        }
        if let Some(checksum_request) = &mut self.checksum_request {
            let due = checksum_request.pursue(self.seq, holders, self.tried, context, net);
            return self.wake_by(due.max(now + RETRY));
        }
        let Some(missing) = self.decoder.as_ref().map(GenerationDecoder::missing) else { return };
        let mut deficit = missing.saturating_sub(self.pulls_coming(now, context.parents));
        if deficit > 0 && !context.verify_first {
            deficit = deficit.saturating_sub(self.pushes_coming(now, holders, context.parents));
        }
        let sources = holders
            | if deficit < REPAIR.into() && !self.request_failed {
                parts
            } else {
                ParentSet::EMPTY
            };
        if deficit > 0 && !sources.is_empty() {
            self.pull(now, deficit as u8, sources, context);
        }
        if deficit > 0 || holders.is_empty() {
            self.repair_from_partial(now, context);
        }
    }

    /// The parents whose part of it will do for a repair. Any part most likely holds something that
    /// we lack, so we need not wait for a holder, and can ask the nearest.
    fn parts(&self, now: Instant, context: &RepairContext<impl Rng>) -> ParentSet {
        if context.verify_first
            || self.request_failed
            || self.partial_repair.is_some()
            || !self.is_nearly_whole()
        {
            return ParentSet::EMPTY;
        }
        let has_verified_data =
            context.parents.select(|it| it.is_live(now) && it.has_verified_data());
        (self.pushes.senders() & has_verified_data) - self.tried
    }

    /// Asks parents that are not holders for what has stopped coming any other way.
    fn repair_from_partial(&mut self, now: Instant, context: &mut RepairContext<impl Rng>) {
        let Some(decoder) =
            self.decoder.as_ref().filter(|it| !it.has_failed() && !context.verify_first)
        else {
            return;
        };
        let missing = decoder.missing();
        let nearly = 2 * missing <= decoder.layout().shape.blocks() && self.holders.is_empty();
        let stalled =
            self.grew + context.parents.timers.stall * if nearly { 1 } else { EMPTY_STALLS.into() };
        if self.partial_repair.is_none() && now < stalled {
            return self.wake_by(stalled);
        }
        if !(nearly || context.next_up.contains(&self.seq))
            || (missing > REPAIR.into() && context.counters.level() <= 0.0)
        {
            return self.wake_by(now + RETRY * 3);
        }
        let mut wanted = missing.saturating_sub(self.pulls_coming(now, context.parents)) as u8;
        let asked = self.pulls.iter().fold(self.holders, |mask, it| mask | it.slot.into());
        let partial_repair = self.partial_repair.get_or_insert_with(|| PartialRepair::new(now));
        let mut others = (partial_repair.promising(now) - asked)
            & context.parents.select(|it| it.is_live(now) && it.has_sent_data());
        self.next_review = self.next_review.min(partial_repair.retry_at);
        while wanted > 0
            && let Some(slot) = context.best(1, others, self.tried)
            && let Some(request) = context.place(slot, self.seq, wanted.min(REPAIR))
        {
            others.remove(slot);
            wanted -= request.coming;
            self.wake_by(request.due);
            self.pulls.push(request);
        }
    }

    fn wake_by(&mut self, time: Instant) {
        self.next_review = self.next_review.min(time);
    }

    fn pulls_coming(&mut self, now: Instant, parents: &mut Parents) -> usize {
        for pull in self.pulls.extract_if(.., |pull| pull.coming == 0 || pull.due <= now) {
            self.request_failed |= pull.coming > 0;
            if let Some(parent) = parents.get_mut(pull.slot).filter(|_| !pull.answered) {
                parent.on_timeout();
                self.tried.insert(pull.slot);
            }
        }
        self.next_review =
            self.pulls.iter().map(|pull| pull.due).fold(self.next_review, Instant::min);
        self.pulls.iter().map(|pull| usize::from(pull.coming)).sum()
    }

    /// A holder has pushed all that it will. The others are waited for while packets keep coming.
    fn pushes_coming(&mut self, now: Instant, holders: ParentSet, parents: &mut Parents) -> usize {
        if self.push_timed_out {
            return 0;
        }
        let (mut coming, mut owing) = (0, ParentSet::EMPTY);
        for (slot, parent) in
            parents.iter().filter(|(slot, it)| !self.holders.contains(*slot) && it.is_live(now))
        {
            let left = self.pushes.coming(slot, parent);
            coming += usize::from(left);
            if left > 0 {
                owing.insert(slot);
            }
        }
        if coming == 0 || holders.is_empty() {
            return coming;
        }
        // A lone holder is likely the origin, or a liar: either way the rest have yet to get going.
        let patience = if holders.len() > 1 { PUSH_PATIENCE } else { PUSH_PATIENCE * 2 };
        let believed =
            holders.iter().any(|slot| parents.get(slot).is_some_and(|it| it.has_verified_data()));
        let deadline = self.progress + if believed { patience } else { patience * 3 };
        if now >= deadline {
            self.push_timed_out = true;
            parents.report_to(owing);
            return 0;
        }
        self.wake_by(deadline);
        coming
    }

    fn pull(
        &mut self,
        now: Instant,
        deficit: u8,
        mut holders: ParentSet,
        context: &mut RepairContext<impl Rng>,
    ) {
        let mut count = context.size(self.seq, deficit);
        let our_turn = self.progress + context.deferral(holders);
        let is_spent = context.counters.level() <= 0.0;
        if (count > REPAIR && (now < our_turn || is_spent))
            || (is_spent && context.parents.has_budget())
        {
            self.is_wanting = true;
            return self.wake_by(our_turn.max(now + RETRY));
        }
        while count > 0 {
            let slot = context.best(count, holders, self.tried);
            let Some(request) = slot.and_then(|slot| context.place(slot, self.seq, count)) else {
                self.is_wanting = true;
                return self.wake_by(now + RETRY);
            };
            holders.remove(request.slot);
            count -= request.coming;
            self.wake_by(request.due);
            self.pulls.push(request);
        }
        if self.request_failed && deficit <= HEDGE {
            self.pulls.extend(context.hedge(self.seq, deficit, holders, self.tried));
        }
    }

    fn request_manifest(
        &mut self,
        now: Instant,
        holders: ParentSet,
        context: &mut RepairContext<impl Rng>,
    ) {
        if now >= self.next_manifest_request
            && let Some(slot) = context.best(0, holders, self.tried)
            && let Some(parent) = context.parents.get(slot)
        {
            self.next_manifest_request = now + parent.rtt() + SERVICE;
            // Toggled, so that holders take turns however often it must be asked for.
            self.tried = (self.tried | slot.into()) - (self.tried & slot.into());
            context.parents.pull_manifest(slot, self.seq);
        }
        self.wake_by(self.next_manifest_request.max(now + RETRY));
    }
}
