//! Getting the rest of one generation: what is still on its way, and whom to pull the remainder from.
//!
//! The receiver owns the budget. It asks for exactly what neither pushes nor earlier pulls will
//! bring, so that little is sent that it turns out not to need.

use rand::Rng;

use super::assembly::Assembly;
use super::audit::Audit;
use super::errand::{Errand, Means, SERVICE};
use super::gleaning::Gleaning;
use super::pushes::Pushes;
use super::suppliers::{Mask, Suppliers, slots};
use crate::tuning::{EMPTY_STALLS, HEDGE, NEARLY_WHOLE, PUSH_PATIENCE, REPAIR};
use crate::wire::{Label, Pull, ShortSeq};
use crate::{Instant, Net, Span};

/// How soon to try again when nobody could be asked.
const RETRY: Span = Span::millis(40);

/// A push that helps after this many stalls without progress is taken for a second one.
const REVIVAL_STALLS: i64 = 5;

pub(super) struct Chase {
    pub seq: u32,
    /// There is one as soon as the generation's length is known.
    pub assembly: Option<Assembly>,
    pub pushes: Pushes,
    /// Suppliers that say they have verified it.
    pub holders: Mask,
    /// Holders that have failed us over it, and those that seem to have polluted it.
    pub tried: Mask,
    pub accused: Mask,
    /// We no longer count on pushes, and have asked that they stop.
    pub written_off: bool,
    pub audit: Option<Audit>,
    /// When a push last came or, if later, when a trusted holder was first known.
    pub progress: Instant,
    /// When its rank last rose.
    grew: Instant,
    pub next_review: Instant,
    /// At its last review, there was no room for all that it had to pull.
    pub is_wanting: bool,
    next_manifest_request: Instant,
    gleaning: Option<Gleaning>,
    /// A pull of it has gone unanswered, or brought nothing new.
    was_let_down: bool,
    pulls: Vec<Errand>,
}

impl Chase {
    pub fn new(seq: u32, now: Instant) -> Self {
        Self {
            seq,
            assembly: None,
            pushes: Pushes::new(seq),
            holders: 0,
            tried: 0,
            accused: 0,
            written_off: false,
            audit: None,
            progress: now,
            grew: now,
            next_review: Instant::NEVER,
            is_wanting: false,
            next_manifest_request: now,
            gleaning: None,
            was_let_down: false,
            pulls: Vec::new(),
        }
    }

    /// Notes that a packet has raised the rank. Returns whether the generation had run dry and is
    /// being pushed again, in which case our children need that too.
    #[inline]
    pub fn on_growth(&mut self, now: Instant, label: &Label, stall: Span) -> bool {
        now - std::mem::replace(&mut self.grew, now) > stall * REVIVAL_STALLS
            && label.ticket == 0
            && self.assembly.as_ref().is_some_and(|it| it.missing() >= REPAIR.into())
    }

    /// Notes that a packet came, `useful` or not.
    #[inline]
    pub fn on_packet(
        &mut self,
        now: Instant,
        slot: usize,
        label: &Label,
        useful: bool,
        suppliers: &mut Suppliers,
    ) {
        let grace = suppliers.jitter.grace();
        if label.ticket == 0 && useful {
            self.gleaning = None;
        } else if let Some(gleaning) = &mut self.gleaning {
            gleaning.on_packet(slot, useful);
        }
        let awaits_pushes = self.holders == 0 && self.gleaning.is_none() && !self.is_nearly_whole();
        self.next_review = now + if awaits_pushes { suppliers.cadence.stall } else { grace };
        if label.ticket == 0 {
            self.progress = now;
            self.pushes.note(slot, label, useful);
        } else if let Some(pull) = self.pending(slot, label.ticket) {
            if !std::mem::replace(&mut pull.answered, true)
                && let Some(supplier) = suppliers.get_mut(slot)
            {
                let taken = now - pull.sent;
                supplier.round_trip += (taken - supplier.round_trip)
                    / if taken < supplier.round_trip { 2 } else { 16 };
                supplier.strikes = 0;
                supplier.judge(if useful { 1.0 } else { 0.0 });
            }
            pull.coming = pull.coming.min(label.left);
            if pull.coming <= REPAIR {
                pull.due = pull.due.min(now + grace + SERVICE);
            }
            self.was_let_down |= !useful;
        } else if let Some(supplier) = suppliers.get_mut(slot).filter(|it| it.by_channel) {
            supplier.on_late_answer();
        }
    }

    /// Whether so little is missing that a repair might finish it.
    #[inline]
    pub fn is_nearly_whole(&self) -> bool {
        self.assembly
            .as_ref()
            .filter(|it| !it.has_failed())
            .is_some_and(|it| it.missing() <= NEARLY_WHOLE.min(it.layout().shape.blocks() / 3))
    }

    fn pending(&mut self, slot: usize, ticket: u8) -> Option<&mut Errand> {
        self.pulls.iter_mut().find(|pull| (usize::from(pull.slot), pull.ticket) == (slot, ticket))
    }

    pub fn on_declined(&mut self, now: Instant, slot: usize, ticket: u8) {
        if let Some(pull) = self.pending(slot, ticket) {
            (pull.coming, pull.answered) = (0, true);
            self.gleaning.iter_mut().for_each(|it| it.on_declined(slot));
            self.tried |= 1 << slot;
            self.next_review = now;
        }
    }

    /// A supplier has gone, and another may take its slot.
    pub fn forget(&mut self, now: Instant, slot: usize) {
        for mask in [&mut self.holders, &mut self.tried, &mut self.accused] {
            *mask &= !(1 << slot);
        }
        self.pushes.forget(slot);
        self.pulls.retain(|pull| usize::from(pull.slot) != slot);
        self.assembly.iter_mut().for_each(|assembly| assembly.forget(slot));
        self.next_review = self.next_review.min(now + RETRY);
    }

    /// Begins to look for a digest.
    pub fn start_audit(&mut self, now: Instant, seed: [u8; 16]) {
        self.audit = Some(Audit::new(seed, now));
        self.next_review = now;
    }

    /// Asks for whatever is missing and not on its way, and sets the time of the next review.
    pub fn review(
        &mut self,
        now: Instant,
        has_manifest: bool,
        means: &mut Means<impl Rng>,
        net: &mut impl Net,
    ) {
        (self.next_review, self.is_wanting) = (Instant::NEVER, false);
        let holders = slots(self.holders)
            .filter(|&slot| means.suppliers.get(slot).is_some_and(|it| it.is_live(now)));
        let mut holders = holders.fold(0, |mask, slot| mask | 1 << slot);
        if holders & !self.accused != 0 {
            holders &= !self.accused;
        } else if holders == 0 && self.holders != 0 {
            self.next_review = now + PUSH_PATIENCE;
        }
        let parts = self.parts(now, means);
        if holders | parts == 0 {
            return self.glean(now, means);
        }
        if !has_manifest && holders != 0 {
            self.request_manifest(now, holders, means);
        }
        if let Some(audit) = &mut self.audit {
            let due = audit.pursue(self.seq, holders, self.tried, means, net);
            return self.wake_by(due.max(now + RETRY));
        }
        let Some(missing) = self.assembly.as_ref().map(Assembly::missing) else { return };
        let mut deficit = missing.saturating_sub(self.pulls_coming(now, means.suppliers));
        if deficit > 0 && !means.wary {
            deficit = deficit.saturating_sub(self.pushes_coming(now, holders, means.suppliers));
        }
        let sources =
            holders | if deficit < REPAIR.into() && !self.was_let_down { parts } else { 0 };
        if deficit > 0 && sources != 0 {
            self.pull(now, deficit as u8, sources, means);
        }
        if deficit > 0 || holders == 0 {
            self.glean(now, means);
        }
    }

    /// The suppliers whose part of it will do for a repair. Any part most likely holds something that
    /// we lack, so we need not wait for a holder, and can ask the nearest.
    fn parts(&self, now: Instant, means: &Means<impl Rng>) -> Mask {
        if means.wary || self.was_let_down || self.gleaning.is_some() || !self.is_nearly_whole() {
            return 0;
        }
        let trusted = means.suppliers.select(|it| it.is_live(now) && it.trusted);
        self.pushes.senders() & trusted & !self.tried
    }

    /// Asks suppliers that are not holders for what has stopped coming any other way.
    fn glean(&mut self, now: Instant, means: &mut Means<impl Rng>) {
        let Some(assembly) = self.assembly.as_ref().filter(|it| !it.has_failed() && !means.wary)
        else {
            return;
        };
        let missing = assembly.missing();
        let nearly = 2 * missing <= assembly.layout().shape.blocks() && self.holders == 0;
        let stalled = self.grew
            + means.suppliers.cadence.stall * if nearly { 1 } else { EMPTY_STALLS.into() };
        if self.gleaning.is_none() && now < stalled {
            return self.wake_by(stalled);
        }
        if !(nearly || means.next_up.contains(&self.seq))
            || (missing > REPAIR.into() && means.intake.level() <= 0.0)
        {
            return self.wake_by(now + RETRY * 3);
        }
        let mut wanted = missing.saturating_sub(self.pulls_coming(now, means.suppliers)) as u8;
        let asked = self.pulls.iter().fold(self.holders, |mask, it| mask | 1 << it.slot);
        let gleaning = self.gleaning.get_or_insert_with(|| Gleaning::new(now));
        let mut others = gleaning.promising(now)
            & !asked
            & means.suppliers.select(|it| it.is_live(now) && it.proven);
        self.next_review = self.next_review.min(gleaning.retry_at);
        while wanted > 0
            && let Some(slot) = means.best(1, others, self.tried)
            && let Some(errand) = means.place(slot, self.seq, wanted.min(REPAIR))
        {
            others &= !(1 << slot);
            wanted -= errand.coming;
            self.wake_by(errand.due);
            self.pulls.push(errand);
        }
    }

    fn wake_by(&mut self, time: Instant) {
        self.next_review = self.next_review.min(time);
    }

    fn pulls_coming(&mut self, now: Instant, suppliers: &mut Suppliers) -> usize {
        for pull in self.pulls.extract_if(.., |pull| pull.coming == 0 || pull.due <= now) {
            self.was_let_down |= pull.coming > 0;
            if let Some(supplier) = suppliers.get_mut(pull.slot.into()).filter(|_| !pull.answered) {
                supplier.strikes = supplier.strikes.saturating_add(1);
                supplier.judge(0.0);
                self.tried |= 1 << pull.slot;
            }
        }
        self.next_review =
            self.pulls.iter().map(|pull| pull.due).fold(self.next_review, Instant::min);
        self.pulls.iter().map(|pull| usize::from(pull.coming)).sum()
    }

    /// A holder has pushed all that it will. The others are waited for while packets keep coming.
    fn pushes_coming(&mut self, now: Instant, holders: Mask, suppliers: &mut Suppliers) -> usize {
        if self.written_off {
            return 0;
        }
        let (mut coming, mut owing) = (0, 0);
        for (slot, supplier) in
            suppliers.iter().filter(|(slot, it)| self.holders >> slot & 1 == 0 && it.is_live(now))
        {
            let left = self.pushes.coming(slot, supplier);
            coming += usize::from(left);
            owing |= Mask::from(left > 0) << slot;
        }
        if coming == 0 || holders == 0 {
            return coming;
        }
        // A lone holder is likely the origin, or a liar: either way the rest have yet to get going.
        let patience = if holders.count_ones() > 1 { PUSH_PATIENCE } else { PUSH_PATIENCE * 2 };
        let believed = slots(holders).any(|slot| suppliers.get(slot).is_some_and(|it| it.trusted));
        let deadline = self.progress + if believed { patience } else { patience * 3 };
        if now >= deadline {
            self.written_off = true;
            suppliers.due |= owing;
            return 0;
        }
        self.wake_by(deadline);
        coming
    }

    fn pull(&mut self, now: Instant, deficit: u8, mut holders: Mask, means: &mut Means<impl Rng>) {
        let mut count = means.size(self.seq, deficit);
        let our_turn = self.progress + means.courtesy(holders);
        if count > REPAIR && (now < our_turn || means.intake.level() <= 0.0) {
            self.is_wanting = true;
            return self.wake_by(our_turn.max(now + RETRY));
        }
        while count > 0 {
            let slot = means.best(count, holders, self.tried);
            let Some(errand) = slot.and_then(|slot| means.place(slot, self.seq, count)) else {
                self.is_wanting = true;
                return self.wake_by(now + RETRY);
            };
            holders &= !(1 << errand.slot);
            count -= errand.coming;
            self.wake_by(errand.due);
            self.pulls.push(errand);
        }
        if self.was_let_down && deficit <= HEDGE {
            self.pulls.extend(means.hedge(self.seq, deficit, holders, self.tried));
        }
    }

    fn request_manifest(&mut self, now: Instant, holders: Mask, means: &mut Means<impl Rng>) {
        if now >= self.next_manifest_request
            && let Some(slot) = means.best(0, holders, self.tried)
            && let Some(supplier) = means.suppliers.get_mut(slot)
        {
            supplier.pulls.push(Pull {
                seq: ShortSeq::of(self.seq),
                count: 0,
                manifest: true,
                backlog: false,
                ticket: 1,
            });
            self.next_manifest_request = now + supplier.round_trip + SERVICE;
            // Toggled, so that holders take turns however often it must be asked for.
            self.tried ^= 1 << slot;
            means.suppliers.due |= 1 << slot;
        }
        self.wake_by(self.next_manifest_request.max(now + RETRY));
    }
}
