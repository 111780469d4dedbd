//! Noticing by another clock that our own has stood still, as a frozen virtual machine's does.
//! See journals 590 and 741.

use crate::{Instant, TimeDelta};

/// Delays on the way here vary by less than this.
const LEAST_GAIN: TimeDelta = TimeDelta::secs(1);
/// A clock that gains or loses more than this has been replaced.
const MOST_GAIN: TimeDelta = TimeDelta::secs(30 * 86_400);
/// The best lead is that of at least this many readings. An encoder holds back far fewer frames.
const MEMORY: u32 = 1_024;
/// A clock that gains over a third of each second is racing, once it has this much more than that.
const RACE: TimeDelta = TimeDelta::millis(500);
/// No one reading counts for more of a race than this.
const LONGEST_STRIDE: TimeDelta = TimeDelta::millis(200);
/// A writer may begin with a backlog of its own.
const WARM_UP: TimeDelta = TimeDelta::secs(5);

/// A clock elsewhere whose readings we get often, such as the encoder's or the other origin's.
///
/// A reading can only be late, so it is a new best lead over our clock that shows lost time. A
/// return to an earlier one shows only that some readings were held up.
#[derive(Default)]
pub struct OtherClock(Option<Readings>);

struct Readings {
    /// When the first came, and what it was. Leads are counted from that.
    first: (Instant, i64),
    /// When the last came, and its lead.
    last: (Instant, TimeDelta),
    count: u32,
    /// The best lead in the last [`MEMORY`] readings, and in those that make up the next.
    best: [TimeDelta; 2],
    /// What it has lately gained beyond a third of the time, up to [`RACE`].
    haste: TimeDelta,
    /// When a reading last came before that began, and the best lead then.
    calm: (Instant, TimeDelta),
    is_backlog: bool,
}

impl OtherClock {
    /// Takes in a reading, in `micros` from any start. Returns whether it has leapt ahead of our
    /// clock, or has just been found to race ahead of it.
    pub fn leaps(&mut self, now: Instant, micros: i64) -> bool {
        if let Some(readings) = &mut self.0 {
            let (began, first) = readings.first;
            let lead = micros.wrapping_sub(first).wrapping_sub((now - began).as_micros());
            if lead.abs_diff(readings.last.1.as_micros()) < MOST_GAIN.as_micros() as u64 {
                return readings.leaps(now, TimeDelta::micros(lead));
            }
        }
        let (level, (count, best, haste)) = ((now, TimeDelta::ZERO), Default::default());
        let first = (now, micros);
        self.0 = Some(Readings {
            first,
            last: level,
            count,
            best,
            haste,
            calm: level,
            is_backlog: false,
        });
        false
    }

    /// While it races ahead of our clock, the latest date that what comes may be given. That may be a
    /// backlog of unknown age, from time that our clock has not counted.
    pub fn backlog_date(&self) -> Option<Instant> {
        self.0.as_ref().filter(|it| it.is_backlog).map(|it| it.calm.0)
    }
}

impl Readings {
    fn leaps(&mut self, now: Instant, lead: TimeDelta) -> bool {
        let (then, earlier) = std::mem::replace(&mut self.last, (now, lead));
        let best = self.best[0].max(self.best[1]);
        self.count = (self.count + 1) % MEMORY;
        self.best = match self.count {
            0 => [self.best[1], lead],
            _ => [self.best[0], self.best[1].max(lead)],
        };
        let has_leapt = lead - best >= LEAST_GAIN;
        let haste = self.haste + (lead - earlier).min(LONGEST_STRIDE) - (now - then) / 3;
        self.haste = if has_leapt { TimeDelta::ZERO } else { haste.clamp(TimeDelta::ZERO, RACE) };
        if self.haste == TimeDelta::ZERO {
            (self.calm, self.is_backlog) = ((then, best.max(lead)), false);
        } else if self.haste == RACE && !self.is_backlog {
            let (calm, best) = self.calm;
            self.is_backlog = lead - best >= RACE && calm - self.first.0 >= WARM_UP;
            return self.is_backlog;
        }
        has_leapt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether anything is reported of frames that are made and then arrive at these times, in ms.
    fn is_reported(frames: impl IntoIterator<Item = (i64, i64)>) -> bool {
        let mut clock = OtherClock::default();
        let at = |ms| Instant::ZERO + TimeDelta::millis(ms);
        frames.into_iter().any(|(made, came)| clock.leaps(at(came), made * 1_000))
    }

    #[test]
    fn an_encoder_that_holds_frames_back_through_a_still_picture_has_not_leapt() {
        let made = Vec::from_iter((0..8_000).step_by(40).chain((13_000..20_000).step_by(40)));
        for held in [1, 3, 60] {
            assert!(!is_reported(made.iter().copied().zip(made[held..].iter().copied())), "{held}");
        }
    }

    #[test]
    fn a_feed_is_a_backlog_only_if_it_races_further_ahead_than_it_has_been() {
        let made = || (0..30_000).step_by(40);
        let after_a_stall = |it: i64| if it < 9_000 { it } else { it.max(14_000 + it / 100) };
        assert!(!is_reported(made().map(|it| (it, after_a_stall(it)))));
        assert!(!is_reported(made().map(|it| (it, it / 6_000 * 6_000))), "in fragments");
        assert!(!is_reported(made().map(|it| (it, (it - 4_000).max(it / 100)))), "at its start");
        assert!(is_reported(made().map(|it| (it, it.min(9_000 + it / 100)))));
    }
}
