//! A sample of what people see, in which each IP prefix has one vote. See journal 131.
//!
//! A keyed hash picks the prefixes, and one viewer in each, so that nobody can choose to be in it and
//! no outcome is favoured. When the sample outgrows its size, the share that is picked halves, as in
//! Wegman's adaptive sampling. Only hashes are kept, and no address.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::params::SurveyParams;
use crate::prefix::IpPrefix;
use crate::wire::{Message, ScreenReport, TrackerMessage, Viewing};
use crate::{Instant, TimeDelta};

/// A viewer has left once it has been silent for this long, beyond three times any wait it was given.
/// It may be taking turns among trackers.
const ABSENCE: TimeDelta = TimeDelta::secs(6);
/// No report adds more frozen time than passes between two.
const MAX_FROZEN: TimeDelta = TimeDelta::secs(60);

/// How an attempt to watch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With a picture, after this long.
    Shown(TimeDelta),
    /// The viewer left without one or waited too long, in this state.
    Failed(Viewing),
}

/// What one prefix's viewer has said.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Respondent {
    /// Its latest report.
    pub report: ScreenReport,
    /// It has not left.
    pub is_present: bool,
    /// The share of the time since the last poll that counts as frozen.
    pub frozen: f64,
    /// The latest start in this prefix.
    pub start: Option<Start>,
    /// That start is to be added to running totals now.
    pub is_new_start: bool,
}

/// The sample at one moment.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sample {
    /// The share of all prefixes that is picked.
    pub ratio: f64,
    /// The time since the last poll.
    pub interval: TimeDelta,
    /// One for each prefix that has been heard lately.
    pub respondents: Vec<Respondent>,
}

struct Entry {
    /// Of the viewer's address. The lowest in the prefix is followed.
    hash: u64,
    report: ScreenReport,
    leaves: Instant,
    /// Frozen time that has been reported and not yet counted.
    frozen: TimeDelta,
    /// The viewer asked while the stream was on, and its start has yet to end.
    is_starting: bool,
    start: Option<Start>,
    /// When a start was last added to the totals, and whether one is waiting to be.
    counted: Instant,
    is_new_start: bool,
}

impl Entry {
    fn end_start(&mut self, now: Instant, start: Start, params: &SurveyParams) {
        if std::mem::take(&mut self.is_starting) {
            self.start = Some(start);
            if now - self.counted >= params.memory {
                (self.counted, self.is_new_start) = (now, true);
            }
        }
    }
}

pub(crate) struct Survey {
    params: &'static SurveyParams,
    key: [u8; 32],
    /// A prefix is picked if its hash is no higher.
    threshold: u64,
    entries: BTreeMap<u64, Entry>,
    /// Since when there has been a stream without a break. A wait for the stream is no slow start.
    on_air: Instant,
    polled: Instant,
}

impl Survey {
    pub fn new(params: &'static SurveyParams, key: [u8; 32], now: Instant) -> Self {
        let (entries, on_air) = (BTreeMap::new(), Instant::NEVER);
        Self { params, key, threshold: u64::MAX, entries, on_air, polled: now }
    }

    pub fn set_on_air(&mut self, now: Instant, is_on_air: bool) {
        self.on_air = if is_on_air { self.on_air.min(now) } else { Instant::NEVER };
    }

    fn hash(&self, bytes: &[u8]) -> u64 {
        let hash = blake3::keyed_hash(&self.key, bytes);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Takes a report from a proven address. Returns its key in the sample, if it has one.
    pub fn note(&mut self, now: Instant, from: SocketAddr, report: ScreenReport) -> Option<u64> {
        let of_address = || self.hash(Message::default().field(&from));
        let key = IpPrefix::of(from).map_or_else(of_address, |prefix| self.hash(&prefix.0));
        let hash = (key <= self.threshold).then(of_address)?;
        let entry = self.entries.entry(key).or_insert(Entry {
            hash: !hash,
            report,
            leaves: Instant::LONG_AGO,
            frozen: TimeDelta::ZERO,
            is_starting: false,
            start: None,
            counted: Instant::LONG_AGO,
            is_new_start: false,
        });
        if hash > entry.hash && now < entry.leaves {
            return None;
        }
        let time = |units: u16| ScreenReport::UNIT * i64::from(units);
        // A tab that starts afresh keeps its address. Reports a little out of order do not look so.
        let has_restarted = time(report.session) + ABSENCE < time(entry.report.session);
        if hash != entry.hash || has_restarted {
            (entry.hash, entry.leaves) = (hash, now);
            entry.is_starting = now - time(report.session) >= self.on_air;
        } else if report.session < entry.report.session {
            return Some(key);
        } else {
            let more = time(report.frozen.wrapping_sub(entry.report.frozen));
            entry.frozen = (entry.frozen + more).min(MAX_FROZEN);
        }
        (entry.report, entry.leaves) = (report, entry.leaves.max(now + ABSENCE));
        if let Some(wait) = report.first_picture.map(time) {
            entry.end_start(now, Start::Shown(wait), self.params);
        } else if time(report.session) > self.params.start_timeout {
            entry.end_start(now, Start::Failed(report.viewing), self.params);
        }
        while self.entries.len() > self.params.sample_size {
            self.threshold /= 2;
            self.entries.retain(|&key, _| key <= self.threshold);
        }
        (key <= self.threshold).then_some(key)
    }

    /// Learns from our `reply` to the viewer at `key` when it will call again.
    pub fn on_reply(&mut self, now: Instant, key: u64, reply: &TrackerMessage) {
        let Some(entry) = self.entries.get_mut(&key) else { return };
        if let Some(wait) = reply.next_request_after() {
            entry.leaves = entry.leaves.max(now + wait * 3 + ABSENCE);
        } else if matches!(reply, TrackerMessage::Denied(..)) {
            // It will not stay to report that.
            entry.report.viewing = Viewing::Ticket;
        }
    }

    /// Frozen time is counted no faster than time passes, so saving it up gives a prefix no more weight.
    pub fn poll(&mut self, now: Instant) -> Sample {
        let interval = now - std::mem::replace(&mut self.polled, now);
        self.entries.retain(|_, entry| now - entry.leaves < self.params.memory);
        let ratio = self.threshold as f64 / u64::MAX as f64;
        if self.entries.len() < self.params.sample_size / 8 {
            self.threshold = self.threshold.saturating_mul(2) | 1;
        }
        let respondent = |entry: &mut Entry| {
            let is_present = now < entry.leaves;
            entry.is_starting &= self.on_air != Instant::NEVER;
            if !is_present {
                entry.end_start(now, Start::Failed(entry.report.viewing), self.params);
            }
            let frozen = entry.frozen.min(interval);
            entry.frozen = entry.frozen - frozen;
            Respondent {
                report: entry.report,
                is_present,
                frozen: frozen.as_micros() as f64 / interval.as_micros().max(1) as f64,
                start: entry.start,
                is_new_start: std::mem::take(&mut entry.is_new_start),
            }
        };
        Sample { ratio, interval, respondents: self.entries.values_mut().map(respondent).collect() }
    }
}
