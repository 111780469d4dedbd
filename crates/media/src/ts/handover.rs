//! Keeps the first sound of an ffmpeg that takes a ladder over between keyframes. See journal 631.
//!
//! It is given the input again from a keyframe, so its sound begins before its first picture.
//! The packager takes no sound before a picture, so that is moved to just after it.

use super::Packet;
use crate::frame::MAX_AUDIO_TRACKS;

/// ffmpeg numbers its output from here: the renditions, and then the sound.
pub(super) const FIRST_PID: u16 = 0x100;
/// The packager has certainly had a rendition's first picture once this many have begun.
pub(super) const PICTURES_TO_AWAIT: usize = 3;
/// If the picture stops, no more sound than this waits for it.
pub(super) const MAX_HELD_BYTES: usize = 1 << 20;

/// Follows the output of one ffmpeg.
pub struct SoundHandover {
    renditions: usize,
    awaited_pictures: usize,
    held: Vec<u8>,
}

impl SoundHandover {
    /// Unless it `takes_over` from another, its output is left as it is.
    pub fn new(renditions: usize, takes_over: bool) -> Self {
        let awaited_pictures = PICTURES_TO_AWAIT * renditions * usize::from(takes_over);
        Self { renditions, awaited_pictures, held: Vec::new() }
    }

    /// Takes whole packets, and returns those that are to go on now.
    pub fn apply(&mut self, packets: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(packets.len());
        for packet in packets.as_chunks().0.iter().map(Packet) {
            let nth = usize::from(packet.pid().wrapping_sub(FIRST_PID));
            let is_sound = (self.renditions..self.renditions + MAX_AUDIO_TRACKS).contains(&nth);
            if is_sound { &mut self.held } else { &mut out }.extend(packet.0);
            let is_picture = nth < self.renditions && packet.starts_pes();
            self.awaited_pictures = self.awaited_pictures.saturating_sub(is_picture.into());
            if self.awaited_pictures == 0 || self.held.len() > MAX_HELD_BYTES {
                out.append(&mut self.held);
            }
        }
        out
    }
}
