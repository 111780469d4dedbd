//! How much a player has in hand. It does not say, so this counts what it has been given, and takes it to play at once.
//!
//! That errs early for a player that waits before it starts, or that pauses, which is the safe side.

use swarmcast_proto::{Instant, TimeDelta};

/// Where a segment or a part is in its playlist.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub is_main: bool,
    pub sequence: u64,
    /// From 1, or 0 for a whole segment.
    pub part: u32,
    pub duration: TimeDelta,
    /// How much of it a player that begins there is sure to play.
    pub played_if_first: TimeDelta,
    /// No live player is taken to have more than this in hand, since one may catch up by playing faster.
    pub hold_back: TimeDelta,
}

impl Place {
    fn is_same(&self, other: &Self) -> bool {
        (self.sequence, self.part) == (other.sequence, other.part)
    }

    fn follows(&self, last: &Self) -> bool {
        let is_next_part =
            self.sequence == last.sequence && self.part.checked_sub(1) == Some(last.part);
        is_next_part || (self.sequence.checked_sub(1) == Some(last.sequence) && self.part <= 1)
    }
}

/// The last of some segments that a player has taken in order.
#[derive(Clone, Copy)]
struct Run {
    last: Place,
    runs_out: Instant,
}

/// One for sound, and one for video. Variant streams number their segments alike, so a change of quality goes on with the run.
#[derive(Default)]
pub struct Playheads([Option<Run>; 2]);

impl Playheads {
    pub fn is_playing(&self, now: Instant) -> bool {
        self.0[1].is_some_and(|run| now < run.runs_out)
    }

    /// When the player needs what it asks for `now`.
    pub fn needed_at(&self, now: Instant, place: &Place) -> Instant {
        let run = self.0[usize::from(place.is_main)].filter(|run| place.follows(&run.last));
        run.map_or(now, |run| run.runs_out.min(now + place.hold_back))
    }

    pub fn on_delivered(&mut self, now: Instant, place: Place) {
        let run = &mut self.0[usize::from(place.is_main)];
        let runs_out = match *run {
            Some(run) if place.follows(&run.last) => run.runs_out.max(now) + place.duration,
            // A player that changes quality may fetch the same stretch again.
            Some(run) if place.is_same(&run.last) => run.runs_out,
            _ => now + place.played_if_first,
        };
        *run = Some(Run { last: place, runs_out });
    }
}
