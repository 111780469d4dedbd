//! The replay's playlists, which are the log's storyline whatever was listed live. See journal 1821.
//!
//! What a player has been given must never change, so they have names of their own.

use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::{Epoch, GenerationId, Instant, MAX_RENDITIONS, TimeDelta};

use super::index::{Heading, Index, Timeline};
use super::pieces::Piece;
use super::recut::Recuts;
use super::state::State;
use crate::log::{Archive, Group, SAME_KEYFRAME};
use crate::{Egress, clock};

/// However many join, the storyline is gone through only so often.
const INTERVAL: TimeDelta = TimeDelta::secs(1);

/// Each rendition's groups, in order.
pub(super) type Groups = [Vec<Group>; MAX_RENDITIONS];
/// Each rendition's pieces, in order.
type Story = [Vec<Piece>; MAX_RENDITIONS];

#[derive(Default)]
pub(super) struct Listing {
    pub index: Index,
    /// Newcomers are sent to it, unless it is empty.
    pub is_offered: bool,
    /// It changes whenever `index` does.
    pub revision: u64,
}

#[derive(Default)]
struct Work {
    recuts: Recuts,
    /// Those that the listing was made from.
    groups: Groups,
    done: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Replay {
    /// Lock it before the live index.
    pub listing: Arc<Mutex<Listing>>,
    work: Arc<tokio::sync::Mutex<Work>>,
}

impl Replay {
    /// Returns whether the listing is up to date. If the caller stops waiting, the work goes on.
    pub async fn update(
        &self,
        state: &Arc<State>,
        archive: Archive,
        partner: Option<(String, Egress)>,
    ) -> bool {
        let mut work = self.work.clone().lock_owned().await;
        if work.done.is_some_and(|at| clock::now() - at < INTERVAL) {
            return true;
        }
        let (listing, state) = (self.listing.clone(), state.clone());
        let update = move || work.update(&listing, (&state, &archive), partner).is_some();
        tokio::task::spawn_blocking(update).await.unwrap_or(false)
    }
}

impl Work {
    fn update(
        &mut self,
        listing: &Mutex<Listing>,
        (state, archive): (&Arc<State>, &Archive),
        partner: Option<(String, Egress)>,
    ) -> Option<()> {
        let groups = storylines(archive);
        if groups != self.groups {
            self.recuts.keep_what_is_in(archive);
            let timelines = timelines_of(&groups, &mut self.recuts, (state, archive), partner)?;
            let window = state.index.borrow().window;
            let listing = &mut *listing.lock();
            listing.index = Index { timelines, is_replay: true, window, ..Index::default() };
            (listing.revision, self.groups) = (listing.revision + 1, groups);
        }
        let listing = &mut *listing.lock();
        listing.is_offered = listing.index.timelines.iter().any(|it| !it.pieces.is_empty());
        self.done = Some(clock::now());
        Some(())
    }
}

pub(super) fn storylines(archive: &Archive) -> Groups {
    let (index, mut groups) = (archive.index(), Groups::default());
    for (rendition, ..) in index.renditions() {
        groups[usize::from(rendition)].extend(index.storyline(rendition).groups());
    }
    groups
}

/// These `groups` as finished timelines, which are numbered from zero. It waits for the disk and the `partner`.
pub(super) fn timelines_of(
    groups: &Groups,
    recuts: &mut Recuts,
    (state, archive): (&Arc<State>, &Archive),
    mut partner: Option<(String, Egress)>,
) -> Option<[Timeline; MAX_RENDITIONS]> {
    let mut story = Story::default();
    for (pieces, groups) in story.iter_mut().zip(groups) {
        *pieces = recuts.pieces_of(groups, (state, archive), &mut partner)?;
    }
    let keyframe = |it: &Piece| GenerationId { epoch: it.epoch(), seq: it.keyframe };
    mark_breaks(&mut story, |it| Some(archive.index().group_near(keyframe(it))?.time));
    let mut timelines = story.map(timeline_of);
    for (rendition, groups) in groups.iter().enumerate() {
        let mut heading = state.index.borrow().timelines[rendition].heading.clone();
        recuts.describe(archive, groups, &mut heading);
        timelines[rendition].heading = Heading { is_ended: true, is_unsupported: false, ..heading };
    }
    Some(timelines)
}

/// Marks the discontinuities. Players match renditions by counting those, so one rendition's is in all.
/// `time_of` gives the signed time of a piece's keyframe.
fn mark_breaks(story: &mut Story, time_of: impl Fn(&Piece) -> Option<TimeDelta>) {
    let mut breaks: Vec<(usize, Epoch, TimeDelta)> = Vec::new();
    for (rendition, pieces) in story.iter_mut().enumerate() {
        for at in 1..pieces.len() {
            let is_joined = pieces[at].adjoins(&pieces[at - 1]);
            if !is_joined && pieces[at].run == pieces[at - 1].run {
                breaks.extend(
                    time_of(&pieces[at]).map(|it| (rendition, pieces[at].epoch().run(), it)),
                );
            }
            pieces[at].follows_break |= !is_joined;
        }
    }
    for (its, run, time) in breaks {
        for (_, pieces) in story.iter_mut().enumerate().filter(|(rendition, _)| *rendition != its) {
            let mut of_run = pieces.iter_mut().filter(|it| it.epoch().run() == run);
            if let Some(same) = of_run.find(|it| time_of(it) >= Some(time - SAME_KEYFRAME)) {
                same.follows_break = true;
            }
        }
    }
}

/// Numbers `pieces` from zero, and dates them as [`Index::add`] does.
fn timeline_of(pieces: Vec<Piece>) -> Timeline {
    let mut timeline = Timeline::default();
    for mut piece in pieces {
        if let Some(last) = timeline.pieces.back_mut() {
            last.is_continued = !piece.follows_break && piece.keyframe != piece.seqs.start;
        }
        (piece.numbers, piece.breaks) = Default::default();
        timeline.place_next(&mut piece);
        timeline.pieces.push_back(piece);
    }
    timeline
}
