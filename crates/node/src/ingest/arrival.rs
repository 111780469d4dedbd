//! Dates the input. After a stall, what is read may have been waiting ever since the stall began,
//! and viewers who took it for new would play it later than they promise.

use swarmcast_proto::{Instant, Span};

/// The input is looked at more often than this, unless the process or its disk has stalled.
const STALL: Span = Span::millis(220);
/// How long the input thread gets to wake up too, and hand over the backlog.
const SETTLING: Span = Span::millis(100);

/// Tells when input came, from when it was looked for.
#[derive(Default)]
pub struct Arrivals {
    looked: Option<Instant>,
    /// When a stall began, and when its backlog may be over.
    backlog: Option<(Instant, Instant)>,
}

impl Arrivals {
    /// Notes a look at the input, and returns the earliest that anything `found` can have come.
    pub fn date(&mut self, now: Instant, found: bool) -> Instant {
        if let Some(looked) = self.looked.replace(now).filter(|&looked| now - looked > STALL) {
            self.backlog = Some((self.backlog.map_or(looked, |(since, _)| since), now + SETTLING));
        }
        self.backlog.take_if(|&mut (_, settled)| !found && now >= settled);
        self.backlog.map_or(now, |(since, _)| since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_dated_from_before_the_stall_until_the_input_has_run_dry() {
        let mut arrivals = Arrivals::default();
        let mut date = |now_ms, found| {
            (arrivals.date(Instant::ZERO + Span::millis(now_ms), found) - Instant::ZERO).as_millis()
        };
        assert_eq!([date(0, false), date(100, true), date(200, false)], [0, 100, 200]);
        date(5_000, false);
        assert_eq!([date(5_010, true), date(5_150, true)], [200, 200]);
        date(5_160, false);
        assert_eq!(date(5_170, true), 5_170);
    }
}
