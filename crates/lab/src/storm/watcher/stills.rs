//! How long a watcher's picture stood still.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

/// A picture that has been still for no longer than this at the end is only between generations.
const ORDINARY: TimeDelta = TimeDelta::secs(1);

pub struct Stills {
    /// The picture had moved before the storm.
    pub was_watching: bool,
    pub longest_s: f64,
    /// The one that lasted to the end, if any. The viewer has yet to report what it missed in it.
    pub unfinished: TimeDelta,
}

impl Stills {
    /// For a picture that moved at these times, in order.
    pub fn during(storm: &Range<Instant>, moves: impl Iterator<Item = Instant>) -> Self {
        let (mut was_watching, mut longest, mut last) = (false, TimeDelta::ZERO, storm.start);
        for at in moves {
            was_watching |= at < storm.start;
            if storm.contains(&at) {
                (longest, last) = (longest.max(at - last), at);
            }
        }
        let rest = storm.end - last;
        let unfinished = if rest > ORDINARY { rest } else { TimeDelta::ZERO };
        Self { was_watching, longest_s: longest.max(rest).as_millis() as f64 / 1e3, unfinished }
    }
}
