//! Which parent carries each of a viewer's lanes: each goes where it costs least, with hysteresis.

use super::parent::{Parent, Place};
use super::selection::is_expected;
use super::{ParentSet, Parents, PerParent};
use crate::params::ParentParams;
use crate::{Instant, Lanes};

/// How bad it is for a parent's `nth` lane to be with it. One unit is one more lane there.
fn cost(params: &ParentParams, parent: &Parent, nth: u8, thin: u8) -> f32 {
    let Some(status) = parent.status() else { return f32::from(nth) + params.thick_cost };
    let load = params.load_cost * f32::from(status.load) / 100.0;
    let loss = params.loss_cost * (1.0 - parent.delivery());
    if parent.is_origin() {
        -1.0 - 2.0 * params.lan_cost
    } else if parent.is_relay() {
        // Its bytes are paid for, so it comes after any thin booking from a viewer. See journal 1193.
        f32::from(nth) / 8.0
            + f32::from(thin)
            + params.load_cost
            + params.hysteresis
            + load / 3.0
            + loss
    } else if parent.place == Place::Senior {
        // A LAN's hop is so short that a thick booking holds nothing up.
        f32::from(nth) / 2.0 + load + 2.0 * loss - params.lan_cost
    } else {
        let place = if parent.place == Place::Junior { params.lan_cost } else { 0.0 };
        f32::from(nth) + if nth > thin { params.thick_cost } else { 0.0 } + load + loss + place
    }
}

/// The most lanes to ask of a parent. Its booking is kept thin until it has delivered, and while
/// others are `connecting`.
fn limit(parents: &Parents, parent: &Parent, now: Instant, connecting: bool) -> u8 {
    let offered = if parent.is_connected() && is_expected(parents, parent, now) {
        parents.opening_bid()
    } else if (connecting || !parent.has_sent_data()) && !parent.is_origin() {
        parent.offered(now).min(parents.timers.thin.max(parent.lanes().count()))
    } else {
        parent.offered(now)
    };
    offered.min(parent.max_lanes())
}

/// Gives back what parents will not grant, finds homes for free lanes, and moves a few to better ones.
pub(crate) fn assign(parents: &mut Parents, now: Instant) {
    let params = parents.params;
    let connecting =
        parents.iter().any(|(_, it)| !it.is_connected() && now - it.since() < params.trial / 3);
    let (demand, thin) = (parents.demand(), parents.timers.thin);
    let mut limits = PerParent::default();
    parents.iter().for_each(|(slot, it)| limits[slot] = limit(parents, it, now, connecting));
    let (mut free, mut changed) = (demand, ParentSet::EMPTY);
    for (slot, parent) in parents.iter_mut() {
        let kept = (parent.lanes() & demand).lowest(limits[slot]);
        if kept != parent.lanes() {
            parent.set_lanes(kept);
            changed.insert(slot);
        }
        free = free - parent.lanes();
    }

    // What the origin offers is taken all at once: the whole swarm may be waiting for it.
    let of_origin = parents.iter().filter(|(_, it)| it.is_origin());
    let seeds = of_origin.map(|(slot, it)| limits[slot] - it.lanes().count()).max();
    for _ in 0..free.count() + thin.max(seeds.unwrap_or(0)) {
        let open = parents.iter().filter(|(slot, it)| it.lanes().count() < limits[*slot]);
        let offers = open.map(|(slot, it)| (slot, cost(params, it, it.lanes().count() + 1, thin)));
        let Some((best, best_cost)) = offers.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        if free == Lanes::NONE {
            let held = parents.iter_mut().filter(|(_, it)| it.lanes() != Lanes::NONE);
            let costs =
                held.map(|(slot, it)| (slot, cost(params, it, it.lanes().count(), thin), it));
            let worst = costs.max_by(|a, b| a.1.total_cmp(&b.1));
            let Some((slot, _, worst)) = worst.filter(|it| it.1 > best_cost + params.hysteresis)
            else {
                break;
            };
            free = worst.lanes() - worst.lanes().lowest(worst.lanes().count() - 1);
            worst.set_lanes(worst.lanes() - free);
            changed.insert(slot);
        }
        if let Some(parent) = parents.get_mut(best) {
            parent.set_lanes(parent.lanes() | free.lowest(1));
            free = free - free.lowest(1);
            changed.insert(best);
        }
    }
    parents.due |= changed;
}
