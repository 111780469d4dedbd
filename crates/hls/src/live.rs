//! Reads the live playlists' pieces from the cuts in the log. It decides nothing, so both origins read the same.

use std::time::Duration;

use swarmcast_proto::{Epoch, Generation, GenerationId, MAX_RENDITIONS};

use super::index::Timeline;
use super::pieces::{MOST_GENERATIONS, Piece, Pieces};
use crate::log::Archive;

/// Each rendition's newest pieces, as far back as their numbers go on unbroken. See [`Pieces::newest`] for `run`.
pub(super) fn timelines(pieces: &Pieces, run: Option<Epoch>) -> [Timeline; MAX_RENDITIONS] {
    let chains = pieces.newest(run).map(|last| {
        let mut chain = Vec::from_iter(last.into_iter().flat_map(|it| pieces.chain_from(it)));
        chain.reverse();
        chain
    });
    chains.each_ref().map(|chain| {
        let mut timeline = Timeline::default();
        for &piece in chain {
            if let Some(next) = timeline.pieces.back().map(|it| it.number() + 1) {
                stand_ins(&chains, piece, piece.number().saturating_sub(next))
                    .for_each(|it| timeline.append(it.clone()));
            }
            if timeline.pieces.back().is_some_and(|it| it.number() + 1 != piece.number()) {
                timeline.pieces.clear();
            }
            timeline.pieces.push_back(piece.clone());
        }
        timeline
    })
}

/// The `count` pieces of another rendition that come before `piece`, as far as the `chains` have them.
fn stand_ins<'a>(
    chains: &'a [Vec<&'a Piece>; MAX_RENDITIONS],
    piece: &Piece,
    count: u64,
) -> impl Iterator<Item = &'a Piece> {
    piece.signed.and_then(|it| it.stand_ins).into_iter().flat_map(move |named| {
        let (chain, end) = (&chains[usize::from(named.rendition)], u64::from(named.last) + 1);
        let place = |number| chain.partition_point(|it| it.number() < number);
        chain[place(end.saturating_sub(count))..place(end)].iter().copied()
    })
}

/// The generations that the log has in a row around the end of a rendition's last piece.
#[derive(Default)]
pub(super) struct Tail {
    /// From that piece's keyframe to its end.
    pub listed: Vec<Generation>,
    pub unlisted: Vec<Generation>,
    /// Their epoch has no later generations, beyond a hole.
    pub is_whole: bool,
}

impl Tail {
    /// It waits for the disk.
    pub fn after(last: &Piece, archive: &Archive) -> Self {
        let (first, count) = last.generations();
        let Ok(listed) = archive.read(first, count) else { return Self::default() };
        let end = archive.index().last_of(last.epoch).map_or(0, |it| it.seq + 1);
        let read = |seq| archive.read(GenerationId { seq, ..first }, 1).ok()?.pop();
        let seqs = last.seqs.end..end;
        let unlisted = Vec::from_iter(seqs.clone().take(MOST_GENERATIONS as usize).map_while(read));
        Self { is_whole: unlisted.len() == seqs.len(), listed, unlisted }
    }
}

/// Forgets all but the newest pieces that last for `length`.
pub(super) fn keep_newest(timeline: &mut Timeline, mut length: Duration) {
    let is_kept = |it: &&Piece| {
        let had_room = !length.is_zero();
        length = length.saturating_sub(it.duration);
        had_room
    };
    let kept = timeline.pieces.iter().rev().take_while(is_kept).count();
    timeline.pieces.drain(..timeline.pieces.len() - kept);
}
