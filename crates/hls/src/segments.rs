//! Makes each segment from the log, when it is first asked for.

use std::collections::VecDeque;
use std::num::Wrapping;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Bytes;
use parking_lot::Mutex;
use swarmcast_media::hls::{Probe, Selection, Silence, Source};
use swarmcast_proto::{Epoch, Generation, GenerationId};
use tokio::sync::OnceCell;

use super::index::{KEPT, MOST_LEAD};
use super::languages::{Labelled, selection};
use super::listing::Listing;
use super::names::{self, Content, Label, Secret, SegmentPath, Track, is_same};
use super::pieces::{Piece, digest};
use super::state::State;
use crate::log::Archive;
use crate::rewind::{Refusal, Rewind};
use swarmcast_http::slow_work::{READERS, apart, once};

/// Segments that are kept once made, for players that come to the origin itself.
const MOST_MADE: usize = 24;

/// All that a segment is made from.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Recipe {
    epoch: Epoch,
    keyframe: u32,
    seqs: Range<u32>,
    is_cut_short: bool,
    tracks: Tracks,
    proof: Proof,
    /// It is among the newest of a live playlist.
    pub is_recent: bool,
}

/// What shows generations to be those that an address stands for, whichever term has won since it was given.
#[derive(Clone, PartialEq, Eq)]
enum Proof {
    /// What was signed of each piece.
    Digests(Vec<Digest>),
    /// That of the last generation.
    Term(Epoch),
}

/// Some fields of a [`Piece`].
#[derive(Clone, PartialEq, Eq)]
struct Digest {
    keyframe: u32,
    seqs: Range<u32>,
    video: u64,
    /// `None` unless the segment is of subtitles.
    cues: Option<Wrapping<u32>>,
}

/// What a segment has of its generations.
#[derive(Clone, PartialEq, Eq)]
enum Tracks {
    Media(Selection, Silence),
    Subtitles(Label),
}

impl Tracks {
    fn of(Track { content, silence, .. }: Track) -> Self {
        match content {
            Content::Muxed => Self::Media(Selection::All, silence),
            Content::Picture => Self::Media(Selection::Picture, silence),
            Content::Sound(label) => Self::Media(selection(label), silence),
            Content::Subtitles(label) => Self::Subtitles(label),
        }
    }
}

impl Recipe {
    /// That of the segment with this `name` in this `folder`, if a playlist can have given them.
    pub fn find(
        state: &State,
        listing: &Listing,
        SegmentPath { folder, track, name, .. }: SegmentPath<'_>,
    ) -> Option<Self> {
        let is_in_folder = |term| {
            is_same(folder, &state.secret.segment_folder(Secret::folder_numbers(term, track, name)))
        };
        let (tracks, live) =
            (Tracks::of(track), &listing.index.timelines[usize::from(track.rendition)]);
        let is_recent = |piece: &Piece| piece.end() + KEPT >= live.end();
        let Some(number) = name.number() else {
            let (keyframe, seqs) = names::generations_in(name.first)?;
            let (index, seq) = (state.archive().index(), seqs.end.checked_sub(1)?);
            let epochs = index.epochs().filter(|it| it.rendition == track.rendition);
            let (epoch, term) = epochs
                .filter_map(|epoch| Some((epoch, index.term_at(GenerationId { epoch, seq })?)))
                .find(|&(_, term)| is_in_folder(Some(term)))?;
            let is_recent =
                live.pieces.back().is_some_and(|it| it.epoch == epoch && it.seqs.end == seqs.end);
            let is_cut_short = name.first & names::CUT_SHORT != 0;
            return Some(Self {
                epoch,
                keyframe,
                seqs,
                is_cut_short,
                tracks,
                proof: Proof::Term(term),
                is_recent,
            });
        };
        is_in_folder(None).then_some(())?;
        let mut segments = listing.pieces.segments(track.rendition, (number, name.count.into()));
        let pieces = segments.find(|it| state.secret.segment_name(track, it) == (name, None))?;
        let (first, last) = (pieces.first()?, pieces.last()?);
        let digests = pieces.iter().map(|piece| Digest {
            keyframe: piece.keyframe,
            seqs: piece.seqs.clone(),
            video: piece.digest,
            cues: track.is_subtitles().then_some(piece.cues),
        });
        Some(Self {
            epoch: first.epoch,
            keyframe: first.keyframe,
            seqs: first.seqs.start..last.seqs.end,
            is_cut_short: last.is_cut_short,
            tracks,
            proof: Proof::Digests(digests.collect()),
            is_recent: is_recent(last)
                || (state.window() < 2 * KEPT && live.place_of(number).is_some()),
        })
    }

    /// Whether `path` may be of a live segment that the log is about to have.
    pub fn is_coming(state: &State, listing: &Listing, path: SegmentPath<'_>) -> bool {
        let SegmentPath { folder, track, name, .. } = path;
        let newest = listing.index.timelines[usize::from(track.rendition)].pieces.back();
        let lead = name
            .number()
            .zip(newest)
            .and_then(|(first, it)| (first + u64::from(name.count)).checked_sub(it.number() + 1));
        lead.is_some_and(|it| (1..=MOST_LEAD).contains(&it))
            && is_same(
                folder,
                &state.secret.segment_folder(Secret::folder_numbers(None, track, name)),
            )
    }

    /// What it counts for of its generations. The tracks that one player takes add up to about one.
    pub fn share(&self) -> f64 {
        match self.tracks {
            Tracks::Media(Selection::All, _) => 1.0,
            Tracks::Media(Selection::Picture, _) => 0.9,
            Tracks::Media(..) => 0.08,
            Tracks::Subtitles(_) => 0.02,
        }
    }

    /// It waits its turn among all old video, so that live viewers lose nothing by it.
    pub async fn make_in_turn(self, rewind: &Rewind) -> Result<Bytes, Refusal> {
        let archive = rewind.archive();
        once(|| archive.is_loaded()).await?;
        let wait = rewind.pace_segment(self.generations(), self.share())?;
        tokio::time::sleep(Duration::from_secs_f64(wait.as_secs_f64())).await;
        let make = move || self.make(&archive).ok_or(Refusal::NotHere);
        apart(&READERS, make).await.inspect(|it| rewind.note_sent(it.len() as u64))
    }

    /// The first, and how many.
    pub fn generations(&self) -> (GenerationId, u32) {
        (GenerationId { epoch: self.epoch, seq: self.keyframe }, self.seqs.end - self.keyframe)
    }

    fn make(&self, archive: &Archive) -> Option<Bytes> {
        let (first, count) = self.generations();
        let generations = archive.read(first, count).ok()?;
        let (lead_in, body) = generations.split_at((self.seqs.start - self.keyframe) as usize);
        let joined =
            |some: &[Generation]| Vec::from_iter(some.iter().map(Generation::bytes)).concat();
        self.proof.holds_for(&generations).then_some(())?;
        let mut source = Source { lead_in: joined(lead_in), body: joined(body) };
        if self.is_cut_short {
            source.drop_unfinished();
        }
        match &self.tracks {
            Tracks::Media(selection, silence) => {
                source.transport_stream_with(*selection, *silence).map(Bytes::from)
            }
            Tracks::Subtitles(label) => {
                Some(source.subtitles(|it| it.to_owned().label(0) == *label).into())
            }
        }
    }
}

impl Proof {
    fn holds_for(&self, generations: &[Generation]) -> bool {
        let pieces = match self {
            Self::Term(term) => {
                return generations.last().is_some_and(|it| it.manifest().term() == *term);
            }
            Self::Digests(pieces) => pieces,
        };
        let mut probe = Probe::default();
        let probed = Vec::from_iter(generations.iter().map(|it| {
            let cues = probe.push(it.bytes(), it.manifest().keyframe).cues;
            (it.id().seq, probe.take_content(), cues)
        }));
        pieces.iter().all(|piece| {
            let (mut video, mut all_cues) = (blake3::Hasher::new(), Wrapping(0));
            for (seq, content, cues) in &probed {
                if piece.seqs.contains(seq) {
                    video.update(content);
                }
                if (piece.keyframe..piece.seqs.end).contains(seq) {
                    all_cues += cues;
                }
            }
            digest(&video) == piece.video && piece.cues.is_none_or(|it| it == all_cues)
        })
    }
}

/// The live segments that were last asked for.
#[derive(Default)]
pub(super) struct Segments(Mutex<VecDeque<(Recipe, Arc<OnceCell<Bytes>>)>>);

impl Segments {
    /// Frees all, once nothing is being broadcast.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub async fn get(&self, recipe: Recipe, archive: Archive) -> Result<Bytes, Refusal> {
        let cell = self.cell_for(&recipe);
        let make = async || {
            let made = tokio::task::spawn_blocking(move || recipe.make(&archive));
            made.await.ok().flatten().ok_or(Refusal::NotHere)
        };
        cell.get_or_try_init(make).await.cloned()
    }

    fn cell_for(&self, recipe: &Recipe) -> Arc<OnceCell<Bytes>> {
        let mut made = self.0.lock();
        let known = made.iter().position(|(its, _)| its == recipe).and_then(|it| made.remove(it));
        made.truncate(MOST_MADE - 1);
        made.push_front(known.unwrap_or_else(|| (recipe.clone(), Arc::default())));
        made[0].1.clone()
    }
}
