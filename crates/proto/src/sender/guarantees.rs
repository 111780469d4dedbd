//! What the origin keeps for children whom a small swarm cannot feed. See journal 108.
//!
//! With few parents to be had, a viewer may be unable to lease a whole stream however much upload
//! is spare. It tells the origin its shortfall, and the origin meets those while it can.
//! A newcomer gets all of its shortfall or none, since part of a stream is no use to it.

use std::collections::BTreeSet;

use swarmcast_codec::MAX_BLOCKS;

use super::Sender;
use super::child::Child;
use crate::Instant;
use crate::tuning::LANES;

fn is_weak(child: &Child) -> bool {
    child.upload_lanes < u16::from(LANES / 2)
}

/// It says that it must have most of the stream from the origin.
fn is_large_claim(child: &Child) -> bool {
    child.shortfall >= LANES / 2
}

/// A child with a private address counts as a prefix of its own.
fn forwarding_prefixes(children: &[&mut Child]) -> usize {
    let forwarders = children.iter().filter(|it| !is_weak(it));
    forwarders.map(|it| it.prefix.ok_or(it.conn)).collect::<BTreeSet<_>>().len()
}

impl Sender {
    /// Sets each child's guarantee. Anyone can claim a shortfall, so it counts only in an audience
    /// that `is_small`, once for each IP prefix, and never so as to starve many who would forward.
    pub fn guarantee(&mut self, now: Instant, is_small: bool) {
        let (capacity, params) = (self.capacity(), self.children.allocator.params);
        let leasable = self.lanes() as f32;
        let mut children: Vec<&mut Child> = self.children.slots.iter_mut().flatten().collect();
        for child in &mut children {
            child.guaranteed = if child.is_dedicated { LANES } else { 0 };
            child.is_denied = false;
        }
        // Whether the origin feeds one who can reach few others is the tracker's decision.
        children.retain(|it| it.is_dedicated || !it.restricted);
        children.retain(|it| is_small && now < it.quiet_at && !it.is_over_quota());
        // If there is too little after all, starving one who forwards would starve others too.
        children.sort_by_key(|it| (!it.is_dedicated, it.newcomer, is_weak(it), it.since));

        // Those who live mostly off each other need one stream between them.
        let has_mesh = children.iter().any(|it| !is_large_claim(it));
        let mut unseeded = if has_mesh { f32::from(LANES) } else { 0.0 };
        let watching = children.iter().filter(|it| !it.newcomer);
        // Unless a strong newcomer may then use the reserve, a few weak viewers keep everybody else out.
        let mut has_no_forwarder = watching.clone().all(|it| is_weak(it));
        let from_peers: f32 =
            watching.map(|it| f32::from((MAX_BLOCKS as u8).saturating_sub(it.shortfall))).sum();
        let reserve = from_peers.min(capacity * params.guarantee_reserve);
        // Where there are more forwarders than the origin could feed, most of it is for seeding them.
        let is_crowded = forwarding_prefixes(&children) as f32
            >= params.crowd_factor * leasable / f32::from(LANES) + 1.0;
        let mut for_large_claims = match is_crowded {
            true => (leasable * params.large_claim_share).max(LANES.into()),
            false => f32::INFINITY,
        };
        let (mut taken, mut prefixes) = (0.0, Vec::new());
        for child in children {
            if !child.is_dedicated && child.prefix.is_some_and(|it| prefixes.contains(&it)) {
                continue;
            }
            let wanted = f32::from(child.shortfall.max(child.guaranteed));
            // One with no other parent may well have no child either.
            let upload = if wanted < MAX_BLOCKS as f32 { child.upload_lanes } else { 0 };
            let passed_on = wanted.min(f32::from(upload) / 2.0).min(unseeded);
            let mut kept = unseeded - passed_on;
            if child.newcomer && !(has_no_forwarder && child.upload_lanes >= LANES.into()) {
                kept += capacity * params.newcomer_reserve;
                kept += if is_weak(child) { reserve } else { 0.0 };
            }
            let mut room = capacity * params.guarantee_load - taken - kept;
            if passed_on < unseeded {
                // The rest of that stream is shared out of what can be leased.
                room = room.min(leasable - taken - (unseeded - passed_on));
            }
            let is_bounded = is_large_claim(child) && !child.is_dedicated;
            if is_bounded {
                room = room.min(for_large_claims);
            }
            // However small it is, an origin serves its first viewer.
            let is_first = taken == 0.0 && !has_mesh;
            let granted =
                if child.is_dedicated || is_first { wanted } else { wanted.min(room.max(0.0)) };
            let is_refused = child.newcomer && granted < wanted;
            let is_seed = is_bounded && for_large_claims < wanted && !is_weak(child);
            child.is_denied = is_refused && !is_seed;
            if !is_refused && granted > 0.0 {
                child.guaranteed = granted as u8;
                taken += granted;
                has_no_forwarder &= is_weak(child);
                for_large_claims -= if is_bounded { granted } else { 0.0 };
                unseeded -= passed_on.min(granted);
                prefixes.extend(child.prefix);
            }
        }
    }
}
