//! Beginning and ending a viewer's second subscription.

use super::Subscription;
use crate::viewer::ViewerConfig;
use crate::viewer::discovery::join::JoinEvent;
use crate::viewer::edge::EdgeClient;
use crate::{Instant, Net, Refusal, Rendition, TimeDelta};

impl Subscription {
    /// A subscription to another rendition, wanted `since` then. It starts from all that this one has
    /// found out about the machine and the origin.
    pub fn fork(
        &self,
        now: Instant,
        config: ViewerConfig,
        rendition: Rendition,
        since: Instant,
    ) -> Self {
        let mut other = Self::new(config, rendition.id, now);
        other.mesh.trackers.inherit(&self.mesh.trackers);
        // A picture may be waiting for it.
        other.mesh.probation = TimeDelta::ZERO;
        other.flow.inherit(&self.flow, rendition.bitrate, since);
        other.use_credential(now);
        other
    }

    /// One that was carried only for others is now to be watched, from a keyframe `since` then.
    pub fn promote(mut self, now: Instant, config: &ViewerConfig, since: Instant) -> Self {
        self.flow.playout.rewind(since);
        self.edge = EdgeClient::new(config, self.rendition(), now).map(Box::new);
        self.flow.upload.set_share(1.0);
        self.mesh.join.retell();
        self
    }

    pub fn forgo_quick_start(&mut self) {
        self.edge.iter_mut().for_each(|edge| edge.wants_quick_start = false);
    }

    /// Says goodbye to every neighbour.
    pub fn leave(&mut self, now: Instant, net: &mut impl Net) {
        self.disconnect_all(now, net);
        self.flow.stop_following();
        self.edge.iter_mut().for_each(|edge| edge.release(now, &self.mesh, net));
        self.mesh.join.handle(now, JoinEvent::Refused(Refusal::Full));
    }
}
