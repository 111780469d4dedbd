//! What a viewer does when the origin's [`Cutoff`] says that it is beyond the swarm's capacity.
//!
//! It first *yields*: it takes nothing, but keeps its parents and its place, so that it is back as soon
//! as the shortage ends. Only if that lasts does it go to the queue. See
//! `journal/760-yielding-before-leaving.md`.

use super::Subscription;
use crate::tuning::TICK;
use crate::viewer::host::uplink::BUSY_SCENE;
use crate::wire::manifest_fields::CUTOFF;
use crate::wire::{Cutoff, Upstream};
use crate::{Departure, Instant, Net, Refusal, TimeDelta};

impl Subscription {
    /// Call it once in each tick.
    pub(super) fn heed_cutoff(&mut self, now: Instant, net: &mut impl Net) {
        let was_yielding = std::mem::take(&mut self.mesh.parents.is_yielding);
        let cutoff = self.covering_cutoff(now);
        let Some(cutoff) = cutoff.filter(|it| was_yielding || self.sees_shortage(now, it)) else {
            self.yielded = TimeDelta::ZERO.max(self.yielded - TICK);
            return;
        };
        if self.turn_to_edge(now) {
            self.yielded = TimeDelta::ZERO;
            return;
        }
        if self.yielded >= cutoff.grace || !self.flow.playout.has_played() {
            self.yielded = TimeDelta::ZERO;
            let until = now + self.mesh.parents.params.underfed_pause;
            return self.leave(now, Departure::Refused(Refusal::Shed), until, net);
        }
        (self.mesh.parents.is_yielding, self.yielded) = (true, self.yielded + TICK);
        self.flow.upload.sender.dismiss_all(now, net);
        // Manifests come unasked only on lanes, and only they can say that the shortage is over.
        if let Some(parent) = self.mesh.any_parent(now, &mut self.flow.rng) {
            net.send(parent, &Upstream::ManifestRequest(0).write());
        }
    }

    /// The cutoff in the newest manifest, if that is recent and it covers us.
    fn covering_cutoff(&self, now: Instant) -> Option<Cutoff> {
        let (playout, join) = (&self.flow.playout, &self.mesh.join);
        let newest = self.flow.receiver.cache.newest().filter(|_| join.is_admitted())?;
        let cutoff = newest.extensions.value(CUTOFF)?;
        let news_age = now - (playout.began(newest.id.epoch, now)? + newest.time);
        let lanes = self.mesh.parents.discounted(self.flow.upload.upload_lanes()?);
        (news_age < playout.max_delay() / 2 && cutoff.covers(join.seniority(now) - news_age, lanes))
            .then_some(cutoff)
    }

    /// Whether the shortage shows here too. The origin's sums rest on strangers' claims.
    fn sees_shortage(&self, now: Instant, cutoff: &Cutoff) -> bool {
        let (playout, cache) = (&self.flow.playout, &self.flow.receiver.cache);
        // The origin gives whole streams only to those whom it can carry, so others gain nothing if they go.
        let parents = &self.mesh.parents;
        let is_direct = parents.granted_by_origin() >= parents.params.whole_stream;
        let most = playout.max_delay() / 2;
        let patience = if is_direct { most } else { cutoff.patience.min(most) };
        let is_behind = playout.backlog(now, cache, 0).is_none_or(|it| it >= patience);
        // Parents count their load at the price, which a busy scene exceeds.
        let is_busy = cache.bitrate() > cache.contract().scaled(BUSY_SCENE);
        is_behind && (is_busy || !self.mesh.sees_plenty(now))
    }
}
