//! Waits for a new source's timestamps to keep level with our clock. See journal 4050.
//!
//! Any source may begin with a backlog, whose first frame looks as new as a live one. Only the frames
//! that follow show its age: whatever they gain on our clock, all before them were older than they seemed.

use swarmcast_proto::{Instant, TimeDelta};

/// A source has shown its clock once it has not surged for this long...
const LEAST_PATIENCE: TimeDelta = TimeDelta::millis(400);
/// ...or for this share of all that it has gained, since a long backlog is likelier to meet a stall.
const PATIENCE_IN_GAINS: f64 = 0.25;
/// It is waited for no longer than this, even if it is silent or falls behind.
const MOST_PATIENCE: TimeDelta = TimeDelta::secs(2);
/// A surge is a gain beyond this share of the time. It covers 30 frames a second stamped as 25...
const FASTEST_CLOCK: f64 = 0.22;
/// ...and this, which is the jitter of a frame or so.
const TOLERANCE: TimeDelta = TimeDelta::millis(60);
/// No clock of sound runs fast, so while that gains too, a surge is any gain beyond this share...
const FASTEST_SOUND: f64 = 0.02;
/// ...and this. Jitter that beats it only makes the source wait a little longer. See journal 4751.
const SOUND_TOLERANCE: TimeDelta = TimeDelta::millis(10);
/// Sound comes in runs, so it may show this much less gain than the picture that it keeps up with.
const SOUND_RUN: TimeDelta = TimeDelta::millis(200);
/// A reading that is this much later than its best is of a link that has stalled, and shows nothing.
const STALL: TimeDelta = TimeDelta::millis(300);
/// A surge that begins after this is news of our own clock, which `OtherClock` deals with.
const LENGTH: TimeDelta = TimeDelta::secs(5);

/// What a source's timestamps show, after a read.
#[derive(Clone, Copy)]
pub struct Reading {
    /// All that they have gained on our clock.
    pub gain: TimeDelta,
    /// The same for its sound alone, if it has any.
    pub sound_gain: Option<TimeDelta>,
    pub lag: TimeDelta,
    /// Picture and sound have both been gaining from the start, however slowly. No clock of sound runs so fast.
    pub is_draining: bool,
}

/// The first seconds of one source.
pub struct Opening {
    /// No viewer plays what is this old.
    max_delay: TimeDelta,
    began: Instant,
    /// The lag that it is known to have begun with, if that was too much to be played.
    known_lag: TimeDelta,
    gain: TimeDelta,
    /// When it last surged, and all that it had made up by then.
    surged: Instant,
    surged_to: TimeDelta,
    least_lag: TimeDelta,
    stalled: Instant,
    /// Its video has no date before this, unless a later reading says so.
    pub unsure_until: Instant,
}

impl Opening {
    /// One that `is_level` already is not waited for, unless it surges.
    pub fn new(now: Instant, lag: TimeDelta, max_delay: TimeDelta, is_level: bool) -> Self {
        Self {
            max_delay,
            began: now,
            known_lag: if lag >= max_delay { lag } else { TimeDelta::ZERO },
            gain: TimeDelta::ZERO,
            surged: now,
            surged_to: TimeDelta::ZERO,
            least_lag: lag,
            stalled: now,
            unsure_until: if is_level { now } else { now + MOST_PATIENCE },
        }
    }

    pub fn gain(&self) -> TimeDelta {
        self.gain
    }

    /// Returns how much older than it seemed all the source's earlier video has turned out to be.
    pub fn read(&mut self, now: Instant, reading: Reading) -> TimeDelta {
        let Reading { gain, sound_gain, lag, is_draining } = reading;
        let gain = gain.max(self.gain);
        let mut older_by = gain - std::mem::replace(&mut self.gain, gain);
        self.least_lag = self.least_lag.min(lag);
        let made_up = gain + (self.known_lag - self.least_lag).max(TimeDelta::ZERO);
        let is_early = now - self.began < LENGTH;
        let is_waiting = now < self.unsure_until;
        let (share, tolerance) = match sound_gain {
            Some(it) if is_waiting && it + SOUND_RUN >= gain => (FASTEST_SOUND, SOUND_TOLERANCE),
            _ => (FASTEST_CLOCK, TOLERANCE),
        };
        let is_surge = made_up - self.surged_to > (now - self.surged).scaled(share) + tolerance;
        if (is_surge && (is_early || is_waiting)) || (is_draining && !is_early) {
            (self.surged, self.surged_to, self.unsure_until) = (now, made_up, now + MOST_PATIENCE);
            // Viewers must skip in any case. Any who began within the backlog would stay that far behind.
            older_by =
                Some(gain + self.known_lag).filter(|&it| it >= self.max_delay).unwrap_or(older_by);
        }
        let patience = made_up.scaled(PATIENCE_IN_GAINS).max(LEAST_PATIENCE);
        if lag >= self.least_lag + STALL {
            self.stalled = now;
        } else if now - self.surged.max(self.stalled) >= patience {
            self.unsure_until = self.unsure_until.min(now);
        }
        if is_early || now < self.unsure_until { older_by } else { TimeDelta::ZERO }
    }
}
