//! Falling back to verified data only, while pollution is about.
//!
//! A mesh that is half wary serves both halves badly, so the alarm spreads from supplier to child.
//! It loses a step at every hop, and so dies out unless fresh proof keeps it up.

use crate::tuning::WARY_STEP;
use crate::wire::Status;
use crate::{Instant, Span};

/// One polluted generation is cheaper to mend than to guard against; two this close are an attack.
const CLOSE: Span = Span::secs(5);

pub(super) struct Wariness {
    until: Instant,
    last_incident: Instant,
    bitten: bool,
}

impl Wariness {
    pub fn new() -> Self {
        Self { until: Instant::LONG_AGO, last_incident: Instant::LONG_AGO, bitten: false }
    }

    #[inline]
    pub fn is_wary(&self, now: Instant) -> bool {
        now < self.until
    }

    /// The alarm, as children are told it.
    pub fn level(&self, now: Instant) -> u8 {
        let steps = (self.until - now).as_micros() / WARY_STEP.as_micros() + 1;
        if self.is_wary(now) { steps.clamp(1, Status::MAX_WARY.into()) as u8 } else { 0 }
    }

    /// Whether any generation has failed its hash. Until one has, even new suppliers' packets are
    /// passed on, which is what lets a newcomer upload at once.
    #[inline]
    pub fn is_bitten(&self) -> bool {
        self.bitten
    }

    fn raise(&mut self, now: Instant, level: u8) {
        self.until = self.until.max(now + WARY_STEP * i64::from(level));
    }

    /// A generation has failed its hash. To a wary viewer that means that polluters are still there.
    pub fn on_bad_hash(&mut self, now: Instant) {
        self.bitten = true;
        if self.is_wary(now) {
            self.raise(now, Status::MAX_WARY);
        }
    }

    /// A generation came polluted from suppliers that only passed it on.
    pub fn on_spreading(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.last_incident, now) < CLOSE {
            self.raise(now, Status::MAX_WARY);
        }
    }

    /// Takes up the suppliers' alarm: from any one of them to stay wary, from a third to become so.
    pub fn follow(&mut self, now: Instant, levels: impl Iterator<Item = u8> + Clone) {
        let alarmed = levels.clone().filter(|&level| level > 0).count();
        if self.is_wary(now) || 3 * alarmed > levels.clone().count() {
            self.raise(now, levels.max().unwrap_or(0).saturating_sub(2));
        }
    }
}
