//! Finds the pieces of a storyline: among those that were signed, or else by cutting them from the log.
//! So HLS has whatever the log has, even if release 0.6 wrote that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use swarmcast_proto::{Generation, GenerationId, TimeDelta};

use super::cutter::Cutter;
use super::pieces::{Piece, Pieces};
use crate::log::{Archive, Group};

/// The groups that have been cut from the log, by the first generation that was wanted and the end.
#[derive(Default)]
pub(super) struct Recuts(BTreeMap<(GenerationId, u32), Vec<Piece>>);

impl Recuts {
    /// The pieces of these `groups`, in order. It waits for the disk. `None` means that the log could not
    /// be read just now.
    pub fn pieces_of(
        &mut self,
        groups: &[Group],
        signed: &Pieces,
        archive: &Archive,
    ) -> Option<Vec<Piece>> {
        let mut pieces = Vec::new();
        for stretch in groups.chunk_by(Group::is_followed_by) {
            let (mut next, end) = (stretch[0].first, seqs_of(&stretch[stretch.len() - 1]).end);
            while next.seq < end {
                let known = signed.since(next).next().filter(|it| it.seqs.end <= end);
                let unknown = next.seq..known.map_or(end, |it| it.seqs.start);
                if let Some(piece) = known.filter(|_| unknown.is_empty()) {
                    next.seq = piece.seqs.end;
                    pieces.push(piece.clone());
                    continue;
                }
                let at = stretch.partition_point(|it| seqs_of(it).end <= next.seq);
                let until = unknown.end.min(seqs_of(&stretch[at]).end);
                let groups = &stretch[at.saturating_sub(1)..=at];
                pieces.extend_from_slice(self.recut(archive, groups, next.seq..until)?);
                next.seq = until;
            }
        }
        Some(pieces)
    }

    /// Forgets what has left the window, or has turned out to be of a losing term.
    pub fn keep_what_is_in(&mut self, archive: &Archive) {
        let index = archive.index();
        self.0.retain(|&(first, _), pieces| {
            let is_current = |it: &Piece| {
                index.term_at(GenerationId { seq: it.seqs.end - 1, ..first }) == Some(it.term)
            };
            index.has(first, 1) && pieces.iter().all(is_current)
        });
    }

    /// Cuts those `seqs` of the last of the `groups`. One before it shows whether its timestamps jump.
    fn recut(&mut self, archive: &Archive, groups: &[Group], seqs: Range<u32>) -> Option<&[Piece]> {
        let (first, group) = (groups[0].first, groups[groups.len() - 1]);
        let key = (GenerationId { seq: seqs.start, ..first }, seqs.end);
        if self.0.contains_key(&key) {
            return self.0.get(&key).map(Vec::as_slice);
        }
        let generations = archive.read(first, seqs.end - first.seq).ok()?;
        let (earlier, own) = generations.split_at((seqs.start - first.seq) as usize);
        let date = |time: TimeDelta| {
            Duration::from_millis((group.date - group.time + time).as_millis() as u64)
        };
        let is_cut_short = !group.is_whole && seqs.end == seqs_of(&group).end;
        Some(self.0.entry(key).or_insert(cut(earlier, own, is_cut_short, date)))
    }
}

/// Cuts the generations that are its `own`, which follow those that are `earlier`. `date_of` dates a signed time.
pub(super) fn cut(
    earlier: &[Generation],
    own: &[Generation],
    is_cut_short: bool,
    date_of: impl Fn(TimeDelta) -> Duration,
) -> Vec<Piece> {
    let mut cutter = Cutter::after(earlier);
    let push =
        |it: &Generation| cutter.push(it.manifest(), it.bytes(), date_of(it.manifest().time));
    let mut pieces = Vec::from_iter(own.iter().filter_map(push));
    pieces.extend(cutter.finish().map(|it| Piece { is_cut_short, ..it }));
    for piece in &mut pieces {
        let last = &own[(piece.seqs.end - 1 - own[0].id().seq) as usize];
        piece.term = last.manifest().term();
    }
    pieces
}

fn seqs_of(group: &Group) -> Range<u32> {
    group.first.seq..group.first.seq + group.count
}
