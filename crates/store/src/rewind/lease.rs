//! Answers a viewer's request for a few seconds of old video.

use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};
use swarmcast_proto::wire::Denial;
use swarmcast_proto::{GenerationId, IpPrefix, TicketPolicy, TicketUse, TimeDelta};

use super::budget::{Applicant, Cost, LEASE_TIME};
use super::name::{OldObject, parse_id};
use super::plan::{Place, holds, plan, unfinished_group};
use super::tickets::Question;
use super::{CACHED_TIME, Refusal, Rewind};
use crate::clock;
use crate::log::Past;

struct Request {
    /// With none, it asks only what there is.
    place: Option<Place>,
    rendition: u8,
    /// It has no edge, or the edge has failed it.
    is_direct: bool,
    /// The date of the newest video when it last asked, and got nothing.
    last_end_ms: Option<i64>,
}

impl Request {
    fn parse(query: &str) -> Option<Self> {
        let mut request = Self { place: None, rendition: 0, is_direct: false, last_end_ms: None };
        for (name, value) in query.split('&').filter_map(|it| it.split_once('=')) {
            match name {
                "at" => {
                    let ms = value.parse().ok().filter(|ms| (0..1 << 48).contains(ms))?;
                    let goes_back = query.split('&').any(|it| it == "gap=before");
                    let place = if goes_back { Place::AtOrBefore } else { Place::At };
                    request.place = Some(place(TimeDelta::millis(ms)));
                }
                "after" => request.place = Some(Place::After(parse_id(value)?)),
                "rendition" => request.rendition = value.parse().ok()?,
                "from" => request.is_direct = value == "origin",
                "stopped" => request.last_end_ms = Some(value.parse().ok()?),
                _ => {}
            }
        }
        Some(request)
    }
}

impl Rewind {
    /// The lease that `caller` asks for in `query`.
    pub fn lease(&self, query: &str, caller: IpAddr) -> Result<Value, Refusal> {
        self.check_offered()?;
        let (asked, proof) = query.split_once("&proof=").unwrap_or((query, ""));
        let request = Request::parse(asked).ok_or(Refusal::Malformed)?;
        if self.leaves_it_to_partner() {
            return Err(Refusal::NotHere);
        }
        self.check_ticket(asked, proof, caller)?;
        let is_direct = request.is_direct || !self.0.budget.has_edge();
        let objects = match request.place {
            Some(place) => self.grant(place, &request, is_direct, caller)?,
            None => Vec::new(),
        };
        let first = objects.first().map(|(it, _)| it);
        if request.place.is_some_and(|it| self.may_pass_over_video(it, first)) {
            return Err(Refusal::NotHere);
        }
        let is_incomplete = self.0.archive.past() == Past::Short;
        let (index, unix_s) = (self.0.archive.index(), clock::calendar_s());
        let span = index.span().unwrap_or_default();
        let level = |(id, rate, height): (u8, swarmcast_proto::Rate, u16)| json!({ "id": id, "bitrate": rate.as_kbps() * 1_000, "height": height });
        let object = |(object, bytes)| json!([self.0.namer.path(object, unix_s), bytes]);
        Ok(json!({
            "start_ms": span.start.as_millis(),
            "end_ms": span.end.as_millis(),
            "is_over": index.is_over(),
            "is_incomplete": is_incomplete,
            "renditions": Vec::from_iter(index.renditions().map(level)),
            "from": if is_direct { "origin" } else { "edge" },
            "lasts_ms": LEASE_TIME.as_millis(),
            "objects": Vec::from_iter(objects.into_iter().map(object)),
        }))
    }

    /// The origin that broadcasts knows what live viewers leave, and has the newest video.
    fn leaves_it_to_partner(&self) -> bool {
        let is_behind = !self.0.is_standby && self.is_behind();
        !self.0.is_active.load(Relaxed) && (self.0.is_partner_active.load(Relaxed) || is_behind)
    }

    /// Whether a lease that begins with this object may leave out what has yet to be copied.
    /// A page takes one with no objects for the end.
    fn may_pass_over_video(&self, place: Place, first: Option<&OldObject>) -> bool {
        let leaves_a_gap = match (place, first) {
            (_, None) => true,
            (Place::After(last), Some(it)) => {
                it.first.epoch.run() != last.epoch.run() || { !self.0.archive.index().has(last, 2) }
            }
            (Place::At(date) | Place::AtOrBefore(date), Some(_)) => {
                !holds(&self.0.archive.index(), date)
            }
        };
        leaves_a_gap && self.is_behind()
    }

    fn check_ticket(&self, asked: &str, proof: &str, caller: IpAddr) -> Result<(), Refusal> {
        let policy = self.0.tickets.lock().clone();
        if !policy.required {
            return Ok(());
        }
        let proof = hex::decode(proof).map_err(|_| Refusal::Malformed)?;
        let question = self.question_for(policy, |policy| {
            policy.check_proof(&self.0.key, (&proof, asked), caller, clock::calendar_s())
        });
        let answer = self.ticket_counter().count(clock::now(), question.map_err(Refusal::Ticket)?);
        answer.ok_or(Refusal::Uncounted)?.map_err(Refusal::Ticket)
    }

    /// Makes a `check` of a ticket by the present `policy`, or else by the sellers that it has had.
    pub(super) fn question_for(
        &self,
        policy: TicketPolicy,
        check: impl Fn(&TicketPolicy) -> Result<TicketUse, Denial>,
    ) -> Result<Question, Denial> {
        let (used, issuers) = (check(&policy), self.ticket_counter().former_sellers.clone());
        let is_former_sellers = used == Err(Denial::Invalid) && !issuers.is_empty();
        let used =
            if is_former_sellers { check(&TicketPolicy { issuers, ..policy }) } else { used };
        Ok(Question { used: used?, is_former_sellers })
    }

    /// The best rendition, up to the one `wanted`, that there is room for. Of the lowest, a part will do.
    fn grant(
        &self,
        place: Place,
        request: &Request,
        is_direct: bool,
        caller: IpAddr,
    ) -> Result<Vec<(OldObject, u64)>, Refusal> {
        let (now, index) = (clock::now(), self.0.archive.index());
        let prefix = IpPrefix::of((caller, 0).into());
        let applicant = Applicant { prefix, is_playing: matches!(place, Place::After(_)) };
        let lowest = index.epochs().map(|it| it.rendition).max().unwrap_or(0);
        let mut cached = self.0.cached.lock();
        let has_stopped =
            index.span().is_some_and(|it| Some(it.end.as_millis()) == request.last_end_ms);
        for rendition in request.rendition.min(lowest)..=lowest {
            let mut objects = plan(&index, place, rendition);
            if objects.is_empty() && has_stopped {
                objects = unfinished_group(&index, place);
            }
            let cost = |&(object, bytes): &(OldObject, u64)| match is_direct {
                true => Cost { of_cap: bytes, of_edge: 0 },
                false => {
                    let is_cached = cached.get(&object).is_some_and(|&it| now - it < CACHED_TIME);
                    Cost { of_cap: if is_cached { 0 } else { bytes }, of_edge: bytes }
                }
            };
            let costs = Vec::from_iter(objects.iter().map(cost));
            let least = if rendition == lowest { 1 } else { costs.len() };
            objects.truncate(self.0.budget.grant(now, applicant, &costs, least));
            if objects.is_empty() && !costs.is_empty() {
                continue;
            }
            if !is_direct {
                if cached.len() + objects.len() > cached.capacity() {
                    cached.retain(|_, leased| now - *leased < CACHED_TIME);
                    let kept = cached.len();
                    cached.reserve(kept);
                }
                cached.extend(objects.iter().map(|&(object, _)| (object, now)));
                self.0.edge_bytes.fetch_add(objects.iter().map(|&(_, bytes)| bytes).sum(), Relaxed);
                self.0.edge_requests.fetch_add(objects.len() as u64, Relaxed);
            }
            if let Some(&(OldObject { first, count, .. }, _)) = objects.last() {
                let after = if let Place::After(last) = place { Some(last) } else { None };
                let last = GenerationId { seq: first.seq + count - 1, ..first };
                self.0.watchers.lock().note_lease(now, caller, after, last);
            }
            return Ok(objects);
        }
        self.0.refusals.fetch_add(1, Relaxed);
        Err(Refusal::Busy)
    }
}
