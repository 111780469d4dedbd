//! The limits on requests by which nginx keeps to the edge's budget. See journals 802 and 1300.
//!
//! nginx cannot count a request as several. But it can count one against several limits at once, so
//! each limit is split into equal *parts*, and a larger object is counted against more of them.

use swarmcast_proto::edge::{Span, UNLIMITED, max_object_len, span_for};
use swarmcast_proto::{Params, Rate, TimeDelta};

/// Of the requests that ten seconds of the budget allow, nginx takes this share at once. Viewers all
/// ask for an object as soon as it is made, and this is two objects' time: one may be lent to a
/// single address, and the other is still there for everyone else.
const BURST_SHARE: f64 = 0.12;
/// This share more may come at once, but only from addresses that ask little.
const RESERVE_SHARE: f64 = 0.02;
/// Addresses that flood each take one of that in every part at once, so no part's reserve is made smaller
/// than this by the split. See journal 1603.
const LEAST_PART_RESERVE: f64 = 8.0;
/// So many of an address's requests, in a minute and at once, go before all others...
const FIRST: (f64, f64) = (360.0, 10.0);
/// ...and at least so many in each part, which is enough for one viewer at any bitrate.
const FIRST_IN_A_PART: (f64, f64) = (150.0, 5.0);
/// Requests fall on the parts at random, so with a smaller burst one would often be full by chance.
const LEAST_PART_BURST: f64 = 20.0;
/// Each request for one of the page's scripts counts as this much. No script is larger, compressed.
const MOST_SCRIPT_BYTES: f64 = 300e3;
/// A crowd comes within minutes, and may be many times as large as the edge could feed.
const SCRIPTS_BURST_MINUTES: f64 = 10.0;
/// However small the budget, an office may open the page all at once. See journal 7606.
const LEAST_SCRIPTS_BURST: f64 = 4_000.0;
/// The bitrate that is allowed for if none is declared.
const UNDECLARED: Rate = Rate::kbps(9_000);

pub struct Limits {
    /// How many of the smallest objects the budget pays for in ten seconds. `None` if it is unlimited.
    requests: Option<f64>,
    /// A power of two, up to 16, so that a hexadecimal digit chooses among them evenly.
    parts: u32,
}

impl Limits {
    /// `bitrate` is that of the best rendition, if it has been declared.
    pub fn new(budget: Rate, bitrate: Option<Rate>) -> Self {
        if budget == UNLIMITED {
            return Self { requests: None, parts: 1 };
        }
        let cost = max_object_len(Span::Of4) as f64 * Params::DEFAULT.edge.overhead;
        let requests = budget.bytes_in(TimeDelta::secs(10)) as f64 / cost;
        let needed = span_for(bitrate.unwrap_or(UNDECLARED)).weight().next_power_of_two();
        let affordable = (requests * BURST_SHARE / LEAST_PART_BURST).max(1.0) as u32;
        Self { requests: Some(requests), parts: needed.min(1 << affordable.ilog2()) }
    }

    /// Fills them into nginx's `template`, where a line that names `{{part}}` stands for one for each part.
    pub fn fill(&self, template: &str) -> String {
        let mut text = String::new();
        for line in template.split_inclusive('\n') {
            for part in 0..if line.contains("{{part}}") { self.parts } else { 1 } {
                let line = line.replace("{{part}}", &part.to_string());
                text += &line.replace("{{other_draws}}", &self.other_draws(part));
            }
        }
        let fill = |text: String, (name, value): (&str, f64)| {
            text.replace(&format!("{{{{{name}}}}}"), &value.to_string())
        };
        self.values().into_iter().fold(text, fill)
    }

    /// A pattern for the draws that are not counted against `part`.
    fn other_draws(&self, part: u32) -> String {
        if self.requests.is_none() {
            return "..".into();
        }
        let of_span = |span: Span| {
            let is_other = |digit: &u32| (digit + part) % self.parts >= span.weight();
            let digits: String =
                (0..16).filter(is_other).filter_map(|it| char::from_digit(it, 16)).collect();
            (!digits.is_empty()).then(|| format!("{}[{digits}]", span as u8))
        };
        let patterns: Vec<_> = Span::ALL.into_iter().filter_map(of_span).collect();
        if patterns.is_empty() { "none".into() } else { patterns.join("|") }
    }

    fn values(&self) -> [(&'static str, f64); 13] {
        let parts = f64::from(self.parts);
        let requests = self.requests.unwrap_or(0.0) / parts;
        let (burst, reserve) = (requests * BURST_SHARE, requests * RESERVE_SHARE);
        let reserve = LEAST_PART_RESERVE.clamp(reserve, reserve * parts);
        let per_minute = (requests - burst - reserve) * 6.0;
        // Even under a small budget, one address must have room for one viewer's start.
        let (third, burst_third) = ((per_minute / 3.0).max(200.0), (burst / 3.0).max(10.0));
        let first = (FIRST.0 / parts).max(FIRST_IN_A_PART.0).min(third / 2.0);
        let burst_first = (FIRST.1 / parts).max(FIRST_IN_A_PART.1).min(burst_third / 2.0);
        let object_share = max_object_len(Span::Of4) as f64 / MOST_SCRIPT_BYTES;
        let scripts_per_minute = self.requests.unwrap_or(0.0) * 6.0 * object_share;
        let burst_scripts = (scripts_per_minute * SCRIPTS_BURST_MINUTES).max(LEAST_SCRIPTS_BURST);
        let whole = |number: f64| number.max(1.0).floor();
        // In the edge's headers, zero means no limit.
        let stated = |number: f64| self.requests.map_or(0.0, |_| number);
        [
            ("parts", parts),
            ("span", stated(parts * f64::from(Span::Of4.generations()))),
            ("requests_per_minute", stated(whole(per_minute) * parts)),
            ("part_per_minute", whole(per_minute)),
            ("requests_per_minute_first", whole(first)),
            ("requests_per_minute_rest", whole(third - first)),
            ("burst", whole(burst + reserve - 1.0)),
            ("burst_lent", whole(burst / 2.0 - 1.0)),
            ("burst_thirds", whole(burst - 1.0)),
            ("burst_first", whole(burst_first)),
            ("scripts_per_minute", whole(scripts_per_minute)),
            ("burst_scripts", whole(burst_scripts)),
            ("burst_rest", whole(burst_third - burst_first)),
        ]
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::edge::most_budget_for;

    use super::*;

    #[test]
    fn the_limit_that_nginx_states_shows_the_budget_that_it_was_set_up_for() {
        for (step, bitrate) in (0..200).flat_map(|it| [(it, None), (it, Some(Rate::kbps(500)))]) {
            let budget = Rate::kbps(1_000).scaled(1.06_f64.powi(step));
            let stated = Limits::new(budget, bitrate).fill("{{requests_per_minute}}");
            let over = most_budget_for(stated.parse().unwrap()).ratio(budget);
            assert!((1.0..1.07).contains(&over), "{over} times {budget:?}");
        }
    }
}
