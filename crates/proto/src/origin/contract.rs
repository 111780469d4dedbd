//! The rate at which a rendition's lanes are priced: a traffic contract, as in ATM. See
//! `journal/217-a-steady-price.md`.
//!
//! Every uplink is counted in lanes. If their price followed the picture, every capacity in the swarm
//! would shrink in a busy scene. So the price holds still, and buffers absorb the peaks.

use crate::Rate;
use crate::params::SeedingParams;
use crate::stream::mean_rate::MeanRate;

/// A declared rate is disbelieved once the mean is this many times as much.
const OUTRUN: f64 = 1.25;

#[derive(Default)]
pub(super) struct Contract {
    /// The mean rate that the encoder is set to, if the broadcaster or the encoder has said.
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

    /// A rate that the input seldom exceeds for long.
    ///
    /// A declared rate gets headroom only as far as the input strays from it, so a constant rate costs
    /// nothing, and a still picture before the match fools nobody. Otherwise the input's history must do,
    /// and a short history gets a wider margin.
    pub fn rate(&self, params: &SeedingParams) -> Rate {
        let (base, mean) = (self.base(), self.input.get());
        let headroom = self.headroom(base.less(mean) + mean.less(base), params);
        let most = self.believed().map_or(headroom, |it| it.scaled(params.most_headroom));
        (base + headroom.min(most)).max(mean).max(self.recent.scaled(params.least_price))
    }

    /// The share by which a long busy scene may exceed [`Self::rate`]. Admission keeps that much spare.
    /// To raise the price instead would shrink every uplink, and shed viewers who are being fed.
    pub fn excess(&self, params: &SeedingParams) -> f64 {
        let headroom = self.headroom(self.input.get().less(self.base()), params);
        let peak = self.base() + headroom.scaled(params.peak_headroom);
        peak.less(self.rate(params)).ratio(self.rate(params)).min(params.most_excess)
    }

    fn believed(&self) -> Option<Rate> {
        self.declared.filter(|_| !self.is_outrun())
    }

    fn base(&self) -> Rate {
        self.believed().unwrap_or(self.input.get())
    }

    /// For an input whose mean is off by `bias`.
    fn headroom(&self, bias: Rate, params: &SeedingParams) -> Rate {
        // Keyframes make even a constant rate seem to vary a little.
        let ripple = self.input.get().scaled(params.keyframe_ripple);
        let deviations =
            params.rate_deviations + params.young_deviations * (1.0 - self.input.maturity());
        (self.input.deviation() + bias).less(ripple).scaled(deviations)
    }

    /// Whether the input's mean rate has long been well above the declared one.
    pub fn is_outrun(&self) -> bool {
        let is_above = |declared: Rate| self.input.get() > declared.scaled(OUTRUN);
        self.input.maturity() > 0.25 && self.declared.is_some_and(is_above)
    }
}
