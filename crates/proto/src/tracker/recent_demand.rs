//! The demand that was admitted too lately to show in viewers' announcements.

use std::collections::HashMap;

use crate::prefix::Principal;
use crate::tuning::LANES;
use crate::{Instant, TimeDelta};

/// In lanes, less the upload that the same newcomers bring.
#[derive(Default)]
struct Window {
    by_prefix: HashMap<Principal, f64>,
    /// The sum, to which each prefix adds or from which it takes at most one viewer's demand.
    believed: f64,
}

/// A sliding-window counter: all of this window, and the part of the last that still overlaps.
#[derive(Default)]
pub(super) struct RecentDemand {
    current: Window,
    last: Window,
    began: Instant,
    overlap: f64,
}

impl RecentDemand {
    pub fn add(&mut self, prefix: Principal, lanes: f64) {
        let bounded = |lanes: f64| lanes.clamp(-f64::from(LANES), LANES.into());
        let sum = self.current.by_prefix.entry(prefix).or_default();
        self.current.believed += bounded(*sum + lanes) - bounded(*sum);
        *sum += lanes;
    }

    pub fn believed(&self) -> f64 {
        self.read(|window| window.believed)
    }

    pub fn of(&self, prefix: Principal) -> f64 {
        self.read(|window| window.by_prefix.get(&prefix).copied().unwrap_or(0.0))
    }

    /// Upload that has yet to be measured offsets new demand, but is not room.
    fn read(&self, lanes: impl Fn(&Window) -> f64) -> f64 {
        (lanes(&self.current) + self.overlap * lanes(&self.last)).max(0.0)
    }

    pub fn tick(&mut self, now: Instant, window: TimeDelta) {
        if now - self.began >= window {
            (self.last, self.began) = (std::mem::take(&mut self.current), now);
        }
        self.overlap = 1.0 - (now - self.began).as_secs_f64() / window.as_secs_f64();
    }
}
