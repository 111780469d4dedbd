//! When the saved input had no hole, nor any nearby. What reserves sent then is *spare*.

use std::collections::BTreeMap;
use std::ops::Range;

use swarmcast_proto::Instant;

#[derive(Default)]
pub(super) struct Whole {
    /// By input, the latest such time in what went on air.
    pub aired: BTreeMap<u8, Range<Instant>>,
    /// It cannot begin before this, since some of that went unsaved.
    pub saved_from: Option<Instant>,
}

impl Whole {
    pub fn span(&self) -> Range<Instant> {
        let start = self.aired.values().map(|it| it.start).chain(self.saved_from).max();
        let end = self.aired.values().map(|it| it.end).min();
        start.unwrap_or(Instant::LONG_AGO)..end.unwrap_or(Instant::LONG_AGO)
    }
}
