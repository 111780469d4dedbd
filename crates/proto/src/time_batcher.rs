//! Gathers requests for the time into a Merkle tree, so that one signature answers them all.
//!
//! It needs no key, and nobody has to trust it: an asker checks its own path to the signed root. A root
//! is itself a nonce, so one batcher can ask another. Trackers and parents both do. See journal 1111.

use std::collections::VecDeque;

use crate::wire::{NoncePath, TimeNonce};
use crate::{Instant, TimeDelta};

/// The most askers in one tree, which makes a path of 8 nodes.
const MAX_ASKERS: usize = 256;
/// A tree is forgotten if its root has not been signed in this time. Its askers have asked again by then.
const PATIENCE: TimeDelta = TimeDelta::secs(2);
/// The most trees that await a signature.
const MAX_TREES: usize = 512;

/// How long requests wait for each other. A viewer's idea of the time errs by as much.
#[derive(Clone, Copy)]
pub(crate) struct BatchTiming {
    /// From the first request to its batch.
    pub gather: TimeDelta,
    /// The least time between batches that are not full.
    pub spacing: TimeDelta,
}

impl BatchTiming {
    /// A server needs at most a hundred signatures a second, up to 25,000 requests.
    pub const SERVER: Self = Self { gather: TimeDelta::millis(3), spacing: TimeDelta::millis(10) };
}

/// `A` says where an asker's answer goes.
pub(crate) struct TimeBatcher<A> {
    timing: BatchTiming,
    waiting: Vec<(A, TimeNonce)>,
    due: Instant,
    last_batch: Instant,
    trees: VecDeque<Tree<A>>,
}

struct Tree<A> {
    made: Instant,
    askers: Vec<A>,
    /// As a binary heap: the root is at 1, and the askers' nonces are the second half.
    nodes: Vec<TimeNonce>,
}

impl<A> TimeBatcher<A> {
    pub fn new(timing: BatchTiming) -> Self {
        Self {
            timing,
            waiting: Vec::new(),
            due: Instant::NEVER,
            last_batch: Instant::LONG_AGO,
            trees: VecDeque::new(),
        }
    }

    pub fn ask(&mut self, now: Instant, asker: A, nonce: TimeNonce) {
        self.waiting.push((asker, nonce));
        let usual = (now + self.timing.gather).max(self.last_batch + self.timing.spacing);
        self.due = self.due.min(if self.waiting.len() >= MAX_ASKERS { now } else { usual });
    }

    /// When [`Self::poll`] must be called.
    #[inline]
    pub fn due(&self) -> Instant {
        self.due
    }

    /// The root of a batch that is due to be signed.
    pub fn poll(&mut self, now: Instant) -> Option<TimeNonce> {
        let batch = self.take_due(now)?;
        Some(self.add_tree(now, batch))
    }

    /// The requests that are due, for a caller that answers some without a tree.
    pub fn take_due(&mut self, now: Instant) -> Option<Vec<(A, TimeNonce)>> {
        if now < self.due {
            return None;
        }
        let rest = self.waiting.split_off(self.waiting.len().min(MAX_ASKERS));
        (self.last_batch, self.due) = (now, if rest.is_empty() { Instant::NEVER } else { now });
        Some(std::mem::replace(&mut self.waiting, rest))
    }

    /// Keeps a `batch`, which must not be empty, for [`Self::answer`]. Returns its root.
    pub fn add_tree(&mut self, now: Instant, batch: Vec<(A, TimeNonce)>) -> TimeNonce {
        let (mut askers, mut nodes) = (Vec::new(), vec![TimeNonce::default(); batch.len()]);
        for (asker, nonce) in batch {
            askers.push(asker);
            nodes.push(nonce);
        }
        for index in (1..askers.len()).rev() {
            nodes[index] = nodes[2 * index].join(nodes[2 * index + 1]);
        }
        while self.trees.len() >= MAX_TREES
            || self.trees.front().is_some_and(|it| now - it.made > PATIENCE)
        {
            self.trees.pop_front();
        }
        let root = nodes[1];
        self.trees.push_back(Tree { made: now, askers, nodes });
        root
    }

    /// Takes the path `above` one of our roots, and gives each of its askers a whole path, once.
    pub fn answer(&mut self, above: &NoncePath) -> Vec<(A, NoncePath)> {
        let position = self.trees.iter().position(|it| it.nodes[1] == above.nonce);
        let mut answers = Vec::new();
        let Some(Tree { askers, nodes, .. }) = position.and_then(|it| self.trees.remove(it)) else {
            return answers;
        };
        for (leaf, asker) in (askers.len()..).zip(askers) {
            let mut siblings: Vec<_> =
                (0..leaf.ilog2()).map(|up| nodes[(leaf >> up) ^ 1]).collect();
            siblings.extend_from_slice(&above.siblings);
            if siblings.len() <= NoncePath::MAX_LEN {
                answers.push((asker, NoncePath { nonce: nodes[leaf], siblings }));
            }
        }
        answers
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    fn nonce(number: usize) -> TimeNonce {
        TimeNonce::from_halves(number as u64, 7)
    }

    fn asked_by(count: usize) -> TimeBatcher<usize> {
        let mut batcher = TimeBatcher::new(BatchTiming::SERVER);
        (0..count).for_each(|asker| batcher.ask(at(0), asker, nonce(asker)));
        batcher
    }

    fn signed(root: TimeNonce) -> NoncePath {
        NoncePath { nonce: root, siblings: Vec::new() }
    }

    #[test]
    fn every_asker_gets_one_short_path_from_its_own_nonce_to_the_root() {
        for count in 1..=MAX_ASKERS {
            let mut batcher = asked_by(count);
            let root = batcher.poll(at(3)).unwrap();
            let answers = batcher.answer(&signed(root));
            assert!(answers.iter().map(|it| it.0).eq(0..count));
            for (asker, path) in answers {
                assert_eq!((path.nonce, path.root()), (nonce(asker), root));
                assert!(path.siblings.len() <= 8);
            }
            assert!(batcher.answer(&signed(root)).is_empty());
        }
    }

    #[test]
    fn a_path_leads_through_a_batcher_that_asked_another() {
        let (mut lower, mut upper) = (asked_by(5), asked_by(3));
        upper.ask(at(3), 99, lower.poll(at(3)).unwrap());
        let root = upper.poll(at(3)).unwrap();
        let (_, above) = upper.answer(&signed(root)).pop().unwrap();
        let roots: Vec<_> = lower.answer(&above).iter().map(|(_, path)| path.root()).collect();
        assert_eq!(roots, [root; 5]);
    }

    #[test]
    fn a_rush_needs_no_more_signatures_than_a_trickle() {
        let roots = |each_ms| {
            let mut batcher = TimeBatcher::new(BatchTiming::SERVER);
            let has_root = |&ms: &i64| {
                (0..each_ms).for_each(|asker| batcher.ask(at(ms), asker, nonce(asker)));
                batcher.poll(at(ms)).is_some()
            };
            (0..1_000).filter(has_root).count()
        };
        assert_eq!((roots(1), roots(25)), (100, 100));
    }

    #[test]
    fn trees_that_are_never_signed_are_forgotten() {
        let mut batcher = asked_by(2);
        let root = batcher.poll(at(3)).unwrap();
        batcher.ask(at(3_000), 0, nonce(9));
        batcher.poll(at(3_003)).unwrap();
        assert!(batcher.answer(&signed(root)).is_empty());
    }
}
