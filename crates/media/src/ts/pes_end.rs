//! Tells whether the packets of one PID have stopped at the end of a PES packet, or within one.

use std::collections::BTreeMap;

use super::Packet;

/// A PES packet this long may be only as much of a picture as its length field can count.
const NEARLY_FULL_BYTES: usize = 0xff00;

/// Follows one PID.
#[derive(Default)]
pub struct PesEnd {
    /// With its header, if it says.
    length: Option<usize>,
    received: usize,
    was_stuffed: bool,
}

impl PesEnd {
    /// Takes each packet that has a payload.
    pub fn push(&mut self, packet: Packet<'_>) {
        if packet.starts_unit() {
            let field = packet.payload().get(4..6).map(|it| u16::from_be_bytes([it[0], it[1]]));
            self.length = field.filter(|&it| it > 0).map(|it| 6 + usize::from(it));
            self.received = 0;
        }
        self.received = self.received.saturating_add(packet.payload().len());
        self.was_stuffed = packet.is_stuffed();
    }

    /// `None` if there is no telling. With no length, one in 184 ends with no room left to stuff.
    pub fn is_reached(&self) -> Option<bool> {
        match self.length {
            Some(length) if self.received < length => Some(false),
            Some(length) => (length < NEARLY_FULL_BYTES).then_some(true),
            None => self.was_stuffed.then_some(true),
        }
    }
}

/// The `packets`, less each stream's last picture or sound if that is not known to be whole.
/// Where the muxer marks no ends, one is taken to be whole if another stream follows it.
pub(crate) fn without_unfinished(packets: &[u8]) -> Vec<u8> {
    #[derive(Default)]
    struct Stream {
        end: PesEnd,
        last_start: Option<usize>,
        marks_ends: Option<bool>,
    }
    let packets = packets.as_chunks().0.iter().map(Packet).enumerate();
    let mut streams = BTreeMap::<u16, Stream>::new();
    for (place, packet) in packets.clone().filter(|(_, it)| !it.payload().is_empty()) {
        let stream = streams.entry(packet.pid()).or_default();
        let starts_pes = packet.starts_unit() && packet.payload().starts_with(&[0, 0, 1]);
        if starts_pes && stream.last_start.replace(place).is_some() {
            stream.marks_ends = stream.marks_ends.max(Some(stream.end.is_reached().is_some()));
        }
        stream.end.push(packet);
    }
    let last_pid = packets.clone().next_back().map(|(_, it)| it.pid());
    streams.retain(|&pid, it| {
        !it.end.is_reached().unwrap_or(it.marks_ends == Some(false) && last_pid != Some(pid))
    });
    let is_kept = |(place, packet): &(usize, Packet<'_>)| {
        streams.get(&packet.pid()).and_then(|it| it.last_start).is_none_or(|start| *place < start)
    };
    Vec::from_iter(packets.filter(is_kept).map(|(_, it)| *it.0)).into_flattened()
}

#[cfg(test)]
mod tests {
    use super::super::samples::pes;
    use super::*;

    #[test]
    fn only_a_last_picture_that_is_cut_short_is_left_out() {
        let [first, second] = [0, 3_600].map(|it| pes(0x100, false, Some((it, it)), &[7; 900]));
        let both = [&first[..], &second].concat();
        assert_eq!(without_unfinished(&both), both);
        assert_eq!(without_unfinished(&both[..both.len() - 188]), first);
    }
}
