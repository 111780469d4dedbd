//! The most that was sent towards each host in any ten seconds.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, TimeDelta};

use super::Metrics;
use crate::network::{HostKind, World};

const WINDOW: TimeDelta = TimeDelta::secs(10);

/// A sliding sum of IP bytes for each host, which moves on in steps.
#[derive(Clone, Debug)]
pub struct Overrun {
    current: Vec<u32>,
    /// The steps within the window, oldest first, each with the time at which it ended.
    steps: VecDeque<(Instant, Vec<u32>)>,
    sums: Vec<u64>,
    peaks: Vec<u64>,
}

impl Overrun {
    /// How far the window slides at a time.
    pub const STEP: TimeDelta = TimeDelta::millis(100);

    /// Nothing has been sent to any of so many hosts.
    pub fn new(hosts: usize) -> Self {
        let (sums, peaks) = (vec![0; hosts], vec![0; hosts]);
        Self { current: vec![0; hosts], steps: VecDeque::new(), sums, peaks }
    }

    /// Moves a count for each host into the current step.
    pub fn take_from(&mut self, bytes_towards: &mut [u32]) {
        for (sum, bytes) in self.current.iter_mut().zip(bytes_towards) {
            *sum += std::mem::take(bytes);
        }
    }

    /// Ends the current step.
    pub fn end_step(&mut self, now: Instant) {
        while self.steps.front().is_some_and(|(ended, _)| now - *ended >= WINDOW) {
            let expired = self.steps.pop_front().into_iter().flat_map(|(_, bytes)| bytes);
            self.sums.iter_mut().zip(expired).for_each(|(sum, bytes)| *sum -= u64::from(bytes));
        }
        let step = std::mem::replace(&mut self.current, vec![0; self.sums.len()]);
        for ((sum, peak), &bytes) in self.sums.iter_mut().zip(&mut self.peaks).zip(&step) {
            *sum += u64::from(bytes);
            *peak = (*peak).max(*sum);
        }
        self.steps.push_back((now, step));
    }

    /// Enters the peak of each downlink that a counted viewer has used.
    pub fn close(self, world: &World, metrics: &mut Metrics) {
        for (host, peak) in world.hosts().map(|id| world.host(id)).zip(self.peaks) {
            if let HostKind::Viewer { group } = host.kind
                && world.scenario.groups[group].behaviour.is_counted()
                && host.starts < world.scenario.end()
            {
                let capacity = host.download.as_bytes_per_sec() as f64 * WINDOW.as_secs_f64();
                metrics.group(group).overrun_each.push(peak as f64 / capacity);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peak_is_of_any_ten_seconds_and_no_longer() {
        let mut overrun = Overrun::new(2);
        for step in 1..=300 {
            let burst = if (55..155).contains(&step) { 7 } else { 0 };
            overrun.take_from(&mut [1, burst]);
            overrun.take_from(&mut [2, 0]);
            overrun.end_step(Instant::ZERO + Overrun::STEP * step);
        }
        assert_eq!(overrun.peaks, [300, 700]);
    }
}
