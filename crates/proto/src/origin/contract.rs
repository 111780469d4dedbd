//! The rate at which a rendition's lanes are priced: a traffic contract, as in ATM. See
//! `journal/217-a-steady-price.md`.
//!
//! Every uplink is counted in lanes. If their price followed the picture, every capacity in the swarm
//! would shrink in a busy scene. So the price holds still, and buffers absorb the peaks.

use crate::Rate;
use crate::params::SeedingParams;
use crate::stream::mean_rate::MeanRate;

#[derive(Default)]
pub(super) struct Contract {
    /// What the broadcaster says that the rendition will keep to.
    pub declared: Option<Rate>,
    input: MeanRate,
    /// The input's rate over the last few seconds.
    recent: Rate,
}

impl Contract {
    /// Takes in the input's `recent` rate, once for each generation.
    pub fn note(&mut self, recent: Rate) {
        self.input.add(recent);
        self.recent = recent;
    }

    /// The declared rate, or failing that, one that the input's history seldom exceeds. Either is
    /// raised if the input lastingly outruns it.
    pub fn rate(&self, params: &SeedingParams) -> Rate {
        let mean = self.input.get();
        // Keyframes make even a constant rate seem to vary a little.
        let learnt =
            self.input.peak(params.rate_deviations).less(mean.scaled(params.keyframe_ripple));
        self.declared.unwrap_or(learnt).max(mean).max(self.recent.scaled(params.least_price))
    }

    /// Whether the input's mean rate is above the declared one.
    pub fn is_outrun(&self) -> bool {
        self.input.maturity() > 0.25
            && self.declared.is_some_and(|declared| self.input.get() > declared)
    }
}
