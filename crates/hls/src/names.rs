//! The names of playlists and segments, and the secrets in their paths. See `docs/spec/hls-output.md`.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use swarmcast_media::hls::Silence;
use swarmcast_proto::{Epoch, MAX_RENDITIONS, SigningKey};

use super::pieces::{Piece, TARGETS, digest};
use crate::Seal;

/// So many pieces share a folder, which lets a long playlist compress. It is about a minute.
const PIECES_PER_FOLDER: u64 = 32;
/// A signed segment's name ends in so many values of a hash of its video.
const DIGESTS: u64 = 1_000_000_000;
/// The bit in the name of a rebuilt segment for [`Piece::is_cut_short`].
pub(super) const CUT_SHORT: u64 = 1 << 15;

/// A number of up to seven digits that follows from a track's language, and a sound's place.
pub(super) type Label = u32;
/// A lower one is a sound's place in the stream.
pub(super) const FIRST_LABEL: Label = 16;

/// What a media playlist has of a rendition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Content {
    Muxed,
    Picture,
    Sound(Label),
    Subtitles(Label),
}

impl Content {
    /// The label of its language, or 0 if it names none.
    fn language(self) -> Label {
        match self {
            Self::Sound(label @ FIRST_LABEL..) | Self::Subtitles(label @ FIRST_LABEL..) => label,
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Track {
    pub rendition: u8,
    pub content: Content,
    /// What its segments have where the stream has no sound.
    pub silence: Silence,
}

impl fmt::Display for Track {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rendition = self.rendition;
        match self.content {
            Content::Muxed => write!(f, "m{rendition}"),
            Content::Picture => write!(f, "v{rendition}"),
            Content::Sound(nth) => write!(f, "a{rendition}_{nth}"),
            Content::Subtitles(nth) => write!(f, "s{rendition}_{nth}"),
        }?;
        if self.silence == Silence::Aac { Ok(()) } else { write!(f, "x{}", self.silence as u8) }
    }
}

impl Track {
    fn parse(text: &str) -> Option<Self> {
        let (text, silence) = text.split_once('x').unwrap_or((text, "0"));
        let silence = *Silence::ALL.get(silence.parse::<usize>().ok()?)?;
        let (kind, rest) = text.split_at_checked(1)?;
        let (rendition, nth) = rest.split_once('_').unwrap_or((rest, "0"));
        let content = match (kind, nth.parse().ok()?) {
            ("m", _) => Content::Muxed,
            ("v", _) => Content::Picture,
            ("a", label) => Content::Sound(label),
            ("s", label) => Content::Subtitles(label),
            _ => return None,
        };
        let rendition = rendition.parse().ok().filter(|&it| usize::from(it) < MAX_RENDITIONS)?;
        Some(Self { rendition, content, silence })
    }

    pub fn is_subtitles(self) -> bool {
        matches!(self.content, Content::Subtitles(_))
    }

    pub fn has_picture(self) -> bool {
        matches!(self.content, Content::Muxed | Content::Picture)
    }
}

/// The last part of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum File {
    /// It leaves out the renditions whose bits are set.
    Master {
        left_out: u8,
    },
    /// Its target is at this place in [`TARGETS`]. Its players joined under this `edition`, unless that is 0.
    Playlist {
        track: Track,
        target: usize,
        is_replay: bool,
        edition: u64,
    },
    Segment {
        track: Track,
        name: SegmentName,
    },
}

/// Which video a segment has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentName {
    /// The first piece's number, and then the hash. With no pieces, see [`generations_in`].
    pub first: u64,
    /// How many signed pieces it has.
    pub count: u8,
}

impl SegmentName {
    /// That of its first piece, if they are signed.
    pub fn number(self) -> Option<u64> {
        (self.count > 0).then_some(self.first / DIGESTS)
    }
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Master { left_out } => write!(f, "master-{left_out}.m3u8"),
            Self::Playlist { track, target, is_replay, edition } => {
                write!(f, "{}{track}-{}", if is_replay { "r" } else { "" }, TARGETS[target])?;
                if edition == 0 { write!(f, ".m3u8") } else { write!(f, "-{edition}.m3u8") }
            }
            Self::Segment { track, name: SegmentName { first, count } } => {
                let suffix = if track.is_subtitles() { "vtt" } else { "ts" };
                write!(f, "{track}-{count}-{first}.{suffix}")
            }
        }
    }
}

impl FromStr for File {
    type Err = ();

    /// Each has one spelling, since a cache would fetch every other anew.
    fn from_str(text: &str) -> Result<Self, ()> {
        let read = || match text.split(['-', '.']).collect::<Vec<_>>()[..] {
            ["master", left_out, _] => Some(Self::Master { left_out: left_out.parse().ok()? }),
            [track, target, ref edition @ .., "m3u8"] => {
                let edition = edition.first().map_or(Ok(0), |it| it.parse()).ok()?;
                let (track, is_replay) = (track.trim_start_matches('r'), track.starts_with('r'));
                let target = TARGETS.iter().position(|&it| target.parse() == Ok(it))?;
                Some(Self::Playlist { track: Track::parse(track)?, target, is_replay, edition })
            }
            [track, count, first, _] => {
                let (first, count) = (first.parse().ok()?, count.parse().ok()?);
                Some(Self::Segment {
                    track: Track::parse(track)?,
                    name: SegmentName { first, count },
                })
            }
            _ => None,
        };
        read().filter(|it| it.to_string() == text).ok_or(())
    }
}

/// What follows `/hls/` in a segment's address.
#[derive(Clone, Copy)]
pub(super) struct SegmentPath<'a> {
    /// The folder that its own is in, if any.
    pub player: Option<&'a str>,
    pub folder: &'a str,
    pub track: Track,
    pub name: SegmentName,
}

impl<'a> SegmentPath<'a> {
    pub fn parse(path: &'a str) -> Option<Self> {
        let mut parts = path.rsplitn(3, '/');
        let File::Segment { track, name } = parts.next()?.parse().ok()? else {
            return None;
        };
        Some(Self { track, name, folder: parts.next()?, player: parts.next() })
    }

    pub fn file(self) -> File {
        File::Segment { track: self.track, name: self.name }
    }
}

/// The keyframe and the generations of the segment whose name has this `first`, and a `count` of 0.
pub(super) fn generations_in(first: u64) -> Option<(u32, Range<u32>)> {
    let (start, lead_in, len) =
        ((first >> 32) as u32, (first >> 16) as u16, (first & !CUT_SHORT) as u16);
    Some((start.checked_sub(lead_in.into())?, start..start.checked_add(len.into())?))
}

/// Both origins derive the same from the stream's key.
#[derive(Clone, Copy, Default)]
pub(super) struct Secret([u8; 32]);

impl Secret {
    /// What was learnt while a stream was free is of no use once it `is_paid`.
    pub fn new(key: &SigningKey, is_paid: bool) -> Self {
        let context = if is_paid { "swarmcast paid hls" } else { "swarmcast free hls" };
        Self(blake3::derive_key(context, &key.sign(b"hls")))
    }

    fn hash(&self, purpose: &str, numbers: impl IntoIterator<Item = u64>) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose.as_bytes()).update(b"\0");
        numbers.into_iter().for_each(|it| _ = hasher.update(&it.to_be_bytes()));
        hasher
    }

    /// A name that only we can work out from this `text`.
    pub fn file_name(&self, text: &str) -> String {
        self.hash("file", []).update(text.as_bytes()).finalize().to_hex()[..32].into()
    }

    /// For what one origin asks the other.
    pub fn seal(&self) -> Seal {
        Seal(self.hash("seal", []).finalize().into())
    }

    /// The name of a `track`'s segment of these `pieces`. Unless they are signed, a term goes with it.
    pub fn segment_name(&self, track: Track, pieces: &[&Piece]) -> (SegmentName, Option<Epoch>) {
        let (first, last) = (pieces[0], pieces[pieces.len() - 1]);
        let is_linked =
            |one: &&Piece, next: &&Piece| next.signed.is_some_and(|it| it.previous == one.mark());
        if let Some(signed) = first.signed.filter(|_| pieces.is_sorted_by(is_linked)) {
            // The video before it matters only if that has its keyframe.
            let lead_in = if first.keyframe == first.seqs.start { 0 } else { signed.previous };
            let facts =
                pieces.iter().map(|it| it.digest).chain([lead_in, last.is_cut_short.into()]);
            // Two origins with the same video may have other subtitles. See journal 5700.
            let cues = pieces.iter().filter(|_| track.is_subtitles()).map(|it| it.cues.0.into());
            let hash = self.hash("video", facts.chain(cues));
            let first = signed.number * DIGESTS + digest(&hash) % DIGESTS;
            return (SegmentName { first, count: pieces.len() as u8 }, None);
        }
        let Range { start, end } = first.seqs.start..last.seqs.end;
        let [lead_in, len] = [start - first.keyframe, end - start].map(|it| u64::from(it as u16));
        let cut_short = if last.is_cut_short { CUT_SHORT } else { 0 };
        let name = SegmentName {
            first: u64::from(start) << 32 | lead_in << 16 | len | cut_short,
            count: 0,
        };
        (name, Some(last.term))
    }

    /// The folder of the segments with these [`Self::folder_numbers`].
    pub fn segment_folder(&self, numbers: [u64; 3]) -> String {
        hex::encode(&self.hash("segments", numbers).finalize().as_bytes()[..10])
    }

    /// Segments share a folder if they have the same of these. One that names its own generations
    /// shares none, so that no player can ask for other generations. Nor can it make up a language.
    pub fn folder_numbers(term: Option<Epoch>, track: Track, name: SegmentName) -> [u64; 3] {
        [
            term.map_or(0, |it| it.nonce),
            u64::from(track.content.language()) << 8 | u64::from(track.rendition),
            name.number().map_or(!name.first, |it| it / PIECES_PER_FOLDER),
        ]
    }
}

/// Compares secrets in constant time.
pub(super) fn is_same(shown: &str, secret: &str) -> bool {
    blake3::hash(shown.as_bytes()) == blake3::hash(secret.as_bytes())
}
