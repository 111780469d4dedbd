//! The uplink's delivery rate, as one child's path shows it.
//!
//! Two packets sent `t` apart, the second of which queued `q` longer, left the bottleneck `t + q`
//! apart. All that the node sent between them, to any child, left it in that time. With no queue
//! that rate is a lower bound on the uplink's; with one, it is the uplink's.

use super::send_history::SendHistory;
use crate::params::UplinkParams;
use crate::wire::{Feedback, Timestamp};
use crate::{ConnectionId, Instant, Rate, TimeDelta};

/// Behind a queue this long, a report may be of packets that the send history has forgotten.
const LONG_QUEUE: TimeDelta = TimeDelta::secs(1);

/// When a packet was sent, and how long it queued.
#[derive(Clone, Copy)]
struct Packet {
    sent: Instant,
    queue: TimeDelta,
}

impl Packet {
    fn reported(now: Instant, feedback: Feedback) -> Self {
        Self {
            sent: now - Timestamp::at(now).since(feedback.stamp),
            queue: TimeDelta::from_4ms(feedback.queuing_delay),
        }
    }

    /// The moment that it tells of, if it is reported `now`. A long queue is news however old the packet.
    fn date(self, now: Instant) -> Instant {
        if self.queue >= LONG_QUEUE { now } else { self.sent }
    }
}

/// What a child saw between two of its reports.
#[derive(Clone, Copy)]
pub(super) struct PathSample {
    pub taken: Instant,
    /// The whole uplink's delivery rate, if nothing was dropped.
    pub rate: Rate,
    pub queue: TimeDelta,
    /// From the sending of its last packet to the report. No queue of ours was longer, seen or not.
    pub round_trip: TimeDelta,
    pub packets: f64,
    /// The share of those that arrived.
    pub delivered: f64,
}

pub(super) struct Path {
    pub conn: ConnectionId,
    /// The last packet of the latest sample.
    last: Packet,
    /// The moment that the latest sample tells of.
    dated: Instant,
    received: u32,
    lost: u32,
    pub sample: Option<PathSample>,
}

impl Path {
    pub fn new(now: Instant, conn: ConnectionId, feedback: Feedback) -> Self {
        let last = Packet::reported(now, feedback);
        Self { conn, last, dated: last.date(now), received: 0, lost: 0, sample: None }
    }

    pub fn is_stale(&self, now: Instant) -> bool {
        now - self.dated > SendHistory::LENGTH
    }

    /// `ceiling` is the most that the uplink has been known to carry.
    pub fn on_feedback(
        &mut self,
        now: Instant,
        feedback: Feedback,
        history: &SendHistory,
        ceiling: Rate,
        params: &UplinkParams,
    ) {
        self.received += u32::from(feedback.received);
        self.lost += u32::from(feedback.lost);
        let end = Packet::reported(now, feedback);
        if end.sent > now || end.sent - self.last.sent < params.min_sample {
            return;
        }
        let start = std::mem::replace(&mut self.last, end);
        self.dated = end.date(now);
        let rate_since = |from: Packet| {
            let (bytes, sending) = history.between(from.sent, end.sent)?;
            let arriving = (sending + end.queue - from.queue).max(sending / 2);
            // Packets that were held up on the way arrive together, faster than any link sent them.
            Some(Rate::of(bytes, arriving).min(Rate::of(bytes, sending).max(ceiling)))
        };
        // The sender is idle between keyframes, so a burst that ended the interval is timed apart.
        let bursts =
            (1..=3).map(|n| Packet { sent: end.sent - params.burst * n, queue: TimeDelta::ZERO });
        let rate =
            bursts.filter(|it| it.sent > start.sent).chain([start]).filter_map(rate_since).max();
        // To say nothing would be to say that the line is clear.
        let rate = rate.or((end.queue >= LONG_QUEUE).then_some(Rate::ZERO));

        let received = f64::from(std::mem::take(&mut self.received));
        let packets = received + f64::from(std::mem::take(&mut self.lost));
        let delivered = received / packets;
        let (queue, round_trip) = (end.queue, now - end.sent);
        self.sample =
            rate.map(|rate| PathSample { taken: now, rate, queue, round_trip, packets, delivered });
    }
}
