//! Keeps the copy from filling a line that is slower than the cap. See journals 4550 and 6303.
//!
//! Like LEDBAT, it slows down when the round trip grows, which is before viewers lose packets. Backfill
//! gives way at the first sign of a queue, and the live copy only when the queue is long.

use crate::{Instant, Rate, TimeDelta};

const INTERVAL: TimeDelta = TimeDelta::millis(200);
/// The least round trip is forgotten after one or two of these, since routes change.
const BASE_PERIOD: TimeDelta = TimeDelta::secs(60);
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
const GROWTH: f64 = 1.35;
/// For this long after a cut the line's rate is taken to be near, and the limit grows slowly.
const CAUTION_TIME: TimeDelta = TimeDelta::secs(10);
const CAUTIOUS_GROWTH: f64 = 1.06;
/// The limit stays within this many times what is being sent, since more has not been tried.
const UNTRIED: f64 = 4.0;
const FIRST_LIMIT: Rate = Rate::kbps(1_000);
/// However full the cap or the line, the origins can still tell each other what they lack.
pub(super) const LEAST_RATE: Rate = Rate::kbps(32);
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
    sent_chunks: usize,
    lost_chunks: usize,
    last_cut: Instant,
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
            sent_chunks: 0,
            lost_chunks: 0,
            last_cut: Instant::LONG_AGO,
        }
    }

    pub fn on_chunk_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
        self.sent_chunks += 1;
    }

    pub fn on_receipt(&mut self, round_trip: TimeDelta, lost_chunks: usize) {
        let fall = (self.round_trip - round_trip).clamp(TimeDelta::ZERO, LONG_QUEUE);
        self.jitter += (fall * 2 - self.jitter) / 16;
        self.round_trip = round_trip;
        self.recent[0] = self.recent[0].min(round_trip);
        self.samples.rotate_right(1);
        self.samples[0] = round_trip;
        self.base[0] = self.base[0].min(round_trip);
        self.lost_chunks += lost_chunks;
    }

    /// The live copy needs this rate.
    pub fn update(&mut self, now: Instant, live: Rate) {
        let is_cautious = now - self.last_cut < CAUTION_TIME;
        // On a line that has shown no queue, the live copy need not wait for the limit to grow.
        if !is_cautious {
            self.limit = self.limit.max(live.scaled(2.0));
        }
        if now - self.began < INTERVAL {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.began, now);
        let latest = Rate::of(std::mem::take(&mut self.sent_bytes), elapsed);
        self.sent_rate = (self.sent_rate + latest).scaled(0.5);
        if self.recent[0] == NO_SAMPLE {
            return;
        }
        self.recent[0] = self.samples.into_iter().fold(self.recent[0], TimeDelta::min);
        // One late receipt may be the other origin's pause, so a long queue must show twice.
        let unqueued = self.base[0].min(self.base[1]) + self.jitter * 2;
        let [queue, earlier_queue] = self.recent.map(|it| it - unqueued);
        self.recent = [NO_SAMPLE, self.recent[0]];
        if now - self.base_began > BASE_PERIOD {
            (self.base, self.base_began) = ([NO_SAMPLE, self.base[0]], now);
        }
        if self.limit < LEAST_LOSSY_RATE {
            (self.sent_chunks, self.lost_chunks) = (0, 0);
        }
        // Two standard deviations tell a heavy loss from a few chunks, and a light one from many.
        let usual = self.sent_chunks as f64 * USUAL_LOSS;
        let is_lossy = self.lost_chunks as f64 > usual + 2.0 * usual.sqrt() + 1.0;
        let lost_share = (self.lost_chunks as f64 / self.sent_chunks.max(1) as f64).min(0.5);
        if is_lossy || self.sent_chunks >= LOSS_SAMPLE {
            (self.sent_chunks, self.lost_chunks) = (0, 0);
        }
        let delivered = self.limit.min(self.sent_rate).scaled(1.0 - lost_share);
        let cut = delivered.scaled(CUT).max(LEAST_RATE);
        // Manifests alone make no queue, and their rate says nothing of what the line would carry.
        let is_idle = self.sent_rate < LEAST_LOSSY_RATE.min(self.limit.scaled(0.5));
        if (queue > SHORT_QUEUE && !is_idle) || is_lossy {
            let is_long = queue.min(earlier_queue) > LONG_QUEUE;
            self.limit = if is_long { cut } else { cut.max(live.min(self.limit)) };
            self.last_cut = now;
        } else if lost_share < USUAL_LOSS * 1.5 {
            let most = self.sent_rate.max(live).scaled(UNTRIED).max(FIRST_LIMIT);
            let growth = if is_cautious { CAUTIOUS_GROWTH } else { GROWTH };
            self.limit = self.limit.scaled(growth).min(most);
        }
    }
}
