//! Chosen in journal 93.

use crate::{Rate, TimeDelta};

params! {
    /// How a tracker saves as its load, the share of its budget that is in use, rises.
    pub struct ShedderParams {
        /// Above this load it says that it is overloaded, and names ever fewer parents.
        overload: f64 = 0.5,
        /// At a load of 1 it names this many. With fewer, a viewer would rest too much on its neighbours' word.
        fewest_parents: u8 = 4,
        /// An overloaded tracker asks not to be asked again for this long.
        retry_after: TimeDelta = TimeDelta::millis(1_200),
        /// The load is at most this many times what proven requests cost, so a flood alone raises none.
        flood_factor: f64 = 2.0,
        /// A prefix's requests go ahead of strangers' until they have lately cost this many bytes, about one join's...
        prefix_bytes: f32 = 3_000.0,
        /// ...and this share of a second's budget.
        prefix_share: f64 = 0.005,
        /// The origin answers a prefix beyond that only below this load. That leaves a margin, so that
        /// such prefixes cannot overload it for everyone.
        greedy_load: f64 = 0.43,
        /// Replies to announcements take this share of the budget, and so do replies to queued viewers.
        routine_share: f64 = 0.08,
        /// One browser may keep its socket for each so much of what joins can have. It costs about half of
        /// that, mostly since it then asks the tracker for new parents, and not its neighbours (journal 5301).
        socket_rate: Rate = Rate::kbps(14),
        /// So many may at any rate. A school may be the whole audience, and needs parents to be named.
        fewest_sockets: usize = 64,
    }
}
