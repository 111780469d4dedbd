//! Timing a child's probe train.

use crate::wire::{Probe, ProbeResult};
use crate::{ConnectionId, Instant, TimeDelta};

/// A train is over once nothing of it has come for this long. Its tail is often dropped.
const TAIL: TimeDelta = TimeDelta::millis(90);

/// Fits a line through a train's arrival times. The slope is the time that one packet takes on the
/// child's uplink; loss only removes points, and jitter averages out.
struct Train {
    id: u8,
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

    pub fn timing(&self) -> Option<ProbeResult> {
        let [n, x, y, xx, xy, yy] = self.sums;
        let (xx, xy, yy) = (xx - x * x / n, xy - x * y / n, yy - y * y / n);
        (n >= 3.0 && xx > 0.0).then(|| {
            let slope = xy / xx;
            let error = ((yy - slope * xy).max(0.0) / (n - 2.0) / xx).sqrt();
            ProbeResult { train: self.id, gap_us: slope as u32, error_us: error as u32 }
        })
    }
}

/// The trains that are arriving, at most one from each child.
#[derive(Default)]
pub(crate) struct Trains(Vec<(ConnectionId, Train)>);

impl Trains {
    pub fn add(&mut self, now: Instant, conn: ConnectionId, probe: Probe) {
        self.0.retain(|(owner, train)| *owner != conn || train.id == probe.train);
        let index = self.0.iter().position(|(owner, _)| *owner == conn).unwrap_or_else(|| {
            self.0.push((conn, Train::new(probe.train, now)));
            self.0.len() - 1
        });
        self.0[index].1.add(now, probe);
    }

    pub fn forget(&mut self, conn: ConnectionId) {
        self.0.retain(|(owner, _)| *owner != conn);
    }

    pub fn next_end(&self) -> Instant {
        self.0.iter().map(|(_, train)| train.ends()).min().unwrap_or(Instant::NEVER)
    }

    /// A train that is over, and its timing if enough of it came.
    #[inline]
    pub fn pop_ended(&mut self, now: Instant) -> Option<(ConnectionId, Option<ProbeResult>)> {
        let index = self.0.iter().position(|(_, train)| train.ends() <= now)?;
        let (conn, train) = self.0.swap_remove(index);
        Some((conn, train.timing()))
    }
}
