//! Finds out that a relay's uplink is far slower than its owner said.
//!
//! The [`Uplink`](super::uplink::Uplink) looks for a standing queue. Bursts at several times the
//! link's rate make none: they overflow the queue, which is empty again before the next. What
//! shows is heavy loss at most children at once.

use std::collections::BTreeSet;

use crate::tuning::NEWCOMER_LOAD;
use crate::wire::Feedback;
use crate::{Instant, LinkId, Rate, Span};

/// Each child has one vote in this time, however often it reports.
const PERIOD: Span = Span::millis(500);
/// Fewer children than this may share a bad path, or a bad intention.
const QUORUM: usize = 16;
/// Loss above this is not the network's usual.
const HEAVY_LOSS: f64 = 0.15;
/// After a spill the limit rises by this much in a period, which doubles it in about two minutes.
const RECOVERY: f64 = 1.003;
/// The limit stays above this share of what was promised, in case the loss is not of our making.
const FLOOR: f64 = 0.05;

pub(super) struct Spill {
    promised: Rate,
    limit: Rate,
    began: Instant,
    sent_before: u64,
    voters: BTreeSet<LinkId>,
    /// The sum of the shares that they lost.
    lost: f64,
}

impl Spill {
    pub fn new(promised: Rate, now: Instant) -> Self {
        let voters = BTreeSet::new();
        Self { promised, limit: promised, began: now, sent_before: 0, voters, lost: 0.0 }
    }

    pub fn on_feedback(&mut self, link: LinkId, Feedback { received, lost, .. }: Feedback) {
        if received > 0 && self.voters.insert(link) {
            self.lost += f64::from(lost) / (f64::from(received) + f64::from(lost));
        }
    }

    /// The most to send, given the node's `sent` bytes so far.
    pub fn limit(&mut self, now: Instant, sent: u64) -> Rate {
        if now - self.began >= PERIOD {
            let voters = std::mem::take(&mut self.voters).len();
            let loss = std::mem::take(&mut self.lost) / voters.max(1) as f64;
            let offered = Rate::of(sent - self.sent_before, now - self.began);
            let spilt = voters >= QUORUM && loss > HEAVY_LOSS;
            // The link carried what got through with time to spare, since waves come in bursts.
            let carried = offered.scaled(1.0 / f64::from(NEWCOMER_LOAD)).min(self.limit);
            let limit =
                if spilt { carried.scaled(1.0 - loss) } else { self.limit.scaled(RECOVERY) };
            self.limit = limit.clamp(self.promised.scaled(FLOOR), self.promised);
            (self.began, self.sent_before) = (now, sent);
        }
        self.limit
    }
}
