//! How well mixed a generation's packets must be before they are pushed. See journals 10 and 107.
//!
//! A packet recoded from few rows adds little to what a child's other parents send. Waiting for more
//! rows cures that, at a cost in delay at every hop. How long is enough depends on the origin, the
//! swarm's size and its links, none of which a viewer knows. But it sees the result, as the share of
//! its own packets that are linearly dependent, so an integral controller holds that at a target.
//!
//! Rows that came straight from the origin are new to everybody else, so they wait for no others.

use crate::params::MixingParams;
use crate::tuning::{LIGHT_STREAM, THIN_BOOKING};
use crate::{Instant, Rate, TimeDelta};

/// With a target over this many times the usual one, dependence can run away.
const MOST_LENIENCE: f64 = 4.0;

pub(crate) struct Mixing {
    params: &'static MixingParams,
    hold: TimeDelta,
    /// The running totals of bytes received and of dependent bytes, at the last update.
    totals: (u64, u64),
}

/// When each round of one generation's pushes may go.
#[derive(Clone, Copy)]
pub(super) struct Release {
    pub began: Instant,
    hold: TimeDelta,
    spacing: TimeDelta,
    /// This many rows come from the origin.
    seeded: u8,
    first_rank: u8,
    rank_step: u8,
}

impl Mixing {
    pub fn new(params: &'static MixingParams) -> Self {
        // The controller multiplies, so it starts from the geometric mean of its bounds.
        let span = params.most_hold.as_secs_f64() / params.least_hold.as_secs_f64();
        Self { params, hold: params.least_hold.scaled(span.sqrt()), totals: (0, 0) }
    }

    /// Takes the running totals of bytes of a stream of this `bitrate`.
    pub fn update(&mut self, received: u64, dependent: u64, bitrate: Rate) {
        let (params, before) =
            (self.params, std::mem::replace(&mut self.totals, (received, dependent)));
        // Some of a generation's last packets are dependent however long they were held, and in a
        // slow stream's small generations those are a larger share (journal 6501).
        let target = params.target * LIGHT_STREAM.ratio(bitrate).clamp(1.0, MOST_LENIENCE);
        let excess = (dependent - before.1) as f64 - target * (received - before.0) as f64;
        let factor =
            (params.gain * excess / bitrate.as_bytes_per_sec().max(1) as f64).exp().min(2.0);
        self.hold = self.hold.scaled(factor).clamp(params.least_hold, params.most_hold);
    }

    /// For a generation that begins `now`, of a stream whose packets gather this much more slowly than
    /// usual. We have `seeded` lanes from the origin.
    pub(super) fn release(&self, now: Instant, slowness: f64, seeded: u8) -> Release {
        let (params, hold) = (self.params, self.hold.scaled(slowness));
        Release {
            began: now,
            hold,
            spacing: hold.scaled(params.spacing),
            seeded,
            first_rank: params.first_rank,
            rank_step: params.rank_step,
        }
    }
}

impl Release {
    /// When `round`, counted from 0, may go if the rank stays as it is.
    pub fn due(&self, round: u8, rank: u8) -> Instant {
        let (thin, thick) = (round.min(THIN_BOOKING - 1), round.saturating_sub(THIN_BOOKING - 1));
        if rank <= round {
            Instant::NEVER
        } else if u16::from(rank)
            >= u16::from(self.first_rank + self.rank_step * thin) + 2 * u16::from(thick)
        {
            Instant::LONG_AGO
        } else if round < self.seeded {
            self.began + self.hold
        } else if thick == 0 {
            self.began + self.hold + self.spacing * round.into()
        } else {
            Instant::NEVER
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST: Rate = Rate::kbps(2_000);

    /// How long a lone row waits, after `secs` in which this share of packets were dependent.
    fn hold_after(mixing: &mut Mixing, rate: Rate, secs: u64, dependent: f64) -> TimeDelta {
        for _ in 0..10 * secs {
            let (received, before) = mixing.totals;
            let more = rate.as_bytes_per_sec() / 10;
            mixing.update(received + more, before + (more as f64 * dependent) as u64, rate);
        }
        mixing.release(Instant::ZERO, 1.0, 0).due(0, 1) - Instant::ZERO
    }

    #[test]
    fn the_hold_grows_within_seconds_of_dependent_packets_and_shrinks_without_them() {
        let params = &MixingParams::DEFAULT;
        let mut mixing = Mixing::new(params);
        assert_eq!(hold_after(&mut mixing, FAST, 3, 0.15), params.most_hold);
        assert!(hold_after(&mut mixing, FAST, 5, 0.0) > params.most_hold / 2);
        assert_eq!(hold_after(&mut mixing, FAST, 90, 0.0), params.least_hold);
    }

    #[test]
    fn a_slow_stream_is_not_held_for_the_dependent_packets_that_no_hold_prevents() {
        let params = &MixingParams::DEFAULT;
        let hold = |rate, dependent| hold_after(&mut Mixing::new(params), rate, 60, dependent);
        assert_eq!(hold(Rate::kbps(250), 0.025), params.least_hold);
        assert_eq!(hold(Rate::kbps(250), 0.06), params.most_hold);
        assert_eq!(hold(FAST, 0.025), params.most_hold);
    }

    #[test]
    fn no_more_rounds_go_than_there_are_rows_and_none_waits_when_there_are_many() {
        let release = Mixing::new(&MixingParams::DEFAULT).release(Instant::ZERO, 1.0, 0);
        assert_eq!(release.due(2, 2), Instant::NEVER);
        assert!(release.due(0, 2) < release.due(1, 2) && release.due(1, 2) < Instant::NEVER);
        assert_eq!(release.due(THIN_BOOKING - 1, 24), Instant::LONG_AGO);
    }

    #[test]
    fn all_rows_from_the_origin_go_with_the_first_and_no_more() {
        let release = Mixing::new(&MixingParams::DEFAULT).release(Instant::ZERO, 1.0, 9);
        assert_eq!(release.due(8, 9), release.due(0, 9));
        assert_eq!(release.due(9, 10), Instant::NEVER);
    }
}
