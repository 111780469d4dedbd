//! How many connections a viewer keeps and how often they speak, scaled to the stream.

use crate::tuning::{
    ASSUMED_BITRATE, KEEPALIVE, ORIGIN_PATIENCE, OVERDUE_AGE, PARENTS, SLOW_STREAM, THIN_BOOKING,
};
use crate::{Rate, TimeDelta};

/// Both ends of a connection work it out from the bitrate in the manifests, so they agree closely enough.
#[derive(Clone, Copy)]
pub(crate) struct MeshTimers {
    /// How many parents to keep.
    pub parents: usize,
    /// The most lanes that it is good to book from one viewer.
    pub thin: u8,
    /// Each end says something this often.
    pub keepalive: TimeDelta,
    /// How much longer than usual packets take to gather: from 1 to 2.
    pub slowness: f64,
    /// How far behind the newest a generation is when a pull of it is overdue.
    pub overdue_age: TimeDelta,
}

impl MeshTimers {
    pub fn of(bitrate: Rate) -> Self {
        let slowness = SLOW_STREAM.ratio(bitrate).sqrt().clamp(1.0, 2.0);
        Self {
            parents: (PARENTS as f64 / slowness.sqrt()).round() as usize,
            thin: (f64::from(THIN_BOOKING) * slowness.sqrt()).round() as u8,
            keepalive: KEEPALIVE.scaled(slowness),
            slowness,
            overdue_age: OVERDUE_AGE.scaled(slowness),
        }
    }

    /// The timers for a child's routine reports, which go once in `spacing` keepalives. Those
    /// `to_origin` are never spaced out, since it must know at once when it has lost its children.
    #[inline]
    pub fn of_reports(self, spacing: u8, to_origin: bool) -> Self {
        Self { keepalive: self.keepalive * if to_origin { 1 } else { spacing.into() }, ..self }
    }

    /// After this much silence a neighbour has missed a keepalive, which a loss can explain.
    pub fn late(self) -> TimeDelta {
        self.keepalive + TimeDelta::millis(150)
    }

    /// After this much silence a neighbour is no longer counted on, or pushed to.
    #[inline]
    pub fn quiet(self) -> TimeDelta {
        self.keepalive * 3
    }

    /// After this much it is dropped.
    #[inline]
    pub fn dead(self) -> TimeDelta {
        self.quiet() + TimeDelta::millis(1_300)
    }

    /// How long a connection is kept once it is quiet. One `with_origin` at either end is kept longer.
    pub fn grace(self, with_origin: bool) -> TimeDelta {
        (if with_origin { ORIGIN_PATIENCE } else { self.dead() }) - self.quiet()
    }

    /// What the reports to a viewer's parents take of its uplink.
    pub fn control_rate(self) -> Rate {
        Rate::of(75 * self.parents as u64, self.keepalive)
    }
}

impl Default for MeshTimers {
    fn default() -> Self {
        Self::of(ASSUMED_BITRATE)
    }
}
