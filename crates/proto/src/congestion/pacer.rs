//! One pacer for the whole uplink.

use crate::token_bucket::TokenBucket;
use crate::{Instant, MAX_MESSAGE, Rate, TimeDelta};

/// The longest burst. Waking for less would cost a timer for every packet.
const BURST: TimeDelta = TimeDelta::millis(10);
/// A driver that wakes only once in a tick may be this late, and is let make up for it. More is a stall, which is not.
const MOST_LATENESS: TimeDelta = TimeDelta::millis(25);
/// The longest wait, since the rate may have risen by then.
const LONGEST_WAIT: TimeDelta = TimeDelta::millis(200);

/// Spaces out stream data. It is charged for everything that the node sends, so control traffic
/// comes first without ever waiting.
pub(crate) struct Pacer {
    bytes_per_sec: f32,
    bytes: TokenBucket,
    /// What the node had sent at the last call. It may have sent much before the pacer was made.
    charged: Option<u64>,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { bytes_per_sec: 1.0, bytes: TokenBucket::new(0.0, now), charged: None }
    }

    pub fn set_rate(&mut self, rate: Rate) {
        self.bytes_per_sec = rate.as_bytes_per_sec().max(1) as f32;
    }

    /// `Ok` if a packet may go now, given the node's `sent` bytes so far, or else when to ask again. It has been
    /// ready to go since `due`.
    #[inline]
    pub fn permit(&mut self, now: Instant, due: Instant, sent: u64) -> Result<(), Instant> {
        let owed = if due >= now - MOST_LATENESS { now - due } else { TimeDelta::ZERO };
        let burst = BURST.max(owed + BURST / 2);
        let burst = self.bytes_per_sec * burst.as_secs_f64() as f32;
        self.bytes.take((sent - self.charged.replace(sent).unwrap_or(sent)) as f32);
        match self.bytes.fill(now, self.bytes_per_sec, burst) {
            0.0.. => Ok(()),
            level => {
                // While upload is off, control traffic would run up a debt without end.
                let most_debt = self.bytes_per_sec + MAX_MESSAGE as f32;
                self.bytes.take((level + most_debt).min(0.0));
                let wait = TimeDelta::from_secs_f64(f64::from(-level / self.bytes_per_sec));
                Err(now + wait.min(LONGEST_WAIT) + BURST / 2)
            }
        }
    }
}
