//! Hand-made transport packets.

use super::PACKET_BYTES;

const MAP_PID: u16 = 0x1000;
pub const VIDEO_PID: u16 = 0x100;
pub const AUDIO_PID: u16 = 0x101;
pub const H264: u8 = 0x1b;
pub const AAC: u8 = 0x0f;

fn packet(pid: u16, starts_unit: bool, adaptation: &[u8], payload: &[u8]) -> Vec<u8> {
    let [high, low] = pid.to_be_bytes();
    let mut packet = vec![0x47, high | u8::from(starts_unit) << 6, low, 0x10];
    if !adaptation.is_empty() {
        packet[3] |= 0x20;
        packet.push(adaptation.len() as u8);
    }
    packet.extend(adaptation.iter().chain(payload));
    packet.resize(PACKET_BYTES, 0xff);
    packet
}

fn table(pid: u16, table_id: u8, body: &[u8]) -> Vec<u8> {
    let [high, low] = (0xb009 + body.len() as u16).to_be_bytes();
    in_packets(pid, &[&[table_id, high, low, 0, 1, 0xc1, 0, 0], body].concat())
}

/// A section with its checksum, in as many packets as that takes.
fn in_packets(pid: u16, section: &[u8]) -> Vec<u8> {
    let payload = [&[0], section, &super::mux::crc32(section).to_be_bytes()].concat();
    let packets = payload.chunks(PACKET_BYTES - 4).enumerate();
    packets.flat_map(|(nth, bytes)| packet(pid, nth == 0, &[], bytes)).collect()
}

/// A PAT of so many programs. The map of the first is where [`tables`] puts it.
pub fn association(programs: u8) -> Vec<u8> {
    let body: Vec<_> = (0..programs).flat_map(|nth| [0, nth + 1, 0xf0, nth]).collect();
    table(0, 0x00, &body)
}

/// A PAT that lists the network's table first, and a PMT with these streams.
pub fn tables(streams: &[(u8, u16)]) -> Vec<u8> {
    described_tables(streams, &[0xbb, 0])
}

/// The same, with these descriptors on each stream.
pub fn described_tables(streams: &[(u8, u16)], descriptors: &[u8]) -> Vec<u8> {
    let mut map = vec![0xe1, 0x00, 0xf0, 2, 0xaa, 0];
    for (stream_type, pid) in streams {
        map.extend([
            *stream_type,
            0xe0 | (pid >> 8) as u8,
            *pid as u8,
            0xf0,
            descriptors.len() as u8,
        ]);
        map.extend(descriptors);
    }
    [table(0, 0x00, &[0, 0, 0xe0, 0x10, 0, 1, 0xf0, 0x00]), table(MAP_PID, 0x02, &map)].concat()
}

/// Five packets, of which the first has `unit` after a start code.
pub fn frame(pid: u16, random_access: bool, unit: u8) -> Vec<u8> {
    let pes = [0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0, 0, 0, 0, 1, unit];
    let first = packet(pid, true, &[u8::from(random_access) << 6], &pes);
    first.into_iter().chain((0..4).flat_map(|i| packet(pid, false, &[], &[i; 184]))).collect()
}

/// A packet that carries only a reading of the program clock.
pub fn clock_reading(ticks_90khz: u64) -> Vec<u8> {
    packet(VIDEO_PID, false, &[&[0x10], &(ticks_90khz << 15).to_be_bytes()[2..]].concat(), &[])
}

/// The first packet of a frame with these timestamps.
pub fn timed_frame(pts: u64, dts: u64) -> Vec<u8> {
    let header = [0, 0, 1, 0xe0, 0, 0, 0x80, 0xc0, 10];
    packet(VIDEO_PID, true, &[], &[&header[..], &timestamps(pts, dts)].concat())
}

/// A whole PES packet of any length up to 64 kB, with a PTS and a DTS or with neither.
pub fn pes(pid: u16, random_access: bool, times: Option<(u64, u64)>, payload: &[u8]) -> Vec<u8> {
    const ROOM: usize = PACKET_BYTES - 6;
    let fields = times.map_or(Vec::new(), |(pts, dts)| timestamps(pts, dts));
    let [high, low] = ((3 + fields.len() + payload.len()) as u16).to_be_bytes();
    let flags = if times.is_some() { 0xc0 } else { 0 };
    let header = [0, 0, 1, 0xe0, high, low, 0x80, flags, fields.len() as u8];
    let bytes = [&header, &fields[..], payload].concat();
    let stuffed = |(nth, bytes): (usize, &[u8])| {
        let mut adaptation = vec![u8::from(random_access && nth == 0) << 6];
        adaptation.resize(1 + ROOM - bytes.len(), 0xff);
        packet(pid, nth == 0, &adaptation, bytes)
    };
    bytes.chunks(ROOM).enumerate().flat_map(stuffed).collect()
}

/// A SCTE-35 cue for this time, or for now, with this many bytes of descriptors.
pub fn time_signal(ticks: Option<u64>, padding: usize) -> Vec<u8> {
    let time = ticks.map_or(vec![0x7f], |it| (0xfe << 32 | it).to_be_bytes()[3..].into());
    let head = [0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, time.len() as u8, 6];
    let body = [&head, &time[..], &(padding as u16).to_be_bytes(), &vec![0; padding]].concat();
    let section = [&[0xfc][..], &(0x3004 + body.len() as u16).to_be_bytes(), &body].concat();
    in_packets(0x1f4, &section)
}

fn timestamps(pts: u64, dts: u64) -> Vec<u8> {
    let field = |prefix: u8, ticks: u64| {
        let [a, b, c, d, e] =
            [ticks >> 29 & 0x0e, ticks >> 22, ticks >> 14, ticks >> 7, ticks << 1];
        [prefix | a as u8 | 1, b as u8, c as u8 | 1, d as u8, e as u8 | 1]
    };
    [field(0x30, pts), field(0x10, dts)].concat()
}
