//! Whether a viewer is connected, whether it is queued, and what upload it brings.

use swarmcast_proto::Instant;

use super::Metrics;
use super::rendition::Entry;
use crate::observation::AdmissionState;

/// Call [`Self::advance`] before changing any field.
#[derive(Clone, Debug)]
pub struct Presence {
    counted_until: Instant,
    pub admission: AdmissionState,
    pub uplink_bytes_per_sec: u64,
    /// The faults now in force.
    faults: u32,
    /// When its latest absence began, and when it ended or will end.
    absence: (Instant, Instant),
}

impl Presence {
    pub fn new(at: Instant) -> Self {
        Self {
            counted_until: at,
            admission: AdmissionState::Waiting,
            uplink_bytes_per_sec: 0,
            faults: 0,
            absence: (Instant::NEVER, Instant::NEVER),
        }
    }

    /// Counts the time up to `at`.
    pub fn advance(&mut self, at: Instant, metrics: &mut Metrics) {
        let period = self.counted_until..at.max(self.counted_until);
        self.counted_until = period.end;
        if self.faults > 0 {
            return;
        }
        let micros = (period.end - period.start).as_micros() as u64;
        metrics.connected_us += micros;
        metrics.uplink_microbytes += u128::from(self.uplink_bytes_per_sec) * u128::from(micros);
        if self.admission != AdmissionState::Admitted {
            metrics.timeline.queued_by_tick.add_ticks(period.clone());
        }
        metrics.timeline.connected_by_tick.add_ticks(period);
    }

    /// A fault begins.
    pub fn hit(&mut self, at: Instant, metrics: &mut Metrics) {
        self.advance(at, metrics);
        if self.faults == 0 {
            self.absence = (at, Instant::NEVER);
        }
        self.faults += 1;
    }

    /// A fault ends. Returns whether that connected the viewer again.
    pub fn released(&mut self, at: Instant, metrics: &mut Metrics) -> bool {
        self.advance(at, metrics);
        let was_last = self.faults == 1;
        if was_last {
            self.absence.1 = at;
        }
        self.faults = self.faults.saturating_sub(1);
        was_last
    }

    /// Whether a fault came between receiving some of `generation` and its falling due.
    pub fn excuses(&self, generation: &Entry) -> bool {
        let (left, back) = self.absence;
        left < generation.due && (generation.time <= left || generation.due <= back)
    }
}
