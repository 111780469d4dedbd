//! Writes a media playlist (RFC 8216, section 4.3.3). Its addresses are relative, so all players get the same.

use std::fmt::Write;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use super::edition::PLACEHOLDERS;
use super::index::{Index, KEPT, Piece, TARGETS};
use super::names::{File, Secret, Track, segment_name};

/// Without a window for rewinding, a playlist has this much, and at least six targets.
const LISTED: Duration = Duration::from_secs(24);
/// So many segments are listed even if their video has gone.
const FEWEST: usize = 3;
pub(super) const DATE_TAG: &str = "#EXT-X-PROGRAM-DATE-TIME";
/// The folder of segments that have nothing in them.
pub(super) const PLACEHOLDER_FOLDER: &str = "00000000000000000000";

/// While the stream goes on, it leaves out up to `withheld` of the newest segments.
/// Its players `joined` under the edition with that id.
pub(super) fn write(
    index: &Index,
    (secret, holds): (&Secret, impl Fn(&Piece) -> bool),
    track: Track,
    (target, withheld, joined): (usize, usize, u64),
    is_paid: bool,
) -> Option<String> {
    // Inside a player's own folder, each segment needs a grant. See journal 1910.
    let up = if is_paid || index.is_replay { "" } else { "../" };
    let timeline = &index.timelines[usize::from(track.rendition)];
    let mut room = index.window.max(LISTED).max(Duration::from_secs(6 * TARGETS[target]));
    let edition = &index.edition;
    let is_offered = |it: &Range<usize>| {
        let is_last = timeline.heading.is_ended && it.end == timeline.pieces.len();
        joined == edition.id || edition.has(&timeline.pieces[it.start]) || is_last
    };
    let offered = || timeline.segments(target).take_while(is_offered);
    let spare = offered().skip(1).take(withheld).count();
    let withheld = if timeline.heading.is_ended { 0 } else { spare };
    let mut segments = Vec::from_iter(offered().skip(withheld).take_while(|it| {
        let had_room = !room.is_zero();
        room = room.saturating_sub(timeline.duration_of(it.clone()));
        had_room
    }));
    // Some players fetch the first segment, wherever they are to begin.
    while segments.len() > FEWEST
        && segments.pop_if(|it| !holds(&timeline.pieces[it.start])).is_some()
    {}
    // One that died with its origin would hold up a player that insists on it, until it was out of the list.
    let is_lost = |it: &Range<usize>| !it.clone().all(|place| holds(&timeline.pieces[place]));
    if index.window.is_zero()
        && let Some(newest_lost) = segments.iter().position(is_lost)
    {
        segments.truncate(newest_lost.max(FEWEST));
    }
    let first = &timeline.pieces[segments.last()?.start];
    let (number, breaks) = (edition.number(first, target), edition.breaks(first));
    let is_from_before = ![edition.id, edition.jump].contains(&joined);
    let has_jumped =
        is_from_before && number <= edition.first_number() && !timeline.heading.is_ended;
    let mut text = match (PLACEHOLDERS + 1).saturating_sub(segments.len() as u64) {
        lacking @ 1.. if has_jumped => {
            head(target, number - lacking, breaks - 1)
                + &placeholders(lacking, first.date, (up, track, target))
        }
        _ => head(target, number, breaks),
    };
    // The last of each run, as far back as they are lost. Players pass over those if they are told.
    let mut next_run = timeline.pieces.back()?.run;
    let gaps = Vec::from_iter(segments.iter().map(|segment| {
        let run = timeline.pieces[segment.start].run;
        let is_gap = run != next_run && is_lost(segment);
        next_run = if is_gap { next_run } else { run };
        if is_gap { "#EXT-X-GAP\n" } else { "" }
    }));
    let (mut last, mut folder, mut folder_numbers) = (None::<&Piece>, String::new(), None);
    for (segment, gap) in segments.into_iter().zip(gaps).rev() {
        let piece = &timeline.pieces[segment.start];
        let before = last.replace(piece);
        let follows_break = before.is_some_and(|it| it.breaks != piece.breaks);
        if follows_break {
            text += "#EXT-X-DISCONTINUITY\n";
        }
        // Once dates have leapt, Shaka misplaces each new segment that has none. See journal 3152.
        let may_be_new = !index.is_replay && piece.date + KEPT >= timeline.end();
        if before.is_none() || follows_break || may_be_new {
            text += &date_tag(piece.date);
        }
        let name @ (first, count) = segment_name(timeline.pieces.range(segment.clone()));
        let numbers = Secret::folder_numbers(piece.epoch(), track.content, name);
        if folder_numbers.replace(numbers) != Some(numbers) {
            folder = secret.segment_folder(numbers);
        }
        // Each end is rounded, and not the length, so that hours of them add up to the true time.
        let ms = timeline.pieces[segment.end - 1].end().as_millis() - piece.date.as_millis();
        let file =
            File::Segment { track: Track { rendition: piece.rendition, ..track }, first, count };
        let _ =
            writeln!(text, "{gap}#EXTINF:{}.{:03},\n{up}{folder}/{file}", ms / 1_000, ms % 1_000);
    }
    Some(text + if timeline.heading.is_ended { "#EXT-X-ENDLIST\n" } else { "" })
}

/// A playlist with no segment yet, for players that await the first of a new edition.
pub(super) fn write_empty(index: &Index, track: Track, target: usize) -> Option<String> {
    let (timeline, edition) = (&index.timelines[usize::from(track.rendition)], &index.edition);
    let last = timeline.pieces.iter().rfind(|it| !edition.has(it)).filter(|_| index.is_current)?;
    Some(head(target, edition.number(last, target) + 1 - PLACEHOLDERS, edition.breaks(last) - 1))
}

/// So many empty segments, which end at this `date`. A player that has lost its place seeks to three
/// targets from the end, and some stop for good if the playlist is shorter than that.
/// Their odd length keeps Shaka from taking a later segment for an old one that began at the same time.
fn placeholders(count: u64, date: Duration, (up, track, target): (&str, Track, usize)) -> String {
    let seconds = TARGETS[target];
    let mut text = date_tag(date.saturating_sub(Duration::from_secs(count * seconds)));
    for first in (1..=count).rev() {
        let file = File::Segment { track, first, count: 0 };
        let _ =
            writeln!(text, "#EXT-X-GAP\n#EXTINF:{seconds}.0001,\n{up}{PLACEHOLDER_FOLDER}/{file}");
    }
    text + "#EXT-X-DISCONTINUITY\n"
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
