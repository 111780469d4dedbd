//! Which supplier carries each of a viewer's lanes, and which suppliers are worth keeping.

use super::supplier::Supplier;
use super::suppliers::{MAX_SUPPLIERS, Suppliers};
use super::thrift;
use crate::tuning::POOR_DELIVERY;
use crate::{Instant, Lanes, Span};

/// A lane moves only for a gain of more than this, in the units of [`cost`].
const HYSTERESIS: f32 = 0.9;
/// A new supplier has this long to give something.
const TRIAL: Span = Span::millis(1_200);
/// A data channel is slow to open and dear to replace, so its supplier has this long.
const CHANNEL_TRIAL: Span = Span::secs(3);
/// A supplier that ignores this many pulls in a row is replaced.
const MAX_STRIKES: u8 = 4;
/// One stall of a browser's window makes several late at once.
const MAX_CHANNEL_STRIKES: u8 = 12;
/// A data channel has usually opened by now, if it is going to.
const CHANNEL_HOPE: Span = Span::millis(2_200);
/// A tab keeps links that could carry this many times its lanes, since new ones take seconds...
const TAB_RESERVE: f32 = 1.35;
/// ...but no more links than this.
const MOST_TAB_SUPPLIERS: usize = 20;

fn trial(supplier: &Supplier) -> Span {
    if supplier.by_channel { CHANNEL_TRIAL } else { TRIAL }
}

/// Whether a supplier has yet to speak, but probably will.
pub(super) fn is_hopeful(supplier: &Supplier, now: Instant) -> bool {
    let wait = if supplier.by_channel && !supplier.linked { CHANNEL_HOPE } else { TRIAL / 2 };
    supplier.status.is_none() && now - supplier.since < wait
}

/// The lanes that a tab could count on from a supplier.
fn breadth(supplier: &Supplier, now: Instant, thin: u8) -> f32 {
    match is_hopeful(supplier, now) {
        true => opening_bid(thin).into(),
        false if supplier.is_origin => limit(supplier, now, false, thin).into(),
        false => limit(supplier, now, false, thin).min(2 * thin).into(),
    }
}

/// The lanes that a tab's links could carry beyond its reserve, or fall short of that by.
fn surplus(suppliers: &Suppliers, now: Instant) -> f32 {
    let all: f32 = suppliers.iter().map(|(_, it)| breadth(it, now, suppliers.cadence.thin)).sum();
    all - TAB_RESERVE * f32::from(suppliers.demand().count())
}

/// Asked of a supplier before it has said what it can give.
fn opening_bid(thin: u8) -> u8 {
    thin * 3 / 4
}

/// How bad it is for a supplier's `nth` lane to be with it. One unit is one more lane there.
fn cost(supplier: &Supplier, nth: u8, thin: u8) -> f32 {
    let Some(status) = supplier.status else { return f32::from(nth) + 2.0 };
    if supplier.is_origin {
        return -1.0;
    }
    if supplier.is_relay {
        // It can give thick leases, and is to be about as busy as viewers are. See journal 61.
        return f32::from(nth) / 8.0
            + 0.05 * f32::from(status.load)
            + 6.0 * (1.0 - supplier.delivery);
    }
    let thick = if nth > thin { 2.0 } else { 0.0 };
    f32::from(nth) + thick + 0.03 * f32::from(status.load) + 6.0 * (1.0 - supplier.delivery)
}

fn limit(supplier: &Supplier, now: Instant, dialling: bool, thin: u8) -> u8 {
    let offered = match supplier.status {
        None if supplier.linked && now - supplier.since < TRIAL / 2 => opening_bid(thin),
        Some(status)
            if supplier.is_live(now) && (dialling || !supplier.proven) && !supplier.is_origin =>
        {
            status.limit.min(thin.max(supplier.lanes.count()))
        }
        Some(status) if supplier.is_live(now) => status.limit,
        _ => 0,
    };
    supplier.narrows.as_ref().map_or(offered, |narrows| offered.min(narrows.lanes))
}

/// Gives back what suppliers will not grant, finds homes for free lanes, and moves a few to better ones.
pub(super) fn assign(suppliers: &mut Suppliers, now: Instant) {
    let dialling = suppliers.iter().any(|(_, it)| !it.linked && now - it.since < TRIAL / 3);
    let (demand, thin) = (suppliers.demand(), suppliers.cadence.thin);
    let mut limits = [0; MAX_SUPPLIERS];
    let (mut free, mut changed) = (demand, 0);
    for (slot, supplier) in suppliers.iter_mut() {
        limits[slot] = limit(supplier, now, dialling, thin);
        let kept = (supplier.lanes & demand).lowest(limits[slot]);
        if kept != supplier.lanes {
            supplier.lanes = kept;
            changed |= 1 << slot;
        }
        free = free - supplier.lanes;
    }

    // What the origin offers is taken all at once: the whole swarm may be waiting for it.
    let of_origin = suppliers.iter().filter(|(_, it)| it.is_origin);
    let seeds = of_origin.map(|(slot, it)| limits[slot] - it.lanes.count()).max();
    for _ in 0..free.count() + thin.max(seeds.unwrap_or(0)) {
        let open = suppliers.iter().filter(|(slot, it)| it.lanes.count() < limits[*slot]);
        let offers = open.map(|(slot, it)| (slot, cost(it, it.lanes.count() + 1, thin)));
        let Some((best, best_cost)) = offers.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        if free == Lanes::NONE {
            let held = suppliers.iter_mut().filter(|(_, it)| it.lanes != Lanes::NONE);
            let costs = held.map(|(slot, it)| (slot, cost(it, it.lanes.count(), thin), it));
            let worst = costs.max_by(|a, b| a.1.total_cmp(&b.1));
            let Some((slot, _, worst)) = worst.filter(|it| it.1 > best_cost + HYSTERESIS) else {
                break;
            };
            free = worst.lanes - worst.lanes.lowest(worst.lanes.count() - 1);
            worst.lanes = worst.lanes - free;
            changed |= 1 << slot;
        }
        if let Some(supplier) = suppliers.get_mut(best) {
            if supplier.lanes == Lanes::NONE {
                supplier.push_from = None;
            }
            supplier.lanes = supplier.lanes | free.lowest(1);
            free = free - free.lowest(1);
            changed |= 1 << best;
        }
    }
    suppliers.due |= changed;
}

/// What a viewer lacks.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// How many more suppliers to look for.
    pub suppliers: usize,
    /// Some lanes have no supplier.
    pub urgent: bool,
}

/// How many suppliers to keep: fewer if the origin gives much.
fn target(suppliers: &Suppliers) -> usize {
    let direct: u8 =
        suppliers.iter().filter(|(_, it)| it.is_origin).map(|(_, it)| it.lanes.count()).sum();
    let demand = suppliers.demand().count();
    (suppliers.cadence.suppliers * usize::from(demand.saturating_sub(direct)))
        .div_ceil(demand.into())
        .max(3)
}

pub(super) fn need(suppliers: &Suppliers, now: Instant) -> Need {
    let (mut counted, mut leased, mut thinly) = (0, 0, 0);
    let (demand, thin) = (suppliers.demand().count(), suppliers.cadence.thin);
    for (_, supplier) in suppliers.iter() {
        let hopeful = is_hopeful(supplier, now);
        let lanes = if hopeful { opening_bid(thin) } else { supplier.lanes.count() };
        counted += usize::from(hopeful || supplier.is_live(now));
        leased += lanes;
        thinly += if supplier.is_origin || supplier.is_relay { lanes } else { lanes.min(thin) };
    }
    let short = usize::from(demand.saturating_sub(thinly)).div_ceil(opening_bid(thin).into());
    let wanted = target(suppliers).saturating_sub(counted).max(short);
    let wanted = if suppliers.in_tab {
        let narrow = (-surplus(suppliers, now) / f32::from(opening_bid(thin))).round() as usize;
        let most = if suppliers.is_thrifty { thrift::MOST_SUPPLIERS } else { MOST_TAB_SUPPLIERS };
        wanted.max(narrow).min(most.saturating_sub(counted))
    } else {
        wanted
    };
    Need {
        suppliers: wanted.min(MAX_SUPPLIERS - suppliers.iter().count()),
        urgent: leased < demand,
    }
}

/// A supplier that is better let go: one that cheats or lags far behind the rest, or is idle and
/// either has nothing to give or is not needed.
pub(super) fn dispensable(suppliers: &Suppliers, now: Instant) -> Option<usize> {
    let tried =
        suppliers.iter().filter(|(_, it)| it.linked && !it.is_origin && now - it.since > trial(it));
    let count = suppliers.iter().count();
    let mean = suppliers.iter().map(|(_, it)| it.delivery).sum::<f32>() / count as f32;
    let is_spare = |it: &Supplier| {
        !suppliers.in_tab || surplus(suppliers, now) > breadth(it, now, suppliers.cadence.thin)
    };
    let most_strikes =
        |it: &Supplier| if it.narrows.is_some() { MAX_CHANNEL_STRIKES } else { MAX_STRIKES };
    let bad = |it: &Supplier| {
        it.strikes >= most_strikes(it) || it.delivery < POOR_DELIVERY.min(mean - 0.2)
    };
    let idle = |it: &Supplier| {
        it.lanes == Lanes::NONE
            && ((count > target(suppliers) && is_spare(it))
                || it.status.is_some_and(|status| status.limit == 0))
    };
    let worst = tried
        .filter(|(_, it)| bad(it) || idle(it))
        .min_by(|a, b| a.1.delivery.total_cmp(&b.1.delivery));
    worst.map(|(slot, _)| slot)
}
