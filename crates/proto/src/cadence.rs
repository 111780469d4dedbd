//! How many links a viewer keeps and how often they speak, scaled to the stream.

use crate::tuning::{
    ARREARS, ASSUMED_BITRATE, HOLD, KEEPALIVE, ORIGIN_PATIENCE, SEED_LEASE, SLOW_STREAM, STALL,
    SUPPLIERS, THIN_LEASE,
};
use crate::{Rate, Span};

/// Both ends of a link work it out from the bitrate in the manifests, so they agree closely enough.
#[derive(Clone, Copy)]
pub(crate) struct Cadence {
    /// How many suppliers to keep.
    pub suppliers: usize,
    /// The most lanes that it is good to lease from one viewer.
    pub thin: u8,
    /// Each end says something this often.
    pub keepalive: Span,
    /// How long the first packets of a generation wait for others to mix with.
    pub hold: Span,
    /// How long a generation may make no progress before suppliers' parts are pulled from.
    pub stall: Span,
    /// How far behind the newest a generation is when a pull of it is overdue.
    pub arrears: Span,
    /// The lanes that the origin gives to each of its children, when it has many.
    pub seed: u8,
}

impl Cadence {
    pub fn of(bitrate: Rate) -> Self {
        let slowness = SLOW_STREAM.ratio(bitrate).sqrt().clamp(1.0, 2.0);
        Self {
            suppliers: (SUPPLIERS as f64 / slowness.sqrt()).round() as usize,
            thin: (f64::from(THIN_LEASE) * slowness.sqrt()).round() as u8,
            keepalive: KEEPALIVE.scaled(slowness),
            hold: HOLD.scaled(slowness),
            stall: STALL.scaled(slowness * slowness),
            arrears: ARREARS.scaled(slowness),
            seed: (f64::from(SEED_LEASE) * slowness).round() as u8,
        }
    }

    /// The pace of a child's routine reports on a data channel, where each costs twice as much.
    /// Those to the origin keep the usual pace, since it must know at once when it has lost its children.
    #[inline]
    pub fn of_channel_reports(self) -> Self {
        Self { keepalive: self.keepalive * 2, ..self }
    }

    /// After this much silence a neighbour has missed its turn, which a loss can explain.
    pub fn late(self) -> Span {
        self.keepalive + Span::millis(150)
    }

    /// After this much silence a neighbour is no longer counted on, or pushed to.
    #[inline]
    pub fn quiet(self) -> Span {
        self.keepalive * 3
    }

    /// After this much it is dropped.
    #[inline]
    pub fn dead(self) -> Span {
        self.quiet() + Span::millis(1_300)
    }

    /// How long a link is kept once it is quiet. One `with_origin` at either end is kept longer.
    pub fn grace(self, with_origin: bool) -> Span {
        (if with_origin { ORIGIN_PATIENCE } else { self.dead() }) - self.quiet()
    }

    /// What the reports to a viewer's suppliers take of its uplink.
    pub fn upkeep_rate(self) -> Rate {
        Rate::of(75 * self.suppliers as u64, self.keepalive)
    }
}

impl Default for Cadence {
    fn default() -> Self {
        Self::of(ASSUMED_BITRATE)
    }
}
