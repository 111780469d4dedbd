//! Keeps the copy from filling a line that is slower than the cap. See journals 4550, 6303 and 7103.
//!
//! Like LEDBAT, it slows down when the round trip grows, which is before viewers lose packets. What
//! catches up gives way at the first sign of a queue, and what keeps up with new video only when the queue is long.

use super::lane::Settled;
use crate::{Instant, Rate, TimeDelta};

const INTERVAL: TimeDelta = TimeDelta::millis(200);
/// The least round trip is forgotten after one or two of these, since routes change.
const BASE_PERIOD: TimeDelta = TimeDelta::secs(60);
/// A delay that stays for this long, with next to nothing being sent, is a longer route and no queue of ours.
const DRAIN_TIME: TimeDelta = TimeDelta::secs(2);
/// A queue is the least of an interval's round trips, and of at least so many, however little is sent.
const LEAST_SAMPLES: usize = 4;
const SHORT_QUEUE: TimeDelta = TimeDelta::millis(30);
const LONG_QUEUE: TimeDelta = TimeDelta::millis(100);
/// A line that drops packets and queues none shows itself by losing clearly more than this share.
const USUAL_LOSS: f64 = 0.1;
/// Below this rate losses are too few to judge by, and are hardly the copy's doing.
const LEAST_LOSSY_RATE: Rate = Rate::kbps(200);
/// Losses are counted afresh after so many chunks.
const LOSS_SAMPLE: usize = 100;
const CUT: f64 = 0.7;
/// Loss shows much later than a queue does, and viewers share it.
const LOSSY_CUT: f64 = 0.5;
const GROWTH: f64 = 1.35;
/// For this long after a cut the line's rate is taken to be near, and the limit grows slowly.
const CAUTION_TIME: TimeDelta = TimeDelta::secs(10);
const CAUTIOUS_GROWTH: f64 = 1.06;
/// The limit stays within this many times what is being sent, since more has not been tried.
const UNTRIED: f64 = 4.0;
const FIRST_LIMIT: Rate = Rate::kbps(1_000);
/// However full the cap or the line, the origins can still tell each other what they lack.
pub(super) const LEAST_RATE: Rate = Rate::kbps(32);
/// Input goes in rounds, with a pause after each, so it needs this many times its own rate.
const INPUT_HEADROOM: f64 = 3.0;
/// The highest rate that has been tried counts for this much an interval later, so it outlasts those pauses.
const MEMORY: f64 = 0.97;
/// With no tick for this long, this machine has stood still.
const STANDSTILL: TimeDelta = TimeDelta::millis(250);
/// With no receipt for this long, the other has, or the line has been cut.
const OUTAGE: TimeDelta = TimeDelta::millis(600);
const NO_SAMPLE: TimeDelta = TimeDelta::secs(3_600);

pub(super) struct Pace {
    pub limit: Rate,
    /// What has been sent lately.
    pub sent_rate: Rate,
    /// The latest.
    pub round_trip: TimeDelta,
    /// How much one differs from the last, smoothed. It goes by the falls, which a growing queue lacks.
    pub jitter: TimeDelta,
    /// The least round trip in this interval, and in the one before.
    recent: [TimeDelta; 2],
    /// The latest round trips, newest first.
    samples: [TimeDelta; LEAST_SAMPLES],
    /// The least by [`BASE_PERIOD`].
    base: [TimeDelta; 2],
    base_began: Instant,
    began: Instant,
    sent_bytes: u64,
    /// Those whose fate is known. Against those that have been sent, a batch's losses would seem heavy after its end.
    settled_chunks: usize,
    lost_chunks: usize,
    last_cut: Instant,
    /// The last that was for a long queue or for loss.
    last_overload: Instant,
    /// Since when the limit has been the least.
    least_since: Instant,
    tried: Rate,
    /// What the live copy needed at the last tick, and when that was.
    live: Rate,
    ticked: Instant,
    last_receipt: Instant,
    /// When a standstill or an outage last ended. What was sent before then says nothing of the line.
    resumed: Instant,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: FIRST_LIMIT,
            sent_rate: Rate::ZERO,
            round_trip: TimeDelta::ZERO,
            jitter: TimeDelta::ZERO,
            recent: [NO_SAMPLE, TimeDelta::ZERO],
            samples: [NO_SAMPLE; LEAST_SAMPLES],
            base: [NO_SAMPLE; 2],
            base_began: now,
            began: now,
            sent_bytes: 0,
            settled_chunks: 0,
            lost_chunks: 0,
            last_cut: Instant::LONG_AGO,
            last_overload: Instant::LONG_AGO,
            least_since: Instant::NEVER,
            tried: Rate::ZERO,
            live: Rate::ZERO,
            ticked: now,
            last_receipt: now,
            resumed: Instant::LONG_AGO,
        }
    }

    /// Or zero, until there has been one.
    pub fn least_round_trip(&self) -> TimeDelta {
        self.round_trip.min(self.base[0]).min(self.base[1])
    }

    pub fn on_chunk_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
    }

    /// The receipt is for a packet that was `sent` then.
    pub fn on_receipt(
        &mut self,
        now: Instant,
        sent: Instant,
        round_trip: TimeDelta,
        settled: Settled,
    ) {
        let silence = now - std::mem::replace(&mut self.last_receipt, now);
        if now - self.ticked > STANDSTILL || silence > OUTAGE {
            self.resumed = now;
        }
        if sent < self.resumed {
            return;
        }
        let fall = (self.round_trip - round_trip).clamp(TimeDelta::ZERO, LONG_QUEUE);
        self.jitter += (fall * 2 - self.jitter) / 16;
        self.round_trip = round_trip;
        self.recent[0] = self.recent[0].min(round_trip);
        self.samples.rotate_right(1);
        self.samples[0] = round_trip;
        self.base[0] = self.base[0].min(round_trip);
        self.settled_chunks += settled.arrived + settled.lost;
        self.lost_chunks += settled.lost;
    }

    /// The live copy needs this rate, and `input` is being saved at that one.
    pub fn update(&mut self, now: Instant, live: Rate, input: Rate) {
        if now - std::mem::replace(&mut self.ticked, now) > STANDSTILL {
            self.resumed = now;
        }
        let is_cautious = now - self.last_cut < CAUTION_TIME;
        let steady = live + input.scaled(INPUT_HEADROOM);
        // New video need not wait for the limit to grow, unless the line has shown that it cannot carry that.
        // It has shown nothing of a live copy that has only just begun, as at a takeover.
        let has_begun = live > std::mem::replace(&mut self.live, live).scaled(2.0);
        self.limit = self.limit.max(match () {
            _ if !is_cautious => steady + live,
            _ if now - self.last_overload >= CAUTION_TIME => steady,
            _ if has_begun => live,
            _ => Rate::ZERO,
        });
        if now - self.began < INTERVAL {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.began, now);
        let latest = Rate::of(std::mem::take(&mut self.sent_bytes), elapsed);
        self.sent_rate = (self.sent_rate + latest).scaled(0.5);
        self.tried = self.tried.scaled(MEMORY).max(self.sent_rate);
        if self.recent[0] == NO_SAMPLE {
            return;
        }
        self.recent[0] = self.samples.into_iter().fold(self.recent[0], TimeDelta::min);
        // One late receipt may be the other origin's pause, so a long queue must show twice.
        let unqueued = self.base[0].min(self.base[1]) + self.jitter * 2;
        let [queue, earlier_queue] = self.recent.map(|it| it - unqueued);
        self.recent = [NO_SAMPLE, self.recent[0]];
        self.least_since =
            if self.limit > LEAST_RATE { Instant::NEVER } else { self.least_since.min(now) };
        if now - self.least_since > DRAIN_TIME {
            (self.base, self.base_began, self.least_since) = ([self.recent[1]; 2], now, now);
        } else if now - self.base_began > BASE_PERIOD {
            (self.base, self.base_began) = ([NO_SAMPLE, self.base[0]], now);
        }
        if self.limit < LEAST_LOSSY_RATE {
            (self.settled_chunks, self.lost_chunks) = (0, 0);
        }
        // Two standard deviations tell a heavy loss from a few chunks, and a light one from many.
        let usual = self.settled_chunks as f64 * USUAL_LOSS;
        let is_lossy = self.lost_chunks as f64 > usual + 2.0 * usual.sqrt() + 1.0;
        let lost_share = (self.lost_chunks as f64 / self.settled_chunks.max(1) as f64).min(0.5);
        if is_lossy || self.settled_chunks >= LOSS_SAMPLE {
            (self.settled_chunks, self.lost_chunks) = (0, 0);
        }
        let delivered = self.limit.min(self.tried).scaled(1.0 - lost_share);
        let cut = delivered.scaled(if is_lossy { LOSSY_CUT } else { CUT }).max(LEAST_RATE);
        // Manifests alone make no queue, and their rate says nothing of what the line would carry.
        let is_idle = self.sent_rate < LEAST_LOSSY_RATE.min(self.limit.scaled(0.5));
        if (queue > SHORT_QUEUE && !is_idle) || is_lossy {
            let is_long = queue.min(earlier_queue) > LONG_QUEUE;
            self.limit = if is_long { cut } else { cut.max(live.min(self.limit)) };
            self.last_cut = now;
            self.last_overload = if is_long || is_lossy { now } else { self.last_overload };
        } else if lost_share < USUAL_LOSS * 1.5 {
            let most = self.tried.max(live + input).scaled(UNTRIED).max(FIRST_LIMIT);
            let growth = if is_cautious { CAUTIOUS_GROWTH } else { GROWTH };
            self.limit = self.limit.scaled(growth).min(most);
        }
    }
}
