//! The last minute's generations, so that live HLS outlasts a full disk, where the log keeps only its newest files.

use std::collections::{HashSet, VecDeque};

use swarmcast_proto::{Generation, GenerationId, Instant, TimeDelta};

const KEPT: TimeDelta = TimeDelta::secs(70);
/// For input that is not paced: about 300 MB.
const MOST_GENERATIONS: usize = 8_192;

/// All are durable. Each is with when it became so.
#[derive(Default)]
pub(super) struct Recent(VecDeque<(Instant, Generation)>);

impl Recent {
    pub fn push(&mut self, now: Instant, generation: Generation) {
        self.0.drain(..self.0.partition_point(|&(came, _)| now - came > KEPT));
        if self.0.len() == MOST_GENERATIONS {
            self.0.pop_front();
        }
        self.0.push_back((now, generation));
    }

    /// `term` is the `check` of one.
    pub fn get(&self, id: GenerationId, term: u32) -> Option<Generation> {
        let is_wanted = |it: &&Generation| it.id() == id && it.manifest().term().check() == term;
        self.0.iter().map(|(_, it)| it).rfind(is_wanted).cloned()
    }

    /// The sequence number of each, and the `check` of its term.
    pub fn numbers(&self) -> HashSet<(u32, u32)> {
        self.0.iter().map(|(_, it)| (it.id().seq, it.manifest().term().check())).collect()
    }

    pub fn newest(&self) -> Option<GenerationId> {
        self.0.back().map(|(_, it)| it.id())
    }
}
