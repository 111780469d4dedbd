//! Picks out the keyframes that go into a ladder. See journal 353.
//!
//! Two origins tell how far apart their feeds are by the keyframes that both have had. Each one's
//! ffmpeg makes different pictures of those, so only the encoder's own will do.

use std::sync::mpsc::SyncSender;

use swarmcast_media::{InputReader, KeyframeReader, TsHandling};

use super::source::{Source, TimestampedBytes};

/// `input`, unchanged. The start of each keyframe's picture goes to `found`, if that has room.
pub fn tap_keyframes(input: impl Source, found: SyncSender<TimestampedBytes>) -> impl Source {
    let mut reader = Some(InputReader::new(TsHandling::Carry));
    let mut keyframes = KeyframeReader::default();
    input.inspect(move |read| {
        let Ok((came, bytes)) = read else { return };
        // ffmpeg knows codecs that we do not, so an error here ends only the search.
        let Some(Ok(parts)) = reader.as_mut().map(|it| it.push(*came, bytes)) else {
            return reader = None;
        };
        for part in parts.iter().filter(|it| it.rendition == 0) {
            keyframes.push(part).into_iter().for_each(|keyframe| _ = found.try_send(keyframe));
        }
    })
}
