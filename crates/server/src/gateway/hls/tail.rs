//! Lists the piece that was growing when a run stopped, before the next run's first. See journal 1834.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use swarmcast_proto::{Generation, GenerationId, Manifest};

use super::pieces::{Address, Piece};
use super::recut;
use super::state::State;

/// An index that lacks more of the log than this is left so. The replay has it all.
const MOST_GENERATIONS: usize = 512;
/// How often and how long to wait for the log to be indexed, and for the other origin's index.
const WAITS: (usize, Duration) = (15, Duration::from_millis(20));

/// Call it with the `first` generation of a run. It does not wait for the disk.
pub(super) fn close(state: &Arc<State>, first: &Manifest) {
    let rendition = usize::from(first.id.epoch.rendition);
    let picture = first.picture_id();
    if list(state, rendition, picture, |from| state.segments.since(from)).is_some() {
        return;
    }
    let Some(rewind) = state.rewind.get() else { return };
    let (state, archive, is_alone) = (state.clone(), rewind.archive(), rewind.partner().is_none());
    let epoch = first.id.epoch;
    thread::spawn(move || {
        let is_ready = || archive.is_loaded() && (is_alone || state.index.borrow().is_current);
        (0..WAITS.0).take_while(|_| !is_ready()).for_each(|_| thread::sleep(WAITS.1));
        list(&state, rendition, picture, |from| {
            let ids = (from.seq..).map(|seq| GenerationId { seq, ..from });
            let read =
                ids.take_while(|it| it.epoch != epoch).map_while(|id| archive.read(id, 1).ok());
            read.flatten().take(MOST_GENERATIONS).collect()
        })
    });
}

/// `read` gives the generations that are held from one on. The next run begins with this `picture`.
fn list(
    state: &State,
    rendition: usize,
    picture: Option<u32>,
    read: impl FnOnce(GenerationId) -> Vec<Generation>,
) -> Option<()> {
    let last: Piece = state.index.borrow().timelines[rendition].pieces.back()?.clone();
    let keyframe = GenerationId { epoch: last.epoch(), seq: last.keyframe };
    let mut held = (last.address == Address::Listed).then(|| read(keyframe))?;
    let is_sent_again =
        |it: &Generation| picture.is_some() && it.manifest().picture_id() == picture;
    let sent_again = held.iter().position(is_sent_again);
    held.truncate(sent_again.unwrap_or(held.len()));
    let pieces = recut::cut(&held, last.seqs.end, sent_again.is_none(), |_| last.end()).pieces;
    pieces.first()?;
    state.index.send_modify(|index| {
        if index.timelines[rendition].pieces.back() == Some(&last) {
            index.append_tail(rendition, pieces);
        }
    });
    Some(())
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::wire::manifest_fields::PICTURE_ID;

    use super::super::index::Record;
    use super::*;
    use crate::samples::{generations, key};

    #[test]
    fn what_was_growing_is_listed_up_to_the_keyframe_that_the_next_run_begins_with() {
        for (next_picture, listed) in [(99_u32, &[0..5, 5..10, 10..13][..]), (11, &[0..5, 5..10])] {
            let (state, made) = (Arc::<State>::default(), generations("K....K....K.."));
            let mut manifest = made[0].manifest().clone();
            for (nth, generation) in (1_u32..).zip(&made) {
                // One packet, with only a reading of the clock.
                let (mut manifest, mut bytes) =
                    (generation.manifest().clone(), vec![0x47, 1, 0, 0x20, 183, 0x10]);
                bytes.extend(&((18_000 * u64::from(nth)) << 15).to_be_bytes()[2..]);
                bytes.resize(188, 0xff);
                manifest.extensions.set(PICTURE_ID, &nth);
                state.segments.push(&Generation::sign(manifest, bytes, &key()));
            }
            let run = (manifest.id.epoch.count, manifest.id.epoch.nonce);
            state.index.send_modify(|it| {
                it.apply(Record::Piece(Piece { run, seqs: 0..5, ..Piece::default() }))
            });
            manifest.extensions.set(PICTURE_ID, &next_picture);
            close(&state, &manifest);
            let index = state.index.borrow();
            assert_eq!(
                Vec::from_iter(index.timelines[0].pieces.iter().map(|it| it.seqs.clone())),
                listed
            );
            let last_two = index.timelines[0].pieces.range(listed.len() - 2..);
            let (first, count) = super::super::names::segment_name(last_two);
            assert_eq!(
                (first & super::super::names::CUT_SHORT != 0, count),
                (next_picture == 99, 0)
            );
        }
    }
}
