//! A stolen tracker can lie about its own viewers, but no figure of its may break the origin's arithmetic.

use super::message::ToOrigin;
use crate::edge::{EdgeStats, LeaseUse};
use crate::wire::SignedTime;
use crate::{Rate, TimeDelta};

/// Far above any real count, rate or time, and far enough below `u64::MAX` for sums of many.
const MOST: f64 = 1e16;
/// More viewers than any tracker has. Lanes may be a hundred times as many.
const MOST_VIEWERS: f64 = 1e8;

fn are_within(most: f64, values: &[f64]) -> bool {
    values.iter().all(|it| (0.0..=most).contains(it))
}

fn are_rates(rates: &[Rate]) -> bool {
    rates.iter().all(|it| it.as_bytes_per_sec() <= MOST as u64)
}

fn is_time(time: TimeDelta) -> bool {
    (TimeDelta::ZERO..TimeDelta::secs(1 << 20)).contains(&time)
}

pub(super) fn is_plausible(message: &ToOrigin) -> bool {
    match message {
        ToOrigin::Report(report) => {
            let LeaseUse { taken, places, unplaced, new_place, on_own_port, fill, moves, .. } =
                report.leases;
            are_rates(&[report.edge_ceiling, taken, places, unplaced, new_place, on_own_port, fill])
                && are_rates(&[moves.present, moves.arrived, moves.left])
                && (TimeDelta::ZERO..TimeDelta::secs(600)).contains(&report.leases.longest)
        }
        ToOrigin::Swarm(_, swarm) => {
            let it = swarm.audience.reliance;
            let lanes = [it.owed, it.arriving, it.spare, it.short, it.claimed_short, it.counted];
            are_within(MOST_VIEWERS, &[it.viewers, it.prefixes, it.relays, it.queued])
                && are_within(MOST_VIEWERS * 100.0, &lanes.map(f64::abs))
                && swarm.audience.bearable_excess.is_none_or(|it| !it.is_nan())
        }
        ToOrigin::Stats(_, it) => {
            are_rates(&[it.supply, it.demand, it.demand_each, it.relay_supply, it.relay_load])
                && are_within(MOST_VIEWERS, &[it.watching as f64, it.queued])
                && are_within(MOST_VIEWERS, &[it.demand_each.as_bytes_per_sec() as f64])
                && are_within(1.0, &[it.on_time.unwrap_or(0.0), it.queue_load])
                && it.delay_p50.into_iter().chain(it.delay_p99).all(is_time)
        }
        ToOrigin::Figures(figures) => figures.leases.iter().all(|it: &EdgeStats| {
            are_rates(&[it.budget, it.granted])
                && it.drawn.iter().chain(&it.refused).all(|&count| count <= MOST as u64)
                && it.usage.bytes.max(it.usage.requests) <= MOST as u64
                && it.leases.iter().all(|&count| count < 1 << 24)
        }),
        ToOrigin::Respondent { ratio, respondent, .. } => {
            are_within(1.0, &[f64::from(*ratio), respondent.frozen]) && *ratio > 0.0
        }
        ToOrigin::OwnLease(_, rate) => rate.as_bytes_per_sec() <= u32::MAX.into(),
        ToOrigin::LeaseAsked(it) => {
            it.intake.is_none_or(|(span, got)| is_time(span) && is_time(got))
        }
        ToOrigin::Time(batch) => batch.nonces.len() <= SignedTime::MAX_NONCES,
        ToOrigin::Introduce { .. }
        | ToOrigin::Invited(..)
        | ToOrigin::Claimed(_)
        | ToOrigin::PlaceClaimed(_)
        | ToOrigin::PlayerMove(_)
        | ToOrigin::Verdict(_)
        | ToOrigin::StaleEpoch(_) => true,
    }
}
