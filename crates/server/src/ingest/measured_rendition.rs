//! Which of several inputs shows the other origin how far our feed lags: the first that has video. See journal 7009.

use swarmcast_proto::{Instant, MAX_RENDITIONS, TimeDelta};

/// An input that has brought nothing for this long is away.
const ABSENCE: TimeDelta = TimeDelta::secs(3);

#[derive(Default)]
pub(super) struct MeasuredRendition {
    pub current: u8,
    /// For each, the date of its latest part, or else of the first part of any.
    dates: Option<[Instant; MAX_RENDITIONS]>,
}

impl MeasuredRendition {
    /// A part of this `rendition` has come, with this `date`. Returns whether that makes it the current one.
    pub fn changes_to(&mut self, rendition: u8, date: Instant) -> bool {
        let dates = self.dates.get_or_insert([date; MAX_RENDITIONS]);
        dates[usize::from(rendition)] = date;
        let is_first = dates[..usize::from(rendition)].iter().all(|&it| date - it > ABSENCE);
        is_first && std::mem::replace(&mut self.current, rendition) != rendition
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_first_input_that_is_not_away() {
        let mut measured = MeasuredRendition::default();
        let parts = [(2, 0), (1, 0), (1, 3), (2, 4), (1, 4), (1, 5), (0, 6), (1, 7), (1, 10)];
        let current = parts.map(|(rendition, second)| {
            measured.changes_to(rendition, Instant::ZERO + TimeDelta::secs(second));
            measured.current
        });
        assert_eq!(current, [0, 0, 0, 0, 1, 1, 0, 0, 1]);
    }
}
