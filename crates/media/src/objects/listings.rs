//! An index of one rendition's saved segments, by the stretches in which their playlists were followed.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use super::label::{EntryFramer, Label};
use super::leads::Picture;
use super::span::{Reading, Span};

/// A saved segment or part, less its bytes.
#[derive(Clone)]
pub(super) struct Entry {
    pub label: Label,
    /// How many of the rendition's were saved before it.
    pub nth: usize,
    pub reading: Reading,
    pub init: Rc<[u8]>,
    pub pictures: Rc<[Picture]>,
}

/// All that was saved under one number.
#[derive(Clone, Default)]
pub(super) struct Segment {
    /// Its server may have given it wrongly at first, so there can be several.
    wholes: Vec<Entry>,
    /// In order.
    parts: Vec<Entry>,
    /// Those that came with no bytes.
    notes: Vec<Label>,
}

/// By sequence number.
pub(super) type Listing = BTreeMap<u64, Segment>;

/// Takes all of a rendition's saved bytes, to make its [`Timeline`](super::Timeline).
#[derive(Default)]
pub struct Listings {
    framer: EntryFramer,
    /// For each track, in the order in which they began.
    pub(super) tracks: BTreeMap<u8, Vec<Listing>>,
    /// Where each track has the listing of each name.
    named: BTreeMap<(u8, u64), usize>,
    /// The same for each entry of release 0.6, which noted one before it saved it out of turn.
    unnamed: BTreeMap<(u8, u64, Duration), usize>,
    inits: BTreeSet<Rc<[u8]>>,
    /// When each label was first saved.
    pub(super) order: BTreeMap<Label, usize>,
}

impl Listings {
    /// Takes the bytes of the next record, which may begin an entry.
    pub fn push(&mut self, bytes: &[u8], begins_entry: bool) {
        let mut framer = std::mem::take(&mut self.framer);
        if let Some(cut) = begins_entry.then(|| framer.cut()).flatten() {
            self.add(Label { digest: 0, ..cut }, &[], &[]);
        }
        framer.push(bytes, |label, init, bytes| self.add(label, init, bytes));
        self.framer = framer;
    }

    fn add(&mut self, label: Label, init: &[u8], bytes: &[u8]) {
        let place = self.listing_of(&label);
        let listings = self.tracks.entry(label.track).or_default();
        listings.resize_with(listings.len().max(place + 1), Listing::new);
        let segment = listings[place].entry(label.sequence).or_default();
        if bytes.is_empty() {
            return segment.notes.push(label);
        }
        let next = self.order.len();
        let nth = *self.order.entry(label).or_insert(next);
        self.inits.insert(self.inits.get(init).cloned().unwrap_or_else(|| init.into()));
        let (reading, pictures) = (Reading::of(init, bytes), Picture::all_in(init, bytes));
        let init = self.inits.get(init).cloned().unwrap_or_default();
        segment.add(Entry { label, nth, reading, init, pictures });
    }

    /// Release 0.6 saved a track in order, so a listing begins where a newer entry has an older number.
    fn listing_of(&mut self, label: &Label) -> usize {
        let listings = self.tracks.get(&label.track).map_or(&[][..], Vec::as_slice);
        if let Some(name) = label.listing {
            return *self.named.entry((label.track, name)).or_insert(listings.len());
        }
        let newest = listings.last().and_then(Listing::last_key_value);
        let goes_on = newest.is_some_and(|(&sequence, segment)| {
            let is_taken = segment.entries().iter().any(|it| it.label.part == label.part);
            let is_older = label.sequence < sequence || (label.sequence == sequence && is_taken);
            segment.label().listing.is_none() && !(is_older && label.date > segment.date())
        });
        let key = (label.track, label.sequence, label.date);
        *self.unnamed.entry(key).or_insert(listings.len() - usize::from(goes_on))
    }
}

impl Segment {
    fn add(&mut self, entry: Entry) {
        let Label { part, digest, .. } = entry.label;
        let own = if part == 0 { &mut self.wholes } else { &mut self.parts };
        let has_one_place = (1..Label::MAX_PART).contains(&part);
        let ticks = |it: &Entry| it.reading.span().map(Span::ticks);
        match own
            .iter_mut()
            .find(|it| it.label.part == part && (has_one_place || it.label.digest == digest))
        {
            Some(short) if ticks(short) < ticks(&entry) && short.label.digest != digest => {
                *short = entry
            }
            Some(copy) if copy.init.is_empty() && copy.label.digest == digest => {
                *copy = Entry { label: copy.label, nth: copy.nth, ..entry };
            }
            Some(_) => {}
            None => own.insert(own.partition_point(|it| it.label.part <= part), entry),
        }
    }

    /// Takes on what `other` has of the same segment.
    pub fn absorb(&mut self, other: Self) {
        other.wholes.into_iter().chain(other.parts).for_each(|it| self.add(it));
        self.notes.extend(other.notes);
    }

    /// Splits off each whole answer that is not just a short or unreadable copy of what is kept.
    pub fn take_rivals(&mut self) -> Vec<Self> {
        let alone = |it: &Entry| Self { wholes: vec![it.clone()], ..Self::default() };
        self.wholes.iter().map(alone).filter(|it| it.differs_from(self)).collect()
    }

    /// What stands for it: the longest whole answer, unless its parts have more.
    pub fn entries(&self) -> &[Entry] {
        let worth = |entries: &[Entry]| {
            let is_media = entries.iter().any(|it| it.reading != Reading::Unknown);
            (span_of(entries).map(Span::ticks), is_media, !entries.is_empty())
        };
        let all = [&self.parts[..]].into_iter().chain(self.wholes.chunks(1));
        all.max_by_key(|it| worth(it)).unwrap_or_default()
    }

    pub fn span(&self) -> Option<Span> {
        span_of(self.entries())
    }

    /// That of its first entry, or else of a note.
    pub fn label(&self) -> Label {
        let first = self.entries().first().map(|it| it.label);
        first.or(self.notes.first().copied()).expect("a segment begins with a label")
    }

    /// The latest that it can have been listed whole.
    pub fn date(&self) -> Duration {
        let wholes = self.labels().filter(|it| it.part == 0).map(|it| it.date).min();
        wholes.or(self.labels().map(|it| it.date).max()).unwrap_or_default()
    }

    /// Whether it is known to go on to its end.
    pub fn is_whole(&self) -> bool {
        self.labels().any(|it| it.ends_segment && it.digest != 0)
    }

    /// Whether only parts stand for it, and one of those is missing.
    pub fn lacks_a_part(&self) -> bool {
        let (entries, numbers) = (self.entries(), |it: &Entry| it.label.part);
        let last = entries.last().map_or(0, numbers);
        entries.windows(2).any(|it| numbers(&it[1]) > numbers(&it[0]) + 1)
            || (last > 0 && !self.is_whole() && self.notes.iter().any(|it| it.part > last))
    }

    pub fn shares_bytes_with(&self, other: &Self) -> bool {
        self.labels().any(|own| own.digest != 0 && other.labels().any(|it| it.digest == own.digest))
    }

    /// Whether they are surely other media, and not one segment of which either has less.
    pub fn differs_from(&self, other: &Self) -> bool {
        let Some((own, others)) = self.span().zip(other.span()) else { return false };
        let is_cut =
            own.starts_after(others) == 0 && own.is_within(others) != others.is_within(own);
        self.digest().zip(other.digest()).is_some_and(|(own, others)| own != others) && !is_cut
    }

    /// That of all its bytes, if they came.
    fn digest(&self) -> Option<u64> {
        let mut labels = self.entries().iter().map(|it| &it.label).chain(&self.notes);
        labels.find(|it| it.part == 0 && it.digest != 0).map(|it| it.digest)
    }

    fn labels(&self) -> impl Iterator<Item = &Label> {
        self.wholes.iter().chain(&self.parts).map(|it| &it.label).chain(&self.notes)
    }
}

fn span_of(entries: &[Entry]) -> Option<Span> {
    entries.iter().filter_map(|it| it.reading.span()).reduce(Span::and)
}
