//! Answering callers that have proved their address and, if need be, their right to watch.

use std::net::SocketAddr;

use rand_chacha::ChaCha8Rng;

use super::admission::Admission;
use super::crush::Crush;
use super::pool::{Entry, Pool};
use super::ration::Standing;
use super::relays::Relays;
use super::seats::Seats;
use super::survey::{Audience, Survey};
use super::turnstile::Turnstile;
use super::{TrackerStats, tabs};
use crate::tuning::{CRUSH_REST, LANES, SUPPLIERS};
use crate::webrtc::is_tab;
use crate::wire::{Advert, Answer, Caller, Verdict};
use crate::{Instant, Rate, Span};

/// Replies to adverts take this share of the budget, and so do replies to queued viewers.
const ROUTINE_SHARE: f64 = 0.08;
/// About the size of such a reply.
const ROUTINE_REPLY_LEN: u64 = 45;
/// However large the budget, adverts are asked for no faster than this, a second.
const MAX_ROUTINE_RATE: f64 = 40_000.0;

/// Who is calling, and when.
pub(super) struct Call {
    pub now: Instant,
    pub from: SocketAddr,
    pub caller: Caller,
    pub standing: Standing,
}

impl Call {
    fn is_relay(&self) -> bool {
        self.standing == Standing::Relay
    }

    /// A range that asks more than its share is answered, but changes nothing for anyone else.
    fn counts(&self) -> bool {
        self.standing >= Standing::Proven
    }

    fn answer(&self, verdict: Verdict, again_in: Span) -> Answer {
        let token = self.caller.token;
        Answer { token, verdict, again_in, origin: None, suppliers: vec![], relays: 0 }
    }
}

pub(super) struct Desk {
    budget: Rate,
    pub pool: Pool,
    relays: Relays,
    survey: Survey,
    admission: Admission,
    crush: Crush,
    pub seats: Seats,
    pub turnstile: Turnstile,
    answered: u64,
    /// Until then, tabs are taken to be looking for suppliers.
    search_ends: Instant,
    rng: ChaCha8Rng,
}

impl Desk {
    pub fn new(budget: Rate, rng: ChaCha8Rng) -> Self {
        Self {
            budget,
            pool: Pool::of_viewers(),
            relays: Relays::new(),
            survey: Survey::new(),
            admission: Admission::default(),
            crush: Crush::default(),
            seats: Seats::default(),
            turnstile: Turnstile::default(),
            answered: 0,
            search_ends: Instant::LONG_AGO,
            rng,
        }
    }

    pub fn stats(&self) -> TrackerStats {
        TrackerStats { adverts: self.pool.census().viewers, answered: self.answered }
    }

    pub fn audience(&self, lane: Rate) -> Audience {
        let (census, price) = (self.pool.census(), |lanes: u64| lane.scaled(lanes as f64));
        Audience {
            watching: census.viewers,
            supply: price(census.capacity + u64::from(self.own_capacity())),
            demand: price(census.viewers as u64 * u64::from(LANES)),
            demand_each: price(LANES.into()),
            relays: self.relays.count(),
            relay_supply: price(self.relays.capacity().into()),
            ..self.survey.audience()
        }
    }

    pub fn is_audience_small(&self) -> bool {
        let census = self.pool.census();
        census.viewers + census.expected < tabs::SMALL_AUDIENCE
    }

    /// The lanes that the broadcaster's own machines can carry.
    fn own_capacity(&self) -> u32 {
        self.seats.capacity().saturating_add(self.relays.capacity())
    }

    pub fn upkeep(&mut self, now: Instant) {
        self.pool.sweep(now);
        self.relays.pool.sweep(now);
        self.survey.upkeep();
        self.crush.upkeep(self.budget);
        self.admission.upkeep(self.pool.census(), self.own_capacity());
    }

    /// How often `callers` may each call, so that answering them all stays cheap.
    fn routine_interval(&self, callers: f64, least: Span) -> Span {
        let per_sec = self.budget.scaled(ROUTINE_SHARE).as_bytes_per_sec() / ROUTINE_REPLY_LEN;
        Span::from_secs_f64(callers / (per_sec as f64).clamp(1.0, MAX_ROUTINE_RATE))
            .clamp(least, Span::secs(60))
    }

    /// What a round of everyone's adverts costs, in adverts over UDP.
    fn advert_cost(&self) -> f64 {
        let census = self.pool.census();
        (census.viewers + census.tabs * (tabs::ADVERT_COST - 1)) as f64
    }

    fn advert_interval(&self) -> Span {
        self.routine_interval(self.advert_cost(), Span::secs(2))
    }

    fn mail_interval(&self, now: Instant) -> Span {
        let least = tabs::least_advert_interval(self.pool.census().tabs, now < self.search_ends);
        self.routine_interval(self.advert_cost(), least)
    }

    fn note(&mut self, call: &Call) {
        if call.standing == Standing::Proven {
            self.survey.note(&call.caller, self.advert_interval());
        }
    }

    /// A relay is always welcome at the origin.
    fn seat_relay(&self, call: &Call, answer: &mut Answer) {
        if call.is_relay() && !call.caller.fed_by_origin {
            answer.origin = self.seats.origin_key();
        }
    }

    pub fn on_advert(&mut self, call: &Call, advert: Advert) -> Answer {
        let Call { now, from, ref caller, standing } = *call;
        self.note(call);
        if call.is_relay() {
            let again_in = self.relays.on_advert(now, from, caller, advert);
            let mut answer = call.answer(Verdict::Noted, again_in);
            self.seat_relay(call, &mut answer);
            return answer;
        }
        let by_mail = is_tab(from) && !(caller.fed_by_origin && self.seats.origin_key().is_some());
        let again_in = if by_mail { self.mail_interval(now) } else { self.advert_interval() };
        if self.admission.sheds(caller, self.pool.census()) {
            self.pool.remove(from);
            return call.answer(Verdict::Shed, again_in);
        }
        self.pool.advertise(now, from, caller, advert, again_in);
        if by_mail {
            self.pool.withdraw_at(from, now + tabs::OFFER_WINDOW);
        }
        let mut answer = call.answer(Verdict::Noted, again_in);
        if standing == Standing::Proven && self.pool.contains(from) {
            answer.origin = self.seats.invite(caller, self.pool.census().viewers);
        }
        answer
    }

    /// Answers a request for `count` suppliers, when `spent` is the share of the budget in use.
    /// Those that it names are returned too, since some must be told to expect the caller.
    pub fn on_ask(&mut self, call: &Call, count: usize, spent: f64) -> (Answer, Vec<Entry>) {
        self.note(call);
        self.answered += 1;
        let is_known = call.is_relay() || self.pool.has_place_for(call.from, &call.caller);
        let needs_turn = is_tab(call.from) && !is_known && !call.caller.admitted;
        if needs_turn && !self.turnstile.is_open() {
            return (self.turn_away(call, Verdict::Queued(0), true).0, Vec::new());
        }
        let verdict = if is_known {
            Verdict::Admitted
        } else {
            self.admission.judge(&call.caller, self.pool.census())
        };
        if needs_turn && verdict == Verdict::Admitted {
            self.turnstile.pass();
        }
        if is_tab(call.from) && (!call.caller.admitted || call.caller.starving) {
            self.search_ends = call.now + tabs::SEARCH_TIME;
        }
        let thrifty = tabs::calls_for_thrift(call.from, self.pool.census(), spent);
        let (mut answer, count) = match verdict {
            Verdict::Admitted => self.let_in(call, count, thrifty, spent),
            _ => self.turn_away(call, verdict, thrifty),
        };
        let suppliers = self.name_suppliers(call, count, &mut answer);
        if call.counts() {
            self.crush.note(call.from, &suppliers);
        }
        // With no viewer to probe, a strong newcomer could never show that it is one.
        if count > 0 && suppliers.is_empty() && call.caller.strength.is_none() {
            answer.origin = answer.origin.or(self.seats.origin_key());
        }
        self.seat_relay(call, &mut answer);
        (answer, suppliers)
    }

    /// Returns the answer so far, and how many of the `count` suppliers asked for are to be named.
    fn let_in(&mut self, call: &Call, count: usize, thrifty: bool, spent: f64) -> (Answer, usize) {
        if !call.is_relay() {
            self.pool.reserve(call.now, call.from, &call.caller);
        }
        let (again_in, most) = match self.crush.most_suppliers(spent) {
            _ if thrifty => (tabs::ADMITTED_REST, tabs::few_suppliers(spent)),
            _ if self.is_audience_small() => (Span::ZERO, Answer::MAX_SUPPLIERS),
            Some(few) => (CRUSH_REST, few),
            None => (tabs::TOKEN_REST, Answer::MAX_SUPPLIERS),
        };
        let mut answer = call.answer(Verdict::Admitted, again_in);
        // In a crowd seats go by adverts, which come from all alike, and not to who asks most.
        let viewers = self.pool.census().viewers;
        if call.counts() && self.pool.contains(call.from) && !self.seats.are_scarce(viewers) {
            answer.origin = self.seats.invite(&call.caller, viewers);
        }
        (answer, count.min(most))
    }

    /// Returns the answer so far, and how many suppliers are to be named for the caller to probe.
    fn turn_away(&mut self, call: &Call, verdict: Verdict, thrifty: bool) -> (Answer, usize) {
        let (cost, patience, to_probe) = match thrifty {
            true => (tabs::REFUSAL_COST, tabs::QUEUED_REST, 1),
            false => (1.0, Span::millis(100) * i64::from(call.caller.age_s.clamp(3, 50)), 2),
        };
        // Channels are slow to open, so where it is cheap a tab opens them all while it is measured.
        let is_cheap = !thrifty && is_tab(call.from) && self.is_audience_small();
        let to_probe = if is_cheap { SUPPLIERS } else { to_probe };
        let again_in = self.routine_interval(self.admission.queued() * cost, patience);
        if call.counts() {
            self.admission.turn_away(again_in);
        }
        (call.answer(verdict, again_in), if call.caller.strength.is_none() { to_probe } else { 0 })
    }

    fn name_suppliers(&mut self, call: &Call, count: usize, answer: &mut Answer) -> Vec<Entry> {
        let Call { now, from, ref caller, .. } = *call;
        let (lease, rng) = (call.counts() && answer.verdict == Verdict::Admitted, &mut self.rng);
        let quota =
            if call.is_relay() { count } else { self.relays.quota(count, self.pool.census()) };
        let mut suppliers = self.relays.pool.draw(now, from, caller, quota, lease, rng);
        answer.relays = suppliers.len().min(15) as u8;
        suppliers.extend(self.pool.draw(now, from, caller, count - suppliers.len(), lease, rng));
        answer.suppliers = suppliers.iter().map(|supplier| supplier.contact).collect();
        suppliers
    }
}
