//! When each part of a recording would have been live.

use std::time::Duration;

use crate::ts::{Packet, PcrStep, PcrTracker};

/// Follows the first program clock in a file.
#[derive(Default)]
pub(super) struct Schedule {
    pcr: PcrTracker,
    elapsed: Duration,
}

impl Schedule {
    /// How long after the beginning these packets would have been live.
    pub fn due(&mut self, packets: &[u8]) -> Duration {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            if let Some(PcrStep::Advance(step)) = self.pcr.push(packet) {
                self.elapsed += step;
            }
        }
        self.elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ts::samples::clock_reading;

    #[test]
    fn a_file_is_paced_by_its_clock_and_carries_on_across_jumps() {
        let mut schedule = Schedule::default();
        let due_ms = [5_000, 5_040, 5_100, 0, 50, 900_000, 900_025]
            .map(|ms| schedule.due(&clock_reading(ms * 90)).as_millis());
        assert_eq!(due_ms, [0, 40, 100, 100, 150, 150, 175]);
    }
}
