//! How many trackers are open to newcomers. See journals 1131 and 5250.
//!
//! Each tracker's viewers form a swarm of their own, which takes a few copies of the stream to seed.
//! So a small cap opens one tracker, and keeps the others as spares. All that the cap can seed are opened
//! before anyone comes, since a crowd arrives faster than a cached list changes.

use crate::Rate;
use crate::origin::exchange::StreamRate;

/// The copies of the stream that are kept for the first swarm, and for all that the origin sends besides seeding.
const FIRST_COPIES: f64 = 12.0;
/// What seeding each further swarm takes: `seed_copies` of the ledger, with their headers.
const FURTHER_COPIES: f64 = 4.0;
/// A stream of no declared rate may not have begun, or be showing a still picture, so it is taken to have at least this.
const LEAST_UNDECLARED: Rate = Rate::kbps(2_000);

/// How many to keep open, where there were `open`. It falls only by a quarter or more, so that the list seldom changes.
pub(super) fn to_open(open: usize, cap: Rate, stream: StreamRate) -> usize {
    let copies = cap.ratio(stream.live.max(stream.declared.unwrap_or(LEAST_UNDECLARED)));
    let wanted = 1 + ((copies - FIRST_COPIES) / FURTHER_COPIES) as u16 as usize;
    if wanted * 4 <= open * 3 { wanted } else { wanted.max(open) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn opened(cap_kbps: u64, live_kbps: u64, declared_kbps: Option<u64>) -> usize {
        let declared = declared_kbps.map(Rate::kbps);
        to_open(1, Rate::kbps(cap_kbps), StreamRate { live: Rate::kbps(live_kbps), declared })
    }

    #[test]
    fn opening_trackers_takes_no_more_cap_than_seeding_them() {
        assert!(opened(2_000_000, 14_500, Some(14_500)) >= 32);
        assert!(opened(72 * 250, 0, Some(250)) >= 16);
        assert_eq!(opened(15 * 250, 250, Some(250)), 1);
    }

    #[test]
    fn a_still_picture_opens_no_more_than_the_stream_will_bear() {
        assert_eq!(opened(100_000, 100, Some(8_000)), 1);
        assert_eq!(opened(30_000, 100, None), 1);
    }

    #[test]
    fn a_rate_that_wavers_closes_none_and_one_that_has_risen_does() {
        let at = |live| StreamRate { live: Rate::kbps(live), declared: None };
        let cap = Rate::kbps(400_000);
        let open = to_open(1, cap, at(4_000));
        assert_eq!(to_open(open, cap, at(4_400)), open);
        assert_eq!(to_open(open, cap, at(8_000)), 10);
    }
}
