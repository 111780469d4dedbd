//! Tells an input that has stopped from one that comes in fragments. See journal 2355.

use swarmcast_proto::{Instant, TimeDelta};

/// An input has stopped once it has been silent for this much longer than it lately was.
const GRACE: TimeDelta = TimeDelta::secs(1);
/// A longer silence was an outage, and excuses no other.
const LONGEST_FRAGMENT: TimeDelta = TimeDelta::secs(3);
const MEMORY: TimeDelta = TimeDelta::secs(10);

#[derive(Default)]
pub(super) struct Arrivals {
    last: Option<Instant>,
    /// The longest recent silence, and when it ended.
    pause: Option<(TimeDelta, Instant)>,
}

impl Arrivals {
    pub fn note(&mut self, now: Instant) {
        let Some(silence) = self.last.replace(now).map(|last| now - last) else { return };
        self.pause.take_if(|(_, ended)| now - *ended > MEMORY);
        self.pause = self.pause.max((silence <= LONGEST_FRAGMENT).then_some((silence, now)));
    }

    pub fn is_flowing(&self, now: Instant) -> bool {
        let usual = self.pause.map_or(TimeDelta::ZERO, |(silence, _)| silence);
        self.last.is_some_and(|last| now - last < usual + GRACE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tenths of a second in which an input flows, if it comes once in each `period` of them up to 100.
    fn flowing(period: i64) -> Vec<i64> {
        let mut arrivals = Arrivals::default();
        Vec::from_iter((0..200).filter(|tenth| {
            let now = Instant::ZERO + TimeDelta::millis(100 * tenth);
            if tenth % period == 0 && *tenth <= 100 {
                arrivals.note(now);
            }
            arrivals.is_flowing(now)
        }))
    }

    #[test]
    fn an_input_flows_between_its_fragments_and_a_smooth_one_is_missed_within_a_second() {
        assert_eq!(flowing(20), Vec::from_iter((0..10).chain(20..130)));
        assert_eq!(flowing(1), Vec::from_iter(0..111));
    }
}
