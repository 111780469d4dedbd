//! Dividing what the origin offers to one rendition among the trackers' swarms. See journal 1131.

use crate::params::LedgerParams;
use crate::tracker::{OriginOffer, Reliance};
use crate::tuning::{LANES, MAX_LANES};

/// One tracker's swarm.
#[derive(Clone, Copy)]
pub(super) struct Swarm {
    pub reliance: Reliance,
    /// The share of newcomers that is sent to it.
    pub weight: f64,
}

/// The origin's lanes without which those who have been admitted would run short.
pub(super) fn need(reliance: &Reliance, params: &LedgerParams) -> f64 {
    let essential = reliance.viewers.min(params.essential_copies) * f64::from(LANES);
    reliance.counted.min(reliance.viewers * f64::from(MAX_LANES)).max(essential)
}

/// Each value as a share of their sum.
pub(super) fn fractions(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let values = Vec::from_iter(values);
    let sum = values.iter().sum::<f64>().max(f64::MIN_POSITIVE);
    values.into_iter().map(|it| it / sum).collect()
}

/// Each swarm keeps what its viewers need. The rest goes where newcomers do, except for the lanes
/// that are `kept` for the viewers of a tracker that has been lost.
pub(super) fn divide(
    offer: OriginOffer,
    swarms: &[Swarm],
    kept: f64,
    params: &LedgerParams,
) -> Vec<OriginOffer> {
    let total = |part: &dyn Fn(&Reliance) -> f64| swarms.iter().map(|it| part(&it.reliance)).sum();
    let (capacity, needed): (f64, f64) = (offer.capacity.into(), total(&|it| need(it, params)));
    let (met, spare) = ((capacity / needed.max(1.0)).min(1.0), (capacity - needed - kept).max(0.0));
    let prefixes = f64::max(total(&|it| it.prefixes), 1.0);
    // Anyone can queue, so a queue of any length counts as one.
    let claim =
        |it: &Swarm| it.weight + it.reliance.prefixes / prefixes + it.reliance.queued.min(1.0);
    let claims = fractions(swarms.iter().map(claim));

    let seeding =
        fractions(swarms.iter().zip(&claims).map(|(Swarm { reliance: it, .. }, claim)| {
            let copies = params.seed_copies + it.prefixes / params.viewers_per_copy;
            (copies * f64::from(LANES) + it.short).min((it.viewers + claim) * f64::from(MAX_LANES))
        }));
    // A relay announces itself to every tracker, and is taken to serve their viewers alike.
    let relayed =
        fractions(swarms.iter().zip(&claims).map(|(Swarm { reliance: it, .. }, claim)| {
            if it.relays > 0.0 { it.prefixes + claim } else { 0.0 }
        }));

    let part = |(index, swarm): (usize, &Swarm)| {
        let lanes = need(&swarm.reliance, params) * met + spare * claims[index];
        let share = |all: u32| (f64::from(all) * lanes / capacity.max(1.0)).round() as u32;
        let least_slots = usize::from(lanes >= 1.0).min(offer.slots);
        OriginOffer {
            capacity: lanes.round() as u32,
            withheld: share(offer.withheld),
            room: share(offer.room),
            for_top_ups: share(offer.for_top_ups),
            slots: ((offer.slots as f64 * seeding[index]).round() as usize).max(least_slots),
            copies_at_edge: offer.copies_at_edge * claims[index],
            others_relay_share: 1.0 - relayed[index],
            ..offer
        }
    };
    swarms.iter().enumerate().map(part).collect()
}
