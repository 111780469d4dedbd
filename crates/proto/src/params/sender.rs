//! Chosen in journals 13 and 92.

use crate::TimeDelta;

params! {
    /// How a parent shares its uplink among its children.
    pub struct SenderParams {
        /// The share of an uplink that may be leased to viewers who are watching. The rest is for repairs.
        viewer_load: f32 = 0.95,
        /// The share that may be leased to newcomers. The gap lets a viewer replace a lost parent.
        newcomer_load: f32 = 0.92,
        /// The same among tabs, which take seconds to replace a parent (journal 43).
        tab_newcomer_load: f32 = 0.84,
        /// The share that may be leased to children beyond their IP prefix's fair share.
        extra_load: f32 = 0.84,
        /// The share that may be leased to children who could go elsewhere, while others cannot (journal 15).
        flexible_load: f32 = 0.55,
        /// A class gives lanes back once the load is this far above its limit.
        hysteresis: f32 = 0.05,
        /// Trial.
        flexible_hysteresis: f32 = 0.05,
        /// The origin keeps this share out of leases. It alone can repair a generation that nobody
        /// has completed, and a keyframe must not queue there for long.
        origin_reserve: f32 = 0.25,
        /// Repairs may overtake pushes in bursts of this much of the uplink's time.
        repair_burst: TimeDelta = TimeDelta::millis(75),
        /// The share of the uplink that late repairs may take from pushes. With much more, pushes
        /// fail, and then everyone is late.
        late_share: f32 = 0.3,
        /// Trial.
        late_power: f32 = 4.0,
        /// Trial.
        late_quantum: u8 = 4,
        /// Trial.
        origin_late_share: f32 = 0.0,
        /// Trial.
        bulk_order: u8 = 0,
        /// Trial.
        late_depth: f32 = 1.0,
        /// Trial.
        generation_share: f32 = 0.7,
        /// Trial.
        split: bool = false,
        /// Larger pulls are accepted while those already waiting can be sent in this time.
        bulk_horizon: TimeDelta = TimeDelta::millis(250),
        /// The most packets that a child may pull in a burst.
        pull_burst: f32 = 96.0,
        /// In the long run a child may pull this many lanes' worth, and a share of its lease.
        pull_lanes: f32 = 1.5,
        /// That share, where the lease is pushed on.
        pull_share: f32 = 0.5,
        /// That share, where nothing is pushed or the parent is the origin.
        pull_only_share: f32 = 4.0,
    }
}
