//! Whether the dates from before a viewer first read the origin's clock can be believed.
//!
//! An origin that has just woken from a freeze takes what it made before for new, until its next
//! input shows the leap. From then on its manifests and its signed times say so. See journals 590 and 749.

use crate::viewer::host::clock_sync::FirstReading;
use crate::{Manifest, TimeDelta};

/// What the origin has since said of those dates.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trust {
    /// The origin is not known to have had input since the first reading, so play must not start.
    pub is_pending: bool,
    /// Generations that are dated before this may be of any age.
    true_since: TimeDelta,
    /// An age that is too much to be played.
    max_delay: TimeDelta,
}

impl Trust {
    pub fn new(first: FirstReading, newest: Option<&Manifest>, max_delay: TimeDelta) -> Self {
        let has_later_input = newest.is_some_and(|it| it.last || it.time > first.time);
        let true_since = newest.and_then(Manifest::true_since).unwrap_or_default();
        Self {
            is_pending: !(has_later_input || first.is_confirmed),
            // A reading is true of all that is dated after it.
            true_since: true_since.max(first.true_since).min(first.time),
            max_delay,
        }
    }

    /// How much older than it seems a generation with this `date` is taken to be.
    pub fn doubt(self, date: TimeDelta) -> TimeDelta {
        if date < self.true_since { self.max_delay } else { TimeDelta::ZERO }
    }
}
