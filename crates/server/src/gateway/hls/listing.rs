//! What must happen before a player is given a live playlist, so that no number names two segments.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::super::slow_work::once;
use super::follower::{catch_up, read_place};
use super::handover::{avoid_numbers, conflict};
use super::index::{Cursor, Provenance, TARGETS};
use super::names::File;
use super::state::State;
use crate::clock;

/// A follower that takes longer than this over a piece holds up no player.
const FOLLOWER_WAIT: Duration = Duration::from_millis(900);

/// Opens an edition if whoever asks for `file` may know numbers that the index does not.
/// A cache says which it has `had`.
pub(super) fn note_request(state: &Arc<State>, file: File, had: &Cursor) {
    let was_elsewhere = state.handover.lock().note_request(clock::now());
    match file {
        _ if state.index.borrow().timelines[0].heading.is_ended => {}
        File::Playlist { track, target, is_replay: false, .. } => {
            state.demand.lock()[usize::from(track.rendition)]
                .expect_return(clock::now(), TARGETS[target]);
            // A cache may take the segments from the other origin's copy, which must go on being made.
            state.demand.lock()[usize::from(track.rendition)].note(false);
            state.index.send_if_modified(|index| {
                index.has_players = true;
                if was_elsewhere {
                    index.open_edition(clock::wall(), 0);
                }
                avoid_numbers(index, had, clock::wall()) || was_elsewhere
            });
        }
        File::Master { .. } => settle(state),
        _ => {}
    }
}

/// The newest piece in the copy of `file` that a cache holds, by the `tag` that it was given with that.
pub(super) fn cached_piece(file: File, tag: Option<&str>) -> Cursor {
    let mut had = Cursor::default();
    if let File::Playlist { track, is_replay: false, .. } = file {
        had[usize::from(track.rendition)] = tag.and_then(|it| read_place(it.trim_matches('"')));
    }
    had
}

/// Whether a cache has `had` what the index lacks.
pub(super) fn is_behind(state: &State, had: &Cursor) -> bool {
    conflict(&state.index.borrow(), had).is_some()
}

/// Opens an edition if a live index [`is_behind`]. Returns whether it has.
pub(super) fn jump_if_behind(state: &State, had: &Cursor) -> bool {
    is_behind(state, had)
        && state.index.send_if_modified(|index| {
            !index.timelines[0].heading.is_ended && avoid_numbers(index, had, clock::wall())
        })
}

/// Whether an index that [`is_behind`] has ended, and the other origin should still be asked for its own end.
/// If so, whoever wants `file` may be back for ours.
pub(super) fn defers_end(state: &State, file: File) -> bool {
    let end = Some(state.index.borrow())
        .filter(|it| it.timelines[0].heading.is_ended)
        .map(|it| it.cursor());
    let defers = end.is_some_and(|it| state.handover.lock().note_short_end(clock::now(), it));
    if defers && let File::Playlist { track, target, .. } = file {
        state.demand.lock()[usize::from(track.rendition)]
            .expect_return(clock::now(), TARGETS[target]);
    }
    defers
}

/// Makes an index from the disk fit to be served, since in a break no new piece comes to do that.
pub(super) fn settle(state: &Arc<State>) {
    let Some(rewind) = state.rewind.get() else { return };
    if state.index.borrow().is_old(clock::wall()) && state.is_settling.set(()).is_ok() {
        let (state, partner) = (state.clone(), rewind.partner());
        std::thread::spawn(move || {
            partner.into_iter().for_each(|it| catch_up(it, &state));
            state.index.send_modify(|index| {
                if !index.is_current && !index.end().is_zero() {
                    if index.provenance != Provenance::OnlyOrigin {
                        index.skip_numbers(clock::wall());
                    }
                    index.is_current = true;
                }
            });
        });
    }
}

/// Waits until the other origin could go on with all that `file` would list.
pub(super) async fn wait_for_follower(state: &State, file: File) {
    let File::Playlist { track, is_replay: false, .. } = file else { return };
    let may_list = || {
        let index = state.index.borrow();
        state.handover.lock().may_list(clock::now(), &index, track.rendition.into())
    };
    let _ = timeout(FOLLOWER_WAIT, once(may_list)).await;
}
