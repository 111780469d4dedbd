//! Which of two parted origins answers for a place. See journal 4350.
//!
//! A holder that falls silent may have crashed, or moved to the other origin. But a place that is *tied* to a side
//! takes no room to the other, so its room can be given out again.

use serde::{Deserialize, Serialize};

/// When the origins are parted, viewers have this long to follow a takeover before their places are tied.
const MOVING_TIME_S: u64 = 10;

/// One of two parted origins, with the trackers that follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Side {
    Primary,
    Standby,
}

/// The side that a place was tied to, if any, and the place's date.
#[derive(Clone, Copy, Default)]
pub(super) struct Tie {
    pub side: Option<Side>,
    pub date: u64,
    /// The date of the latest place that its holder has been issued here. It may not have heard of that.
    pub latest: u64,
}

/// How one side ties places. Dates are in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ties {
    side: Side,
    /// It ties those that it issues from then on.
    from: u64,
    /// When the other origin was last heard, or zero if it has not been since this one started.
    heard: u64,
}

impl Ties {
    /// For a parting that begins at this `date`.
    pub(super) fn new(side: Side, date: u64, has_heard_partner: bool) -> Self {
        Self { side, from: date + MOVING_TIME_S, heard: if has_heard_partner { date } else { 0 } }
    }

    /// This side has taken over at this `date`, and viewers never go back to an earlier run.
    pub(super) fn begin_by(&mut self, date: u64) {
        self.from = self.from.min(date);
    }

    /// That of a place which is issued at this `date`.
    pub(super) fn at(self, date: u64) -> Tie {
        Tie { side: Some(self.side).filter(|_| date >= self.from), date, latest: date }
    }

    /// Whether the room of such a place stays on this side, wherever its holder goes.
    pub(super) fn keeps(self, tie: Tie) -> bool {
        tie.side == Some(self.side) && tie.date >= self.from
    }

    /// Whether it stays on the other. A tie ends when the origins hear each other again.
    pub(super) fn is_foreign(self, tie: Tie) -> bool {
        tie.side.is_some_and(|it| it != self.side) && tie.date >= self.heard
    }
}
