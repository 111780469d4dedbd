//! Chosen in journals 86 and 87.

use crate::TimeDelta;

params! {
    /// When a packet counts as lost, and how much is pulled to replace it.
    pub struct RepairParams {
        /// How long a parent may take to begin a small pull: the `max_ack_delay` of RFC 9002.
        response_delay: TimeDelta = TimeDelta::millis(15),
        /// How long it may take over a larger one, which waits behind its pushes.
        bulk_delay: TimeDelta = TimeDelta::millis(300),
        /// Pushes count as lost once none has come for this long, if little is missing.
        push_timeout: TimeDelta = TimeDelta::millis(150),
        /// Added to `push_timeout` in proportion to what is missing, since a generation's first
        /// pushes are far apart, and giving up on many costs more.
        push_timeout_when_empty: TimeDelta = TimeDelta::millis(300),
        /// This many generations, the next to be played, go first, and may be pulled in any amount
        /// from parents that hold only a part. In a shortage, more would spread upload over
        /// generations that are never finished.
        next_up: usize = 3,
        /// Until play starts, a pull of one of those allows for this many standard deviations of
        /// loss beyond the mean, since a second round trip would add to the wait.
        start_margin: f32 = 2.0,
        /// A pull is hedged unless a retry of it would arrive this long before it is to be played.
        slack: TimeDelta = TimeDelta::millis(300),
        /// Only pulls of up to this many packets are hedged.
        hedge: u8 = 2,
        /// A hedge goes only to a parent that has booked less than this percentage of its uplink.
        hedge_load: u8 = 88,
        /// What a fully booked uplink is taken to add to a pull's time.
        load_delay: TimeDelta = TimeDelta::millis(60),
        /// How often to try again when no parent could be asked, and how long one that has
        /// rejected a pull is left alone.
        retry: TimeDelta = TimeDelta::millis(40),
        /// A viewer pulls no faster than this many times the stream's rate, to spare its downlink.
        catch_up: f64 = 3.5,
        /// The most packets that it pulls in one burst.
        burst: f32 = 64.0,
    }
}
