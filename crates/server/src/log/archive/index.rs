//! Where each generation of the window lies on the disk, and when it was broadcast.

use std::ops::Range;
use std::sync::OnceLock;

use swarmcast_proto::{Epoch, GenerationId, MAX_RENDITIONS, Manifest, Rate, StreamKey, TimeDelta};

use super::runs::{Runs, Tracks, tracks_of};
use super::storyline::Storyline;
pub use super::track::{Entry, Source};
use super::track::{Group, Track};

#[derive(Default)]
pub struct Index {
    /// By run, and then by rendition.
    tracks: Tracks,
    /// The last run that ended the broadcast before it had any video.
    empty_end: Option<Epoch>,
    /// The broadcast is over, whether or not any run has signed that.
    is_ended: bool,
    derived: Derived,
}

/// What follows from the rest of an index. It is worked out when it is first wanted after a change.
#[derive(Default)]
struct Derived {
    runs: OnceLock<Runs>,
    storylines: [OnceLock<Storyline>; MAX_RENDITIONS],
}

fn key_of(epoch: Epoch) -> (Epoch, u8) {
    (epoch.run(), epoch.rendition)
}

impl Index {
    pub(super) fn add(&mut self, manifest: &Manifest, entry: Entry, stream: &StreamKey) {
        self.derived = Derived::default();
        let key @ (run, _) = key_of(manifest.id.epoch);
        if let Some(track) = self.tracks.get_mut(&key) {
            let is_new = track.position(entry.seq) == track.entries.len();
            if is_new && (track.expects(manifest) || manifest.is_signed_by(stream)) {
                track.push(manifest, entry);
            }
        } else if manifest.keyframe && manifest.is_signed_by(stream) {
            self.tracks.extend(Track::begin(manifest, entry).map(|track| (key, track)));
        } else if manifest.last && entry.seq == 0 && manifest.is_signed_by(stream) {
            self.empty_end = self.empty_end.max(Some(run));
        }
    }

    pub(super) fn end(&mut self) {
        (self.is_ended, self.derived) = (true, Derived::default());
    }

    /// Forgets all that can be read from the disk again.
    pub(super) fn unload(&mut self) {
        *self = Self { is_ended: self.is_ended, ..Self::default() };
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(&Entry) -> bool) {
        self.tracks.values_mut().for_each(|track| track.entries.retain(&keeps));
        self.forget_before(|_| None);
    }

    pub(super) fn forget(&mut self, id: GenerationId) {
        if let Some(track) = self.tracks.get_mut(&key_of(id.epoch)) {
            track.entries.retain(|it| it.seq != id.seq);
        }
        self.forget_before(|_| None);
    }

    pub(super) fn keep_within(&mut self, window: TimeDelta) {
        let runs = self.runs().clone();
        if let Some(newest) = runs.newest() {
            self.forget_before(|run| Some(newest.end() - window - runs.get(run)?.zero));
        }
    }

    /// Makes each track begin with a keyframe, no earlier than the `time` for its run, if there is one.
    fn forget_before(&mut self, time: impl Fn(Epoch) -> Option<TimeDelta>) {
        self.derived = Derived::default();
        self.tracks.retain(|&(run, _), Track { entries, .. }| {
            let since = time(run);
            let first = entries.iter().position(|it| it.is_keyframe && Some(it.time) >= since);
            entries.drain(..first.unwrap_or(entries.len()));
            !entries.is_empty()
        });
    }

    /// Every run's renditions, oldest run first.
    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = Epoch> {
        self.tracks.keys().map(|&(run, rendition)| Epoch { rendition, ..run })
    }

    fn runs(&self) -> &Runs {
        self.derived.runs.get_or_init(|| Runs::of(&self.tracks))
    }

    /// What a viewer who wants this `rendition` is to play.
    pub fn storyline(&self, rendition: u8) -> &Storyline {
        let rendition = rendition.min(MAX_RENDITIONS as u8 - 1);
        self.derived.storylines[usize::from(rendition)]
            .get_or_init(|| Storyline::new(&self.tracks, self.runs(), rendition, self.is_over()))
    }

    fn newest_tracks(&self) -> impl Iterator<Item = (Epoch, &Track)> {
        self.runs().newest().into_iter().flat_map(|it| tracks_of(&self.tracks, it.epoch))
    }

    /// From the date of the oldest video to that of the newest.
    pub fn span(&self) -> Option<Range<TimeDelta>> {
        let start = self.runs().0.iter().map(|it| it.dates().start).min()?;
        Some(start..self.runs().newest()?.dates().end)
    }

    pub fn is_over(&self) -> bool {
        self.is_ended
            || self.empty_end > self.epochs().next_back().map(Epoch::run)
            || self.newest_tracks().any(|(_, it)| it.is_ended())
    }

    /// Those of so many generations in a row, if it has them all.
    pub fn entries(&self, first: GenerationId, count: u32) -> Option<Vec<Entry>> {
        let track = self.tracks.get(&key_of(first.epoch))?;
        let found = track.entries.range(track.position(first.seq)..).take(count as usize);
        let found = Vec::from_iter(found.copied());
        (found.last()?.seq - first.seq == count - 1 && found.len() == count as usize)
            .then_some(found)
    }

    /// The newest run's renditions, with their rates and heights.
    pub fn renditions(&self) -> impl Iterator<Item = (u8, Rate, u16)> {
        self.newest_tracks().map(|(epoch, track)| (epoch.rendition, track.rate, track.height))
    }

    pub fn last_of(&self, epoch: Epoch) -> Option<GenerationId> {
        Some(GenerationId { epoch, seq: self.tracks.get(&key_of(epoch))?.entries.back()?.seq })
    }

    /// The number and the length of each record of an epoch from `first`, but for those dated before `since`.
    pub fn lengths_from(
        &self,
        first: GenerationId,
        since: TimeDelta,
    ) -> impl Iterator<Item = (u32, u32)> {
        self.tracks.get(&key_of(first.epoch)).into_iter().flat_map(move |track| {
            let dated = track.entries.partition_point(|it| track.clock_zero + it.time < since);
            track.entries.range(track.position(first.seq).max(dated)..).map(|it| (it.seq, it.len))
        })
    }

    /// The oldest segment of copies that is in use. In an epoch, copies can only follow the log's own records.
    pub(super) fn oldest_copy(&self) -> Option<u64> {
        let first_in = |Track { entries, .. }: &Track| {
            Some(entries.get(entries.partition_point(|it| it.source == Source::Log))?.segment)
        };
        self.tracks.values().filter_map(first_in).min()
    }

    /// The group of the last keyframe by `id` in its epoch, or else the first. It may yet grow.
    pub fn group_near(&self, id: GenerationId) -> Option<Group> {
        self.tracks.get(&key_of(id.epoch))?.groups_from(id).next()
    }
}
