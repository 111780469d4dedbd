//! Telling an origin that it broadcasts in an epoch or a term below one that we have followed. See journal 341.
//!
//! A viewer never goes back to an earlier epoch, so it would get nothing from that origin. Parents
//! pass the news on, but a viewer may have none, or may have joined afresh since it saw the later one.

use super::tracker_client::TrackerClient;
use crate::{Epoch, Instant, Manifest, Net, TimeDelta};

/// The news is repeated this often, for as long as the earlier epoch goes on.
const REPEAT: TimeDelta = TimeDelta::secs(1);

#[derive(Default)]
pub(in crate::viewer) struct LatestEpoch {
    /// A genuine manifest of the latest run that any subscription, or an earlier viewer, has followed.
    proof: Option<Box<Manifest>>,
    shown: Option<Instant>,
}

fn rank(manifest: &Manifest) -> (Epoch, Epoch) {
    (manifest.id.epoch.run(), manifest.term().run())
}

impl LatestEpoch {
    /// Takes in a genuine manifest.
    pub fn note(&mut self, manifest: &Manifest) {
        if self.proof.as_ref().is_none_or(|it| rank(it) < rank(manifest)) {
            self.proof = Some(Box::new(manifest.clone()));
        }
    }

    pub fn proof(&self) -> Option<&Manifest> {
        self.proof.as_deref()
    }

    /// An origin is broadcasting in this `epoch` and `term`. If that is not the latest, it is shown the proof.
    pub fn on_live(
        &mut self,
        now: Instant,
        epoch: Epoch,
        term: Epoch,
        trackers: &TrackerClient,
        net: &mut impl Net,
    ) {
        if let Some(proof) = self.proof.as_ref().filter(|it| rank(it) > (epoch.run(), term.run()))
            && self.shown.is_none_or(|shown| now - shown >= REPEAT)
        {
            self.shown = Some(now);
            trackers.send_stale_epoch(term, proof.clone(), net);
        }
    }
}
