//! Finds the map of a stream's first program, among those of any others.

use super::packet::{PAT_PID, Packet};

#[derive(Default)]
pub(super) struct MapFinder {
    /// The program's number and its map's PID, by the last association table.
    program: Option<([u8; 2], u16)>,
}

impl MapFinder {
    /// Takes each packet in turn.
    pub fn is_map(&mut self, packet: Packet<'_>) -> bool {
        if packet.pid() == PAT_PID {
            self.program = packet.first_program().or(self.program);
        }
        self.program.is_some_and(|(it, pid)| packet.pid() == pid && packet.is_current_map_of(it))
    }
}

/// The map among the tables with which these packets begin.
pub(crate) fn program_map(packets: &[u8]) -> Option<Packet<'_>> {
    let mut finder = MapFinder::default();
    packets.as_chunks().0.iter().map(Packet).find(|&packet| finder.is_map(packet))
}
