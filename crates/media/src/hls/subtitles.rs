//! Makes one segment of WebVTT (RFC 8216, section 3.5).

use std::fmt::Write;

use super::{LEAD_TICKS, Source};
use crate::TimedEvent;
use crate::frame::millis;
use crate::mp4::Kind;

/// Timestamps in MPEG-TS wrap here.
const WRAP_TICKS: i64 = 1 << 33;

impl Source {
    /// The subtitles in one language. A cue is repeated at each keyframe, with a time that may differ
    /// a little, and a player would show both. So each is cut to the segment's own time.
    pub fn subtitles(&self, is_language: impl Fn(&str) -> bool) -> String {
        let (mut cues, mut span) = (Vec::<TimedEvent>::new(), None);
        self.for_each_chunk(|chunk, _, is_in_body| {
            for event in chunk.events() {
                let is_wanted = event.scheme == TimedEvent::WEBVTT && is_language(&event.value);
                if is_wanted && !event.data.is_empty() && cues.iter().all(|it| it.id != event.id) {
                    cues.push(event);
                }
            }
            let own = chunk.span(Kind::Video).or(chunk.span(Kind::Audio)).filter(|_| is_in_body);
            own.inspect(|own| span.get_or_insert(own.clone()).end = own.end);
        });
        let span = span.unwrap_or_default();
        let wrapped =
            |ticks: i64| (span.start + LEAD_TICKS).rem_euclid(WRAP_TICKS) + ticks - span.start;
        let mut text = String::from("WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n");
        for cue in cues {
            let start = cue.time.ticks();
            let end = start.saturating_add(cue.duration.unwrap_or(0).into()).min(span.end);
            let start = start.max(span.start);
            if start < end {
                let [start, end] = [start, end].map(|it| timestamp(wrapped(it)));
                let words = String::from_utf8_lossy(&cue.data);
                let _ = writeln!(text, "\n{start} --> {end}\n{}", words.trim());
            }
        }
        text + "\n"
    }
}

fn timestamp(ticks: i64) -> String {
    let ms = ticks / millis(1);
    format!(
        "{:02}:{:02}:{:02}.{:03}",
        ms / 3_600_000,
        ms / 60_000 % 60,
        ms / 1_000 % 60,
        ms % 1_000
    )
}
