//! What a tracker can afford to give each request, at its present load. See journal 93.
//!
//! It degrades before it refuses: it names fewer parents, and neighbours name the rest.

use super::client_profile::ClientProfile;
use crate::params::ShedderParams;
use crate::tuning::PARENTS;
use crate::wire::PeerResponse;
use crate::{Rate, TimeDelta};

/// About the size of a reply that names nobody, in IP bytes.
const ROUTINE_REPLY_LEN: u64 = 45;
/// However large the budget, routine requests are asked for no faster than this, a second.
const MAX_ROUTINE_RATE: f64 = 40_000.0;
const MAX_RETRY_AFTER: TimeDelta = TimeDelta::secs(60);

#[derive(Clone, Copy)]
pub(super) struct Load {
    pub params: &'static ShedderParams,
    pub budget: Rate,
    /// What it and its driver may send between them. At the origin that is what the stream can spare.
    pub spare: Rate,
    /// The share of the budget that is in use, as far as proven requests account for it.
    pub level: f64,
    /// The share that is in use, whatever the cause.
    pub used: f64,
    /// An edge feeds a browser while it finds its parents.
    pub has_quick_starts: bool,
}

impl Load {
    pub fn is_overloaded(self) -> bool {
        self.level > self.params.overload
    }

    pub fn max_parents(self, client: &ClientProfile) -> usize {
        if !self.is_overloaded() {
            return PeerResponse::MAX_PARENTS;
        }
        let ShedderParams { overload, fewest_parents, .. } = *self.params;
        let ease = ((1.0 - self.level) / (1.0 - overload)).max(0.0);
        let needed = if self.has_quick_starts { 0 } else { client.fewest_parents };
        let fewest = f64::from(fewest_parents.max(needed));
        (fewest + (PARENTS as f64 - fewest) * ease).round() as usize
    }

    /// How many members may keep their sockets open, and still leave room for joins.
    pub fn affordable_sockets(self) -> usize {
        (self.spare.ratio(self.params.socket_rate) as usize).max(self.params.fewest_sockets)
    }

    /// The least time until a viewer may ask for parents again.
    pub fn retry_after(self) -> TimeDelta {
        self.params.retry_after * self.is_overloaded().into()
    }

    /// How often each of `viewers` may make a routine request, so that answering them all stays cheap.
    pub fn routine_interval(self, viewers: f64, least: TimeDelta) -> TimeDelta {
        let bytes_per_sec = self.budget.scaled(self.params.routine_share).as_bytes_per_sec();
        let per_sec = ((bytes_per_sec / ROUTINE_REPLY_LEN) as f64).clamp(1.0, MAX_ROUTINE_RATE);
        TimeDelta::from_secs_f64(viewers / per_sec).clamp(least, MAX_RETRY_AFTER)
    }
}
