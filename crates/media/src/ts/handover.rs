//! Keeps the sound that a ladder's ffmpeg puts out before its first picture. See journals 631 and 825.
//!
//! One that takes over between keyframes is given the input again from the last, and any holds its
//! first few slides while their sound goes by. Nothing is read before a picture, so that is moved to just after it.

use super::{PACKET_BYTES, Packet};
use crate::MediaTime;
use crate::frame::MAX_AUDIO_TRACKS;

/// ffmpeg numbers its output from here: the renditions, and then the sound.
pub(super) const FIRST_PID: u16 = 0x100;
/// The packager has certainly had a rendition's first picture once this many have begun.
pub(super) const PICTURES_TO_AWAIT: usize = 3;
/// If the picture stops, no more sound than this waits for it. That is a quarter of an hour of one
/// track, since ffmpeg holds five slides however far apart they are.
pub(super) const MAX_HELD_BYTES: usize = 16 << 20;

/// Follows the output of one ffmpeg.
pub struct SoundHandover {
    renditions: usize,
    awaited_pictures: usize,
    held: Vec<u8>,
    takes_over: bool,
    /// It takes over from no other, and has put out no picture yet.
    is_starting: bool,
}

impl SoundHandover {
    /// Unless it `takes_over` from another, sound that is due before its first picture is not kept.
    pub fn new(renditions: usize, takes_over: bool) -> Self {
        // By the second slide the packager would have stopped waiting for sound.
        let awaited_pictures = if takes_over {
            PICTURES_TO_AWAIT * renditions
        } else {
            renditions + usize::from(renditions > 0)
        };
        Self {
            renditions,
            awaited_pictures,
            held: Vec::new(),
            takes_over,
            is_starting: !takes_over,
        }
    }

    /// It begins at the keyframe where another ended, so sound that was muxed behind its picture is its to keep.
    pub fn keep_early_sound(&mut self) {
        self.is_starting = false;
    }

    /// Takes whole packets, and returns those that are to go on now.
    pub fn apply(&mut self, packets: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(packets.len());
        // Sound that went into the middle of a picture, or after a keyframe's tables, could part them.
        let mut end_of_picture = 0;
        for packet in packets.as_chunks().0.iter().map(Packet) {
            let nth = usize::from(packet.pid().wrapping_sub(FIRST_PID));
            let is_sound = (self.renditions..self.renditions + MAX_AUDIO_TRACKS).contains(&nth);
            if let Some((dts, _)) = packet.dts_and_pts().filter(|_| nth < self.renditions) {
                self.on_picture(MediaTime::from_ticks(dts));
            }
            // Sound after every rendition's first picture shows as well as a second slide that those are whole.
            if is_sound && self.awaited_pictures == 1 && !self.takes_over {
                self.awaited_pictures = 0;
            }
            if self.awaited_pictures == 0 || self.held.len() > MAX_HELD_BYTES {
                out.splice(end_of_picture..end_of_picture, self.held.drain(..));
                end_of_picture = out.len();
            }
            if is_sound && self.awaited_pictures > 0 { &mut self.held } else { &mut out }
                .extend(packet.0);
            if nth < self.renditions {
                end_of_picture = out.len();
            }
        }
        out
    }

    fn on_picture(&mut self, time: MediaTime) {
        self.awaited_pictures = self.awaited_pictures.saturating_sub(1);
        if std::mem::take(&mut self.is_starting) {
            let is_due = |(dts, _)| MediaTime::from_ticks(dts).ticks_after(time) >= 0;
            let packets = self.held.as_chunks().0.iter().map(Packet);
            let earlier = packets.take_while(|it| !it.dts_and_pts().is_some_and(is_due)).count();
            self.held.drain(..earlier * PACKET_BYTES);
            self.awaited_pictures *= usize::from(!self.held.is_empty());
        }
    }
}
