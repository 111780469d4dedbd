//! A generation that is passed over is reported, by the time the next one plays.

use std::ops::Range;

use swarmcast_proto::GenerationId;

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

    /// The viewer played `id`, having `passed` over these. Counts those that it kept quiet about.
    /// After a switch, each comes with the generation of the same moment in the new rendition: a
    /// frozen page drops both sides of a switch, and names each moment only in the one that it held.
    /// `is_later` says whether a generation, of any rendition, is of a later moment than `id`.
    pub fn unreported(
        &mut self,
        passed: impl Iterator<Item = (GenerationId, Option<GenerationId>)>,
        id: GenerationId,
        is_later: impl Fn(GenerationId) -> bool,
    ) -> u64 {
        // A tab reports a skip while it is still showing what came before, perhaps of another rendition.
        // Such a skip excuses nothing yet.
        let is_ahead = |skip: &mut Range<GenerationId>| match skip.start.epoch == id.epoch {
            true => skip.start > id,
            false => is_later(skip.start),
        };
        let mut ahead: Vec<_> = self.reported.extract_if(.., is_ahead).collect();
        // One that ends in another rendition covers the rest of its own.
        let covers = |skip: &Range<GenerationId>, id: &GenerationId| {
            let is_switch = skip.start.epoch.rendition != skip.end.epoch.rendition;
            skip.contains(id) || (is_switch && *id >= skip.start)
        };
        let is_reported = |id: GenerationId| self.reported.iter().any(|skip| covers(skip, &id));
        let is_reported_there = |id: GenerationId| {
            self.reported.iter().any(|skip| skip.start.epoch == id.epoch && skip.contains(&id))
        };
        let quiet = passed
            .filter(|&(id, twin)| !is_reported(id) && !twin.is_some_and(is_reported_there))
            .count();
        self.reported.retain(|skip| skip.end > id);
        self.reported.append(&mut ahead);
        quiet as u64
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Epoch;

    use super::*;

    fn id(rendition: u8, seq: u32) -> GenerationId {
        GenerationId { epoch: Epoch { rendition, ..Epoch::default() }, seq }
    }

    #[test]
    fn across_a_switch_each_moment_must_be_reported_in_one_rendition_or_the_other() {
        let unreported = |resumed| {
            let mut skips = Skips::default();
            skips.reported(id(1, 10)..id(1, 12));
            skips.reported(id(0, 12)..id(0, resumed));
            skips.unreported((10..20).map(|seq| (id(1, seq), Some(id(0, seq)))), id(0, 20), |_| {
                false
            })
        };
        assert_eq!([unreported(20), unreported(17)], [0, 3]);
    }

    #[test]
    fn a_skip_into_another_rendition_does_not_excuse_what_came_before_it() {
        let mut skips = Skips::default();
        skips.reported(id(1, 15)..id(2, 20));
        let passed = (10..20).map(|seq| (id(1, seq), Some(id(2, seq))));
        assert_eq!(skips.unreported(passed, id(2, 20), |_| false), 5);
    }

    #[test]
    fn a_skip_that_is_reported_ahead_of_the_screen_counts_once_the_screen_gets_there() {
        let mut skips = Skips::default();
        skips.reported(id(0, 30)..id(1, 40));
        let passed = |rendition, seqs: Range<u32>| seqs.map(move |seq| (id(rendition, seq), None));
        assert_eq!(skips.unreported(passed(2, 10..12), id(2, 12), |_| true), 2);
        assert_eq!(skips.unreported(passed(0, 30..40), id(1, 40), |_| false), 0);
    }
}
