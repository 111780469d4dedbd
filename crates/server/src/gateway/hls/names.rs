//! The names of playlists and segments, and the secrets in their paths. See `docs/spec/hls-output.md`.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use swarmcast_media::hls::Silence;
use swarmcast_proto::{Epoch, MAX_RENDITIONS, SigningKey};

use super::pieces::{Address, Piece, TARGETS};
use crate::Seal;

/// So many pieces share a folder, which lets a long playlist compress. It is about a minute.
const PIECES_PER_FOLDER: u64 = 32;
/// The bit in the name of a rebuilt segment for [`Piece::is_cut_short`].
pub(super) const CUT_SHORT: u64 = 1 << 15;

/// A number of up to seven digits that follows from a track's language alone.
pub(super) type Label = u32;
/// A lower one is a track's place among the others.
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

    pub fn has_picture(self) -> bool {
        matches!(self.content, Content::Muxed | Content::Picture)
    }
}

/// The last part of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum File {
    /// It leaves out the renditions whose bits are set.
    Master { left_out: u8 },
    /// Its target is at this place in [`TARGETS`]. Its players joined under this `edition`, unless that is 0.
    Playlist { track: Track, target: usize, is_replay: bool, edition: u64 },
    /// So many pieces, from the one with the number `first`. With none, see [`generations_in`].
    Segment { track: Track, first: u64, count: u8 },
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Master { left_out } => write!(f, "master-{left_out}.m3u8"),
            Self::Playlist { track, target, is_replay, edition } => {
                write!(f, "{}{track}-{}", if is_replay { "r" } else { "" }, TARGETS[target])?;
                if edition == 0 { write!(f, ".m3u8") } else { write!(f, "-{edition}.m3u8") }
            }
            Self::Segment { track, first, count } => {
                let is_text = matches!(track.content, Content::Subtitles(_));
                write!(f, "{track}-{count}-{first}.{}", if is_text { "vtt" } else { "ts" })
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
                Some(Self::Segment { track: Track::parse(track)?, first, count })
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
    /// The fields of its [`File::Segment`].
    pub name: (Track, u64, u8),
}

impl<'a> SegmentPath<'a> {
    pub fn parse(path: &'a str) -> Option<Self> {
        let mut parts = path.rsplitn(3, '/');
        let File::Segment { track, first, count } = parts.next()?.parse().ok()? else {
            return None;
        };
        Some(Self { name: (track, first, count), folder: parts.next()?, player: parts.next() })
    }

    pub fn file(self) -> File {
        let (track, first, count) = self.name;
        File::Segment { track, first, count }
    }
}

/// The `first` and the `count` in the name of the segment of so many pieces.
pub(super) fn segment_name<'a>(pieces: impl Iterator<Item = &'a Piece> + Clone) -> (u64, u8) {
    let (first, last) = pieces.clone().next().zip(pieces.clone().last()).expect("it has a piece");
    let is_rebuilt = pieces.clone().any(|it| it.address == Address::Rebuilt);
    match (first.address, pieces.count() as u8) {
        (Address::Listed, count) if !is_rebuilt => (first.number(), count),
        (Address::Renumbered(number), count) if !is_rebuilt => (number, count),
        _ => {
            let Range { start, end } = first.seqs.start..last.seqs.end;
            let [lead_in, len] =
                [start - first.keyframe, end - start].map(|it| u64::from(it as u16));
            (
                u64::from(start) << 32
                    | lead_in << 16
                    | len
                    | if last.is_cut_short { CUT_SHORT } else { 0 },
                0,
            )
        }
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

    fn tag(&self, purpose: &str, bytes: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose.as_bytes()).update(b"\0").update(bytes).finalize()
    }

    fn folder(&self, purpose: &str, numbers: &[u64]) -> String {
        let bytes = Vec::from_iter(numbers.iter().flat_map(|it| it.to_be_bytes()));
        hex::encode(&self.tag(purpose, &bytes).as_bytes()[..10])
    }

    /// The folder of the segments with these [`Self::folder_numbers`].
    pub fn segment_folder(&self, numbers: [u64; 3]) -> String {
        self.folder("segments", &numbers)
    }

    /// Segments share a folder if they have the same of these. One that names its own generations
    /// shares none, so that no player can ask for other generations. Nor can it make up a language.
    pub fn folder_numbers(epoch: Epoch, content: Content, (first, count): (u64, u8)) -> [u64; 3] {
        [
            epoch.nonce,
            u64::from(content.language()) << 8 | u64::from(epoch.rendition),
            if count == 0 { !first } else { first / PIECES_PER_FOLDER },
        ]
    }

    /// The folder in which the other origin asks for its copy.
    pub fn partners_folder(&self) -> String {
        self.folder("partner", &[])
    }

    /// For that copy.
    pub fn seal(&self) -> Seal {
        Seal(self.tag("seal", &[]).into())
    }
}

/// Compares secrets in constant time.
pub(super) fn is_same(shown: &str, secret: &str) -> bool {
    blake3::hash(shown.as_bytes()) == blake3::hash(secret.as_bytes())
}
