//! What lay unused in the seconds in which someone waited for a picture or skipped part of it.

use serde::Serialize;

use super::{Second, Series};
use crate::scenario::Scenario;

/// Unused capacity, in kbit/s. A kind is `None` if the run had none of it, or did not measure it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Unused {
    /// Of the origin's cap.
    pub cap_kbps: Option<f64>,
    /// Of the edge's budget.
    pub budget_kbps: Option<f64>,
    /// Of the relays' caps.
    pub relay_kbps: Option<f64>,
    /// Of the uplinks of connected honest viewers whose networks pass UDP.
    pub upload_kbps: Option<f64>,
}

impl Unused {
    fn of(second: &Second) -> Self {
        Self {
            cap_kbps: Some(second.unused_cap_kbps),
            budget_kbps: second.unused_budget_kbps,
            relay_kbps: second.unused_relay_kbps,
            upload_kbps: second.unused_upload_kbps,
        }
    }

    fn broadcasters_kbps(self) -> f64 {
        [self.cap_kbps, self.budget_kbps, self.relay_kbps].into_iter().flatten().sum()
    }

    fn total_kbps(self) -> f64 {
        self.broadcasters_kbps() + self.upload_kbps.unwrap_or(0.0)
    }
}

/// One second in which some wanted frames were not watchable.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct IdleSecond {
    /// When it begins.
    pub time_s: usize,
    /// Those frames, counted in viewers: 25 frames make one.
    pub unserved: f64,
    /// What was not used meanwhile.
    #[serde(flatten)]
    pub unused: Unused,
}

/// The capacity that was left unused while viewers went without.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Idle {
    /// How many seconds had wanted frames that were not watchable.
    pub seconds: usize,
    /// Those frames, in seconds of one viewer.
    pub unserved_s: f64,
    /// The mean over those seconds, each weighted by its unserved viewers.
    #[serde(flatten)]
    pub mean: Unused,
    /// The share of those frames that the unused cap, budget and relays had room for, at the lowest
    /// rendition and with no overhead.
    pub broadcaster_could_serve: Option<f64>,
    /// The same, with the viewers' unused upload as well.
    pub anyone_could_serve: Option<f64>,
    /// Each of those seconds.
    pub by_second: Vec<IdleSecond>,
}

impl Idle {
    pub(super) fn new(scenario: &Scenario, series: &Series) -> Self {
        let by_second: Vec<_> = (series.0.iter().filter(|second| second.unserved > 0.0))
            .map(|second| IdleSecond {
                time_s: second.time_s,
                unserved: second.unserved,
                unused: Unused::of(second),
            })
            .collect();
        let unserved_s = by_second.iter().fold(0.0, |sum, second| sum + second.unserved);
        let per_unserved = |figure: &dyn Fn(&IdleSecond) -> Option<f64>| {
            let sum: f64 = by_second.iter().map(figure).sum::<Option<f64>>()?;
            (unserved_s > 0.0).then(|| sum / unserved_s)
        };
        let mean = |kbps: fn(Unused) -> Option<f64>| {
            per_unserved(&|second| Some(kbps(second.unused)? * second.unserved))
        };
        let lowest = scenario.stream.renditions.iter().min().unwrap_or(&scenario.stream.bitrate);
        let could_serve = |kbps: fn(Unused) -> f64| {
            let room = |second: &IdleSecond| kbps(second.unused) / lowest.as_kbps() as f64;
            per_unserved(&|second| Some(room(second).min(second.unserved)))
        };
        Self {
            seconds: by_second.len(),
            unserved_s,
            mean: Unused {
                cap_kbps: mean(|unused| unused.cap_kbps),
                budget_kbps: mean(|unused| unused.budget_kbps),
                relay_kbps: mean(|unused| unused.relay_kbps),
                upload_kbps: mean(|unused| unused.upload_kbps),
            },
            broadcaster_could_serve: could_serve(Unused::broadcasters_kbps),
            anyone_could_serve: could_serve(Unused::total_kbps),
            by_second,
        }
    }
}
