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
    pub fn unreported(
        &mut self,
        passed: impl Iterator<Item = (GenerationId, Option<GenerationId>)>,
        id: GenerationId,
    ) -> u64 {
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
        // A tab reports a skip while it is still showing what came before, perhaps of another rendition.
        let is_ahead = |skip: &Range<GenerationId>| skip.start.epoch == id.epoch && skip.start > id;
        self.reported.retain(|skip| skip.end > id || is_ahead(skip));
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
            skips.unreported((10..20).map(|seq| (id(1, seq), Some(id(0, seq)))), id(0, 20))
        };
        assert_eq!([unreported(20), unreported(17)], [0, 3]);
    }

    #[test]
    fn a_skip_into_another_rendition_does_not_excuse_what_came_before_it() {
        let mut skips = Skips::default();
        skips.reported(id(1, 15)..id(2, 20));
        let passed = (10..20).map(|seq| (id(1, seq), Some(id(2, seq))));
        assert_eq!(skips.unreported(passed, id(2, 20)), 5);
    }
}
