//! What viewers have fetched, for the bill. They say so only when they renew a lease, so what they have
//! fetched since is estimated. See journal 1301.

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

impl Usage {
    /// By how much it exceeds `other`, if at all.
    pub fn less(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(other.bytes),
            requests: self.requests.saturating_sub(other.requests),
        }
    }

    /// Follows a running `total`, and returns by how much it has passed its highest. An estimate can fall for a while.
    pub fn raise_to(&mut self, total: Self) -> Self {
        let rise = total.less(*self);
        *self = *self + rise;
        rise
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(other.bytes),
            requests: self.requests.saturating_add(other.requests),
        }
    }
}

/// One holder's reports.
#[derive(Clone, Copy)]
pub(super) struct UsageMeter {
    reported: Instant,
    /// Its count of requests then.
    requests: u64,
    /// What it had lately fetched, and in what time.
    recent: (Usage, TimeDelta),
}

impl UsageMeter {
    pub fn new(now: Instant, requests: u64) -> Self {
        Self { reported: now, requests, recent: (Usage::default(), LEAST_SPAN) }
    }

    /// It has fetched so many more `bytes`, and made so many `requests` in all. Returns what is new.
    pub fn on_report(&mut self, now: Instant, bytes: u64, requests: u64) -> Usage {
        let span = now - std::mem::replace(&mut self.reported, now);
        let more = requests.saturating_sub(std::mem::replace(&mut self.requests, requests));
        let usage =
            Usage { bytes, requests: more.min((MOST_REQUESTS * span.as_secs_f64()) as u64) };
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

    /// The same for a lease that `ended` unrenewed. Its holder had no cause to renew if the stream had
    /// made its `last_object` by then, and is otherwise taken to have left half way.
    pub fn at_end(&self, ended: Instant, last_object: Instant) -> Usage {
        let half_way = self.reported + (ended - self.reported) / 2;
        self.unreported(if last_object < ended { last_object } else { half_way })
    }
}
