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
    pub fn unreported(
        &mut self,
        passed: impl Iterator<Item = GenerationId>,
        id: GenerationId,
    ) -> u64 {
        // One that ends in another rendition covers the rest of its own.
        let covers = |skip: &Range<GenerationId>, id: &GenerationId| {
            let is_switch = skip.start.epoch.rendition != skip.end.epoch.rendition;
            skip.contains(id) || (is_switch && *id >= skip.start)
        };
        let quiet = passed.filter(|id| !self.reported.iter().any(|skip| covers(skip, id))).count();
        // A tab reports a skip while it is still showing what came before, perhaps of another rendition.
        let is_ahead = |skip: &Range<GenerationId>| skip.start.epoch == id.epoch && skip.start > id;
        self.reported.retain(|skip| skip.end > id || is_ahead(skip));
        quiet as u64
    }
}
