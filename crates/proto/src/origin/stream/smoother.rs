//! Spreads a busy scene over time, so that a swarm is sent no more than it can carry: a leaky bucket.
//!
//! What a swarm cannot carry has to wait somewhere. In viewers' queues it waits unevenly, expires and is
//! pulled again, which wastes upload just when that is short. Here it waits once, for all of them. See
//! `journal/1210-the-origin-smooths-a-busy-scene.md`.
//!
//! It goes by the input's dates alone. So a backlog, or what is sent again, is not taken for a scene.

use crate::params::SeedingParams;
use crate::{Instant, Rate, TimeDelta};

pub(crate) struct Smoother {
    params: &'static SeedingParams,
    /// A generation of this age waits no longer.
    longest_hold: TimeDelta,
    /// What the swarm can carry. Nothing is held while that is `None`.
    rate: Option<Rate>,
    /// When all that has come will have left, at that rate.
    drained: Instant,
    hold: TimeDelta,
}

impl Smoother {
    pub fn new(params: &'static SeedingParams, max_delay: TimeDelta) -> Self {
        Self {
            params,
            longest_hold: params.smoothing.min(max_delay / 3),
            rate: None,
            drained: Instant::LONG_AGO,
            hold: TimeDelta::ZERO,
        }
    }

    /// The swarm can carry a scene that exceeds the `price` of its lanes by the share `bearable_excess`.
    /// That rests on viewers' claims, so whatever it is, a stream that keeps to its price is not held.
    pub fn set_limit(&mut self, price: Rate, bearable_excess: Option<f64>) {
        let excess = bearable_excess.filter(|it| it.is_finite() && price > Rate::ZERO);
        self.rate = excess.map(|it| price.scaled((1.0 + it).max(self.params.least_smoothed_pace)));
    }

    /// Takes in a generation of so many `bytes`, of which the first `came` then. Says when it may go.
    pub fn schedule(&mut self, came: Instant, bytes: u64) -> Instant {
        // What has to go too soon is not made up for, or the queue would stay full after the scene.
        let begins = self.drained.clamp(came, came + self.params.burst + self.longest_hold);
        self.drained = self.rate.map_or(came, |rate| begins + rate.time_for(bytes));
        self.hold = (begins - self.params.burst - came).max(TimeDelta::ZERO);
        came + self.hold
    }

    /// How long the latest generation is held.
    pub fn hold(&self) -> TimeDelta {
        self.hold
    }

    /// Whether there is only enough time left for a cutoff to take effect.
    pub fn is_filling_up(&self) -> bool {
        self.hold > self.longest_hold.scaled(self.params.full_queue)
    }
}
