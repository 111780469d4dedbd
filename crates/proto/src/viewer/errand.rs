//! Placing pulls: how much to ask for, whom to ask, and how long to wait for it.

use rand::Rng;

use super::supplier::Supplier;
use super::suppliers::{Mask, Suppliers, slots};
use crate::bucket::Bucket;
use crate::tuning::{COURTESY, HEDGE_LOAD, PULL_LIFE, REPAIR, STRENGTH_STEPS};
use crate::wire::{Pull, ShortSeq};
use crate::{Instant, Span};

/// Beyond the round trip, how long a repair, a manifest or a digest may take.
pub(super) const SERVICE: Span = Span::millis(60);

/// A pull that has been placed.
pub(super) struct Errand {
    pub slot: u8,
    pub ticket: u8,
    /// Packets that may still come.
    pub coming: u8,
    pub answered: bool,
    pub sent: Instant,
    pub due: Instant,
}

/// What a review may spend, and how pressed it is.
pub(super) struct Means<'a, R> {
    pub now: Instant,
    pub suppliers: &'a mut Suppliers,
    /// Packets of large pulls that our downlink can take now.
    pub intake: &'a mut Bucket,
    /// We take no pushes.
    pub wary: bool,
    /// The first few of the generations that are missing and to be played.
    pub next_up: std::ops::Range<u32>,
    pub outlook: Outlook,
    pub rng: &'a mut R,
}

/// What the rest of the viewer knows that bears on pulling.
#[derive(Clone, Copy)]
pub(super) struct Outlook {
    /// The next generation to play, once a start has been chosen.
    pub head: Option<u32>,
    /// Generations before this one are about to be played.
    pub urgent_before: u32,
    /// Generations before this one are from before we tuned in.
    pub live_from: u32,
    /// Our links are narrow, so the oldest generation must have all that it lacks before the next.
    pub in_order: bool,
    /// Our uplink, in lanes.
    pub strength: u16,
}

impl<R: Rng> Means<'_, R> {
    /// How many packets to ask for. A loss costs a round trip, which is worth a spare packet only
    /// in bulk or near the deadline.
    pub fn size(&self, seq: u32, deficit: u8) -> u8 {
        let likely_lost = (f32::from(deficit) * self.suppliers.loss() + 0.3) as u8;
        deficit + likely_lost + u8::from(seq < self.outlook.urgent_before && deficit != REPAIR)
    }

    /// How long to leave a generation that only these `holders` have to stronger viewers. The
    /// first copies should go to those who can pass them on fastest.
    pub fn courtesy(&self, holders: Mask) -> Span {
        let steps =
            STRENGTH_STEPS.iter().filter(|&&step| self.outlook.strength < step).count() as u32;
        if self.wary && holders.count_ones() <= steps {
            COURTESY * i64::from(steps)
        } else {
            Span::ZERO
        }
    }

    /// The holder that is likely to send `count` packets soonest. Those `tried` come last.
    pub fn best(&mut self, count: u8, holders: Mask, tried: Mask) -> Option<usize> {
        let mut expected_ms = |slot: usize, supplier: &Supplier| {
            let has_room = supplier.narrows.as_ref().is_none_or(|narrows| narrows.has_room());
            let spare = supplier.spare(self.now);
            let status = supplier.status.filter(|_| count == 0 || (spare > 0 && has_room))?;
            let shortfall = f32::from(count.saturating_sub(spare)) / f32::from(count.max(1));
            Some(
                supplier.round_trip.as_millis() as f32
                    + 300.0 * (1.0 - supplier.delivery)
                    + f32::from(supplier.strikes) * if supplier.proven { 100.0 } else { 1_000.0 }
                    + 150.0 * (shortfall + (tried >> slot & 1) as f32)
                    + 0.6 * f32::from(status.load)
                    + 30.0 * self.rng.random::<f32>(),
            )
        };
        let scored = slots(holders)
            .filter_map(|slot| Some((slot, expected_ms(slot, self.suppliers.get(slot)?)?)));
        scored.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(slot, _)| slot)
    }

    /// Asks for a repair a second time, of one of these `holders` that has upload to spare.
    /// The slowest generation in some fifty sets the delay, and that is one whose repair failed twice.
    pub fn hedge(&mut self, seq: u32, count: u8, holders: Mask, tried: Mask) -> Option<Errand> {
        if self.wary || self.outlook.in_order || seq < self.outlook.live_from {
            return None;
        }
        let idle = self.suppliers.select(|it| it.status.is_some_and(|it| it.load < HEDGE_LOAD));
        let slot = self.best(count, holders & idle, tried)?;
        self.place(slot, seq, count)
    }

    /// Asks a supplier for as many of `count` packets as it can spare.
    pub fn place(&mut self, slot: usize, seq: u32, count: u8) -> Option<Errand> {
        let grace = self.suppliers.jitter.grace();
        let supplier = self.suppliers.get_mut(slot)?;
        let count = count.min(supplier.spare(self.now));
        let count = supplier.narrows.as_mut().map_or(count, |narrows| narrows.allow(count));
        supplier.debit(self.now, count);
        supplier.ticket = supplier.ticket % u8::MAX + 1;
        let (ticket, backlog) = (supplier.ticket, seq < self.outlook.live_from);
        supplier.pulls.push(Pull {
            seq: ShortSeq::of(seq),
            count,
            manifest: false,
            backlog,
            ticket,
        });
        let service = if count <= REPAIR { SERVICE + supplier.round_trip / 4 } else { PULL_LIFE };
        let due = self.now + supplier.round_trip + grace + service;
        if !supplier.proven {
            supplier.busy_until = due;
        }
        self.suppliers.due |= 1 << slot;
        self.intake.take(count.into());
        Some(Errand {
            slot: slot as u8,
            ticket,
            coming: count,
            answered: false,
            sent: self.now,
            due,
        })
    }
}
