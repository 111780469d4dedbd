//! Telling those who get no video that the broadcast has ended. See journal 348.

use crate::wire::{AdmissionDecision, EdgeDecision, TrackerMessage};
use crate::{Instant, Manifest, TimeDelta};

/// One who has been refused a lease is heard from again within this long, whatever it was told.
const LEASE_SILENCE: TimeDelta = TimeDelta::secs(10);
/// No viewer waits longer than this, whatever it was told.
const LONGEST_WAIT: TimeDelta = TimeDelta::secs(60);
/// Time for a request that is lost once, and for learning the time.
const MARGIN: TimeDelta = TimeDelta::secs(3);

pub(crate) struct Ending {
    /// The last manifest of each rendition, once the origin has published them.
    pub manifests: Vec<Manifest>,
    /// By then, all who were turned away before the end will have asked again.
    pub all_told: Instant,
}

impl Ending {
    pub fn new() -> Self {
        Self { manifests: Vec::new(), all_told: Instant::LONG_AGO }
    }

    /// Notes a `reply` that is being sent. Nobody who comes after the end can keep the origin waiting.
    pub fn on_reply(&mut self, now: Instant, reply: &TrackerMessage) {
        use AdmissionDecision::{Full, NoPath, Queued, Shed};
        let wait = match reply {
            _ if !self.manifests.is_empty() => return,
            TrackerMessage::PeerResponse(it)
                if matches!(it.decision, Queued(_) | Full | NoPath | Shed) =>
            {
                it.retry_after.min(LONGEST_WAIT)
            }
            TrackerMessage::EdgeResponse(it) if it.decision == EdgeDecision::Full => LEASE_SILENCE,
            _ => return,
        };
        self.all_told = self.all_told.max(now + wait + MARGIN);
    }

    /// The news for a viewer of `rendition`, if there is any.
    pub fn news(&self, token: u64, rendition: u8) -> Option<TrackerMessage> {
        let own = self.manifests.iter().find(|it| it.id.epoch.rendition == rendition);
        let manifest = own.or(self.manifests.first())?;
        Some(TrackerMessage::Ended(token, Box::new(manifest.clone())))
    }
}
