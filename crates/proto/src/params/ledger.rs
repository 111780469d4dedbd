//! Chosen in journal 216.

use crate::TimeDelta;

params! {
    /// How the origin's cap is divided. A copy is one viewer's worth of a rendition.
    pub struct LedgerParams {
        /// This many copies of each rendition go ahead of all but what has been promised.
        essential_copies: f64 = 2.0,
        /// An edge that has room stands for this many of them.
        edge_copies: f64 = 1.0,
        /// A swarm with upload to spare is seeded with this many copies, and more for a large audience.
        seed_copies: f64 = 3.5,
        /// A small swarm keeps this many of them even from leases that are urgent (journal 525).
        unlent_copies: f64 = 2.7,
        /// One more copy is seeded for every so many viewers, which keeps a large swarm shallow.
        viewers_per_copy: f64 = 200.0,
        /// The origin takes on whatever would load viewers' uplinks beyond this share.
        comfortable_load: f64 = 0.8,
        /// It also takes on this share of a stream for each viewer who is still connecting.
        arrival_share: f64 = 0.5,
        /// When less seeding is needed, the excess halves in this time. Viewers need a while to take it over.
        handover_half_life: TimeDelta = TimeDelta::secs(4),
        /// Those who live on the origin's lanes alone come before joins, up to this share of the cap.
        most_vital_share: f64 = 0.5,
        /// This share of the cap is never promised to anything but joins, so that a rush can always begin.
        least_join_share: f64 = 0.1,
        /// With several renditions they may have up to this share, if they need it (journal 5301)...
        ladder_join_share: f64 = 0.35,
        /// ...and if that leaves the lowest all that is essential, and each of the others this many copies.
        firm_copies: f64 = 1.5,
        /// Beyond that, joins weigh this much against all seeding. Each brings an uplink with it.
        join_weight: f64 = 9.0,
        /// A rendition weighs its rate, times its share of the audience plus this.
        rendition_floor: f64 = 0.25,
    }
}
