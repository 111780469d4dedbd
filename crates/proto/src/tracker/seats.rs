//! Choosing the viewers that the origin supplies itself.

use crate::tuning::STRONG;
use crate::wire::Caller;
use crate::{LinkKey, Rate};

/// What the origin tells its own tracker about itself.
#[derive(Clone, Copy)]
pub(crate) struct Seat {
    pub key: LinkKey,
    /// Its uplink, in lanes.
    pub capacity: u32,
    /// How many viewers it can supply.
    pub seats: usize,
    pub vacant: usize,
    /// The poorest uplink among those that it supplies, in lanes.
    pub weakest: u16,
    /// What it can send beside the stream.
    pub afford: Rate,
}

/// A separate tracker has none to give.
#[derive(Default)]
pub(super) struct Seats {
    origin: Option<Seat>,
    /// How many more viewers may be sent to the origin for now.
    invitations: f32,
}

impl Seats {
    pub fn origin_key(&self) -> Option<LinkKey> {
        self.origin.map(|seat| seat.key)
    }

    /// The origin's uplink, in lanes.
    pub fn capacity(&self) -> u32 {
        self.origin.map_or(0, |seat| seat.capacity)
    }

    /// Invitations take a while to be taken up, so they are given out gradually: the vacancies over
    /// five upkeeps, or two if most seats are empty, and a trickle to displace the weak.
    pub fn offer(&mut self, seat: Seat) {
        let upkeeps = if 2 * seat.vacant > seat.seats { 2.0 } else { 5.0 };
        let fresh = seat.vacant as f32 / upkeeps + seat.seats as f32 / 100.0;
        self.invitations =
            (self.invitations + fresh).min(seat.vacant as f32 + seat.seats as f32 / 16.0 + 1.0);
        self.origin = Some(seat);
    }

    /// Whether the origin can choose among many more `viewers` than it has seats for.
    pub fn are_scarce(&self, viewers: usize) -> bool {
        self.origin.is_some_and(|seat| viewers > 2 * seat.seats)
    }

    /// The origin's key, if it has a seat for this one of `viewers`, or would rather have it than another.
    pub fn invite(&mut self, caller: &Caller, viewers: usize) -> Option<LinkKey> {
        let seat = self.origin.filter(|_| !caller.fed_by_origin && self.invitations >= 1.0)?;
        let strength = caller.strength.unwrap_or(0).min(STRONG);
        let choosy = self.are_scarce(viewers) && seat.vacant <= seat.seats / 2;
        let fills = seat.vacant > 0 && (!choosy || strength >= STRONG / 2);
        (fills || strength > seat.weakest + seat.weakest / 2 + 4).then(|| {
            self.invitations -= 1.0;
            seat.key
        })
    }
}
