//! Finds the map of a stream's first program, among those of any others.

use std::mem;

use super::map::ProgramMap;
use super::mux::crc32;
use super::packet::{PAT_PID, Packet, length_at};

/// It fills a packet after the last section.
const STUFFING: u8 = 0xff;

/// Tells a table that was damaged on its way, by a wrong checksum that follows a right one.
/// Some muxers get every checksum wrong, and their tables must still be read.
#[derive(Default)]
pub(super) struct TableCheck {
    was_right: bool,
}

impl TableCheck {
    /// Takes each section of one table.
    pub fn is_damaged(&mut self, section: &[u8]) -> bool {
        let is_right = crc32(section) == 0;
        mem::replace(&mut self.was_right, is_right) && !is_right
    }
}

/// Joins the packets of one PID into maps. One may span several packets, and the next may begin where it ends.
#[derive(Default)]
pub(super) struct MapReader {
    check: TableCheck,
    /// The start of a section, and the packets that it came in.
    section: Vec<u8>,
    packets: Vec<u8>,
}

impl MapReader {
    /// The maps that end in this packet.
    pub fn push(&mut self, packet: Packet<'_>) -> Vec<ProgramMap> {
        let (end, mut rest) = match packet.payload() {
            [pointer, rest @ ..] if packet.starts_unit() => {
                rest.split_at(rest.len().min((*pointer).into()))
            }
            more => (more, &[][..]),
        };
        let mut maps = Vec::new();
        // A packet may be sent twice.
        if !(self.section.is_empty() || end.is_empty() || self.packets.ends_with(packet.0)) {
            maps.extend(self.extend(packet, &mut { end }));
        }
        while rest.first().is_some_and(|&table| table != STUFFING) {
            (self.section, self.packets) = Default::default();
            maps.extend(self.extend(packet, &mut rest));
        }
        maps
    }

    /// Takes as much of `bytes` as the open section lacks.
    fn extend(&mut self, packet: Packet<'_>, bytes: &mut &[u8]) -> Option<ProgramMap> {
        let (had, all) = (self.section.len(), mem::take(bytes));
        self.section.extend(all);
        self.packets.extend(packet.0);
        let len = 3 + length_at(self.section.get(1..3)?);
        *bytes = all.get(len - had..)?;
        self.section.truncate(len);
        let (section, packets) = (mem::take(&mut self.section), mem::take(&mut self.packets));
        ProgramMap::parse(section.clone(), packets).filter(|_| !self.check.is_damaged(&section))
    }
}

#[derive(Default)]
pub(crate) struct MapFinder {
    check: TableCheck,
    /// The program's number and its map's PID, by the last association table.
    program: Option<([u8; 2], u16)>,
    maps: MapReader,
}

impl MapFinder {
    /// Takes each packet in turn, and returns the map if that ends in it.
    pub fn push(&mut self, packet: Packet<'_>) -> Option<ProgramMap> {
        if packet.pid() == PAT_PID
            && !packet.whole_section().is_some_and(|it| self.check.is_damaged(it))
        {
            self.program = packet.first_program().or(self.program);
        }
        let (program, _) = self.program.filter(|&(_, pid)| packet.pid() == pid)?;
        self.maps.push(packet).into_iter().rfind(|it| it.is_current_map_of(program))
    }
}

/// The map among the tables with which these packets begin.
pub(crate) fn program_map(packets: &[u8]) -> Option<ProgramMap> {
    let mut finder = MapFinder::default();
    packets.as_chunks().0.iter().find_map(|packet| finder.push(Packet(packet)))
}

/// Those tables alone, for a new decoder. It ignores an association table that lacks its later packets.
pub(crate) fn program_tables(packets: &[u8]) -> Option<Vec<u8>> {
    let mut association = packets.as_chunks().0.iter().filter(|it| Packet(it).pid() == PAT_PID);
    let mut tables = association.next()?.to_vec();
    tables.extend(association.take_while(|it| !Packet(it).starts_unit()).flatten());
    tables.extend(program_map(packets)?.packets);
    Some(tables)
}
