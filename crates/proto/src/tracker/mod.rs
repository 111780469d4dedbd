//! The tracker: tells viewers who has upload to spare, and whether there is enough to let them in.
//!
//! This file is its door, which checks cookies and passes and keeps to the budget. Callers that get
//! through are served at the [`Desk`].

mod admission;
mod census;
mod cookies;
mod crush;
mod desk;
mod index;
mod parties;
mod pool;
mod quota;
mod ration;
mod relays;
mod seats;
mod shelves;
mod survey;
mod tabs;
mod turnstile;

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::cookies::Cookies;
use self::desk::{Call, Desk};
use self::ration::{Ration, Standing};
pub(crate) use self::seats::Seat;
pub use self::survey::Audience;
use crate::ticket::{Booth, Gate, Inspector};
use crate::tuning::UPKEEP;
use crate::webrtc::is_tab;
use crate::wire::{Answer, Message, Postcard, Shown};
use crate::{Fidelity, Instant, LinkId, Net, Rate, Role, StreamKey, UDP_OVERHEAD};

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
    desk: Desk,
    next_upkeep: Instant,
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
            desk: Desk::new(config.budget, rng),
            next_upkeep: now,
        }
    }

    /// A snapshot.
    pub fn stats(&self) -> TrackerStats {
        self.desk.stats()
    }

    /// Lets the origin's own tracker exchange tickets for passes.
    pub(crate) fn with_booth(mut self, booth: Booth) -> Self {
        self.gate.booth = Some(booth);
        self
    }

    /// The swarm as this tracker sees it, given what a lane costs.
    pub(crate) fn audience(&self, lane: Rate) -> Audience {
        self.desk.audience(lane)
    }

    /// What it has been sending lately.
    pub(crate) fn egress(&self) -> Rate {
        self.ration.egress()
    }

    /// Called by the origin at each upkeep.
    pub(crate) fn offer(&mut self, now: Instant, seat: Seat) {
        self.desk.turnstile.upkeep(now, seat.afford, self.ration.egress());
        self.desk.seats.offer(seat);
    }

    /// Whether the budget allows a reply to a caller that may have no cookie. TCP has proved a
    /// tab's address.
    pub(crate) fn can_reply(&mut self, now: Instant, to: SocketAddr, cookie: u64) -> bool {
        let proven = is_tab(to) || (cookie != 0 && self.cookies.check(now, to, cookie).is_ok());
        self.ration.admit(now, to, proven).is_some()
    }

    pub(crate) fn post(&mut self, to: SocketAddr, postcard: &Postcard, net: &mut impl Net) {
        let mut message = Message::default();
        postcard.write_to(&mut message);
        net.post(to, &message);
        self.ration.spend(message.len() + 1 + UDP_OVERHEAD);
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
        // TCP has proved a tab's address, so its first request can be answered along with its cookie.
        // In a large audience it is not: the tab has yet to learn its distance, to be matched by.
        let is_first_ask = matches!(postcard, Postcard::Ask(..)) && shown.is_none();
        let is_proven =
            proof.is_ok() || (is_tab(from) && self.desk.is_audience_small() && is_first_ask);
        let Some(standing) = self.ration.admit(now, from, is_proven) else { return };
        if is_proven {
            self.serve(Call { now, from, caller, standing }, postcard, shown.as_deref(), net);
        }
        if let Err(cookie) = proof {
            self.post(from, &Postcard::Cookie { token: caller.token, cookie, seen_as: from }, net);
        }
    }

    /// For a caller that has proved its address.
    fn serve(&mut self, call: Call, postcard: Postcard, shown: Option<&Shown>, net: &mut impl Net) {
        let Call { now, from, caller, standing } = call;
        let denied = |why| Postcard::Denied(caller.token, why);
        let reply = match postcard {
            Postcard::Redeem(_, redemption) => {
                self.gate.redeem(now, from, &redemption).map(|outcome| {
                    outcome.map_or_else(denied, |pass| Postcard::Pass(caller.token, Box::new(pass)))
                })
            }
            _ => match self.gate.admit(now, from, caller.cookie, shown) {
                Some(Ok(relay)) => {
                    let standing = if relay { Standing::Relay } else { standing };
                    let call = Call { now, from, caller, standing };
                    self.answer(&call, &postcard, net).map(Postcard::Answer)
                }
                Some(Err(why)) => Some(denied(why)),
                None => None,
            },
        };
        reply.inspect(|reply| self.post(from, reply, net));
    }

    fn answer(&mut self, call: &Call, postcard: &Postcard, net: &mut impl Net) -> Option<Answer> {
        let count = match *postcard {
            Postcard::Advertise(_, advert) => return Some(self.desk.on_advert(call, advert)),
            Postcard::Ask(_, count) => count.into(),
            _ => return None,
        };
        let spent = self.ration.egress().ratio(self.ration.budget());
        let (answer, suppliers) = self.desk.on_ask(call, count, spent);
        for supplier in suppliers {
            if is_tab(call.from) || is_tab(supplier.contact.address) {
                self.ration.set_aside(tabs::CALL_BYTES);
            } else if supplier.must_punch(call.from)
                && let Some(party) = self.desk.pool.parties.join(call.now, &supplier, call.from)
            {
                self.post(party.host, &party.introduction(), net);
            }
        }
        Some(answer)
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

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        for party in self.desk.pool.parties.take_due(now) {
            self.post(party.host, &party.introduction(), net);
        }
        if now < self.next_upkeep {
            return;
        }
        self.next_upkeep = now + UPKEEP;
        self.ration.upkeep();
        self.gate.upkeep(now);
        self.desk.upkeep(now);
    }

    fn next_timer(&self) -> Instant {
        self.next_upkeep.min(self.desk.pool.parties.due())
    }
}

#[cfg(test)]
mod admission_tests;
#[cfg(test)]
mod pool_tests;
#[cfg(test)]
mod rush_tests;
#[cfg(test)]
mod tab_tests;
