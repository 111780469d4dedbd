//! Carries a ladder's sound over from one ffmpeg to the next, with no frame lost or repeated. See journal 631.
//!
//! The next is given the input again from a keyframe, so its sound begins well before its first picture.
//! The packager takes no sound before a picture, so what is new of that is moved to just after it.

use std::collections::{BTreeMap, BTreeSet};

use super::Packet;
use crate::MediaTime;
use crate::frame::millis;

/// ffmpeg numbers its output from here: the renditions, and then the sound.
const FIRST_PID: u16 = 0x100;
/// The packager has certainly had a rendition's first picture once this many have begun.
const PICTURES_TO_AWAIT: usize = 3;
/// Two encoders' frames do not line up. One is new if it begins over half a frame after the last.
const HALF_FRAME_TICKS: i64 = millis(11);
/// If the picture stops, no more sound than this waits for it.
const MAX_HELD_BYTES: usize = 1 << 20;

/// Follows the output of each of an input's ffmpegs in turn.
#[derive(Default)]
pub struct SoundHandover {
    renditions: usize,
    /// The input's id for each sound track that this ffmpeg puts out.
    ids: Vec<u32>,
    /// When the last frame of each began, by that id.
    last_frames: BTreeMap<u32, MediaTime>,
    /// The PIDs whose present frame came from the last ffmpeg too.
    repeating: BTreeSet<u16>,
    awaited_pictures: usize,
    held: Vec<u8>,
}

impl SoundHandover {
    /// Another ffmpeg begins, with sound from the input's tracks that have these `ids`.
    /// Unless it `takes_over` from the last one, its output is left as it is.
    pub fn begin(&mut self, renditions: usize, ids: Vec<u32>, takes_over: bool) {
        let earlier = std::mem::take(self);
        (self.renditions, self.ids) = (renditions, ids);
        if takes_over {
            self.last_frames = earlier.last_frames;
            self.awaited_pictures = PICTURES_TO_AWAIT * renditions;
            let pids = (FIRST_PID + renditions as u16..).zip(&self.ids);
            self.repeating
                .extend(pids.filter(|it| self.last_frames.contains_key(it.1)).map(|it| it.0));
        }
    }

    /// Takes whole packets, and returns those that are to go on now.
    pub fn apply(&mut self, packets: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(packets.len());
        for packet in packets.as_chunks().0.iter().map(Packet) {
            let (pid, times) = (packet.pid(), packet.dts_and_pts());
            let nth = usize::from(pid.wrapping_sub(FIRST_PID));
            let Some(&id) = nth.checked_sub(self.renditions).and_then(|it| self.ids.get(it)) else {
                let is_picture = nth < self.renditions && times.is_some();
                self.awaited_pictures = self.awaited_pictures.saturating_sub(is_picture.into());
                out.extend(packet.0);
                continue;
            };
            if let Some(time) = times.map(|(_, pts)| MediaTime::from_ticks(pts)) {
                if self
                    .last_frames
                    .get(&id)
                    .is_none_or(|&it| time.ticks_after(it) > HALF_FRAME_TICKS)
                {
                    self.repeating.remove(&pid);
                }
                if !self.repeating.contains(&pid) {
                    self.last_frames.insert(id, time);
                }
            }
            if !self.repeating.contains(&pid) {
                self.held.extend(packet.0);
            }
            if self.awaited_pictures == 0 || self.held.len() > MAX_HELD_BYTES {
                out.append(&mut self.held);
            }
        }
        if self.awaited_pictures == 0 {
            out.append(&mut self.held);
        }
        out
    }
}
