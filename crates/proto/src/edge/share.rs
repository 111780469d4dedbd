//! One tracker's part of the edge's budget, and what it does with that.

use serde::{Deserialize, Serialize};

use super::parting::{Moves, Ties};
use crate::{Rate, TimeDelta};

/// How much of the edge's budget one tracker may grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EdgeShare {
    pub for_anyone: Rate,
    /// It lets nobody in beyond this, which is little more than it last reported. So it can have used little
    /// more, should it be lost. `None` for an origin's own frontend, which is never lost to it.
    pub ceiling: Option<Rate>,
    /// For those who hold places. It is more by the places of trackers that have been lost: their
    /// holders draw the same wherever they renew.
    pub for_places: Rate,
    /// What is left once all other trackers' viewers have what they are [owed](LeaseUse::owed).
    pub left_by_others: Rate,
    /// Trackers have been lost with places.
    pub has_lost_places: bool,
    /// It is set while the other origin is not heard. That one's places are then in nobody's share, until their
    /// holders show them.
    pub ties: Option<Ties>,
    /// How long ago the tracker that was lost last was heard, and so stopped counting for the bill.
    pub lost_for: Option<TimeDelta>,
    /// What no tracker has leased.
    pub free_in_all: Rate,
    /// All trackers' places exceed the budget, so this one's must be cut to this much.
    pub cut_to: Option<Rate>,
}

/// What one tracker has granted. Rates include what HTTP adds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LeaseUse {
    /// The least share of the edge's budget that covers its running leases.
    pub taken: Rate,
    /// The peak rates of its places on the edge.
    pub places: Rate,
    /// The same for its leases there that have no place.
    pub unplaced: Rate,
    pub moves: Moves,
    /// What a new place on the best rendition would take.
    pub new_place: Rate,
    /// Its leases on the origin's own port.
    pub on_own_port: Rate,
    /// What the edge takes to fill its cache for them.
    pub fill: Rate,
    /// How many more copies of the stream its share could give.
    pub spare_copies: f64,
    /// No lease that it grants now is longer than this.
    pub longest: TimeDelta,
    /// Somebody holds a lease from it.
    pub has_viewers: bool,
    /// It has refused a lease for lack of room, in the last few seconds.
    pub is_refusing: bool,
}

impl LeaseUse {
    /// What its viewers need of the edge from now on. Unlike `taken`, it falls as soon as one has moved.
    pub fn owed(&self) -> Rate {
        self.places + self.unplaced
    }
}
