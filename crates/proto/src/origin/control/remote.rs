//! One separate tracker, as an origin knows it.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::children::ClaimedChildren;
use super::key::KeyClaims;
use super::message::{Outgoing, Report, SILENCE, TERMS_PART, Terms, ToOrigin, ToTracker};
use super::remote_sample::{KEPT_ROUNDS, RemoteSample};
use crate::edge::{ADMISSION_LIFE, Account, FETCH_TIMEOUT, Server, Usage};
use crate::origin::exchange::{FrontendFigures, SwarmReport};
use crate::wire::Delegation;
use crate::{ConnectionId, Instant, MAX_RENDITIONS, Rate, SwarmStats, TimeDelta};

/// Terms and generations that have not arrived are sent again no more often than this.
const REPEAT: TimeDelta = TimeDelta::millis(300);
/// A lease on the origin's port is honoured for this long after the tracker last spoke of it.
const OWN_LEASE_LIFE: TimeDelta = TimeDelta::millis(3_500);
/// This bounds what one tracker can have an origin remember.
const MOST_OWN_LEASES: usize = 1 << 14;

/// How one separate tracker stands, by its origin's account.
#[derive(Clone, Debug, PartialEq)]
pub struct TrackerStatus {
    /// Its `HOST:PORT`.
    pub name: String,
    /// It is heard, and has the present terms.
    pub is_alive: bool,
    /// Newcomers are sent to it. One that is alive and not open is a spare.
    pub is_open: bool,
    /// Its viewers, in a swarm or on a lease.
    pub viewers: usize,
    /// The most of the edge's budget that it can be using.
    pub edge_share: Rate,
    /// Its key's id, and when that expires in Unix seconds. `None` if it is known by its address.
    pub key: Option<(u32, u64)>,
}

pub(super) struct Remote {
    pub name: String,
    pub run: u64,
    pub claims: KeyClaims,
    /// See [`Terms::number`].
    pub number: u8,
    /// The latest that it was given, or else a blank one with its key.
    pub delegation: Delegation,
    pub conn: Option<ConnectionId>,
    /// When its latest report came.
    pub heard: Instant,
    /// If it is not heard again, its leases may be drawn on until then.
    pub leases_end: Instant,
    /// See [`TrackerStatus`]. These are set at each tick.
    pub is_alive: bool,
    pub is_open: bool,
    /// Once it is lost: how many viewers the others had just then.
    pub others_had: f64,
    /// The share of its viewers that no other tracker is counting.
    pub presence: f64,
    pub report: Report,
    pub swarms: [SwarmReport; MAX_RENDITIONS],
    pub stats: [SwarmStats; MAX_RENDITIONS],
    pub figures: FrontendFigures,
    /// How many of those have come since it last sent `stats`, which only the origin that it follows gets.
    figures_since_stats: u8,
    /// Its running total for this origin's bill, as far as that is billed. Its first covers earlier runs.
    billed: Option<Usage>,
    pub sample: RemoteSample,
    pub children: ClaimedChildren,
    pub own_leases: BTreeMap<SocketAddr, (Rate, Instant)>,
    pub account: Account,
    /// See [`Orders::lowered_room`](super::message::Orders::lowered_room).
    pub lowered_room: Option<(u32, Rate)>,
    /// The serial number of its latest orders, and when they were sent.
    pub orders: (u32, Instant),
    /// That of the latest which said that this origin was standing by.
    pub passive_orders: u32,
    /// The serial number of the next generation to tell it of.
    pub next_published: u64,
    rewound: Instant,
    /// The version of its terms, their bytes, and when those were last sent.
    terms: (u32, Vec<u8>, Instant),
    pub outgoing: Outgoing,
}

impl Remote {
    pub fn new(name: String, run: u64, claims: KeyClaims, number: u8, now: Instant) -> Self {
        Self {
            name,
            run,
            claims,
            number,
            delegation: Delegation { key: [0; 32], expires_s: 0, signature: [0; 64] },
            conn: None,
            heard: now,
            leases_end: now + ADMISSION_LIFE,
            is_alive: false,
            is_open: false,
            others_had: 0.0,
            presence: 0.0,
            report: Report { stamp: Instant::LONG_AGO.as_micros(), ..Report::default() },
            swarms: Default::default(),
            stats: Default::default(),
            figures: FrontendFigures::default(),
            figures_since_stats: 0,
            billed: None,
            sample: Default::default(),
            children: ClaimedChildren::default(),
            own_leases: BTreeMap::new(),
            account: Account::default(),
            lowered_room: None,
            orders: (0, Instant::LONG_AGO),
            passive_orders: 0,
            next_published: 0,
            rewound: Instant::LONG_AGO,
            terms: (0, Vec::new(), Instant::LONG_AGO),
            outgoing: Outgoing::default(),
        }
    }

    pub fn is_heard(&self, now: Instant) -> bool {
        self.conn.is_some() && now - self.heard < SILENCE
    }

    pub fn has_reported(&self) -> bool {
        self.report.stamp > Instant::LONG_AGO.as_micros()
    }

    /// Those in its swarms.
    pub fn viewers(&self) -> f64 {
        self.swarms.iter().map(|it| it.audience.reliance.viewers).sum()
    }

    pub fn is_used(&self) -> bool {
        self.viewers() > 0.0 || self.report.has_viewers_outside_swarms
    }

    /// Takes in what the tracker says of itself. Anything for the stream is handed back.
    pub fn on_message(&mut self, now: Instant, message: ToOrigin) -> Option<ToOrigin> {
        match message {
            ToOrigin::Introduce { .. } => {}
            ToOrigin::Report(report) => self.on_report(now, report),
            ToOrigin::Swarm(id, swarm) => *self.swarms.get_mut(usize::from(id))? = swarm,
            ToOrigin::Stats(id, stats) => {
                (*self.stats.get_mut(usize::from(id))?, self.figures_since_stats) = (stats, 0);
            }
            ToOrigin::Figures(figures) => self.on_figures(figures),
            ToOrigin::Invited(rendition, viewer) => self.children.invite(now, rendition, viewer),
            ToOrigin::Claimed(viewer) => self.children.claim(now, viewer),
            ToOrigin::Verdict(verdict) => self.children.on_verdict(now, verdict),
            ToOrigin::OwnLease(holder, rate) => {
                if self.own_leases.len() < MOST_OWN_LEASES {
                    self.own_leases.insert(holder, (rate, now + OWN_LEASE_LIFE));
                }
            }
            ToOrigin::Respondent { round, ratio, respondent } => {
                self.sample.add(round, ratio.into(), respondent);
            }
            ToOrigin::LeaseAsked(_)
            | ToOrigin::PlaceClaimed(_)
            | ToOrigin::PlayerMove(_)
            | ToOrigin::StaleEpoch(_)
            | ToOrigin::Time(_) => {
                return Some(message);
            }
        }
        None
    }

    /// They begin each round, so whatever the last few rounds have not repeated is forgotten here.
    fn on_figures(&mut self, figures: FrontendFigures) {
        self.figures = figures;
        self.billed.get_or_insert(figures.leases[Server::Edge as usize].usage);
        self.sample.begin_round();
        self.figures_since_stats = self.figures_since_stats.saturating_add(1);
        if self.figures_since_stats > KEPT_ROUNDS {
            self.stats = Default::default();
        }
    }

    /// The `bill`, with what its total has risen or fallen by since the last call.
    pub fn settle(&mut self, bill: Usage) -> Usage {
        let total = self.figures.leases[Server::Edge as usize].usage;
        self.billed.as_mut().map_or(bill, |it| (bill + total).less(std::mem::replace(it, total)))
    }

    fn on_report(&mut self, now: Instant, report: Report) {
        if report.stamp <= self.report.stamp {
            return;
        }
        (self.report, self.heard) = (report, now);
        self.leases_end =
            self.leases_end.max(now + ADMISSION_LIFE + report.leases.longest + FETCH_TIMEOUT);
        self.account.on_report(now, report.orders, report.edge_ceiling, report.leases);
        // A lost tracker's leases are still running, so these expire only while it is heard.
        self.own_leases.retain(|_, &mut (_, until)| now < until);
        if let Some(missing) = report.missing.filter(|_| now - self.rewound >= REPEAT) {
            (self.next_published, self.rewound) = (missing.min(self.next_published), now);
        }
    }

    /// Sends `terms`, unless the tracker has them or they are on their way.
    pub fn offer_terms(&mut self, now: Instant, terms: &Terms) {
        let new = terms.to_bytes();
        if new != self.terms.1 {
            self.terms = (self.terms.0 + 1, new, Instant::LONG_AGO);
        }
        let (version, bytes, sent) = (self.terms.0, &self.terms.1, &mut self.terms.2);
        if self.report.terms != version && now - *sent >= REPEAT {
            *sent = now;
            let count = bytes.len().div_ceil(TERMS_PART) as u8;
            for (index, part) in (0..count).zip(bytes.chunks(TERMS_PART)) {
                let bytes = part.to_vec();
                self.outgoing.push(&ToTracker::TermsPart { version, index, count, bytes });
            }
        }
    }

    pub fn status(&self) -> TrackerStatus {
        let (Self { is_alive, is_open, .. }, KeyClaims { id, expires_s, .. }) =
            (self, &self.claims);
        TrackerStatus {
            name: self.name.clone(),
            is_alive: *is_alive,
            is_open: *is_open,
            viewers: self.stats.iter().map(|it| it.watching).sum(),
            edge_share: self.account.liability(),
            key: (*id != 0).then_some((*id, *expires_s)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TrackerKey;
    use crate::fixtures::{at, key};

    fn remote() -> Remote {
        Remote::new("a.test:1".into(), 1, TrackerKey::mint(&key(), "*", 1, 9).claims, 1, at(0))
    }

    fn figures(bytes: u64) -> ToOrigin {
        let mut figures = FrontendFigures::default();
        figures.leases[Server::Edge as usize].usage.bytes = bytes;
        ToOrigin::Figures(figures)
    }

    #[test]
    fn an_estimate_that_a_tracker_lowers_comes_off_the_bill() {
        let mut remote = remote();
        let bill = [500, 900, 700].into_iter().fold(Usage::default(), |bill, total| {
            remote.on_message(at(0), figures(total));
            remote.settle(bill)
        });
        assert_eq!(bill.bytes, 200);
    }

    #[test]
    fn viewers_that_a_tracker_no_longer_tells_of_are_forgotten() {
        let mut remote = remote();
        let stats = SwarmStats { watching: 8, ..SwarmStats::default() };
        remote.on_message(at(0), ToOrigin::Stats(0, stats));
        let viewers = [(); 4].map(|()| {
            remote.on_message(at(0), figures(0));
            remote.status().viewers
        });
        assert_eq!(viewers, [8, 8, 8, 0]);
    }
}
