//! Follows a transport stream's program clock reference (PCR).

use std::time::Duration;

use super::Packet;

/// The standard wants a PCR every 100 ms. A step longer than this is a discontinuity.
const MAX_STEP: Duration = Duration::from_secs(2);
/// After this many PCRs in a row on other PIDs, ours has gone, as when the encoder is changed.
const MAX_FOREIGN: u32 = 100;

/// Follows the first PID that carries a PCR. Other programs may run on other clocks.
#[derive(Default)]
pub struct PcrTracker {
    last: Option<(u16, Duration)>,
    foreign: u32,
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
        let (pid, pcr) = (packet.pid(), packet.pcr()?);
        let (last_pid, last_pcr) = self.last.unwrap_or((pid, pcr));
        if pid != last_pid && self.foreign < MAX_FOREIGN {
            self.foreign += 1;
            return None;
        }
        (self.last, self.foreign) = (Some((pid, pcr)), 0);
        let is_same_clock = pid == last_pid && !packet.is_discontinuity();
        let step = pcr.checked_sub(last_pcr).filter(|&step| is_same_clock && step <= MAX_STEP);
        Some(step.map_or(PcrStep::Discontinuity, PcrStep::Advance))
    }
}
