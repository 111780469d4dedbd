//! Places a run that only the log has, and that shares no picture with the saved input. See journal 6101.
//!
//! One from a file is such a run, and so is one through a ladder whose input is not here.

use super::index::Group;
use super::twins::MAX_LAG;

/// Puts each run of the `log` in the `file` if its place there is sure. Returns the others.
/// `saved` has each folder's input, on the clock of the `file`.
pub fn insert(file: &mut Vec<Group>, log: &[Group], saved: &[Vec<Group>]) -> Vec<Group> {
    let mut unsure = Vec::new();
    for run in log.chunk_by(|group, next| group.id.take == next.id.take && !next.is_first) {
        match place_of(run, file, saved) {
            Some(place) => drop(file.splice(place..place, run.iter().cloned())),
            None => unsure.extend_from_slice(run),
        }
    }
    unsure
}

/// The dates and the terms must agree. Input that came while its origin stood by may be the run's
/// own video under a wrong clock, so what is beside the place must have been on air.
fn place_of(run: &[Group], file: &[Group], saved: &[Vec<Group>]) -> Option<usize> {
    let (first, last) = (run.first()?, run.last()?);
    let place = file.iter().take_while(|it| it.start < first.start).count();
    let (before, after) = file.split_at(place);
    let is_in_turn = before.iter().all(|it| it.sent_as < first.sent_as)
        && after.iter().all(|it| it.sent_as.is_none() || it.sent_as > last.sent_as);
    let is_in_pause = before.last().is_none_or(|it| !it.is_closed)
        && after.first().is_none_or(|it| last.start <= it.start);
    let was_on_air = |group: &Group| {
        let near = group.start - MAX_LAG..group.start + MAX_LAG;
        let copies = saved.iter().flatten().filter(|it| near.contains(&it.start));
        copies.chain([group]).any(|it| it.sent_as.is_some())
    };
    let mut neighbours = before.last().into_iter().chain(after.first());
    (is_in_turn && is_in_pause && neighbours.all(was_on_air)).then_some(place)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use swarmcast_proto::Epoch;

    use super::super::join::tests::take;
    use super::*;

    /// These groups of 2 s, on air from the group `from` in the term with this `count`.
    fn aired(numbers: Range<u32>, from: u32, count: u64) -> Vec<Group> {
        let mut groups = take(0, numbers, 0, |it| it);
        let on_air = groups.iter_mut().filter(|it| it.id.nth >= from);
        on_air.for_each(|it| it.sent_as = Some(Epoch { count, ..Epoch::default() }));
        groups
    }

    fn place(run: &[Group], input: &[Group]) -> Option<usize> {
        place_of(run, input, &[input.to_vec()])
    }

    #[test]
    fn a_run_goes_before_between_or_after_the_input_if_its_dates_and_its_term_agree() {
        let input = [aired(20..30, 22, 20), aired(50..60, 50, 40)].concat();
        assert_eq!(place(&aired(0..10, 0, 10), &input), Some(0));
        assert_eq!(place(&aired(35..45, 0, 30), &input), Some(10));
        assert_eq!(place(&aired(70..80, 0, 50), &input), Some(20));
        for (numbers, count) in
            [(0..10, 30), (35..45, 10), (35..45, 50), (15..25, 10), (25..35, 30)]
        {
            assert_eq!(place(&aired(numbers.clone(), 0, count), &input), None, "{numbers:?}");
        }
    }

    #[test]
    fn a_standbys_input_may_be_the_same_match_under_a_wrong_clock() {
        assert_eq!(place(&aired(0..20, 0, 10), &aired(100..140, 120, 20)), None);
    }
}
