//! What a member keeps in order to choose between its parents and the edge. `remainder.rs` chooses.

use crate::params::EdgeParams;
use crate::{Instant, Rate, TimeDelta};

pub(super) struct Remainder {
    pub params: &'static EdgeParams,
    /// The tracker's latest [`PeerResponse::edge_room`].
    pub room: Rate,
    /// Its latest [`PeerResponse::edge_is_reserve`].
    pub is_reserve: bool,
    /// For how long both parents and the edge have been needed, less the time since.
    pub shortfall: TimeDelta,
    /// The tracker had lanes for it when it was let in, but its line had yet to show room for them.
    pub has_declined_lanes: bool,
    /// It asks for no lanes before this.
    pub stays_until: Instant,
    /// The length of the next stay. It doubles, since the tracker's sums may not show what we lack.
    pub next_stay: TimeDelta,
}

impl Remainder {
    pub fn new(params: &'static EdgeParams) -> Self {
        Self {
            params,
            room: Rate::ZERO,
            is_reserve: false,
            has_declined_lanes: false,
            shortfall: TimeDelta::ZERO,
            stays_until: Instant::LONG_AGO,
            next_stay: params.least_stay,
        }
    }
}
