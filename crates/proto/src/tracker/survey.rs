//! A sample of what people see, in which each IP prefix has one vote. See journals 131 and 212.
//!
//! A keyed hash picks the prefixes, and the viewers in each, so that nobody can choose to be in it and
//! no outcome is favoured. When the prefixes outgrow the sample's size, the share that is picked halves,
//! as in Wegman's adaptive sampling. Until then each has an equal number of seats, and the viewers in
//! them share its vote. Only hashes are kept, and no address.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::params::SurveyParams;
use crate::prefix::IpPrefix;
use crate::wire::{Message, ScreenReport, TrackerMessage, Viewing};
use crate::{Instant, TimeDelta};

/// A viewer has left once it has been silent for this long, beyond three times any wait it was given.
/// It may be taking turns among trackers.
const ABSENCE: TimeDelta = TimeDelta::secs(6);
/// Nearly every start that succeeds has done so by now.
const USUAL_START: TimeDelta = TimeDelta::secs(5);
/// No report adds more frozen time than passes between two.
const MAX_FROZEN: TimeDelta = TimeDelta::secs(60);

/// How an attempt to watch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Start {
    /// With a picture, after this long.
    Shown(TimeDelta),
    /// The viewer left without one or waited too long, in this state.
    Failed(#[serde(with = "crate::as_wire")] Viewing),
}

/// What one viewer has said.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Respondent {
    /// The same for all who share its prefix.
    pub prefix: u64,
    /// Its latest report.
    #[serde(with = "crate::as_wire")]
    pub report: ScreenReport,
    /// It has not left.
    pub is_present: bool,
    /// The share of the time since the last poll that counts as frozen.
    pub frozen: f64,
    /// The latest start in its seat.
    pub start: Option<Start>,
    /// That start is to be added to running totals now.
    pub is_new_start: bool,
}

impl Respondent {
    /// Those of `all` that a figure is `about`, each with its share of its prefix's one vote.
    /// Respondents must be in the order of a [`Sample`].
    pub fn votes(all: &[Self], about: impl Fn(&Self) -> bool) -> Vec<(&Self, f64)> {
        let voters: Vec<_> = all.iter().filter(|it| about(it)).collect();
        let prefixes = voters.chunk_by(|a, b| a.prefix == b.prefix);
        prefixes.flat_map(|them| them.iter().map(|&it| (it, 1.0 / them.len() as f64))).collect()
    }
}

/// The sample at one moment.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sample {
    /// The share of all prefixes that is picked.
    pub ratio: f64,
    /// The time since the last poll.
    pub interval: TimeDelta,
    /// Those heard lately. The viewers of one prefix are next to each other.
    pub respondents: Vec<Respondent>,
}

/// Where a viewer is in the sample: the hashes of its prefix and of its address.
#[derive(Clone, Copy)]
pub(crate) struct SeatId {
    prefix: u64,
    viewer: u64,
}

struct Seat {
    /// The hash of the viewer's address. The lowest in the prefix are followed.
    viewer: u64,
    report: ScreenReport,
    leaves: Instant,
    /// Frozen time that has been reported and not yet counted.
    frozen: TimeDelta,
    /// The viewer asked while the stream was on, and its start has yet to end.
    is_starting: bool,
    start: Option<Start>,
    /// That start has ended since the last poll.
    is_new_start: bool,
}

impl Seat {
    fn vacant(viewer: u64) -> Self {
        Self {
            viewer,
            report: ScreenReport::default(),
            leaves: Instant::LONG_AGO,
            frozen: TimeDelta::ZERO,
            is_starting: false,
            start: None,
            is_new_start: false,
        }
    }

    /// Seats are given up in falling order of this: first those whose viewers have left.
    fn rank(&self, now: Instant) -> (bool, u64) {
        (now >= self.leaves, self.viewer)
    }

    /// Whether its last report showed a start going wrong. If not, a viewer who has left may well
    /// have had a picture before its next report was due. See journal 1051.
    fn was_in_trouble(&self) -> bool {
        let waited = ScreenReport::UNIT * i64::from(self.report.session);
        waited >= USUAL_START
            || !matches!(self.report.viewing, Viewing::Connecting | Viewing::PlayerStalled)
    }

    fn end_start(&mut self, start: Start) {
        // Someone who has not pressed play is not waiting for a picture.
        if std::mem::take(&mut self.is_starting) && start != Start::Failed(Viewing::Paused) {
            (self.start, self.is_new_start) = (Some(start), true);
        }
    }
}

struct Prefix {
    seats: Vec<Seat>,
    /// When one of its starts was last added to the totals.
    counted: Instant,
}

impl Prefix {
    /// The seat that `viewer` has or may take, where there are to be `most` of them.
    fn seat_for(&mut self, now: Instant, viewer: u64, most: usize) -> Option<&mut Seat> {
        if let Some(own) = self.seats.iter().position(|it| it.viewer == viewer) {
            return Some(&mut self.seats[own]);
        }
        if self.seats.len() < most {
            self.seats.push(Seat::vacant(!viewer));
            return self.seats.last_mut();
        }
        let weakest = self.seats.iter_mut().max_by_key(|it| it.rank(now))?;
        (weakest.rank(now) > (false, viewer)).then_some(weakest)
    }
}

pub(crate) struct Survey {
    params: &'static SurveyParams,
    key: [u8; 32],
    /// A prefix is picked if its hash is no higher.
    threshold: u64,
    prefixes: BTreeMap<u64, Prefix>,
    /// Since when there has been a stream without a break. A wait for the stream is no slow start.
    on_air: Instant,
    polled: Instant,
}

impl Survey {
    pub fn new(params: &'static SurveyParams, key: [u8; 32], now: Instant) -> Self {
        let (prefixes, on_air) = (BTreeMap::new(), Instant::NEVER);
        Self { params, key, threshold: u64::MAX, prefixes, on_air, polled: now }
    }

    pub fn set_on_air(&mut self, now: Instant, is_on_air: bool) {
        self.on_air = if is_on_air { self.on_air.min(now) } else { Instant::NEVER };
    }

    fn hash(&self, bytes: &[u8]) -> u64 {
        let hash = blake3::keyed_hash(&self.key, bytes);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    fn seats_each(&self) -> usize {
        (self.params.sample_size / self.prefixes.len().max(1)).max(1)
    }

    /// Takes a report from a proven address. Returns its seat in the sample, if it has one.
    pub fn note(&mut self, now: Instant, from: SocketAddr, report: ScreenReport) -> Option<SeatId> {
        let of_address = || self.hash(Message::default().field(&from));
        let prefix = IpPrefix::of(from).map_or_else(of_address, |prefix| self.hash(&prefix.0));
        let id = SeatId { prefix, viewer: (prefix <= self.threshold).then(of_address)? };
        let (most, empty) =
            (self.seats_each(), Prefix { seats: Vec::new(), counted: Instant::LONG_AGO });
        let seat = self.prefixes.entry(prefix).or_insert(empty).seat_for(now, id.viewer, most)?;
        let time = |units: u16| ScreenReport::UNIT * i64::from(units);
        // A tab that starts afresh keeps its address. Reports a little out of order do not look so.
        let has_restarted = time(report.session) + ABSENCE < time(seat.report.session);
        if id.viewer != seat.viewer || has_restarted {
            (seat.viewer, seat.leaves, seat.report.changes_ports) = (id.viewer, now, None);
            seat.is_starting = now - time(report.session) >= self.on_air;
        } else if report.session < seat.report.session {
            return Some(id);
        } else {
            let more = time(report.frozen.wrapping_sub(seat.report.frozen));
            seat.frozen = (seat.frozen + more).min(MAX_FROZEN);
        }
        let changes_ports = report.changes_ports.or(seat.report.changes_ports);
        (seat.report, seat.leaves) =
            (ScreenReport { changes_ports, ..report }, seat.leaves.max(now + ABSENCE));
        if let Some(wait) = report.first_picture.map(time) {
            seat.end_start(Start::Shown(wait));
        } else if time(report.session) > self.params.start_timeout {
            seat.end_start(Start::Failed(report.viewing));
        }
        while self.prefixes.len() > self.params.sample_size {
            self.threshold /= 2;
            self.prefixes.retain(|&prefix, _| prefix <= self.threshold);
        }
        (prefix <= self.threshold).then_some(id)
    }

    /// Learns from our `reply` to the viewer in a seat when it will call again.
    pub fn on_reply(&mut self, now: Instant, id: SeatId, reply: &TrackerMessage) {
        let mut seats = self.prefixes.get_mut(&id.prefix).into_iter().flat_map(|it| &mut it.seats);
        let Some(seat) = seats.find(|it| it.viewer == id.viewer) else { return };
        if let Some(wait) = reply.next_request_after() {
            seat.leaves = seat.leaves.max(now + wait * 3 + ABSENCE);
        } else if matches!(reply, TrackerMessage::Denied(..)) {
            // It will not stay to report that.
            seat.report.viewing = Viewing::Ticket;
        }
    }

    /// Forgets those who left long ago, and takes back the seats that new prefixes need.
    fn tidy(&mut self, now: Instant) {
        self.prefixes.retain(|_, prefix| {
            prefix.seats.retain(|seat| now - seat.leaves < self.params.memory);
            !prefix.seats.is_empty()
        });
        let most = self.seats_each();
        for prefix in self.prefixes.values_mut() {
            prefix.seats.sort_by_key(|seat| seat.rank(now));
            prefix.seats.truncate(most);
        }
    }

    /// Frozen time is counted no faster than time passes, so saving it up gives a prefix no more weight.
    pub fn poll(&mut self, now: Instant) -> Sample {
        let interval = now - std::mem::replace(&mut self.polled, now);
        self.tidy(now);
        let ratio = self.threshold as f64 / u64::MAX as f64;
        if self.prefixes.len() < self.params.sample_size / 8 {
            self.threshold = self.threshold.saturating_mul(2) | 1;
        }
        let mut respondents = Vec::new();
        for (&prefix, Prefix { seats, counted }) in &mut self.prefixes {
            for seat in seats {
                let is_present = now < seat.leaves;
                seat.is_starting &= self.on_air != Instant::NEVER;
                if !is_present {
                    seat.is_starting &= seat.was_in_trouble();
                    seat.end_start(Start::Failed(seat.report.viewing));
                }
                let is_new_start =
                    std::mem::take(&mut seat.is_new_start) && now - *counted >= self.params.memory;
                if is_new_start {
                    *counted = now;
                }
                let frozen = seat.frozen.min(interval);
                seat.frozen = seat.frozen - frozen;
                respondents.push(Respondent {
                    prefix,
                    report: seat.report,
                    is_present,
                    frozen: frozen.as_micros() as f64 / interval.as_micros().max(1) as f64,
                    start: seat.start,
                    is_new_start,
                });
            }
        }
        Sample { ratio, interval, respondents }
    }
}
