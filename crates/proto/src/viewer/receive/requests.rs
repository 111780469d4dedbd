//! Placing pulls: how much to ask for, whom to ask, and how long to wait for it.

use rand::Rng;

use crate::token_bucket::TokenBucket;
use crate::tuning::{HEDGE_LOAD, PULL_LIFE, REPAIR, REQUEST_DEFERRAL, UPLOAD_STEPS};
use crate::viewer::parents::parent::Parent;
use crate::viewer::parents::{ParentId, ParentSet, Parents};

use crate::wire::Pull;
use crate::{Instant, TimeDelta};

/// Beyond the round trip, how long a repair, a manifest or a digest may take.
pub(crate) const SERVICE: TimeDelta = TimeDelta::millis(60);

/// A pull that has been placed.
pub(crate) struct InFlightRequest {
    pub slot: ParentId,
    pub request_id: u8,
    /// Packets that may still come.
    pub coming: u8,
    pub answered: bool,
    pub sent: Instant,
    pub due: Instant,
}

/// What a review may spend, and how pressed it is.
pub(crate) struct RepairContext<'a, R> {
    pub now: Instant,
    pub parents: &'a mut Parents,
    /// Packets of large pulls that our downlink can take now.
    pub counters: &'a mut TokenBucket,
    /// We take no pushes.
    pub verify_first: bool,
    /// The first few of the generations that are missing and to be played.
    pub next_up: std::ops::Range<u32>,
    pub position: PlayoutPosition,
    pub rng: &'a mut R,
}

/// What the rest of the viewer knows that bears on pulling.
#[derive(Clone, Copy)]
pub(crate) struct PlayoutPosition {
    /// The next generation to play, once a start has been chosen.
    pub head: Option<u32>,
    /// Generations before this one are about to be played.
    pub urgent_before: u32,
    /// Generations before this one are from before we tuned in.
    pub live_from: u32,
    /// Our connections are narrow, so the oldest generation must have all that it lacks before the next.
    pub in_order: bool,
    /// Our uplink, in lanes.
    pub upload_lanes: u16,
}

impl<R: Rng> RepairContext<'_, R> {
    /// How many packets to ask for. A loss costs a round trip, which is worth a spare packet only
    /// in bulk or near the deadline.
    pub fn size(&self, seq: u32, deficit: u8) -> u8 {
        let likely_lost = (f32::from(deficit) * self.parents.loss() + 0.3) as u8;
        deficit + likely_lost + u8::from(seq < self.position.urgent_before && deficit != REPAIR)
    }

    /// How long to leave a generation that only these `holders` have to stronger viewers. The
    /// first copies should go to those who can pass them on fastest.
    pub fn deferral(&self, holders: ParentSet) -> TimeDelta {
        let steps = UPLOAD_STEPS.iter().filter(|&&step| self.position.upload_lanes < step).count();
        if self.verify_first && holders.len() <= steps {
            REQUEST_DEFERRAL * steps as i64
        } else {
            TimeDelta::ZERO
        }
    }

    /// The holder that is likely to send `count` packets soonest. Those `tried` come last.
    pub fn best(&mut self, count: u8, holders: ParentSet, tried: ParentSet) -> Option<ParentId> {
        let mut expected_ms = |slot: ParentId, parent: &Parent| {
            let has_room = parent.has_room();
            let spare = parent.spare(self.now);
            let status = parent.status().filter(|_| count == 0 || (spare > 0 && has_room))?;
            let shortfall = f32::from(count.saturating_sub(spare)) / f32::from(count.max(1));
            Some(
                parent.rtt().as_millis() as f32
                    + 300.0 * (1.0 - parent.delivery())
                    + f32::from(parent.consecutive_timeouts())
                        * if parent.has_sent_data() { 100.0 } else { 1_000.0 }
                    + 150.0 * (shortfall + f32::from(tried.contains(slot)))
                    + 0.6 * f32::from(status.load)
                    + 30.0 * self.rng.random::<f32>(),
            )
        };
        let scored = holders
            .iter()
            .filter_map(|slot| Some((slot, expected_ms(slot, self.parents.get(slot)?)?)));
        scored.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(slot, _)| slot)
    }

    /// Asks for a repair a second time, of one of these `holders` that has upload to spare.
    /// The slowest generation in some fifty sets the delay, and that is one whose repair failed twice.
    pub fn hedge(
        &mut self,
        seq: u32,
        count: u8,
        holders: ParentSet,
        tried: ParentSet,
    ) -> Option<InFlightRequest> {
        if self.verify_first || self.position.in_order || seq < self.position.live_from {
            return None;
        }
        let idle = self.parents.select(|it| it.status().is_some_and(|it| it.load < HEDGE_LOAD));
        let slot = self.best(count, holders & idle, tried)?;
        self.place(slot, seq, count)
    }

    /// Asks a parent for as many of `count` packets as it can spare.
    pub fn place(&mut self, slot: ParentId, seq: u32, count: u8) -> Option<InFlightRequest> {
        let grace = self.parents.jitter.grace();
        let backlog = seq < self.position.live_from;
        let Pull { count, request_id, .. } =
            self.parents.pull(self.now, slot, seq, count, backlog)?;
        let parent = self.parents.get_mut(slot)?;
        let service = if count <= REPAIR { SERVICE + parent.rtt() / 4 } else { PULL_LIFE };
        let due = self.now + parent.rtt() + grace + service;
        if !parent.has_sent_data() {
            parent.back_off_until(due);
        }

        self.counters.take(count.into());
        Some(InFlightRequest {
            slot,
            request_id,
            coming: count,
            answered: false,
            sent: self.now,
            due,
        })
    }
}
