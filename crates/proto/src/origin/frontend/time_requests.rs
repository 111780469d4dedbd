//! Gathers viewers' requests for the time, so that many share one signature.
//!
//! A few are listed in the signed time itself, which viewers of every version understand. More than
//! that go into a Merkle tree.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::Instant;
use crate::time_batcher::{BatchTiming, TimeBatcher};
use crate::wire::{NoncePath, SignedTime, TimeNonce, TrackerMessage};

/// The most lists that await a signature.
const MAX_LISTS: usize = 256;

pub(super) struct TimeRequests {
    batcher: TimeBatcher<SocketAddr>,
    /// The nonces of each signature that is due.
    to_sign: VecDeque<Vec<u64>>,
    lists: VecDeque<List>,
}

struct List {
    askers: Vec<SocketAddr>,
    nonces: Vec<u64>,
}

impl TimeRequests {
    pub fn new() -> Self {
        Self {
            batcher: TimeBatcher::new(BatchTiming::SERVER),
            to_sign: VecDeque::new(),
            lists: VecDeque::new(),
        }
    }

    pub fn ask(&mut self, now: Instant, from: SocketAddr, nonce: TimeNonce) {
        self.batcher.ask(now, from, nonce);
    }

    /// When [`Self::poll`] must be called.
    pub fn due(&self) -> Instant {
        self.batcher.due()
    }

    /// The nonces for one signed time. Call it until there are no more.
    pub fn poll(&mut self, now: Instant) -> Option<Vec<u64>> {
        if let Some(batch) = self.batcher.take_due(now) {
            let are_few = batch.len() <= SignedTime::MAX_NONCES;
            let (listed, hashed): (Vec<_>, _) =
                batch.into_iter().partition(|(_, nonce)| are_few || nonce.halves()[1] == 0);
            listed.chunks(SignedTime::MAX_NONCES).for_each(|it| self.add_list(it));
            if !hashed.is_empty() {
                self.to_sign.push_back(self.batcher.add_tree(now, hashed).halves().into());
            }
        }
        self.to_sign.pop_front()
    }

    fn add_list(&mut self, requests: &[(SocketAddr, TimeNonce)]) {
        let (askers, nonces): (_, Vec<_>) =
            requests.iter().map(|&(asker, nonce)| (asker, nonce.halves()[0])).unzip();
        if self.lists.len() == MAX_LISTS {
            self.lists.pop_front();
        }
        self.to_sign.push_back(nonces.clone());
        self.lists.push_back(List { askers, nonces });
    }

    /// The replies that `time` allows, and whom each is for.
    pub fn answer(&mut self, time: &SignedTime) -> Vec<(SocketAddr, TrackerMessage)> {
        let position = self.lists.iter().position(|it| it.nonces == time.nonces);
        let listed = position.and_then(|it| self.lists.remove(it)).map(|it| it.askers);
        let root = time.root().map(|nonce| NoncePath { nonce, siblings: Vec::new() });
        let hashed = root.map(|it| self.batcher.answer(&it));
        let plain = |asker| (asker, TrackerMessage::TimeResponse(time.clone()));
        let proof = |(asker, path)| (asker, TrackerMessage::TimeProof(time.clone(), path));
        listed
            .into_iter()
            .flatten()
            .map(plain)
            .chain(hashed.into_iter().flatten().map(proof))
            .collect()
    }
}
