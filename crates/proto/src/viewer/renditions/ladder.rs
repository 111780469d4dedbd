//! The renditions that a viewer has heard of, and how loaded each one's swarm is.

use crate::tuning::LANES;
use crate::wire::SwarmLoad;
use crate::{Lanes, Rate, Rendition};

/// A rendition and its swarm. Upload is counted in streams of that rendition.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rung {
    pub id: u8,
    pub bitrate: Rate,
    pub demand: f64,
    pub supply: f64,
    /// How many more the edge could feed.
    pub at_edge: f64,
    /// The share of an uplink that admission counts on.
    pub usable_share: f64,
}

impl Rung {
    pub fn has_stopped(&self) -> bool {
        self.bitrate == Rate::ZERO
    }

    pub fn load(&self) -> f64 {
        self.demand / self.supply.max(f64::EPSILON)
    }

    /// The viewers that could join, bringing nothing, before the load reached `limit`.
    pub fn room(&self, limit: f64) -> f64 {
        self.supply * limit - self.demand
    }

    /// The same with those whom the edge could feed.
    pub fn room_with_edge(&self, limit: f64) -> f64 {
        self.room(limit) + self.at_edge
    }

    /// What one stream of it costs a parent.
    pub fn price(&self) -> Rate {
        Lanes::price(self.bitrate).scaled(LANES.into())
    }

    /// The room that a member with this `uplink` makes. It is negative for one that takes room.
    pub fn surplus(&self, uplink: Rate) -> f64 {
        uplink.ratio(self.price()) * self.usable_share - 1.0
    }
}

/// Highest rate first.
#[derive(Default)]
pub(crate) struct Ladder(Vec<Rung>);

impl Ladder {
    pub fn update(&mut self, swarms: &[SwarmLoad], usable_share: f64, edge_room: Rate) {
        let rung = |swarm: &SwarmLoad| {
            let [demand, supply] =
                [swarm.demand, swarm.supply].map(|it| f64::from(it) / f64::from(LANES));
            let at_edge = edge_room.ratio(swarm.bitrate.max(Rate::kbps(1)));
            Rung {
                id: swarm.rendition,
                at_edge,
                bitrate: swarm.bitrate,
                demand,
                supply,
                usable_share,
            }
        };
        let rungs = Vec::from_iter(swarms.iter().map(rung));
        self.0 = crate::sorting::sorted_by(&rungs, |a, b| {
            b.bitrate.cmp(&a.bitrate).then(a.id.cmp(&b.id))
        });
    }

    /// Stops counting on the edge, until the next update.
    pub fn forget_edge(&mut self) {
        self.0.iter_mut().for_each(|it| it.at_edge = 0.0);
    }

    pub fn get(&self, id: u8) -> Option<&Rung> {
        self.0.iter().find(|it| it.id == id)
    }

    /// Those that are being broadcast, highest first.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = &Rung> + Clone {
        self.0.iter().filter(|it| !it.has_stopped())
    }

    pub fn renditions(&self) -> Vec<Rendition> {
        self.live().map(|&Rung { id, bitrate, .. }| Rendition { id, bitrate }).collect()
    }

    /// Where a viewer with this `uplink` that is playing nothing should go: the highest that would
    /// let it in and is at most `ceiling`, or else the lowest, which is the only one with a queue.
    pub fn best(&self, ceiling: Rate, uplink: Rate, limit: f64) -> Option<&Rung> {
        let fits = |it: &&Rung| {
            it.bitrate <= ceiling
                && it.room(limit).max(0.0) + it.at_edge + it.surplus(uplink) >= 0.0
        };
        self.live().find(fits).or(self.live().next_back())
    }
}
