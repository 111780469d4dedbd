//! Notices that the sound is going on over a picture that has stopped. See journal 1033.

use std::collections::BTreeMap;

use swarmcast_proto::{Instant, TimeDelta};

use super::{MediaTime, Unchecked};
use crate::frame::millis;

/// The picture has stopped once one track's sound has gone on for this long without it.
const STILL_TICKS: i64 = millis(500);
/// It must have taken about as long to come, since sound can be muxed in long runs.
const STILL_TIME: TimeDelta = TimeDelta::millis(400);

#[derive(Default)]
pub(super) struct Stills {
    /// When the last picture came.
    came: Option<Instant>,
    /// When each track's first sound since then was due.
    first_sounds: BTreeMap<u32, i64>,
}

impl Stills {
    /// Takes each piece with its `sounds`. Returns whether it is over a still.
    pub fn follow(&mut self, piece: &Unchecked, sounds: &[(u32, i64)]) -> bool {
        if piece.has_new_tracks || !piece.times.is_empty() {
            *self = Self { came: Some(piece.came), ..Self::default() };
            return false;
        }
        let alone = sounds.iter().map(|&(track, due)| {
            MediaTime(due).ticks_after(MediaTime(*self.first_sounds.entry(track).or_insert(due)))
        });
        alone.max() >= Some(STILL_TICKS)
            && self.came.is_some_and(|it| piece.came - it >= STILL_TIME)
    }
}
