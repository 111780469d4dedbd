//! How many connections a second a server can take, found from how long its work waits.
//!
//! Delay shows a shortage whatever its cause: few cores, a slow machine, or callers who cost more
//! than usual. Much of a join's work comes some seconds after it is accepted, so refusing
//! only while the delay is high would let in far too many first. The delay steers a rate instead,
//! by a controller with a proportional and an integral term. See journals 1081, 1084 and 6350.

use swarmcast_proto::{Instant, TimeDelta};

/// The limit rises while work waits for less than this, and falls while it waits for longer.
const TARGET_DELAY: TimeDelta = TimeDelta::millis(60);
/// With no delay, it rises by this share in a second...
const RISE_PER_SEC: f64 = 0.2;
/// ...or by this above the first limit, since it takes seconds to learn that it has gone too far.
const CAUTIOUS_RISE_PER_SEC: f64 = 0.04;
/// Threads that are idle for this share of their time could take twice the callers.
const AMPLE_SLACK: f64 = 0.5;
/// With so much slack it rises by this, and with less in proportion.
const AMPLE_RISE_PER_SEC: f64 = 0.3;
/// It falls by this share in a second for each second of delay beyond the target, up to the steepest.
const FALL_PER_SEC: f64 = 2.0;
const STEEPEST_FALL: f64 = 0.15;
/// A delay this long also halves the limit at once, for as long as it lasts. That drains the queue
/// before the limit has fallen far below what the server can take.
const HALVING_DELAY: TimeDelta = TimeDelta::millis(300);
/// Connections a second for each thread, when a limit is first needed.
const FIRST_LIMIT: f64 = 1_000.0;
/// A server that has taken more than that, on average over about this long, starts from what it has taken.
const PROVING_TIME: TimeDelta = TimeDelta::millis(2_500);
/// So many callers beyond that rate are a rush. Their work is yet to come, so...
const RUSH: f64 = 2_500.0;
/// ...even this much delay then brings in the limit.
pub(super) const RUSH_DELAY: TimeDelta = TimeDelta::millis(5);
/// So many get in whatever the delay, or whoever could cause delay could keep everyone out.
const LEAST_LIMIT: f64 = 100.0;
/// The limit rises only this soon after a refusal, since otherwise nothing has tested it.
const TESTED_TIME: TimeDelta = TimeDelta::millis(200);
/// The limit is lifted after this long with no refusal and no delay.
const CALM_TIME: TimeDelta = TimeDelta::secs(5);
/// A longer gap between ticks counts as this, so that one pause of the process costs little.
const LONGEST_STEP: TimeDelta = TimeDelta::millis(500);

pub(super) struct Capacity {
    threads: f64,
    limit: Option<f64>,
    /// The share of its time for which the busiest thread is idle.
    pub slack: f64,
    /// While there is no limit, how many more have come than the first would have let in.
    surplus: f64,
    /// The mean rate of callers, a second, that it has lately taken with no limit.
    proven: f64,
    /// The longest since the last tick.
    delay: TimeDelta,
    /// The same for the last few ticks. Only the least counts, since a queue stands and a hiccup passes.
    delays: [TimeDelta; 3],
    ticked: Instant,
    refused: Instant,
    overloaded: Instant,
}

impl Capacity {
    pub fn new(threads: usize) -> Self {
        let [ticked, refused, overloaded] = [Instant::LONG_AGO; 3];
        let (threads, delay) = (threads as f64, TimeDelta::ZERO);
        Self {
            threads,
            limit: None,
            slack: 0.0,
            surplus: 0.0,
            proven: 0.0,
            delay,
            delays: [delay; 3],
            ticked,
            refused,
            overloaded,
        }
    }

    /// In connections a second. A server that keeps up has none.
    pub fn limit(&self) -> Option<f64> {
        let limit = self.limit? / (1.0 + self.standing_delay_s() / HALVING_DELAY.as_secs_f64());
        Some(limit.max(LEAST_LIMIT * self.threads))
    }

    fn standing_delay_s(&self) -> f64 {
        self.delays.into_iter().min().unwrap_or_default().as_secs_f64()
    }

    pub fn is_shedding(&self, now: Instant) -> bool {
        now - self.refused < CALM_TIME
    }

    pub fn on_unlimited_caller(&mut self) {
        self.surplus += 1.0;
        self.proven += PROVING_TIME.as_secs_f64().recip();
    }

    pub fn on_refusal(&mut self, now: Instant) {
        self.refused = now;
    }

    pub fn note_delay(&mut self, delay: TimeDelta) {
        self.delay = self.delay.max(delay);
    }

    pub fn tick(&mut self, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.ticked, now)).min(LONGEST_STEP);
        self.delays.rotate_right(1);
        self.delays[0] = std::mem::take(&mut self.delay);
        self.proven *= (-elapsed.as_secs_f64() / PROVING_TIME.as_secs_f64()).exp();
        let first_limit = (FIRST_LIMIT * self.threads).max(self.proven);
        self.surplus = (self.surplus - first_limit * elapsed.as_secs_f64()).clamp(0.0, 2.0 * RUSH);
        let is_rush =
            self.surplus > RUSH && self.delays[0] > RUSH_DELAY && self.slack < AMPLE_SLACK;
        if self.limit.is_none() && is_rush {
            (self.limit, self.overloaded) = (Some(first_limit), now);
        }
        let excess_s = self.standing_delay_s() - TARGET_DELAY.as_secs_f64();
        let growth = if excess_s > 0.0 {
            self.overloaded = now;
            // Once the sockets run out, nobody is left for the limit to refuse. The rush is not over.
            if self.is_shedding(now) {
                self.refused = now;
            }
            -(excess_s * FALL_PER_SEC).min(STEEPEST_FALL)
        } else if now - self.refused > TESTED_TIME {
            self.limit.take_if(|_| now - self.refused.max(self.overloaded) > CALM_TIME);
            return;
        } else {
            let is_low = self.limit.is_some_and(|it| it < first_limit);
            let rise = if is_low { RISE_PER_SEC } else { CAUTIOUS_RISE_PER_SEC };
            let rise = rise.max(AMPLE_RISE_PER_SEC * (self.slack / AMPLE_SLACK).min(1.0));
            -excess_s / TARGET_DELAY.as_secs_f64() * rise
        };
        let change = (growth * elapsed.as_secs_f64()).exp();
        let limit = self.limit.unwrap_or(first_limit) * change;
        self.limit = Some(limit.max(LEAST_LIMIT * self.threads));
    }
}
