//! Things that happen at a moment of the video: advertising cues, subtitles, and a site's own events.
//!
//! In CMAF each travels in an `emsg` box before a chunk (ISO/IEC 23009-1, section 5.10.3.3).

use crate::MediaTime;
use crate::bytes::{take_u32, take_uint};
use crate::frame::TICKS_PER_S;
use crate::mp4::boxes::{self, take_version_and_flags, words};

const UNKNOWN_DURATION: u32 = u32::MAX;

/// A message for players.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimedEvent {
    /// Says what `data` means.
    pub scheme: String,
    /// A choice within the scheme.
    pub value: String,
    /// Events with the same scheme, value and id are repeats.
    pub id: u32,
    /// When it begins.
    pub time: MediaTime,
    /// In ticks at 90 kHz, if it is known.
    pub duration: Option<u32>,
    /// The message.
    pub data: Vec<u8>,
}

impl TimedEvent {
    /// The data is a whole `splice_info_section`, as SCTE 214-3 says.
    pub const SCTE35: &str = "urn:scte:scte35:2013:bin";
    /// The value is a language, and the data is the text of a WebVTT cue. With no text, it only says
    /// that there are subtitles in that language.
    pub const WEBVTT: &str = "urn:swarmcast:webvtt";
    /// The data is one frame of sound with its ADTS header, and the value is its track's id. Its track, layout
    /// or rate is not in the initialisation segment, which can change only at a keyframe.
    pub(crate) const ADTS: &str = "urn:swarmcast:adts";

    /// From the body of a box that comes before a chunk which begins at `chunk_start` ticks.
    pub(crate) fn parse(mut body: &[u8], chunk_start: i64) -> Option<Self> {
        let (version, _) = take_version_and_flags(&mut body)?;
        let early_names = if version == 0 { Some(take_names(&mut body)?) } else { None };
        let timescale = take_u32(&mut body).filter(|&it| it > 0)?;
        let ticks = |time: u64| u128::from(time) * TICKS_PER_S as u128 / u128::from(timescale);
        let time = i64::try_from(ticks(take_uint(&mut body, if version == 0 { 4 } else { 8 })?));
        let time = time.ok()?.checked_add(if version == 0 { chunk_start } else { 0 })?;
        let duration = Some(take_u32(&mut body)?).filter(|&it| it != UNKNOWN_DURATION);
        let duration = duration.and_then(|it| ticks(it.into()).try_into().ok());
        let id = take_u32(&mut body)?;
        let [scheme, value] = early_names.or_else(|| take_names(&mut body))?;
        let time = MediaTime::from_ticks(time);
        Some(Self { scheme, value, id, time, duration, data: body.into() })
    }

    /// A box of version 1, for a chunk that begins at `chunk_start`.
    pub(crate) fn to_box(&self, chunk_start: MediaTime) -> Vec<u8> {
        // The event's clock may have wrapped, and the chunk's does not.
        let time = (chunk_start.ticks() + self.time.ticks_after(chunk_start)).max(0).to_be_bytes();
        let head = words(&[1 << 24, TICKS_PER_S as u32]);
        let tail = words(&[self.duration.unwrap_or(UNKNOWN_DURATION), self.id]);
        let names = format!("{}\0{}\0", self.scheme, self.value);
        boxes::write(b"emsg", &[&head, &time, &tail, names.as_bytes(), &self.data])
    }
}

fn take_names(body: &mut &[u8]) -> Option<[String; 2]> {
    let mut take = || {
        let name = body.split_off(..=body.iter().position(|&byte| byte == 0)?)?;
        Some(String::from_utf8_lossy(&name[..name.len() - 1]).into_owned())
    };
    Some([take()?, take()?])
}
