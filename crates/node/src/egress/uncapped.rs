//! What strangers may make a node send that has no cap, and so no budget that follows from one.
//!
//! A viewer's uplink is far narrower than its downlink, so even answers that are no longer than
//! the questions can fill it. See journal 238.

use swarmcast_proto::token_bucket::TokenBucket;
use swarmcast_proto::{Instant, Rate};

use super::budget::{Account, Budget, RateMeter};

/// It opens about a dozen channels a second, and is half of the thinnest uplink that can help a swarm.
const LEAST_RATE: Rate = Rate::kbps(250);
/// A viewer that sends more has more browsers to greet, and has shown that it can afford to.
const SHARE_OF_SENT: f64 = 0.15;
/// A tracker names a viewer to many newcomers at once.
const BURST_S: f64 = 2.0;

/// In bytes: about eight checks a second, and two seconds' worth at once.
const UPKEEP_PER_SEC: f64 = 1_000.0;
const UPKEEP_BURST: f64 = 2_000.0;
/// SCTP's acknowledgements come to under this share of what they acknowledge.
const UPKEEP_PER_BYTE_RECEIVED: f64 = 0.125;

/// For all strangers together, shared out among their prefixes.
pub(crate) struct UncappedBudget {
    budget: Budget,
    sent: RateMeter,
}

impl UncappedBudget {
    pub fn new(now: Instant) -> Self {
        Self { budget: Budget::full(LEAST_RATE, BURST_S, now), sent: RateMeter::default() }
    }

    /// The node has sent so many `bytes` in all, since the last call.
    pub fn note_sent(&mut self, now: Instant, bytes: usize) {
        self.sent.add(now, bytes);
        let share = Rate::bytes_per_sec((self.sent.read(now) * SHARE_OF_SENT) as u64);
        self.budget.set_rate(now, share.max(LEAST_RATE));
    }

    /// Whether `bytes` may be sent. If so, they are counted.
    pub fn admit(&mut self, now: Instant, account: Account, bytes: usize) -> bool {
        let load = self.budget.load(now, account);
        let is_allowed = self.budget.allows(now, load, bytes);
        if is_allowed {
            self.budget.spend(now, account, bytes);
        }
        is_allowed
    }
}

/// What a channel that is in use may send outside that budget, so that a flood cannot close it.
pub(crate) struct Upkeep(TokenBucket);

impl Upkeep {
    pub fn new(now: Instant) -> Self {
        Self(TokenBucket::empty(UPKEEP_PER_SEC, UPKEEP_BURST, now))
    }

    pub fn on_received(&mut self, bytes: usize) {
        self.0.add(bytes as f64 * UPKEEP_PER_BYTE_RECEIVED);
    }

    /// Whether it covers `bytes`. If so, they are counted.
    pub fn take(&mut self, now: Instant, bytes: usize) -> bool {
        self.0.try_take(now, bytes)
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;
    use crate::egress::Class;

    /// Of 50 newcomers, how many are sent a handshake's flight while so many `prefixes` draw all the answers that they can.
    fn greeted_beside(prefixes: u8) -> usize {
        let from = |prefix| Account::new(Class::Channel, ([64, 0, prefix, 1], 1).into());
        let (mut budget, mut greeted) = (UncappedBudget::new(Instant::ZERO), 0);
        for ms in 1..=50_000 {
            let now = Instant::ZERO + TimeDelta::millis(ms);
            (0..prefixes).for_each(|it| _ = budget.admit(now, from(it), 92));
            let newcomer = from(200 + (ms / 1_000) as u8);
            greeted += usize::from(ms % 1_000 == 0 && budget.admit(now, newcomer, 1_200));
        }
        greeted
    }

    #[test]
    #[should_panic = "known issue"]
    fn many_prefixes_cannot_keep_new_links_from_an_app() {
        assert!(greeted_beside(1) >= 40);
        assert!(greeted_beside(200) == 50, "known issue");
    }
}
