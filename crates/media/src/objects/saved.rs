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
    /// In the playlist's order.
    early: Vec<Early>,
}

/// An entry whose turn has not come.
struct Early {
    label: Label,
    init: Vec<u8>,
    bytes: Vec<u8>,
    /// Its session has ended. The next saves it again only if the playlist still has it.
    is_left: bool,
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

    fn hold(&mut self, label: Label, init: &[u8], bytes: &[u8]) {
        self.forget_left(&label);
        let is_later = |it: &&Early| {
            (it.label.sequence, it.label.part) > (label.sequence, label.part)
                && it.label.date > label.date
        };
        let place = self.early.len() - self.early.iter().rev().take_while(is_later).count();
        let early = Early { label, init: init.into(), bytes: bytes.into(), is_left: false };
        self.early.insert(place, early);
    }

    /// A later run may have the whole of a segment, of which the last had parts.
    fn forget_left(&mut self, again: &Label) {
        self.early.retain(|it| !(it.is_left && again.stands_for(&it.label)));
    }

    /// Takes the early entries that belong before `next`, whose turn has come.
    fn take_passed(&mut self, next: &Label) -> Vec<Early> {
        // Counted from the last one given, so that numbers which have started again come after the others.
        let from = self.last().map_or(0, |it| it.sequence);
        let place = |it: &Label| (it.sequence.wrapping_sub(from), it.part);
        let is_passed = |it: &mut Early| {
            (place(&it.label) < place(next) && (it.is_left || it.label.date < next.date))
                || it.label.date + MAX_PAUSE < next.date
        };
        self.early.extract_if(.., is_passed).collect()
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
        let is_near =
            |it: &Label| it.tracks == first.tracks && first.date.abs_diff(it.date) < MAX_PAUSE;
        // A run that takes up a backlog begins by noting what that lacks.
        let mut left = self.tracks.values().flat_map(|it| &it.early);
        if first.kind == LabelKind::Missing && left.any(|it| is_near(&it.label)) {
            return true;
        }
        let Some(track) = self.tracks.get(&first.track) else {
            // The last run could fetch none of this track, and this one goes back for it.
            return first.kind == LabelKind::Missing
                && self.missing.has_any(first.track, first.sequence..=first.sequence)
                && self.tracks.values().filter_map(Track::last).all(is_near);
        };
        let early = track.early.iter().map(|it| &it.label);
        let is_known = |it: &Label| match first.kind {
            LabelKind::Missing => it.is_same_segment(first) && it.name == first.name,
            _ => it.is_same_media(first),
        };
        let was_given = track.recent.iter().any(|it| is_known(&it.label));
        track.last().into_iter().chain(early).any(|last| {
            let is_next = matches!(first.sequence.checked_sub(last.sequence), Some(0 | 1));
            (is_next || was_given) && (first.map == 0) == (last.map == 0) && is_near(last)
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
        let early = Vec::from_iter(self.tracks.values_mut().flat_map(|it| it.early.drain(..)));
        early.into_iter().for_each(|it| self.give_early(it));
        (self.take_ready(0), self.missing.count())
    }

    /// Whether every track has stopped at the end of a segment. A part may end within a picture.
    pub fn is_between_segments(&self) -> bool {
        self.tracks.values().filter_map(Track::last).all(|it| it.ends_segment)
    }

    fn end_session(&mut self) {
        self.tracks.values_mut().flat_map(|it| &mut it.early).for_each(|it| it.is_left = true);
        if let Some(cut) = Label::of_box(&std::mem::take(&mut self.pending)) {
            self.missing.push(&Label { kind: LabelKind::Missing, ..cut });
        }
    }

    fn read(&mut self, label: Label, init: &[u8], bytes: &[u8]) {
        if label.begins_new_numbers() {
            self.end_old_numbers(&label);
        }
        self.missing.push(&label);
        if label.kind == LabelKind::Early {
            return self.tracks.entry(label.track).or_default().hold(label, init, bytes);
        }
        if let Some(track) = self.tracks.get_mut(&label.track).filter(|_| !bytes.is_empty()) {
            track.early.retain(|it| !it.label.is_same_media(&label));
            if !track.has_given(&label) && !track.rest_of(&label, bytes).is_empty() {
                track.forget_left(&label);
                track.take_passed(&label).into_iter().for_each(|it| self.give_early(it));
            }
        }
        self.give(label, init, bytes);
    }

    /// No turn will come for what is older than the `first` entry of a packager that has started again.
    fn end_old_numbers(&mut self, first: &Label) {
        let Some(track) = self.tracks.get_mut(&first.track) else { return };
        let old = Vec::from_iter(track.early.extract_if(.., |it| it.label.date < first.date));
        old.into_iter().for_each(|it| self.give_early(it));
        let last = self.tracks[&first.track].last();
        if last.is_some_and(|it| self.missing.has_any(it.track, it.sequence..=u64::MAX)) {
            self.holes.push(time_of(first));
        }
    }

    fn give_early(&mut self, Early { label, init, bytes, .. }: Early) {
        self.give(Label { kind: LabelKind::Fetched, ..label }, &init, &bytes);
    }

    fn give(&mut self, mut label: Label, init: &[u8], mut bytes: &[u8]) {
        self.share_init(&label, init);
        if bytes.is_empty() {
            return;
        }
        let track = self.tracks.entry(label.track).or_default();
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
        let came = time_of(&label);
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

fn time_of(label: &Label) -> Instant {
    Instant::ZERO + TimeDelta::micros(label.date.as_micros() as i64)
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
