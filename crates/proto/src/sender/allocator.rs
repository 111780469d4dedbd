//! How much of an uplink is leased, and the most that each child may hold of it.

use super::children::{Child, PriorityClass};
use crate::Lanes;
use crate::mesh_timers::MeshTimers;
use crate::tuning::{
    EVICTION_LOAD, MAX_LANES, NEWCOMER_LOAD, TAB_NEWCOMER_LOAD, VIEWER_LOAD, YIELD_LOAD,
};

/// Extra children may lease up to this share of the uplink...
const EXTRA_LOAD: f32 = NEWCOMER_LOAD - 0.08;
/// ...and lose their lanes above this. Both leave room for newcomers.
pub(super) const EXTRA_OVERLOAD: f32 = NEWCOMER_LOAD - 0.04;
/// Among tabs, current viewers may claim newcomers' lanes until they hold this share of the uplink.
const CLAIM_LOAD: f32 = 0.88;
/// Newcomers give way above this share.
pub(super) const GIVE_WAY_LOAD: f32 = 0.92;

#[derive(Clone, Copy, Default)]
pub(super) struct LaneAllocator {
    /// The uplink, in lanes.
    pub capacity: f32,
    pub leased: u32,
    pub children: u32,
    /// The sum of their [`Child::weight`]s at the last tick.
    pub weight: u32,
    /// Some children can reach few other parents, so the rest must make way for them.
    pub any_symmetric_nat: bool,
    pub timers: MeshTimers,
    /// The uplink is the origin's.
    pub of_origin: bool,
    pub among_tabs: bool,
    /// Among tabs, the lanes that newcomers held at the last tick. Current viewers may claim them.
    pub claimable: u32,
}

impl LaneAllocator {
    /// Lanes left below `load`.
    #[inline]
    pub fn room(&self, load: f32) -> u32 {
        ((self.capacity * load) as u32).saturating_sub(self.leased)
    }

    #[inline]
    pub fn newcomer_load(&self) -> f32 {
        if self.among_tabs { TAB_NEWCOMER_LOAD } else { NEWCOMER_LOAD }
    }

    pub fn load(&self) -> f32 {
        self.leased as f32 / self.capacity.max(1.0)
    }

    #[inline]
    fn must_yield(&self, child: &Child) -> bool {
        self.any_symmetric_nat && !child.symmetric_nat
    }

    /// No child keeps more than its share, unless that is thin anyway. The origin favours the strong: in a
    /// small swarm they must have all of a generation before they can carry the rest.
    #[inline]
    pub fn fair_share(&self, child: &Child) -> u8 {
        let share = self.capacity * VIEWER_LOAD * child.weight(self.of_origin) as f32
            / self.weight.max(1) as f32;
        if child.is_over_quota() || (self.must_yield(child) && self.load() > EVICTION_LOAD) {
            1
        } else {
            (share as u8).clamp(self.timers.thin, MAX_LANES)
        }
    }

    /// The most lanes that `child` may hold.
    #[inline]
    pub fn limit(&self, child: &Child) -> u8 {
        let room = self.room(match child.class {
            PriorityClass::Fair if self.must_yield(child) => YIELD_LOAD,
            PriorityClass::Fair if child.newcomer => self.newcomer_load(),
            PriorityClass::Fair | PriorityClass::Relay => VIEWER_LOAD,
            PriorityClass::Extra | PriorityClass::Excess => EXTRA_LOAD,
        });
        let claims =
            child.class == PriorityClass::Fair && !child.newcomer && !self.must_yield(child);
        let room = if claims && self.claimable > 0 {
            let ceiling = (self.capacity * CLAIM_LOAD) as u32 + self.claimable;
            room.max(ceiling.saturating_sub(self.leased))
        } else {
            room
        };
        (u32::from(child.lanes.count()) + room).min(self.fair_share(child).into()) as u8
    }

    pub fn lease(&mut self, child: &mut Child, lanes: Lanes) {
        self.leased = self.leased - u32::from(child.lanes.count()) + u32::from(lanes.count());
        child.lanes = lanes;
    }
}
