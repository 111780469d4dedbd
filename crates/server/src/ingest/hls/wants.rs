//! Which segments of a track are still to be saved. See journal 4100.
//!
//! Numbers and names tell segments apart only while their playlist is followed with no break. After one,
//! all that is listed is wanted again, until bytes show that it is the same playlist.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use swarmcast_media::objects::{Label, Object, Reading, Span};
use swarmcast_proto::{Instant, TimeDelta};

use super::cursor::News;
use super::download::{digest_of, is_doubtful};
use super::joined::JoinedParts;
use super::playlist::{Entry, Playlist};
use super::upstream::FetchError;

/// Nothing older is fetched, and nothing is tried again for longer.
pub const MAX_AGE: Duration = Duration::from_secs(180);
/// Between one try of what was refused and the next.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// RFC 8216 asks for a new segment within this many target durations. A packager may have started
/// again in a longer pause.
const PAUSE_TARGETS: f64 = 1.5;

/// A playlist whose names keep changing, or of which old copies keep coming between new ones, is checked
/// by its bytes this often. That costs one download.
const CHECK_INTERVAL: TimeDelta = TimeDelta::secs(60);
/// So many breaks in a row may await the download that shows them to be harmless.
const MAX_ANCHORS: usize = 8;

pub struct Wants {
    /// What the wall clock read, and when. It is read once, so that setting it cannot disorder a track.
    epoch: (Duration, Instant),
    /// The name of the present listing, which is also its first date in microseconds.
    listing: u64,
    /// The playlist was last seen in this listing's first look, or a later one.
    is_live: bool,
    /// When it was last seen, and when it last grew or began a listing.
    looked: Instant,
    grew: Instant,
    is_broken: bool,
    /// The last look found an old copy.
    was_behind: bool,
    /// When that, or new names, last counted as a break.
    checked: Instant,
    slots: BTreeMap<u64, Slot>,
    /// Each recent segment's saved parts.
    parts: JoinedParts,
    /// One for each break that has yet to be shown harmless, oldest first.
    anchors: Vec<Anchor>,
}

/// The last segment that was saved before a break. If it comes again, so would the others.
struct Anchor {
    sequence: u64,
    digest: u64,
    saved: BTreeSet<u64>,
}

struct Slot {
    entry: Entry,
    /// With the digest of what was last saved.
    label: Label,
    span: Option<Span>,
    listed: Instant,
    is_tried: bool,
    /// Its server has been seen to change it, so it is whole only once two answers agree.
    is_changing: bool,
    /// How long to wait after the next answer that costs a whole download and is of no use.
    backoff: Duration,
    turn: Turn,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    /// The track is fetching it, or its parts, for viewers.
    Held,
    Due(Instant),
    Saved,
}

/// A segment to fetch.
pub struct Want {
    pub listing: u64,
    pub entry: Entry,
    /// What it probably is.
    pub joined_parts: Option<Vec<u8>>,
}

/// What to write of an answer.
pub struct Saving<'a> {
    pub label: Label,
    pub object: Option<&'a Object>,
}

impl Wants {
    pub fn new(wall: Duration, now: Instant) -> Self {
        let (slots, parts, anchors) = Default::default();
        Self {
            epoch: (wall, now),
            listing: 0,
            is_live: false,
            looked: now,
            grew: Instant::LONG_AGO,
            is_broken: true,
            was_behind: false,
            checked: Instant::LONG_AGO,
            slots,
            parts,
            anchors,
        }
    }

    /// The playlist could not be had.
    pub fn note_break(&mut self) {
        self.is_broken = true;
    }

    /// Takes a `playlist` that has brought this `news`, which is left to the track until [`Self::release`].
    pub fn list(&mut self, now: Instant, playlist: &Playlist, news: &News) {
        let (has_grown, idle_s) = (!news.entries.is_empty(), (now - self.grew).as_secs_f64());
        let target_s = playlist.target.as_secs_f64();
        let was_behind = mem::replace(&mut self.was_behind, news.is_behind);
        let is_lasting = now - self.looked > delta(playlist.target) / 2;
        self.is_broken |= news.has_jumped || ((news.is_behind || was_behind) && is_lasting);
        if news.is_behind {
            return;
        }
        if (news.has_renamed || was_behind) && self.checked < now - CHECK_INTERVAL {
            (self.is_broken, self.checked) = (true, now);
        }
        let has_paused = self.looked - self.grew > delta(playlist.target).scaled(PAUSE_TARGETS);
        let begins =
            (self.is_broken && (has_grown || idle_s > target_s)) || (has_paused && has_grown);
        (self.looked, self.is_live) = (now, !begins);
        if begins {
            self.begin_listing();
        }
        if begins || has_grown {
            self.grew = now;
        }
        // The host or the session in an older address may have gone.
        for entry in playlist.segments.iter().filter(|_| news.has_renamed && !self.is_broken) {
            self.slots.entry(entry.sequence).and_modify(|it| it.entry = entry.clone());
        }
        let open = playlist.entries.iter().filter(|it| it.sequence == playlist.next.0);
        let mut age: Duration = open.map(|it| it.duration).sum();
        let known = self.slots.keys().last().copied();
        for entry in playlist.segments.iter().rev().take_while(|it| Some(it.sequence) > known) {
            let is_anchor = self.anchors.iter().any(|it| it.sequence == entry.sequence);
            let is_news = news.entries.iter().any(|it| it.1.sequence == entry.sequence);
            let due = Turn::Due(if is_anchor { Instant::LONG_AGO } else { now });
            let turn = if is_news { Turn::Held } else { due };
            let label = Label { is_live: self.is_live && is_news, ..self.label_of(entry, age) };
            let entry = entry.clone();
            age += entry.duration;
            let (backoff, listed) = (entry.duration.max(RETRY_INTERVAL), now);
            let slot = Slot {
                entry,
                label,
                span: None,
                listed,
                is_tried: false,
                is_changing: false,
                backoff,
                turn,
            };
            self.slots.insert(label.sequence, slot);
            if age > MAX_AGE {
                break;
            }
        }
        let first_listed = playlist.segments.first().map_or(0, |it| it.sequence);
        let newest = self.slots.keys().last().copied();
        self.slots.retain(|&at, it| {
            Some(at) == newest
                || (!it.is_tried && it.turn != Turn::Saved)
                || (at >= first_listed && now - it.listed < delta(MAX_AGE))
        });
        self.parts.retain(|at| Some(at) > newest || self.slots.contains_key(&at));
    }

    /// The track has fetched what it was going to.
    pub fn release(&mut self, now: Instant) {
        let held = self.slots.values_mut().filter(|it| it.turn == Turn::Held);
        held.for_each(|it| it.turn = Turn::Due(now));
    }

    /// The segment that came with this `digest` has another length by now.
    pub fn note_change(&mut self, now: Instant, sequence: u64, digest: [u8; 8]) {
        let is_it = |it: &&mut Slot| it.label.digest == u64::from_be_bytes(digest);
        if let Some(slot) = self.slots.get_mut(&sequence).filter(is_it) {
            (slot.turn, slot.span, slot.is_changing) = (Turn::Due(now), None, true);
        }
    }

    /// The segment that has been due for longest. What has failed is not tried again
    /// during a break, since its address may be another's by then.
    pub fn next(&mut self, now: Instant) -> Option<Want> {
        loop {
            let open = self
                .slots
                .iter()
                .filter(|(_, it)| !it.is_tried || !(self.is_broken || self.was_behind));
            let due = open.filter_map(|(&at, it)| match it.turn {
                Turn::Due(due) if due <= now => Some((due, at)),
                _ => None,
            });
            let (_, at) = due.min()?;
            let next = self.slots.get(&at.wrapping_add(1)).and_then(|it| it.span);
            let slot = self.slots.get_mut(&at)?;
            // If the next goes on where it ends, then it is only its stated length that is wrong.
            if slot.span.zip(next).is_none_or(|(own, next)| own.jump_to(next).is_some()) {
                let (listing, entry) = (self.listing, slot.entry.clone());
                return Some(Want { listing, entry, joined_parts: self.parts.take(at) });
            }
            slot.turn = Turn::Saved;
        }
    }

    /// Whether [`Self::next`] could have given this `listing` now.
    pub fn is_current(&self, listing: u64) -> bool {
        self.listing == listing
    }

    /// Takes the server's `answer` for an entry of the present listing. Returns what is new in it.
    pub fn take<'a>(
        &mut self,
        now: Instant,
        entry: &Entry,
        answer: Result<&'a Object, &FetchError>,
    ) -> Option<Saving<'a>> {
        let object = answer.ok().filter(|it| !it.bytes.is_empty());
        let digest = object.map_or(0, |it| u64::from_be_bytes(it.digest));
        let Some(slot) = self.slots.get_mut(&entry.sequence).filter(|_| entry.part == 0) else {
            self.parts.add(entry.sequence, object);
            let label = Label { digest, ..self.label_of(entry, Duration::ZERO) };
            return Some(Saving { label, object });
        };
        let is_new = !mem::replace(&mut slot.is_tried, true)
            || (object.is_some() && digest != slot.label.digest);
        let mut pause = RETRY_INTERVAL;
        if object.is_some() || matches!(answer, Err(FetchError::TooLarge)) {
            pause += slot.backoff;
            slot.backoff = MAX_AGE.min(2 * slot.backoff);
        }
        slot.turn = Turn::Due(now + delta(pause));
        if let Some(object) = object {
            let reading = Reading::of(object.init_bytes(), &object.bytes);
            slot.is_changing &= is_new;
            (slot.label.digest, slot.span) = (digest, reading.span().filter(|_| !slot.is_changing));
            slot.label.ends_segment = !is_doubtful(entry, &object.bytes, reading);
            if slot.label.ends_segment && !slot.is_changing {
                slot.turn = Turn::Saved;
            }
        }
        let label = Label { digest, ..slot.label };
        // One that has just been added is being played again, if it has been saved before.
        let is_met = |it: &mut Anchor| {
            it.sequence == entry.sequence && it.digest == digest && !label.is_live
        };
        let met = Vec::from_iter(self.anchors.extract_if(.., is_met));
        let is_anchor = !met.is_empty();
        for at in met.into_iter().flat_map(|it| it.saved) {
            self.slots.entry(at).and_modify(|it| it.turn = Turn::Saved);
        }
        let is_joined = self.parts.make_up(entry.sequence, digest);
        is_new.then_some(Saving { label, object: object.filter(|_| !is_anchor && !is_joined) })
    }

    fn begin_listing(&mut self) {
        let slots = mem::take(&mut self.slots);
        let saved = slots.iter().filter(|(_, it)| it.turn == Turn::Saved && it.label.digest != 0);
        if let Some((&sequence, slot)) = saved.clone().next_back() {
            // A listing that ended before an anchor's turn came has shown nothing against it.
            self.anchors.retain(|it| slots.get(&it.sequence).is_some_and(|it| !it.is_tried));
            self.anchors.drain(..self.anchors.len().saturating_sub(MAX_ANCHORS - 1));
            let numbers = slots.range(..=sequence).filter(|(_, it)| it.turn == Turn::Saved);
            let saved = numbers.map(|(&at, _)| at).collect();
            self.anchors.push(Anchor { sequence, digest: slot.label.digest, saved });
        }
        self.listing = (self.date().as_micros() as u64).max(self.listing + 1);
        self.parts = JoinedParts::default();
        self.is_broken = false;
    }

    /// That of the last look, since 1970.
    fn date(&self) -> Duration {
        self.epoch.0 + Duration::from_micros((self.looked - self.epoch.1).as_micros() as u64)
    }

    /// For an entry after which the playlist has so much.
    fn label_of(&self, entry: &Entry, age: Duration) -> Label {
        let map = entry.map.as_ref().map(|(url, range)| format!("{} {range:?}", url.path()));
        Label {
            listing: Some(self.listing),
            is_live: self.is_live,
            follows_break: entry.follows_break,
            ends_segment: entry.part == 0,
            part: entry.part.min(Label::MAX_PART.into()) as u8,
            sequence: entry.sequence,
            date: self.date().saturating_sub(age),
            map: map.map_or(0, |it| u64::from_be_bytes(digest_of(it.as_bytes()))),
            ..Label::default()
        }
    }
}

fn delta(duration: Duration) -> TimeDelta {
    TimeDelta::micros(duration.as_micros() as i64)
}
