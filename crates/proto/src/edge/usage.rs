//! What viewers have fetched, for the bill. They say so only when they renew a lease, so what they have
//! fetched since is estimated. See journal 1195.

use std::ops::Add;

use crate::{Instant, TimeDelta};

/// A viewer is believed to make no more requests than this in a second.
const MOST_REQUESTS: f64 = 50.0;
/// A rate is taken from no shorter a time than this, which spans a few objects.
const LEAST_SPAN: TimeDelta = TimeDelta::secs(2);

/// An amount of HTTP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    /// Those of the responses' bodies.
    pub bytes: u64,
    /// Answered or not.
    pub requests: u64,
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, requests: self.requests + other.requests }
    }
}

/// One holder's reports.
#[derive(Clone, Copy)]
pub(super) struct UsageMeter {
    reported: Instant,
    /// Its count of requests then.
    requests: u32,
    /// What it had lately fetched, and in what time.
    recent: (Usage, TimeDelta),
}

impl UsageMeter {
    pub fn new(now: Instant, requests: u32) -> Self {
        Self { reported: now, requests, recent: (Usage::default(), LEAST_SPAN) }
    }

    /// It has fetched so many more `bytes`, and made so many `requests` in all. Returns what is new.
    pub fn on_report(&mut self, now: Instant, bytes: u64, requests: u32) -> Usage {
        let span = now - std::mem::replace(&mut self.reported, now);
        let more = requests.saturating_sub(std::mem::replace(&mut self.requests, requests));
        let usage = Usage {
            bytes,
            requests: f64::from(more).min(MOST_REQUESTS * span.as_secs_f64()) as u64,
        };
        if span >= LEAST_SPAN {
            self.recent = (usage, span);
        }
        usage
    }

    /// What it has fetched since its last report, if it went on as before `until` then.
    pub fn unreported(&self, until: Instant) -> Usage {
        let (Usage { bytes, requests }, span) = self.recent;
        let share = (until.max(self.reported) - self.reported).as_secs_f64() / span.as_secs_f64();
        let [bytes, requests] = [bytes, requests].map(|it| (it as f64 * share).round() as u64);
        Usage { bytes, requests }
    }

    /// When a holder most likely left, if its lease `ended` unrenewed.
    pub fn likely_left(&self, ended: Instant) -> Instant {
        self.reported + (ended - self.reported) / 2
    }
}
