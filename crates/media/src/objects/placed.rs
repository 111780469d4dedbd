//! A saved segment of HLS, with what is known of its place among those of all playlists.

use std::time::Duration;

use super::listings::{Listing, Segment};
use super::span::Span;
use crate::frame::millis;

/// Two packagers list one moment within this of each other. Beyond it, timestamps are not compared.
const MAX_LAG: Duration = Duration::from_secs(60);
const MAX_LAG_TICKS: i64 = millis(MAX_LAG.as_millis() as i64);
/// Numbers that are this close are taken to be of one count, but only to order what timestamps cannot.
const NEAR_NUMBERS: u64 = 10;

pub(super) struct Placed {
    pub segment: Segment,
    /// Its own, and then those of the segments that are sure to be of the same moments.
    pub numbers: Vec<Number>,
    /// How many ticks its timestamps are ahead of the timeline's.
    pub lead: i64,
    /// Equal bytes or pictures show that.
    pub is_tied: bool,
    /// Another playlist, which is not tied, has other media for its timestamps.
    pub is_contested: bool,
    /// Its playlist listed one just before it, or after all, that never came.
    pub lacks_before: bool,
    pub lacks_after: bool,
}

/// A sequence number means nothing outside its playlist.
#[derive(Clone, Copy)]
pub(super) struct Number {
    pub playlist: usize,
    pub sequence: u64,
}

/// Those segments of the `nth` playlist of which anything came.
pub(super) fn place(playlist: Listing, nth: usize) -> Vec<Placed> {
    let (first, last) = (playlist.keys().next().copied(), playlist.keys().last().copied());
    let had = playlist.into_iter().filter(|(_, it)| !it.entries().is_empty());
    let (mut placed, mut expected) = (Vec::new(), first);
    for (sequence, segment) in had {
        let lacks_before = expected.replace(sequence.wrapping_add(1)) != Some(sequence);
        let numbers = vec![Number { playlist: nth, sequence }];
        placed.push(Placed {
            segment,
            numbers,
            lead: 0,
            is_tied: false,
            is_contested: false,
            lacks_before,
            lacks_after: false,
        });
    }
    if let Some(end) = placed.last_mut() {
        end.lacks_after = Some(end.segment.label().sequence) != last;
    }
    placed
}

impl Segment {
    /// Whether both were listed at about one time.
    pub fn is_near(&self, other: &Self) -> bool {
        self.date().abs_diff(other.date()) < MAX_LAG
    }

    /// By their own timestamps.
    pub fn runs_into(&self, next: &Self) -> bool {
        let spans = self.span().zip(next.span()).filter(|_| self.is_near(next));
        spans.is_some_and(|(own, next)| own.jump_to(next).is_none())
    }
}

impl Placed {
    /// On the timeline's clock.
    pub fn span(&self) -> Option<Span> {
        self.segment.span().map(|it| it.less(self.lead))
    }

    /// The timestamps of both, unless they are too far apart to be of one stretch of the match.
    pub fn spans_with(&self, other: &Self) -> Option<(Span, Span)> {
        let spans = self.segment.is_near(&other.segment).then(|| self.span().zip(other.span()))?;
        spans.filter(|(own, others)| own.starts_after(*others).abs() < MAX_LAG_TICKS)
    }

    pub fn runs_into(&self, next: &Self) -> bool {
        self.spans_with(next).is_some_and(|(own, next)| own.jump_to(next).is_none())
    }

    pub fn has_number_near(&self, other: &Self) -> bool {
        (1..=NEAR_NUMBERS).contains(&self.numbers[0].sequence.abs_diff(other.numbers[0].sequence))
    }

    /// How many numbers later the `next` is, if any playlist has both.
    pub fn leap_to(&self, next: &Self) -> Option<u64> {
        let leaps = self.numbers.iter().flat_map(|own| {
            let later = next.numbers.iter().filter(|it| it.playlist == own.playlist);
            later.map(|it| it.sequence.saturating_sub(own.sequence))
        });
        leaps.min()
    }

    /// Takes note of a segment that it stands for, which `is_same` if the later playlist is tied.
    pub fn stand_for(&mut self, rival: &Self, is_same: bool) {
        match is_same {
            true => self.numbers.extend(&rival.numbers),
            false => self.is_contested = true,
        }
    }

    pub fn comes_before(&self, other: &Self) -> bool {
        // A stale playlist's dates are late, so near numbers are the better guess.
        let by_listing = || match self.has_number_near(other) {
            true => self.numbers[0].sequence < other.numbers[0].sequence,
            false => self.segment.date() <= other.segment.date(),
        };
        self.spans_with(other).map_or_else(by_listing, |(own, others)| own.is_before(others))
    }

    pub fn is_rival_of(&self, other: &Self) -> bool {
        self.spans_with(other).is_some_and(|(own, it)| !own.is_before(it) && !it.is_before(own))
    }

    pub fn is_within(&self, span: Option<Span>) -> bool {
        self.span().zip(span).is_some_and(|(own, span)| own.is_within(span))
    }

    /// Given that they are rivals. Parts stand only for a segment that never came whole.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        let (own, others) = (self.segment.label(), other.segment.label());
        self.segment.shares_bytes_with(&other.segment)
            || (own.part > 0 && own.sequence == others.sequence)
    }
}
