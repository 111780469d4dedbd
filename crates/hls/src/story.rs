//! The log's storyline as pieces, whatever was listed live: all of it for the replay, and for newcomers
//! to a live stream the part before its numbers last began afresh. See journal 1821.

use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::{Epoch, GenerationId, Instant, MAX_RENDITIONS, TimeDelta};

use super::index::{Heading, Index, Timeline};
use super::listing::Listing;
use super::pieces::Piece;
use super::recut::Recuts;
use super::tracks::Descriptions;
use crate::clock;
use crate::log::{Archive, Group, SAME_KEYFRAME};

/// However many join, the storyline is gone through only so often.
const INTERVAL: TimeDelta = TimeDelta::secs(1);
/// A past that is shorter is only what is left of a piece that has gone out of the window.
const SHORTEST_PAST: TimeDelta = TimeDelta::secs(1);

/// Each rendition's groups, in order.
type Groups = [Vec<Group>; MAX_RENDITIONS];
/// Each rendition's pieces, in order.
type Pieces = [Vec<Piece>; MAX_RENDITIONS];

/// Where each rendition's live pieces begin.
pub(super) type Keyframes = [Option<GenerationId>; MAX_RENDITIONS];

pub(super) fn first_keyframes(live: &Index) -> Keyframes {
    live.timelines.each_ref().map(|it| Some(it.pieces.front()?.generations().0))
}

/// Finished timelines, which are numbered from zero.
#[derive(Default)]
pub(super) struct Story {
    pub index: Index,
    /// It differs from that of every other story.
    pub revision: u64,
}

#[derive(Default)]
struct Work {
    recuts: Recuts,
    descriptions: Descriptions,
    /// Those that the story was made from.
    groups: Groups,
    done: Option<(Instant, Option<Keyframes>)>,
}

#[derive(Default)]
pub(super) struct Stories {
    latest: Arc<Mutex<Arc<Story>>>,
    work: Arc<tokio::sync::Mutex<Work>>,
}

impl Stories {
    /// The last that was made.
    pub fn latest(&self) -> Arc<Story> {
        self.latest.lock().clone()
    }

    /// The whole, or what comes `before` those keyframes.
    /// It is up to date, unless the log cannot be read just now. If the caller stops waiting, the work goes on.
    pub async fn current(
        &self,
        before: Option<Keyframes>,
        listing: Arc<Listing>,
        archive: Archive,
    ) -> Option<Arc<Story>> {
        let mut work = self.work.clone().lock_owned().await;
        if work.done.is_some_and(|(at, its)| its == before && clock::now() - at < INTERVAL) {
            return Some(self.latest());
        }
        let latest = self.latest.clone();
        let update = move || {
            let groups = groups_of(&archive, before);
            if groups != work.groups {
                let timelines = work.timelines_of(&groups, &listing, &archive)?;
                let index = Index { timelines, is_replay: true, window: listing.index.window };
                let latest = &mut *latest.lock();
                (*latest, work.groups) =
                    (Arc::new(Story { index, revision: latest.revision + 1 }), groups);
            }
            work.done = Some((clock::now(), before));
            Some(latest.lock().clone())
        };
        tokio::task::spawn_blocking(update).await.ok()?
    }
}

fn groups_of(archive: &Archive, before: Option<Keyframes>) -> Groups {
    let (index, mut groups) = (archive.index(), Groups::default());
    for (rendition, ..) in index.renditions() {
        let story = index.storyline(rendition);
        let count = match before {
            None => Some(usize::MAX),
            Some(keyframes) => keyframes[usize::from(rendition)]
                .and_then(|it| Some(story.around(index.group_near(it)?)?.start)),
        };
        groups[usize::from(rendition)].extend(story.groups().take(count.unwrap_or(0)));
    }
    // One rendition may begin later than another, and that is no past.
    let length =
        |groups: &Vec<Group>| groups.iter().fold(TimeDelta::ZERO, |sum, it| sum + it.length);
    let is_none = |keyframes: Keyframes| {
        let listed = index
            .renditions()
            .map(|(it, ..)| usize::from(it))
            .filter(|&it| keyframes[it].is_some());
        listed.map(|it| length(&groups[it])).min() < Some(SHORTEST_PAST)
    };
    if before.is_some_and(is_none) { Groups::default() } else { groups }
}

impl Work {
    /// It waits for the disk.
    fn timelines_of(
        &mut self,
        groups: &Groups,
        listing: &Listing,
        archive: &Archive,
    ) -> Option<[Timeline; MAX_RENDITIONS]> {
        self.recuts.keep_what_is_in(archive);
        let mut story = Pieces::default();
        for (pieces, groups) in story.iter_mut().zip(groups) {
            *pieces = self.recuts.pieces_of(groups, &listing.pieces, archive)?;
        }
        mark_breaks(&mut story, |it| Some(archive.index().group_near(it.generations().0)?.time));
        let mut timelines = story.map(timeline_of);
        for (rendition, timeline) in timelines.iter_mut().enumerate() {
            let mut heading = Heading { is_ended: true, ..Heading::default() };
            self.descriptions.follow(&mut heading, rendition, timeline, archive);
            timeline.heading = heading;
        }
        Some(timelines)
    }
}

/// Marks the discontinuities. Players match renditions by counting those, so one rendition's is in all.
/// `time_of` gives the signed time of a piece's keyframe.
fn mark_breaks(story: &mut Pieces, time_of: impl Fn(&Piece) -> Option<TimeDelta>) {
    let mut breaks: Vec<(usize, Epoch, TimeDelta)> = Vec::new();
    for (rendition, pieces) in story.iter_mut().enumerate() {
        for at in 1..pieces.len() {
            let (is_joined, run) = (pieces[at].adjoins(&pieces[at - 1]), pieces[at].epoch.run());
            if !is_joined && run == pieces[at - 1].epoch.run() {
                breaks.extend(time_of(&pieces[at]).map(|it| (rendition, run, it)));
            }
            pieces[at].follows_break |= !is_joined;
        }
    }
    for (its, run, time) in breaks {
        for (_, pieces) in story.iter_mut().enumerate().filter(|(rendition, _)| *rendition != its) {
            let mut of_run = pieces.iter_mut().filter(|it| it.epoch.run() == run);
            if let Some(same) = of_run.find(|it| time_of(it) >= Some(time - SAME_KEYFRAME)) {
                same.follows_break = true;
            }
        }
    }
}

/// Numbers `pieces` from zero, and dates them as the writer does.
pub(super) fn timeline_of(pieces: Vec<Piece>) -> Timeline {
    let mut timeline = Timeline::default();
    for mut piece in pieces {
        if let Some(last) = timeline.pieces.back_mut() {
            last.is_continued = !piece.follows_break && piece.keyframe != piece.seqs.start;
        }
        (piece.numbers, piece.breaks, piece.is_lost) = Default::default();
        timeline.append(piece);
    }
    timeline
}
