//! The measure of a cap.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, TimeDelta};

/// The most bytes that a host has sent in any one second.
#[derive(Default)]
pub(crate) struct SlidingSecond {
    packets: VecDeque<(Instant, usize)>,
    bytes: usize,
    pub peak: usize,
}

impl SlidingSecond {
    pub fn count(&mut self, now: Instant, len: usize) {
        self.packets.push_back((now, len));
        self.bytes += len;
        let is_old = |(at, _): &&(Instant, usize)| now - *at >= TimeDelta::secs(1);
        while let Some(&(_, len)) = self.packets.front().filter(is_old) {
            self.packets.pop_front();
            self.bytes -= len;
        }
        self.peak = self.peak.max(self.bytes);
    }
}
