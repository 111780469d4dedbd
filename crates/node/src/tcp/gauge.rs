//! Telling our listeners' replies from the rest of the host's. See journal 283.
//!
//! The kernel counts resets and SYN cookies only for the whole host. If a flood at another port
//! draws them, no filter of ours stops them, and the search for its source never ends. So when a
//! search is stuck, a random sample of what comes to our ports is steered to sockets that drop it,
//! and count it. We are then answerable for no more replies than that shows to have come in.

use socket2::{SockRef, Socket};

use super::flood::{CLEAR_SAMPLE, Sampling};
use super::os;

/// A search that has had several suspects for this many ticks is stuck.
const STUCK_TICKS: u32 = 50;
/// The gauges stay for this many ticks after they were last needed.
const LINGER_TICKS: u32 = 1_000;
/// A sample is only so exact, and counting too few replies could break the cap.
const MARGIN: f64 = 2.0;
/// This many replies in a tick may go unexplained by chance.
const CHANCE_REPLIES: usize = 16;

/// Two more sockets on a listener's port, for the suspects that are being sampled and for the rest.
pub(super) struct Gauge {
    /// Each with its count of drops, when that was last read.
    sinks: [(Socket, u32); 2],
}

impl Gauge {
    /// `None` if the system does not allow it. It must be [steered to](os::steer) at once.
    pub fn open(listener: &SockRef) -> Option<Self> {
        Some(Self { sinks: [(os::open_sink(listener)?, 0), (os::open_sink(listener)?, 0)] })
    }

    /// About how many segments have passed the listener's `sampling` since the last call.
    pub fn take_passed(&mut self, sampling: Sampling) -> f64 {
        let [sampled, clear] = self.sinks.each_mut().map(|(sink, last)| {
            let total = os::dropped_segments((&*sink).into()).unwrap_or(*last);
            f64::from(total.wrapping_sub(std::mem::replace(last, total)))
        });
        sampled * sampling.pass_share + clear * f64::from(CLEAR_SAMPLE - 1)
    }
}

/// When gauges are wanted, and what they show.
#[derive(Default)]
pub(super) struct Attribution {
    stuck_ticks: u32,
    ticks_left: u32,
    /// Replies that the gauges have accounted for, and that have not been seen yet.
    credit: f64,
}

impl Attribution {
    pub fn wants_gauges(&self) -> bool {
        self.ticks_left > 0
    }

    /// How many of a tick's `replies` were ours, if so many segments `passed` under this `sampling`.
    pub fn own_replies(
        &mut self,
        replies: usize,
        passed: Option<f64>,
        sampling: Sampling,
    ) -> usize {
        self.stuck_ticks = match sampling.suspects.count_ones() {
            ..2 => self.stuck_ticks.saturating_sub(1),
            _ => STUCK_TICKS.min(self.stuck_ticks + 1),
        };
        let own = passed.map_or(replies, |passed| {
            let credit = self.credit + passed * MARGIN;
            let own = replies.min(credit as usize);
            self.credit = (credit - own as f64).min(f64::from(CLEAR_SAMPLE) * MARGIN * MARGIN);
            own
        });
        let is_needed = self.stuck_ticks == STUCK_TICKS || replies > own + CHANCE_REPLIES;
        self.ticks_left = if is_needed { LINGER_TICKS } else { self.ticks_left.saturating_sub(1) };
        // While nothing gets through, they are other programs'.
        if sampling.drops_everything() { 0 } else { own }
    }
}
