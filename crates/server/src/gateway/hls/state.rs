//! What one stream's HLS is made from, which the origin's loop and the gateway's threads share.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use swarmcast_proto::{GenerationId, Instant, MAX_RENDITIONS, StreamKey, TimeDelta};
use tokio::sync::watch;

use super::edges::Edges;
use super::handover::Handover;
use super::index::{Index, Piece};
use super::names::Secret;
use super::segments::Segments;
use crate::clock;
use crate::rewind::Rewind;

/// A rendition is taken to be wanted for this long after a segment of it was fetched.
const DEMAND_MEMORY: TimeDelta = TimeDelta::secs(15);
/// Players stay this many target durations behind.
const RETURN_TARGETS: i64 = 3;

#[derive(Default)]
pub(super) struct State {
    pub stream: Option<StreamKey>,
    pub secret: Secret,
    pub index: watch::Sender<Index>,
    /// Lock it after the index.
    pub handover: Mutex<Handover>,
    pub segments: Segments,
    pub edges: Mutex<Edges>,
    pub demand: Mutex<[Demand; MAX_RENDITIONS]>,
    /// The cap has room kept for the other origin's copy.
    pub is_copy_promised: AtomicBool,
    /// A playlist has been asked for since the origin was last told so.
    pub is_asked: AtomicBool,
    pub rewind: OnceLock<Rewind>,
    /// A newcomer has wanted an index that was in doubt.
    pub is_settling: OnceLock<()>,
}

impl State {
    /// Whether a piece's video is here, as far as is known.
    pub fn holds(&self, piece: &Piece) -> bool {
        let (epoch, seqs) = (piece.epoch(), piece.keyframe..piece.seqs.end);
        let is_in_log = self.rewind.get().map(Rewind::archive).is_some_and(|it| {
            let has = |seq| it.index().entries(GenerationId { epoch, seq }, 1).is_some();
            !it.is_loaded() || (has(seqs.start) && has(seqs.end.saturating_sub(1)))
        });
        is_in_log || self.segments.in_memory(epoch, seqs).is_some()
    }
}

/// When a rendition's segments were last fetched.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    by_anyone: Option<Instant>,
    /// Only its picture counts.
    by_edge: Option<Instant>,
    /// By then, whoever has had an unfinished playlist has come back for the next, and for its segments.
    returns_by: Option<Instant>,
}

impl Demand {
    pub fn note(&mut self, fills_edge: bool) {
        self.by_anyone = Some(clock::now());
        if fills_edge {
            self.by_edge = self.by_anyone;
        }
    }

    /// A player has had an unfinished playlist whose target is so many `seconds`.
    pub fn expect_return(&mut self, now: Instant, seconds: u64) {
        self.returns_by =
            self.returns_by.max(Some(now + TimeDelta::secs(RETURN_TARGETS * seconds as i64)));
    }

    pub fn is_awaited(self, now: Instant) -> bool {
        Some(now) < self.returns_by
    }

    pub fn is_watched(self) -> bool {
        self.by_anyone.is_some_and(|at| clock::now() - at < DEMAND_MEMORY)
    }

    pub fn fills_edge(self) -> bool {
        self.by_edge.is_some_and(|at| clock::now() - at < DEMAND_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_player_with_the_longest_segments_is_waited_for() {
        let (mut demand, at) = (Demand::default(), |it| Instant::ZERO + TimeDelta::secs(it));
        assert!(!demand.is_awaited(at(0)));
        demand.expect_return(at(0), 10);
        demand.expect_return(at(1), 2);
        assert_eq!([29, 30].map(|it| demand.is_awaited(at(it))), [true, false]);
    }
}
