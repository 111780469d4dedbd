//! Messages of any length, delivered in order over datagrams that may be lost.
//!
//! A chunk is sent again only once a later packet is known to have arrived without it. So a link that is
//! cut one way goes on carrying new messages, and a dead one is not flooded with old ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::Instant;

/// With every header, and a stream's tag, a chunk fits in 1,280 bytes of IPv6.
pub(super) const CHUNK_BYTES: usize = 1_148;
/// No chunk is sent this far ahead of the oldest that is unconfirmed, which bounds the receiver's memory.
const WINDOW: u64 = 4_096;
/// Every lane's receipt, with so many ranges, fits in one datagram.
const MOST_RANGES: usize = 40;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Chunk {
    seq: u64,
    /// The sender has given up on all that is more than this far before `seq`. A message begins there.
    since_floor: u64,
    ends_message: bool,
    bytes: Vec<u8>,
}

/// The chunks that have arrived or been given up on.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt(Vec<Range<u64>>);

/// How many chunks a packet of receipts has shown the fate of.
#[derive(Default)]
pub(super) struct Settled {
    pub arrived: usize,
    pub lost: usize,
}

#[derive(Default)]
pub(super) struct LaneSender {
    unconfirmed: BTreeMap<u64, Chunk>,
    /// The first chunk that has never been sent, and the first that has yet to be made.
    unsent: Range<u64>,
    /// In the order of sending.
    in_flight: VecDeque<(u64, Instant)>,
    lost: BTreeSet<u64>,
    floor: u64,
}

impl LaneSender {
    /// Returns the number of the chunk after the message.
    pub fn push(&mut self, message: &[u8]) -> u64 {
        let count = message.len().div_ceil(CHUNK_BYTES);
        for (nth, bytes) in message.chunks(CHUNK_BYTES).enumerate() {
            let (seq, ends_message) = (self.unsent.end, nth + 1 == count);
            let chunk = Chunk { seq, since_floor: 0, ends_message, bytes: bytes.to_vec() };
            self.unconfirmed.insert(seq, chunk);
            self.unsent.end += 1;
        }
        self.unsent.end
    }

    /// Whether every chunk before `end` has arrived or been given up on.
    pub fn is_done_with(&self, end: u64) -> bool {
        self.unconfirmed.first_key_value().is_none_or(|(&oldest, _)| oldest >= end)
    }

    /// Gives up on every message so far.
    pub fn abandon_all(&mut self) {
        let floor = self.unsent.end;
        *self = Self { unsent: floor..floor, floor, ..Self::default() };
    }

    pub fn has_due(&self) -> bool {
        !self.lost.is_empty()
            || (!self.unsent.is_empty()
                && self.is_done_with(self.unsent.start.saturating_sub(WINDOW)))
    }

    pub fn is_awaiting_receipt(&self) -> bool {
        !self.in_flight.is_empty()
    }

    /// About how much has yet to be sent.
    pub fn waiting_bytes(&self) -> u64 {
        (self.unsent.end - self.unsent.start + self.lost.len() as u64) * CHUNK_BYTES as u64
    }

    pub fn poll(&mut self, now: Instant) -> Option<Chunk> {
        let seq =
            self.has_due().then(|| self.lost.pop_first().or_else(|| self.unsent.next()))??;
        self.in_flight.push_back((seq, now));
        Some(Chunk { since_floor: seq - self.floor, ..self.unconfirmed[&seq].clone() })
    }

    /// What was sent by `overtaken` and is not in the `receipt` is lost.
    pub fn on_receipt(&mut self, receipt: &Receipt, overtaken: Instant, settled: &mut Settled) {
        let unconfirmed_before = self.unconfirmed.len();
        for range in &receipt.0 {
            let sent = range.start.min(self.unsent.start)..range.end.min(self.unsent.start);
            while let Some((&seq, _)) =
                self.unconfirmed.range(sent.start..).next().filter(|(seq, _)| sent.contains(seq))
            {
                self.unconfirmed.remove(&seq);
                self.lost.remove(&seq);
            }
        }
        // A full receipt says nothing of what lies beyond it.
        let known_end = receipt.0.get(MOST_RANGES - 1).map_or(u64::MAX, |it| it.end);
        let lost_before = self.lost.len();
        self.in_flight.retain(|&(seq, sent)| {
            let is_missing = self.unconfirmed.contains_key(&seq);
            let is_lost = is_missing && sent <= overtaken && seq < known_end;
            self.lost.extend(is_lost.then_some(seq));
            is_missing && !is_lost
        });
        settled.arrived += unconfirmed_before - self.unconfirmed.len();
        settled.lost += self.lost.len() - lost_before;
    }
}

#[derive(Default)]
pub(super) struct LaneReceiver {
    arrived: RangeSet<u64>,
    /// The first chunk that has not been added to a message.
    next: u64,
    early: BTreeMap<u64, Chunk>,
    /// The start of the message that `next` is in.
    message: Vec<u8>,
}

impl LaneReceiver {
    pub fn on_chunk(&mut self, chunk: Chunk) {
        let floor = chunk.seq.saturating_sub(chunk.since_floor);
        if floor > self.next {
            self.early = self.early.split_off(&floor);
            self.arrived.insert(0..floor);
            (self.next, self.message) = (floor, Vec::new());
        }
        if (self.next..=self.next.saturating_add(WINDOW)).contains(&chunk.seq) {
            self.arrived.insert(chunk.seq..chunk.seq + 1);
            self.early.insert(chunk.seq, chunk);
        }
    }

    /// Drain it after each chunk.
    pub fn poll(&mut self) -> Option<Vec<u8>> {
        while let Some(chunk) = self.early.remove(&self.next) {
            self.next += 1;
            self.message.extend(chunk.bytes);
            if chunk.ends_message {
                return Some(std::mem::take(&mut self.message));
            }
        }
        None
    }

    pub fn receipt(&self) -> Receipt {
        Receipt(self.arrived.iter().take(MOST_RANGES).cloned().collect())
    }
}
