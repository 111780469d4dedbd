//! Chosen in journals 13, 88 and 106.

use crate::TimeDelta;

params! {
    /// Which parents a viewer keeps, and how it spreads its lanes over them.
    pub struct ParentParams {
        /// Added to the lanes that bring one generation after loss, before they are rounded: 34
        /// lanes at 5% loss. With 33, every hop of a deep swarm waits for more pulls (journal 107).
        spare_lanes: f32 = 0.2,
        /// A viewer keeps parents that could carry this many times its lanes in thin bookings, so
        /// that a lost parent's lanes can move at once.
        reserve: f32 = 1.4,
        /// This many lanes carry a stream, with what can be pulled besides.
        whole_stream: u8 = 28,
        /// A newcomer with few parents beside the origin starts once it has held them for this long.
        probation: TimeDelta = TimeDelta::millis(1_500),
        /// A viewer whose connections can carry no more, and that has had fewer for this long, gives
        /// up its place (journal 108)...
        underfed_timeout: TimeDelta = TimeDelta::secs(4),
        /// ...or this long if it is watching, and falling behind...
        underfed_patience: TimeDelta = TimeDelta::secs(12),
        /// ...and asks for another after this long.
        underfed_pause: TimeDelta = TimeDelta::secs(5),
        /// With no more parents than this, a newcomer starts only once they deliver a whole stream.
        few: usize = 6,
        /// The fewest parents, however much the origin gives.
        fewest: usize = 3,
        /// The most parents, however little each gives.
        most: usize = 20,
        /// The most that are kept for the reserve's sake, unless links are narrow. When upload is short
        /// nobody has any to offer, and more connections only cost more of it.
        most_for_reserve: usize = 14,
        /// That is also the most while three in four say that this many percent of their uplinks are booked.
        full_load: u8 = 85,
        /// A new parent has this long to deliver, and half of it to speak.
        trial: TimeDelta = TimeDelta::millis(1_200),
        /// A parent that delivers less than this share of what it should is replaced.
        poor_delivery: f32 = 0.5,
        /// It must also be this far below the mean, or the fault is probably ours.
        poor_margin: f32 = 0.2,
        /// So is one that ignores this many pulls in a row.
        max_timeouts: u8 = 6,
        /// A full uplink counts against a parent as much as this many lanes already booked from it.
        load_cost: f32 = 3.0,
        /// Delivering nothing counts as much as this many.
        loss_cost: f32 = 6.0,
        /// A parent in our own prefix with a round trip this short is on our LAN.
        lan_rtt: TimeDelta = TimeDelta::millis(6),
        /// If it came before us, it counts as this many fewer, and if after us, as this many more.
        lan_cost: f32 = 8.0,
        /// A lane moves only for a gain of more than this many.
        hysteresis: f32 = 0.9,
        /// A booking that is no longer thin counts as this many more, since its last packets must wait
        /// for the parent's rank.
        thick_cost: f32 = 2.0,
        /// The share of an uplink that acknowledgements, reports and handshakes may take. The rest
        /// is for other traffic.
        upstream_share: f64 = 0.6,
        /// The budget may be saved up, or overdrawn, for this long.
        upstream_burst: TimeDelta = TimeDelta::millis(200),
        /// While it is spent, a parent is sent a report no more often than this.
        spent_interval: TimeDelta = TimeDelta::millis(500),
    }
}
