//! A generation that is passed over is reported, by the time the next one plays.
//!
//! Numbers do not order across renditions, so those are compared by their times. A frozen page
//! drops both sides of a switch, and names each moment only in the rendition that it held. So a
//! generation counts as reported if one of its *twins* is: those of the same moment in other renditions.

use std::ops::Range;

use swarmcast_proto::{GenerationId, Instant};

/// Follows one viewer's skips between two plays.
#[derive(Clone, Debug, Default)]
pub struct Skips {
    reported: Vec<Range<GenerationId>>,
}

impl Skips {
    /// The viewer said that it will not play these.
    pub fn reported(&mut self, skipped: Range<GenerationId>) {
        match self.reported.last_mut() {
            Some(last) if last.end == skipped.start => last.end = skipped.end,
            _ => self.reported.push(skipped),
        }
    }

    /// The viewer played `id`, having `passed` over these, each of which comes with its twins.
    /// Counts those that it kept quiet about. `time_of` dates any generation that has been issued.
    pub fn unreported<Twins: IntoIterator<Item = GenerationId>>(
        &mut self,
        passed: impl Iterator<Item = (GenerationId, Twins)>,
        id: GenerationId,
        time_of: impl Fn(GenerationId) -> Option<Instant>,
    ) -> u64 {
        let is_ahead = |other: GenerationId| {
            if other.epoch == id.epoch { other > id } else { time_of(other) > time_of(id) }
        };
        // A page reports a skip while it is still showing what came before. That excuses nothing yet.
        let mut ahead: Vec<_> = self.reported.extract_if(.., |skip| is_ahead(skip.start)).collect();
        let is_reported = |id| self.reported.iter().any(|skip| covers(skip, id, &time_of));
        let is_reported_there = |twin: GenerationId| {
            let mut there = self.reported.iter().filter(|skip| skip.start.epoch == twin.epoch);
            there.any(|skip| covers(skip, twin, &time_of))
        };
        let quiet = passed
            .map(|(id, twins)| is_reported(id) || twins.into_iter().any(is_reported_there))
            .filter(|was_reported| !was_reported)
            .count();
        self.reported.retain(|skip| is_ahead(skip.end));
        self.reported.append(&mut ahead);
        quiet as u64
    }
}

/// Whether `skip` names `id`. One that ends in another rendition covers its own up to that moment.
/// One that ends in a later run of an origin covers the rest of its own, and the runs between.
fn covers(
    skip: &Range<GenerationId>,
    id: GenerationId,
    time_of: impl Fn(GenerationId) -> Option<Instant>,
) -> bool {
    let Range { start, end } = *skip;
    let has_begun =
        if id.epoch == start.epoch { id >= start } else { id.epoch.run() > start.epoch.run() };
    let has_ended = match id.epoch {
        epoch if epoch == end.epoch => id >= end,
        epoch if epoch.run() == end.epoch.run() => time_of(id) >= time_of(end),
        epoch => epoch != start.epoch && epoch.run() > end.epoch.run(),
    };
    has_begun && !has_ended
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Epoch;

    use super::*;

    fn id(rendition: u8, seq: u32) -> GenerationId {
        GenerationId { epoch: Epoch { rendition, ..Epoch::default() }, seq }
    }

    /// Counts what was not reported of `seqs` in `rendition`, when `played` plays. There are three
    /// renditions, whose generations of one number are of one moment.
    fn unreported(skips: &mut Skips, rendition: u8, seqs: Range<u32>, played: GenerationId) -> u64 {
        let passed = seqs.map(|seq| (id(rendition, seq), [0, 1, 2].map(|twin| id(twin, seq))));
        skips.unreported(passed, played, |id| Some(Instant::from_micros(id.seq.into())))
    }

    #[test]
    fn across_a_switch_each_moment_must_be_reported_in_one_rendition_or_the_other() {
        let unreported = |resumed| {
            let mut skips = Skips::default();
            skips.reported(id(1, 10)..id(1, 12));
            skips.reported(id(0, 12)..id(0, resumed));
            unreported(&mut skips, 1, 10..20, id(0, 20))
        };
        assert_eq!([unreported(20), unreported(17)], [0, 3]);
    }

    #[test]
    fn a_skip_into_another_rendition_does_not_excuse_what_came_before_it() {
        let mut skips = Skips::default();
        skips.reported(id(1, 15)..id(2, 20));
        assert_eq!(unreported(&mut skips, 1, 10..20, id(2, 20)), 5);
    }

    #[test]
    fn a_skip_into_another_rendition_excuses_no_other_moment_in_any_rendition() {
        for rendition in 0..3 {
            let mut skips = Skips::default();
            skips.reported(id(0, 30)..id(2, 40));
            assert_eq!(unreported(&mut skips, rendition, 28..43, id(1, 43)), 2 + 3);
            assert_eq!(unreported(&mut skips, 1, 70..73, id(1, 73)), 3);
        }
    }

    #[test]
    fn a_skip_that_is_reported_ahead_of_the_screen_counts_once_the_screen_gets_there() {
        let mut skips = Skips::default();
        skips.reported(id(0, 30)..id(1, 40));
        assert_eq!(unreported(&mut skips, 2, 10..12, id(2, 12)), 2);
        assert_eq!(unreported(&mut skips, 0, 30..40, id(1, 40)), 0);
    }
}
