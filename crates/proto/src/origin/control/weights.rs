//! How many trackers are open to newcomers. See journal 1131.
//!
//! Each tracker's viewers form a swarm of their own, which takes a few copies of the stream to seed.
//! So a small cap opens one tracker, and keeps the others as spares.

use crate::Rate;

/// With this many copies of the stream for each, trackers are opened before the audience has come.
const AMPLE_COPIES: f64 = 25.0;
/// No audience opens so many that each has fewer than this.
const LEAST_COPIES: f64 = 8.0;
/// Between those, one more is opened for each so many viewers.
const VIEWERS_EACH: f64 = 2_000.0;
/// A stream that has not begun, or is in a quiet passage, is taken to have this rate.
const LEAST_STREAM: Rate = Rate::kbps(2_000);

/// How many to keep open, where there were `open`. It falls only by half or more, so that the list seldom changes.
pub(super) fn to_open(open: usize, cap: Rate, stream: Rate, viewers: f64) -> usize {
    let copies = cap.ratio(stream.max(LEAST_STREAM));
    let for_audience = (1.0 + viewers / VIEWERS_EACH).min(copies / LEAST_COPIES);
    let wanted = (for_audience.max(copies / AMPLE_COPIES) as usize).max(1);
    if wanted * 2 <= open { wanted } else { wanted.max(open) }
}
