//! Finds the pieces of a storyline: among those that we know, or the other origin knows, or else by
//! cutting them from the log. So HLS has whatever the log has, even the piece that was growing as an origin died.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use swarmcast_media::hls::{Description, Probe};
use swarmcast_proto::{Generation, GenerationId, TimeDelta};

use super::cutter::{Cut, Cutter};
use super::follower;
use super::index::Heading;
use super::pieces::{Address, Piece};
use super::state::State;
use crate::Egress;
use crate::log::{Archive, Group};

/// So many groups in a row are cut from the log sooner than a dead origin fails to answer.
const FEW_GROUPS: usize = 8;

/// What the log has shown of one group.
#[derive(Default)]
pub(super) struct Recut {
    pub pieces: Vec<Piece>,
    description: Option<Description>,
}

/// The groups that have been cut from the log, by the first generation that was wanted and the end.
#[derive(Default)]
pub(super) struct Recuts(BTreeMap<(GenerationId, u32), Recut>);

impl Recuts {
    /// The pieces of these `groups`, in order. It waits for the disk and for the `partner`, which it forgets
    /// if that does not answer. `None` means that the log could not be read just now.
    pub fn pieces_of(
        &mut self,
        groups: &[Group],
        (state, archive): (&Arc<State>, &Archive),
        partner: &mut Option<(String, Egress)>,
    ) -> Option<Vec<Piece>> {
        let mut pieces = Vec::new();
        for stretch in groups.chunk_by(Group::is_followed_by) {
            let (mut next, end) = (stretch[0].first, seqs_of(&stretch[stretch.len() - 1]).end);
            let (group_of, mut has_asked) =
                (|seq| stretch.partition_point(|it| seqs_of(it).end <= seq), false);
            while next.seq < end {
                let known = state.index.borrow().pieces.since(next).next().cloned();
                let known = known.filter(|it| !it.seqs.is_empty() && it.seqs.end <= end);
                let unknown = next.seq..known.as_ref().map_or(end, |it| it.seqs.start);
                if let Some(piece) = known.filter(|_| unknown.is_empty()) {
                    (next.seq, has_asked) = (piece.seqs.end, false);
                    pieces.push(Piece { address: Address::Renumbered(piece.number()), ..piece });
                    continue;
                }
                let at = group_of(next.seq);
                let until = unknown.end.min(seqs_of(&stretch[at]).end);
                if group_of(unknown.end) - at > FEW_GROUPS
                    && !self.0.contains_key(&(next, until))
                    && !std::mem::replace(&mut has_asked, true)
                {
                    partner.take_if(|it| follower::merge_pieces(it.clone(), state, next).is_none());
                    continue;
                }
                let recut =
                    self.recut(archive, &stretch[at.saturating_sub(1)..=at], next.seq..until)?;
                pieces.extend_from_slice(&recut.pieces);
                next.seq = until;
            }
        }
        Some(pieces)
    }

    /// Adds to the `heading` of a rendition with these `groups` what the log has shown of its tracks.
    pub fn describe(&mut self, archive: &Archive, groups: &[Group], heading: &mut Heading) {
        let Some(&middle) = groups.get(groups.len() / 2) else { return };
        if heading.description == Description::default() {
            let recut = self.recut(archive, &[middle], seqs_of(&middle));
            heading.description = recut.and_then(|it| it.description.clone()).unwrap_or_default();
        }
        for group in groups {
            if let Some(Recut { pieces, description: Some(tracks) }) =
                self.0.get(&(group.first, seqs_of(group).end))
                && let Some(last) = pieces.last()
            {
                heading.languages.recall(tracks, last.end());
            }
        }
    }

    pub fn keep_what_is_in(&mut self, archive: &Archive) {
        let index = archive.index();
        self.0.retain(|&(first, _), _| index.entries(first, 1).is_some());
    }

    /// Cuts those `seqs` of the last of the `groups`. One before it shows whether its timestamps jump.
    fn recut(&mut self, archive: &Archive, groups: &[Group], seqs: Range<u32>) -> Option<&Recut> {
        let (first, group) = (groups[0].first, groups[groups.len() - 1]);
        let key = (GenerationId { seq: seqs.start, ..first }, seqs.end);
        if self.0.contains_key(&key) {
            return self.0.get(&key);
        }
        let generations = archive.read(first, seqs.end - first.seq).ok()?;
        let date = |time: TimeDelta| {
            Duration::from_millis((group.date - group.time + time).as_millis() as u64)
        };
        let is_cut_short = !group.is_whole && seqs.end == seqs_of(&group).end;
        Some(self.0.entry(key).or_insert(cut(&generations, seqs.start, is_cut_short, date)))
    }
}

/// Cuts `generations`, which begin with a keyframe, from the one numbered `start`. `date_of` dates a signed time.
pub(super) fn cut(
    generations: &[Generation],
    start: u32,
    is_cut_short: bool,
    date_of: impl Fn(TimeDelta) -> Duration,
) -> Recut {
    let (mut probe, mut cutter, mut cuts) = (Probe::default(), Cutter::default(), Vec::new());
    let mut keyframe = 0;
    for generation in generations {
        let (id, manifest) = (generation.id(), generation.manifest());
        let (date, step) =
            (date_of(manifest.time), probe.push(generation.bytes(), manifest.keyframe));
        keyframe = if manifest.keyframe { id.seq } else { keyframe };
        if id.seq == start {
            cutter = Cutter::resume(id, keyframe, date, step.is_break);
        }
        if id.seq >= start && !manifest.last {
            cuts.extend(cutter.push(id, manifest.keyframe, date, step));
        }
    }
    let piece =
        |Cut { piece, follows_break }| Piece { follows_break, address: Address::Rebuilt, ..piece };
    let description = probe.description().cloned();
    let cuts = cuts.into_iter().chain(cutter.finish()).filter(|_| description.is_some());
    let mut pieces = Vec::from_iter(cuts.map(piece));
    pieces.last_mut().into_iter().for_each(|it| it.is_cut_short = is_cut_short);
    Recut { pieces, description }
}

fn seqs_of(group: &Group) -> Range<u32> {
    group.first.seq..group.first.seq + group.count
}
