//! Writes a media playlist (RFC 8216, section 4.3.3, and its low-latency extension), for origins and viewers alike.

use std::fmt::{Arguments, Display, Write};
use std::time::{Duration, SystemTime};

/// A media playlist that is being written, oldest segment first.
pub struct MediaPlaylist(String);

/// What a playlist says before its first segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Head {
    /// No segment rounds to more whole seconds than this.
    pub target: Duration,
    /// The first segment's media sequence number.
    pub number: u64,
    /// Its discontinuity sequence number, less any discontinuity that is written before it.
    pub breaks: u64,
    /// How far into the playlist a newcomer is to begin, unless that is left to it.
    pub start: Option<Duration>,
    /// Only a low-latency playlist has any.
    pub parts: Option<PartTerms>,
}

/// What a low-latency playlist says of its parts.
#[derive(Clone, Copy, Debug)]
pub struct PartTerms {
    /// None is longer.
    pub target: Duration,
    /// How far behind the newest players are to stay.
    pub hold_back: Duration,
}

impl MediaPlaylist {
    /// Every playlist begins so.
    pub const FIRST_LINE: &str = "#EXTM3U\n";
    /// One to which no more will be added ends so.
    pub const LAST_LINE: &str = "#EXT-X-ENDLIST\n";

    /// One with no segments yet.
    pub fn new(Head { target, number, breaks, start, parts }: Head) -> Self {
        let (mut playlist, target) = (Self(Self::FIRST_LINE.into()), target.as_secs());
        playlist.line(format_args!("#EXT-X-VERSION:{}", if parts.is_some() { 6 } else { 3 }));
        playlist.line(format_args!("#EXT-X-TARGETDURATION:{target}"));
        playlist.line(format_args!("#EXT-X-MEDIA-SEQUENCE:{number}"));
        playlist.line(format_args!("#EXT-X-DISCONTINUITY-SEQUENCE:{breaks}"));
        if let Some(start) = start {
            playlist.line(format_args!("#EXT-X-START:TIME-OFFSET={:.3}", start.as_secs_f64()));
        }
        if let Some(parts) = parts {
            let (most, hold_back) = (parts.target.as_secs_f64(), parts.hold_back.as_secs());
            playlist.line(format_args!("#EXT-X-PART-INF:PART-TARGET={most:.3}"));
            playlist.line(format_args!(
                "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,HOLD-BACK={},PART-HOLD-BACK={hold_back}",
                3 * target
            ));
        }
        playlist
    }

    /// Comes before a segment or its parts. It says whether its timestamps begin afresh, and may give its `date`.
    pub fn begin(&mut self, follows_break: bool, date: Option<SystemTime>) {
        if follows_break {
            self.line(format_args!("#EXT-X-DISCONTINUITY"));
        }
        if let Some(date) = date.map(humantime::format_rfc3339_millis) {
            self.line(format_args!("#EXT-X-PROGRAM-DATE-TIME:{date}"));
        }
    }

    /// Lists a segment, whose duration is given to the millisecond if that is exact, and otherwise to a tenth of one.
    pub fn segment(&mut self, duration: Duration, address: impl Display) {
        let digits = if duration.subsec_micros().is_multiple_of(1_000) { 3 } else { 4 };
        self.line(format_args!("#EXTINF:{:.digits$},\n{address}", duration.as_secs_f64()));
    }

    /// Lists a segment that has no video.
    pub fn gap(&mut self, duration: Duration, address: impl Display) {
        self.line(format_args!("#EXT-X-GAP"));
        self.segment(duration, address);
    }

    /// Lists a part of the next segment.
    pub fn part(&mut self, duration: Duration, address: impl Display, begins_at_keyframe: bool) {
        let (seconds, mark) =
            (duration.as_secs_f64(), if begins_at_keyframe { ",INDEPENDENT=YES" } else { "" });
        self.line(format_args!("#EXT-X-PART:DURATION={seconds:.3},URI=\"{address}\"{mark}"));
    }

    /// Names the part that is growing.
    pub fn next_part(&mut self, address: impl Display) {
        self.line(format_args!("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{address}\""));
    }

    /// Its text.
    pub fn finish(self, is_ended: bool) -> String {
        self.0 + if is_ended { Self::LAST_LINE } else { "" }
    }

    fn line(&mut self, text: Arguments<'_>) {
        writeln!(self.0, "{text}").expect("it is written to memory");
    }
}
