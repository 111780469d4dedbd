//! Writes a media playlist (RFC 8216, section 4.3.3). Its addresses are relative, so all players get the same.

use std::fmt::Write;
use std::time::{Duration, UNIX_EPOCH};

use super::index::{KEPT, Timeline};
use super::names::{File, Secret, SegmentName, Track};
use super::numbering::{Jump, PLACEHOLDERS};
use super::pieces::{Piece, TARGETS};

/// Without a window for rewinding, a playlist has this much, and at least six targets.
const LISTED: Duration = Duration::from_secs(24);
/// So many segments are listed even if their video has gone.
const FEWEST: usize = 3;
pub(super) const DATE_TAG: &str = "#EXT-X-PROGRAM-DATE-TIME";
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
    /// While the stream goes on, it leaves out up to so many of the newest segments.
    pub withheld: usize,
    /// Its players have had numbers that the timeline's do not follow.
    pub follows_jump: bool,
}

impl Form {
    /// The way to a segment's folder. Inside a player's own, each segment needs a grant. See journal 1910.
    fn up(&self) -> &'static str {
        if self.is_paid || self.is_replay { "" } else { "../" }
    }
}

pub(super) fn write(timeline: &Timeline, secret: &Secret, form: Form) -> Option<String> {
    let (Form { track, target, .. }, is_ended) = (form, timeline.heading.is_ended);
    let mut room = form.window.max(LISTED).max(Duration::from_secs(6 * TARGETS[target]));
    let withheld =
        if is_ended { 0 } else { timeline.segments(target).skip(1).take(form.withheld).count() };
    let mut segments = Vec::from_iter(timeline.segments(target).skip(withheld).take_while(|it| {
        let had_room = !room.is_zero();
        room = room.saturating_sub(timeline.duration_of(it.clone()));
        had_room
    }));
    // Some players fetch the first segment, wherever they are to begin.
    while segments.len() > FEWEST
        && segments.pop_if(|it| timeline.pieces[it.start].is_lost).is_some()
    {}
    let first = &timeline.pieces[segments.last()?.start];
    let (number, breaks, date) = (first.numbers[target], first.breaks, first.date);
    let mut text = match (PLACEHOLDERS + 1).saturating_sub(segments.len() as u64) {
        lacking @ 1.. if form.follows_jump && !is_ended => {
            placeholders(lacking, Jump { number, breaks, date }, form) + "#EXT-X-DISCONTINUITY\n"
        }
        _ => head(target, number, breaks),
    };
    let (mut last, mut folder, mut folder_numbers) = (None::<&Piece>, String::new(), None);
    for segment in segments.into_iter().rev() {
        let pieces = Vec::from_iter(timeline.pieces.range(segment));
        let (piece, before) = (pieces[0], last.replace(pieces[0]));
        let follows_break = before.is_some_and(|it| it.breaks != piece.breaks);
        if follows_break {
            text += "#EXT-X-DISCONTINUITY\n";
        }
        // Once dates have leapt, Shaka misplaces each new segment that has none. See journal 3152.
        let may_be_new = !form.is_replay && piece.date + KEPT >= timeline.end();
        if before.is_none() || follows_break || may_be_new {
            text += &date_tag(piece.date);
        }
        let (track, (name, term)) = (
            Track { rendition: piece.epoch.rendition, ..track },
            secret.segment_name(track, &pieces),
        );
        let numbers = Secret::folder_numbers(term, track, name);
        if folder_numbers.replace(numbers) != Some(numbers) {
            folder = secret.segment_folder(numbers);
        }
        // Each end is rounded, and not the length, so that hours of them add up to the true time.
        let ms = pieces[pieces.len() - 1].end().as_millis() - piece.date.as_millis();
        let gap = if pieces.iter().any(|it| it.is_lost) { "#EXT-X-GAP\n" } else { "" };
        let (up, file) = (form.up(), File::Segment { track, name });
        let _ =
            writeln!(text, "{gap}#EXTINF:{}.{:03},\n{up}{folder}/{file}", ms / 1_000, ms % 1_000);
    }
    Some(text + if is_ended { "#EXT-X-ENDLIST\n" } else { "" })
}

/// A playlist of so many empty segments, which end at the `jump`. A player that has lost its place seeks
/// to three targets from the end, and some stop for good if the playlist is shorter than that.
/// Their odd length keeps Shaka from taking a later segment for an old one that began at the same time.
pub(super) fn placeholders(count: u64, jump: Jump, form: Form) -> String {
    let (seconds, up) = (TARGETS[form.target], form.up());
    let mut text = head(form.target, jump.number - count, jump.breaks - 1)
        + &date_tag(jump.date.saturating_sub(Duration::from_secs(count * seconds)));
    for first in (1..=count).rev() {
        let file = File::Segment { track: form.track, name: SegmentName { first, count: 0 } };
        let _ =
            writeln!(text, "#EXT-X-GAP\n#EXTINF:{seconds}.0001,\n{up}{PLACEHOLDER_FOLDER}/{file}");
    }
    text
}

fn date_tag(date: Duration) -> String {
    format!("{DATE_TAG}:{}\n", humantime::format_rfc3339_millis(UNIX_EPOCH + date))
}

fn head(target: usize, number: u64, breaks: u64) -> String {
    format!(
        "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n\
         #EXT-X-MEDIA-SEQUENCE:{number}\n#EXT-X-DISCONTINUITY-SEQUENCE:{breaks}\n",
        TARGETS[target],
    )
}
