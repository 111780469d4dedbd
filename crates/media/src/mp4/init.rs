//! Reads an initialisation segment: the tracks, their codecs, and the defaults for their samples.

use super::boxes::{self, FourCc, take_version_and_flags};
use crate::bytes::{take_u32, take_uint};
use crate::frame::{Language, TICKS_PER_S};
use crate::{aac, h264};

const MAX_TRACKS: usize = 16;
/// The name of the silence that holds a place for sound which has not begun. See journal 4203.
pub(super) const STAND_IN: &[u8] = b"swarmcast stand-in\0";
/// The fixed fields of a sample entry, before its boxes.
pub(super) const VISUAL_ENTRY_BYTES: usize = 78;
const AUDIO_ENTRY_BYTES: usize = 28;
pub(super) const ES_DESCRIPTOR: u8 = 3;
pub(super) const DECODER_CONFIG_DESCRIPTOR: u8 = 4;
pub(super) const DECODER_SPECIFIC_INFO: u8 = 5;
pub(super) const MPEG4_AUDIO: u8 = 0x40;

#[derive(Clone, Debug)]
pub struct Init {
    /// `ftyp` and `moov`, as they came.
    pub bytes: Vec<u8>,
    /// The first video track and one audio track, in that order. There is at least one.
    pub tracks: Vec<Track>,
    /// Every audio track, whether or not it is among those.
    pub audio: Vec<Track>,
    /// There are tracks that no player of ours offers.
    pub has_unplayed_tracks: bool,
}

#[derive(Clone, Debug)]
pub struct Track {
    pub id: u32,
    pub kind: Kind,
    pub timescale: u32,
    pub codec: Codec,
    pub is_encrypted: bool,
    pub language: Language,
    key_id: Option<[u8; 16]>,
    pub defaults: Defaults,
    /// How much later its edit list has it shown than its own times say, in ticks.
    pub edit_ticks: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Video,
    Audio,
}

#[derive(Clone, Debug)]
pub enum Codec {
    H264(h264::Config),
    Aac(aac::Config),
    /// Known only by its sample entry.
    Other(FourCc),
}

#[derive(Clone, Copy, Debug)]
pub struct Defaults {
    pub duration: u32,
    pub size: u32,
    pub flags: u32,
}

impl Init {
    /// `None` unless it is fragmented, and has video or audio. Its audio track is the one with this
    /// `audio_index`, or else the first.
    pub fn parse(bytes: Vec<u8>, audio_index: usize) -> Option<Self> {
        Self::parse_with(bytes, (audio_index, None), false)
    }

    /// The same. Only a browser `needs_stand_in`, and all others pass over such a track.
    pub(super) fn parse_with(
        bytes: Vec<u8>,
        (audio_index, language): (usize, Option<Language>),
        needs_stand_in: bool,
    ) -> Option<Self> {
        let moov = boxes::find(&bytes, &[b"moov"])?;
        let mvex = boxes::find(moov, &[b"mvex"])?;
        let movie_timescale = boxes::find(moov, &[b"mvhd"]).and_then(word_after_dates);
        let is_stand_in =
            |trak| boxes::find(trak, &[b"mdia", b"hdlr"]).is_some_and(|it| it.ends_with(STAND_IN));
        let traks = Vec::from_iter(
            boxes::all(moov, b"trak").filter(|it| needs_stand_in || !is_stand_in(it)),
        );
        let (video, audio): (Vec<_>, Vec<_>) = traks
            .iter()
            .take(MAX_TRACKS)
            .filter_map(|trak| Track::parse(trak, mvex, movie_timescale))
            .partition(|it| it.kind == Kind::Video);
        let placed = audio.get(audio_index);
        let spoken =
            placed.into_iter().chain(&audio).find(|it| Some(it.language.canonical()) == language);
        let chosen = [video.first(), spoken.or(placed).or(audio.first())];
        let tracks = Vec::from_iter(chosen.into_iter().flatten().cloned());
        let has_unplayed_tracks = traks.len() > video.len().min(1) + audio.len();
        (!tracks.is_empty()).then_some(Self { bytes, tracks, audio, has_unplayed_tracks })
    }

    /// Removes all but its [`Self::tracks`] from its bytes, since a browser takes only one of each kind.
    pub fn remove_other_tracks(&mut self) {
        let moov = boxes::find(&self.bytes, &[b"moov"]).unwrap_or_default();
        let mvex = boxes::find(moov, &[b"mvex"]).unwrap_or_default();
        let traks = boxes::all(moov, b"trak").filter(|trak| {
            !self.has_track(boxes::find(trak, &[b"tkhd"]).and_then(word_after_dates))
        });
        let trexes = boxes::all(mvex, b"trex").filter(|trex| !self.has_track(id_after_flags(trex)));
        let others =
            traks.chain(trexes).filter_map(|it| boxes::type_offset(&self.bytes, it)).collect();
        boxes::remove(&mut self.bytes, others);
    }

    /// The same for one of its chunks.
    pub fn remove_other_runs(&self, chunk: &mut [u8]) {
        let trafs = boxes::all(boxes::find(chunk, &[b"moof"]).unwrap_or_default(), b"traf")
            .filter(|traf| !self.has_track(boxes::find(traf, &[b"tfhd"]).and_then(id_after_flags)));
        let others = trafs.filter_map(|it| boxes::type_offset(chunk, it)).collect();
        boxes::remove(chunk, others);
    }

    /// Of any track, played or not.
    pub fn timescale_of(&self, id: u32) -> Option<u32> {
        let trak = boxes::all(boxes::find(&self.bytes, &[b"moov"])?, b"trak")
            .find(|trak| boxes::find(trak, &[b"tkhd"]).and_then(word_after_dates) == Some(id))?;
        word_after_dates(boxes::find(trak, &[b"mdia", b"mdhd"])?)
    }

    /// The audio track of each run of sound in these whole chunks.
    pub fn sounds_in(&self, chunks: &[u8]) -> Vec<u32> {
        let trafs = boxes::all(chunks, b"moof").flat_map(|moof| boxes::all(moof, b"traf"));
        let ids = trafs.filter_map(|traf| id_after_flags(boxes::find(traf, &[b"tfhd"])?));
        ids.filter(|&id| self.audio.iter().any(|track| track.id == id)).collect()
    }

    fn has_track(&self, id: Option<u32>) -> bool {
        self.tracks.iter().any(|track| Some(track.id) == id)
    }

    /// The track whose keyframes decide where a player can start.
    pub fn leading_kind(&self) -> Kind {
        self.tracks[0].kind
    }

    pub fn track(&self, kind: Kind) -> Option<&Track> {
        self.tracks.iter().find(|track| track.kind == kind)
    }

    /// The keys that a browser will not ask for by itself, because no `pssh` box announces them.
    pub fn unannounced_key_ids(&self) -> Vec<[u8; 16]> {
        let is_announced = boxes::find(&self.bytes, &[b"moov", b"pssh"]).is_some();
        self.tracks.iter().filter_map(|track| track.key_id).filter(|_| !is_announced).collect()
    }

    /// What a browser must be told, with the codecs as in RFC 6381.
    pub fn media_type(&self) -> String {
        let codecs: Vec<_> = self.tracks.iter().map(|track| track.codec.name()).collect();
        let kind = if self.leading_kind() == Kind::Video { "video" } else { "audio" };
        format!("{kind}/mp4; codecs=\"{}\"", codecs.join(","))
    }
}

impl Track {
    fn parse(trak: &[u8], mvex: &[u8], movie_timescale: Option<u32>) -> Option<Self> {
        let id = word_after_dates(boxes::find(trak, &[b"tkhd"])?)?;
        let mdia = boxes::find(trak, &[b"mdia"])?;
        let mdhd = boxes::find(mdia, &[b"mdhd"])?;
        let timescale = word_after_dates(mdhd).filter(|&it| it > 0)?;
        let &[high, low, _, _] = mdhd.last_chunk()?;
        let (kind, fixed_bytes) = match boxes::find(mdia, &[b"hdlr"])?.get(8..12)? {
            b"vide" => (Kind::Video, VISUAL_ENTRY_BYTES),
            b"soun" => (Kind::Audio, AUDIO_ENTRY_BYTES),
            _ => return None,
        };
        let entries = boxes::find(mdia, &[b"minf", b"stbl", b"stsd"])?.get(8..)?;
        let (format, entry) = boxes::children(entries).next()?;
        let entry = entry.get(fixed_bytes..)?;
        let original_format = boxes::find(entry, &[b"sinf", b"frma"]).and_then(<[_]>::first_chunk);
        let codec = Codec::parse(*original_format.unwrap_or(&format), entry);

        let tenc = boxes::find(entry, &[b"sinf", b"schi", b"tenc"]);
        let key_id = tenc.and_then(|it| it.get(8..)?.first_chunk().copied());

        let is_ours = |trex: &&[u8]| id_after_flags(trex) == Some(id);
        let mut trex = boxes::all(mvex, b"trex").find(is_ours)?.get(12..)?;
        let [duration, size, flags] = [(); 3].map(|()| take_u32(&mut trex));
        let defaults = Defaults { duration: duration?, size: size?, flags: flags? };
        Some(Self {
            id,
            kind,
            timescale,
            codec,
            is_encrypted: original_format.is_some(),
            language: Language(u16::from_be_bytes([high, low])),
            key_id,
            defaults,
            edit_ticks: movie_timescale.and_then(|it| edit_ticks(trak, it, timescale)).unwrap_or(0),
        })
    }
}

/// An edit list may delay its track with empty edits, and then begin it some way in. A live stream
/// has no use for any later edit.
fn edit_ticks(trak: &[u8], movie_timescale: u32, timescale: u32) -> Option<i64> {
    let mut elst = boxes::find(trak, &[b"edts", b"elst"])?;
    let ((version, _), count) = (take_version_and_flags(&mut elst)?, take_u32(&mut elst)?);
    let (len, empty) = if version == 0 { (4, u32::MAX.into()) } else { (8, u64::MAX) };
    let ticks = |time: u64, timescale: u32| {
        (i128::from(time) * i128::from(TICKS_PER_S)).checked_div(timescale.into())
    };
    let mut delay = 0;
    for _ in 0..count {
        let (duration, media_time) = (take_uint(&mut elst, len)?, take_uint(&mut elst, len)?);
        let _rate = take_u32(&mut elst)?;
        if media_time != empty {
            let shift = delay - ticks(media_time, timescale)?;
            return (shift.abs() < super::chunk::MAX_TICKS).then_some(shift as i64);
        }
        delay += ticks(duration, movie_timescale)?;
    }
    None
}

/// In `trex` and `tfhd`.
fn id_after_flags(body: &[u8]) -> Option<u32> {
    take_u32(&mut body.get(4..)?)
}

/// In `tkhd` and `mdhd`, the field that follows two dates.
pub(super) fn word_after_dates(mut body: &[u8]) -> Option<u32> {
    let (version, _) = take_version_and_flags(&mut body)?;
    take_u32(&mut body.get(if version == 0 { 8 } else { 16 }..)?)
}

impl Codec {
    fn parse(format: FourCc, entry: &[u8]) -> Self {
        let known = match &format {
            b"avc1" | b"avc3" => {
                boxes::find(entry, &[b"avcC"]).and_then(h264::Config::parse).map(Self::H264)
            }
            b"mp4a" => boxes::find(entry, &[b"esds"]).and_then(aac_config).map(Self::Aac),
            _ => None,
        };
        known.unwrap_or(Self::Other(format))
    }

    /// Browsers take the true profile and level from the stream, so a common one will do here.
    pub fn name(&self) -> String {
        match self {
            Self::H264(h264::Config { record, .. }) => {
                format!("avc1.{:02x}{:02x}{:02x}", record[1], record[2], record[3])
            }
            Self::Aac(config) => format!("mp4a.40.{}", config.object_type),
            Self::Other(format) => {
                let letters = format.iter().filter(|it| it.is_ascii_alphanumeric() || **it == b'-');
                let name: String = letters.map(|it| it.to_ascii_lowercase() as char).collect();
                match &*name {
                    "hvc1" | "hev1" => name + ".1.6.L120.90",
                    "av01" => name + ".0.08M.08",
                    "vp09" => name + ".00.40.08",
                    _ => name,
                }
            }
        }
    }
}

fn aac_config(esds: &[u8]) -> Option<aac::Config> {
    let stream = descriptor(esds.get(4..)?, ES_DESCRIPTOR)?;
    let decoder = descriptor(stream.get(3..)?, DECODER_CONFIG_DESCRIPTOR)?;
    let rest = decoder.strip_prefix(&[MPEG4_AUDIO])?.get(12..)?;
    aac::Config::parse(descriptor(rest, DECODER_SPECIFIC_INFO)?)
}

/// The body of an MPEG-4 descriptor, whose length has seven bits in each of up to four bytes.
fn descriptor(bytes: &[u8], tag: u8) -> Option<&[u8]> {
    let (mut rest, mut len) = (bytes.strip_prefix(&[tag])?, 0);
    for _ in 0..4 {
        let byte = take_uint(&mut rest, 1)? as usize;
        len = len << 7 | byte & 0x7f;
        if byte < 0x80 {
            break;
        }
    }
    rest.get(..len)
}
