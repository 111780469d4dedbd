//! Completing a generation from parents that have only parts of it.
//!
//! Early in a storm, or after a mass failure, hardly anyone can verify a generation. But each viewer
//! has different packets of it, so a little from every parent's part makes a whole. Nobody says
//! what parts they hold, so all are asked, and those that cannot help are left alone for a while.
//! See `journal/18-gleaning.md`.

use crate::viewer::parents::{ParentId, ParentSet};
use crate::{Instant, TimeDelta};

/// After this many useless packets in a row, the neighbourhood is taken to have nothing new.
const MAX_NON_INNOVATIVE: u8 = 6;
/// Parents that could not help are asked again after this long, doubled each time up to a limit.
const BACKOFF: TimeDelta = TimeDelta::millis(400);
const MAX_DOUBLINGS: u8 = 3;

#[derive(Default)]
pub(crate) struct PartialRepair {
    /// Those that have declined, or sent what we had.
    exhausted: ParentSet,
    /// When they will be asked again.
    pub retry_at: Instant,
    /// Useless packets, and retries, since the last useful packet.
    non_innovative: u8,
    retries: u8,
}

impl PartialRepair {
    pub fn new(now: Instant) -> Self {
        Self { retry_at: now + BACKOFF, ..Self::default() }
    }

    pub fn on_packet(&mut self, slot: ParentId, innovative: bool) {
        if innovative {
            (self.non_innovative, self.retries) = (0, 0);
        } else {
            self.non_innovative = self.non_innovative.saturating_add(1);
            self.exhausted |=
                if self.non_innovative < MAX_NON_INNOVATIVE { slot.into() } else { ParentSet::ALL };
        }
    }

    pub fn on_reject(&mut self, slot: ParentId) {
        self.exhausted.insert(slot);
    }

    /// The parents that are worth asking.
    pub fn promising(&mut self, now: Instant) -> ParentSet {
        if now >= self.retry_at {
            self.retries = (self.retries + 1).min(MAX_DOUBLINGS);
            (self.exhausted, self.non_innovative) = (ParentSet::EMPTY, 0);
            self.retry_at = now + BACKOFF * (1 << (self.retries - 1));
        }
        ParentSet::ALL - self.exhausted
    }
}
