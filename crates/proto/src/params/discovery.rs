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
        /// In a queue longer than this, a new tab listens for its turn, and does not keep asking. See journal 6350.
        long_queue: f64 = 100.0,
        /// Admitting more tabs than this in a second is a rush. Each then announces only once...
        rush_per_sec: f64 = 250.0,
        /// ...and is named for as long as keeps this many on offer...
        offering_tabs: f64 = 150.0,
        /// ...but for at least this long. See journals 1154 and 1340.
        least_offer_time: TimeDelta = TimeDelta::millis(150),
    }
}
