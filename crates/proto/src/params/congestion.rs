//! Chosen in journals 89 to 91.

use crate::{Rate, TimeDelta};

params! {
    /// Measuring a line in both directions, and staying within it.
    pub struct CongestionParams {
        /// The downlink's capacity, and the circuit breaker.
        downlink: DownlinkParams = DownlinkParams::DEFAULT,
        /// Forwarding less when the processor is short.
        processor: ProcessorParams = ProcessorParams::DEFAULT,
    }
}

params! {
    /// Chosen in journal 89.
    pub struct DownlinkParams {
        /// The delivery rate is sampled over intervals of this length.
        interval: TimeDelta = TimeDelta::millis(300),
        /// The line is saturated when most paths deliver less than this share of their sending
        /// rate, which 10% random loss seldom brings about...
        saturated_below: f64 = 0.87,
        /// ...and the mean arrival rate is above this share of the peak, as on a link never idle.
        min_utilisation: f64 = 0.7,
        /// Below this share, a level delivery rate will do in place of evenly spaced packets.
        flooded_below: f64 = 0.6,
        /// The receive budget's first rise after saturation. Each further rise is twice the last...
        probe_step: f64 = 0.02,
        /// ...up to this multiple of the most that has been delivered.
        probe_gain: f64 = 1.4,
        /// What was sent in excess of the capacity is taken out of the budget over this time.
        drain_time: TimeDelta = TimeDelta::secs(3),
        /// A line must carry this multiple of the stream, since some packets are of no use.
        breaker_headroom: f64 = 1.1,
        /// The circuit breaker opens once a saturated line has fallen this far behind the stream.
        breaker_backlog: TimeDelta = TimeDelta::millis(2_500),
        /// It stays open this long at first, and twice as long after each failed trial...
        breaker_min_wait: TimeDelta = TimeDelta::secs(8),
        /// ...up to this long.
        breaker_max_wait: TimeDelta = TimeDelta::secs(60),
    }
}

params! {
    /// Chosen in journal 91.
    pub struct ProcessorParams {
        /// A viewer forwards less after a second in which it was busy for more than this share.
        max_busy: f64 = 0.75,
        /// It then sends this share of what it did...
        decrease: f64 = 0.7,
        /// ...or this much, from which the limit can grow again.
        min_limit: Rate = Rate::kbps(30),
        /// The limit is multiplied by this after each second in which it was not.
        increase: f64 = 1.25,
    }
}
