//! What is needed to hold leases for HLS players, which see no manifests and cannot keep a place.

use super::{EdgeServer, REFUSAL_MEMORY};
use crate::edge::Usage;
use crate::edge::leases::{Holder, Occupancy};
use crate::wire::{Place, Server};
use crate::{Instant, Rate};

#[derive(Clone, Copy)]
pub(crate) struct LiveRendition {
    pub id: u8,
    /// The rate by which a lease on it is counted.
    pub price: Rate,
    pub recent_rate: Rate,
}

impl EdgeServer {
    pub fn live_renditions(&self, now: Instant) -> Vec<LiveRendition> {
        let live = (0..).zip(&self.feeds).filter(|(_, feed)| feed.is_live(now));
        Vec::from_iter(live.filter_map(|(id, feed)| {
            let recent_rate = feed.manifests.back()?.bitrate;
            Some(LiveRendition { id, price: feed.price.rate, recent_rate })
        }))
    }

    /// A player has found no room on the edge, so this server should have its turn at any that falls free.
    pub fn note_refusal(&mut self, now: Instant) {
        self.refusing_until = self.refusing_until.max(now + REFUSAL_MEMORY);
    }

    /// A player that had `place` and was last `seen` then is being forgotten, so only another tracker could
    /// show that again.
    pub fn forget_place(&mut self, now: Instant, place: &Place, seen: Instant) {
        let tie = self.tie_at(seen);
        self.leases[place.server as usize].note_silent(place.seniority, tie);
        if !self.is_one_of_several() {
            self.leases[place.server as usize].stop_keeping(now, place.seniority);
        }
    }

    /// Takes off the bill what was counted for a player that had already left.
    pub fn refund(&mut self, server: Server, usage: Usage) {
        self.leases[server as usize].refund(usage);
    }

    /// Bills the lease that `holder` has on the edge for no more than it has `drawn` so far.
    pub fn stop_billing(&mut self, now: Instant, holder: Holder, drawn: Usage) {
        self.leases[Server::Edge as usize].stop_billing(now, holder, drawn);
    }

    /// Whose lease is running on this `place` on the edge.
    pub fn holder_of(&self, place: u64) -> Option<Holder> {
        match self.leases[Server::Edge as usize].occupancy(place) {
            Occupancy::Held(holder) => Some(holder),
            _ => None,
        }
    }

    /// Whether separate trackers share the budget.
    pub fn is_one_of_several(&self) -> bool {
        self.admission().is_shared
    }

    /// The place that a player would show, if it was let in before a restart or a takeover, or by a tracker
    /// that has been lost. There is one only while those places are kept.
    pub fn former_place(&mut self, now: Instant, server: Server, rendition: u8) -> Option<Place> {
        self.date_objects(now);
        let feed = self.feeds.get(usize::from(rendition))?;
        let rate = self.price(server, feed).scaled(self.params.stream_gain);
        let (run, date) = if self.is_run_new(now) {
            // Its last renewal may have been a whole lease before this run began.
            (0, self.places.date(self.places.run_began() - self.params.max_lease))
        } else {
            self.admission().lost_for.filter(|_| server == Server::Edge)?;
            (self.places.anothers_mark(), self.places.date(now))
        };
        let (seniority, all_places) = (self.places.next_seniority(), Rate::ZERO);
        Some(self.places.vouch_for(Place {
            seniority,
            run,
            server,
            rendition,
            rate,
            all_places,
            date,
            tag: 0,
        }))
    }
}
