//! What a connection between two browsers can carry. See `journal/42-narrow-links.md`.
//!
//! A browser's SCTP halves its window at every loss, whatever the uplink has to spare, so such a
//! connection has a limit of its own. What is asked beyond it only queues, ahead of fresher packets.

use swarmcast_codec::MAX_BLOCKS;

use crate::stream::generation::max_block_len;
use crate::token_bucket::TokenBucket;
use crate::{Instant, Rate, TimeDelta};

/// The share of a connection that bookings may take, and that they and pulls may together.
const BOOKED_SHARE: f32 = 0.78;
const USED_SHARE: f32 = 0.93;
/// Pulls may be saved up for this many windows.
const PULL_WINDOWS: f32 = 2.0;
/// So little loss cannot be told from none, nor so short a round trip from a busy page.
const LEAST_LOSS: f32 = 0.000_5;
const MIN_RTT: TimeDelta = TimeDelta::millis(10);
/// The packets that a connection may have unacknowledged: when it is new, and at least.
const FIRST_WINDOW: u8 = 10;
const LEAST_WINDOW: f32 = 3.0;

pub(crate) struct SctpModel {
    /// The least that has been seen.
    pub rtt: TimeDelta,
    /// The most lanes to book.
    pub lanes: u8,
    /// Packets that may be pulled now.
    pulls: TokenBucket,
    /// They have run out, and none may be pulled until a window has been saved up. A request for each
    /// packet as it fell due would fill a thin uplink, which slows every connection. See journal 106.
    is_refilling: bool,
}

impl SctpModel {
    pub fn new(now: Instant) -> Self {
        let pulls = TokenBucket::new(FIRST_WINDOW.into(), now);
        Self { rtt: TimeDelta::millis(300), lanes: 3, pulls, is_refilling: false }
    }

    pub fn has_room(&self) -> bool {
        !self.is_refilling
    }

    /// As much of a pull as the connection has room for.
    pub fn allow(&mut self, count: u8) -> u8 {
        let count = count.min(self.pulls.level() as u8);
        self.pulls.take(count.into());
        self.is_refilling |= self.pulls.level() < 1.0;
        count
    }

    /// Works the limits out again, for a connection of which `booked` lanes are taken.
    pub fn review(&mut self, now: Instant, rtt: TimeDelta, loss: f32, booked: u8, bitrate: Rate) {
        self.rtt = self.rtt.min(rtt.max(MIN_RTT));
        // Reno's mean window, which is what Chromium was measured to keep.
        let window = loss.max(LEAST_LOSS).sqrt().recip().max(LEAST_WINDOW);
        let per_sec = window / self.rtt.as_secs_f64() as f32;
        let lane_per_sec =
            bitrate.as_bytes_per_sec() as f32 / (MAX_BLOCKS * max_block_len(true)) as f32;
        self.lanes = ((per_sec * BOOKED_SHARE / lane_per_sec).round() as u8).max(1);
        let spare = per_sec * USED_SHARE - f32::from(booked) * lane_per_sec;
        self.pulls.fill(now, spare.max(lane_per_sec / 2.0), window * PULL_WINDOWS);
        self.is_refilling &= self.pulls.level() < window.min(FIRST_WINDOW.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kbit/s that would be asked of a connection, by booking and by pull, of a 2 Mbit/s stream.
    fn most_asked(round_trip_ms: i64, loss: f32) -> u64 {
        let (mut sctp, mut pulled) = (SctpModel::new(Instant::ZERO), 0);
        for tenth in 1..=1_000 {
            let (now, booked) = (Instant::ZERO + TimeDelta::millis(100 * tenth), sctp.lanes);
            sctp.review(now, TimeDelta::millis(round_trip_ms), loss, booked, Rate::kbps(2_000));
            pulled += u64::from(sctp.allow(u8::MAX));
        }
        let pulls = Rate::of(pulled * max_block_len(true) as u64, TimeDelta::secs(100));
        u64::from(sctp.lanes) * 2_000 / 32 + pulls.as_kbps()
    }

    #[test]
    fn a_link_is_asked_for_most_of_what_chromium_carries_and_no_more() {
        for (round_trip_ms, measured_kbps) in [(30, 1_223), (100, 413), (200, 219)] {
            let asked = most_asked(round_trip_ms, 0.05);
            assert!((measured_kbps * 3 / 4..measured_kbps).contains(&asked), "{asked}");
        }
    }

    #[test]
    fn a_viewer_that_is_far_behind_asks_for_a_window_at_a_time() {
        let (mut sctp, mut requests) = (SctpModel::new(Instant::ZERO), Vec::new());
        for tenth in 1..=100 {
            let (now, booked) = (Instant::ZERO + TimeDelta::millis(100 * tenth), sctp.lanes);
            sctp.review(now, TimeDelta::millis(110), 0.05, booked, Rate::kbps(2_000));
            requests.extend(sctp.has_room().then(|| sctp.allow(u8::MAX)));
        }
        assert!(requests.len() > 5 && requests.iter().all(|&it| it >= 4), "{requests:?}");
    }

    #[test]
    fn a_link_without_loss_may_carry_the_whole_stream() {
        assert!(most_asked(100, 0.0) > 2_500);
    }
}
