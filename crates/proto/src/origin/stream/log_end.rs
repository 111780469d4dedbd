//! Finds where the log ends in our own feed, wherever its writer cut it. See journal 4650.

use crate::{Instant, Manifest};

pub(super) const TS_PACKET_LEN: usize = 188;
/// A group of pictures that has more generations than this is not followed to its end.
const MAX_GENERATIONS: usize = 4_096;

/// Some of our own feed, between two of our own cuts.
pub(super) struct OwnCut<'a> {
    pub began: Instant,
    /// How many bytes lie between the start of its keyframe and its own.
    pub since_keyframe: usize,
    pub bytes: &'a [u8],
}

/// A place between two bytes of the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FeedPlace {
    /// Which of the cuts that are kept has the byte before it.
    pub cut: usize,
    /// How many of that cut's bytes come before it.
    pub len: usize,
}

/// One rendition's latest generations, with no gap, and none from before its last keyframe.
#[derive(Default)]
pub(super) struct LogEnd(Vec<Manifest>);

impl LogEnd {
    /// Takes the log's next generation, whoever signed it.
    pub fn push(&mut self, manifest: &Manifest) {
        let follows = |it: &Manifest| {
            it.id.epoch == manifest.id.epoch && it.id.seq.wrapping_add(1) == manifest.id.seq
        };
        if manifest.keyframe
            || !self.0.last().is_some_and(follows)
            || self.0.len() == MAX_GENERATIONS
        {
            self.0.clear();
        }
        self.0.push(manifest.clone());
    }

    /// The log ends as many bytes after a keyframe of ours as after its own. Where the two differ earlier
    /// in that group of pictures, it may still end at one of our `cuts`. Its times count from `clock_began`.
    pub fn find(&self, cuts: &[OwnCut], clock_began: Instant) -> Option<FeedPlace> {
        let (first, tail) = self.0.first().zip(self.0.last())?;
        let since_keyframe =
            first.keyframe.then(|| self.0.iter().map(|it| usize::from(it.len)).sum());
        let mut places = Vec::new();
        for (nth, cut) in cuts.iter().enumerate() {
            let whole = cut.bytes.len();
            let counted = since_keyframe.and_then(|it: usize| it.checked_sub(cut.since_keyframe));
            let counted = counted.filter(|it| (1..=whole).contains(it));
            let alike = (whole == usize::from(tail.len) && counted != Some(whole)).then_some(whole);
            places.extend(counted.into_iter().chain(alike).map(|len| FeedPlace { cut: nth, len }));
        }
        // A feed may repeat itself.
        let date = clock_began + tail.time;
        places.sort_by_key(|it| (cuts[it.cut].began - date).as_micros().abs());
        places.into_iter().find(|&place| self.ends_at(cuts, place))
    }

    /// Padding is the same everywhere, so it counts only with the generations that lead up to it.
    fn ends_at(&self, cuts: &[OwnCut], place: FeedPlace) -> bool {
        let earlier = cuts[..place.cut].iter().rev().map(|it| it.bytes);
        let mut stretches = [&cuts[place.cut].bytes[..place.len]].into_iter().chain(earlier);
        let mut before = Vec::new();
        for manifest in self.0.iter().rev() {
            while before.len() < manifest.len.into() {
                let Some(stretch) = stretches.next() else { return false };
                before = [stretch, &before].concat();
            }
            let bytes = before.split_off(before.len() - usize::from(manifest.len));
            if !manifest.is_of(&bytes) {
                return false;
            }
            if !bytes.chunks(TS_PACKET_LEN).all(|it| it.starts_with(&[0x47, 0x1f, 0xff])) {
                return true;
            }
        }
        false
    }
}
