//! Where each generation of the window lies on the disk, and when it was broadcast.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::OnceLock;

use swarmcast_proto::wire::HlsCut;
use swarmcast_proto::wire::hls_fields::HLS_CUT;
use swarmcast_proto::{
    Epoch, GenerationId, Heights, Lineage, MAX_RENDITIONS, Manifest, Rate, StreamKey, TimeDelta,
};

use super::records::{Records, is_in};
use super::runs::{Runs, Tracks, tracks_of};
use super::storyline::Storyline;
pub use super::track::{Entry, Source};
use super::track::{Group, Track};

/// Where each generation of the window is in the logs.
#[derive(Default)]
pub struct Index {
    /// By run, and then by rendition.
    tracks: Tracks,
    records: BTreeMap<Epoch, Records>,
    lineage: Lineage,
    /// The epochs whose tracks must be made again.
    unsettled: BTreeSet<Epoch>,
    /// It rises with every change, but for a live generation that signs no cut and no end.
    revision: u64,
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
    /// Takes an unverified `manifest`. [`Self::settle`] must follow.
    pub(super) fn add(&mut self, manifest: &Manifest, entry: Entry, stream: &StreamKey) {
        let is_expected =
            self.records.get(&manifest.id.epoch).is_some_and(|it| it.expects(manifest));
        if is_expected || manifest.is_signed_by(stream) {
            self.insert(manifest, entry);
        }
    }

    /// The same for one that has been verified.
    pub(super) fn insert(&mut self, manifest: &Manifest, entry: Entry) {
        let epoch = manifest.id.epoch;
        self.derived = Derived::default();
        let is_news = manifest.last || manifest.extensions.has(HLS_CUT);
        self.revision += u64::from(is_news || entry.source != Source::Log);
        if manifest.last && entry.seq == 0 {
            self.empty_end = self.empty_end.max(Some(epoch.run()));
            return;
        }
        self.lineage.add(manifest);
        let records = self.records.entry(epoch).or_default();
        records.note(manifest, entry);
        let goes_on = |last: &Entry| last.term == entry.term && last.seq < entry.seq;
        match self.tracks.get_mut(&key_of(epoch)) {
            Some(track)
                if track.entries.back().is_some_and(goes_on) && self.lineage.contains(manifest) =>
            {
                track.entries.push_back(entry);
            }
            _ => {
                records.aside.push(entry);
                self.unsettled.insert(epoch);
            }
        }
    }

    /// Places whatever did not simply go on from the end of a track.
    pub(super) fn settle(&mut self) {
        for epoch in std::mem::take(&mut self.unsettled) {
            let (key, chain) = (key_of(epoch), self.lineage.chain_of(epoch));
            let track =
                self.records.entry(epoch).or_default().settle(self.tracks.remove(&key), &chain);
            self.tracks.extend(track.map(|it| (key, it)));
            (self.revision, self.derived) = (self.revision + 1, Derived::default());
        }
    }

    pub(super) fn end(&mut self) {
        self.revision += u64::from(!self.is_ended);
        (self.is_ended, self.derived) = (true, Derived::default());
    }

    /// Forgets all that can be read from the disk again.
    pub(super) fn unload(&mut self) {
        *self = Self { is_ended: self.is_ended, revision: self.revision + 1, ..Self::default() };
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(&Entry) -> bool) {
        self.tracks.values_mut().for_each(|track| track.entries.retain(&keeps));
        for (&epoch, records) in &mut self.records {
            records.aside.retain(&keeps);
            records.cuts.retain(|_, (entry, _)| keeps(entry));
            self.unsettled.insert(epoch);
        }
        self.settle();
    }

    /// The record of `id` cannot be read. A second copy takes its place, if there is one.
    pub(super) fn forget(&mut self, id: GenerationId) {
        if let Some(track) = self.tracks.get_mut(&key_of(id.epoch)) {
            track.entries.retain(|it| it.seq != id.seq);
            self.unsettled.insert(id.epoch);
        }
        self.settle();
    }

    /// Makes each track begin with a keyframe that is within `window` of the newest video.
    pub(super) fn keep_within(&mut self, window: TimeDelta) {
        let runs = self.runs().clone();
        let Some(newest) = runs.newest() else { return };
        self.derived = Derived::default();
        self.tracks.retain(|&(run, rendition), Track { entries, .. }| {
            let since = runs.get(run).map(|it| newest.end() - window - it.zero);
            let is_kept = |it: &Entry| Some(it.time) >= since;
            let first = entries.iter().position(|it| it.is_keyframe && is_kept(it));
            entries.drain(..first.unwrap_or(entries.len()));
            if let Some(Records { aside, cuts, .. }) =
                self.records.get_mut(&Epoch { rendition, ..run })
            {
                aside.retain(is_kept);
                while let Some(oldest) = cuts.first_entry().filter(|it| !is_kept(&it.get().0)) {
                    oldest.remove();
                }
            }
            !entries.is_empty()
        });
    }

    /// It rises whenever playlists may have changed.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Every cut that is not of a losing term, with the epoch that signed it, in the order of those.
    pub fn cuts(&self) -> impl Iterator<Item = (Epoch, &HlsCut)> {
        self.records.iter().flat_map(|(&epoch, records)| {
            let chain = self.lineage.chain_of(epoch);
            let won = records.cuts.values().filter(move |(entry, _)| is_in(&chain, entry));
            won.map(move |(_, cut)| (epoch, cut))
        })
    }

    /// The highest number that any cut gives, of whichever term.
    pub fn highest_cut(&self) -> Option<u32> {
        let cuts = self.records.values().flat_map(|it| it.cuts.values());
        cuts.filter_map(|(_, cut)| cut.numbers.first().copied()).max()
    }

    /// The term of the generation that the broadcast has at `id`.
    pub fn term_at(&self, id: GenerationId) -> Option<Epoch> {
        let chain = self.lineage.chain_of(id.epoch);
        chain.into_iter().find(|it| it.seqs.contains(&id.seq)).map(|it| it.term)
    }

    /// Whether `epoch` has signed its end.
    pub fn has_end_of(&self, epoch: Epoch) -> bool {
        self.tracks.get(&key_of(epoch)).is_some_and(Track::is_ended)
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

    /// Whether the broadcast has ended.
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
        self.newest_tracks().filter_map(|(epoch, _)| {
            let keyframe = self.records.get(&epoch)?.last_keyframe.as_ref()?;
            let height = Heights::of(keyframe).0[usize::from(epoch.rendition)];
            Some((epoch.rendition, keyframe.contract().unwrap_or(keyframe.bitrate), height))
        })
    }

    /// Whether it has so many generations in a row.
    pub fn has(&self, first: GenerationId, count: u32) -> bool {
        self.tracks.get(&key_of(first.epoch)).is_some_and(|track| {
            let last = (track.position(first.seq) + count as usize).checked_sub(1);
            last.and_then(|it| track.entries.get(it)?.seq.checked_sub(first.seq))
                == count.checked_sub(1)
        })
    }

    /// The last generation that it has of `epoch`.
    pub fn last_of(&self, epoch: Epoch) -> Option<GenerationId> {
        Some(GenerationId { epoch, seq: self.tracks.get(&key_of(epoch))?.entries.back()?.seq })
    }

    /// The group of the last keyframe by `id` in its epoch, or else the first. It may yet grow.
    pub fn group_near(&self, id: GenerationId) -> Option<Group> {
        self.tracks.get(&key_of(id.epoch))?.groups_from(id).next()
    }
}
