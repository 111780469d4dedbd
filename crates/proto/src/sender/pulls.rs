//! Which pulls a parent takes on, and the order in which it serves them.
//!
//! Pulls get what leases leave over. One is taken whole or not at all, and finished before the
//! next: a whole generation can be passed on, while two halves cannot.
//!
//! A child in arrears need not wait for leftovers. The others have seconds in hand, so a shortage
//! that is shared among them all costs nobody a picture. See `journal/19-arrears.md`.

use std::collections::VecDeque;

use super::children::Child;
use super::push::Due;
use crate::token_bucket::TokenBucket;
use crate::tuning::{
    LATE_REPAIR, LATE_REPAIR_SHARE, PULL_BURST, PULL_HORIZON, PULL_LIFE, REPAIR, REPAIR_HORIZON,
};
use crate::wire::Pull;
use crate::{ConnectionId, Instant, TimeDelta};

/// A child with any allowance left may overdraw it by one generation and its losses.
const WHOLE: f32 = 36.0;
/// What asking beyond that costs, in packets.
const OVERDRAFT_PENALTY: f32 = 6.0;
/// How many recent generations' promises are remembered.
const REMEMBERED: usize = 32;
/// A child is taken to be in arrears for this long after an overdue pull.
const OVERDUE_MEMORY: TimeDelta = TimeDelta::secs(1);

/// A pull of something that we hold.
#[derive(Clone, Copy)]
pub(super) struct Claim<'a> {
    pub pull: &'a Pull,
    pub seq: u32,
    /// The child should have had this generation long ago.
    pub is_overdue: bool,
}

struct Credit {
    conn: ConnectionId,
    seq: u32,
    request_id: u8,
    left: u8,
    expires: Instant,
}

#[derive(Default)]
struct Queue {
    credits: VecDeque<Credit>,
    packets: u32,
}

impl Queue {
    #[inline]
    fn next(&mut self, now: Instant) -> Option<Due> {
        loop {
            let credit = self.credits.front_mut()?;
            if credit.left > 0 && credit.expires > now {
                credit.left -= 1;
                self.packets -= 1;
                return Some(Due {
                    conn: credit.conn,
                    seq: credit.seq,
                    request_id: credit.request_id,
                    left: credit.left,
                });
            }
            self.packets -= u32::from(credit.left);
            self.credits.pop_front();
        }
    }
}

pub(super) struct Pulls {
    /// What goes ahead of pushes: small pulls, and overdue ones.
    repairs: Queue,
    /// How many more packets of small pulls may join that queue...
    express: TokenBucket,
    /// ...and how many of overdue ones, when they are large or that is spent.
    rescues: TokenBucket,
    bulk: Queue,
    /// How many packets of large pulls may wait.
    depth: f32,
    /// How many packets of one generation the uplink could carry if it carried all alike.
    share: f32,
    /// Packets promised of each recent generation, by the low bits of its place.
    promised: [(u16, u16); REMEMBERED],
}

impl Pulls {
    pub fn new(now: Instant) -> Self {
        let (repairs, bulk) = Default::default();
        Self {
            repairs,
            express: TokenBucket::new(0.0, now),
            rescues: TokenBucket::new(0.0, now),
            bulk,
            depth: 0.0,
            share: 0.0,
            promised: Default::default(),
        }
    }

    /// Sets the uplink in lanes, and the lanes that pushes leave of it.
    pub fn set_room(&mut self, now: Instant, capacity: f32, idle: f32, stream_pps: f32) {
        let idle_pps = idle * stream_pps / 32.0;
        self.express.fill(
            now,
            idle_pps,
            capacity * stream_pps / 32.0 * REPAIR_HORIZON.as_secs_f64() as f32
                + f32::from(2 * REPAIR),
        );
        self.depth = (idle_pps * PULL_HORIZON.as_secs_f64() as f32).max(1.0);
        self.share = idle;
        let rescue_pps = capacity * LATE_REPAIR_SHARE * stream_pps / 32.0;
        self.rescues.fill(now, rescue_pps, rescue_pps * PULL_HORIZON.as_secs_f64() as f32);
    }

    pub fn is_empty(&self) -> bool {
        self.repairs.packets + self.bulk.packets == 0
    }

    /// The packets of large pulls that can be taken on, if `depth` may be waiting already.
    #[inline]
    fn room(&self, depth: f32) -> f32 {
        let queued = self.bulk.packets as f32;
        // What waits longer than this is forgotten before it is sent.
        let in_time =
            self.depth * (PULL_LIFE.as_secs_f64() / PULL_HORIZON.as_secs_f64()) as f32 - queued;
        if queued < depth { (depth - queued).max(WHOLE.min(in_time)) } else { 0.0 }
    }

    /// What a child is told that it can pull.
    #[inline]
    pub fn pull_credit(&self, now: Instant, child: &Child) -> u8 {
        let pull_tokens = child.pull_tokens.level();
        let repairs = if now < child.overdue_until && self.rescues.level() > 0.0 {
            f32::from(LATE_REPAIR)
        } else if self.express.level() > 0.0 {
            f32::from(REPAIR)
        } else {
            0.0
        };
        if pull_tokens < 1.0 {
            0
        } else {
            self.room(self.depth).min(pull_tokens + WHOLE).max(repairs) as u8
        }
    }

    /// Queues a pull if it can go soon. A child that asks for more than it was offered runs up a debt, which
    /// a hog never pays off.
    pub fn accept(&mut self, now: Instant, child: &mut Child, claim: Claim) -> bool {
        let (Claim { pull, seq, is_overdue }, pull_tokens) = (claim, &mut child.pull_tokens);
        let is_overdue = is_overdue && !child.verify_first && !child.newcomer;
        if is_overdue {
            child.overdue_until = now + OVERDUE_MEMORY;
        }
        if pull_tokens.level() + WHOLE < f32::from(pull.count.min(REPAIR)) {
            pull_tokens.take(if pull_tokens.level() > -2.0 * PULL_BURST {
                OVERDRAFT_PENALTY
            } else {
                0.0
            });
            return false;
        }
        let (queue, count) = if pull.count <= REPAIR && self.express.level() > 0.0 {
            self.express.take(pull.count.into());
            (&mut self.repairs, pull.count)
        } else if is_overdue && self.rescues.level() > 0.0 {
            let count = pull.count.min(LATE_REPAIR);
            self.rescues.take(count.into());
            (&mut self.repairs, count)
        } else {
            // A generation that has had its share must leave room for the next.
            let (known, promised) = self.promised[seq as usize % REMEMBERED];
            let promised = if known == seq as u16 { promised } else { 0 };
            let depth =
                if !pull.backlog && f32::from(promised) > self.share * 0.7 { 0.25 } else { 1.0 };
            let count = pull
                .count
                .min(self.room(self.depth * depth).min(pull_tokens.level() + WHOLE) as u8);
            self.promised[seq as usize % REMEMBERED] =
                (seq as u16, promised.saturating_add(count.into()));
            (&mut self.bulk, count)
        };
        if count > 0 {
            pull_tokens.take(count.into());
            queue.packets += u32::from(count);
            queue.credits.push_back(Credit {
                conn: child.conn,
                seq,
                request_id: pull.request_id,
                left: count,
                expires: now + PULL_LIFE,
            });
        }
        count > 0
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
