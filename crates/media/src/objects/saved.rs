//! Finds the segments in the saved input of an origin that followed HLS.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hasher};
use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

use super::Object;
use super::label::{Label, LabelKind, MissingEntries};
use super::reader::WholeObject;
use crate::mp4::boxes;

/// A bound on what waits for an initialisation section, or for another track to begin.
const MAX_WAITING_BYTES: usize = 8 * Object::MAX_BYTES;
/// A session that begins later than this is of another broadcast, whatever its numbers are.
const MAX_PAUSE: Duration = Duration::from_secs(300);

/// Follows one rendition's saved bytes.
#[derive(Default)]
pub(super) struct SavedObjects {
    /// The start of a box.
    pending: Vec<u8>,
    tracks: BTreeMap<u8, Track>,
    waiting: VecDeque<Waiting>,
    waiting_bytes: usize,
    missing: MissingEntries,
    /// The dates of the entries before which some may be missing.
    pub holes: Vec<Instant>,
}

#[derive(Default)]
struct Track {
    /// The last that were given out, oldest first.
    recent: VecDeque<Given>,
    last_bytes: Vec<u8>,
    /// Those whose turn has not come, each with its initialisation section and its bytes.
    early: VecDeque<(Label, Vec<u8>, Vec<u8>)>,
}

/// An entry, with the length and the hash of as much of it as was given out.
struct Given {
    label: Label,
    len: usize,
    hash: u64,
}

impl Track {
    fn last(&self) -> Option<&Label> {
        self.recent.back().map(|it| &it.label)
    }

    fn has_given(&self, label: &Label) -> bool {
        self.recent.iter().any(|it| it.label.is_same_media(label))
    }

    /// What is left of a `segment` after those of its first parts that have been given out.
    fn rest_of<'a>(&self, label: &Label, segment: &'a [u8]) -> &'a [u8] {
        let parts = self.recent.iter().filter(|it| it.label.is_same_segment(label));
        parts.fold(segment, |rest, part| match rest.split_at_checked(part.len) {
            Some((first, others)) if hash_of(first) == part.hash => others,
            _ => rest,
        })
    }
}

struct Waiting {
    object: WholeObject,
    track: u8,
    /// The initialisation section that it lacks, while a later entry may bring that.
    wanted_map: Option<u64>,
}

impl SavedObjects {
    /// Whether the session that begins with the label `first` goes on where ours stopped.
    pub fn resume(&mut self, first: &Label) -> bool {
        self.end_session();
        let Some(track) = self.tracks.get(&first.track) else { return false };
        track.last().is_some_and(|last| {
            let is_next = matches!(first.sequence.checked_sub(last.sequence), Some(0 | 1));
            (is_next || track.has_given(first))
                && (first.tracks, first.map == 0) == (last.tracks, last.map == 0)
                && first.date.abs_diff(last.date) < MAX_PAUSE
        })
    }

    pub fn push(&mut self, bytes: &[u8]) -> Vec<WholeObject> {
        let (mut pending, mut used) = (std::mem::take(&mut self.pending), 0);
        pending.extend(bytes);
        for whole in boxes::children(&pending) {
            used = whole.1.as_ptr_range().end.addr() - pending.as_ptr().addr();
            if let Some((label, init, bytes)) = Label::read(whole) {
                self.read(label, init, bytes);
            }
        }
        pending.drain(..used);
        self.pending = pending;
        self.take_ready(MAX_WAITING_BYTES)
    }

    /// Returns those that were still waiting, and how many at least are missing.
    pub fn finish(&mut self) -> (Vec<WholeObject>, usize) {
        self.end_session();
        (self.take_ready(0), self.missing.count())
    }

    /// Whether every track has stopped at the end of a segment. A part may end within a picture.
    pub fn is_between_segments(&self) -> bool {
        self.tracks.values().filter_map(Track::last).all(|it| it.ends_segment)
    }

    fn end_session(&mut self) {
        let early = Vec::from_iter(self.tracks.values_mut().flat_map(|it| it.early.drain(..)));
        for (label, init, bytes) in early {
            self.read(Label { kind: LabelKind::Fetched, ..label }, &init, &bytes);
        }
        if let Some(cut) = Label::of_box(&std::mem::take(&mut self.pending)) {
            self.missing.push(&Label { kind: LabelKind::Missing, ..cut });
        }
    }

    fn read(&mut self, mut label: Label, init: &[u8], mut bytes: &[u8]) {
        self.missing.push(&label);
        if label.kind == LabelKind::Early {
            let track = self.tracks.entry(label.track).or_default();
            return track.early.push_back((label, init.into(), bytes.into()));
        }
        self.share_init(&label, init);
        if bytes.is_empty() {
            return;
        }
        let track = self.tracks.entry(label.track).or_default();
        track.early.retain(|it| !it.0.is_same_media(&label));
        let rest = track.rest_of(&label, bytes);
        if rest.is_empty() || track.has_given(&label) {
            return;
        }
        if rest.len() < bytes.len() {
            bytes = rest;
        } else if label.kind == LabelKind::Overlapping {
            match after(&track.last_bytes, bytes) {
                Some([]) => return,
                Some(rest) => bytes = rest,
                None => return self.missing.push(&Label { kind: LabelKind::Missing, ..label }),
            }
        }
        label.date = label.date.max(track.last().map_or(label.date, |it| it.date));
        let came = Instant::ZERO + TimeDelta::micros(label.date.as_micros() as i64);
        let between = track.last().map(|last| last.sequence..=label.sequence);
        if between.is_some_and(|it| self.missing.has_any(label.track, it)) {
            self.holes.push(came);
        }
        track.recent.drain(..track.recent.len().saturating_sub(Label::REMEMBERED - 1));
        track.recent.push_back(Given { label, len: bytes.len(), hash: hash_of(bytes) });
        track.last_bytes = bytes.into();
        self.waiting_bytes += bytes.len();
        self.waiting.push_back(Waiting {
            object: WholeObject { came, bytes: bytes.into(), init: init.into() },
            track: label.track,
            wanted_map: Some(label.map).filter(|&it| it != 0 && init.is_empty()),
        });
    }

    /// Gives `init` to the earlier entries that lack it. After a break, the same address may have another.
    fn share_init(&mut self, label: &Label, init: &[u8]) {
        for earlier in self.waiting.iter_mut().filter(|it| it.track == label.track) {
            earlier.wanted_map.take_if(|it| *it != label.map || label.follows_break);
            if earlier.wanted_map.take_if(|_| !init.is_empty()).is_some() {
                earlier.object.init = init.into();
            }
        }
    }

    fn take_ready(&mut self, most_waiting: usize) -> Vec<WholeObject> {
        // Each track is saved at its own pace, and the first segments decide how all are read.
        let newest = || self.tracks.values().filter_map(Track::last);
        let have_begun = newest().all(|it| usize::from(it.tracks) <= newest().count());
        let mut ready = Vec::new();
        while let Some(first) = self.waiting.front()
            && ((have_begun && first.wanted_map.is_none()) || self.waiting_bytes > most_waiting)
        {
            self.waiting_bytes -= first.object.bytes.len();
            ready.extend(self.waiting.pop_front().map(|it| it.object));
        }
        ready
    }
}

fn hash_of(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}

/// What follows a `part` in its `segment`.
fn after<'a>(part: &[u8], segment: &'a [u8]) -> Option<&'a [u8]> {
    /// The search compares this many bytes, and then all the rest at no more than this many places.
    const EFFORT: usize = 256;
    let start = Some(&part[..part.len().min(EFFORT)]).filter(|it| !it.is_empty())?;
    let likely = (0..segment.len()).map(|at| &segment[at..]).filter(|it| it.starts_with(start));
    likely.take(EFFORT).find_map(|it| it.strip_prefix(part))
}
