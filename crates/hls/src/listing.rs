//! What the live playlists list, worked out from the log whenever that has a new cut.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_proto::{Epoch, MAX_RENDITIONS};

use super::index::{Heading, Index, KEPT, Timeline};
use super::live::{self, Tail};
use super::pieces::Pieces;
use super::recut;
use super::stand_ins;
use super::state::State;
use super::tracks::Descriptions;
use crate::log::Archive;

/// All that a listing follows from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Basis {
    /// The archive's.
    pub revision: u64,
    /// The epoch that is being signed or followed.
    run: Option<Epoch>,
    /// The broadcast was ended while no origin ran, so no generation says so.
    is_over: bool,
}

#[derive(Default)]
pub(super) struct Listing {
    pub basis: Basis,
    pub pieces: Pieces,
    pub index: Index,
    /// Of any cut in the log, even one of a branch that has lost.
    pub highest_number: u64,
    /// A live playlist is cut short where the log lacks some cuts.
    pub has_hole: bool,
    /// For each rendition, whether the log has the generation that ends it.
    pub signed_ends: [bool; MAX_RENDITIONS],
    /// The highest in which a chain of the live epoch ends.
    pub term: Epoch,
}

/// What outlasts one listing.
#[derive(Default)]
struct Work {
    descriptions: Descriptions,
    /// A player may go on asking for a language that the log no longer has.
    headings: [Heading; MAX_RENDITIONS],
}

#[derive(Default)]
pub(super) struct Listings {
    latest: Arc<Mutex<Arc<Listing>>>,
    work: Arc<tokio::sync::Mutex<Work>>,
}

impl Listings {
    /// The last that was made.
    pub fn latest(&self) -> Arc<Listing> {
        self.latest.lock().clone()
    }

    /// One that is up to date. `None` until the log has been indexed. If the caller stops waiting, the work goes on.
    pub async fn current(&self, state: &State, is_after_end: bool) -> Option<Arc<Listing>> {
        let archive = Some(state.archive()).filter(|it| it.is_loaded())?.clone();
        let basis = || {
            let (revision, standing) = (archive.index().revision(), state.standing.lock());
            Basis { revision, run: standing.run, is_over: is_after_end && !standing.is_on_air }
        };
        let if_current = || Some(self.latest()).filter(|it| it.basis == basis());
        if let Some(listing) = if_current() {
            return Some(listing);
        }
        let mut work = self.work.clone().lock_owned().await;
        if let Some(listing) = if_current() {
            return Some(listing);
        }
        let (basis, window, latest) = (basis(), state.window(), self.latest.clone());
        let make = move || {
            let listing = Arc::new(work.list(basis, window, &archive));
            *latest.lock() = listing.clone();
            listing
        };
        tokio::task::spawn_blocking(make).await.ok()
    }
}

impl Work {
    fn list(&mut self, basis: Basis, window: Duration, archive: &Archive) -> Listing {
        let index = archive.index();
        let (pieces, is_over) = (Pieces::of(&index), basis.is_over || index.is_over());
        // The renditions of a running origin sign their ends one by one.
        let has_ended = std::array::from_fn::<_, MAX_RENDITIONS, _>(|rendition| {
            let own = basis.run.map(|run| Epoch { rendition: rendition as u8, ..run });
            is_over && own.is_none_or(|it| index.last_of(it).is_none() || index.has_end_of(it))
        });
        let highest_number = index.highest_cut().map_or(0, u64::from);
        let live = index.epochs().filter(|it| Some(it.run()) == basis.run);
        let term = live
            .filter_map(|it| Some(index.term_at(index.last_of(it)?)?.run()))
            .max()
            .unwrap_or_default();
        let signed_ends =
            pieces.newest(basis.run).map(|it| it.is_some_and(|it| index.has_end_of(it.epoch)));
        drop(index);
        let mut index =
            Index { timelines: live::timelines(&pieces, basis.run), ..Index::default() };
        stand_ins::list(&mut index, is_over);
        let mut timelines = index.timelines;
        for (rendition, timeline) in timelines.iter_mut().enumerate() {
            live::keep_newest(timeline, window.max(KEPT) + KEPT);
            if has_ended[rendition] {
                append_tail(timeline, archive);
            }
            let heading = &mut self.headings[rendition];
            self.descriptions.follow(heading, rendition, timeline, archive);
            timeline.heading = Heading { is_ended: has_ended[rendition], ..heading.clone() };
        }
        let has_hole = timelines
            .iter()
            .filter_map(|it| it.pieces.front())
            .any(|it| pieces.has_hole_before(it));
        Listing {
            signed_ends,
            has_hole,
            term,
            basis,
            pieces,
            highest_number,
            index: Index { timelines, window, is_replay: false },
        }
    }
}

/// Lists what follows the last cut of a broadcast that is over, since nobody will sign one for that.
fn append_tail(timeline: &mut Timeline, archive: &Archive) {
    let Some(last) = timeline.pieces.back().cloned() else { return };
    let Tail { listed, unlisted, .. } = Tail::after(&last, archive);
    recut::cut(&listed, &unlisted, true, |_| last.end())
        .into_iter()
        .for_each(|it| timeline.append(it));
}
