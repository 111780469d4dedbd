//! The tracker: tells viewers who has upload to spare, and whether there is enough to let them in.

mod admission;
mod cookies;
mod pool;
mod quota;
mod ration;
mod relays;
mod seats;
mod survey;
mod tabs;

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::admission::Admission;
use self::cookies::Cookies;
use self::pool::Pool;
use self::ration::{Ration, Standing};
use self::relays::Relays;
pub(crate) use self::seats::Seat;
use self::seats::Seats;
pub use self::survey::Audience;
use self::survey::Survey;
use crate::ticket::{Booth, Gate, Inspector};
use crate::tuning::{LANES, UPKEEP};
use crate::webrtc::is_tab;
use crate::wire::{Advert, Answer, Caller, Nat, Postcard, Verdict};
use crate::{Fidelity, Instant, LinkId, Net, Rate, Role, Span, StreamKey, UDP_OVERHEAD};

/// Replies to adverts take this share of the budget, and so do replies to queued viewers.
const ROUTINE_SHARE: f64 = 0.08;
/// About the size of such a reply.
const ROUTINE_REPLY_LEN: u64 = 45;
/// However large the budget, adverts are asked for no faster than this, a second.
const MAX_ROUTINE_RATE: f64 = 40_000.0;

/// What a tracker is told. Its seed is a secret, so it cannot be printed.
#[derive(Clone)]
pub struct TrackerConfig {
    /// The stream that it serves.
    pub stream: StreamKey,
    /// The most IP bytes that it should send in a second.
    pub budget: Rate,
    /// It answers nobody who does not show a pass.
    pub paid: bool,
    /// Its wall clock, in Unix seconds, by which passes expire.
    pub wall_clock: u64,
    /// Fresh randomness.
    pub seed: [u8; 32],
    /// [`Fidelity::REAL`], outside simulators.
    pub fidelity: Fidelity,
}

/// A snapshot of a tracker.
#[derive(Clone, Copy, Debug, Default)]
pub struct TrackerStats {
    /// Viewers whose adverts it holds.
    pub adverts: usize,
    /// Requests for suppliers that it has answered.
    pub answered: u64,
}

/// Soft state only: it shares nothing, and starts empty.
pub struct Tracker {
    ration: Ration,
    cookies: Cookies,
    gate: Gate,
    pool: Pool,
    relays: Relays,
    survey: Survey,
    admission: Admission,
    seats: Seats,
    answered: u64,
    next_upkeep: Instant,
    rng: ChaCha8Rng,
}

impl Tracker {
    /// An empty tracker.
    pub fn new(config: TrackerConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let secret: [u8; 32] = rng.random();
        let TrackerConfig { stream, fidelity, .. } = config;
        let inspector = Inspector { stream, fidelity, calendar: (config.wall_clock, now) };
        Self {
            ration: Ration::new(
                config.budget,
                blake3::derive_key("swarmcast ration", &secret),
                now,
            ),
            cookies: Cookies { key: blake3::keyed_hash(&secret, &config.stream.0).into() },
            gate: Gate::new(inspector, config.paid, now),
            pool: Pool::of_viewers(),
            relays: Relays::new(),
            survey: Survey::new(),
            admission: Admission::default(),
            seats: Seats::default(),
            answered: 0,
            next_upkeep: now,
            rng,
        }
    }

    /// A snapshot.
    pub fn stats(&self) -> TrackerStats {
        TrackerStats { adverts: self.pool.census().viewers, answered: self.answered }
    }

    /// Lets the origin's own tracker exchange tickets for passes.
    pub(crate) fn with_booth(mut self, booth: Booth) -> Self {
        self.gate.booth = Some(booth);
        self
    }

    /// The swarm as this tracker sees it, given what a lane costs.
    pub(crate) fn audience(&self, lane: Rate) -> Audience {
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

    /// The lanes that the broadcaster's own machines can carry.
    fn own_capacity(&self) -> u32 {
        self.seats.capacity().saturating_add(self.relays.capacity())
    }

    /// What it has been sending lately.
    pub(crate) fn egress(&self) -> Rate {
        self.ration.egress()
    }

    /// Called by the origin at each upkeep.
    pub(crate) fn offer(&mut self, seat: Seat) {
        self.seats.offer(seat);
    }

    /// Whether the budget allows a reply to an address with no cookie. TCP has proved a tab's.
    pub(crate) fn can_reply(&mut self, now: Instant, to: SocketAddr) -> bool {
        self.ration.admit(now, to, is_tab(to)).is_some()
    }

    pub(crate) fn post(&mut self, to: SocketAddr, postcard: &Postcard, net: &mut impl Net) {
        let postcard = postcard.write();
        net.post(to, &postcard);
        self.ration.spend(postcard.len() + 1 + UDP_OVERHEAD);
        self.ration.set_aside(if is_tab(to) { tabs::LETTER_BYTES } else { 0 });
    }

    pub(crate) fn handle(
        &mut self,
        now: Instant,
        from: SocketAddr,
        postcard: Postcard,
        net: &mut impl Net,
    ) {
        let (shown, postcard) = match postcard {
            Postcard::Show(shown, inner) => (Some(shown), *inner),
            bare => (None, bare),
        };
        let (Postcard::Ask(caller, _)
        | Postcard::Advertise(caller, _)
        | Postcard::Redeem(caller, _)) = postcard
        else {
            return;
        };

        // Letting in more tabs must not use up what those already let in need to start playing.
        if is_tab(from) && !caller.admitted && self.ration.is_short(now) {
            return;
        }
        let proof = self.cookies.check(now, from, caller.cookie);
        let Some(standing) = self.ration.admit(now, from, proof.is_ok()) else { return };
        if let Err(cookie) = proof {
            let retry = Postcard::Cookie { token: caller.token, cookie, seen_as: from };
            return self.post(from, &retry, net);
        }
        let denied = |why| Postcard::Denied(caller.token, why);
        let reply = match postcard {
            Postcard::Redeem(_, redemption) => {
                self.gate.redeem(now, from, &redemption).map(|outcome| {
                    outcome.map_or_else(denied, |pass| Postcard::Pass(caller.token, Box::new(pass)))
                })
            }
            _ => match self.gate.admit(now, from, caller.cookie, shown.as_deref()) {
                Some(Ok(relay)) => {
                    let standing = if relay { Standing::Relay } else { standing };
                    self.answer(now, from, &postcard, standing, net).map(Postcard::Answer)
                }
                Some(Err(why)) => Some(denied(why)),
                None => None,
            },
        };
        reply.inspect(|reply| self.post(from, reply, net));
    }

    /// For a caller that has proved its address and, if need be, its right to watch.
    fn answer(
        &mut self,
        now: Instant,
        from: SocketAddr,
        postcard: &Postcard,
        standing: Standing,
        net: &mut impl Net,
    ) -> Option<Answer> {
        let (Postcard::Ask(caller, _) | Postcard::Advertise(caller, _)) = *postcard else {
            return None;
        };
        let relay = standing == Standing::Relay;
        if standing == Standing::Proven {
            self.survey.note(&caller, self.advert_interval());
        }
        let mut answer = match *postcard {
            Postcard::Advertise(_, advert) if relay => {
                self.relays.on_advert(now, from, &caller, advert)
            }
            Postcard::Advertise(_, advert) => self.on_advert(now, from, &caller, advert, standing),
            Postcard::Ask(_, count) => self.on_ask(now, from, &caller, count.into(), standing, net),
            _ => return None,
        };
        if relay && !caller.fed_by_origin {
            answer.origin = self.seats.origin_key();
        }
        Some(answer)
    }

    /// How often `callers` may each call, so that answering them all stays cheap.
    fn routine_interval(&self, callers: f64, least: Span) -> Span {
        let per_sec =
            self.ration.budget().scaled(ROUTINE_SHARE).as_bytes_per_sec() / ROUTINE_REPLY_LEN;
        Span::from_secs_f64(callers / (per_sec as f64).clamp(1.0, MAX_ROUTINE_RATE))
            .clamp(least, Span::secs(60))
    }

    fn advert_interval(&self) -> Span {
        let census = self.pool.census();
        let cost = census.viewers + census.tabs * (tabs::ADVERT_COST - 1);
        self.routine_interval(cost as f64, Span::secs(2))
    }

    fn on_advert(
        &mut self,
        now: Instant,
        from: SocketAddr,
        caller: &Caller,
        advert: Advert,
        standing: Standing,
    ) -> Answer {
        let by_mail = is_tab(from) && !(caller.fed_by_origin && self.seats.origin_key().is_some());
        let again_in = self.advert_interval().max(tabs::LEAST_ADVERT_INTERVAL * i64::from(by_mail));
        let mut answer = Answer {
            token: caller.token,
            verdict: Verdict::Noted,
            again_in,
            origin: None,
            suppliers: vec![],
            relays: 0,
        };
        if self.admission.sheds(caller, self.pool.census()) {
            self.pool.remove(from);
            answer.verdict = Verdict::Shed;
        } else {
            self.pool.advertise(now, from, caller, advert, again_in);
            if by_mail {
                self.pool.withdraw_at(from, now + tabs::OFFER_WINDOW);
            }
            if standing == Standing::Proven && self.pool.contains(from) {
                answer.origin = self.seats.invite(caller, self.pool.census().viewers);
            }
        }
        answer
    }

    fn on_ask(
        &mut self,
        now: Instant,
        from: SocketAddr,
        caller: &Caller,
        count: usize,
        standing: Standing,
        net: &mut impl Net,
    ) -> Answer {
        self.answered += 1;
        // A range that asks more than its share is answered, but changes nothing for anyone else.
        let (relay, counts) = (standing == Standing::Relay, standing >= Standing::Proven);
        let verdict = if relay || self.pool.contains(from) {
            Verdict::Admitted
        } else {
            self.admission.judge(caller, self.pool.census())
        };
        let mut answer = Answer {
            token: caller.token,
            verdict,
            again_in: Span::ZERO,
            origin: None,
            suppliers: vec![],
            relays: 0,
        };
        let spent = self.ration.egress().ratio(self.ration.budget());
        let thrifty = tabs::calls_for_thrift(from, self.pool.census(), spent);
        let count = if verdict == Verdict::Admitted {
            if !relay {
                self.pool.reserve(now, from, caller);
            }
            // In a crowd seats go by adverts, which come from all alike, and not to who asks most.
            if counts
                && self.pool.contains(from)
                && !self.seats.are_scarce(self.pool.census().viewers)
            {
                answer.origin = self.seats.invite(caller, self.pool.census().viewers);
            }
            answer.again_in = if thrifty { tabs::REST.0 } else { Span::ZERO };
            count.min(if thrifty { tabs::few_suppliers(caller) } else { Answer::MAX_SUPPLIERS })
        } else {
            let patience = Span::millis(100) * i64::from(caller.age_s.clamp(3, 50));
            let (cost, patience) =
                if thrifty { (tabs::REFUSAL_COST, tabs::REST.1) } else { (1.0, patience) };
            answer.again_in = self.routine_interval(self.admission.queued() * cost, patience);
            if counts {
                self.admission.turn_away(answer.again_in);
            }
            usize::from(caller.strength.is_none()) * if thrifty { 1 } else { 2 }
        };
        let (lease, rng) = (counts && verdict == Verdict::Admitted, &mut self.rng);
        let quota = if relay { count } else { self.relays.quota(count, self.pool.census()) };
        let mut suppliers = self.relays.pool.draw(now, from, caller, quota, lease, rng);
        answer.relays = suppliers.len().min(15) as u8;
        suppliers.extend(self.pool.draw(now, from, caller, count - suppliers.len(), lease, rng));
        for supplier in suppliers {
            if is_tab(from) || is_tab(supplier.contact.address) {
                self.ration.set_aside(tabs::CALL_BYTES);
            } else if supplier.nat != Nat::Open {
                let introduction = Postcard::Introduce { token: supplier.token, viewer: from };
                self.post(supplier.contact.address, &introduction, net);
            }
            answer.suppliers.push(supplier.contact);
        }
        // With no viewer to probe, a strong newcomer could never show that it is one.
        if count > 0 && answer.suppliers.is_empty() && caller.strength.is_none() {
            answer.origin = answer.origin.or(self.seats.origin_key());
        }
        answer
    }
}

impl Role for Tracker {
    fn would_answer(&self, _: SocketAddr) -> bool {
        false
    }

    fn on_answered(&mut self, _: Instant, _: LinkId, _: &mut impl Net) {}

    fn on_dialled(&mut self, _: Instant, _: LinkId, _: SocketAddr, _: &mut impl Net) {}

    fn on_closed(&mut self, _: Instant, _: LinkId, _: &mut impl Net) {}

    fn on_message(&mut self, _: Instant, _: LinkId, _: &[u8], _: &mut impl Net) {}

    fn on_postcard(&mut self, now: Instant, from: SocketAddr, postcard: &[u8], net: &mut impl Net) {
        if let Some(postcard) = Postcard::parse(postcard) {
            self.handle(now, from, postcard, net);
        }
    }

    fn on_overhead(&mut self, bytes: u64) {
        self.ration.note_overhead(bytes);
    }

    fn on_timer(&mut self, now: Instant, _: &mut impl Net) {
        if now < self.next_upkeep {
            return;
        }
        self.next_upkeep = now + UPKEEP;
        self.ration.upkeep();
        self.pool.sweep(now);
        self.relays.pool.sweep(now);
        self.gate.upkeep(now);
        self.survey.upkeep();
        self.admission.upkeep(self.pool.census(), self.own_capacity());
    }

    fn next_timer(&self) -> Instant {
        self.next_upkeep
    }
}

#[cfg(test)]
mod admission_tests;
#[cfg(test)]
mod pool_tests;
