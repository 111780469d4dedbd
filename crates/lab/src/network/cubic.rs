//! A greedy TCP sender with CUBIC (RFC 9438), HyStart and proportional rate reduction (RFC 6937).
//!
//! Its only bottleneck is the queue that it is given, so each segment's fate is known as it is
//! sent, and the flow needs no events of its own. Journal 76 compares it with Linux.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, TimeDelta};

use super::queue::Queue;

const SEGMENT_IP_BYTES: usize = 1500;
/// The round trip while the queue is empty.
const BASE_RTT: TimeDelta = TimeDelta::millis(40);
const INITIAL_WINDOW: f64 = 10.0;
const LEAST_SSTHRESH: f64 = 2.0;
const LEAST_TIMEOUT: TimeDelta = TimeDelta::millis(200);
const MOST_BACKOFFS: u32 = 8;
/// CUBIC's constants: segments per second cubed, the multiplicative decrease, and the segments
/// per round trip that match Reno's mean rate.
const C: f64 = 0.4;
const BETA: f64 = 0.7;
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);
/// Until the first loss, Linux grows the window by at least this share in each round trip.
const LEAST_GROWTH_BEFORE_LOSS: f64 = 0.05;
/// HyStart ends slow start at no smaller window, once the round trip has grown by an eighth.
const HYSTART_LEAST_WINDOW: f64 = 16.0;

/// One connection. Windows are in segments.
#[derive(Clone, Debug)]
pub struct CubicFlow {
    /// The segments that the queue took, oldest first. The rest show as gaps in their numbers.
    acks: VecDeque<Ack>,
    next_seq: u64,
    /// Every earlier segment has been acknowledged or found lost.
    oldest_seq: u64,
    cwnd: f64,
    ssthresh: f64,
    /// The window at the last loss.
    w_max: f64,
    epoch: Option<Epoch>,
    recovery: Option<Recovery>,
    rtt: TimeDelta,
    min_rtt: TimeDelta,
    hystart: HyStart,
    /// The latest acknowledgement or timeout, from which the retransmission timer runs.
    last_event: Instant,
    backoffs: u32,
}

#[derive(Clone, Copy, Debug)]
struct Ack {
    seq: u64,
    sent: Instant,
    arrives: Instant,
    link_time_ns: i64,
}

/// A stretch of congestion avoidance.
#[derive(Clone, Copy, Debug)]
struct Epoch {
    /// When the cubic function reaches `plateau`.
    levels_off: Instant,
    plateau: f64,
    reno_window: f64,
}

#[derive(Clone, Copy, Debug)]
struct Recovery {
    /// It ends when this segment, or a later one, is acknowledged.
    until_seq: u64,
    /// Segments to send for each one delivered, while more than `ssthresh` are in flight.
    pace: f64,
    credit: f64,
}

/// The least round trip among the acknowledgements of the present round.
#[derive(Clone, Copy, Debug, Default)]
struct HyStart {
    round_ends_seq: u64,
    least_rtt: TimeDelta,
    samples: u32,
}

impl HyStart {
    const LEAST_SAMPLES: u32 = 8;

    fn sees_queue(&mut self, seq: u64, next_seq: u64, rtt: TimeDelta, min_rtt: TimeDelta) -> bool {
        if seq >= self.round_ends_seq {
            *self = Self { round_ends_seq: next_seq, least_rtt: rtt, samples: 0 };
        }
        (self.least_rtt, self.samples) = (self.least_rtt.min(rtt), self.samples + 1);
        let threshold = (min_rtt / 8).clamp(TimeDelta::millis(4), TimeDelta::millis(16));
        self.samples > Self::LEAST_SAMPLES && self.least_rtt > min_rtt + threshold
    }
}

impl CubicFlow {
    /// Sends the initial window.
    pub fn start(now: Instant, queue: &mut Queue) -> Self {
        let mut flow = Self {
            acks: VecDeque::new(),
            next_seq: 0,
            oldest_seq: 0,
            cwnd: INITIAL_WINDOW,
            ssthresh: f64::INFINITY,
            w_max: 0.0,
            epoch: None,
            recovery: None,
            rtt: BASE_RTT,
            min_rtt: TimeDelta::secs(60),
            hystart: HyStart::default(),
            last_event: now,
            backoffs: 0,
        };
        flow.send(now, queue);
        flow
    }

    /// Runs up to `until`. Returns how much of the link's time the segments acknowledged meanwhile
    /// had taken, in nanoseconds.
    #[inline]
    pub fn advance(&mut self, until: Instant, queue: &mut Queue) -> i64 {
        let mut link_time_ns = 0;
        loop {
            let now = self.acks.front().map_or_else(|| self.timeout(), |ack| ack.arrives);
            if now > until {
                return link_time_ns;
            }
            match self.acks.pop_front() {
                Some(ack) => {
                    link_time_ns += ack.link_time_ns;
                    self.on_ack(ack);
                }
                None => self.on_timeout(),
            }
            self.last_event = now;
            self.send(now, queue);
        }
    }

    fn in_flight(&self) -> f64 {
        (self.next_seq - self.oldest_seq) as f64
    }

    fn timeout(&self) -> Instant {
        self.last_event + (self.rtt + LEAST_TIMEOUT) * (1 << self.backoffs)
    }

    #[inline]
    fn send(&mut self, now: Instant, queue: &mut Queue) {
        while self.in_flight() + 1.0 <= self.cwnd {
            if let Some(departure) = queue.offer(now, SEGMENT_IP_BYTES) {
                let link_time_ns = queue.link_time_ns(SEGMENT_IP_BYTES);
                let arrives = departure.leaves + BASE_RTT;
                self.acks.push_back(Ack { seq: self.next_seq, sent: now, arrives, link_time_ns });
            }
            self.next_seq += 1;
        }
    }

    #[inline]
    fn on_ack(&mut self, Ack { seq, sent, arrives: now, .. }: Ack) {
        (self.rtt, self.backoffs) = (now - sent, 0);
        self.min_rtt = self.min_rtt.min(self.rtt);
        if self.recovery.take_if(|recovery| seq >= recovery.until_seq).is_some() {
            self.cwnd = self.ssthresh;
        }
        if seq > self.oldest_seq && self.recovery.is_none() {
            self.on_congestion();
            let pace = self.ssthresh / self.in_flight();
            self.recovery = Some(Recovery { until_seq: self.next_seq, pace, credit: 1.0 - pace });
        }
        self.oldest_seq = seq + 1;
        let in_flight = self.in_flight();
        match &mut self.recovery {
            Some(recovery) if in_flight >= self.ssthresh => {
                recovery.credit += recovery.pace;
                self.cwnd = in_flight + recovery.credit.floor();
                recovery.credit = recovery.credit.fract();
            }
            Some(_) => self.cwnd = self.ssthresh.min(in_flight + 2.0),
            None if self.cwnd < self.ssthresh => self.slow_start(seq),
            None => self.avoid_congestion(now),
        }
    }

    fn slow_start(&mut self, seq: u64) {
        self.cwnd += 1.0;
        if self.hystart.sees_queue(seq, self.next_seq, self.rtt, self.min_rtt)
            && self.cwnd >= HYSTART_LEAST_WINDOW
        {
            self.ssthresh = self.cwnd;
        }
    }

    #[inline]
    fn avoid_congestion(&mut self, now: Instant) {
        let (cwnd, plateau) = (self.cwnd, self.w_max.max(self.cwnd));
        let epoch = self.epoch.get_or_insert_with(|| Epoch {
            levels_off: now + TimeDelta::from_secs_f64(((plateau - cwnd) / C).cbrt()),
            plateau,
            reno_window: cwnd,
        });
        epoch.reno_window += ALPHA / cwnd;
        let past_plateau_s = (now + self.min_rtt - epoch.levels_off).as_secs_f64();
        let target = (epoch.plateau + C * past_plateau_s.powi(3)).max(epoch.reno_window);
        let least_growth = if self.w_max == 0.0 { LEAST_GROWTH_BEFORE_LOSS } else { 0.0 };
        self.cwnd += ((target - cwnd) / cwnd).clamp(least_growth, 0.5);
    }

    fn on_congestion(&mut self) {
        // Fast convergence: a flow that is losing ground gives up more of it.
        let shrink = if self.cwnd < self.w_max { (1.0 + BETA) / 2.0 } else { 1.0 };
        (self.w_max, self.epoch) = (self.cwnd * shrink, None);
        self.ssthresh = (self.cwnd * BETA).floor().max(LEAST_SSTHRESH);
    }

    /// Everything in flight was dropped.
    fn on_timeout(&mut self) {
        if self.backoffs == 0 && self.recovery.is_none() {
            self.on_congestion();
        }
        (self.cwnd, self.w_max, self.recovery) = (1.0, 0.0, None);
        self.oldest_seq = self.next_seq;
        self.backoffs = (self.backoffs + 1).min(MOST_BACKOFFS);
    }
}
