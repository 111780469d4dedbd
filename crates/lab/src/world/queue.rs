//! The drop-tail queue in front of a link.

use swarmcast_proto::{Instant, Rate, TimeDelta};

/// However short the buffer, it holds four full packets.
const LEAST_BUFFER_BYTES: f64 = 4.0 * 1280.0;

/// A first-in, first-out queue, kept as the moment at which it will be empty.
///
/// The buffer is a length of time: other traffic fills its share of a real buffer as well as of
/// the link. A packet's departure is fixed when it is queued, whatever the rate does afterwards.
#[derive(Clone, Debug)]
pub struct Queue {
    /// Nanoseconds, since whole microseconds would misprice short packets on fast links.
    empty_at_ns: i64,
    buffer_ns: i64,
    ns_per_byte: f64,
}

/// A packet's way through a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passage {
    /// How long it stood behind other packets.
    pub waited: TimeDelta,
    /// When its last byte left.
    pub leaves: Instant,
}

impl Queue {
    /// An empty queue.
    pub fn new(rate: Rate, buffer: TimeDelta) -> Self {
        Self { empty_at_ns: 0, buffer_ns: buffer.as_micros() * 1000, ns_per_byte: pace(rate) }
    }

    /// A link that never delays or drops.
    pub fn unlimited() -> Self {
        Self { empty_at_ns: 0, buffer_ns: i64::MAX, ns_per_byte: 0.0 }
    }

    /// Changes the rate for packets that are queued from now on.
    pub fn set_rate(&mut self, rate: Rate) {
        self.ns_per_byte = pace(rate);
    }

    /// Queues a packet, unless there is no room for it.
    #[inline]
    pub fn offer(&mut self, now: Instant, ip_len: usize) -> Option<Passage> {
        let now_ns = now.as_micros() * 1000;
        let waited_ns = (self.empty_at_ns - now_ns).max(0);
        let held_ns = waited_ns + (ip_len as f64 * self.ns_per_byte) as i64;
        if held_ns > self.buffer_ns && held_ns as f64 > LEAST_BUFFER_BYTES * self.ns_per_byte {
            return None;
        }
        self.empty_at_ns = now_ns + held_ns;
        let leaves = now + TimeDelta::micros(held_ns / 1000);
        Some(Passage { waited: TimeDelta::micros(waited_ns / 1000), leaves })
    }
}

fn pace(rate: Rate) -> f64 {
    1e9 / rate.as_bytes_per_sec().max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(ms: i64) -> Instant {
        Instant::ZERO + TimeDelta::millis(ms)
    }

    #[test]
    fn a_burst_is_spaced_at_the_link_rate_and_its_tail_dropped() {
        let mut queue = Queue::new(Rate::kbps(800), TimeDelta::millis(100));
        let passages: Vec<_> = (0..15).filter_map(|_| queue.offer(at_ms(0), 1000)).collect();
        assert_eq!(passages.len(), 10);
        assert_eq!(passages[9], Passage { waited: TimeDelta::millis(90), leaves: at_ms(100) });
        let after_draining = queue.offer(at_ms(500), 1000);
        assert_eq!(after_draining, Some(Passage { waited: TimeDelta::ZERO, leaves: at_ms(510) }));
    }

    #[test]
    fn the_shortest_buffer_holds_four_packets() {
        let mut queue = Queue::new(Rate::kbps(500), TimeDelta::millis(1));
        assert_eq!((0..9).filter_map(|_| queue.offer(at_ms(0), 1280)).count(), 4);
    }
}
