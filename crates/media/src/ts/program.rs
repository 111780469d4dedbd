//! Finds the map of a stream's first program, among those of any others.

use super::mux::crc32;
use super::packet::{PAT_PID, Packet};

/// Tells a table that was damaged on its way, by a wrong checksum that follows a right one.
/// Some muxers get every checksum wrong, and their tables must still be read.
#[derive(Default)]
pub(super) struct TableCheck {
    /// For the association table and the map.
    was_right: [bool; 2],
}

impl TableCheck {
    /// Takes each packet that has the PID of either table.
    pub fn is_damaged(&mut self, packet: Packet<'_>) -> bool {
        let Some(is_right) = packet.whole_section().map(|it| crc32(it) == 0) else { return false };
        let was_right = &mut self.was_right[usize::from(packet.pid() != PAT_PID)];
        std::mem::replace(was_right, is_right) && !is_right
    }
}

#[derive(Default)]
pub(super) struct MapFinder {
    check: TableCheck,
    /// The program's number and its map's PID, by the last association table.
    program: Option<([u8; 2], u16)>,
}

impl MapFinder {
    /// Takes each packet in turn.
    pub fn is_map(&mut self, packet: Packet<'_>) -> bool {
        if packet.pid() == PAT_PID && !self.check.is_damaged(packet) {
            self.program = packet.first_program().or(self.program);
        }
        self.program.is_some_and(|(it, pid)| {
            packet.pid() == pid && packet.is_current_map_of(it) && !self.check.is_damaged(packet)
        })
    }
}

/// The map among the tables with which these packets begin.
pub(crate) fn program_map(packets: &[u8]) -> Option<Packet<'_>> {
    let mut finder = MapFinder::default();
    packets.as_chunks().0.iter().map(Packet).find(|&packet| finder.is_map(packet))
}
