//! What one stream's HLS is made from, which the origin's loop and the gateway's threads share.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, MAX_RENDITIONS, StreamKey, TimeDelta};

use super::names::Secret;
use super::standing::Standing;
use crate::clock;
use crate::log::{Archive, Past, PastWatch};
use crate::rewind::Rewind;

/// A rendition is taken to be wanted for this long after a segment of it was fetched.
const DEMAND_MEMORY: TimeDelta = TimeDelta::secs(15);
/// Players stay this many target durations behind.
const RETURN_TARGETS: i64 = 3;
/// The log is indexed at least this far back, so that a playlist keeps its last segments through a break.
const LEAST_INDEXED: TimeDelta = TimeDelta::secs(3_600);

/// Two servers that start again together have found each other by then.
const MEETING_TIME: TimeDelta = TimeDelta::secs(15);

pub(super) struct State {
    pub secret: Secret,
    pub is_paid: bool,
    pub folder: PathBuf,
    opened: Instant,
    own_archive: Archive,
    rewinds_archive: OnceLock<Archive>,
    pub standing: Mutex<Standing>,
    pub demand: Mutex<[Demand; MAX_RENDITIONS]>,
    /// A playlist has been asked for since the origin was last told so.
    pub is_asked: AtomicBool,
    pub rewind: OnceLock<Rewind>,
}

impl State {
    pub fn new(
        stream: StreamKey,
        secret: Secret,
        is_paid: bool,
        folder: PathBuf,
        copy: PastWatch,
    ) -> Self {
        Self {
            secret,
            is_paid,
            own_archive: Archive::open(&folder, stream, LEAST_INDEXED, copy),
            folder,
            opened: clock::now(),
            rewinds_archive: OnceLock::new(),
            standing: Mutex::default(),
            demand: Mutex::default(),
            is_asked: false.into(),
            rewind: OnceLock::new(),
        }
    }

    pub fn set_rewind(&self, rewind: Rewind) {
        if rewind.archive().window() >= LEAST_INDEXED {
            let _ = self.rewinds_archive.set(rewind.archive());
        }
        let _ = self.rewind.set(rewind);
    }

    /// Has the cuts, and the video of the live playlists.
    pub fn archive(&self) -> &Archive {
        self.rewinds_archive.get().unwrap_or(&self.own_archive)
    }

    /// Whether the other origin may soon bring video that follows the end of our log.
    pub fn may_lack_the_end(&self) -> bool {
        match self.archive().past() {
            Past::Whole => false,
            Past::Behind => true,
            Past::Partial | Past::Short => clock::now() - self.opened < MEETING_TIME,
        }
    }

    /// How far back players may go.
    pub fn window(&self) -> Duration {
        Duration::from_secs_f64(
            self.rewind.get().map_or(0.0, |it| it.archive().window().as_secs_f64()),
        )
    }
}

/// When a rendition's segments were last fetched, and its playlists.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    /// Only its picture counts.
    by_edge: Option<Instant>,
    /// By then, whoever has had an unfinished playlist has come back for the next, and for its segments.
    returns_by: Option<Instant>,
}

impl Demand {
    pub fn note_fill(&mut self) {
        self.by_edge = Some(clock::now());
    }

    /// A player has had an unfinished playlist whose target is so many `seconds`.
    pub fn expect_return(&mut self, now: Instant, seconds: u64) {
        self.returns_by =
            self.returns_by.max(Some(now + TimeDelta::secs(RETURN_TARGETS * seconds as i64)));
    }

    pub fn is_awaited(self, now: Instant) -> bool {
        Some(now) < self.returns_by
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
