//! Asking the edge which run has followed one that has stopped. See journal 1363.

use super::lease::Lease;
use crate::edge::{HOLD_TIME, ObjectName, Response};
use crate::wire::Successor;
use crate::wire::format::{Field, Reader};
use crate::{Instant, TimeDelta};

/// Requests begin no closer together than this, or a quarter of the silence.
const LEAST_PAUSE: TimeDelta = TimeDelta::millis(500);

#[derive(Default)]
pub(super) struct SuccessorSearch {
    /// The fetch that is under way.
    pub fetch: Option<u32>,
    next: Option<Instant>,
    /// The origin that made our run was the last to be asked.
    asked_own: bool,
}

impl SuccessorSearch {
    /// What to fetch after this much `silence`, if it is time to. The other origin is asked if there
    /// is one, and our own once it `has_restarted`.
    pub fn poll(
        &mut self,
        (now, silence): (Instant, TimeDelta),
        lease: &Lease,
        has_standby: bool,
        has_restarted: bool,
    ) -> Option<ObjectName> {
        if self.fetch.is_some() || self.next > Some(now) || !(has_standby || has_restarted) {
            return None;
        }
        self.asked_own = has_restarted && !(has_standby && self.asked_own);
        self.next = Some(now + (silence / 4).clamp(LEAST_PAUSE, HOLD_TIME * 2));
        lease.successor_name(now, self.asked_own)
    }

    /// Takes the response to its fetch.
    pub fn finish(&mut self, response: &Response) -> Option<Successor> {
        self.fetch = None;
        Successor::read(&mut Reader::new(&response.body)).filter(|_| response.status == 200)
    }
}
