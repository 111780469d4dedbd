//! The connection between the two origins: sealed, paced, and with three lanes of messages.
//!
//! Each end has a random name, and each packet names both ends. Only a packet that has our name in it is
//! believed, so none from an earlier run is. When either name changes, all lanes begin afresh.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::appended::Appended;
use super::lane::{Chunk, LaneReceiver, LaneSender, Receipt, Settled};
use super::pace::{LEAST_RATE, Pace};
use super::seal::Seal;
use crate::connection::ip_len;
use crate::token_bucket::TokenBucket;
use crate::wire::{CopyPacket, TrackerMessage};
use crate::{Instant, Net, Rate, SigningKey, TimeDelta};

/// One receipt answers for all that comes within this long.
const RECEIPT_DELAY: TimeDelta = TimeDelta::millis(10);
/// Packets may overtake each other by this much, and by the line's jitter.
const REORDERING: TimeDelta = TimeDelta::millis(10);
/// A receipt is asked for this long after the last chunk at the earliest, in case that one was lost.
const LEAST_PROBE_DELAY: TimeDelta = TimeDelta::millis(25);
const KEEPALIVE: TimeDelta = TimeDelta::millis(250);
/// An end that has been silent for this long is taken to be away.
const SILENCE: TimeDelta = TimeDelta::secs(3);
/// The node's limiter drops whatever exceeds 20 ms of the cap, viewers' packets too.
const BURST: TimeDelta = TimeDelta::millis(4);
const MOST_CALLERS: usize = 8;
const PACKET_BYTES: u64 = 1_280;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lane {
    Live,
    Backfill,
    /// What one end asks of the other. Behind a batch, it would hold up the copy in the other direction.
    /// Release 0.7 has no such lane, and asks in that of backfill.
    Requests,
}

/// Each always goes ahead of the next.
const LANES: [Lane; 3] = [Lane::Requests, Lane::Live, Lane::Backfill];

#[derive(Serialize, Deserialize)]
struct Packet {
    /// The receiver's name, as far as the sender knows it.
    to: Option<u64>,
    /// The sender's clock, in microseconds.
    stamp: i64,
    body: Body,
    /// Release 0.7 sends none, and passes over it.
    trailer: Appended<Trailer>,
}

#[derive(Default, Serialize, Deserialize)]
struct Trailer {
    /// With the other lanes' receipts: that of the requests.
    receipt: Option<Receipt>,
    /// With a goodbye: the sender will record no more, and the receiver has confirmed all that it has.
    has_given_all: bool,
}

#[derive(Serialize, Deserialize)]
enum Body {
    Chunk(Lane, Chunk),
    Receipts {
        receipts: [Receipt; 2],
        echo: Option<Echo>,
        wants_reply: bool,
    },
    /// The answer to a packet that did not have our name.
    Hello,
    Goodbye,
}

#[derive(Serialize, Deserialize)]
struct Echo {
    /// That of the newest packet that has arrived.
    stamp: i64,
    /// How long ago that was.
    held_us: i64,
}

/// What the two ends have between them for as long as neither's name changes.
struct Session {
    theirs: u64,
    senders: [LaneSender; LANES.len()],
    receivers: [LaneReceiver; LANES.len()],
    /// The highest counter and its packet's stamp. A replayed packet is no sign of life.
    newest: (u64, i64),
    heard: Instant,
    receipt_due: Instant,
    has_given_all: bool,
    has_lane_for_requests: bool,
}

/// The other end is new, and all that was under way with the last is lost.
pub(super) struct Renewed;

pub(super) struct Link {
    seal: Seal,
    rng: ChaCha8Rng,
    ours: u64,
    session: Option<Session>,
    /// Earlier names of the other end.
    retired: Vec<u64>,
    /// The names that have called without ours. Replayed packets must not crowd out the true one.
    callers: BTreeSet<u64>,
    greeted: Instant,
    last_sent: Instant,
    pub pace: Pace,
    bucket: TokenBucket,
    rate: Rate,
    /// When the bucket next allows a chunk.
    next_chunk: Instant,
}

impl Link {
    pub fn new(key: &SigningKey, seed: [u8; 32], now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        Self {
            seal: Seal::new(key),
            ours: rng.random(),
            rng,
            session: None,
            retired: Vec::new(),
            callers: BTreeSet::new(),
            greeted: Instant::LONG_AGO,
            last_sent: Instant::LONG_AGO,
            pace: Pace::new(now),
            bucket: TokenBucket::empty(0.0, 0.0, now),
            rate: LEAST_RATE,
            next_chunk: now,
        }
    }

    pub fn heard(&self) -> Instant {
        self.session.as_ref().map_or(Instant::LONG_AGO, |it| it.heard)
    }

    pub fn is_up(&self, now: Instant) -> bool {
        now - self.heard() < SILENCE
    }

    /// Whether the other end is of release 0.7.
    pub fn is_other_old(&self) -> bool {
        self.session.as_ref().is_some_and(|it| !it.has_lane_for_requests)
    }

    /// Whether the other end has left, saying that we have all that it ever recorded.
    pub fn has_given_all(&self) -> bool {
        self.session.as_ref().is_some_and(|it| it.has_given_all)
    }

    /// `None` until the other end has been heard.
    pub fn sender(&mut self, lane: Lane) -> Option<&mut LaneSender> {
        let session = self.session.as_mut()?;
        let is_missing = lane == Lane::Requests && !session.has_lane_for_requests;
        Some(&mut session.senders[if is_missing { Lane::Backfill } else { lane } as usize])
    }

    pub fn waiting_bytes(&self, lane: Lane) -> u64 {
        self.session.as_ref().map_or(0, |it| it.senders[lane as usize].waiting_bytes())
    }

    /// What it may send at for now.
    pub fn rate(&self) -> Rate {
        self.rate
    }

    /// It may have this `share` of the cap, the `live` lane needs so much, and `input` is saved at that rate.
    pub fn set_share(&mut self, now: Instant, share: Rate, live: Rate, input: Rate) {
        self.pace.update(now, live, input);
        self.rate = share.min(self.pace.limit).max(LEAST_RATE);
        let depth = self.rate.bytes_in(BURST).max(PACKET_BYTES);
        self.bucket.set_rate(now, self.rate.as_bytes_per_sec() as f64, depth as f64);
        self.next_chunk = now + debt_time(&self.bucket, self.rate);
    }

    pub fn on_packet(&mut self, now: Instant, packet: CopyPacket) -> Option<Renewed> {
        let CopyPacket { sender, counter, .. } = packet;
        let Packet { to, stamp, body, trailer: Appended(trailer) } =
            self.seal.open(packet).filter(|_| sender != self.ours)?;
        if to != Some(self.ours) {
            self.callers.extend((self.callers.len() < MOST_CALLERS).then_some(sender));
            return None;
        }
        let is_known = self.session.as_ref().is_some_and(|it| it.theirs == sender);
        if !is_known && self.retired.contains(&sender) {
            // It is a late packet, unless that is what retired this name. No lane can be taken up again.
            if self.is_up(now) {
                return None;
            }
            (self.ours, self.session, self.retired) = (self.rng.random(), None, Vec::new());
            return Some(Renewed);
        }
        if !is_known {
            self.retired.extend(self.session.take().map(|it| it.theirs));
            self.pace = Pace::new(now);
        }
        let session = self.session.get_or_insert_with(|| Session {
            theirs: sender,
            senders: Default::default(),
            receivers: Default::default(),
            newest: (0, stamp),
            heard: now,
            receipt_due: now,
            has_given_all: false,
            has_lane_for_requests: trailer.is_some(),
        });
        let Trailer { receipt, has_given_all } = trailer.unwrap_or_default();
        let is_newest = counter > session.newest.0;
        if is_newest {
            (session.newest, session.heard) = ((counter, stamp), now);
        }
        match body {
            Body::Chunk(lane, chunk) => {
                session.receivers[lane as usize].on_chunk(chunk);
                session.receipt_due = session.receipt_due.min(now + RECEIPT_DELAY);
            }
            Body::Receipts { receipts, echo: Some(echo), wants_reply } if is_newest => {
                let sent = Instant::from_micros(echo.stamp);
                let round_trip =
                    (now - sent - TimeDelta::micros(echo.held_us)).max(TimeDelta::ZERO);
                let overtaken = sent - REORDERING - self.pace.jitter * 2;
                let lanes = session.senders.iter_mut().zip(receipts.iter().chain(&receipt));
                let mut settled = Settled::default();
                lanes.for_each(|(lane, receipt)| lane.on_receipt(receipt, overtaken, &mut settled));
                self.pace.on_receipt(now, sent, round_trip, settled);
                if wants_reply {
                    session.receipt_due = session.receipt_due.min(now + RECEIPT_DELAY);
                }
            }
            Body::Goodbye => {
                (session.heard, session.has_given_all) = (Instant::LONG_AGO, has_given_all)
            }
            Body::Receipts { .. } | Body::Hello => {}
        }
        (!is_known).then_some(Renewed)
    }

    /// The next whole message of a lane. Drain each after every packet.
    pub fn poll_message(&mut self, lane: Lane) -> Option<Vec<u8>> {
        self.session.as_mut()?.receivers[lane as usize].poll()
    }

    pub fn pump(&mut self, now: Instant, partner: SocketAddr, net: &mut impl Net) {
        if now >= self.hello_due() {
            self.greeted = now;
            for caller in std::mem::take(&mut self.callers) {
                self.send(now, (partner, Some(caller)), (Body::Hello, Trailer::default()), net);
            }
        }
        let theirs = self.session.as_ref().map(|it| it.theirs);
        while now >= self.next_chunk
            && let Some(session) = &mut self.session
            && let Some((lane, chunk)) =
                LANES.into_iter().find_map(|it| Some((it, session.senders[it as usize].poll(now)?)))
        {
            let bytes = self.send(
                now,
                (partner, theirs),
                (Body::Chunk(lane, chunk), Trailer::default()),
                net,
            );
            self.pace.on_chunk_sent(bytes);
            self.bucket.charge(now, bytes);
            self.next_chunk = now + debt_time(&self.bucket, self.rate);
        }
        let wants_reply = now >= self.probe_due();
        if wants_reply || self.session.as_ref().is_some_and(|it| now >= it.receipt_due) {
            let mut trailer = Trailer::default();
            let body = self.session.as_mut().map_or(Body::Hello, |session| {
                session.receipt_due = Instant::NEVER;
                let held_us = (now - session.heard).as_micros();
                let echo = (session.heard > Instant::LONG_AGO)
                    .then_some(Echo { stamp: session.newest.1, held_us });
                let [live, backfill, requests] =
                    session.receivers.each_ref().map(LaneReceiver::receipt);
                let receipts = [live, backfill];
                trailer.receipt = Some(requests);
                Body::Receipts { receipts, echo, wants_reply }
            });
            let last_sent = self.last_sent;
            self.send(now, (partner, theirs), (body, trailer), net);
            // A receipt asks for none, so it must not put off the asking.
            self.last_sent = if wants_reply { now } else { last_sent };
        }
    }

    /// Spares the other end from waiting for us.
    pub fn say_goodbye(
        &mut self,
        now: Instant,
        has_given_all: bool,
        partner: SocketAddr,
        net: &mut impl Net,
    ) {
        if let Some(theirs) = self.session.as_ref().map(|it| it.theirs) {
            self.send(
                now,
                (partner, Some(theirs)),
                (Body::Goodbye, Trailer { receipt: None, has_given_all }),
                net,
            );
        }
    }

    pub fn next_timer(&self) -> Instant {
        let of_session = self.session.as_ref().map_or(Instant::NEVER, |session| {
            let has_chunks = session.senders.iter().any(LaneSender::has_due);
            session.receipt_due.min(if has_chunks { self.next_chunk } else { Instant::NEVER })
        });
        of_session.min(self.probe_due()).min(self.hello_due())
    }

    /// Anyone can replay a packet that calls for one, so they are few.
    fn hello_due(&self) -> Instant {
        self.callers.first().map_or(Instant::NEVER, |_| self.greeted + LEAST_PROBE_DELAY * 2)
    }

    fn probe_due(&self) -> Instant {
        let is_awaited = self.is_up(self.last_sent)
            && self.session.iter().flat_map(|it| &it.senders).any(LaneSender::is_awaiting_receipt);
        let soon = self.pace.round_trip.clamp(LEAST_PROBE_DELAY, KEEPALIVE);
        self.last_sent + if is_awaited { soon } else { KEEPALIVE }
    }

    /// Returns the IP bytes that it took.
    fn send(
        &mut self,
        now: Instant,
        (address, to): (SocketAddr, Option<u64>),
        (body, trailer): (Body, Trailer),
        net: &mut impl Net,
    ) -> usize {
        let (stamp, trailer) = (now.as_micros(), Appended(Some(trailer)));
        let packet = self.seal.close(self.ours, &Packet { to, stamp, body, trailer });
        let message = TrackerMessage::Copy(packet).write();
        net.send_unconnected(address, &message);
        self.last_sent = now;
        ip_len(address, 1 + message.len())
    }
}

/// How long `bucket` takes to repay what it owes.
fn debt_time(bucket: &TokenBucket, rate: Rate) -> TimeDelta {
    rate.time_for((-bucket.level()).max(0.0) as u64)
}
