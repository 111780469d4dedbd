//! When each part of a recording would have been live.

use std::time::Duration;

use crate::ts::Packet;

/// A program clock that moves further than this between readings has been reset.
const LONGEST_CLOCK_STEP: Duration = Duration::from_secs(2);

/// Follows the first program clock in a file.
#[derive(Default)]
pub(super) struct Schedule {
    last_reading: Option<(u16, Duration)>,
    elapsed: Duration,
}

impl Schedule {
    /// How long after the beginning these packets would have been live.
    pub fn due(&mut self, packets: &[u8]) -> Duration {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            let Some(reading) = packet.clock() else { continue };
            let (pid, last) = self.last_reading.get_or_insert((packet.pid(), reading));
            if *pid == packet.pid() {
                let step = reading.checked_sub(*last).filter(|&step| step <= LONGEST_CLOCK_STEP);
                self.elapsed += step.unwrap_or_default();
                *last = reading;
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
