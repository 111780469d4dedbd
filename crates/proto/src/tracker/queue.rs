//! Estimates the queue of viewers who wait to be admitted.
//!
//! The queue is the viewers that keep asking, so the tracker keeps nothing about any of them.

use crate::TimeDelta;
use crate::tuning::TICK;
use crate::wire::{AdmissionDecision, RequestHeader};

/// A viewer is refused, rather than queued, once it has waited this long with no end in sight.
const PATIENCE_S: u16 = 30;
/// The weight of one tick in the averages, which makes them span two seconds.
const SMOOTHING: f64 = 0.05;

#[derive(Default)]
pub(super) struct QueueEstimator {
    len: f64,
    /// The seconds of waiting handed out since the last tick.
    waits_given: f64,
    /// Queued viewers admitted a second.
    drain_rate: f64,
    /// Queued viewers admitted since the last tick.
    drained: f64,
}

impl QueueEstimator {
    pub fn len(&self) -> f64 {
        self.len
    }

    /// What to tell a viewer for whom there is no room.
    pub fn refusal(&self, header: &RequestHeader) -> AdmissionDecision {
        match self.len / self.drain_rate.max(1e-9) {
            wait_s @ ..250.0 => AdmissionDecision::Queued(wait_s.ceil() as u8),
            _ if header.age_s < PATIENCE_S => AdmissionDecision::Queued(0),
            _ => AdmissionDecision::Full,
        }
    }

    /// A viewer has been told to ask again after `wait`.
    pub fn on_turned_away(&mut self, wait: TimeDelta) {
        self.waits_given += wait.as_secs_f64();
    }

    /// A newcomer has been let in. Only one that has waited has had time to measure its uplink.
    pub fn on_admitted(&mut self, header: &RequestHeader) {
        self.drained += f64::from(header.upload_lanes.is_some());
    }

    pub fn tick(&mut self) {
        let per_sec = |count: &mut f64| std::mem::take(count) / TICK.as_secs_f64();
        // Little's law: each second of waiting handed out in a second is one viewer in the queue.
        self.len += SMOOTHING * (per_sec(&mut self.waits_given) - self.len);
        self.drain_rate += SMOOTHING * (per_sec(&mut self.drained) - self.drain_rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(age_s: u16) -> RequestHeader {
        RequestHeader { upload_lanes: Some(0), age_s, ..RequestHeader::default() }
    }

    /// A queue in which 500 viewers have been waiting, with one let in at each tick or none.
    fn queue(moving: bool) -> QueueEstimator {
        let mut queue = QueueEstimator::default();
        for _ in 0..200 {
            queue.on_turned_away(TICK * 500);
            if moving {
                queue.on_admitted(&header(5));
            }
            queue.tick();
        }
        queue
    }

    #[test]
    fn the_wait_is_the_queues_length_over_the_rate_at_which_it_moves() {
        let AdmissionDecision::Queued(wait_s) = queue(true).refusal(&header(0)) else { panic!() };
        assert!((f64::from(wait_s) - 500.0 * TICK.as_secs_f64()).abs() <= 1.0, "{wait_s}");
        assert!((queue(true).len() - 500.0).abs() < 5.0);
    }

    #[test]
    fn a_queue_that_does_not_move_gives_no_estimate_and_then_refuses() {
        assert_eq!(queue(false).refusal(&header(1)), AdmissionDecision::Queued(0));
        assert_eq!(queue(false).refusal(&header(600)), AdmissionDecision::Full);
    }
}
