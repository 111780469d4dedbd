//! Makes a run of packets stand alone as an HLS segment, with some of its program's streams.

use std::collections::BTreeMap;

use super::map::ProgramMap;
use super::mux::{PAYLOAD_BYTES, section, with_checksum, write_packet};
use super::packet::{HAS_PCR, PAT_PID, Packet};
use crate::frame::Language;
use crate::hls::Selection;

/// A continuity counter comes round after this many packets.
const CYCLE: usize = 16;

/// New tables, and then those of the `packets` that are in the `selection`.
pub(crate) fn select(map: &ProgramMap, packets: &[u8], selection: Selection) -> Option<Vec<u8>> {
    let packets = packets.as_chunks().0.iter().map(Packet);
    let sounds = Vec::from_iter(map.sound_streams().map(|(_, pid)| pid));
    let mut kept = Vec::from_iter(map.streams().map(|(_, pid)| pid).chain([map.clock_pid()]));
    match selection {
        Selection::All => {}
        Selection::Picture => kept.retain(|pid| !sounds.contains(pid)),
        Selection::Sound(nth) => kept = vec![*sounds.get(nth).or(sounds.first())?],
        Selection::Language { code, nth, unlabelled } => {
            let speaking = |language| {
                let streams = map.described_streams().filter(|it| sounds.contains(&it.1));
                Vec::from_iter(streams.filter(|it| it.2 == language).map(|(_, pid, _)| pid))
            };
            let wanted = Language::from_letters(code).unwrap_or_default();
            let (own, unknown) = (speaking(wanted), speaking(Language::default()));
            let by_place = sounds.get(unlabelled);
            let by_place =
                by_place.filter(|it| unknown.contains(it) || wanted == Language::default());
            kept = vec![*own.get(nth).or(own.first()).or(by_place).or(sounds.first())?];
        }
    }
    let has_clock = kept.contains(&map.clock_pid());
    let clock_pid = if has_clock { map.clock_pid() } else { *kept.first()? };
    let map_pid = Packet(map.packets.first_chunk()?).pid();
    let association = section(0x00, 0, &[[0, 1], (0xe000 | map_pid).to_be_bytes()].concat());
    let map = with_checksum(&map.with_only(&kept, clock_pid));

    let mut out = Vec::new();
    let tables = |out: &mut Vec<u8>, repeat: usize| {
        for (pid, table) in [(PAT_PID, &association), (map_pid, &map)] {
            let first = repeat * table.len() / PAYLOAD_BYTES;
            for (nth, payload) in table.chunks(PAYLOAD_BYTES).enumerate() {
                write_packet(out, (pid, nth == 0, first + nth), &[], payload);
            }
        }
    };
    tables(&mut out, 0);
    let reading = packets.clone().find(|it| it.pcr().is_some()).filter(|_| !has_clock);
    if let Some((reading, next)) = reading.zip(packets.clone().find(|it| it.pid() == clock_pid)) {
        // A packet with no payload repeats the counter of the one before it.
        let counter = usize::from(next.0[3]) + CYCLE - 1;
        let field = [&[HAS_PCR], &reading.0[6..12]].concat();
        write_packet(&mut out, (clock_pid, false, counter), &field, &[]);
    }
    let packets = Vec::from_iter(packets.filter(|it| kept.contains(&it.pid())).map(|it| *it.0));
    // The tables come a whole cycle of times, so that their counters too can begin at zero.
    for repeat in 0..CYCLE {
        if repeat > 0 {
            tables(&mut out, repeat);
        }
        let [from, to] = [repeat, repeat + 1].map(|it| it * packets.len() / CYCLE);
        out.extend_from_slice(packets[from..to].as_flattened());
    }
    Some(out)
}

/// Renumbers our muxer's `packets`, so that each stream's counter begins at zero and ends where the
/// next segment's will begin. To make up the number, the end of one packet is spread over more.
pub(crate) fn in_whole_cycles(packets: &[u8]) -> Vec<u8> {
    /// A frame's header stays whole in its first packet.
    const HEADER_BYTES: usize = 14;
    let packets = packets.as_chunks().0.iter().map(Packet).enumerate();
    let mut counts = BTreeMap::<u16, usize>::new();
    packets.clone().for_each(|(_, it)| *counts.entry(it.pid()).or_default() += 1);
    let lacking = |pid| counts[&pid].next_multiple_of(CYCLE) - counts[&pid];
    let roomy =
        packets.clone().filter(|(_, it)| it.payload().len() > HEADER_BYTES + lacking(it.pid()));
    let spread = BTreeMap::from_iter(roomy.map(|(place, it)| (it.pid(), place)));

    let (mut out, mut counters) = (Vec::new(), BTreeMap::<u16, usize>::new());
    for (place, packet) in packets {
        let (pid, payload) = (packet.pid(), packet.payload());
        let counter = counters.entry(pid).or_default();
        let moved = if spread.get(&pid) == Some(&place) { lacking(pid) } else { 0 };
        let (own, rest) = payload.split_at(payload.len() - moved);
        write_packet(&mut out, (pid, packet.starts_unit(), *counter), packet.adaptation(), own);
        for (nth, byte) in rest.chunks(1).enumerate() {
            write_packet(&mut out, (pid, false, *counter + 1 + nth), &[], byte);
        }
        *counter += 1 + moved;
    }
    out
}
