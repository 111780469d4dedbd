//! How a segment of an HLS input is written in the saved input. `docs/spec/data-folder.md` gives
//! the format, and journal 4100 the reasons.

use std::time::Duration;

use crate::bytes::{take_prefixed, take_uint};
use crate::mp4::boxes;

const SAVED: &boxes::FourCc = b"hlss";
/// Release 0.6 wrote the lower kinds, and no listing.
const LISTED: u8 = 4;
const LISTED_LATER: u8 = 5;
const MISSING_IN_0_6: u8 = 2;

/// Which entry of a playlist some saved bytes are.
///
/// With no bytes, it says that the entry could not be had, or else gives the `digest` of a segment
/// that has been saved already: as its parts, or in the listing before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Label {
    /// Which of its rendition's tracks it is of, from 0.
    pub track: u8,
    /// How many of those there are.
    pub tracks: u8,
    /// Names the stretch in which its playlist was followed with no break. Only there does `sequence`
    /// tell segments apart. Release 0.6 wrote none.
    pub listing: Option<u64>,
    /// It was added to the playlist after that stretch had begun, so it was new at its `date`.
    pub is_live: bool,
    /// `EXT-X-DISCONTINUITY` comes before it.
    pub follows_break: bool,
    /// It is a segment that seemed to be all there, or is known to be the last part of one.
    pub ends_segment: bool,
    /// Which part of its segment it is, from 1 up to [`Self::MAX_PART`]. Zero for a whole segment.
    pub part: u8,
    /// Its segment's media sequence number.
    pub sequence: u64,
    /// The latest that it can have been first listed, since 1970.
    pub date: Duration,
    /// A hash of where its initialisation section is, or zero if it has none.
    pub map: u64,
    /// A hash of its bytes, or zero if they could not be had.
    pub digest: u64,
}

impl Label {
    /// The headers of each record that begins with a label.
    pub const HEADERS: &[u8] = b"\0\0\0\x08hlsh";
    /// Any later part has this number too.
    pub const MAX_PART: u8 = 63;

    /// The box that has this label, an initialisation section, and the entry's own `bytes`.
    pub fn write(&self, init: &[u8], bytes: &[u8]) -> Vec<u8> {
        let flags =
            u8::from(self.follows_break) | u8::from(self.ends_segment) << 1 | self.part << 2;
        let kind = self.listing.map_or(0, |_| if self.is_live { LISTED_LATER } else { LISTED });
        let (date, listing) = (self.date.as_micros() as u64, self.listing.unwrap_or(0));
        let large = [self.sequence, date, listing, self.map, self.digest].map(u64::to_be_bytes);
        let (small, init_len) = ([kind, self.track, self.tracks, flags], init.len() as u32);
        boxes::write(SAVED, &[&small, large.as_flattened(), &init_len.to_be_bytes(), init, bytes])
    }

    /// The label with which a stream of saved segments begins. Its box need not be whole.
    pub fn first_in(stream: &[u8]) -> Option<Self> {
        Self::of_box(stream.strip_prefix(Self::HEADERS)?)
    }

    /// The label of the box with which `bytes` begin, which need not be whole.
    pub fn of_box(mut bytes: &[u8]) -> Option<Self> {
        boxes::take_header(&mut bytes).filter(|(kind, _)| kind == SAVED)?;
        Self::take(&mut bytes)
    }

    fn take(body: &mut &[u8]) -> Option<Self> {
        let &[kind, track, tracks, flags] = body.split_off(..4)?.first_chunk()?;
        let [sequence, date, listing, map, digest] = [(); 5].map(|()| take_uint(body, 8));
        Some(Self {
            track,
            tracks,
            listing: listing.filter(|_| kind >= LISTED),
            is_live: kind == LISTED_LATER,
            follows_break: flags & 1 != 0,
            ends_segment: flags & 2 != 0,
            part: flags >> 2,
            sequence: sequence?,
            date: Duration::from_micros(date.filter(|&it| it < 1 << 57)?),
            map: map?,
            digest: digest.map(|it| if kind == MISSING_IN_0_6 { 0 } else { it })?,
        })
    }
}

/// Finds the entries in one rendition's saved bytes.
#[derive(Default)]
pub(super) struct EntryFramer {
    /// The start of a box.
    pending: Vec<u8>,
}

impl EntryFramer {
    /// Shows `visit` the label, the initialisation section and the bytes of each that is now whole.
    pub fn push(&mut self, bytes: &[u8], mut visit: impl FnMut(Label, &[u8], &[u8])) {
        self.pending.extend(bytes);
        let mut used = 0;
        for (kind, mut body) in boxes::children(&self.pending) {
            used = body.as_ptr_range().end.addr() - self.pending.as_ptr().addr();
            if let Some(label) = Label::take(&mut body).filter(|_| kind == *SAVED)
                && let Some(init) = take_prefixed(&mut body, 4)
            {
                visit(label, init, body);
            }
        }
        self.pending.drain(..used);
    }

    /// The next bytes begin a box. Returns the label of any that has been cut short.
    pub fn cut(&mut self) -> Option<Label> {
        Label::of_box(&std::mem::take(&mut self.pending))
    }
}
