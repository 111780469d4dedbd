//! What ffmpeg says: which tracks its input has, and why it failed.

use std::fmt;
use std::io::{BufRead, BufReader, Read};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use super::look::Look;

/// The cause of a failure comes a line or two before ffmpeg's last.
const KEPT_ERRORS: usize = 3;
const ROLES: [&str; 5] =
    ["(comment)", "(visual impaired)", "(hearing impaired)", "(descriptions)", "(clean effects)"];

/// One track of the input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Track {
    number: u32,
    /// Its PID, or its id in MP4. Unlike its number, that is the same for every ffmpeg. FLV has none.
    pub id: Option<u32>,
    language: Option<String>,
    pub kind: Kind,
    /// ffmpeg's name for it.
    pub codec: String,
    /// It is sound that had not begun when ffmpeg stopped looking, and so is left out.
    pub is_unheard: bool,
    pub is_default: bool,
    /// It is marked as commentary, audio description or the like.
    pub has_role: bool,
    pub look: Look,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Video,
    Audio,
    Subtitles,
    Data,
}

impl Track {
    /// From a line such as `Stream #0:1[0x101](eng): Audio: aac (LC), 48000 Hz`.
    fn parse(line: &str) -> Option<Self> {
        let (label, description) = line.strip_prefix("Stream #0:")?.split_once(": ")?;
        let (kind, details) = description.split_once(": ")?;
        let kind = match kind {
            "Video" if !details.contains("(attached pic)") => Kind::Video,
            "Audio" => Kind::Audio,
            "Subtitle" => Kind::Subtitles,
            _ => Kind::Data,
        };
        let language = label.split(['(', ')']).nth(1).filter(|&it| it != "und");
        let id = label.split(['[', ']']).nth(1);
        Some(Self {
            number: label.split(['[', '(']).next()?.parse().ok()?,
            id: id.and_then(|it| u32::from_str_radix(it.strip_prefix("0x")?, 16).ok()),
            language: language.map(Into::into),
            kind,
            codec: details.split([' ', ',']).next()?.into(),
            is_unheard: details.contains(", 0 channels"),
            is_default: details.contains("(default)"),
            has_role: ROLES.iter().any(|it| details.contains(it)),
            look: Look::parse(details),
        })
    }
}

impl fmt::Display for Track {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            Kind::Video => "video",
            Kind::Audio => "sound",
            Kind::Subtitles => "subtitles",
            Kind::Data => "data",
        };
        let language = self.language.as_ref().map_or(String::new(), |it| format!(", {it}"));
        write!(f, "track {} ({kind} in {}{language})", self.number, self.codec)
    }
}

/// Follows a log that was written with `-loglevel level+info`.
pub struct Log {
    tracks: Arc<OnceLock<Vec<Track>>>,
    last_error: Option<JoinHandle<Option<String>>>,
}

impl Log {
    pub fn follow(log: impl Read + Send + 'static) -> Self {
        let tracks = Arc::new(OnceLock::new());
        let listed = Arc::clone(&tracks);
        let last_error = thread::spawn(move || {
            let (mut tracks, mut errors) = (Vec::<Track>::new(), Vec::new());
            for line in BufReader::new(log).split(b'\n').map_while(Result::ok) {
                let line = String::from_utf8_lossy(&line);
                match line.strip_prefix("[info] ").map(str::trim_start) {
                    Some(it) if it.starts_with("Output #") || it.starts_with("Stream mapping") => {
                        listed.get_or_init(|| tracks.clone());
                    }
                    Some(it) => {
                        tracks.extend(Track::parse(it));
                        tracks.last_mut().into_iter().for_each(|track| track.look.note(it));
                    }
                    None => {
                        let error = line.split_once("[error] ").or(line.split_once("[fatal] "));
                        let text = error.map(|(_, text)| text.trim_end_matches([' ', '-']));
                        errors.extend(text.filter(|it| !it.is_empty()).map(String::from));
                        errors.dedup();
                        errors.drain(..errors.len().saturating_sub(KEPT_ERRORS));
                    }
                }
            }
            listed.get_or_init(|| tracks);
            Some(errors.join("; ")).filter(|it| !it.is_empty())
        });
        Self { tracks, last_error: Some(last_error) }
    }

    /// The input's tracks. It waits for the list, which ffmpeg prints before its first output.
    pub fn tracks(&self) -> &[Track] {
        self.tracks.wait()
    }

    /// It waits for the end of the log.
    pub fn last_error(&mut self) -> String {
        let last_error = self.last_error.take().and_then(|reader| reader.join().ok()?);
        last_error.unwrap_or_else(|| "nothing".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_inputs_tracks_and_the_last_error_are_picked_out() {
        let mut log = Log::follow(
            &b"[info] Input #0, mpegts, from 'pipe:0':
[info]   Stream #0:0[0x100](und): Video: av1 (Main) (av01 / 0x31307661), yuv420p
[info]   Stream #0:1(fra): Audio: aac, 48000 Hz
[info]   Stream #0:2: Video: mjpeg, 90k tbn (attached pic)
[info] Stream mapping:
[info]   Stream #0:0: Video: h264, yuv420p
[mpegts @ 0x55] [error] It broke
[error] Error initializing output stream 0:1 -- 
[error] 
[info] Conversion failed!"[..],
        );
        assert_eq!(
            Vec::from_iter(log.tracks().iter().map(Track::to_string)),
            ["track 0 (video in av1)", "track 1 (sound in aac, fra)", "track 2 (data in mjpeg)"]
        );
        assert_eq!(log.last_error(), "It broke; Error initializing output stream 0:1");
    }
}
