//! Whether any of the audience reaches this origin, in whatever way. See journal 3250.

use crate::{Instant, TimeDelta};

/// A viewer that gets no video calls more often than this, and so does an HLS player's cache.
const SILENCE: TimeDelta = TimeDelta::secs(12);
/// After a cut, the other origin is heard within this long of the first viewer.
const RECONNECTION: TimeDelta = TimeDelta::secs(3);

#[derive(Default)]
pub(super) struct Callers {
    /// The first and the latest call since the last silence.
    calls: Option<(Instant, Instant)>,
}

impl Callers {
    pub fn note(&mut self, now: Instant) {
        self.calls = Some((self.since(now).unwrap_or(now), now));
    }

    fn since(&self, now: Instant) -> Option<Instant> {
        self.calls.filter(|&(_, latest)| now - latest < SILENCE).map(|(first, _)| first)
    }

    pub fn are_heard(&self, now: Instant) -> bool {
        self.since(now).is_some()
    }

    /// Whether they have been heard for so long that the other origin's silence is no cut of our own.
    pub fn rule_out_a_cut(&self, now: Instant) -> bool {
        self.since(now).is_some_and(|first| now - first >= RECONNECTION)
    }
}
