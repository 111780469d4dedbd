//! What a server reports of its leases on the edge, and what it is told in return. See journal 4800.

use serde::{Deserialize, Serialize};

use super::UNLIMITED;
use super::ties::Ties;
use crate::{Rate, TimeDelta};

/// An admission is good for this long from the report that it answers, by the tracker's own clock.
pub(crate) const ADMISSION_LIFE: TimeDelta = TimeDelta::secs(3);

/// How the whole edge stands, and how much more of it one server may grant. The default grants nothing new.
///
/// No part of it binds a holder that renews its place: that takes no more room than it had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Admission {
    /// The budget, less what an origin that is not heard may be granting.
    pub pool: Rate,
    pub elsewhere: Elsewhere,
    /// Its own leases may grow to this, which is little more than it last reported. So it can have granted
    /// little more, should it be lost.
    pub ceiling: Rate,
    /// Its [`Moves::left`], as far as these figures allow for that.
    pub left: Rate,
    /// A place that comes to it must fit in this, beside what it [owes](LeaseUse::owed) already.
    pub left_by_others: Rate,
    /// Its places have come to more than there is room for, and must be cut to this much.
    pub cut_to: Option<Rate>,
    /// The share of newcomers and of growth that is expected here. All servers' come to one.
    pub claim: f64,
    /// The share of the pool that it would have, if all that is free went by claims.
    pub fraction: f64,
    /// They are set while the other origin is not heard.
    pub ties: Option<Ties>,
    /// How long ago a tracker fell silent whose holders may still be moving. It has billed nothing since.
    pub lost_for: Option<TimeDelta>,
    /// There are separate trackers.
    pub is_shared: bool,
}

impl Admission {
    /// That of a server whose budget nobody else spends.
    pub fn alone() -> Self {
        let [pool, ceiling, left_by_others] = [UNLIMITED; 3];
        Self { pool, ceiling, left_by_others, claim: 1.0, fraction: 1.0, ..Self::default() }
    }
}

/// All leases on the edge but one server's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Elsewhere {
    /// See [`LeaseUse::taken`]. It includes the other two.
    pub taken: Rate,
    /// The places at servers that are heard.
    pub places: Rate,
    /// The places whose holders have yet to come to one of those.
    pub unseen: Rate,
}

/// What one server has granted. Rates include what HTTP adds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LeaseUse {
    /// The least part of the edge's budget that covers its running leases.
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

/// The peak rates of one server's places.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Moves {
    /// Those that have a lease, or whose room is being kept.
    pub present: Rate,
    /// All that have so far brought their room to it.
    pub arrived: Rate,
    /// All that may have taken it away.
    pub left: Rate,
}

/// What an origin tells its partner of the leases on the edge.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EdgeTotal {
    pub places: Rate,
    /// Leases with no place, and what trackers may be granting just now.
    pub others: Rate,
}
