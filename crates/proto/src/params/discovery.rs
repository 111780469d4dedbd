//! Chosen in journals 96 to 98.

use crate::TimeDelta;

params! {
    /// How viewers find parents, and what tabs cost a tracker meanwhile.
    pub struct DiscoveryParams {
        /// This many tabs go on announcing for as long as they watch, and stand for the rest.
        panel_size: usize = 1_000,
        /// Of the rest, a tracker keeps rows for about this many at most. See journal 1152.
        silent_rows: u32 = 1 << 15,
        /// The same for apps that have no room to offer.
        full_rows: u32 = 1 << 19,
        /// Every tab announces for this long after it is admitted, since newcomers have the room.
        newcomer_time: TimeDelta = TimeDelta::secs(6),
        /// If more than this many would then hold sockets for it, each is named for a shorter time...
        offering_tabs: f64 = 4_000.0,
        /// ...but for at least this long. See journal 1154.
        least_offer_time: TimeDelta = TimeDelta::millis(800),
    }
}
