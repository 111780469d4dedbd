//! Chooses what a media playlist lists of a timeline. Its addresses are relative, so all players get the same.

use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use swarmcast_media::hls::{Head, MediaPlaylist};

use super::idle::FILLER;
use super::index::{KEPT, Timeline};
use super::look::Look;
use super::names::{File, Secret, SegmentName, Track};
use super::numbering::{Jump, PLACEHOLDERS};
use super::pieces::{Piece, TARGETS};

/// Without a window for rewinding, a playlist has this much, and at least six targets.
const LISTED: Duration = Duration::from_secs(24);
/// So many segments are listed even if their video has gone.
const FEWEST: usize = 3;
/// A piece that is cut this much later than its length explains follows a stop. Cuts are dated in whole seconds.
const LEAST_STOP: Duration = Duration::from_secs(2);
/// The folder of segments that have nothing in them.
pub(super) const PLACEHOLDER_FOLDER: &str = "00000000000000000000";

/// Which of a timeline's playlists is wanted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Form {
    pub track: Track,
    /// Its place in [`TARGETS`].
    pub target: usize,
    /// How far back players may go.
    pub window: Duration,
    pub is_replay: bool,
    pub is_paid: bool,
    pub look: Look,
    /// How many fillers are due in all, if the `look` has any.
    pub fillers: u32,
    /// Its players have had numbers that the timeline's do not follow.
    pub follows_jump: bool,
    /// See [`Opening::Incomplete`](crate::edition::Opening::Incomplete).
    pub is_incomplete: bool,
}

impl Form {
    /// The way to a segment's folder. Inside a player's own, each segment needs a grant. See journal 1910.
    fn up(&self) -> &'static str {
        if self.is_paid || self.is_replay { "" } else { "../" }
    }

    fn empty_segment(&self, first: u64) -> String {
        let file = File::Segment { track: self.track, name: SegmentName { first, count: 0 } };
        format!("{}{PLACEHOLDER_FOLDER}/{file}", self.up())
    }

    fn head(&self, number: u64, breaks: u64) -> MediaPlaylist {
        let target = Duration::from_secs(TARGETS[self.target]);
        let start = self.is_incomplete.then_some(Duration::ZERO);
        MediaPlaylist::new(Head { target, number, breaks, start, ..Head::default() })
    }

    fn date(&self, date: Duration) -> Option<SystemTime> {
        self.look.is_dated().then(|| UNIX_EPOCH + date)
    }

    /// Fillers take no time, so the dates around them must not leap.
    fn date_of(&self, piece: &Piece) -> Duration {
        let skipped_s = if self.look == Look::Filled { piece.idle.skipped_s } else { 0 };
        piece.date.saturating_sub(Duration::from_secs(skipped_s.into()))
    }
}

/// A segment, and the fillers after it.
struct Entry {
    places: Range<usize>,
    /// The oldest entry may have only its last fillers left.
    has_segment: bool,
    /// Which of all the stream's those are.
    fillers: Range<u32>,
}

/// How many segments there have been since the video last stopped, or zero once they last nearly two targets.
fn too_few_since_break(timeline: &Timeline, target: usize) -> usize {
    let follows_stop = |place: usize| {
        let (piece, before) = (&timeline.pieces[place], &timeline.pieces[place.saturating_sub(1)]);
        let waited = Duration::from_secs(piece.idle.cut_s.saturating_sub(before.idle.cut_s).into());
        waited > piece.duration + LEAST_STOP
    };
    let mut lacking = Duration::from_secs(TARGETS[target]) * 7 / 4;
    for (count, places) in (1..).zip(timeline.segments(target)) {
        lacking = lacking.saturating_sub(timeline.duration_of(places.clone()));
        if lacking.is_zero() {
            break;
        } else if places.into_iter().any(follows_stop) {
            return count;
        }
    }
    0
}

/// All that there is room for, newest first.
fn entries(timeline: &Timeline, form: Form) -> Vec<Entry> {
    let (target, is_ended) = (form.target, timeline.heading.is_ended);
    let mut room = form.window.max(LISTED).max(Duration::from_secs(6 * TARGETS[target]));
    let withheld = match form.look {
        Look::First if !is_ended => 1,
        Look::Cushioned if !is_ended => too_few_since_break(timeline, target),
        _ => 0,
    };
    let withheld = timeline.segments(target).skip(1).take(withheld).count();
    let (mut entries, mut end) = (Vec::new(), (!is_ended).then_some(form.fillers));
    for places in timeline.segments(target).skip(withheld) {
        let is_filled = form.look == Look::Filled;
        let before = if is_filled { timeline.fillers_before(places.clone(), target) } else { 0 };
        let after = end.replace(before).map_or(before, |it| it.max(before));
        let fitting = room.as_millis().div_ceil(FILLER.as_millis()).min((after - before).into());
        let fillers = after - fitting as u32..after;
        room = room.saturating_sub(FILLER * fitting as u32);
        let has_segment = !room.is_zero();
        room = room.saturating_sub(timeline.duration_of(places.clone()));
        entries.push(Entry { places, has_segment, fillers });
        if room.is_zero() {
            break;
        }
    }
    // Some players fetch the first segment, wherever they are to begin.
    while entries.len() > FEWEST
        && entries.pop_if(|it| timeline.pieces[it.places.start].is_lost).is_some()
    {}
    entries
}

pub(super) fn write(timeline: &Timeline, secret: &Secret, form: Form) -> Option<String> {
    let (entries, is_ended) = (entries(timeline, form), timeline.heading.is_ended);
    let oldest = entries.last()?;
    let first = &timeline.pieces[oldest.places.start];
    let number = first.numbers[form.target] + u64::from(oldest.fillers.start);
    let (number, breaks) = (number + u64::from(!oldest.has_segment), first.breaks);
    let mut playlist = match (PLACEHOLDERS + 1).saturating_sub(entries.len() as u64) {
        lacking @ 1.. if form.follows_jump && !is_ended && oldest.has_segment => {
            let jump = Jump { number, breaks, date: form.date_of(first) };
            let mut playlist = placeholders(lacking, jump, form);
            playlist.begin(true, None);
            playlist
        }
        _ => form.head(number, breaks),
    };
    let (mut last, mut folder, mut folder_numbers) = (None::<&Piece>, String::new(), None);
    for Entry { places, has_segment, fillers } in entries.into_iter().rev() {
        let pieces = Vec::from_iter(timeline.pieces.range(places));
        let (piece, before) = (pieces[0], last.replace(pieces[0]));
        // Each end is rounded, and not the length, so that hours of them add up to the true time.
        let ms = pieces[pieces.len() - 1].end().as_millis() - piece.date.as_millis();
        let (date, duration) = (form.date_of(piece), Duration::from_millis(ms as u64));
        if has_segment {
            let follows_break = before.is_some_and(|it| it.breaks != piece.breaks);
            // Once dates have leapt, Shaka misplaces each new segment that has none. See journal 3152.
            let may_be_new = !form.is_replay && piece.date + KEPT >= timeline.end();
            let needs_date = before.is_none() || follows_break || may_be_new;
            playlist.begin(follows_break, form.date(date).filter(|_| needs_date));
            let track = Track { rendition: piece.epoch.rendition, ..form.track };
            let (name, term) = secret.segment_name(form.track, &pieces);
            let numbers = Secret::folder_numbers(term, track, name);
            if folder_numbers.replace(numbers) != Some(numbers) {
                folder = secret.segment_folder(numbers);
            }
            let address = format!("{}{folder}/{}", form.up(), File::Segment { track, name });
            match pieces.iter().any(|it| it.is_lost) {
                true => playlist.gap(duration, address),
                false => playlist.segment(duration, address),
            }
        } else {
            playlist.begin(false, form.date(date + duration));
        }
        fillers.for_each(|_| playlist.gap(Duration::ZERO, form.empty_segment(1)));
    }
    Some(playlist.finish(is_ended && !form.is_incomplete))
}

/// A playlist of so many empty segments, which end at the `jump`. A player that has lost its place seeks
/// to three targets from the end, and some stop for good if the playlist is shorter than that.
/// Their odd length keeps Shaka from taking a later segment for an old one that began at the same time.
pub(super) fn placeholders(count: u64, jump: Jump, form: Form) -> MediaPlaylist {
    let target = Duration::from_secs(TARGETS[form.target]);
    let mut playlist = form.head(jump.number - count, jump.breaks - 1);
    playlist.begin(false, form.date(jump.date.saturating_sub(target * count as u32)));
    for first in (1..=count).rev() {
        playlist.gap(target + Duration::from_micros(100), form.empty_segment(first));
    }
    playlist
}
