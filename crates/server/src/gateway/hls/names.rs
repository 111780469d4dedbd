//! The names of playlists and segments, and the secrets in their paths. See `docs/spec/hls-output.md`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use swarmcast_proto::{MAX_RENDITIONS, SigningKey};

use super::index::{Piece, TARGETS};
use crate::Seal;

/// So many pieces share a folder, which lets a long playlist compress. It is about a minute.
const PIECES_PER_FOLDER: u64 = 32;
/// The folder of the playlists that all players share changes this often. The last one is still good.
const PLAYLIST_PERIOD_S: u64 = 20;
const MOST_SOUNDS: u8 = 8;
const MOST_SUBTITLES: u8 = 16;

/// What a media playlist has of a rendition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Content {
    Muxed,
    Picture,
    Sound(u8),
    Subtitles(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Track {
    pub rendition: u8,
    pub content: Content,
}

impl fmt::Display for Track {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rendition = self.rendition;
        match self.content {
            Content::Muxed => write!(f, "m{rendition}"),
            Content::Picture => write!(f, "v{rendition}"),
            Content::Sound(nth) => write!(f, "a{rendition}_{nth}"),
            Content::Subtitles(nth) => write!(f, "s{rendition}_{nth}"),
        }
    }
}

impl Track {
    fn parse(text: &str) -> Option<Self> {
        let (kind, rest) = text.split_at_checked(1)?;
        let (rendition, nth) = rest.split_once('_').unwrap_or((rest, "0"));
        let content = match (kind, nth.parse().ok()?) {
            ("m", _) => Content::Muxed,
            ("v", _) => Content::Picture,
            ("a", nth @ ..MOST_SOUNDS) => Content::Sound(nth),
            ("s", nth @ ..MOST_SUBTITLES) => Content::Subtitles(nth),
            _ => return None,
        };
        let rendition = rendition.parse().ok().filter(|&it| usize::from(it) < MAX_RENDITIONS)?;
        Some(Self { rendition, content })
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
    /// Its target is at this place in [`TARGETS`].
    Playlist { track: Track, target: usize },
    /// So many pieces, from the one with the number `first`.
    Segment { track: Track, first: u64, count: u8 },
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Master { left_out } => write!(f, "master-{left_out}.m3u8"),
            Self::Playlist { track, target } => write!(f, "{track}-{}.m3u8", TARGETS[target]),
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
            [track, target, _] => {
                let target = TARGETS.iter().position(|&it| target.parse() == Ok(it))?;
                Some(Self::Playlist { track: Track::parse(track)?, target })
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

    /// The folder of the segments that begin with `piece`.
    pub fn segment_folder(&self, piece: &Piece) -> String {
        self.folder("segments", &Self::folder_numbers(piece))
    }

    /// Pieces share a folder if they have the same of these.
    pub fn folder_numbers(piece: &Piece) -> [u64; 3] {
        [piece.run.1, piece.rendition.into(), piece.number() / PIECES_PER_FOLDER]
    }

    /// The folder that has a rendition's playlists at this `date`, and the one before it.
    pub fn playlist_folders(&self, rendition: u8, date: Duration) -> [String; 2] {
        let period = date.as_secs() / PLAYLIST_PERIOD_S;
        [period, period.wrapping_sub(1)].map(|it| self.folder("playlists", &[rendition.into(), it]))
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
