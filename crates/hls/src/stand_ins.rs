//! While one rendition has no video, its playlist lists another's. See journal 7423.
//!
//! The stand-ins are signed only when it returns. Readers list them before that, so both must choose alike.

use std::time::Duration;

use super::index::{Index, Timeline};
use super::pieces::Piece;

/// Renditions date the same keyframe within this much.
pub(super) const SAME_DATE: Duration = Duration::from_millis(350);
/// A rendition that lacks this much of another's video has stopped, and its next number is a stand-in's.
const STOPPED: Duration = Duration::from_secs(6);
/// Nor has it stopped if it was cut within so many seconds of the last cut. The other has then run ahead.
const STOPPED_S: u32 = 5;
/// Readers wait for this much more, so that the writer has always been the first to know.
const READERS_MARGIN: Duration = Duration::from_secs(2);
/// The newest pieces do not stand in yet, since the rendition may have returned and be about to cut its own.
pub(super) const LAG: Duration = Duration::from_secs(3);
/// The writer allows for this much less, since readers go on until they have read what it signs.
const WRITERS_MARGIN: Duration = Duration::from_millis(500);

/// The pieces that `own` lacks, of the lowest rendition that goes on `until` then, or as far as any does.
pub(super) fn lacked_by<'a>(own: &Timeline, index: &'a Index, until: Duration) -> Vec<&'a Piece> {
    let until = until.min(index.end());
    let source =
        index.timelines.iter().rfind(|it| !it.pieces.is_empty() && it.end() + SAME_DATE >= until);
    let Some((last, source)) = own.pieces.back().zip(source) else { return Vec::new() };
    let is_had = |it: &&Piece| {
        it.date + SAME_DATE < last.end()
            || it.number() <= last.number()
            || it.seqs.start != it.keyframe
    };
    let is_sources =
        |it: &&Piece| source.pieces.back().map(Piece::rendition) == Some(it.rendition());
    // Numbers rise, so a timeline that is level costs no search.
    let later = source.pieces.partition_point(|it| it.number() <= last.number());
    source.pieces.range(later..).skip_while(is_had).take_while(is_sources).collect()
}

fn lacked_by_now<'a>(own: &Timeline, index: &'a Index) -> (Vec<&'a Piece>, Duration) {
    let cuts = own.pieces.back().zip(index.idle());
    if cuts.is_none_or(|(last, newest)| newest.cut_s < last.idle.cut_s + STOPPED_S) {
        return Default::default();
    }
    let lacked = lacked_by(own, index, index.end().saturating_sub(LAG));
    let duration = lacked.iter().map(|it| it.duration).sum();
    (lacked, duration)
}

/// The last stand-in that readers may have listed after the pieces of `own`.
pub(super) fn may_be_listed<'a>(own: &Timeline, index: &'a Index) -> Option<&'a Piece> {
    let (lacked, duration) = lacked_by_now(own, index);
    let is_due = |it: &&Piece| it.end() + LAG < index.end() + WRITERS_MARGIN;
    lacked.into_iter().rfind(is_due).filter(|_| duration >= STOPPED)
}

/// Lists those that are due in each timeline. Once the broadcast `is_over`, none is held back.
pub(super) fn list(index: &mut Index, is_over: bool) {
    let due = index.timelines.each_ref().map(|own| {
        let (lacked, duration) = lacked_by_now(own, index);
        let is_due = |it: &&Piece| {
            duration >= STOPPED + READERS_MARGIN && (is_over || it.end() + LAG < index.end())
        };
        Vec::from_iter(lacked.into_iter().take_while(is_due).cloned())
    });
    for (own, due) in index.timelines.iter_mut().zip(due) {
        due.into_iter().for_each(|it| own.append(it));
    }
}
