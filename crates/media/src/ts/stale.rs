//! Leaves out of a ladder the pictures that ffmpeg held through a still. See journal 1033.
//!
//! The sound has gone on without them, so by the time that they come out they are too old to show.

use super::Packet;
use super::handover::FIRST_PID;
use crate::MediaTime;

/// Follows the output of one ffmpeg.
pub struct StalePictures(Vec<Rendition>);

#[derive(Clone, Default)]
struct Rendition {
    until: Option<MediaTime>,
    is_dropping: bool,
    /// Taken from each continuity counter, so that no packet seems to have been lost.
    dropped_packets: u8,
}

impl StalePictures {
    /// For a ladder with so many renditions.
    pub fn new(renditions: usize) -> Self {
        Self(vec![Rendition::default(); renditions])
    }

    /// Drops the pictures that are shown up to this time, and those after them up to a keyframe.
    pub fn drop_until(&mut self, time: MediaTime) {
        self.0.iter_mut().for_each(|it| it.until = Some(time));
    }

    /// Takes whole packets, and returns those that are kept.
    pub fn apply(&mut self, packets: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(packets.len());
        for mut bytes in packets.as_chunks().0.iter().copied() {
            let packet = Packet(&bytes);
            if let Some(it) = self.0.get_mut(usize::from(packet.pid().wrapping_sub(FIRST_PID))) {
                if let Some((_, pts)) = packet.dts_and_pts() {
                    let time = MediaTime::from_ticks(pts);
                    it.until.take_if(|until| time.ticks_after(*until) > 0);
                    it.is_dropping =
                        it.until.is_some() || (it.is_dropping && !packet.is_random_access());
                }
                if it.is_dropping {
                    it.dropped_packets =
                        it.dropped_packets.wrapping_add((!packet.payload().is_empty()).into());
                    continue;
                }
                bytes[3] = bytes[3] & 0xf0 | bytes[3].wrapping_sub(it.dropped_packets) & 15;
            }
            out.extend(bytes);
        }
        out
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ts::samples::{AUDIO_PID, VIDEO_PID, pes};

    #[test]
    fn pictures_go_on_from_the_first_keyframe_that_is_not_stale() {
        let mut stale = StalePictures::new(1);
        stale.drop_until(MediaTime::from_ticks(3));
        let mut kept = |pid| {
            let is_kept =
                |&n: &u64| !stale.apply(&pes(pid, n % 3 == 0, Some((n, n)), &[0; 400])).is_empty();
            Vec::from_iter((1..8).filter(is_kept))
        };
        assert_eq!(kept(AUDIO_PID).len(), 7);
        assert_eq!(kept(VIDEO_PID), [6, 7]);
    }
}
