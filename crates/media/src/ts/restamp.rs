//! Shifts each encoder's timestamps so that they follow on from the last one's.
//!
//! An encoder that reconnects starts its clock again, and some players then wait for the new clock
//! to reach the old one. See journal 73.

use super::packet::{
    DISCONTINUITY_INDICATOR, PACKET_BYTES, Packet, TICKS_MASK, read_40_bits, read_timestamp,
    write_timestamp,
};
use super::pids::PidKeeper;
use super::scte35::CueShifter;

/// From one encoder's last timestamp to the next one's first. Audio may start before the video,
/// and the last audio packet may be long, yet no track must step back.
const SPLICE_TICKS: u64 = 90 * 300;

/// The first encoder's bytes pass unchanged.
#[derive(Default)]
pub struct Restamper {
    offset: u64,
    /// The latest PTS or DTS put out on each PID.
    latest: Vec<(u16, u64)>,
    /// Where the next encoder's first timestamp goes, until that has been seen.
    splice_at: Option<u64>,
    /// The next PCR is flagged, since the codecs or tracks may have changed.
    needs_indicator: bool,
    cues: CueShifter,
    pids: PidKeeper,
}

impl Restamper {
    /// What follows comes from another encoder.
    pub fn splice(&mut self) {
        self.splice_at = self.next_start().or(self.splice_at);
        self.latest.clear();
        self.needs_indicator = self.splice_at.is_some();
        self.pids.is_spliced = true;
    }

    /// The timestamp at which another encoder would begin now, in ticks.
    pub fn next_start(&self) -> Option<u64> {
        let latest = self.latest.iter().map(|&(_, ticks)| ticks);
        let is_later = |a: u64, b: u64| a.wrapping_sub(b) & TICKS_MASK < TICKS_MASK / 2;
        Some(latest.reduce(|a, b| if is_later(a, b) { a } else { b })? + SPLICE_TICKS)
    }

    /// What follows is to be this many ticks earlier than it would have been.
    pub(crate) fn move_back(&mut self, ticks: i64) {
        self.offset = self.offset.wrapping_sub(ticks as u64) & TICKS_MASK;
    }

    /// Rewrites whole packets. The first after a splice should include the start of a frame.
    pub fn apply(&mut self, packets: &mut [u8]) {
        self.pids.apply(packets);
        let (packets, _) = packets.as_chunks_mut::<PACKET_BYTES>();
        let first_dts = |packet: &[u8; PACKET_BYTES]| {
            Packet(packet).timestamp_offsets().last().map(|at| read_timestamp(&packet[at..]))
        };
        if let Some(splice_at) = self.splice_at
            && let Some(first) = packets.iter().find_map(first_dts)
        {
            (self.offset, self.splice_at) = (splice_at.wrapping_sub(first) & TICKS_MASK, None);
        }
        for packet in packets {
            self.shift_pcr(packet);
            self.cues.shift(packet, self.offset);
            for at in Packet(packet).timestamp_offsets() {
                let ticks = (read_timestamp(&packet[at..]) + self.offset) & TICKS_MASK;
                write_timestamp(&mut packet[at..], ticks);
                let pid = Packet(packet).pid();
                self.latest.retain(|&(other, _)| other != pid);
                self.latest.push((pid, ticks));
            }
        }
    }

    fn shift_pcr(&mut self, packet: &mut [u8; PACKET_BYTES]) {
        if Packet(packet).pcr().is_none() {
            return;
        }
        // The base is the top 33 bits of bytes 6 to 10.
        let shifted = (read_40_bits(&packet[6..]) + (self.offset << 7)).to_be_bytes();
        packet[6..11].copy_from_slice(&shifted[3..]);
        if std::mem::take(&mut self.needs_indicator) {
            packet[5] |= DISCONTINUITY_INDICATOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ts::CueReader;
    use crate::ts::samples::{clock_reading, time_signal, timed_frame};

    fn encoder_from(ticks: u64) -> Vec<u8> {
        let frame = |ticks: u64| {
            let [pcr, pts, dts] = [ticks, ticks + 9_000, ticks + 1_800].map(|it| it & TICKS_MASK);
            [clock_reading(pcr), timed_frame(pts, dts)].concat()
        };
        [frame(ticks), frame(ticks + 3_600)].concat()
    }

    #[test]
    fn a_cue_moves_with_its_pictures_even_if_it_spans_packets() {
        for padding in [0, 160, 400] {
            let (mut restamper, mut reader) = (Restamper::default(), CueReader::default());
            for _ in 0..2 {
                let mut packets =
                    [timed_frame(9_000, 9_000), time_signal(Some(99_000), padding)].concat();
                restamper.splice();
                restamper.apply(&mut packets);
                let (_, pts) = Packet(packets.first_chunk().unwrap()).dts_and_pts().unwrap();
                assert_eq!(reader.read(&packets)[0].time.ticks() - pts, 90_000);
            }
        }
    }

    #[test]
    #[should_panic = "known issue"]
    fn an_origin_that_missed_a_change_of_encoder_stamps_the_next_as_the_other_does() {
        let [first, second] = [&[900_000, 0][..], &[0]].map(|starts| {
            let (mut restamper, mut packets) = (Restamper::default(), Vec::new());
            for &start in starts {
                restamper.splice();
                for ticks in [start, start + 7_200] {
                    packets = encoder_from(ticks);
                    restamper.apply(&mut packets);
                }
            }
            packets
        });
        assert!(first == second, "known issue: only one has moved the timestamps");
    }

    #[test]
    fn each_encoder_carries_on_where_the_last_stopped_even_across_the_wrap() {
        for start in [900_000, TICKS_MASK - 20_000] {
            let (mut restamper, mut expected_at) = (Restamper::default(), start);
            for (nth, own_start) in [start, 0, 324_000_000].into_iter().enumerate() {
                let (mut packets, mut expected) =
                    (encoder_from(own_start), encoder_from(expected_at));
                restamper.splice();
                restamper.apply(&mut packets);
                expected[5] |= if nth > 0 { DISCONTINUITY_INDICATOR } else { 0 };
                assert!(packets == expected, "encoder {nth}");
                expected_at += 3_600 + SPLICE_TICKS;
            }
        }
    }
}
