//! Closes the jumps in one encoder's timestamps, for a recording. A stream with none is not changed.

use swarmcast_proto::Instant;

use super::{Packet, Restamper, program_map};
use crate::jumps::JumpCloser;

/// The program clock counts as a track, under a number that no PID has.
const CLOCK_TRACK: u32 = 1 << 16;

pub struct Retimer {
    jumps: JumpCloser,
    shifter: Restamper,
    /// What the shifter adds now.
    offset: i64,
    picture: Option<u16>,
    sounds: Vec<u16>,
}

impl Retimer {
    pub fn new() -> Self {
        let (jumps, shifter) = (JumpCloser::with_leaps(), Restamper::default());
        Self { jumps, shifter, offset: 0, picture: None, sounds: Vec::new() }
    }

    /// Rewrites whole packets, which begin with the program tables if they have a `keyframe`.
    pub fn apply(&mut self, came: Instant, packets: &mut [u8], keyframe: bool) {
        if let Some(map) = keyframe.then(|| program_map(packets)).flatten() {
            self.picture = map.leading_pid();
            self.sounds = map.sound_streams().map(|(_, pid)| pid).collect();
        }
        for packet in packets.as_chunks_mut().0 {
            let offset = self.offset_for(came, Packet(packet));
            self.shifter.move_back(std::mem::replace(&mut self.offset, offset) - offset);
            self.shifter.apply(packet);
        }
    }

    fn offset_for(&mut self, came: Instant, packet: Packet<'_>) -> i64 {
        let pid = packet.pid();
        match (packet.dts_and_pts(), packet.pcr()) {
            (Some((dts, _)), _) if Some(pid) == self.picture => self.jumps.on_picture(came, dts),
            (Some((dts, _)), _) if self.sounds.contains(&pid) => {
                self.jumps.on_sound(pid.into(), came, dts)
            }
            (_, Some(pcr)) => {
                self.jumps.on_sound(CLOCK_TRACK, came, pcr.as_micros() as i64 * 9 / 100)
            }
            _ => self.jumps.offset(),
        }
    }
}
