//! How HLS players differ, as far as their requests show. No one answer suits all: see journal 2853 and 2855.

use swarmcast_proto::TimeDelta;

/// hls.js waits 10 s for a playlist, and ExoPlayer 8 s.
const SHORT_PATIENCE: TimeDelta = TimeDelta::secs(5);
/// ffmpeg waits for ever, but ends after 100 playlists with nothing new. They must outlast half-time.
const LONG_PATIENCE: TimeDelta = TimeDelta::secs(30);

#[derive(Clone, Copy, Debug)]
pub struct UserAgent {
    /// It may show nothing of a segment that has no keyframe, as Shaka does.
    pub is_browser: bool,
    /// It fails on a live playlist of fewer than three segments, as Chromium's own does.
    pub counts_segments: bool,
    /// How long its request for a playlist may be held.
    pub patience: TimeDelta,
    /// It may give up on a playlist that has not changed, as ExoPlayer does after 3.5 target durations. So it is
    /// held until there is news, and sent a blank line whenever its `patience` runs out. See journal 4850.
    pub minds_repeats: bool,
    /// It loses pictures if a segment is held back, however much it has in hand, as VLC does. See journal 7413.
    pub cannot_wait: bool,
}

impl UserAgent {
    /// Players that are built on ffmpeg have names of their own, but all send `Icy-MetaData`.
    /// Chromium's own player differs from a page's script in the `encodings` that it accepts for a playlist.
    pub fn new(name: &str, sends_icy: bool, encodings: &str) -> Self {
        let is_chromiums = encodings.contains("identity;q=1");
        let is_ffmpeg = sends_icy && !name.contains("GStreamer");
        // VLC goes on sooner if it is not answered in a stall. See journal 73.
        let is_patient = is_ffmpeg || name.contains("VLC");
        let is_browser = name.starts_with("Mozilla/");
        Self {
            cannot_wait: name.contains("VLC"),
            counts_segments: is_chromiums,
            is_browser,
            minds_repeats: !is_browser && !is_patient,
            patience: if is_patient { LONG_PATIENCE } else { SHORT_PATIENCE },
        }
    }
}
