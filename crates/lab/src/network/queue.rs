//! The drop-tail queue in front of a link.

use std::sync::Arc;

use swarmcast_proto::{Instant, Rate, TimeDelta};

use crate::scenario::LinkTrace;

/// However short the buffer, it holds four full packets.
const LEAST_BUFFER_BYTES: f64 = 4.0 * 1280.0;

/// A first-in, first-out queue, kept as the moment at which it will be empty.
///
/// The buffer is a length of time: other traffic fills its share of a real buffer as well as of
/// the link. A packet's departure is fixed when it is queued, whatever the rate does afterwards.
///
/// The queue runs on the link's clock. That is real time, unless the link follows a trace: then
/// it moves on by the same amount at each delivery opportunity, so that on it the rate is even.
#[derive(Clone, Debug)]
pub struct Queue {
    /// Nanoseconds, since whole microseconds would misprice short packets on fast links.
    empty_at_ns: i64,
    buffer_ns: i64,
    ns_per_byte: f64,
    trace: Option<Box<TraceClock>>,
}

#[derive(Clone, Debug)]
struct TraceClock {
    trace: Arc<LinkTrace>,
    /// When the trace began, which is before the run did.
    began: Instant,
    ns_per_opportunity: i64,
}

impl TraceClock {
    fn read_ns(&self, now: Instant) -> i64 {
        self.trace.first_from(now - self.began) * self.ns_per_opportunity
    }

    /// The moment of the opportunity in which the clock passes `ns`.
    fn passes(&self, ns: i64) -> Instant {
        self.began + self.trace.time_of(ns / self.ns_per_opportunity)
    }
}

/// A packet's way through a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Departure {
    /// How long it waited for its first byte to leave.
    pub waited: TimeDelta,
    /// When its last byte left.
    pub leaves: Instant,
}

impl Queue {
    /// An empty queue.
    pub fn new(rate: Rate, buffer: TimeDelta) -> Self {
        Self {
            empty_at_ns: 0,
            buffer_ns: buffer.as_micros() * 1000,
            ns_per_byte: pace(rate),
            trace: None,
        }
    }

    /// A link that never delays or drops.
    pub fn unlimited() -> Self {
        Self { empty_at_ns: 0, buffer_ns: i64::MAX, ns_per_byte: 0.0, trace: None }
    }

    /// Makes the link deliver as `trace` does, from `start` into it on, at the same mean rate.
    pub fn following(self, trace: Arc<LinkTrace>, start: TimeDelta) -> Self {
        let ns_per_opportunity = (trace.period().as_micros() * 1000 / trace.opportunities()).max(1);
        let clock = TraceClock { trace, began: Instant::ZERO - start, ns_per_opportunity };
        Self { trace: Some(Box::new(clock)), ..self }
    }

    /// What the link's clock shows at `now`.
    #[inline]
    pub fn link_clock_ns(&self, now: Instant) -> i64 {
        self.trace.as_ref().map_or(now.as_micros() * 1000, |clock| clock.read_ns(now))
    }

    /// How long a packet takes to send, on the link's clock.
    #[inline]
    pub fn link_time_ns(&self, ip_len: usize) -> i64 {
        (ip_len as f64 * self.ns_per_byte) as i64
    }

    /// Changes the rate for packets that are queued from now on.
    pub fn set_rate(&mut self, rate: Rate) {
        self.ns_per_byte = pace(rate);
    }

    /// Gives it another rate and buffer, or no limit at all, for packets that are queued from now on.
    pub fn set_limit(&mut self, limit: Option<(Rate, TimeDelta)>) {
        let new = limit.map_or_else(Self::unlimited, |(rate, buffer)| Self::new(rate, buffer));
        (self.buffer_ns, self.ns_per_byte) = (new.buffer_ns, new.ns_per_byte);
    }

    /// Queues a packet, unless there is no room for it.
    #[inline]
    pub fn offer(&mut self, now: Instant, ip_len: usize) -> Option<Departure> {
        let now_ns = self.link_clock_ns(now);
        let waited_ns = (self.empty_at_ns - now_ns).max(0);
        let held_ns = waited_ns + self.link_time_ns(ip_len);
        if held_ns > self.buffer_ns && held_ns as f64 > LEAST_BUFFER_BYTES * self.ns_per_byte {
            return None;
        }
        self.empty_at_ns = now_ns + held_ns;
        Some(match &self.trace {
            None => Departure {
                waited: TimeDelta::micros(waited_ns / 1000),
                leaves: now + TimeDelta::micros(held_ns / 1000),
            },
            Some(clock) => Departure {
                waited: clock.passes(now_ns + waited_ns) - now,
                leaves: clock.passes(now_ns + (held_ns - 1).max(0)),
            },
        })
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
        let departures: Vec<_> = (0..15).filter_map(|_| queue.offer(at_ms(0), 1000)).collect();
        assert_eq!(departures.len(), 10);
        assert_eq!(departures[9], Departure { waited: TimeDelta::millis(90), leaves: at_ms(100) });
        let after_draining = queue.offer(at_ms(500), 1000);
        assert_eq!(after_draining, Some(Departure { waited: TimeDelta::ZERO, leaves: at_ms(510) }));
    }

    #[test]
    fn a_trace_keeps_its_times_and_its_opportunities_are_scaled_to_the_mean_rate() {
        // Three opportunities in 100 ms, each of 2,000 bytes at this rate, and we start 5 ms in.
        let trace = Arc::new("10\n10\n100\n".parse().unwrap());
        let mut queue = Queue::new(Rate::kbps(480), TimeDelta::millis(200))
            .following(trace, TimeDelta::millis(5));
        let mut leave = |now_ms, packets| {
            let departures = (0..packets).filter_map(|_| queue.offer(at_ms(now_ms), 1000));
            departures.map(|it| it.leaves.as_micros() / 1000).collect::<Vec<_>>()
        };
        assert_eq!(leave(0, 20), [5, 5, 5, 5, 95, 95, 105, 105, 105, 105, 195, 195]);
        assert_eq!(leave(995, 3), [995, 995, 1005], "unused opportunities are not saved up");
    }

    #[test]
    fn the_shortest_buffer_holds_four_packets() {
        let mut queue = Queue::new(Rate::kbps(500), TimeDelta::millis(1));
        assert_eq!((0..9).filter_map(|_| queue.offer(at_ms(0), 1280)).count(), 4);
    }
}
