//! The tracker: tells viewers who has upload to spare, and whether there is enough to let them in.

mod admission;
mod pool;

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::admission::Admission;
use self::pool::Pool;
use crate::bucket::Bucket;
use crate::tuning::{STRONG, UPKEEP};
use crate::wire::{Advert, Answer, Caller, Nat, Postcard, Verdict};
use crate::{Instant, LinkId, LinkKey, Net, Rate, Role, Span, StreamKey, UDP_OVERHEAD};

/// A cookie is good for one to two of these.
const COOKIE_PERIOD: Span = Span::secs(300);
/// Replies to adverts take this share of the budget, and so do replies to queued viewers.
const ROUTINE_SHARE: f64 = 0.08;
/// About the size of such a reply.
const ROUTINE_REPLY_LEN: u64 = 45;
/// However large the budget, adverts are asked for no faster than this, a second.
const MAX_ROUTINE_RATE: f64 = 40_000.0;

/// What a tracker is told.
#[derive(Clone, Debug)]
pub struct TrackerConfig {
    /// The stream that it serves.
    pub stream: StreamKey,
    /// The most IP bytes that it should send in a second.
    pub budget: Rate,
    /// Fresh randomness.
    pub seed: [u8; 32],
}

/// A snapshot of a tracker.
#[derive(Clone, Copy, Debug, Default)]
pub struct TrackerStats {
    /// Viewers whose adverts it holds.
    pub adverts: usize,
    /// Requests for suppliers that it has answered.
    pub answered: u64,
}

/// What the origin tells its own tracker about itself.
#[derive(Clone, Copy)]
pub(crate) struct Seat {
    pub key: LinkKey,
    /// Its uplink, in lanes.
    pub capacity: u32,
    /// How many viewers it can supply.
    pub seats: usize,
    pub vacant: usize,
    /// The poorest uplink among those that it supplies, in lanes.
    pub weakest: u16,
}

/// Soft state only: it shares nothing, and starts empty.
pub struct Tracker {
    budget: Rate,
    /// Bytes that it may still send.
    allowance: Bucket,
    /// Bytes sent since the last upkeep, and the smoothed rate before that.
    spent: u64,
    egress: Rate,
    cookie_key: [u8; 32],
    pool: Pool,
    admission: Admission,
    origin: Option<Seat>,
    /// How many more viewers may be sent to the origin for now.
    invitations: f32,
    answered: u64,
    next_upkeep: Instant,
    rng: ChaCha8Rng,
}

impl Tracker {
    /// An empty tracker.
    pub fn new(config: TrackerConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let secret: [u8; 32] = rng.random();
        Self {
            budget: config.budget,
            allowance: Bucket::new(0.0, now),
            spent: 0,
            egress: Rate::ZERO,
            cookie_key: blake3::keyed_hash(&secret, &config.stream.0).into(),
            pool: Pool::default(),
            admission: Admission::default(),
            origin: None,
            invitations: 0.0,
            answered: 0,
            next_upkeep: now,
            rng,
        }
    }

    /// A snapshot.
    pub fn stats(&self) -> TrackerStats {
        TrackerStats { adverts: self.pool.census().viewers, answered: self.answered }
    }

    /// What it has been sending lately.
    pub(crate) fn egress(&self) -> Rate {
        self.egress
    }

    /// Called by the origin at each upkeep. Invitations take a while to be taken up, so they are
    /// given out gradually: the vacancies over half a second, and a trickle to displace the weak.
    pub(crate) fn offer(&mut self, seat: Seat) {
        let fresh = seat.vacant as f32 / 5.0 + seat.seats as f32 / 100.0;
        self.invitations =
            (self.invitations + fresh).min(seat.vacant as f32 + seat.seats as f32 / 16.0 + 1.0);
        self.origin = Some(seat);
    }

    /// Whether the budget allows another reply. Requests beyond it are dropped, and asked again.
    pub(crate) fn can_reply(&mut self, now: Instant) -> bool {
        let per_sec = self.budget.as_bytes_per_sec() as f32;
        self.allowance.fill(now, per_sec, per_sec / 40.0) >= 0.0
    }

    pub(crate) fn post(&mut self, to: SocketAddr, postcard: &Postcard, net: &mut impl Net) {
        let postcard = postcard.write();
        net.post(to, &postcard);
        let len = postcard.len() + 1 + UDP_OVERHEAD;
        self.allowance.take(len as f32);
        self.spent += len as u64;
    }

    pub(crate) fn handle(
        &mut self,
        now: Instant,
        from: SocketAddr,
        postcard: Postcard,
        net: &mut impl Net,
    ) {
        let (Postcard::Ask(caller, _) | Postcard::Advertise(caller, _)) = postcard else { return };
        if !self.can_reply(now) {
            return;
        }
        let period = now.as_micros().div_euclid(COOKIE_PERIOD.as_micros());
        let cookie = self.cookie(from, period);
        if caller.cookie != cookie && caller.cookie != self.cookie(from, period - 1) {
            return self.post(
                from,
                &Postcard::Cookie { token: caller.token, cookie, seen_as: from },
                net,
            );
        }
        let answer = match postcard {
            Postcard::Advertise(_, advert) => self.on_advert(now, from, &caller, advert),
            Postcard::Ask(_, count) => self.on_ask(now, from, &caller, count.into(), net),
            _ => return,
        };
        self.post(from, &Postcard::Answer(answer), net);
    }

    fn cookie(&self, address: SocketAddr, period: i64) -> u64 {
        let mut input = crate::wire::Message::default();
        input.address(address).uint::<8>(period as u64);
        let hash = blake3::keyed_hash(&self.cookie_key, &input);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// How often `callers` may each call, so that answering them all stays cheap.
    fn routine_interval(&self, callers: f64, least: Span) -> Span {
        let per_sec = self.budget.scaled(ROUTINE_SHARE).as_bytes_per_sec() / ROUTINE_REPLY_LEN;
        Span::from_secs_f64(callers / (per_sec as f64).clamp(1.0, MAX_ROUTINE_RATE))
            .clamp(least, Span::secs(60))
    }

    fn on_advert(
        &mut self,
        now: Instant,
        from: SocketAddr,
        caller: &Caller,
        advert: Advert,
    ) -> Answer {
        let again_in = self.routine_interval(self.pool.census().viewers as f64, Span::secs(2));
        let mut answer = Answer {
            token: caller.token,
            verdict: Verdict::Noted,
            again_in,
            origin: None,
            suppliers: vec![],
        };
        if self.admission.sheds(caller, self.pool.census()) {
            self.pool.remove(from);
            answer.verdict = Verdict::Shed;
        } else {
            self.pool.advertise(now, from, caller, advert, again_in);
            answer.origin = self.invite(caller);
        }
        answer
    }

    fn on_ask(
        &mut self,
        now: Instant,
        from: SocketAddr,
        caller: &Caller,
        count: usize,
        net: &mut impl Net,
    ) -> Answer {
        self.answered += 1;
        let verdict = if self.pool.contains(from) {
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
        };
        let count = if verdict == Verdict::Admitted {
            self.pool.reserve(now, from, caller);
            answer.origin = self.invite(caller);
            count.min(Answer::MAX_SUPPLIERS)
        } else {
            let patience = Span::millis(100) * i64::from(caller.age_s.clamp(3, 50));
            answer.again_in = self.routine_interval(self.admission.queued(), patience);
            self.admission.turn_away(answer.again_in);
            usize::from(caller.strength.is_none()) * 2
        };
        for supplier in
            self.pool.draw(now, from, caller, count, verdict == Verdict::Admitted, &mut self.rng)
        {
            if supplier.nat != Nat::Open {
                let introduction = Postcard::Introduce { token: supplier.token, viewer: from };
                self.post(supplier.contact.address, &introduction, net);
            }
            answer.suppliers.push(supplier.contact);
        }
        answer
    }

    /// The origin's key, if it has a seat for this viewer or would rather have it than another.
    fn invite(&mut self, caller: &Caller) -> Option<LinkKey> {
        let seat = self.origin.filter(|_| !caller.fed_by_origin && self.invitations >= 1.0)?;
        let strength = caller.strength.unwrap_or(0).min(STRONG);
        let crowded = self.pool.census().viewers > 2 * seat.seats;
        let fills =
            seat.vacant > 0 && (!crowded || strength >= STRONG / 2 || seat.vacant > seat.seats / 2);
        (fills || strength > seat.weakest + seat.weakest / 2 + 4).then(|| {
            self.invitations -= 1.0;
            seat.key
        })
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

    fn on_timer(&mut self, now: Instant, _: &mut impl Net) {
        if now < self.next_upkeep {
            return;
        }
        self.next_upkeep = now + UPKEEP;
        let latest = Rate::of(std::mem::take(&mut self.spent), UPKEEP);
        self.egress = Rate::bytes_per_sec(
            (7 * self.egress.as_bytes_per_sec() + latest.as_bytes_per_sec()) / 8,
        );
        self.pool.sweep(now);
        self.admission.upkeep(self.pool.census(), self.origin.map_or(0, |seat| seat.capacity));
    }

    fn next_timer(&self) -> Instant {
        self.next_upkeep
    }
}
