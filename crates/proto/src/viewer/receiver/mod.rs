//! The receiving half of a viewer: packets in, verified generations out.

mod verification;

use rand::Rng;

use super::assembly::Assembly;
use super::chases::{Chases, MAX_CHASES};
use super::errand::{Means, Outlook};
use super::event::{Event, Intake};
use super::supplier::Supplier;
use super::suppliers::{Mask, Suppliers};
use super::wariness::Wariness;
use crate::bucket::Bucket;
use crate::generation::{Layout, MAX_BLOCK_LEN};
use crate::supply::{Mix, Stock};
use crate::tuning::{CATCH_UP, EMPTY_STALLS, NEXT_UP};
use crate::window::Window;
use crate::wire::{Coded, Have, Report};
use crate::{Fidelity, Generation, GenerationId, Instant, Lanes, Net, Span};

/// The most packets pulled in one burst.
const INTAKE_BURST: f32 = 40.0;
/// How long a supplier that has declined a pull is left alone.
const BACK_OFF: Span = Span::millis(50);

/// What came of a packet, a manifest or a digest.
#[derive(Default)]
pub(super) struct Outcome {
    pub seq: u32,
    /// This was the generation's first packet, or the first of a second push, and it has this many blocks.
    pub began: Option<usize>,
    pub verified: Option<Generation>,
    /// Suppliers proved to be polluters.
    pub convicted: Mask,
}

pub(super) struct Receiver {
    pub window: Window,
    chases: Chases,
    /// The last finished assembly, whose memory the next one reuses.
    spare: Option<Assembly>,
    /// When a chase next needs a review, at the earliest.
    next_review: Instant,
    bulk_intake: Bucket,
    pub wariness: Wariness,
    pub intake: Intake,
    fidelity: Fidelity,
}

impl Stock for Receiver {
    fn window(&self) -> &Window {
        &self.window
    }

    #[inline]
    fn partial(&self, seq: u32) -> Option<Mix<'_>> {
        Some(self.chases.get(seq)?.assembly.as_ref()?.mix())
    }
}

impl Receiver {
    pub fn new(keep: Span, fidelity: Fidelity, now: Instant) -> Self {
        Self {
            window: Window::new(keep),
            chases: Chases::default(),
            spare: None,
            next_review: Instant::NEVER,
            bulk_intake: Bucket::new(INTAKE_BURST, now),
            wariness: Wariness::new(now),
            intake: Intake::default(),
            fidelity,
        }
    }

    pub fn is_tuned(&self) -> bool {
        self.chases.opened.is_some()
    }

    pub fn next_review(&self) -> Instant {
        self.next_review
    }

    /// Whether a generation has failed its hash and not been mended.
    pub fn is_corrupt(&self, seq: u32) -> bool {
        self.chases
            .get(seq)
            .and_then(|chase| chase.assembly.as_ref())
            .is_some_and(Assembly::has_failed)
    }

    /// Fills in what a report to `supplier` says about the stream.
    pub fn complete(&self, now: Instant, supplier: &mut Supplier, report: Report) -> Report {
        let wary = self.wariness.is_wary(now);
        if !self.is_tuned() {
            // Claiming no epoch has the supplier send its newest manifest, and push nothing.
            return Report { wary, ..report };
        }
        // An origin that has just returned sends its first manifest well ahead of the packets.
        let next = self.window.seqs().end.saturating_sub(supplier.is_origin.into());
        let push_from = *supplier.push_from.get_or_insert(next);
        let announces = wary || supplier.status.is_some_and(|status| status.wary > 0);
        let wants = self.chases.wants(if announces { 0 } else { push_from });
        Report { epoch: self.window.epoch().tag(), wants, wary, ..report }
    }

    /// Starts to chase whichever of `seqs` are missing.
    fn open(&mut self, now: Instant, seqs: std::ops::Range<u32>, suppliers: &Suppliers) {
        for seq in seqs.start.max(seqs.end.saturating_sub(MAX_CHASES as u32))..seqs.end {
            let missing = self.window.generation(seq).is_none();
            let Some(index) = missing.then(|| self.chases.add(seq, now)).flatten() else {
                continue;
            };
            let chase = &mut self.chases[index];
            let epoch = self.window.epoch().tag();
            chase.holders = suppliers.select(|it| {
                it.status.is_some_and(|it| it.epoch == epoch && it.have.contains(seq))
            });
            chase.next_review = now
                + suppliers.cadence.stall
                    * if chase.holders == 0 { EMPTY_STALLS.into() } else { 0 };
            self.next_review = self.next_review.min(chase.next_review);
            if let Some(manifest) = self.window.manifest(seq) {
                self.set_layout(index, manifest.layout(self.fidelity));
            }
        }
    }

    /// Chases everything up to and including `seq`.
    #[inline]
    fn open_through(&mut self, now: Instant, seq: u32, suppliers: &Suppliers) {
        if let Some(opened) = self.chases.opened.filter(|&opened| opened <= seq) {
            self.chases.opened = Some(seq + 1);
            self.open(now, opened..seq + 1, suppliers);
        }
    }

    /// Chases everything from `seq` on, older or newer than what is chased now.
    pub fn tune_to(&mut self, now: Instant, seq: u32, suppliers: &Suppliers) {
        let opened = *self.chases.opened.get_or_insert(seq);
        self.open(now, seq..opened, suppliers);
        self.open_through(now, self.window.seqs().end.saturating_sub(1), suppliers);
        // If the end was signed before we tuned in, no packet will ever come to conclude it.
        let end = self.window.newest().filter(|newest| newest.last);
        if let Some(end) = end.and_then(|end| Generation::check(end, Vec::new(), self.fidelity)) {
            self.chases.find(end.id().seq).map(|index| self.chases.remove(index));
            self.window.add_generation(end);
        }
    }

    /// Gives up the generations before `seq`.
    pub fn abandon_before(&mut self, seq: u32, events: &mut impl Extend<Event>) {
        for chase in self.chases.drain_before(seq) {
            let held = chase.assembly.map_or(0, |assembly| assembly.held()) as u32;
            let id = GenerationId { epoch: self.window.epoch(), seq: chase.seq };
            events.extend((held > 0).then_some(Event::Abandoned { id, held }));
        }
    }

    /// Gives up everything, until [`Self::tune_to`].
    pub fn tune_out(&mut self, events: &mut impl Extend<Event>) {
        self.abandon_before(u32::MAX, events);
        self.chases.opened = None;
    }

    pub fn forget(&mut self, now: Instant, slot: usize) {
        for chase in self.chases.iter_mut() {
            chase.forget(now, slot);
            self.next_review = self.next_review.min(chase.next_review);
        }
    }

    /// Fixes a generation's layout. Packets that gave another were lies.
    fn set_layout(&mut self, index: usize, layout: Option<Layout>) {
        let chase = &mut self.chases[index];
        if chase.assembly.as_ref().is_none_or(|assembly| Some(assembly.layout()) != layout) {
            self.intake.polluted += chase.assembly.as_ref().map_or(0, Assembly::held);
            chase.pushes.carrying =
                Lanes::carrying(chase.seq, layout.map_or(0, |layout| layout.shape.blocks()));
            chase.assembly = layout.map(|layout| Assembly::new(layout, self.spare.take()));
        }
    }

    /// A supplier has verified more.
    pub fn on_have(&mut self, now: Instant, slot: usize, have: &Have, suppliers: &Suppliers) {
        if let Some(newest) = self.window.widen(have.newest).filter(|_| have.recent != 0) {
            self.open_through(now, newest, suppliers);
        }
        let Some(supplier) = suppliers.get(slot) else { return };
        // Its last pushes may have been overtaken by this news.
        let review = if self.wariness.is_wary(now) { now } else { now + suppliers.jitter.grace() };
        for chase in self.chases.among(|seq| have.contains(seq)) {
            if chase.holders >> slot & 1 == 0 {
                if supplier.trusted && chase.holders == 0 {
                    chase.progress = now;
                }
                chase.holders |= 1 << slot;
                chase.next_review = chase.next_review.min(review);
                self.next_review = self.next_review.min(review);
            }
        }
    }

    /// The window has a new manifest for `seq`.
    pub fn on_manifest(
        &mut self,
        now: Instant,
        seq: u32,
        suppliers: &mut Suppliers,
        rng: &mut impl Rng,
    ) -> Option<Outcome> {
        self.open_through(now, seq, suppliers);
        let index = self.chases.find(seq)?;
        self.set_layout(index, self.window.manifest(seq)?.layout(self.fidelity));
        if self.chases[index].holders != 0 {
            (self.chases[index].next_review, self.next_review) = (now, now);
        }
        Some(self.conclude(now, index, suppliers, rng))
    }

    /// A supplier's pushes have gone past `seqs`, so what it owes of them can be pulled at `review`.
    #[inline]
    fn on_moved_on(&mut self, review: Instant, seqs: std::ops::Range<u32>) {
        if seqs.is_empty() {
            return;
        }
        let passed = self.chases.among(|seq| seqs.contains(&seq));
        for chase in passed.filter(|chase| chase.holders != 0 || chase.is_nearly_whole()) {
            chase.next_review = chase.next_review.min(review);
            self.next_review = self.next_review.min(review);
        }
    }

    /// Takes in a packet. `None` if it was of no use.
    #[inline]
    pub fn on_coded(
        &mut self,
        now: Instant,
        slot: usize,
        coded: &Coded,
        same_epoch: bool,
        suppliers: &mut Suppliers,
        rng: &mut impl Rng,
    ) -> Option<Outcome> {
        let layout = Layout::of(coded.label.len, coded.label.narrow, self.fidelity)
            .filter(|it| it.shape.block_len() == coded.payload.len())?;
        let size = layout.block_len() as u64;
        self.intake.received += size;
        suppliers.get_mut(slot)?.on_data(now);
        let seq = self.window.widen(coded.label.seq).filter(|_| same_epoch);
        if let Some(seq) = seq {
            self.open_through(now, seq, suppliers);
            if coded.label.ticket == 0 {
                let before = std::mem::replace(&mut suppliers.get_mut(slot)?.pushing, seq);
                self.on_moved_on(now + suppliers.jitter.grace(), before..seq);
            }
        }
        let Some((seq, index)) = seq.and_then(|seq| Some((seq, self.chases.find(seq)?))) else {
            let complete = seq.is_some_and(|seq| self.window.generation(seq).is_some());
            *(if complete { &mut self.intake.overshoot } else { &mut self.intake.late }) += size;
            return None;
        };
        if self.chases[index].assembly.is_none() && self.window.manifest(seq).is_none() {
            self.set_layout(index, Some(layout));
        }

        let chase = &mut self.chases[index];
        let acceptable = |assembly: &&mut Assembly| {
            assembly.layout() == layout
                && (coded.label.verified || !(assembly.has_failed() || self.wariness.is_wary(now)))
        };
        let Some(assembly) = chase.assembly.as_mut().filter(acceptable) else {
            self.intake.polluted += size;
            return None;
        };
        let (first, full) =
            (assembly.held() == 0 && !assembly.has_failed(), assembly.missing() == 0);
        let useful = !full
            && assembly.absorb(
                coded,
                slot,
                !self.wariness.is_bitten() || suppliers.get(slot)?.trusted,
            );
        let revived = useful && chase.on_growth(now, &coded.label, suppliers.cadence.stall);
        chase.on_packet(now, slot, &coded.label, useful, suppliers);
        self.next_review = self.next_review.min(chase.next_review);
        if !useful {
            *(if full { &mut self.intake.overshoot } else { &mut self.intake.dependent }) += size;
            return None;
        }
        let outcome = self.conclude(now, index, suppliers, rng);
        Some(Outcome { began: (first || revived).then_some(layout.shape.blocks()), ..outcome })
    }

    pub fn on_declined(
        &mut self,
        now: Instant,
        slot: usize,
        ticket: u8,
        suppliers: &mut Suppliers,
    ) {
        suppliers
            .get_mut(slot)
            .into_iter()
            .for_each(|supplier| supplier.busy_until = now + BACK_OFF);
        self.chases.iter_mut().for_each(|chase| chase.on_declined(now, slot, ticket));
        self.next_review = now;
    }

    /// Pulls what the generations that are due for a review lack.
    pub fn review(
        &mut self,
        now: Instant,
        outlook: Outlook,
        suppliers: &mut Suppliers,
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        let packets_per_sec =
            self.window.bitrate().scaled(CATCH_UP).as_bytes_per_sec() as f32 / MAX_BLOCK_LEN as f32;
        self.bulk_intake.fill(now, packets_per_sec, INTAKE_BURST);
        let wary = self.wariness.is_wary(now);
        let Outlook { urgent_before, live_from, in_order, .. } = outlook;
        let head = outlook.head.unwrap_or(u32::MAX);
        let next_up =
            head..self.chases.seqs_from(head).take(NEXT_UP).last().map_or(0, |seq| seq + 1);
        let mut means =
            Means { now, next_up, suppliers, intake: &mut self.bulk_intake, wary, outlook, rng };
        self.next_review = Instant::NEVER;
        let (backlog, urgent) = if in_order { (0, u32::MAX) } else { (live_from, urgent_before) };
        for chase in self.chases.by_urgency(backlog, urgent) {
            // What little room there is would otherwise go to whichever's turn came first.
            if chase.next_review <= now || (in_order && chase.is_wanting) {
                chase.review(now, self.window.manifest(chase.seq).is_some(), &mut means, net);
            }
            self.next_review = self.next_review.min(chase.next_review);
        }
    }
}
