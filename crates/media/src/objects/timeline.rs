//! Puts a rendition's saved segments in order, each once. See journal 4100.
//!
//! A segment is a copy only if it has equal bytes at the same place. That is the same number in two
//! listings of one playlist, or else the same timestamps once two playlists have been put on one clock.

use std::collections::BTreeMap;
use std::time::Duration;

use super::jumps::{Jump, jumps};
use super::label::Label;
use super::leads::Leads;
use super::listings::{Entry, Listing, Listings, Segment};
use super::placed::{Placed, place};
use super::span::Span;

/// The order in which to read one rendition's saved entries.
#[derive(Default)]
pub struct Timeline {
    /// All tracks' entries, by their dates.
    pub(super) steps: Vec<Step>,
    /// The same for those with other bytes for timestamps that `steps` have.
    others: Vec<Step>,
    /// When each label was first saved.
    pub(super) order: BTreeMap<Label, usize>,
    /// Oldest first.
    pub jumps: Vec<Jump>,
}

#[derive(Clone)]
pub(super) struct Step {
    pub entry: Entry,
    /// No earlier than that of the one before it in its track.
    pub date: Duration,
    pub ends_segment: bool,
    /// The last to be saved of its track's entries up to here.
    needs: usize,
}

impl Listings {
    /// All has been pushed.
    pub fn finish(mut self) -> Timeline {
        self.push(&[], true);
        let mut timeline = Timeline { order: self.order, ..Timeline::default() };
        let mut leads = Leads::default();
        for listings in self.tracks.into_values() {
            let (mut line, mut others, mut lost) = (Vec::new(), Vec::new(), Vec::new());
            for (nth, mut playlist) in playlists(listings).into_iter().enumerate() {
                others.extend(playlist.values_mut().flat_map(Segment::take_rivals));
                let first = playlist.values().next().map(Segment::label);
                let mut placed = place(playlist, nth);
                lost.extend(first.filter(|_| placed.is_empty()));
                match leads.tie(&line, &mut placed) {
                    true => weave(&mut line, placed, &mut others),
                    false => line.extend(placed),
                }
            }
            // A playlist of which nothing came is made up for only by what came later.
            lost.retain(|label| line.iter().all(|it| it.segment.date() < label.date));
            timeline.jumps.extend(jumps(&line).into_iter().chain(lost.first().map(Jump::gap_at)));
            timeline.steps.extend(steps(line.iter().map(|it| &it.segment)));
            timeline.others.extend(steps(others.iter()));
        }
        timeline.steps.sort_by_key(|it| (it.date, it.needs));
        timeline.others.sort_by_key(|it| (it.date, it.needs));
        timeline.jumps.sort();
        timeline
    }
}

impl Timeline {
    /// Those of its entries, in order.
    #[cfg(feature = "samples")]
    pub fn labels(&self) -> Vec<Label> {
        self.steps.iter().map(|it| it.entry.label).collect()
    }

    /// That of the segments which have other bytes for timestamps that this has, if there are any.
    pub fn others(&self) -> Option<Self> {
        let (steps, order) = (self.others.clone(), self.order.clone());
        (!steps.is_empty()).then(|| Self { steps, order, ..Self::default() })
    }
}

/// Joins the listings that are of one playlist.
fn playlists(listings: Vec<Listing>) -> Vec<Listing> {
    let mut playlists = Vec::<Listing>::new();
    for mut later in listings {
        let mut place = playlists.len();
        for nth in (0..playlists.len()).rev() {
            if is_same_playlist(&playlists[nth], &later) {
                let mut earlier = playlists.remove(nth);
                later.into_iter().for_each(|(at, it)| earlier.entry(at).or_default().absorb(it));
                (later, place) = (earlier, nth);
            }
        }
        playlists.insert(place, later);
    }
    playlists
}

/// They must have other media under no number. Under some they must have equal bytes, or else one must go
/// on from the other under the next. If the `later` was seen to add equal bytes after all of the
/// `earlier`, its packager is playing them again.
fn is_same_playlist(earlier: &Listing, later: &Listing) -> bool {
    let pairs = || later.iter().filter_map(|(at, new)| Some((earlier.get(at)?, new)));
    let copies = || pairs().filter(|(old, new)| old.shares_bytes_with(new));
    let first = later.values().next().map(Segment::label);
    // Release 0.6 saved only what it took to be new, but for the entry that it began with.
    let is_live = |it: &Label| it.is_live || (it.listing.is_none() && Some(*it) != first);
    let is_replay = || {
        copies().any(|(_, new)| is_live(&new.label()))
            && later.values().map(Segment::date).min() > earlier.values().map(Segment::date).max()
    };
    let meets = |one: &Listing, other: &Listing| {
        let mut pairs =
            one.iter().filter_map(|(at, it)| Some((it, other.get(&at.wrapping_add(1))?)));
        pairs.any(|(last, next)| last.runs_into(next))
    };
    let is_linked = copies().next().is_some() || meets(earlier, later) || meets(later, earlier);
    is_linked && !pairs().any(|(old, new)| old.differs_from(new)) && !is_replay()
}

/// Adds another playlist's segments to a `line`. Where both have the same timestamps, one has to give
/// way, and goes to the `others` unless it is a copy.
fn weave(line: &mut Vec<Placed>, playlist: Vec<Placed>, others: &mut Vec<Segment>) {
    let date = |it: &Placed| it.segment.date();
    // A slate that loops has many copies, and only the nearest can be at the same place.
    let nearest_copy = playlist.first().and_then(|first| {
        let is_copy =
            |it: &Placed| it.is_rival_of(first) && it.segment.shares_bytes_with(&first.segment);
        let copies = (0..line.len()).filter(|&nth| is_copy(&line[nth]));
        copies.min_by_key(|&nth| date(&line[nth]).abs_diff(date(first)))
    });
    let mut at = nearest_copy.unwrap_or(0);
    for mut new in playlist {
        at += line[at..].iter().take_while(|old| old.comes_before(&new)).count();
        let unbroken =
            line[at..].chunk_by(|old, next| next.is_rival_of(&new) && old.runs_into(next));
        let count = unbroken.take(1).find(|it| it[0].is_rival_of(&new)).map_or(0, <[_]>::len);
        let rivals = &line[at..at + count];
        let all = rivals.iter().filter_map(Placed::span).reduce(Span::and);
        let is_flawed = |it: &Placed| it.segment.lacks_a_part() || !it.segment.is_whole();
        if new.is_within(all) && (is_flawed(&new) || !rivals.iter().any(is_flawed)) {
            let is_copy = rivals.iter().any(|it| new.is_copy_of(it));
            // The last may reach into the next of this playlist.
            let reach = rivals[0].span().zip(new.span()).map(|it| it.0.and(it.1));
            let passed = rivals.iter().filter(|it| it.is_within(reach)).count();
            line[at..at + count].iter_mut().for_each(|it| it.stand_for(&new, new.is_tied));
            at += passed;
            others.extend((!is_copy).then_some(new.segment));
        } else {
            let span = new.span();
            let first = rivals.first().filter(|it| !it.is_within(span));
            let spans = first.and_then(|it| it.spans_with(&new));
            let place = at + usize::from(spans.is_some_and(|(old, new)| old.starts_after(new) < 0));
            rivals.iter().for_each(|it| new.stand_for(it, new.is_tied));
            let beaten = line.extract_if(at..at + count, |it| it.is_within(span));
            others.extend(beaten.filter(|it| !it.is_copy_of(&new)).map(|it| it.segment));
            line.insert(place, new);
            at = place + 1;
        }
    }
}

fn steps<'a>(segments: impl Iterator<Item = &'a Segment>) -> Vec<Step> {
    let (mut steps, mut date, mut needs) = (Vec::<Step>::new(), Duration::ZERO, 0);
    for segment in segments {
        let latest = segment.date();
        for entry in segment.entries() {
            (date, needs) = (date.max(entry.label.date.min(latest)), needs.max(entry.nth));
            steps.push(Step { entry: entry.clone(), date, ends_segment: false, needs });
        }
        steps.last_mut().expect("it has an entry").ends_segment = segment.is_whole();
    }
    // An initialisation section that could not be had may have come with a later entry.
    for nth in (1..steps.len()).rev() {
        let Entry { label, init, .. } = steps[nth].entry.clone();
        let earlier = &mut steps[nth - 1].entry;
        if earlier.init.is_empty() && earlier.label.map == label.map && !label.follows_break {
            earlier.init = init;
        }
    }
    steps
}
