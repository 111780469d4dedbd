//! Falling back to verified data only, while pollution is spreading through the mesh.

use crate::tuning::WARY_FOR;
use crate::{Instant, Span};

/// One polluted generation is cheaper to mend than to guard against; two this close are an attack.
const CLOSE: Span = Span::secs(5);
const LONGEST: Span = Span::secs(320);

pub(super) struct Wariness {
    until: Instant,
    last_incident: Instant,
    period: Span,
    bitten: bool,
}

impl Wariness {
    pub fn new() -> Self {
        Self {
            until: Instant::LONG_AGO,
            last_incident: Instant::LONG_AGO,
            period: WARY_FOR,
            bitten: false,
        }
    }

    #[inline]
    pub fn is_wary(&self, now: Instant) -> bool {
        now < self.until
    }

    /// Whether any generation has failed its hash. Until one has, even new suppliers' packets are
    /// passed on, which is what lets a newcomer upload at once.
    #[inline]
    pub fn is_bitten(&self) -> bool {
        self.bitten
    }

    pub fn on_bad_hash(&mut self) {
        self.bitten = true;
    }

    /// A generation came polluted from suppliers that only passed it on.
    pub fn on_spreading(&mut self, now: Instant) {
        let previous = std::mem::replace(&mut self.last_incident, now);
        if !self.is_wary(now) && now - previous < CLOSE {
            let relapse = now - self.until < self.period;
            self.period = if relapse { (self.period * 2).min(LONGEST) } else { WARY_FOR };
            self.until = now + self.period;
        }
    }
}
