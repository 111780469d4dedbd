//! The origin never sends more than its cap in any second.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, Rate, TimeDelta};

/// Follows every packet that leaves the origin's host, across restarts.
#[derive(Clone, Debug)]
pub struct Cap {
    cap_bytes: u64,
    last_second: VecDeque<(Instant, u32)>,
    last_second_bytes: u64,
    peak_bytes: u64,
}

impl Cap {
    /// Nothing has been sent yet.
    pub fn new(cap: Rate) -> Self {
        let cap_bytes = cap.as_bytes_per_sec();
        Self { cap_bytes, last_second: VecDeque::new(), last_second_bytes: 0, peak_bytes: 0 }
    }

    /// Whether sending `ip_bytes` at `at` keeps the promise.
    pub fn admits(&mut self, at: Instant, ip_bytes: u32) -> bool {
        self.admits_between(at, at, ip_bytes)
    }

    /// The same for bytes that left at some time from `since` to `at`. They count towards a second
    /// only if they surely left within it, so a watcher that is held up raises no false alarm.
    pub fn admits_between(&mut self, since: Instant, at: Instant, ip_bytes: u32) -> bool {
        self.last_second.push_back((since, ip_bytes));
        self.last_second_bytes += u64::from(ip_bytes);
        while let Some(&(sent, bytes)) = self.last_second.front()
            && at - sent >= TimeDelta::secs(1)
        {
            self.last_second.pop_front();
            self.last_second_bytes -= u64::from(bytes);
        }
        self.peak_bytes = self.peak_bytes.max(self.last_second_bytes);
        self.last_second_bytes <= self.cap_bytes
    }

    /// The busiest sliding second, as a share of the cap.
    pub fn peak(&self) -> f64 {
        self.peak_bytes as f64 / self.cap_bytes as f64
    }
}
