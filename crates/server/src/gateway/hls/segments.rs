//! Makes each segment when it is first asked for, from the generations in memory or in the log.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Bytes;
use parking_lot::Mutex;
use swarmcast_media::hls::{Selection, Silence, Source};
use swarmcast_proto::{Epoch, Generation, GenerationId, Instant, MAX_RENDITIONS, TimeDelta};
use tokio::sync::{OnceCell, watch};

use super::super::slow_work::{READERS, apart, once};
use super::index::KEPT;
use super::languages::{Labelled, Languages};
use super::names::{Content, Label};
use crate::clock;
use crate::log::Archive;
use crate::rewind::{Refusal, Rewind};

/// For a stream whose keyframes have stopped coming: about 150 MB.
const MOST_GENERATIONS: usize = 4_096;
/// Segments that are kept once made, for players that come to the origin itself.
const MOST_MADE: usize = 24;
/// Players have fetched a generation by the time that it is this old.
const FETCHED: TimeDelta = TimeDelta::secs(10);
/// A copy begins at least this far back.
const FIRST_COPIED: TimeDelta = TimeDelta::secs(2);

/// All that a segment is made from.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Recipe {
    pub epoch: Epoch,
    pub keyframe: u32,
    pub seqs: Range<u32>,
    pub is_cut_short: bool,
    pub tracks: Tracks,
}

/// What a segment has of its generations.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Tracks {
    Media(Selection, Silence),
    Subtitles(Label),
}

impl Tracks {
    pub fn of(content: Content, silence: Silence, languages: &Languages) -> Self {
        match content {
            Content::Muxed => Self::Media(Selection::All, silence),
            Content::Picture => Self::Media(Selection::Picture, silence),
            Content::Sound(label) => Self::Media(languages.selection(label), silence),
            Content::Subtitles(label) => Self::Subtitles(languages.subtitles.resolve(label)),
        }
    }
}

impl Recipe {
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
    async fn make_from_log(self, rewind: &Rewind) -> Result<Bytes, Refusal> {
        let archive = rewind.archive();
        once(|| archive.is_loaded()).await?;
        tokio::time::sleep(Duration::from_secs_f64(
            rewind.pace_segment(self.generations(), self.share())?.as_secs_f64(),
        ))
        .await;
        let make = move || self.read_and_make(&archive).ok_or(Refusal::NotHere);
        apart(&READERS, make).await.inspect(|it| rewind.note_sent(it.len() as u64))
    }

    /// The first, and how many.
    pub fn generations(&self) -> (GenerationId, u32) {
        (GenerationId { epoch: self.epoch, seq: self.keyframe }, self.seqs.end - self.keyframe)
    }

    fn read_and_make(&self, archive: &Archive) -> Option<Bytes> {
        let (first, count) = self.generations();
        self.make(&archive.read(first, count).ok()?)
    }

    fn make(&self, generations: &[Generation]) -> Option<Bytes> {
        let (lead_in, body) =
            generations.split_at_checked((self.seqs.start - self.keyframe) as usize)?;
        let joined =
            |some: &[Generation]| Vec::from_iter(some.iter().map(Generation::bytes)).concat();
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

#[derive(Default)]
pub(super) struct Segments {
    /// Each rendition's, from a keyframe on, and when each came.
    recent: Mutex<[VecDeque<(Instant, Generation)>; MAX_RENDITIONS]>,
    made: Mutex<VecDeque<(Recipe, Arc<OnceCell<Bytes>>)>>,
    /// It changes with each new generation.
    pub pushes: watch::Sender<()>,
}

impl Segments {
    pub fn push(&self, generation: &Generation) {
        let recent = &mut self.recent.lock()[usize::from(generation.id().epoch.rendition)];
        if generation.manifest().keyframe {
            let since = clock::now() - TimeDelta::secs(KEPT.as_secs() as i64);
            let old = recent.partition_point(|&(came, _)| came < since);
            let last_old_keyframe = recent.range(..old).rposition(|(_, it)| it.manifest().keyframe);
            recent.drain(..last_old_keyframe.unwrap_or(0));
        }
        if recent.len() == MOST_GENERATIONS {
            recent.pop_front();
        }
        recent.push_back((clock::now(), generation.clone()));
        self.pushes.send_replace(());
    }

    /// Each rendition's last generation.
    pub fn newest(&self) -> [Option<GenerationId>; MAX_RENDITIONS] {
        self.recent.lock().each_ref().map(|it| Some(it.back()?.1.id()))
    }

    /// Those in a row from `first`.
    pub fn since(&self, first: GenerationId) -> Vec<Generation> {
        self.in_a_row(first.epoch, first.seq..u32::MAX)
    }

    /// What a copy of a `rendition` lacks, if `is_last` picks out the last generation that it has.
    /// One that is far behind begins again at a recent keyframe.
    pub fn lacked(
        &self,
        rendition: usize,
        is_last: impl Fn(GenerationId) -> bool,
    ) -> Vec<Generation> {
        let (recent, now) = (&self.recent.lock()[rendition], clock::now());
        let older_than = |age| recent.partition_point(|&(came, _)| came < now - age);
        let next = recent.iter().rposition(|(_, it)| is_last(it.id())).map(|it| it + 1);
        let keyframe =
            || recent.range(..older_than(FIRST_COPIED)).rposition(|(_, it)| it.manifest().keyframe);
        let first = next.filter(|&it| it >= older_than(FETCHED)).or_else(keyframe).unwrap_or(0);
        recent.range(first..).map(|(_, it)| it.clone()).collect()
    }

    /// Frees all, once nothing is being broadcast.
    pub fn clear(&self) {
        *self.recent.lock() = Default::default();
        self.made.lock().clear();
    }

    pub fn in_memory(&self, epoch: Epoch, seqs: Range<u32>) -> Option<Vec<Generation>> {
        Some(self.in_a_row(epoch, seqs.clone()))
            .filter(|it| !it.is_empty() && it.len() == seqs.len())
    }

    /// As many of the first of `seqs` as are here.
    fn in_a_row(&self, epoch: Epoch, seqs: Range<u32>) -> Vec<Generation> {
        let recent = &self.recent.lock()[usize::from(epoch.rendition)];
        let first =
            recent.iter().rposition(|(_, it)| it.id() == GenerationId { epoch, seq: seqs.start });
        let mut held = recent.range(first.unwrap_or(recent.len())..).map(|(_, it)| it.clone());
        seqs.map_while(|seq| held.next().filter(|it| it.id() == GenerationId { epoch, seq }))
            .collect()
    }

    pub fn is_live(&self, recipe: &Recipe) -> bool {
        self.in_memory(recipe.epoch, recipe.keyframe..recipe.seqs.end).is_some()
    }

    /// The segment, and whether it is live.
    pub async fn get(
        &self,
        recipe: Recipe,
        rewind: Option<&Rewind>,
    ) -> Result<(Bytes, bool), Refusal> {
        let Some(generations) = self.in_memory(recipe.epoch, recipe.keyframe..recipe.seqs.end)
        else {
            return Ok((recipe.make_from_log(rewind.ok_or(Refusal::NotHere)?).await?, false));
        };
        let cell = self.cell_for(&recipe);
        let make = async || {
            let made = tokio::task::spawn_blocking(move || recipe.make(&generations));
            made.await.ok().flatten().ok_or(Refusal::NotHere)
        };
        Ok((cell.get_or_try_init(make).await?.clone(), true))
    }

    fn cell_for(&self, recipe: &Recipe) -> Arc<OnceCell<Bytes>> {
        let mut made = self.made.lock();
        let known = made.iter().position(|(its, _)| its == recipe).and_then(|it| made.remove(it));
        made.truncate(MOST_MADE - 1);
        made.push_front(known.unwrap_or_else(|| (recipe.clone(), Arc::default())));
        made[0].1.clone()
    }
}
