//! Takes a few seconds of a stream apart into its PES packets, in any codec, and adds more to their end.

use std::collections::BTreeMap;

use super::framer::Framer;
use super::mux::{adaptation_of_picture, packetise, pes};
use super::{PACKET_BYTES, Packet, program_map, program_tables};

/// One of the picture or of a track of sound.
pub struct Pes {
    /// Its stream's place in [`PesList::streams`].
    pub track: usize,
    /// When it is decoded and shown, if it says.
    pub times: Option<(i64, i64)>,
    pub is_keyframe: bool,
    /// With its header.
    bytes: Vec<u8>,
    /// The number of its first transport packet.
    first: usize,
}

pub struct PesList {
    /// The type and PID of the picture, and then of each track of sound.
    pub streams: Vec<(u8, u16)>,
    /// Those that are known to be whole, in the order in which they begin.
    pub whole: Vec<Pes>,
    /// By PID, the first transport packet of each of the others.
    unfinished: BTreeMap<u16, usize>,
    /// Each with its place in the bytes.
    packets: Vec<(usize, [u8; PACKET_BYTES])>,
    tables: Vec<u8>,
}

/// Goes on from the whole PES packets of a [`PesList`].
pub struct Appender {
    pids: Vec<u16>,
    tables: Vec<u8>,
    counters: BTreeMap<u16, u8>,
    /// If the picture carries the program clock, how far that is behind its decoding, in ticks.
    clock_lead: Option<i64>,
}

impl Pes {
    pub fn stream_id(&self) -> u8 {
        self.bytes.get(3).copied().unwrap_or_default()
    }

    pub fn body(&self) -> &[u8] {
        self.bytes.get(8).and_then(|&it| self.bytes.get(9 + usize::from(it)..)).unwrap_or_default()
    }

    fn has_its_length(&self) -> bool {
        matches!(&self.bytes[..], [_, _, _, _, high, low, rest @ ..]
            if (1..=rest.len()).contains(&u16::from_be_bytes([*high, *low]).into()))
    }
}

impl PesList {
    /// `bytes` may begin and end anywhere, but must have the tables.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let (mut framer, mut packets) = (Framer::default(), Vec::new());
        let mut keep = |packet: Packet<'_>, place| packets.push((place as usize, *packet.0));
        framer.push(bytes, &mut keep).and_then(|()| framer.finish(&mut keep)).ok()?;
        let aligned = Vec::from_iter(packets.iter().flat_map(|&(_, packet)| packet));
        let (map, tables) = (program_map(&aligned)?, program_tables(&aligned)?);
        let picture = map.streams().find(|&(_, pid)| Some(pid) == map.leading_pid())?;
        let leading = map.leading_track()?;
        let streams = Vec::from_iter([picture].into_iter().chain(map.sound_streams()));
        let (mut open, mut whole) = (BTreeMap::<u16, Pes>::new(), Vec::new());
        for (first, packet) in packets.iter().map(|(_, it)| Packet(it)).enumerate() {
            let Some(track) = streams.iter().position(|&(_, pid)| pid == packet.pid()) else {
                continue;
            };
            if packet.starts_pes() {
                let is_keyframe = track == 0 && packet.starts_keyframe(leading);
                let pes = Pes {
                    track,
                    is_keyframe,
                    times: packet.dts_and_pts(),
                    bytes: Vec::new(),
                    first,
                };
                whole.extend(open.insert(packet.pid(), pes));
            }
            open.entry(packet.pid()).and_modify(|it| it.bytes.extend(packet.payload()));
        }
        let (ended, open): (Vec<_>, Vec<_>) =
            open.into_iter().partition(|(_, it)| it.has_its_length());
        whole.extend(ended.into_iter().map(|(_, pes)| pes));
        whole.sort_by_key(|it| it.first);
        let unfinished = open.into_iter().map(|(pid, pes)| (pid, pes.first)).collect();
        Some(Self { streams, whole, unfinished, packets, tables })
    }

    /// Has all that follows each of these `whole` packets in its stream count as unfinished, and nothing else.
    pub fn end_only_with(&mut self, whole: impl Iterator<Item = usize>) {
        let next_start = |last: &Pes| {
            let pid = self.streams[last.track].1;
            let is_start = |it: Packet<'_>| it.pid() == pid && it.starts_pes();
            let mut later = last.first + 1..self.packets.len();
            Some((pid, later.find(|&nth| is_start(Packet(&self.packets[nth].1)))?))
        };
        self.unfinished = whole.filter_map(|nth| next_start(&self.whole[nth])).collect();
    }

    /// Takes out what may be unfinished. Returns how many of the bytes stay as they are, and what follows them.
    pub fn reopen(&self) -> (usize, Vec<u8>, Appender) {
        let cut = self.unfinished.values().copied().min().unwrap_or(self.packets.len() - 1);
        let (mut rest, mut counters) = (Vec::new(), BTreeMap::new());
        for (nth, (_, bytes)) in self.packets.iter().enumerate() {
            let pid = Packet(bytes).pid();
            if self.unfinished.get(&pid).is_none_or(|&first| nth < first) {
                counters.insert(pid, bytes[3].wrapping_add(1) % 16);
                rest.extend(bytes.iter().filter(|_| nth >= cut));
            }
        }
        let pids = self.streams.iter().map(|&(_, pid)| pid).collect();
        let pictures = self
            .packets
            .iter()
            .map(|(_, it)| Packet(it))
            .filter(|it| it.pid() == self.streams[0].1);
        let clock_lead = pictures
            .rev()
            .find_map(|it| Some(it.dts_and_pts()?.0 - it.pcr()?.as_micros() as i64 * 9 / 100));
        (
            self.packets[cut].0,
            rest,
            Appender { pids, tables: self.tables.clone(), counters, clock_lead },
        )
    }
}

impl Appender {
    pub fn write(
        &mut self,
        (track, stream_id): (usize, u8),
        (dts, pts): (i64, i64),
        is_keyframe: bool,
        body: &[u8],
    ) -> Vec<u8> {
        let (pid, mut out) = (self.pids[track], Vec::new());
        for mut table in self.tables.as_chunks().0.iter().copied().filter(|_| is_keyframe) {
            let counter = self.counters.entry(Packet(&table).pid()).or_default();
            (table[3], *counter) = (table[3] & 0xf0 | *counter, (*counter + 1) % 16);
            out.extend(table);
        }
        let clock = self.clock_lead.filter(|_| track == 0).map(|lead| dts - lead);
        let (adaptation, counter) =
            (adaptation_of_picture(clock, is_keyframe), self.counters.entry(pid).or_default());
        packetise((pid, counter), adaptation, &pes(stream_id, pts, dts, body), &mut out);
        out
    }
}
