//! What a stream costs of the budget at an edge that limits requests, and not bytes. See journal 723.
//!
//! The objects of a slow stream are small, so its viewers would use up the requests long before the budget.

use super::commitments::WINDOW;
use super::{Span, max_object_len};
use crate::params::EdgeParams;
use crate::stream::generation::{MAX_BLOCK_LEN, MAX_GENERATION_LEN};
use crate::tuning::{FEW_BLOCKS, GENERATION_TIME, LONGEST_GENERATION_TIME};
use crate::{Rate, TimeDelta};

/// Each keyframe ends a generation early. They are taken to come this far apart.
const KEYFRAME_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// The prices of all places come to at most 71% of a budget. To charge this share of the budget for
/// all of the requests leaves a twentieth of those over.
const BUDGET_SHARE: f64 = 0.75;
/// This share of a stream's own rate is added, so that a lower rendition is always the cheaper.
const TIE_BREAK: f64 = 0.001;

/// Our nginx states at least this share of the requests that its budget pays for. The rest is its burst.
const LEAST_STATED_SHARE: f64 = 0.83;

/// No edge that states so many `requests` a minute has been set up for a higher budget than this.
pub fn most_budget_for(requests: u32) -> Rate {
    let cost = max_object_len(Span::Of4) as f64 * EdgeParams::DEFAULT.overhead;
    let in_window = (f64::from(requests) + 1.0) * WINDOW.as_secs_f64() / 60.0;
    Rate::of((in_window / LEAST_STATED_SHARE * cost) as u64, WINDOW)
}

/// At most how many objects of this `span` a stream of this `rate` makes in a second.
pub fn requests_per_second(rate: Rate, span: Span) -> f64 {
    let time_for = |bytes: usize| rate.max(Rate::kbps(1)).time_for(bytes as u64);
    let interval =
        time_for(FEW_BLOCKS * MAX_BLOCK_LEN).clamp(GENERATION_TIME, LONGEST_GENERATION_TIME);
    // A fast stream's are cut by size. That counts once the budget has been raised, and the limit has not.
    let interval = interval.min(time_for(MAX_GENERATION_LEN));
    let generations = interval.as_secs_f64().recip() + KEYFRAME_INTERVAL.as_secs_f64().recip();
    generations / f64::from(span.generations())
}

/// The price of a stream of this `rate`, at an edge that answers so many `requests` a minute.
pub(super) fn price(rate: Rate, span: Span, budget: Rate, requests: u32) -> Rate {
    let counted = requests_per_second(rate, span) * f64::from(span.weight());
    let share = 60.0 * counted / f64::from(requests.max(1));
    rate.max(budget.scaled(BUDGET_SHARE * share) + rate.scaled(TIE_BREAK))
}
