//! As much SCTP (RFC 9260 and 3758) as one unordered, unreliable data channel needs.
//!
//! A full stack takes every loss for congestion, and stalls for a second when a window's last
//! packet goes missing. The protocol above has its own rate control, by delay, and its own repair.
//! So this one sends at once and never again, and acknowledges everything up to the newest that it
//! has seen, which keeps the browser's window open too.

use swarmcast_proto::{Instant, TimeDelta};

const PORT: u16 = 5000;
const DATA: u8 = 0;
const INIT: u8 = 1;
const INIT_ACK: u8 = 2;
const SACK: u8 = 3;
const HEARTBEAT: u8 = 4;
const HEARTBEAT_ACK: u8 = 5;
const ABORT: u8 = 6;
const SHUTDOWN: u8 = 7;
const COOKIE_ECHO: u8 = 10;
const COOKIE_ACK: u8 = 11;
const FORWARD_TSN: u8 = 192;
/// A DATA chunk's flags.
const LAST: u8 = 1;
const FIRST: u8 = 2;
const UNORDERED: u8 = 4;
/// Stream 0, sequence number 0, and the payload protocol of a binary message.
const BINARY_MESSAGE: [u8; 8] = [0, 0, 0, 0, 0, 0, 0, 53];
/// It need prove nothing inside DTLS.
const COOKIE: [u8; 8] = [0, 7, 0, 8, 0, 0, 0, 0];
/// Support for FORWARD-TSN, said in both ways.
const EXTENSIONS: [u8; 9] = [192, 0, 0, 4, 128, 8, 0, 5, FORWARD_TSN];
const WINDOW_BYTES: u32 = 1 << 20;
const MAX_MESSAGE_BYTES: usize = 1_500;
/// An acknowledgement waits this long to ride with data, unless this much is unacknowledged.
const ACK_DELAY: TimeDelta = TimeDelta::millis(150);
const ACK_AFTER_BYTES: usize = 1_000;
/// A browser repeats its half of the handshake only after a second, so we repeat ours sooner.
const HANDSHAKE_REPEAT: TimeDelta = TimeDelta::millis(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Listening,
    InitReceived,
    Open,
    Closed,
}

/// A native node's end of an association.
pub(super) struct Association {
    pub phase: Phase,
    our_tag: u32,
    their_tag: u32,
    next_tsn: u32,
    /// The browser has reported a gap below this number, which will never be filled.
    skip_to: Option<u32>,
    newest_seen: u32,
    unacked_bytes: usize,
    /// When an acknowledgement, or a repeat of the handshake, is due.
    due: Instant,
    /// The start of a message, and the number that its next fragment must have.
    partial: Option<(u32, Vec<u8>)>,
    /// Chunks for the next packet.
    chunks: Vec<u8>,
}

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn checksum(packet: &[u8]) -> [u8; 4] {
    let parts = [&packet[..8], &[0; 4], &packet[12..]];
    parts.into_iter().fold(0, crc32c::crc32c_append).to_le_bytes()
}

impl Association {
    pub fn new(tag: u32) -> Self {
        Self {
            phase: Phase::Listening,
            our_tag: tag.max(1),
            their_tag: 0,
            next_tsn: 1,
            skip_to: None,
            newest_seen: 0,
            unacked_bytes: 0,
            due: Instant::NEVER,
            partial: None,
            chunks: Vec::new(),
        }
    }

    /// Takes in a packet that DTLS has authenticated, and so needs no checksum.
    pub fn receive(&mut self, now: Instant, packet: &[u8], deliver: &mut impl FnMut(&[u8])) {
        let mut rest = packet.get(12..).unwrap_or_default();
        while let Some(&[kind, flags, high, low]) = rest.first_chunk() {
            let len = usize::from(u16::from_be_bytes([high, low]));
            let Some(body) = rest.get(4..len) else { return };
            self.on_chunk(now, kind, flags, body, deliver);
            rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
        }
    }

    fn on_chunk(
        &mut self,
        now: Instant,
        kind: u8,
        flags: u8,
        body: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> Option<()> {
        if (kind, self.phase) == (DATA, Phase::InitReceived) {
            self.phase = Phase::Open;
        }
        match (kind, self.phase) {
            // The two begin alike, and the answer to our INIT repeats what a lost one of theirs said.
            (INIT | INIT_ACK, Phase::Listening | Phase::InitReceived) => {
                (self.their_tag, self.newest_seen) =
                    (word(body, 0)?, word(body, 12)?.wrapping_sub(1));
                (self.phase, self.due) = (Phase::InitReceived, now);
            }
            (COOKIE_ECHO, Phase::InitReceived | Phase::Open) => {
                (self.phase, self.due) = (Phase::Open, now);
                self.chunks.clear();
                self.add(COOKIE_ACK, 0, &[]);
            }
            (DATA, Phase::Open) => {
                let (tsn, payload) = (word(body, 0)?, body.get(12..)?);
                self.note(now, tsn, payload.len());
                self.reassemble(tsn, flags, payload, deliver);
            }
            (FORWARD_TSN, Phase::Open) => self.note(now, word(body, 0)?, 0),
            (SACK, Phase::Open) => {
                // Each gap block is a pair of offsets. The last one ends at the newest received.
                let blocks = (word(body, 8)? >> 16).checked_sub(1)? as usize;
                let newest = word(body, 0)?.wrapping_add(word(body, 12 + 4 * blocks)? & 0xffff);
                self.skip_to = Some(newest);
            }
            (HEARTBEAT, Phase::Open) if body.len() < 100 && self.chunks.is_empty() => {
                self.add(HEARTBEAT_ACK, 0, &[body]);
                self.due = now;
            }
            (ABORT | SHUTDOWN, _) => self.phase = Phase::Closed,
            _ => {}
        }
        None
    }

    fn note(&mut self, now: Instant, tsn: u32, len: usize) {
        if (tsn.wrapping_sub(self.newest_seen) as i32) > 0 {
            self.newest_seen = tsn;
        }
        self.unacked_bytes += len.max(1);
        let wait = if self.unacked_bytes > ACK_AFTER_BYTES { TimeDelta::ZERO } else { ACK_DELAY };
        self.due = self.due.min(now + wait);
    }

    fn reassemble(&mut self, tsn: u32, flags: u8, payload: &[u8], deliver: &mut impl FnMut(&[u8])) {
        let mut message = match flags & (FIRST | LAST) {
            FIRST => Vec::new(),
            0 | LAST => match self.partial.take_if(|(next, _)| *next == tsn) {
                Some((_, start)) => start,
                None => return,
            },
            _ => return deliver(payload),
        };
        message.extend_from_slice(payload);
        if flags & LAST != 0 {
            deliver(&message);
        } else if message.len() < MAX_MESSAGE_BYTES {
            self.partial = Some((tsn.wrapping_add(1), message));
        }
    }

    fn add(&mut self, kind: u8, flags: u8, parts: &[&[u8]]) {
        let len = 4 + parts.iter().map(|part| part.len()).sum::<usize>();
        self.chunks.extend([kind, flags].into_iter().chain((len as u16).to_be_bytes()));
        parts.iter().for_each(|part| self.chunks.extend_from_slice(part));
        self.chunks.resize(self.chunks.len().next_multiple_of(4), 0);
    }

    /// DTLS is up, so the browser's INIT should follow at once. If it does not, we send ours.
    pub fn expect_init(&mut self, now: Instant) {
        self.due = self.due.min(now + HANDSHAKE_REPEAT);
    }

    /// The packets that are due.
    pub fn poll(&mut self, now: Instant) -> Vec<Vec<u8>> {
        if now < self.due {
            return Vec::new();
        }
        let words = [self.our_tag, WINDOW_BYTES, u32::MAX, self.next_tsn].map(u32::to_be_bytes);
        let packets = match self.phase {
            Phase::Open | Phase::Closed => return vec![self.packet(None)],
            Phase::Listening => {
                self.add(INIT, 0, &[words.as_flattened(), &EXTENSIONS]);
                vec![self.packet(None)]
            }
            // The cookie is acknowledged unseen, which saves a round trip and outlives its loss.
            Phase::InitReceived => {
                self.add(INIT_ACK, 0, &[words.as_flattened(), &COOKIE, &EXTENSIONS]);
                let first = self.packet(None);
                self.add(COOKIE_ACK, 0, &[]);
                vec![first, self.packet(None)]
            }
        };
        self.due = now + HANDSHAKE_REPEAT;
        packets
    }

    /// A packet of whatever is waiting to be said, and of `message`.
    pub fn packet(&mut self, message: Option<&[u8]>) -> Vec<u8> {
        if std::mem::take(&mut self.unacked_bytes) > 0 {
            let words = [self.newest_seen, WINDOW_BYTES, 0].map(u32::to_be_bytes);
            self.add(SACK, 0, &[words.as_flattened()]);
        }
        if let Some(tsn) = self.skip_to.take() {
            self.add(FORWARD_TSN, 0, &[&tsn.to_be_bytes()]);
        }
        if let Some(message) = message {
            let tsn = self.next_tsn.to_be_bytes();
            self.add(DATA, UNORDERED | FIRST | LAST, &[&tsn, &BINARY_MESSAGE, message]);
            self.next_tsn = self.next_tsn.wrapping_add(1);
        }
        self.due = Instant::NEVER;
        let port = PORT.to_be_bytes();
        let mut packet =
            [&port[..], &port, &self.their_tag.to_be_bytes(), &[0; 4], &self.chunks].concat();
        self.chunks.clear();
        let checksum = checksum(&packet);
        packet[8..12].copy_from_slice(&checksum);
        packet
    }
}

#[cfg(test)]
#[path = "sctp_tests.rs"]
mod tests;
