//! Marks where a player can start: at program tables that a keyframe follows.
//!
//! The mark belongs on the tables, so packets are held from there until the keyframe shows itself.

use std::mem;

use super::Chunk;
use super::packet::{PAT_PID, Packet, Track};
use super::program::{MapReader, TableCheck};

/// Half a second, the longest gap between tables that DVB allows, at 16 Mbit/s.
const LONGEST_HOLD_BYTES: usize = 1_000_000;
/// Keyframes in a row that must come straight after tables before a muxer is trusted again.
const KEYFRAMES_TO_REGAIN_TRUST: u8 = 8;

#[derive(Default)]
pub(super) struct RandomAccessDetector {
    check: TableCheck,
    map_pid: Option<u16>,
    maps: MapReader,
    track: Option<Track>,
    hold: Hold,
    held: Vec<u8>,
    /// Where in the input the first of them began.
    pub held_from: Option<u64>,
    /// A later PAT among them, which no PMT has followed yet: where it is in `held`, and in the input.
    next_association: Option<(usize, u64)>,
    /// Most muxers put tables straight before each keyframe, so one other frame ends the hold.
    /// While that is in doubt, packets are held from one set of tables to the next.
    doubt: u8,
    started: bool,
    ready: Vec<Chunk>,
}

/// What the held packets contain.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Hold {
    #[default]
    Nothing,
    Association,
    Tables,
    TablesAndFrames,
}

impl RandomAccessDetector {
    pub fn push(&mut self, packet: Packet<'_>, place: u64) {
        let pid = packet.pid();
        if pid == PAT_PID
            && let Some(map_pid) = packet.program_map_pid()
            && !packet.whole_section().is_some_and(|it| self.check.is_damaged(it))
        {
            // A keyframe may come before the next PMT, and would then need the tables that are held.
            if self.has_tables() && self.map_pid == Some(map_pid) {
                self.next_association = Some((self.held.len(), place));
            } else {
                self.release(false);
                (self.map_pid, self.hold) = (Some(map_pid), Hold::Association);
            }
        } else if Some(pid) == self.map_pid
            && let Some(track) = self.maps.push(packet).iter().find_map(|it| it.leading_track())
        {
            self.track = Some(track);
            if let Some((at, place)) = self.next_association {
                let later = self.held.split_off(at);
                self.release(false);
                (self.held, self.held_from, self.hold) = (later, Some(place), Hold::Association);
            }
            if self.hold == Hold::Association {
                self.hold = Hold::Tables;
            }
        }
        self.held.extend_from_slice(packet.0);
        self.held_from.get_or_insert(place);
        if let Some(track) = self.track.filter(|track| track.pid == pid && packet.starts_unit()) {
            self.on_frame(packet.starts_keyframe(track));
        }
        if self.hold == Hold::Nothing || self.held.len() > LONGEST_HOLD_BYTES {
            self.release(false);
        }
    }

    pub fn take(&mut self) -> Vec<Chunk> {
        mem::take(&mut self.ready)
    }

    /// Everything that is left; `None` if there never was a start.
    pub fn finish(&mut self) -> Option<Vec<Chunk>> {
        self.release(false);
        self.started.then(|| self.take())
    }

    fn has_tables(&self) -> bool {
        matches!(self.hold, Hold::Tables | Hold::TablesAndFrames)
    }

    fn on_frame(&mut self, keyframe: bool) {
        if keyframe {
            self.doubt = match self.hold {
                Hold::Tables => self.doubt.saturating_sub(1),
                _ => KEYFRAMES_TO_REGAIN_TRUST,
            };
            self.release(self.has_tables());
        } else if self.started && self.doubt == 0 {
            self.release(false);
        } else if self.hold == Hold::Tables {
            self.hold = Hold::TablesAndFrames;
        }
    }

    fn release(&mut self, keyframe: bool) {
        (self.hold, self.held_from, self.next_association) = (Hold::Nothing, None, None);
        self.started |= keyframe;
        match self.ready.last_mut() {
            _ if self.held.is_empty() => {}
            Some(chunk) if !keyframe => chunk.packets.append(&mut self.held),
            _ => self.ready.push(Chunk { packets: mem::take(&mut self.held), keyframe }),
        }
    }
}
