//! Keeps each track on its PID when another muxer takes over, since few players follow a track to
//! another. See journal 1865.

use std::collections::BTreeMap;

use super::mux::crc32;
use super::packet::{length_at, pid_at};
use super::{PACKET_BYTES, PAT_PID, Packet, program_map};
use crate::frame::Language;

/// No real program has more.
const MAX_STREAMS: usize = 64;

/// The first muxer's bytes pass unchanged.
#[derive(Default)]
pub(super) struct PidKeeper {
    /// The type, PID and language of each stream that has been put out, as it was at first.
    streams: Vec<(u8, u16, Language)>,
    /// A permutation, so that no two PIDs can become one.
    moves: BTreeMap<u16, u16>,
    map_pid: u16,
    /// The next tables are another muxer's.
    pub is_spliced: bool,
}

impl PidKeeper {
    /// Rewrites whole packets.
    pub fn apply(&mut self, packets: &mut [u8]) {
        if let Some(map) = program_map(packets) {
            if std::mem::take(&mut self.is_spliced) {
                self.choose_moves(map.described_streams().collect());
            } else if map
                .leading_pid()
                .is_some_and(|pid| self.streams.iter().all(|it| it.1 != self.moved(pid)))
            {
                // One muxer has moved its own picture.
                self.streams.clear();
            }
            // Only a table that lies in one packet can be rewritten.
            self.moves.retain(|from, to| from != to && map.packets.len() == PACKET_BYTES);
            for (kind, pid, language) in map.described_streams() {
                let new = (kind, self.moved(pid), language);
                match self.streams.iter_mut().find(|it| it.1 == new.1) {
                    Some(old) if old.0 != kind || old.2 == Language::default() => *old = new,
                    Some(_) => {}
                    None => self.streams.push(new),
                }
            }
            self.streams.truncate(MAX_STREAMS);
            self.map_pid = pid_at(&map.packets[1..]);
        }
        for packet in packets.as_chunks_mut().0.iter_mut().filter(|_| !self.moves.is_empty()) {
            if [PAT_PID, self.map_pid].contains(&Packet(packet).pid()) {
                self.rewrite_table(packet);
            }
            self.rewrite(&mut packet[1..]);
        }
    }

    /// A stream takes the PID of one of its type and language, or else of the first that is left of its type.
    fn choose_moves(&mut self, mut new: Vec<(u8, u16, Language)>) {
        self.moves.clear();
        let mut free = self.streams.clone();
        let kinds = Vec::from_iter(new.iter().map(|&(kind, ..)| kind));
        for needs_language in [true, false] {
            new.retain(|&(kind, pid, language)| {
                // Most players keep to the first track, so a lone one goes there.
                let needs_language =
                    needs_language && kinds.iter().filter(|&&it| it == kind).count() > 1;
                let is_like =
                    |old: &(u8, _, _)| old.0 == kind && (old.2 == language || !needs_language);
                let Some(nth) = free.iter().position(is_like) else { return true };
                let (_, wanted, _) = free.remove(nth);
                let holder =
                    self.moves.iter().find(|it| *it.1 == wanted).map_or(wanted, |it| *it.0);
                self.moves.extend([(holder, self.moved(pid)), (pid, wanted)]);
                false
            });
        }
    }

    fn moved(&self, pid: u16) -> u16 {
        self.moves.get(&pid).copied().unwrap_or(pid)
    }

    fn rewrite(&self, field: &mut [u8]) {
        let [high, low] = self.moved(pid_at(field)).to_be_bytes();
        (field[0], field[1]) = (field[0] & 0xe0 | high, low);
    }

    fn rewrite_table(&self, packet: &mut [u8; PACKET_BYTES]) -> Option<()> {
        let section = Packet(packet).whole_section()?;
        let (at, len) = (section.as_ptr().addr() - packet.as_ptr().addr(), section.len());
        let is_association = Packet(packet).pid() == PAT_PID;
        let (section, checksum) = packet[at..at + len].split_last_chunk_mut::<4>()?;
        let body = section.get_mut(8..)?;
        if is_association {
            body.as_chunks_mut::<4>().0.iter_mut().for_each(|it| self.rewrite(&mut it[2..]));
        } else {
            let mut next = 4 + length_at(body.get(2..4)?);
            self.rewrite(body);
            while let Some(entry) = body.get_mut(next..next + 5) {
                self.rewrite(&mut entry[1..]);
                next += 5 + length_at(&entry[3..]);
            }
        }
        *checksum = crc32(section).to_be_bytes();
        Some(())
    }
}
