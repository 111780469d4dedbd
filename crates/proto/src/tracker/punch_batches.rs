//! Introducing several newcomers to one parent with one tracker message. See `journal/33-introductions.md`.
//!
//! Most of a join's datagrams are introductions. In a rush, a parent with much room is made the
//! host of a party, and stands in for others like it until the party is full. Every host takes as
//! many guests as any other, so nobody's chance of being named changes.

use std::net::SocketAddr;

use rand::Rng;

use super::buckets::BUCKETS;
use super::peer_table::{DEBIT, Entry};
use crate::prefix::IpPrefix;
use crate::wire::TrackerMessage;
use crate::{Instant, TimeDelta};

/// The longest that an introduction waits for others.
const ROUND: TimeDelta = TimeDelta::millis(25);
/// A rush is over this many introductions in a round. Fewer cost too little to make anyone wait.
const HIGH_RATE: u32 = 2_000;
/// A host has room for a full party, and half as much again.
const TARGET_ROOM: u16 = TrackerMessage::MAX_PUNCH_TARGETS as u16 * DEBIT * 3 / 2;
/// Guests are spread over this many parties on a shelf, so that two of them share few parents.
const SPREAD: usize = 16;
/// Bounds the parties on a shelf.
const MAX_BATCHES: usize = 2 * SPREAD;

/// Viewers that are about to dial one parent.
pub(super) struct PunchBatch {
    pub target: SocketAddr,
    token: u64,
    initiators: Vec<SocketAddr>,
}

impl PunchBatch {
    /// A host punches only once into each prefix.
    fn welcomes(&self, initiator: SocketAddr) -> bool {
        !IpPrefix::is_shared(initiator, &self.initiators)
    }

    pub fn introduction(self) -> TrackerMessage {
        TrackerMessage::PunchRequest { token: self.token, viewers: self.initiators }
    }
}

pub(super) struct PunchBatches {
    /// By their hosts' shelves.
    forming: [Vec<PunchBatch>; BUCKETS],
    round_ends: Instant,
    /// Introductions in this round.
    count: u32,
    /// The last round was a rush, so parties form in this one.
    is_high_rate: bool,
}

impl Default for PunchBatches {
    fn default() -> Self {
        Self {
            forming: std::array::from_fn(|_| Vec::new()),
            round_ends: Instant::LONG_AGO,
            count: 0,
            is_high_rate: false,
        }
    }
}

impl PunchBatches {
    /// The hosts that could be named to `initiator` in place of the parent `drawn`, in random order.
    pub fn stand_ins(
        &self,
        drawn: &Entry,
        initiator: SocketAddr,
        rng: &mut impl Rng,
    ) -> impl Iterator<Item = SocketAddr> {
        let alike = &self.forming[usize::from(drawn.bucket)];
        let (before, after) = match alike.len() >= SPREAD && drawn.room >= TARGET_ROOM {
            true => alike.split_at(rng.random_range(0..alike.len() as u32) as usize),
            false => Default::default(),
        };
        after.iter().chain(before).filter(move |it| it.welcomes(initiator)).map(|it| it.target)
    }

    /// Notes that `initiator` is about to dial `parent`. Returns its party, if that is to be sent now.
    pub fn join(
        &mut self,
        now: Instant,
        parent: &Entry,
        initiator: SocketAddr,
    ) -> Option<PunchBatch> {
        if now >= self.round_ends && !self.is_high_rate {
            self.begin_round(now);
        }
        self.count += 1;
        let (target, token) = (parent.contact.address, parent.token);
        let alike = &mut self.forming[usize::from(parent.bucket)];
        let is_its_own =
            |it: &PunchBatch| (it.token, it.target) == (token, target) && it.welcomes(initiator);
        if let Some(place) = alike.iter().position(is_its_own) {
            alike[place].initiators.push(initiator);
            let is_full = alike[place].initiators.len() == TrackerMessage::MAX_PUNCH_TARGETS;
            return is_full.then(|| alike.swap_remove(place));
        }
        let batch = PunchBatch { target, token, initiators: vec![initiator] };
        if !self.is_high_rate || parent.room < TARGET_ROOM || alike.len() == MAX_BATCHES {
            return Some(batch);
        }
        alike.push(batch);
        None
    }

    fn begin_round(&mut self, now: Instant) {
        (self.is_high_rate, self.count, self.round_ends) = (self.count > HIGH_RATE, 0, now + ROUND);
    }

    /// When [`Self::take_due`] must be called.
    pub fn due(&self) -> Instant {
        if self.is_high_rate { self.round_ends } else { Instant::NEVER }
    }

    /// The parties that are to wait no longer.
    pub fn take_due(&mut self, now: Instant) -> Vec<PunchBatch> {
        if now < self.due() {
            return Vec::new();
        }
        self.begin_round(now);
        self.forming.iter_mut().flat_map(|alike| alike.drain(..)).collect()
    }
}
