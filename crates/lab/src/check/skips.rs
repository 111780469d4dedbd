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
        let quiet = passed.filter(|id| !self.reported.iter().any(|skip| skip.contains(id))).count();
        self.reported.retain(|skip| skip.end > id);
        quiet as u64
    }
}
