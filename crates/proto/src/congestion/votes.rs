//! Combining children's loss reports so that no one of them decides.
//!
//! Loss on our own uplink is seen by every child. Loss that only a few report is on their paths, or
//! is a lie.

use crate::wire::Feedback;
use crate::{ConnectionId, Instant, IpPrefix};

/// How far below the median a voter's delivered share may lie by chance. Anything lower is clamped.
const SPREAD: f64 = 0.15;

/// Whoever has one vote. Connections cost nothing to make, so children vote by IP prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Voter {
    Prefix([u8; 6]),
    /// A child on a private network.
    Child(ConnectionId),
}

impl Voter {
    pub fn of(conn: ConnectionId, prefix: Option<IpPrefix>) -> Self {
        prefix.map_or(Self::Child(conn), |prefix| Self::Prefix(prefix.0))
    }
}

struct Vote {
    voter: Voter,
    received: u32,
    expected: u32,
}

/// The packets that children have reported on since some moment.
pub(super) struct LossVotes {
    pub began: Instant,
    votes: Vec<Vote>,
}

impl LossVotes {
    pub fn new(now: Instant) -> Self {
        Self { began: now, votes: Vec::new() }
    }

    pub fn voters(&self) -> usize {
        self.votes.len()
    }

    pub fn packets(&self) -> u32 {
        self.votes.iter().map(|vote| vote.expected).sum()
    }

    pub fn add(&mut self, voter: Voter, feedback: Feedback) {
        let received = u32::from(feedback.received);
        let expected = received + u32::from(feedback.lost);
        match self.votes.iter_mut().find(|vote| vote.voter == voter) {
            Some(it) => {
                (it.received, it.expected) = (it.received + received, it.expected + expected)
            }
            None => self.votes.push(Vote { voter, received, expected }),
        }
    }

    /// The share that was delivered, after which it starts again. It is a winsorised mean, so
    /// neither a minority of the voters nor any `liars` of them can lower it by over [`SPREAD`].
    pub fn take(&mut self, now: Instant, liars: usize) -> f64 {
        let share = |vote: &Vote| f64::from(vote.received) / f64::from(vote.expected.max(1));
        self.votes.sort_by(|a, b| share(a).total_cmp(&share(b)));
        let honest = liars.max(self.votes.len() / 2).min(self.votes.len().saturating_sub(1));
        let least = self.votes.get(honest).map_or(0.0, share) - SPREAD;
        let delivered: f64 =
            self.votes.iter().map(|it| share(it).max(least) * f64::from(it.expected)).sum();
        let packets = self.packets().max(1);
        self.began = now;
        self.votes.clear();
        delivered / f64::from(packets)
    }
}
