//! Picks out the keyframes that go into a ladder. See journal 353.
//!
//! Two origins tell how far apart their feeds are by the keyframes that both have had. Each one's
//! ffmpeg makes different pictures of those, so only the encoder's own will do.

use std::sync::mpsc::SyncSender;

use swarmcast_media::{InputReader, KeyframeReader, Splitter, TsHandling};

use super::source::{Source, TimestampedBytes};

/// An FLV tag begins with this much of type, length and timestamp.
const TAG_HEADER_BYTES: usize = 11;

/// `input`, unchanged. The start of each keyframe's picture goes to `found`, if that has room.
pub fn tap_keyframes(input: impl Source, found: SyncSender<TimestampedBytes>) -> impl Source {
    let mut reader = Some(InputReader::new(TsHandling::Carry));
    let (mut keyframes, mut splitter) = (KeyframeReader::default(), Some(Splitter::default()));
    input.inspect(move |read| {
        let Ok((came, bytes)) = read else { return };
        let pieces = splitter.as_mut().and_then(|it| it.push(*came, bytes).ok());
        let Some(Ok(parts)) = reader.as_mut().map(|it| it.push(*came, bytes)) else {
            // It is FLV in a codec that only ffmpeg knows, so a tag's body stands for its picture.
            for piece in pieces.into_iter().flatten().filter(|it| it.start.is_some()) {
                let body = piece.bytes.get(TAG_HEADER_BYTES..).filter(|_| !piece.lacks_picture);
                body.into_iter().for_each(|body| _ = found.try_send((piece.came, body.into())));
            }
            return reader = None;
        };
        splitter.take_if(|_| !parts.is_empty());
        for part in parts.iter().filter(|it| it.rendition == 0) {
            keyframes.push(part).into_iter().for_each(|keyframe| _ = found.try_send(keyframe));
        }
    })
}
