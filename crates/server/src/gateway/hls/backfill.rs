//! Lists again what the log holds from before the index begins, as when its file was lost. See journal 2654.

use std::sync::Arc;
use std::time::Duration;

use swarmcast_proto::MAX_RENDITIONS;

use super::edition::fresh_numbers;
use super::index::{Index, Piece, TARGETS, Timeline};
use super::recut::Recuts;
use super::replay::{storylines, timelines_of};
use super::state::State;
use crate::clock;
use crate::log::{Archive, Group};

/// Whether it has been done. The lock is held meanwhile.
#[derive(Default)]
pub(super) struct Backfill(Arc<tokio::sync::Mutex<bool>>);

impl Backfill {
    /// If the caller stops waiting, the work goes on.
    pub async fn run_once(&self, state: &Arc<State>, archive: Archive) {
        let Ok(mut is_done) = self.0.clone().try_lock_owned() else { return };
        if !*is_done {
            let state = state.clone();
            let work = move || *is_done = fill(&state, &archive).is_some();
            let _ = tokio::task::spawn_blocking(work).await;
        }
    }
}

/// `None` means that it must be tried again.
fn fill(state: &Arc<State>, archive: &Archive) -> Option<()> {
    let fronts = |index: &Index| index.timelines.each_ref().map(|it| it.pieces.front().cloned());
    let (listed, window, end) = {
        let index = state.index.borrow();
        (index.is_current || index.end().is_zero())
            .then(|| (fronts(&index), index.window, index.end()))?
    };
    let oldest = listed.iter().flatten().min_by_key(|it| it.date);
    if oldest.is_some_and(|it| it.date + window <= end) {
        return Some(());
    }
    let mut groups = storylines(archive);
    for (groups, front) in groups.iter_mut().zip(&listed).filter(|_| oldest.is_some()) {
        let is_listed = |group: &Group| {
            let is_in =
                |it: &Piece| group.first.epoch == it.epoch() && group.first.seq >= it.keyframe;
            front.as_ref().is_some_and(is_in)
        };
        groups.truncate(groups.iter().position(is_listed).unwrap_or(0));
    }
    let past = timelines_of(&groups, &mut Recuts::default(), (state, archive), None)?;
    let is_added = state.index.send_if_modified(|index| {
        (fronts(index) == listed).then(|| prepend(index, past, clock::wall())).is_some()
    });
    is_added.then_some(())
}

/// Numbers the `past` backwards from what is listed. Players may have had other video under those
/// numbers, so only newcomers are given it.
pub(super) fn prepend(index: &mut Index, past: [Timeline; MAX_RENDITIONS], now: Duration) {
    if past.iter().all(|it| it.pieces.is_empty()) {
        return;
    }
    let oldest = index.timelines.iter().filter_map(|it| it.pieces.front()).min_by_key(|it| it.date);
    let edition = oldest.map(|it| index.edition.renamed(it));
    let (number, breaks) = fresh_numbers(now);
    for (timeline, past) in index.timelines.iter_mut().zip(past) {
        let Some(last) = past.pieces.back().cloned() else { continue };
        let (numbers, breaks) = match timeline.pieces.front() {
            Some(next) => (next.numbers, next.breaks.saturating_sub((!next.adjoins(&last)).into())),
            None => {
                timeline.heading.description = past.heading.description;
                ([number; TARGETS.len()], breaks)
            }
        };
        timeline.heading.languages = past.heading.languages;
        let renumber = |mut piece: Piece| {
            for (target, own) in piece.numbers.iter_mut().enumerate() {
                *own = (*own + numbers[target]).checked_sub(last.numbers[target] + 1)?;
            }
            Some(Piece { breaks: (piece.breaks + breaks).checked_sub(last.breaks)?, ..piece })
        };
        past.pieces
            .into_iter()
            .rev()
            .map_while(renumber)
            .for_each(|it| timeline.pieces.push_front(it));
    }
    match edition {
        Some(edition) => index.edition = edition,
        None => index.open_edition(now, 0),
    }
    index.is_current = true;
}
