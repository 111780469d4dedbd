//! Puts one encoder's packets in order, and asks again for those that were lost.
//!
//! A packet is passed on as soon as all before it have been. SRT's latency is only how long a
//! missing one is waited for, since viewers have a playout buffer of their own.

use std::collections::{BTreeMap, VecDeque};
use std::iter;

use swarmcast_proto::{Instant, TimeDelta};

use super::packet::{ACK, Control, NAK, SEQ_MASK, words};
use crate::ingest::source::TimestampedBytes;

/// The most packets that wait behind a missing one: 11 MB.
pub const WINDOW: u32 = 8_192;
/// Acknowledgements also keep the connection alive. At libsrt's 10 ms they would take 70 kbit/s of the cap.
const ACK_INTERVAL: TimeDelta = TimeDelta::millis(50);
/// A new loss is reported within this long, and an old one again every half round trip.
const MIN_NAK_INTERVAL: TimeDelta = TimeDelta::millis(10);
/// The oldest gaps are reported first, and the rest as those are filled.
const MAX_GAPS_PER_NAK: usize = 64;
const MAX_UNANSWERED_ACKS: usize = 64;
/// We are called every 10 ms or so, and the encoder answers each acknowledgement. If either has not
/// happened for this long, that end is standing still.
const STALL: TimeDelta = TimeDelta::millis(250);
/// No packet is waited for longer, and an encoder is asked to keep each for this long.
pub const MAX_LATENCY_MS: u32 = 4_000;
/// In a loss report, this marks the first of a range.
const RANGE_FLAG: u32 = 1 << 31;

pub struct Receiver {
    latency: TimeDelta,
    /// The next sequence number to pass on, counted on past each wrap.
    next: u64,
    /// What has come, by sequence number, and when we read it.
    held: BTreeMap<u64, (Instant, TimestampedBytes)>,
    has_new_gap: bool,
    last_poll: Instant,
    last_answer: Option<Instant>,
    /// When the last stall of either end was over.
    awake_since: Instant,
    /// Packets have been given up since this was last cleared.
    pub has_skipped: bool,
    last_nak: Instant,
    last_ack: (u32, Instant),
    unanswered_acks: VecDeque<(u32, Instant)>,
    rtt: TimeDelta,
    rtt_variance: TimeDelta,
}

impl Receiver {
    pub fn new(first_seq: u32, latency: TimeDelta) -> Self {
        Self {
            latency,
            next: (first_seq & SEQ_MASK).into(),
            held: BTreeMap::new(),
            has_new_gap: false,
            last_poll: Instant::LONG_AGO,
            last_answer: None,
            awake_since: Instant::LONG_AGO,
            has_skipped: false,
            last_nak: Instant::LONG_AGO,
            last_ack: (0, Instant::LONG_AGO),
            unanswered_acks: VecDeque::new(),
            // The protocol's initial values.
            rtt: TimeDelta::millis(100),
            rtt_variance: TimeDelta::millis(50),
        }
    }

    pub fn on_data(&mut self, now: Instant, seq: u32, payload: TimestampedBytes) {
        let ahead = seq.wrapping_sub(self.next as u32) & SEQ_MASK;
        if ahead <= SEQ_MASK / 2 {
            let number = self.next + u64::from(ahead);
            let expected = self.held.last_key_value().map_or(self.next, |(last, _)| last + 1);
            self.has_new_gap |= number > expected;
            self.held.entry(number).or_insert((now, payload));
        }
    }

    /// The encoder has answered the acknowledgement with this number.
    pub fn on_ack_answered(&mut self, now: Instant, answered: u32) {
        let mut acks = self.unanswered_acks.iter();
        let Some(index) = acks.position(|&(number, _)| number == answered) else { return };
        self.last_answer = Some(now);
        let sample = now - self.unanswered_acks[index].1;
        self.unanswered_acks.drain(..=index);
        let deviation = (sample - self.rtt).max(self.rtt - sample);
        self.rtt_variance = (self.rtt_variance * 3 + deviation) / 4;
        self.rtt = (self.rtt * 7 + sample) / 8;
    }

    /// The next payload in order. Packets that have been missing for the whole latency are skipped.
    /// That counts afresh after a stall, in which none could have been sent again, or read.
    pub fn poll_payload(&mut self, now: Instant) -> Option<TimestampedBytes> {
        let last_poll = std::mem::replace(&mut self.last_poll, now);
        if now - self.last_answer.map_or(last_poll, |it| it.min(last_poll)) > STALL {
            self.awake_since = now;
        }
        let (&number, &(read, _)) = self.held.first_key_value()?;
        let may_come = now - read.max(self.awake_since) < self.latency
            && (now - read).as_millis() < MAX_LATENCY_MS.into();
        if number > self.next && may_come && self.held.len() <= WINDOW as usize {
            return None;
        }
        let (_, (came, bytes)) = self.held.remove(&number)?;
        self.has_skipped |= number > self.next;
        self.next = number + 1;
        // A retransmitted packet is no newer than the one after it.
        let later = self.held.first_key_value().map_or(came, |(_, (_, (came, _)))| *came);
        Some((came.min(later), bytes))
    }

    /// The connection is over, so nothing that is missing will come. Returns all that waited for it.
    pub fn into_held(self) -> impl Iterator<Item = TimestampedBytes> {
        self.held.into_values().map(|(_, payload)| payload)
    }

    /// A loss report or an acknowledgement, if one is due.
    pub fn poll_control(&mut self, now: Instant) -> Option<Control> {
        self.poll_nak(now).or_else(|| self.poll_ack(now))
    }

    fn poll_nak(&mut self, now: Instant) -> Option<Control> {
        let repeat_after = (self.rtt + self.rtt_variance * 4) / 2;
        let wait = if self.has_new_gap { TimeDelta::ZERO } else { repeat_after };
        if self.held.is_empty() || now - self.last_nak < wait.max(MIN_NAK_INTERVAL) {
            return None;
        }
        (self.last_nak, self.has_new_gap) = (now, false);
        let starts = iter::once(self.next).chain(self.held.keys().map(|number| number + 1));
        let gaps = starts.zip(self.held.keys()).filter(|(start, end)| start < end);
        let mut lost = Vec::new();
        for (start, end) in gaps.take(MAX_GAPS_PER_NAK) {
            let [first, last] = [start, end - 1].map(|number| number as u32 & SEQ_MASK);
            lost.extend((first != last).then_some(first | RANGE_FLAG));
            lost.push(last);
        }
        (!lost.is_empty()).then(|| Control::new(NAK, words(&lost)))
    }

    fn poll_ack(&mut self, now: Instant) -> Option<Control> {
        let (last_number, last_sent) = self.last_ack;
        if now - last_sent < ACK_INTERVAL {
            return None;
        }
        let number = last_number % SEQ_MASK + 1;
        self.last_ack = (number, now);
        if self.unanswered_acks.len() == MAX_UNANSWERED_ACKS {
            self.unanswered_acks.pop_front();
        }
        self.unanswered_acks.push_back(self.last_ack);
        let [rtt, variance] = [self.rtt, self.rtt_variance].map(|it| it.as_micros() as u32);
        // The last three fields are estimates of rate, which a live sender does not act on.
        let body = words(&[self.next as u32 & SEQ_MASK, rtt, variance, WINDOW, 0, 0, 0]);
        Some(Control { control_type: ACK, argument: number, body })
    }
}
