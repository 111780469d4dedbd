//! Fetching over HTTP what the swarm will not bring in time. See journal 102.
//!
//! There is one rule: a generation that is overdue is fetched, as far as the lease allows. With no
//! parents every generation is overdue, so a quick start, a viewer with no path and a repair differ
//! only in the lease that they ask for.

mod health;
mod lease;
mod part;

use rand::Rng;

use self::health::Health;
use self::lease::Lease;
use self::part::Part;
use super::discovery::Mesh;
use super::discovery::join::EdgeUse;
use super::flow::Flow;
use super::{Event, ViewerConfig};
use crate::diagnostics::{Diagnostic, FetchFailure};
use crate::edge::object::{GENERATIONS, object_of, record_len};
use crate::edge::{Fetch, HttpSources, ObjectName, Purpose, Response, Server};
use crate::params::EdgeParams;
use crate::tuning::GENERATION_TIME;
use crate::wire::{EdgeResponse, Grant, RequestHeader};
use crate::{Fidelity, GenerationId, Instant, Net, Rate, StreamKey, TimeDelta};

/// Enough fetches are under way to cover this much of the stream...
const PIPELINE: TimeDelta = TimeDelta::millis(1_200);
/// ...within what a browser allows one server.
const MAX_FETCHES: i64 = 6;
/// A generation with less time than this left to be played is not fetched.
const FETCH_TIME: TimeDelta = TimeDelta::millis(1_000);
/// For this long a grant's keyframe is good to start at, and a quick start is worth asking for.
const START_TIME: TimeDelta = TimeDelta::secs(3);
/// Bounds the search for the next generation to fetch.
const MAX_SCAN: usize = 1_024;

struct InFlight {
    id: u32,
    part: Part,
    began: Instant,
    /// What had been drawn when it began, if it was for a backlog and so shows the path's rate.
    drawn: Option<u64>,
}

/// What the viewer lacks.
#[derive(Clone, Copy)]
enum Need {
    Nothing,
    /// A place in the stream to start at.
    Position,
    /// This generation, which is overdue.
    Generation(GenerationId),
}

pub(super) struct EdgeClient {
    params: &'static EdgeParams,
    stream: StreamKey,
    fidelity: Fidelity,
    /// Says which versions and rendition a lease is for.
    header: RequestHeader,
    has_edge: bool,
    /// Until then it asks for a quick start.
    quick_start_ends: Instant,
    lease: Lease,
    health: Health,
    fetches: Vec<InFlight>,
    responses: Vec<(u32, Response)>,
    next_id: u32,
    /// A generation and about when it began, by the last grant, and the time between generations.
    anchor: Option<(GenerationId, Instant)>,
    interval: TimeDelta,
    /// Source blocks did not complete this generation, so all of it is to be fetched.
    uncompleted: Option<GenerationId>,
    /// Parents push the generations from this one on. `None` while they give no lanes.
    fed_from: Option<GenerationId>,
    /// When a parent last gave lanes, and when a fetch last brought something.
    fed: Instant,
    fetched: Instant,
    /// Since when something has been needed without a break, and when it last was.
    needed: (Instant, Instant),
}

impl EdgeClient {
    /// `None` for a viewer that cannot fetch.
    pub fn new(config: &ViewerConfig, rendition: u8, now: Instant) -> Option<Self> {
        let (params, has_edge) = (&config.params.edge, config.http == HttpSources::Edge);
        let quick_start = has_edge && params.quick_start && config.profile.is_browser();
        (config.http != HttpSources::None).then(|| Self {
            params,
            stream: config.stream,
            fidelity: config.params.fidelity,
            header: RequestHeader {
                versions: config.params.versions,
                rendition,
                ..RequestHeader::default()
            },
            has_edge,
            quick_start_ends: if quick_start { now + START_TIME } else { now },
            lease: Lease::new(now),
            health: Health::default(),
            fetches: Vec::new(),
            responses: Vec::new(),
            next_id: 0,
            anchor: None,
            interval: GENERATION_TIME,
            uncompleted: None,
            fed_from: None,
            fed: Instant::LONG_AGO,
            fetched: Instant::LONG_AGO,
            needed: (now, now),
        })
    }

    /// Whether the viewer can go on following the stream with no parent at all.
    pub fn carries_stream(&self, now: Instant) -> bool {
        self.lease.current(now).is_some() && self.lease.is_whole_stream
    }

    pub fn drawn(&self) -> u64 {
        self.lease.drawn
    }

    /// Keeps a response for the next [`Self::update`].
    pub fn on_fetched(&mut self, id: u32, response: Response) {
        self.responses.push((id, response));
    }

    pub fn has_responses(&self) -> bool {
        !self.responses.is_empty()
    }

    pub fn on_response(&mut self, now: Instant, response: &EdgeResponse, rng: &mut impl Rng) {
        self.quick_start_ends = self.quick_start_ends.min(now);
        if self.lease.on_response(now, response, rng.random_range(0.75..1.25))
            && let Some((grant, _)) = self.lease.current(now)
        {
            self.interval = grant.interval.clamp(TimeDelta::millis(5), GENERATION_TIME * 4);
            self.anchor = Some((grant.newest, now - self.interval * 2));
        }
    }

    /// Takes in what has been fetched, fetches what is overdue, and keeps the lease that this needs.
    pub fn update(&mut self, now: Instant, flow: &mut Flow, mesh: &mut Mesh, net: &mut impl Net) {
        for (id, response) in std::mem::take(&mut self.responses) {
            if let Some(index) = self.fetches.iter().position(|fetch| fetch.id == id) {
                let fetch = self.fetches.remove(index);
                self.finish(now, &fetch, &response, flow, mesh, net);
            }
        }
        // What to fetch next depends on where that leaves playout.
        flow.play(now, mesh);
        let cache = &flow.receiver.cache;
        if mesh.parents.granted() == 0 {
            self.fed_from = None;
        } else {
            self.fed_from
                .get_or_insert(GenerationId { epoch: cache.epoch(), seq: cache.seqs().end });
            self.fed = now;
        }
        // The origin's own port is only for those who have no other path. If the swarm has merely
        // stumbled, the origin's upload is better spent on seeding it.
        let is_cut_out = mesh.join.is_unreachable() || self.carries_stream(now);
        if !self.has_edge && (self.fed == now || !is_cut_out) && self.fetches.is_empty() {
            self.needed.0 = now;
            mesh.join.set_edge_use(EdgeUse::None);
            return self.give_back(now, mesh, net);
        }

        let mut need = self.need(now, flow, mesh);
        let mut is_short = false;
        while let (Need::Generation(id), Some((grant, _))) = (need, self.lease.current(now)) {
            let Some(part) = self.next_part(now, id, flow, mesh) else { break };
            let reserved: usize = self.fetches.iter().map(|fetch| fetch.part.cost).sum();
            is_short = reserved + part.cost > self.lease.tokens(now);
            if is_short || !self.fetch(now, part, &grant, flow, net) {
                break;
            }
            need = self.need(now, flow, mesh);
        }
        self.keep_lease(now, need, is_short, flow, mesh, net);

        let is_feeding = now - self.fetched < flow.max_delay / 2;
        let is_waiting = self.has_edge && self.lease.is_refused && self.needed.1 == now;
        mesh.join.set_edge_use(match (is_feeding, is_waiting) {
            (true, _) => EdgeUse::Feeding,
            (false, true) => EdgeUse::Refused,
            (false, false) => EdgeUse::None,
        });
    }

    /// How long ago a generation began: by its manifest, or else reckoned from the latest known.
    fn age(&self, now: Instant, id: GenerationId, flow: &Flow) -> Option<TimeDelta> {
        let cache = &flow.receiver.cache;
        let began = flow.playout.clock.began(id.epoch, now).filter(|_| cache.epoch() == id.epoch);
        let known = cache.manifest(id.seq).or(cache.newest()).zip(began);
        let known = known.map(|(manifest, began)| (manifest.id, began + manifest.time));
        let anchor = self.anchor.filter(|(anchor, _)| anchor.epoch == id.epoch);
        let (from, at) = match known {
            Some((known, at)) if known == id => (known, at),
            _ => known.into_iter().chain(anchor).max_by_key(|&(_, at)| at)?,
        };
        Some(now - at - self.interval * (i64::from(id.seq) - i64::from(from.seq)))
    }

    fn is_missing(&self, id: GenerationId, flow: &Flow) -> bool {
        let cache = &flow.receiver.cache;
        let is_coming = |it: &InFlight| it.part.epoch == id.epoch && it.part.seqs.contains(&id.seq);
        (cache.epoch() != id.epoch || cache.generation(id.seq).is_none())
            && !self.fetches.iter().any(is_coming)
    }

    /// The age by which the swarm should have brought a generation.
    fn due_age(&self, flow: &Flow, mesh: &Mesh) -> TimeDelta {
        let usual = mesh.parents.usual_lag() + self.params.overdue_margin;
        usual.max(self.params.overdue_age).min(flow.max_delay / 2)
    }

    fn is_overdue(&self, now: Instant, id: GenerationId, flow: &Flow, mesh: &Mesh) -> bool {
        let is_pushed = self.fed_from.is_some_and(|from| id >= from);
        let relies_on_swarm = is_pushed || self.lease.current(now).is_none();
        !relies_on_swarm || self.age(now, id, flow).is_some_and(|it| it >= self.due_age(flow, mesh))
    }

    fn need(&self, now: Instant, flow: &Flow, mesh: &Mesh) -> Need {
        let cache = &flow.receiver.cache;
        let is_too_slow = self.health.is_too_slow(now) || flow.download.is_too_slow();
        if flow.playout.has_ended() || mesh.join.is_barred() || is_too_slow {
            return Need::Nothing;
        }
        let grant = self.lease.current(now);
        let head = flow.playout.head().filter(|_| flow.receiver.is_following());
        let head = head.map(|seq| GenerationId { epoch: cache.epoch(), seq });
        let start = grant.filter(|&(_, asked)| now - asked < START_TIME);
        let start = start.map(|(grant, _)| GenerationId { seq: grant.start, ..grant.newest });
        let head = head.filter(|head| start.is_none_or(|start| start.epoch <= head.epoch));
        let Some(from) = head.or(start) else { return Need::Position };

        let end = cache.newest().filter(|it| it.last && it.id.epoch == from.epoch);
        let ids = (from.seq..end.map_or(u32::MAX, |it| it.id.seq + 1)).take(MAX_SCAN);
        let is_in_time =
            |id| self.age(now, id, flow).is_none_or(|it| it + FETCH_TIME < flow.max_delay);
        let mut ids = ids.map(|seq| GenerationId { seq, ..from });
        match ids.find(|&id| self.is_missing(id, flow) && is_in_time(id)) {
            Some(id) if self.is_overdue(now, id, flow, mesh) => Need::Generation(id),
            None if end.is_none() => Need::Position,
            _ => Need::Nothing,
        }
    }

    /// What to fetch for the sake of generation `id`, if its object should exist and may be asked for.
    fn next_part(&self, now: Instant, id: GenerationId, flow: &Flow, mesh: &Mesh) -> Option<Part> {
        let (object, at) = (object_of(id.seq), |seq| GenerationId { seq, ..id });
        let most = PIPELINE.as_micros() / (self.interval * GENERATIONS.into()).as_micros();
        let most = if self.health.is_failing() { 1 } else { most.clamp(2, MAX_FETCHES) as usize };
        let is_made = self.age(now, at(object.end), flow).is_some_and(|age| age >= TimeDelta::ZERO);
        if !is_made || self.fetches.len() >= most || !self.health.may_fetch(now) {
            return None;
        }
        let is_empty = |seq| flow.receiver.lacking(seq).is_none();
        let joins = |&seq: &u32| {
            is_empty(id.seq)
                && is_empty(seq)
                && self.is_missing(at(seq), flow)
                && self.is_overdue(now, at(seq), flow, mesh)
        };
        let end = id.seq + 1 + (id.seq + 1..object.end).take_while(joins).count() as u32;
        let may_complete = self.uncompleted != Some(id);
        Some(Part::covering(id.epoch, id.seq..end, may_complete, &flow.receiver, self.fidelity))
    }

    /// Returns `false` if the grant does not name the object.
    fn fetch(
        &mut self,
        now: Instant,
        part: Part,
        grant: &Grant,
        flow: &mut Flow,
        net: &mut impl Net,
    ) -> bool {
        let (epoch, number) = (part.epoch, part.seqs.start / GENERATIONS);
        let Some(key) = grant.keys.of(number).filter(|_| grant.newest.epoch == epoch) else {
            self.lease.invalidate(now);
            return false;
        };
        let name = ObjectName { epoch, number, key };
        let (id, range) = (self.next_id, part.range.clone());
        flow.events.push_back(Event::Fetch(Fetch { id, server: grant.server, name, range }));
        let next = GenerationId { epoch, seq: object_of(part.seqs.start).end };
        let is_backlog = self.age(now, next, flow).is_some_and(|age| age > PIPELINE);
        let drawn = (is_backlog && part.range.is_none()).then_some(self.lease.drawn);
        net.log(Diagnostic::Fetching { seq: part.seqs.start, bytes: part.cost });
        self.fetches.push(InFlight { id, part, began: now, drawn });
        self.next_id = id.wrapping_add(1);
        true
    }

    fn finish(
        &mut self,
        now: Instant,
        InFlight { part, began, drawn, .. }: &InFlight,
        response: &Response,
        flow: &mut Flow,
        mesh: &mut Mesh,
        net: &mut impl Net,
    ) {
        let body = part.body(response);
        let verified =
            body.and_then(|body| part.verify(body, &flow.receiver, &self.stream, self.fidelity));
        let Some(generations) = verified else {
            return self.on_failure(now, part, response, flow, net);
        };
        let records = generations.iter().map(|it| record_len(it.manifest(), Fidelity::REAL));
        let bytes = if part.is_blocks { part.cost } else { records.sum() };
        self.lease.pay(now, bytes.max(response.body.len()));
        let rate = drawn.map(|before| Rate::of(self.lease.drawn - before, now - *began));
        self.health.on_success(now, rate.map(|rate| rate >= flow.receiver.cache.bitrate()));
        if generations.is_empty() {
            self.uncompleted = Some(GenerationId { epoch: part.epoch, seq: part.seqs.start });
        }
        let live = self.anchor.filter(|(id, _)| id.epoch == part.epoch).map_or(0, |it| it.0.seq);
        for generation in generations {
            self.fetched = now;
            let bytes = if part.is_blocks { bytes } else { generation.manifest().len.into() };
            flow.on_fetched(now, generation, (bytes, live), mesh, net);
        }
    }

    fn on_failure(
        &mut self,
        now: Instant,
        part: &Part,
        response: &Response,
        flow: &Flow,
        net: &mut impl Net,
    ) {
        let reason = match response.status {
            0 => FetchFailure::NoResponse,
            200..300 => FetchFailure::Corrupt,
            404 => FetchFailure::NotYet,
            410 => FetchFailure::Gone,
            _ => FetchFailure::Refused,
        };
        net.log(Diagnostic::FetchFailed { seq: part.seqs.start, reason });
        // Any part of a body may have been sent before a request timed out.
        let may_have_been_sent = if response.status == 0 { part.cost } else { 0 };
        self.lease.pay(now, response.body.len().max(may_have_been_sent));
        self.health.on_failure(now, self.fed_from.is_some());
        let cache = &flow.receiver.cache;
        match reason {
            // The stream has stood still, so nothing after the newest that we know has been missed.
            FetchFailure::NotYet if cache.epoch() == part.epoch => {
                self.anchor = Some((GenerationId { epoch: part.epoch, seq: cache.seqs().end }, now))
            }
            FetchFailure::Gone => self.lease.invalidate(now),
            _ => {}
        }
    }

    /// Asks for the lease that `need` calls for, renews one that is in use, or gives back an idle one.
    fn keep_lease(
        &mut self,
        now: Instant,
        need: Need,
        is_short: bool,
        flow: &Flow,
        mesh: &Mesh,
        net: &mut impl Net,
    ) {
        let is_needed = !matches!(need, Need::Nothing) || !self.fetches.is_empty();
        // After a pause, the swarm has as long as ever to do without us.
        if !is_needed || now - self.needed.1 > self.params.idle_time {
            self.needed.0 = now;
        }
        if !is_needed {
            return self.give_back(now, mesh, net);
        }
        self.needed.1 = now;
        let has_lease = self.lease.current(now).is_some();
        let is_late = |id| self.age(now, id, flow).is_some_and(|it| it > self.due_age(flow, mesh));
        let was_fetching = now - self.fetched < flow.max_delay && self.fed_from.is_none();
        let is_due = match need {
            _ if now < self.quick_start_ends => true,
            _ if has_lease && (self.lease.needs_renewal(now) || self.health.wants_failover()) => {
                true
            }
            Need::Nothing => false,
            Need::Generation(id) if has_lease => is_short && is_late(id),
            _ if has_lease || was_fetching => true,
            Need::Generation(_) => now - self.needed.0 >= self.params.repair_patience,
            Need::Position => now - self.needed.0 >= self.params.start_patience,
        };
        if !is_due || !mesh.trackers.may_call_origin() {
            return;
        }
        let is_watching = flow.playout.has_played() && now - self.fed < flow.max_delay;
        let purpose = match (is_watching, self.fed_from) {
            _ if now < self.quick_start_ends => Purpose::Start,
            (true, _) => Purpose::Repair,
            (false, Some(_)) => Purpose::Start,
            (false, None) => Purpose::NoPath,
        };
        let is_heavy = has_lease && (is_short || self.lease.is_whole_stream);
        let whole_stream = !is_watching || self.fed_from.is_none() || is_heavy;
        let is_at_edge = self.lease.current(now).is_some_and(|it| it.0.server == Server::Edge);
        let fails_over = self.health.wants_failover();
        let avoids_edge = !self.has_edge || (fails_over && is_at_edge && self.fed_from.is_none());
        let server = if avoids_edge { Server::Origin } else { Server::Edge };
        if let Some(request) = self.lease.request(now, (purpose, whole_stream), server) {
            mesh.trackers.send_edge_request(request, self.header, net);
            if fails_over {
                self.health.on_failover_asked();
            }
        }
    }

    fn give_back(&mut self, now: Instant, mesh: &Mesh, net: &mut impl Net) {
        if now - self.needed.1.max(self.fetched) > self.params.idle_time
            && let Some(request) = self.lease.release(now)
        {
            mesh.trackers.send_edge_request(request, self.header, net);
        }
    }
}
