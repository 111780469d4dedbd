//! Timing a child's probe train.

use crate::wire::{Probe, Timing};
use crate::{Instant, Span};

/// A train is over once nothing of it has come for this long. Its tail is often dropped.
const TAIL: Span = Span::millis(90);

/// Fits a line through a train's arrival times. The slope is the time that one packet takes on the
/// child's uplink; loss only removes points, and jitter averages out.
pub(super) struct Train {
    pub id: u8,
    first: Instant,
    ends: Instant,
    /// Sums of 1, x, y, x², xy and y², where x is a packet's place and y its arrival in µs.
    sums: [f64; 6],
}

impl Train {
    pub fn new(id: u8, now: Instant) -> Self {
        Self { id, first: now, ends: now, sums: [0.0; 6] }
    }

    pub fn add(&mut self, now: Instant, probe: Probe) {
        let (x, y) = (-f64::from(probe.left), (now - self.first).as_micros() as f64);
        for (sum, term) in self.sums.iter_mut().zip([1.0, x, y, x * x, x * y, y * y]) {
            *sum += term;
        }
        self.ends = now + if probe.left == 0 { TAIL / 3 } else { TAIL };
    }

    pub fn ends(&self) -> Instant {
        self.ends
    }

    pub fn timing(&self) -> Option<Timing> {
        let [n, x, y, xx, xy, yy] = self.sums;
        let (xx, xy, yy) = (xx - x * x / n, xy - x * y / n, yy - y * y / n);
        (n >= 3.0 && xx > 0.0).then(|| {
            let slope = xy / xx;
            let error = ((yy - slope * xy).max(0.0) / (n - 2.0) / xx).sqrt();
            Timing { train: self.id, gap_us: slope as u32, error_us: error as u32 }
        })
    }
}
