//! Which pulls a parent accepts, and the order in which it serves them. See journal 92.
//!
//! A repair is served earliest deadline first, which is oldest generation first, and so ahead of
//! pushes. Unchecked, that order would starve pushes in a shortage, so repairs have a weighted share
//! of the uplink: what leases leave idle, and more the later they are. Other pulls are best effort.

use std::collections::VecDeque;

use super::push::Due;
use crate::params::SenderParams;
use crate::token_bucket::TokenBucket;
use crate::tuning::{PULL_LIFE, REPAIR};
use crate::{ConnectionId, Instant};

/// A generation and its losses, in packets. It is served whole if at all, since a whole generation
/// can be passed on and two halves cannot.
pub(super) const WHOLE: f32 = 36.0;

/// A pull of something that we hold.
#[derive(Clone, Copy)]
pub(super) struct Request {
    pub conn: ConnectionId,
    pub seq: u32,
    pub id: u8,
    pub count: u8,
}

#[derive(Default)]
struct Queue {
    /// Each with its place in the order of service, and when it expires.
    requests: VecDeque<(Request, u32, Instant)>,
    packets: u32,
}

impl Queue {
    fn insert(&mut self, now: Instant, request: Request, order: u32) {
        let index = self.requests.partition_point(|it| it.1 <= order);
        self.requests.insert(index, (request, order, now + PULL_LIFE));
        self.packets += u32::from(request.count);
    }

    #[inline]
    fn next(&mut self, now: Instant) -> Option<Due> {
        loop {
            let (request, _, expires) = self.requests.front_mut()?;
            if request.count > 0 && now < *expires {
                request.count -= 1;
                self.packets -= 1;
                let Request { conn, seq, id, count } = *request;
                return Some(Due { conn, seq, request_id: id, left: count });
            }
            self.packets -= u32::from(request.count);
            self.requests.pop_front();
        }
    }
}

pub(super) struct Pulls {
    params: &'static SenderParams,
    repairs: Queue,
    /// Packets of timely repairs that may still overtake pushes. A late one costs less.
    repair_tokens: TokenBucket,
    bulk: Queue,
    /// The uplink, and what pushes leave of it, in packets a second.
    capacity: f32,
    idle: f32,
    idle_lanes: f32,
    promised: [(u16, u16); 32],
}

impl Pulls {
    pub fn new(params: &'static SenderParams, now: Instant) -> Self {
        let (repairs, bulk) = Default::default();
        Self {
            params,
            repairs,
            repair_tokens: TokenBucket::new(0.0, now),
            bulk,
            capacity: 0.0,
            idle: 0.0,
            idle_lanes: 0.0,
            promised: Default::default(),
        }
    }

    /// Sets the uplink and what is `pushed` on it, in packets a second.
    pub fn set_rates(&mut self, now: Instant, capacity: f32, pushed: f32, lane_pps: f32) {
        // Leases above the limit are about to be taken back.
        let idle = capacity - pushed.min(capacity * self.params.viewer_load);
        (self.capacity, self.idle) = (capacity, idle);
        self.idle_lanes = idle / lane_pps;
        let burst = capacity * self.params.repair_burst.as_secs_f64() as f32;
        self.repair_tokens.fill(now, idle, burst + f32::from(2 * REPAIR));
    }

    pub fn clear(&mut self) {
        (self.repairs, self.bulk) = Default::default();
    }

    pub fn is_empty(&self) -> bool {
        self.repairs.packets + self.bulk.packets == 0
    }

    /// The largest best-effort pull that would be sent before it expired.
    #[inline]
    fn bulk_room(&self, depth: f32) -> f32 {
        let queued = self.bulk.packets as f32;
        let room = depth * self.idle * self.params.bulk_horizon.as_secs_f64() as f32 - queued;
        let in_time = self.idle * PULL_LIFE.as_secs_f64() as f32 - queued;
        if room > 0.0 { room.max(WHOLE.min(in_time)) } else { 0.0 }
    }

    /// The largest pull that would be accepted now.
    #[inline]
    pub fn room(&self, share: f32) -> f32 {
        self.bulk_room(1.0).max(self.repair_room(share).into())
    }

    #[inline]
    fn repair_room(&self, share: f32) -> u8 {
        let lateness = share / self.params.late_share;
        let depth = self.capacity * self.params.repair_burst.as_secs_f64() as f32 + 8.0;
        let quantum = f32::from(REPAIR) + f32::from(self.params.late_quantum - REPAIR) * lateness;
        if self.repair_tokens.level() > -depth * lateness * self.params.late_depth {
            quantum as u8
        } else {
            0
        }
    }

    /// Queues as much of a pull as can go soon, and returns how much that is. As a repair it may
    /// take this `share` of the uplink from pushes.
    pub fn accept(&mut self, now: Instant, request: Request, share: f32, backlog: bool) -> u8 {
        let room = self.repair_room(share);
        let is_repair = request.count <= room
            || share >= self.params.late_share
            || (self.params.split && self.bulk_room(1.0) < REPAIR.into());
        if is_repair && room > 0 {
            let count = request.count.min(room);
            let cost = self.idle / (self.idle + share * self.capacity).max(1e-3);
            self.repair_tokens.take(f32::from(count) * cost);
            self.repairs.insert(now, Request { count, ..request }, request.seq);
            return count;
        }
        let (known, promised) = self.promised[request.seq as usize % 32];
        let promised = if known == request.seq as u16 { promised } else { 0 };
        let depth =
            if !backlog && f32::from(promised) > self.idle_lanes * self.params.generation_share {
                0.25
            } else {
                1.0
            };
        let count = request.count.min(self.bulk_room(depth) as u8);
        self.promised[request.seq as usize % 32] =
            (request.seq as u16, promised.saturating_add(count.into()));
        if count > 0 {
            let order = [0, request.seq, !request.seq][usize::from(self.params.bulk_order)];
            self.bulk.insert(now, Request { count, ..request }, order);
        }
        count
    }

    #[inline]
    pub fn next_repair(&mut self, now: Instant) -> Option<Due> {
        self.repairs.next(now)
    }

    #[inline]
    pub fn next_bulk(&mut self, now: Instant) -> Option<Due> {
        self.bulk.next(now)
    }
}
