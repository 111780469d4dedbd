//! The origins' HTTP ports, for viewers who have no peers.

use std::net::SocketAddr;

use swarmcast_proto::edge::{FETCH_TIMEOUT, Fetch, HttpSources, Lookup, Response, Server};
use swarmcast_proto::{Event, Instant, Params, Rate, TimeDelta};

use super::{Datagram, LATENCY, ORIGIN, Program, STANDBY, Swarm};

/// An edge tries the other origin after this long without an answer.
const EDGE_PATIENCE: TimeDelta = TimeDelta::secs(1);

pub struct Request {
    began: Instant,
    viewer: SocketAddr,
    fetch: Fetch,
}

impl Request {
    pub fn of(began: Instant, viewer: SocketAddr, event: &Event) -> Option<Self> {
        let Event::Fetch(fetch) = event else { return None };
        Some(Self { began, viewer, fetch: fetch.clone() })
    }
}

impl Swarm {
    /// An honest viewer whose owner allows no peers.
    pub fn join_with_no_peers(&mut self) -> SocketAddr {
        let usual = std::mem::replace(&mut self.http, HttpSources::Origin);
        let viewer = self.join();
        self.http = usual;
        self.viewer(viewer).set_uses_peers(false);
        viewer
    }

    /// The most that the edge has sent in any ten seconds `since` then, with what HTTP adds.
    pub fn edge_peak(&self, since: Instant) -> Rate {
        let (window, log) = (TimeDelta::secs(10), &self.edge_log);
        let sent_from = |first: usize| -> usize {
            log[first..].iter().take_while(|it| it.0 - log[first].0 < window).map(|it| it.1).sum()
        };
        let most = (log.partition_point(|it| it.0 < since)..log.len()).map(sent_from).max();
        Rate::of(most.unwrap_or(0) as u64, window).scaled(Params::DEFAULT.edge.overhead)
    }

    pub(super) fn serve_fetches(&mut self) {
        for request in std::mem::take(&mut self.fetches) {
            let Request { began, viewer, ref fetch } = request;
            let timed_out = || (self.now - began >= FETCH_TIMEOUT).then(Response::default);
            match timed_out().or_else(|| self.response_to(&request)) {
                Some(_) if !self.hosts.contains_key(&viewer) => {}
                Some(response) => {
                    if fetch.server == Server::Edge {
                        self.edge_log.push((self.now, response.body.len()));
                    }
                    self.viewer(viewer).on_fetched(fetch.id, response);
                }
                None => self.fetches.push(request),
            }
        }
    }

    /// `None` while the origin holds the request, or is not reached. A meddler sees an empty datagram.
    fn response_to(&mut self, Request { began, viewer, fetch }: &Request) -> Option<Response> {
        if self.refusing.contains(&fetch.server) {
            return Some(Response::default());
        }
        let (waited, to) = (self.now - *began, *viewer);
        let is_second_try =
            self.has_standby && fetch.server == Server::Edge && waited >= EDGE_PATIENCE;
        let waited = if is_second_try { waited - EDGE_PATIENCE } else { waited };
        let from = if fetch.name.term.is_standby() != is_second_try { STANDBY } else { ORIGIN };
        let host = self.hosts.get(&from).filter(|it| !it.paused && waited >= LATENCY * 2)?;
        let Program::Origin(node, _) = &host.program else { return None };
        let objects = node.role().role.objects();
        let (lookup, hold_time) = (objects.get(&fetch.name), objects.hold_time());
        if let Lookup::Found(body) = &lookup {
            self.promises.on_served(fetch.name, body);
        }
        let probe = Datagram { from, to, bytes: Vec::new() };
        if self.meddler.as_mut().is_some_and(|it| it(probe).is_empty()) {
            return None;
        }
        match (&lookup, &fetch.range) {
            (Lookup::Found(body), None) => Some(Response { status: 200, body: body.to_vec() }),
            (Lookup::Found(body), Some(range)) => {
                let part = body.iter().take(range.end).skip(range.start);
                Some(Response { status: 206, body: part.copied().collect() })
            }
            (Lookup::Soon, _) if waited < hold_time => None,
            _ => Some(Response { status: lookup.status(), body: lookup.body().into() }),
        }
    }
}
