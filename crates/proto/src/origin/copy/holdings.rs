//! What a data folder holds, in a few words for each term and each session of input.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Manifest};

/// Something whose records are numbered alike wherever they lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Track {
    /// The generations of one term in one rendition, by their sequence numbers.
    Term(#[serde(with = "crate::as_wire")] Epoch),
    /// One session of saved input.
    Session {
        /// Its random id.
        id: u64,
        /// Its encoder was not on air.
        is_reserve: bool,
    },
}

/// Which record this is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// What it is part of.
    pub track: Track,
    /// A folder that holds all these positions has no need of it.
    pub span: Range<u64>,
    /// About when it was made, in Unix seconds. Only retention goes by this.
    pub date_s: u64,
}

impl Label {
    /// That of a generation.
    pub fn of(manifest: &Manifest) -> Self {
        let (seq, age_s) = (u64::from(manifest.id.seq), manifest.time.as_millis() / 1_000);
        Self {
            track: Track::Term(manifest.term()),
            span: seq..seq + 1,
            date_s: manifest.id.epoch.count.saturating_add_signed(age_s),
        }
    }
}

/// A set of records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings(BTreeMap<Track, RangeSet<u64>>);

impl Holdings {
    /// Adds a record.
    pub fn insert(&mut self, label: &Label) {
        self.0.entry(label.track).or_default().insert(label.span.clone());
    }

    /// Whether it has this record.
    pub fn contains(&self, label: &Label) -> bool {
        self.covers(label.track, &label.span)
    }

    /// Whether it has any record of the same track that comes after this one.
    pub fn has_later(&self, label: &Label) -> bool {
        self.0.get(&label.track).and_then(RangeSet::last).is_some_and(|it| it.end > label.span.end)
    }

    /// Counts all that comes before the first record of each session as held.
    pub fn extend_sessions_to_start(&mut self) {
        self.fill_sessions(RangeSet::first);
    }

    /// Counts every hole in a session as held. Release 0.7 would send all that follows one again and again.
    pub(super) fn close_holes_in_sessions(&mut self) {
        self.fill_sessions(RangeSet::last);
    }

    fn fill_sessions(&mut self, until: fn(&RangeSet<u64>) -> Option<&Range<u64>>) {
        for (_, spans) in self.0.iter_mut().filter(|(it, _)| matches!(it, Track::Session { .. })) {
            spans.extend(until(spans).map(|it| 0..it.end));
        }
    }

    /// Adds all that `other` has.
    pub fn merge(&mut self, other: &Self) {
        for (&track, spans) in &other.0 {
            self.0.entry(track).or_default().extend(spans.iter().cloned());
        }
    }

    /// Whether it has all that `other` has.
    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(&track, spans)| spans.iter().all(|it| self.covers(track, it)))
    }

    /// As a file stores it.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("every length is known")
    }

    /// The reverse.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// How many generations it has.
    pub(super) fn generations(&self) -> u64 {
        let terms = self.0.iter().filter(|(track, _)| matches!(track, Track::Term(_)));
        terms.flat_map(|(_, spans)| spans.iter()).map(|it| it.end - it.start).sum()
    }

    pub(super) fn remove(&mut self, label: &Label) {
        self.0.entry(label.track).or_default().remove(label.span.clone());
    }

    pub(super) fn subtract(&mut self, other: &Self) {
        for (track, spans) in &mut self.0 {
            other
                .0
                .get(track)
                .into_iter()
                .flat_map(RangeSet::iter)
                .for_each(|it| spans.remove(it.clone()));
        }
        self.0.retain(|_, spans| !spans.is_empty());
    }

    /// The tracks that differ from those of `earlier`. One that has gone is empty.
    pub(super) fn changes_since(&self, earlier: &Self) -> Self {
        let gone = earlier.0.keys().filter(|track| !self.0.contains_key(track));
        let changed = self.0.iter().filter(|&(track, spans)| earlier.0.get(track) != Some(spans));
        let changed = changed.map(|(&track, spans)| (track, spans.clone()));
        Self(gone.map(|&track| (track, RangeSet::new())).chain(changed).collect())
    }

    /// Takes [those](Self::changes_since).
    pub(super) fn apply(&mut self, changes: Self) {
        self.0.extend(changes.0);
        self.0.retain(|_, spans| !spans.is_empty());
    }

    fn covers(&self, track: Track, span: &Range<u64>) -> bool {
        let around = self.0.get(&track).and_then(|spans| spans.get(&span.start));
        around.is_some_and(|it| it.end >= span.end)
    }
}

/// The dates before which a folder wants nothing, in Unix seconds, since retention has deleted later records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// For generations.
    pub log_s: u64,
    /// For saved input.
    pub input_s: u64,
    /// For that of encoders that were not on air.
    pub reserve_s: u64,
}

impl Horizon {
    /// Release 0.7 asks with this if its disk is full.
    pub(super) const NO_ROOM: Self =
        Self { log_s: u64::MAX, input_s: u64::MAX, reserve_s: u64::MAX };

    /// That for the records of this `track`.
    pub fn of(self, track: Track) -> u64 {
        match track {
            Track::Term(_) => self.log_s,
            Track::Session { is_reserve: false, .. } => self.input_s,
            Track::Session { is_reserve: true, .. } => self.reserve_s,
        }
    }
}

/// What a folder has no need of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    /// What it has, or has trimmed because its saved input has the same video.
    pub held: Holdings,
    /// What is too old for it to keep.
    pub horizon: Horizon,
    /// Its disk is full or failing, and takes nothing for now. That excuses nothing which it lacks.
    pub is_full: bool,
    /// A count of its own input, which shows how fast that is being saved.
    pub saved_bytes: u64,
}

impl Inventory {
    /// Whether the folder should be given this record.
    pub fn wants(&self, label: &Label) -> bool {
        label.date_s >= self.horizon.of(label.track) && !self.held.contains(label)
    }
}
