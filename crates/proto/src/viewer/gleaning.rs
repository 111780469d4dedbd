//! Completing a generation from suppliers that have only parts of it.
//!
//! Early in a storm, or after a mass failure, hardly anyone can verify a generation. But each viewer
//! has different packets of it, so a little from every supplier's part makes a whole. Nobody says
//! what parts they hold, so all are asked, and those that cannot help are left alone for a while.
//! See `journal/18-gleaning.md`.

use super::suppliers::Mask;
use crate::{Instant, Span};

/// After this many useless packets in a row, the neighbourhood is taken to have nothing new.
const FRUITLESS: u8 = 6;
/// Suppliers that could not help are asked again after this long, doubled each time up to a limit.
const FALLOW: Span = Span::millis(400);
const MAX_DOUBLINGS: u8 = 3;

#[derive(Default)]
pub(super) struct Gleaning {
    /// Those that have declined, or sent what we had.
    barren: Mask,
    /// When they will be asked again.
    pub retry_at: Instant,
    /// Useless packets, and retries, since the last useful packet.
    useless: u8,
    retries: u8,
}

impl Gleaning {
    pub fn new(now: Instant) -> Self {
        Self { retry_at: now + FALLOW, ..Self::default() }
    }

    pub fn on_packet(&mut self, slot: usize, useful: bool) {
        if useful {
            (self.useless, self.retries) = (0, 0);
        } else {
            self.useless = self.useless.saturating_add(1);
            self.barren |= if self.useless < FRUITLESS { 1 << slot } else { Mask::MAX };
        }
    }

    pub fn on_declined(&mut self, slot: usize) {
        self.barren |= 1 << slot;
    }

    /// The suppliers that are worth asking.
    pub fn promising(&mut self, now: Instant) -> Mask {
        if now >= self.retry_at {
            self.retries = (self.retries + 1).min(MAX_DOUBLINGS);
            (self.barren, self.useless) = (0, 0);
            self.retry_at = now + FALLOW * (1 << (self.retries - 1));
        }
        !self.barren
    }
}
