//! Follows a transport stream's program clock reference (PCR).

use std::collections::BTreeMap;
use std::time::Duration;

use super::Packet;
use crate::MediaTime;

/// The standard wants a PCR every 100 ms. A step longer than this is a discontinuity, unless sound
/// filled it or the one before was as long. Some muxers write a PCR only with a picture.
const MAX_STEP: Duration = Duration::from_secs(2);
/// Slides that are further apart fit in no segment.
const MAX_SLIDE: Duration = Duration::from_millis(10_400);
/// The clock has 33 bits at 90 kHz.
const WRAP: Duration = Duration::from_nanos((1 << 33) * 100_000 / 9);
/// After this many PCRs in a row on other PIDs, ours has gone, as when the encoder is changed.
const MAX_FOREIGN: u32 = 100;

/// Follows the first PID that carries a PCR. Other programs may run on other clocks.
#[derive(Default)]
pub struct PcrTracker {
    last: Option<(u16, Duration)>,
    foreign: u32,
    /// The last step was longer than [`MAX_STEP`], and no longer than [`MAX_SLIDE`].
    was_long: bool,
    /// The PID and the last timestamp of a stream with no PCR, and how far that has played since the last PCR.
    other: Option<(u16, i64)>,
    filled: Duration,
    /// The last timestamp on each PID.
    stamps: BTreeMap<u16, MediaTime>,
    /// A PCR has come since the last on the clock's PID, and has told of any jump.
    has_ticked: bool,
    /// A timestamp has jumped, and the next PCR will show the same jump.
    has_jumped: bool,
}

/// How the program clock has moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PcrStep {
    /// This much time has passed since the last PCR.
    Advance(Duration),
    /// It has jumped either way, or is flagged as a new clock.
    Discontinuity,
}

impl PcrTracker {
    /// How far the clock advances in these whole packets. A jump counts as no time.
    pub fn elapsed_in(&mut self, packets: &[u8]) -> Duration {
        let steps = packets.as_chunks().0.iter().filter_map(|packet| self.push(Packet(packet)));
        steps
            .map(|step| if let PcrStep::Advance(step) = step { step } else { Duration::ZERO })
            .sum()
    }

    /// `None` if the packet says nothing of the clock that is followed.
    pub fn push(&mut self, packet: Packet<'_>) -> Option<PcrStep> {
        self.follow_other(packet);
        let (pid, Some(pcr)) = (packet.pid(), packet.pcr()) else {
            return self.jumps_unclocked(packet).then_some(PcrStep::Discontinuity);
        };
        let (last_pid, last_pcr) = self.last.unwrap_or((pid, pcr));
        if pid != last_pid && self.foreign < MAX_FOREIGN {
            self.foreign += 1;
            return None;
        }
        (self.last, self.foreign) = (Some((pid, pcr)), 0);
        let stamp = packet.dts_and_pts().map(|(dts, _)| (pid, MediaTime::from_ticks(dts)));
        self.has_ticked = stamp.is_none();
        self.stamps.extend(stamp);
        if std::mem::take(&mut self.has_jumped) {
            (self.was_long, self.other, self.filled) = Default::default();
            self.stamps = stamp.into_iter().collect();
            return Some(PcrStep::Advance(Duration::ZERO));
        }
        let is_same_clock = pid == last_pid && !packet.is_discontinuity();
        let step =
            if pcr < last_pcr { (pcr + WRAP).saturating_sub(last_pcr) } else { pcr - last_pcr };
        let is_long = is_same_clock && step > MAX_STEP && step <= MAX_SLIDE;
        let is_slide =
            std::mem::replace(&mut self.was_long, is_long) || step <= MAX_STEP + self.filled;
        (self.other, self.filled) = Default::default();
        let is_advance = if is_long { is_slide } else { is_same_clock && step <= MAX_STEP };
        if !is_advance || is_long {
            self.stamps = stamp.into_iter().collect();
        }
        Some(if is_advance { PcrStep::Advance(step) } else { PcrStep::Discontinuity })
    }

    /// Not every picture has a PCR, and sound may come before it. The first after a gap must not be taken for
    /// the last before it.
    fn jumps_unclocked(&mut self, packet: Packet<'_>) -> bool {
        let (Some((clock_pid, pcr)), Some((dts, _))) = (self.last, packet.dts_and_pts()) else {
            return false;
        };
        let dts = MediaTime::from_ticks(dts);
        let longest = self.filled + if self.was_long { MAX_SLIDE } else { MAX_STEP };
        let are_apart = |one: MediaTime, other: MediaTime| {
            crate::mp4::duration(one.ticks_after(other).abs()) > longest
        };
        let before = self.stamps.insert(packet.pid(), dts);
        let leapt_from = before.filter(|&it| are_apart(dts, it));
        let jumps = match (leapt_from, self.stamps.get(&clock_pid)) {
            (Some(_), _) if packet.pid() == clock_pid => !self.has_ticked,
            // Sound that returns to a picture which has gone on, or is of another program, is no break.
            (Some(before), Some(&picture)) => {
                let clock = MediaTime::from_ticks((pcr.as_micros() * 9 / 100) as i64);
                are_apart(dts, picture) && are_apart(dts, clock) && !are_apart(before, picture)
            }
            _ => false,
        };
        self.has_ticked &= packet.pid() != clock_pid;
        jumps && !std::mem::replace(&mut self.has_jumped, true)
    }

    fn follow_other(&mut self, packet: Packet<'_>) {
        let pid = packet.pid();
        if self.last.is_some_and(|(of_clock, _)| of_clock != pid)
            && self.other.is_none_or(|(its, _)| its == pid)
            && let Some((ticks, _)) = packet.dts_and_pts()
            && let Some((_, before)) = self.other.replace((pid, ticks))
        {
            let step = crate::mp4::duration((ticks - before).max(0));
            self.filled += if step <= MAX_STEP { step } else { Duration::ZERO };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::millis;
    use crate::ts::Muxer;

    /// The seconds that pass in a stream with pictures and sounds at these times.
    fn elapsed_s(pictures_s: &[i64], sounds_s: std::ops::Range<i64>) -> f64 {
        let (mut muxer, mut packets) = (Muxer::default(), Vec::new());
        for second in pictures_s[0]..=pictures_s[pictures_s.len() - 1] {
            let ticks = millis(1_000 * second);
            if pictures_s.contains(&second) {
                muxer.write_picture(&[0; 20], true, (ticks, ticks), &mut packets);
            }
            if sounds_s.contains(&second) {
                muxer.write_sound(&[0; 20], ticks, &mut packets);
            }
        }
        PcrTracker::default().elapsed_in(&packets).as_secs_f64().round()
    }

    #[test]
    fn the_clock_goes_on_through_its_wrap() {
        assert_eq!(elapsed_s(&Vec::from_iter(95_440..=95_450), 0..0), 10.0);
    }

    #[test]
    fn a_gap_is_found_at_its_first_picture_though_that_has_no_pcr_and_only_there() {
        use crate::ts::samples::{VIDEO_PID, pes};
        let (mut muxer, mut tracker) = (Muxer::default(), PcrTracker::default());
        let pictures =
            [(0, true), (40, false), (80, true), (15_000, false), (15_040, true), (15_080, true)];
        let jumps = pictures.map(|(ms, has_pcr)| {
            let (ticks, mut packets) = (millis(1_000 + ms), Vec::new());
            match has_pcr {
                true => muxer.write_picture(&[0; 20], true, (ticks, ticks), &mut packets),
                false => {
                    packets.extend(pes(VIDEO_PID, true, Some((ticks as u64, ticks as u64)), &[]))
                }
            }
            let mut steps = packets.as_chunks().0.iter().map(|it| tracker.push(Packet(it)));
            steps.any(|it| it == Some(PcrStep::Discontinuity))
        });
        assert_eq!(jumps, [false, false, false, true, false, false]);
    }

    #[test]
    fn sound_that_comes_first_after_a_gap_is_the_break_but_a_gap_in_sound_alone_is_none() {
        let breaks = |frames: &[(char, i64)]| {
            let (mut muxer, mut tracker) = (Muxer::default(), PcrTracker::default());
            let is_break = |&&(kind, seconds): &&(char, i64)| {
                let (ticks, mut packets) = (millis(1_000 * seconds), Vec::new());
                match kind {
                    'p' => muxer.write_picture(&[0; 20], true, (ticks, ticks), &mut packets),
                    _ => muxer.write_sound(&[0; 20], ticks, &mut packets),
                }
                let steps = packets.as_chunks().0.iter().map(|it| tracker.push(Packet(it)));
                steps.filter(|&it| it == Some(PcrStep::Discontinuity)).count() > 0
            };
            Vec::from_iter(frames.iter().filter(is_break).copied())
        };
        assert_eq!(breaks(&[('p', 1), ('s', 1), ('s', 25), ('p', 25), ('s', 26)]), [('s', 25)]);
        assert_eq!(breaks(&[('p', 1), ('s', 1), ('p', 25), ('s', 25), ('p', 26)]), [('p', 25)]);
        assert_eq!(breaks(&[('p', 1), ('s', 1), ('p', 3), ('p', 5), ('p', 7), ('s', 7)]), []);
    }

    #[test]
    fn slides_take_time_and_a_gap_takes_none() {
        assert_eq!(elapsed_s(&[1, 2, 7, 8], 1..9), 7.0);
        assert_eq!(elapsed_s(&[1, 5, 9, 13], 0..0), 8.0);
        assert_eq!(elapsed_s(&[1, 2, 7, 8], 0..0), 2.0);
    }
}
