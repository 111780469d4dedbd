//! What must happen before a player is given a live playlist, so that no number names two segments.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::super::slow_work::once;
use super::follower::catch_up;
use super::names::File;
use super::state::State;
use crate::clock;

/// A follower that takes longer than this over a piece holds up no player.
const FOLLOWER_WAIT: Duration = Duration::from_millis(900);

/// Opens an edition if whoever asks for `file` may know numbers that the index does not.
pub(super) fn note_request(state: &Arc<State>, file: File) {
    let was_elsewhere = state.handover.lock().note_request(clock::now());
    match file {
        _ if state.index.borrow().timelines[0].heading.is_ended => {}
        File::Playlist { is_replay: false, .. } if was_elsewhere => {
            state.index.send_modify(|index| index.open_edition(clock::wall(), 0));
        }
        File::Master { .. } => settle(state),
        _ => {}
    }
}

/// Makes an index from the disk fit to be served, since in a break no new piece comes to do that.
fn settle(state: &Arc<State>) {
    let Some(rewind) = state.rewind.get() else { return };
    if state.index.borrow().is_old(clock::wall()) && state.is_settling.set(()).is_ok() {
        let (state, partner) = (state.clone(), rewind.partner());
        std::thread::spawn(move || {
            partner.into_iter().for_each(|it| catch_up(it, &state));
            state.index.send_modify(|index| {
                if !index.is_current && !index.end().is_zero() {
                    if !index.is_original {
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
