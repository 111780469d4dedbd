//! Puts another playlist on a timeline's clock. Two packagers stamp one picture differently, so only
//! equal pictures show how far ahead one of them is. See journal 4700.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use super::jumps::DATING_SLACK;
use super::placed::Placed;
use super::span::decoding_times;
use crate::frame::millis;
use crate::{DigestReader, MediaTime};

/// Containers round timestamps by no more than this.
const ROUNDING_TICKS: i64 = millis(1);
/// The tracks of one rendition change to another packager within this of each other.
const SAME_CHANGE: Duration = Duration::from_secs(10);

/// A coded picture, or else some sound, whatever its container.
#[derive(Clone, Copy)]
pub(super) struct Picture {
    dts: MediaTime,
    hash: u64,
}

/// Ties the playlists of one rendition, track after track.
#[derive(Default)]
pub(super) struct Leads {
    /// The lead of each playlist that is surely tied, by its track and by when it was first followed.
    found: Vec<(u8, Duration, i64)>,
}

impl Picture {
    /// All but the last, which may be cut short.
    pub fn all_in(init: &[u8], bytes: &[u8]) -> Rc<[Self]> {
        let mut reader = DigestReader::default();
        [init, bytes].iter().filter(|it| !it.is_empty()).for_each(|it| reader.push_bytes(it));
        let (digests, (mut times, _)) = (reader.finish(), decoding_times(init, bytes));
        times.truncate(if times.len() == digests.len() {
            times.len().saturating_sub(1)
        } else {
            0
        });
        let pictures = times.into_iter().zip(digests);
        pictures.map(|(dts, it)| Self { dts: MediaTime::from_ticks(dts), hash: it.hash }).collect()
    }
}

impl Leads {
    /// Gives each segment of the `playlist` its lead. Returns whether its timestamps can then be compared
    /// with those of the `line`. Otherwise it must follow all of that.
    pub fn tie(&mut self, line: &[Placed], playlist: &mut [Placed]) -> bool {
        let (Some(first), Some(last)) = (playlist.first(), line.last()) else { return false };
        let (first, date) = (first.segment.label(), |it: &Placed| it.segment.date());
        // For all that is known, the last packager goes on.
        playlist.iter_mut().for_each(|it| it.lead = last.lead);
        // A packager that has started again lists nothing old, whatever its pictures are.
        if playlist.iter().map(date).min() > line.iter().map(date).max() {
            return false;
        }
        let is_near = |old: &Placed| playlist.iter().any(|new| old.segment.is_near(&new.segment));
        let ends = line.iter().position(is_near).zip(line.iter().rposition(is_near));
        let near = ends.map_or(&[][..], |(first, last)| &line[first..=last]);
        let began = first.listing.map_or(first.date, Duration::from_micros);
        let once = shown_once(playlist);
        // An advertisement may keep its own timestamps, so each unbroken stretch has a lead of its own.
        let goes_on = |it: &Placed, next: &Placed| it.segment.runs_into(&next.segment);
        let leads = Vec::from_iter(playlist.chunk_by(goes_on).map(|it| lead_of(it, near, &once)));
        // Sound that is packed in another way has no equal frames, but it moves with its pictures.
        let is_of_this_change =
            |it: &&(u8, Duration, i64)| it.0 != first.track && it.1.abs_diff(began) < SAME_CHANGE;
        let of_pictures = self.found.iter().rfind(is_of_this_change).map(|it| it.2);
        let Some(mut lead) = leads.iter().flatten().next().copied().or(of_pictures) else {
            return is_likely_tied(near, playlist);
        };
        for (stretch, own) in playlist.chunk_by_mut(goes_on).zip(leads) {
            lead = own.unwrap_or(lead);
            let is_tied = own.or(of_pictures).is_some();
            stretch.iter_mut().for_each(|it| (it.lead, it.is_tied) = (lead, is_tied));
        }
        self.found.push((first.track, began, lead));
        true
    }
}

/// On the timeline's clock.
fn pictures(segments: &[Placed]) -> impl Iterator<Item = Picture> {
    segments.iter().flat_map(|placed| {
        let own = placed.segment.entries().iter().flat_map(|it| it.pictures.iter());
        own.map(|it| Picture { dts: MediaTime::from_ticks(it.dts.ticks() - placed.lead), ..*it })
    })
}

/// The timestamps of the pictures that come only once, by their hashes. A slate's show no place.
fn shown_once(segments: &[Placed]) -> BTreeMap<u64, Option<MediaTime>> {
    let mut times = BTreeMap::new();
    for Picture { dts, hash } in pictures(segments) {
        times.entry(hash).and_modify(|it| *it = None).or_insert(Some(dts));
    }
    times
}

/// How far an unbroken `stretch` is ahead of the `line`, if they have equal bytes, or a picture that
/// comes `once` in its playlist and no other pictures at the timestamps that this gives.
fn lead_of(
    stretch: &[Placed],
    line: &[Placed],
    once: &BTreeMap<u64, Option<MediaTime>>,
) -> Option<i64> {
    let is_copy =
        |old: &&Placed| stretch.iter().any(|it| it.segment.shares_bytes_with(&old.segment));
    if let Some(copy) = line.iter().rfind(is_copy) {
        return Some(copy.lead);
    }
    let known = shown_once(line);
    let (shared, there) = pictures(stretch)
        .find_map(|it| once[&it.hash].and(*known.get(&it.hash)?).map(|there| (it, there)))?;
    let has_it = |it: &&[Placed]| pictures(it).any(|it| it.hash == shared.hash);
    let old = pictures(line.chunk_by(Placed::runs_into).find(has_it)?);
    let old = BTreeMap::from_iter(old.map(|it| (it.dts.ticks_after(there), it.hash)));
    let agrees = pictures(stretch).all(|new| {
        let at = new.dts.ticks_after(shared.dts);
        old.range(at - ROUNDING_TICKS..=at + ROUNDING_TICKS).all(|(_, &hash)| hash == new.hash)
    });
    agrees.then(|| stretch[0].lead + shared.dts.ticks_after(there))
}

/// With no equal pictures, as in another rendition: whether its timestamps agree with its dates,
/// or it is an old copy of the playlist, whose dates are late.
fn is_likely_tied(line: &[Placed], playlist: &[Placed]) -> bool {
    let pairs = || playlist.iter().flat_map(|new| line.iter().map(move |old| (old, new)));
    let ticks = |it: Duration| millis(it.as_millis() as i64);
    let agrees_with_dates = pairs().any(|(old, new)| {
        let waited = ticks(new.segment.date()) - ticks(old.segment.date());
        old.spans_with(new).is_some_and(|(old, new)| {
            (new.starts_after(old) - waited).abs() <= new.ticks() + ticks(DATING_SLACK)
        })
    });
    agrees_with_dates
        || (pairs().any(|(old, new)| old.spans_with(new).is_some() && old.has_number_near(new))
            && !pairs()
                .any(|(old, new)| old.is_rival_of(new) && old.segment.differs_from(&new.segment)))
}
