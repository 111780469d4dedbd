//! Noticing by another clock that our own has stood still, as a frozen virtual machine's does. See journal 590.

use crate::{Instant, TimeDelta};

/// Delays on the way here vary by less than this.
const LEAST_GAIN: TimeDelta = TimeDelta::secs(1);
/// A clock that gains more than this has been replaced.
const MOST_GAIN: TimeDelta = TimeDelta::secs(30 * 86_400);

/// A clock elsewhere whose readings we get often, such as the encoder's or the other origin's.
#[derive(Default)]
pub struct OtherClock {
    /// When its last reading came, and what that was.
    last: Option<(Instant, i64)>,
}

impl OtherClock {
    /// Takes in a reading, in `micros` from any start. Returns whether it has leapt ahead of our clock.
    pub fn leaps(&mut self, now: Instant, micros: i64) -> bool {
        self.last.replace((now, micros)).is_some_and(|(then, earlier)| {
            let gain = micros.wrapping_sub(earlier).wrapping_sub((now - then).as_micros());
            (LEAST_GAIN..MOST_GAIN).contains(&TimeDelta::micros(gain))
        })
    }
}
