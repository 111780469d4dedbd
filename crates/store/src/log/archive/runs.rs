//! How the runs that are held stand to each other. See journal 1820.
//!
//! Two machines share no clock, so dates neither order runs nor cut them. Runs are related by a keyframe
//! that both have, or else by the tie that the later one signed. Otherwise they keep the order of their epochs.

use std::collections::BTreeMap;
use std::ops::Range;

use swarmcast_proto::{Epoch, TimeDelta};

use super::track::Track;

/// A clip may be shown again, so two runs have the same keyframe only within this much of where it is expected.
pub(super) const MOST_SKEW: TimeDelta = TimeDelta::secs(10);
/// The most that one origin's feed is taken to lag the other's if nothing shows it, as live viewers take it.
pub(super) const UNKNOWN_LAG: TimeDelta = TimeDelta::secs(8);
/// An origin with an encoder of its own signs a lag of at least this.
const OWN_ENCODERS_LAG: TimeDelta = TimeDelta::millis(650);

pub(super) type Tracks = BTreeMap<(Epoch, u8), Track>;

/// The renditions of one `run`.
pub(super) fn tracks_of(tracks: &Tracks, run: Epoch) -> impl Iterator<Item = (Epoch, &Track)> {
    let own = tracks.range((run, 0)..=(run, u8::MAX));
    own.map(|(&(run, rendition), track)| (Epoch { rendition, ..run }, track))
}

#[derive(Clone)]
pub(super) struct Run {
    pub epoch: Epoch,
    /// Runs that overlap have the same. Each chapter is played after the one before, and cuts nothing of it.
    pub chapter: usize,
    /// Its times plus this are *positions*, which compare with those of the runs that it is related to.
    pub zero: TimeDelta,
    /// How much later than that its video may really belong.
    pub doubt: TimeDelta,
    clock_zero: TimeDelta,
    /// Those of its first and last video.
    pub times: Range<TimeDelta>,
}

impl Run {
    pub fn dates(&self) -> Range<TimeDelta> {
        self.clock_zero + self.times.start..self.clock_zero + self.times.end
    }

    pub fn end(&self) -> TimeDelta {
        self.zero + self.times.end
    }

    /// Places it by its tie, as early as its video can belong. Returns the chapter of the run that it is tied to.
    fn place_by_tie(&mut self, tracks: &Tracks, earlier: &[Self]) -> Option<usize> {
        let mut own = tracks_of(tracks, self.epoch);
        let (tie, lag) = own.find_map(|(_, it)| Some((it.tie?, it.feed_lag)))?;
        let other = earlier.iter().rfind(|it| it.epoch.nonce == tie.run)?;
        let level = other.zero + tie.theirs - tie.ours;
        self.zero = level - lag.unwrap_or(UNKNOWN_LAG);
        // One origin makes one run at a time.
        if other.epoch.is_standby() == self.epoch.is_standby() {
            self.zero = self.zero.max(other.end() - self.times.start);
        }
        // A signed lag is never negative, so this feed may as well be the one that leads.
        let is_named = tracks_of(tracks, self.epoch).all(|(_, it)| it.entries[0].picture.is_some());
        if lag.is_none_or(|it| it >= OWN_ENCODERS_LAG) {
            self.doubt = (level + UNKNOWN_LAG - self.zero).max(TimeDelta::ZERO);
        } else if is_named {
            // One encoder feeds both. So unless they share a keyframe, this run begins where the other has no video.
            for run in earlier.iter().filter(|it| it.chapter == other.chapter) {
                let start = self.zero + self.times.start - run.zero;
                let stop = tracks_of(tracks, run.epoch).map(|(_, it)| it.next_stop(start)).max()?;
                if (start..start + UNKNOWN_LAG).contains(&stop) {
                    self.zero += stop - start;
                }
            }
        }
        Some(other.chapter)
    }

    /// Its `zero` by the first keyframe that the `other` has too.
    fn zero_by_picture(&self, tracks: &Tracks, other: &Self) -> Option<TimeDelta> {
        let search = |(epoch, ours): (Epoch, &Track), shift: TimeDelta| {
            let theirs = tracks.get(&(other.epoch, epoch.rendition))?;
            let Range { start, end } = other.times;
            ours.named_in(start - shift - MOST_SKEW..end - shift + MOST_SKEW).find_map(|own| {
                let expected = own.time + shift;
                let mut near = theirs.named_in(expected - MOST_SKEW..expected + MOST_SKEW);
                Some(other.zero + near.find(|it| it.picture == own.picture)?.time - own.time)
            })
        };
        let shifts = [self.zero - other.zero, self.clock_zero - other.clock_zero];
        shifts
            .into_iter()
            .find_map(|by| tracks_of(tracks, self.epoch).find_map(|it| search(it, by)))
    }
}

/// In the order of their epochs.
#[derive(Clone, Default)]
pub(super) struct Runs(pub Vec<Run>);

impl Runs {
    pub fn of(tracks: &Tracks) -> Self {
        let mut runs: Vec<Run> = Vec::new();
        for (&(epoch, _), track) in tracks {
            if runs.last().is_some_and(|it| it.epoch == epoch) {
                continue;
            }
            let times = tracks_of(tracks, epoch).fold(track.times(), |all, (_, it)| {
                all.start.min(it.times().start)..all.end.max(it.times().end)
            });
            let (chapter, clock_zero, doubt) = (runs.len(), track.clock_zero, TimeDelta::ZERO);
            let mut run = Run { epoch, chapter, zero: clock_zero, doubt, clock_zero, times };
            let tied = run.place_by_tie(tracks, &runs);
            let shared = Vec::from_iter(
                runs.iter().filter_map(|it| Some((run.zero_by_picture(tracks, it)?, it.chapter))),
            );
            if let Some(&(zero, chapter)) = shared.iter().min_by_key(|(_, chapter)| chapter) {
                (run.zero, run.chapter, run.doubt) = (zero, chapter, TimeDelta::ZERO);
                // It may span the gap between two chapters, which are then one.
                for other in runs.iter_mut().filter(|it| it.chapter != chapter) {
                    if let Some((its_zero, _)) = shared.iter().find(|(_, it)| *it == other.chapter)
                    {
                        (other.zero, other.chapter) = (other.zero + zero - *its_zero, chapter);
                    }
                }
            } else {
                let start = run.zero + run.times.start;
                let overlapped =
                    runs.iter().find(|it| Some(it.chapter) == tied && it.end() > start);
                run.chapter = overlapped.map_or(chapter, |it| it.chapter);
            }
            runs.push(run);
        }
        Self(runs)
    }

    pub fn get(&self, epoch: Epoch) -> Option<&Run> {
        self.0.binary_search_by_key(&epoch.run(), |it| it.epoch).ok().map(|at| &self.0[at])
    }

    /// The one with the newest video. That need not have the highest epoch, since an origin that takes
    /// over and finds no viewers gives way again.
    pub fn newest(&self) -> Option<&Run> {
        let last = self.0.iter().max_by_key(|it| (it.chapter, it.end()))?;
        // Even with nothing to relate them, the other origin may have broadcast all through it, and since.
        let outlasts = |it: &&Run| {
            it.chapter != last.chapter
                && it.epoch.is_standby() != last.epoch.is_standby()
                && (it.zero + it.times.start..it.end() - MOST_SKEW).contains(&last.end())
        };
        self.0.iter().rfind(outlasts).or(Some(last))
    }
}
