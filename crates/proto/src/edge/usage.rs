//! What viewers have fetched, for the bill. They say so only when they renew a lease, so what they have
//! fetched since is estimated. See journals 1301 and 1600.

use std::ops::Add;

use crate::{Instant, Rate, TimeDelta};

/// A viewer is believed to make no more requests than this in a second.
const MOST_REQUESTS: f64 = 50.0;
/// A holder's share of the stream is taken from no fewer objects than this.
const LEAST_OBJECTS: u64 = 3;
/// Nobody is expected to go on fetching more than this multiple of the stream.
const MOST_SHARE: f64 = 1.5;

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

    /// As much of it as a lease at this `rate` could have fetched in this `time`.
    pub(super) fn within(self, rate: Rate, time: TimeDelta) -> Self {
        Self {
            bytes: self.bytes.min(rate.bytes_in(time)),
            requests: self.requests.min(most_requests(time)),
        }
    }

    fn scaled(self, [of_bytes, of_requests]: [f64; 2]) -> Self {
        Self {
            bytes: (self.bytes as f64 * of_bytes).round() as u64,
            requests: (self.requests as f64 * of_requests).round() as u64,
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

/// One holder's reports. `made` is always what fetching all of its rendition would have come to so far.
#[derive(Clone, Copy)]
pub(super) struct UsageMeter {
    pub reported: Instant,
    /// Its count of requests then, and what had been made.
    requests: u64,
    pub made: Usage,
    /// What it lately fetched, as a share of the bytes and of the objects that were made meanwhile.
    shares: [f64; 2],
    /// What it is expected to fetch of video that was made before its lease, until it reports.
    backlog: Usage,
    /// It has reported the backlog that it began with.
    is_settled: bool,
    /// Its count of the bytes that it paid for and never got: at its last report, and by its latest word.
    lost: [u32; 2],
    /// It has turned to the other server, so its counts say nothing of this one.
    pub has_left: bool,
}

impl UsageMeter {
    /// For a holder with these counts so far, which is expected to fetch a `backlog`, and then this `share` of the stream.
    pub fn new(
        now: Instant,
        (requests, lost): (u64, u32),
        made: Usage,
        (backlog, share): (Usage, f64),
    ) -> Self {
        let (shares, lost) = ([share; 2], [lost; 2]);
        Self {
            reported: now,
            requests,
            made,
            shares,
            backlog,
            is_settled: false,
            lost,
            has_left: false,
        }
    }

    /// See [`EdgeRequest::lost_bytes`](crate::wire::EdgeRequest::lost_bytes).
    pub fn note_lost(&mut self, lost: u32) {
        self.lost[1] = lost;
    }

    /// It has fetched so many more `bytes`, and made so many `requests` in all. Returns what is new.
    pub fn on_report(&mut self, now: Instant, bytes: u64, requests: u64, made: Usage) -> Usage {
        if self.has_left {
            return Usage::default();
        }
        self.backlog = Usage::default();
        let span = now - std::mem::replace(&mut self.reported, now);
        let more = requests.saturating_sub(self.requests);
        let bytes = bytes.saturating_sub(self.lost[1].wrapping_sub(self.lost[0]).into());
        (self.requests, self.lost[0]) = (self.requests + more, self.lost[1]);
        let usage = Usage { bytes, requests: more.min(most_requests(span)) };
        let made = made.less(std::mem::replace(&mut self.made, made));
        if made.requests >= LEAST_OBJECTS {
            let most = if std::mem::replace(&mut self.is_settled, true) { MOST_SHARE } else { 1.0 };
            self.shares = [(usage.bytes, made.bytes), (usage.requests, made.requests)]
                .map(|(fetched, made)| (fetched as f64 / made as f64).min(most));
        }
        usage
    }

    /// What it has fetched since its last report, if it has kept to its shares.
    pub fn unreported(&self, made: Usage) -> Usage {
        if self.has_left {
            Usage::default()
        } else {
            self.backlog + made.less(self.made).scaled(self.shares)
        }
    }

    /// The same for a holder that had not reported when its time to do so `ended`. Its holder had no cause to renew if the stream had
    /// made its `last_object` by then, and is otherwise taken to have left half way.
    pub fn at_end(&self, ended: Instant, last_object: Instant, made: Usage) -> Usage {
        let since_report = |then: Instant| (then - self.reported).as_secs_f64();
        let stayed = match last_object < ended {
            true => 1.0,
            false => since_report(ended) / 2.0 / since_report(last_object),
        };
        self.unreported(made).scaled([stayed; 2])
    }
}

fn most_requests(time: TimeDelta) -> u64 {
    (MOST_REQUESTS * time.as_secs_f64()) as u64
}
