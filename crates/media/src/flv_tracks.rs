//! Cuts saved FLV where its tracks change, since ffmpeg learns them only at a stream's start, and the
//! packager takes no other codec once it has begun. See journal 1862.

use std::mem;

use swarmcast_proto::Instant;

use crate::HeaderKeeper;
use crate::flv::{self, Role, Tag};

/// No more than this waits to see which tracks its group of pictures has.
const MAX_HELD_BYTES: usize = 32 << 20;
/// Fewer frames of sound than this before the first picture are only a muxer's lead.
const LONE_SOUND_FRAMES: usize = 50;
const AAC: [u8; 4] = *b"mp4a";

/// Some of a stream.
pub struct Stretch {
    /// When it began to come.
    pub came: Instant,
    /// Whole tags, if it is FLV.
    pub bytes: Vec<u8>,
    /// It begins another stream, with its headers.
    pub has_new_tracks: bool,
}

/// Takes any input, and passes all but FLV as it is.
#[derive(Default)]
pub struct FlvTrackCutter {
    /// The first bytes, until there are enough to tell.
    start: Vec<u8>,
    is_flv: Option<bool>,
    framer: flv::Framer,
    /// It has followed all that has been given out.
    headers: HeaderKeeper,
    has_begun: bool,
    /// The tags since the last keyframe.
    held: Vec<Stretch>,
    held_bytes: usize,
    held_has_new_tracks: bool,
    /// Of the sound, and of the picture.
    codecs: [Option<[u8; 4]>; 2],
    sound_frames: usize,
    /// A picture has come that is no keyframe, so the sound since then has not been alone.
    has_other_pictures: bool,
}

impl FlvTrackCutter {
    /// Takes bytes with when they came, or `None` at the end.
    pub fn push(&mut self, read: Option<(Instant, &[u8])>) -> Vec<Stretch> {
        let Some((came, bytes)) = read else { return self.release() };
        self.start.extend(bytes);
        if self.is_flv.is_none() && self.start.len() < flv::SIGNATURE.len() {
            return Vec::new();
        }
        let bytes = mem::take(&mut self.start);
        if !*self.is_flv.get_or_insert(bytes.starts_with(flv::SIGNATURE)) {
            return vec![Stretch { came, bytes, has_new_tracks: false }];
        }
        let (mut framer, mut out) = (mem::take(&mut self.framer), Vec::new());
        framer.push(came, &bytes, |tag| self.hold(tag, &mut out));
        self.framer = framer;
        out
    }

    fn hold(&mut self, tag: Tag<'_>, out: &mut Vec<Stretch>) {
        self.has_other_pictures |=
            tag.is_video() && matches!(tag.role(), Role::Frame { keyframe: false, .. });
        if let (Role::Frame { keyframe: true, .. }, Some(codec)) = (tag.role(), codec_of(tag)) {
            let old = self.codecs[usize::from(tag.is_video())];
            if tag.is_video() && (old.is_some() || self.sound_frames >= LONE_SOUND_FRAMES) {
                out.extend(self.release());
            }
            self.codecs[usize::from(tag.is_video())] = Some(codec);
            self.sound_frames += usize::from(!tag.is_video() && !self.has_other_pictures);
            let is_packaged = old.is_none() && self.codecs == [Some(AAC), Some(*b"avc1")];
            self.held_has_new_tracks |= old != Some(codec) && !(is_packaged && codec == AAC);
        }
        self.held_bytes += size_of::<Stretch>() + tag.whole.len();
        self.held.push(Stretch { came: tag.came, bytes: tag.whole.into(), has_new_tracks: false });
        if self.held_bytes > MAX_HELD_BYTES {
            out.extend(self.release());
        }
    }

    fn release(&mut self) -> Vec<Stretch> {
        let (mut held, is_new) =
            (mem::take(&mut self.held), mem::take(&mut self.held_has_new_tracks));
        let is_first = !held.is_empty() && !mem::replace(&mut self.has_begun, true);
        if is_first {
            self.headers.push(flv::HEADER);
        }
        let headers = self.headers.headers();
        held.iter().for_each(|it| _ = self.headers.push(&it.bytes));
        if self.codecs[1].is_none()
            && (!self.has_other_pictures || self.sound_frames >= LONE_SOUND_FRAMES)
        {
            // The packager would drop the sound while it waited for the picture that a header announces.
            held.retain(|it| u64::from(it.bytes[0]) != flv::VIDEO_TAG);
        }
        if let Some(first) = held.first_mut().filter(|_| is_first || is_new) {
            first.bytes.splice(..0, headers);
            first.has_new_tracks = !is_first;
        }
        self.held_bytes = 0;
        held
    }
}

/// A legacy codec goes by its number.
fn codec_of(tag: Tag<'_>) -> Option<[u8; 4]> {
    let first = *tag.whole.get(flv::TAG_HEADER_BYTES)?;
    let number = if tag.is_video() { first & 15 } else { first >> 4 };
    Some(tag.coded()?.codec.unwrap_or([0, 0, 0, number]))
}
