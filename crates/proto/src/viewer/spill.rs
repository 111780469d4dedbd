//! Finds out that a relay's uplink is slower than its owner said.
//!
//! A viewer's [`Uplink`](super::uplink::Uplink) estimate would do harm here. It takes three
//! children's word for a queue, and climbs back only as far as it is used; and bursts at several
//! times the link's rate overflow the queue without leaving one. So all the children vote instead.

use std::collections::BTreeSet;

use crate::wire::Feedback;
use crate::{Instant, LinkId, Rate, Span};

/// Each child has one vote in this time, however often it reports.
const PERIOD: Span = Span::millis(500);
/// Fewer children than this may share a bad path, or a bad intention.
const QUORUM: usize = 16;
/// Loss above this is not the network's usual.
const HEAVY_LOSS: f64 = 0.15;
/// A deep queue grows long before it spills, so a wait this long counts as this much loss.
const LONG_QUEUE: (Span, f64) = (Span::millis(80), 0.25);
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
    /// The limit has just been cut, and the votes are still about the time before.
    settling: bool,
}

impl Spill {
    pub fn new(promised: Rate, now: Instant) -> Self {
        let voters = BTreeSet::new();
        Self {
            promised,
            limit: promised,
            began: now,
            sent_before: 0,
            voters,
            lost: 0.0,
            settling: false,
        }
    }

    pub fn on_feedback(&mut self, link: LinkId, Feedback { received, lost, excess, .. }: Feedback) {
        if received > 0 && self.voters.insert(link) {
            let queued = Span::millis(4) * i64::from(excess) > LONG_QUEUE.0;
            let lost = f64::from(lost) / (f64::from(received) + f64::from(lost));
            self.lost += if queued { lost.max(LONG_QUEUE.1) } else { lost };
        }
    }

    /// The most to send, given the node's `sent` bytes so far.
    pub fn limit(&mut self, now: Instant, sent: u64) -> Rate {
        if now - self.began >= PERIOD {
            let voters = std::mem::take(&mut self.voters).len();
            let loss = std::mem::take(&mut self.lost) / voters.max(1) as f64;
            let offered = Rate::of(sent - self.sent_before, now - self.began);
            let spilt = voters >= QUORUM && loss > HEAVY_LOSS && !self.settling;
            // Waves come in bursts at the limit, so the link's rate lies between that and the mean.
            let carried = self.limit.scaled(offered.ratio(self.limit).min(1.0).sqrt());
            let limit =
                if spilt { carried.scaled(1.0 - loss) } else { self.limit.scaled(RECOVERY) };
            self.limit = limit.clamp(self.promised.scaled(FLOOR), self.promised);
            (self.began, self.sent_before, self.settling) = (now, sent, spilt);
        }
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROMISED: Rate = Rate::kbps(1_000_000);

    /// The limit after a period in which 200 Mbit/s were sent and these links said this.
    fn limit_after(links: impl Iterator<Item = u16>, lost: u8, excess: u8) -> Rate {
        let mut spill = Spill::new(PROMISED, Instant::ZERO);
        let feedback = Feedback { received: 20 - lost, lost, excess, ..Feedback::default() };
        links.for_each(|link| spill.on_feedback(LinkId(link), feedback));
        spill.limit(Instant::ZERO + PERIOD, Rate::kbps(200_000).bytes_in(PERIOD))
    }

    #[test]
    fn heavy_loss_or_a_long_queue_at_many_children_brings_the_limit_down() {
        for (lost, excess) in [(5, 0), (1, 50)] {
            let kbps = limit_after(0..40, lost, excess).as_kbps();
            assert!((200_000..400_000).contains(&kbps), "{kbps}");
        }
    }

    #[test]
    fn usual_loss_does_not_and_nor_do_a_few_children_however_loud() {
        assert_eq!(limit_after(0..40, 1, 5), PROMISED);
        assert_eq!(limit_after((0..1_000).map(|report| report % 10), 19, 255), PROMISED);
    }
}
