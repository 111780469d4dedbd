//! A first measure of the uplink, by trains of packets sent back to back to a parent.
//!
//! Ramping up on useful data would need new children at every doubling, which takes seconds; and
//! in a join storm the wait is set by how soon newcomers upload.

use crate::fidelity::carried_len;
use crate::wire::{Probe, ProbeResult, Upstream};
use crate::{ConnectionId, Instant, Net, Rate, TimeDelta};

const FILLER: usize = 1_100;
/// A probe's size on the wire.
const PACKET: u64 = FILLER as u64 + 53;
/// The first train must fit in the smallest queue.
const SHORT_TRAIN: u8 = 5;
/// Packets closer together than this are lost in jitter, and need a longer train...
const RESOLVED_GAP: TimeDelta = TimeDelta::millis(7);
/// ...that lasts about this long, within these lengths.
const LONG_TRAIN: (TimeDelta, u8, u8) = (TimeDelta::millis(100), 14, 36);
/// Even that cannot resolve a shorter gap.
const LEAST_GAP: TimeDelta = TimeDelta::micros(200);
/// A short train that is vague resolves no shorter one than this. See journal 1302.
const LEAST_VAGUE_GAP: TimeDelta = TimeDelta::micros(500);
/// One parent does the timing, so it must not be able to rule out uploading for good.
const MOST_GAP: TimeDelta = TimeDelta::millis(60);
/// Links that acknowledge must also tell the uplinks that can take a middle rendition from the rest.
const MOST_BURST_GAP: TimeDelta = TimeDelta::millis(100);
/// An uplink found to be this fast gives more than its viewer takes, even if it is really faster.
const AMPLE_GAP: TimeDelta = TimeDelta::millis(3);
const BURST_RETRIES: u8 = 2;
/// Below about 100 kbit/s, packets are too far apart to be taken for a train, and none is timed.
const MOST_UNTIMED: u8 = 3;
const TIMEOUT: TimeDelta = TimeDelta::millis(700);
/// A vague measurement is repeated after this long, and then at doubling intervals.
const REPEAT_AFTER: TimeDelta = TimeDelta::secs(10);

pub(crate) struct Prober {
    /// The length of the next train, until the uplink has been measured.
    length: Option<u8>,
    train: u8,
    /// Trains sent since one was last timed.
    untimed: u8,
    /// The connection that a train is on, and when to give up on it.
    pending: Option<(ConnectionId, Instant)>,
    /// The last train was too uneven, or too slow, to be sure of.
    was_vague: bool,
    /// When the last train was sent.
    sent: Instant,
    /// How often the whole measurement has been repeated.
    repeats: u8,
    /// The length of every train, if the link sends no more than that back to back.
    burst: Option<u8>,
    /// The gap that such trains have shown, and how many more may be sent.
    burst_gap: Option<TimeDelta>,
    retries: u8,
}

impl Prober {
    pub fn new(uploads: bool, burst: Option<u8>) -> Self {
        Self {
            length: uploads.then_some(SHORT_TRAIN),
            train: 0,
            untimed: 0,
            pending: None,
            was_vague: false,
            sent: Instant::LONG_AGO,
            repeats: 0,
            burst,
            burst_gap: None,
            retries: BURST_RETRIES,
        }
    }

    /// The uplink is known by other means.
    pub fn skip(&mut self) {
        (self.length, self.pending, self.was_vague) = (None, None, false);
    }

    pub fn restart(&mut self, uploads: bool) {
        (self.length, self.burst_gap) = (uploads.then_some(SHORT_TRAIN), None);
    }

    /// An estimate that starts far too low draws too few children to be corrected by their feedback.
    pub fn repeat_if_vague(&mut self, now: Instant) {
        let is_due = now >= self.sent + REPEAT_AFTER * (1 << self.repeats.min(4));
        if self.was_vague && self.is_done() && is_due && self.burst.is_none() {
            self.repeats = self.repeats.saturating_add(1);
            self.restart(true);
        }
    }

    /// Whether there is an earlier measurement, which this one may only improve on.
    pub fn is_repeat(&self) -> bool {
        self.repeats > 0
    }

    pub fn is_done(&self) -> bool {
        self.length.is_none()
    }

    pub fn is_due(&self, now: Instant) -> bool {
        !self.is_done() && self.pending.is_none_or(|(_, timeout)| now >= timeout)
    }

    /// Stops if train after train has gone untimed, and returns the rate to go by: an earlier
    /// finding, or else the least that a probe can find.
    pub fn give_up(&mut self) -> Option<Rate> {
        (self.untimed >= MOST_UNTIMED).then(|| {
            self.skip();
            // The trains may only have been lost.
            (self.untimed, self.retries, self.was_vague) = (0, 0, true);
            Rate::of(
                PACKET,
                *self.burst_gap.get_or_insert(if self.burst.is_some() {
                    MOST_BURST_GAP
                } else {
                    MOST_GAP
                }),
            )
        })
    }

    pub fn send(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.train = self.train.wrapping_add(1);
        self.untimed = self.untimed.saturating_add(1);
        (self.pending, self.sent) = (Some((conn, now + TIMEOUT)), now);
        let filler = carried_len(FILLER);
        let length = self.burst.or(self.length).unwrap_or(0);
        for left in (0..length).rev() {
            net.send_truncated(
                conn,
                &Upstream::Probe(Probe { train: self.train, left, filler }).write(),
                FILLER - filler,
            );
        }
    }

    /// The uplink's rate, if this answers our latest train.
    pub fn on_measured(&mut self, conn: ConnectionId, timing: ProbeResult) -> Option<Rate> {
        self.pending.take_if(|(asked, _)| *asked == conn && timing.train == self.train)?;
        self.untimed = 0;
        let (gap, error) =
            (TimeDelta::micros(timing.gap_us.into()), TimeDelta::micros(timing.error_us.into()));
        if self.burst.is_some() {
            let least_gap = (error * 5).clamp(LEAST_GAP, LEAST_VAGUE_GAP);
            return self.on_burst_measured(gap.clamp(least_gap, MOST_BURST_GAP), error);
        }
        let vague = error * 5 > gap;
        self.was_vague = vague || gap >= MOST_GAP;
        let (lasting, least, most) = LONG_TRAIN;
        let fitting = lasting.as_micros() / (gap - error).max(LEAST_GAP).as_micros();
        let fitting = |most: u8| fitting.clamp(least.into(), most.into()) as u8;
        self.length = match self.length {
            Some(SHORT_TRAIN) if vague || gap < RESOLVED_GAP => Some(fitting(most)),
            // Under heavy jitter, one last try.
            Some(sent) if vague && sent <= most && fitting(2 * most) > most => {
                Some(fitting(2 * most))
            }
            _ => None,
        };
        let least_gap = if self.is_done() { LEAST_GAP } else { RESOLVED_GAP / 2 };
        Some(Rate::of(PACKET, (gap + error / 2).clamp(least_gap, MOST_GAP)))
    }

    /// A narrow uplink spaces a train evenly. A busy page or a closed window leaves one long pause,
    /// which can only make the uplink seem slower, so an uneven train is tried again.
    fn on_burst_measured(&mut self, gap: TimeDelta, error: TimeDelta) -> Option<Rate> {
        let is_first = self.burst_gap.is_none();
        let is_doubtful = error * 10 > gap && gap > AMPLE_GAP;
        // The quickest of several trains is kept, which under heavy jitter would flatter.
        let gap = gap + error / 2;
        // Admission hangs on it, so the second train goes at once. Later ones wait for new connections.
        self.length = self.length.filter(|_| is_first && is_doubtful);
        self.retries = if is_doubtful { self.retries } else { 0 };
        self.burst_gap.is_none_or(|known| gap < known.scaled(0.7)).then(|| {
            self.burst_gap = Some(gap);
            Rate::of(PACKET, gap)
        })
    }

    /// Sends another train on a connection that is new, and so has its whole window, if the last left doubt.
    pub fn retry(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        if self.retries > 0
            && self.burst_gap.is_some()
            && self.pending.is_none_or(|(_, timeout)| now >= timeout)
        {
            self.retries -= 1;
            self.send(now, conn, net);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Notepad, at};

    /// What a tab makes of its uplink, in kbit/s, if its trains have these gaps and errors in µs.
    fn findings(trains: &[(u32, u32)]) -> Vec<u64> {
        let (mut prober, mut net) = (Prober::new(true, Some(10)), Notepad::default());
        prober.send(at(0), ConnectionId(0), &mut net);
        let measure = |&(gap_us, error_us)| {
            let rate = prober.on_measured(
                ConnectionId(0),
                ProbeResult { train: prober.train, gap_us, error_us },
            );
            prober.retry(at(0), ConnectionId(0), &mut net);
            rate.map(Rate::as_kbps)
        };
        trains.iter().filter_map(measure).collect()
    }

    #[test]
    fn an_even_train_shows_a_tab_a_fast_uplink_and_a_vague_one_does_not() {
        assert_eq!(findings(&[(96, 20)]), [43_923]);
        assert_eq!(findings(&[(96, 200)]), [15_373]);
    }

    #[test]
    fn a_tab_measures_again_only_after_an_uneven_train() {
        assert_eq!(findings(&[(9_224, 2_500), (1_153, 50)]), [880, 7_830]);
        assert_eq!(findings(&[(9_224, 100), (1_153, 50)]), [994]);
    }
}
