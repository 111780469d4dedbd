//! What we need to know of a playlist: where its media is, and nothing of how to play it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quick_m3u8::HlsLine;
use quick_m3u8::config::ParsingOptions;
use quick_m3u8::custom_parsing::line;
use quick_m3u8::tag::KnownTag;
use quick_m3u8::tag::hls::{Define, Media, MediaType, Method, Tag};
use url::Url;

use super::loose::strict_tag;

/// No duration in a playlist is believed beyond this, in seconds.
const MAX_DURATION_S: f64 = 60.0;
/// No address is longer, with its variables filled in.
const MAX_URI_BYTES: usize = 8 << 10;
/// Only this many of a media playlist's last entries are kept. A long rewind window has thousands.
const KEPT_ENTRIES: usize = 256;
/// Variant streams beyond this many are ignored, and likewise groups of audio. With a variable, a
/// line of a few bytes can stand for the longest address.
const MAX_VARIANTS: usize = 256;

/// The values of `EXT-X-DEFINE`.
pub type Variables = BTreeMap<String, String>;

/// The text does not begin with `#EXTM3U`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not an HLS playlist")]
pub struct NotAPlaylist;

/// Either kind of playlist. A multivariant one has `variants`, and a media one has `entries`.
#[derive(Debug, Default)]
pub struct Playlist {
    /// The variant streams, in the order written.
    pub variants: Vec<VariantStream>,
    /// The playlist that a player begins with in each group of audio. `None` if that is in the video's.
    pub audio: BTreeMap<String, Option<Url>>,
    /// The newest segments, or their parts where those are listed, oldest first.
    pub entries: Vec<Entry>,
    /// The newest whole segments, whether or not their parts are listed.
    pub segments: Vec<Entry>,
    /// The longest that a segment lasts.
    pub target: Duration,
    /// The same for a part, if it is low-latency.
    pub part_target: Option<Duration>,
    /// Its server will hold a request until there is something new.
    pub can_block: bool,
    /// The media sequence number and part index that will come next.
    pub next: (u64, u32),
    /// It has `EXT-X-ENDLIST`.
    pub has_ended: bool,
    /// What it defines.
    pub variables: Variables,
    /// The last line that says where media is, and could not be read.
    pub unread: Option<UnreadLine>,
}

/// It has none of the line's values, which may be secrets.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {number} of its playlist ({what}) cannot be read, so video may be missed")]
pub struct UnreadLine {
    number: usize,
    /// The name of its tag, or what else it is.
    pub what: String,
}

/// One `EXT-X-STREAM-INF`.
#[derive(Debug)]
pub struct VariantStream {
    /// Its media playlist.
    pub url: Url,
    /// In bit/s.
    pub bandwidth: u64,
    /// Its `AVERAGE-BANDWIDTH` in bit/s, where `bandwidth` is the peak.
    pub average: Option<u64>,
    /// The group of audio that goes with it.
    pub audio: Option<String>,
}

/// A segment or a part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its segment's media sequence number.
    pub sequence: u64,
    /// Which part of that segment it is, from 1. Zero for a whole segment.
    pub part: u32,
    /// Where it is.
    pub url: Url,
    /// Which bytes there, if not all.
    pub range: Option<Range<u64>>,
    /// How long it plays for.
    pub duration: Duration,
    /// `EXT-X-DISCONTINUITY` comes before it.
    pub follows_break: bool,
    /// It is encrypted whole, so nothing in it can be read.
    pub is_encrypted: bool,
    /// The `EXT-X-MAP` that is in force.
    pub map: Option<Map>,
}

/// Where an initialisation section is, and which bytes there, if not all.
pub type Map = (Url, Option<Range<u64>>);

impl Playlist {
    /// Reads what was fetched from `url`. A media playlist may import `inherited` variables.
    pub fn parse(text: &str, url: &Url, inherited: &Variables) -> Result<Self, NotAPlaylist> {
        let text = text.trim_start_matches('\u{feff}');
        if !text.trim_start().starts_with("#EXTM3U") {
            return Err(NotAPlaylist);
        }
        let (mut parser, options) = (Parser::new(url, inherited), ParsingOptions::default());
        let lines = text.lines().flat_map(|it| it.split('\r')).map(str::trim).zip(1..);
        for (line, number) in lines.filter(|(line, _)| !line.is_empty()) {
            let unread = match strict_tag(line) {
                Some((name, strict)) => match line::parse(&strict, &options).map(|it| it.parsed) {
                    Ok(HlsLine::KnownTag(KnownTag::Hls(tag))) => {
                        parser.on_tag(&tag).is_none().then_some(name)
                    }
                    _ => Some(name),
                },
                None if line.starts_with('#') => None,
                None => parser.on_uri(line).err(),
            };
            let unread = unread.map(|what| UnreadLine { number, what: what.into() });
            // An address is often unreadable only for want of the tag before it.
            let last = parser.playlist.unread.take();
            parser.playlist.unread =
                last.clone().filter(|it| it.number + 1 == number).or(unread).or(last);
        }
        let longest = parser.playlist.entries.iter().map(|it| it.duration).max();
        if parser.playlist.target.is_zero() {
            parser.playlist.target = longest.unwrap_or_default();
        }
        parser.forget_old_entries();
        Ok(parser.playlist)
    }
}

/// What the tags since the last URI have said of the next.
#[derive(Default)]
struct Upcoming {
    variant: Option<(u64, Option<u64>, Option<String>)>,
    duration: Option<Duration>,
    range: Option<Range<u64>>,
    is_gap: bool,
    follows_break: bool,
}

struct Parser<'a> {
    url: &'a Url,
    inherited: &'a Variables,
    playlist: Playlist,
    upcoming: Upcoming,
    /// There has been a discontinuity since the last entry.
    has_break: bool,
    /// Where the last byte ranges of a segment and of a part ended. A range with no offset follows on.
    segment_end: u64,
    part_end: u64,
    map: Option<Map>,
    is_encrypted: bool,
}

impl<'a> Parser<'a> {
    fn new(url: &'a Url, inherited: &'a Variables) -> Self {
        let (playlist, upcoming) = Default::default();
        Self {
            url,
            inherited,
            playlist,
            upcoming,
            has_break: false,
            segment_end: 0,
            part_end: 0,
            map: None,
            is_encrypted: false,
        }
    }

    /// `None` if it has an address that cannot be used.
    fn on_tag(&mut self, tag: &Tag) -> Option<()> {
        let (playlist, upcoming) = (&mut self.playlist, &mut self.upcoming);
        match tag {
            Tag::Targetduration(tag) => playlist.target = seconds(tag.target_duration() as f64),
            Tag::PartInf(tag) => playlist.part_target = Some(seconds(tag.part_target())),
            Tag::ServerControl(tag) => playlist.can_block = tag.can_block_reload(),
            Tag::MediaSequence(tag) => playlist.next = (tag.media_sequence(), 0),
            Tag::Endlist(_) => playlist.has_ended = true,
            Tag::Inf(tag) => upcoming.duration = Some(seconds(tag.duration())),
            Tag::Discontinuity(_) => (self.has_break, upcoming.follows_break) = (true, true),
            Tag::Key(tag) => self.is_encrypted = tag.method().known() == Some(&Method::Aes128),
            Tag::Map(tag) => {
                let bytes = tag.byterange().map(|it| range(&mut 0, it.length, Some(it.offset)));
                self.map =
                    self.resolve(tag.uri()).map(|url| (url, bytes.filter(|it| !it.is_empty())));
                self.map.as_ref()?;
            }
            Tag::Gap(_) => upcoming.is_gap = true,
            Tag::Byterange(tag) => {
                upcoming.range = Some(range(&mut self.segment_end, tag.length(), tag.offset()));
            }
            Tag::StreamInf(tag) => {
                upcoming.variant =
                    Some((tag.bandwidth(), tag.average_bandwidth(), tag.audio().map(String::from)));
            }
            Tag::Part(tag) => {
                playlist.next.1 = playlist.next.1.saturating_add(1);
                let bytes =
                    tag.byterange().map(|it| range(&mut self.part_end, it.length, it.offset));
                if !tag.gap() {
                    let part = self.entry(tag.uri(), bytes, seconds(tag.duration()))?;
                    self.add_entry(Some(part));
                }
            }
            Tag::Media(tag) if tag.media_type().known() == Some(&MediaType::Audio) => {
                self.on_audio(tag)?;
            }
            Tag::Define(tag) => self.define(tag),
            _ => {}
        }
        Some(())
    }

    fn on_audio(&mut self, tag: &Media) -> Option<()> {
        let is_known = self.playlist.audio.contains_key(tag.group_id());
        let has_room = self.playlist.audio.len() < MAX_VARIANTS;
        if (is_known && tag.default()) || (!is_known && has_room) {
            let url = tag.uri().map_or(Some(None), |uri| self.resolve(uri).map(Some))?;
            self.playlist.audio.insert(tag.group_id().into(), url);
        }
        Some(())
    }

    /// Says what it is, if it cannot be used.
    fn on_uri(&mut self, uri: &str) -> Result<(), &'static str> {
        const UNTAGGED: &str = "an address with no #EXTINF or #EXT-X-STREAM-INF";
        const UNUSABLE: &str =
            "an address that is not HTTP, or has an unknown variable or no bytes";
        let Upcoming { variant, duration, range, is_gap, follows_break } =
            std::mem::take(&mut self.upcoming);
        if let Some((bandwidth, average, audio)) = variant {
            if self.playlist.variants.len() < MAX_VARIANTS {
                let url = self.resolve(uri).ok_or(UNUSABLE)?;
                self.playlist.variants.push(VariantStream { url, bandwidth, average, audio });
            }
            return Ok(());
        }
        // It may be a variant's playlist, whose tokens must not be broadcast.
        if duration.is_none() && self.playlist.target.is_zero() {
            return Err(UNTAGGED);
        }
        let (sequence, parts) = self.playlist.next;
        let entry = self.entry(uri, range, duration.unwrap_or(self.playlist.target));
        self.playlist.next = (sequence.saturating_add(1), 0);
        if !is_gap {
            let segment = Entry { part: 0, follows_break, ..entry.ok_or(UNUSABLE)? };
            self.playlist.segments.push(segment.clone());
            self.add_entry((parts == 0).then_some(segment));
        }
        duration.map(drop).ok_or(UNTAGGED)
    }

    fn entry(&self, uri: &str, range: Option<Range<u64>>, duration: Duration) -> Option<Entry> {
        let is_empty = range.as_ref().is_some_and(Range::is_empty);
        let (url, (sequence, part)) =
            (self.resolve(uri).filter(|_| !is_empty)?, self.playlist.next);
        let (is_encrypted, map) = (self.is_encrypted, self.map.clone());
        Some(Entry {
            sequence,
            part,
            url,
            range,
            duration,
            follows_break: false,
            is_encrypted,
            map,
        })
    }

    fn add_entry(&mut self, entry: Option<Entry>) {
        if let Some(entry) = entry {
            let follows_break = std::mem::take(&mut self.has_break);
            self.playlist.entries.push(Entry { follows_break, ..entry });
        }
        if self.playlist.entries.len().max(self.playlist.segments.len()) >= 2 * KEPT_ENTRIES {
            self.forget_old_entries();
        }
    }

    fn forget_old_entries(&mut self) {
        for entries in [&mut self.playlist.entries, &mut self.playlist.segments] {
            entries.drain(..entries.len().saturating_sub(KEPT_ENTRIES));
        }
    }

    fn define(&mut self, tag: &Define) {
        let (name, value) = match tag {
            Define::Name(tag) => (tag.name(), Some(tag.value().into())),
            Define::Import(tag) => (tag.import(), self.inherited.get(tag.import()).cloned()),
            Define::Queryparam(tag) => {
                // Only percent signs are decoded. A `+` is common in a token, and is no space.
                let query = self.url.query().unwrap_or_default().replace('+', "%2B");
                let mut pairs = url::form_urlencoded::parse(query.as_bytes());
                let pair = pairs.find(|(name, _)| name == tag.queryparam());
                (tag.queryparam(), pair.map(|(_, value)| value.into_owned()))
            }
        };
        self.playlist.variables.extend(value.map(|value| (name.into(), value)));
    }

    /// The HTTP address that `uri` stands for, with its variables filled in.
    fn resolve(&self, uri: &str) -> Option<Url> {
        let filled = fill_in(uri, &self.playlist.variables)?;
        self.url.join(&filled).ok().filter(|url| matches!(url.scheme(), "http" | "https"))
    }
}

/// `text` with the values of its `variables`. `None` if one is unknown, or they make it longer than any address.
pub fn fill_in(text: &str, variables: &Variables) -> Option<String> {
    let mut references = text.split("{$");
    let mut filled = references.next()?.to_owned();
    for reference in references {
        let (name, after) = reference.split_once('}')?;
        filled.extend([variables.get(name)?, after]);
        if filled.len() > MAX_URI_BYTES {
            return None;
        }
    }
    Some(filled)
}

fn seconds(value: f64) -> Duration {
    Duration::try_from_secs_f64(value.clamp(0.0, MAX_DURATION_S)).unwrap_or_default()
}

fn range(last_end: &mut u64, len: u64, offset: Option<u64>) -> Range<u64> {
    let start = offset.unwrap_or(*last_end);
    *last_end = start.saturating_add(len);
    start..*last_end
}
