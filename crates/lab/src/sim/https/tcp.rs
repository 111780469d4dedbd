//! One end of a TCP connection: a stream of messages, acknowledged selectively and delivered in order.
//!
//! Segments are numbered, and not bytes. A message may be charged for more bytes than it carries.
//! Loss is found by RACK (RFC 8985), with one timer for its tail probe and for the timeout.

use std::collections::{BTreeMap, VecDeque};

use swarmcast_proto::{Instant, TimeDelta};

use super::bbr::{Bbr, Snapshot};

pub const MSS: usize = 1_448;
/// As many segments as one acknowledgement can describe.
const MAX_UNACKED: usize = u64::BITS as usize;
const INITIAL_TIMEOUT: TimeDelta = TimeDelta::secs(1);
/// A lone segment's acknowledgement is awaited this long beyond a round trip.
const LEAST_TIMEOUT_MARGIN: TimeDelta = TimeDelta::millis(200);
const MAX_BACKOFFS: u32 = 7;
const ACK_DELAY: TimeDelta = TimeDelta::millis(40);

#[derive(Clone, Default)]
pub struct Segment {
    /// A bare acknowledgement has none.
    pub seq: Option<u32>,
    /// Every earlier segment has arrived, and so has `ack + n` for each bit n of `sack`.
    pub ack: u32,
    pub sack: u64,
    pub carried: Vec<u8>,
    /// The payload's length on the wire, which includes what is carried.
    pub len: usize,
}

impl Segment {
    pub fn is_syn(&self) -> bool {
        self.seq == Some(0) && self.ack == 0
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    InFlight,
    /// It is to be sent, for the first time or again.
    Due,
    Acked,
}

struct Unacked {
    carried: Vec<u8>,
    len: usize,
    fate: Fate,
    sent: Instant,
    transmissions: u8,
    snapshot: Snapshot,
}

pub struct Tcp {
    /// Messages not yet cut into segments: bytes that are only charged, then bytes that are carried.
    unsent: VecDeque<(usize, VecDeque<u8>)>,
    unacked: VecDeque<Unacked>,
    first_unacked: u32,
    pub bbr: Bbr,
    rtt: Option<TimeDelta>,
    /// When the latest segment that has been acknowledged was sent.
    latest_acked: Instant,
    /// The timeout runs from here.
    progress: Instant,
    backoffs: u32,
    next_expected: u32,
    out_of_order: BTreeMap<u32, Vec<u8>>,
    received: Vec<u8>,
    ack_at: Instant,
}

impl Tcp {
    pub fn new() -> Self {
        Self {
            unsent: VecDeque::new(),
            unacked: VecDeque::new(),
            first_unacked: 0,
            bbr: Bbr::default(),
            rtt: None,
            latest_acked: Instant::LONG_AGO,
            progress: Instant::LONG_AGO,
            backoffs: 0,
            next_expected: 0,
            out_of_order: BTreeMap::new(),
            received: Vec::new(),
            ack_at: Instant::NEVER,
        }
    }

    /// Queues a message, which takes four bytes more, and `extra`.
    pub fn write(&mut self, message: &[u8], extra: usize) {
        let len = (message.len() as u32).to_be_bytes();
        self.unsent.push_back((extra, len.iter().chain(message).copied().collect()));
    }

    /// The next message, once all of it and all before it have arrived.
    pub fn read(&mut self) -> Option<Vec<u8>> {
        let (len, rest) = self.received.split_first_chunk()?;
        let message = rest.get(..u32::from_be_bytes(*len) as usize)?.to_vec();
        self.received.drain(..4 + message.len());
        Some(message)
    }

    pub fn has_failed(&self) -> bool {
        self.backoffs > MAX_BACKOFFS
    }

    pub fn receive(&mut self, now: Instant, segment: Segment) {
        self.on_ack(now, segment.ack, segment.sack);
        let Some(seq) = segment.seq else { return };
        let is_usual = seq == self.next_expected && self.out_of_order.is_empty();
        let may_wait = is_usual && self.ack_at == Instant::NEVER;
        self.ack_at = if may_wait { now + ACK_DELAY } else { now };
        if seq >= self.next_expected {
            self.out_of_order.insert(seq, segment.carried);
        }
        while let Some(carried) = self.out_of_order.remove(&self.next_expected) {
            self.received.extend(carried);
            self.next_expected += 1;
        }
    }

    fn on_ack(&mut self, now: Instant, ack: u32, sack: u64) {
        for (seq, it) in (self.first_unacked..).zip(&mut self.unacked) {
            let has_arrived =
                seq < ack || sack.checked_shr(seq - ack).is_some_and(|it| it & 1 == 1);
            if has_arrived && std::mem::replace(&mut it.fate, Fate::Acked) != Fate::Acked {
                // Timestamps tell which copy was acknowledged. Here it is taken to be the last, if it can be.
                let rtt = now - it.sent;
                let is_sound =
                    it.transmissions == 1 || self.rtt.is_none_or(|usual| rtt > usual / 2);
                if is_sound {
                    self.rtt = Some(self.rtt.map_or(rtt, |usual| (usual * 7 + rtt) / 8));
                    self.latest_acked = self.latest_acked.max(it.sent);
                    self.bbr.on_acked(now, it.len, it.snapshot, rtt);
                }
                (self.progress, self.backoffs) = (now, 0);
            }
        }
        while self.unacked.front().is_some_and(|it| it.fate == Fate::Acked) {
            self.unacked.pop_front();
            self.first_unacked += 1;
        }
    }

    fn in_flight(&self) -> impl Iterator<Item = &Unacked> {
        self.unacked.iter().filter(|it| it.fate == Fate::InFlight)
    }

    /// When a segment that a later one has overtaken is taken for lost.
    fn lost_at(&self, it: &Unacked) -> Instant {
        match self.rtt {
            Some(rtt) if it.sent < self.latest_acked => it.sent + rtt + rtt / 4,
            _ => Instant::NEVER,
        }
    }

    fn timeout(&self) -> Instant {
        let wait = match (self.in_flight().count(), self.rtt) {
            (0, _) => return Instant::NEVER,
            (_, None) => INITIAL_TIMEOUT,
            (2.., Some(rtt)) if self.backoffs == 0 => rtt * 2,
            (_, Some(rtt)) => rtt + LEAST_TIMEOUT_MARGIN.max(rtt / 2),
        };
        self.progress + wait * (1 << self.backoffs)
    }

    fn may_send(&self) -> bool {
        let is_due = self.unacked.iter().any(|it| it.fate == Fate::Due);
        let is_open = self.unacked.len() < MAX_UNACKED
            && self.in_flight().map(|it| it.len).sum::<usize>() < self.bbr.window();
        is_due || (is_open && !self.unsent.is_empty())
    }

    pub fn next_timer(&self) -> Instant {
        let send = if self.may_send() { self.bbr.next_send } else { Instant::NEVER };
        let losses = self.in_flight().map(|it| self.lost_at(it));
        losses.chain([self.timeout(), self.ack_at]).fold(send, Instant::min)
    }

    /// Offers `send` every segment that is due. Returns whether it took them all.
    pub fn flush(&mut self, now: Instant, mut send: impl FnMut(&Segment) -> bool) -> bool {
        self.detect_loss(now);
        let ack = self.next_expected;
        let sack = self.out_of_order.keys().fold(0, |sack, seq| sack | 1 << (seq - ack));
        while now >= self.bbr.next_send && self.may_send() {
            let due = self.unacked.iter().position(|it| it.fate == Fate::Due);
            let index = due.unwrap_or_else(|| self.cut_segment());
            let in_flight = self.in_flight().map(|it| it.len).sum();
            let (seq, it) = (Some(self.first_unacked + index as u32), &mut self.unacked[index]);
            if !send(&Segment { seq, ack, sack, carried: it.carried.clone(), len: it.len }) {
                return false;
            }
            (it.fate, it.sent) = (Fate::InFlight, now);
            it.transmissions = it.transmissions.saturating_add(1);
            it.snapshot = self.bbr.on_sent(now, it.len, in_flight, self.unsent.is_empty());
            if in_flight == 0 {
                self.progress = now;
            }
            self.ack_at = Instant::NEVER;
        }
        if now >= self.ack_at && send(&Segment { ack, sack, ..Segment::default() }) {
            self.ack_at = Instant::NEVER;
        }
        now < self.ack_at
    }

    fn detect_loss(&mut self, now: Instant) {
        let mut is_timed_out = now >= self.timeout();
        if is_timed_out {
            (self.progress, self.backoffs) = (now, self.backoffs + 1);
        }
        for index in 0..self.unacked.len() {
            // A timeout resends only the oldest. Its acknowledgement shows what else is missing.
            if self.unacked[index].fate == Fate::InFlight
                && (std::mem::take(&mut is_timed_out) || now >= self.lost_at(&self.unacked[index]))
            {
                self.unacked[index].fate = Fate::Due;
            }
        }
    }

    /// Returns the new segment's index.
    fn cut_segment(&mut self) -> usize {
        let (mut carried, mut len) = (Vec::new(), 0);
        while let Some((charged, bytes)) = self.unsent.front_mut().filter(|_| len < MSS) {
            let filler = (*charged).min(MSS - len);
            let taken = bytes.len().min(MSS - len - filler);
            carried.extend(bytes.drain(..taken));
            (*charged, len) = (*charged - filler, len + filler + taken);
            if bytes.is_empty() {
                self.unsent.pop_front();
            }
        }
        let (fate, sent, snapshot) = (Fate::Due, Instant::NEVER, Snapshot::default());
        self.unacked.push_back(Unacked { carried, len, fate, sent, transmissions: 0, snapshot });
        self.unacked.len() - 1
    }
}
