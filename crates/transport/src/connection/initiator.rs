//! The initiator's side of the handshake: retries, cookies and hole punching.

use std::net::SocketAddr;

use super::cipher::{Cipher, SealedInit, SealedResponse};
use super::egress::Egress;
use super::packet::{Cookie, Handshake, INITS_PER_PUNCH, Init, Parameters, Token};
use super::secrets::Secrets;
use super::table::Connection;
use crate::wire::Versions;
use crate::{ConnectionId, Instant, LinkProfile, Links, PeerAddress, PeerKey, Profile, TimeDelta};

/// How long after its start an attempt over UDP sends its Init again. See `journal/02-links.md`.
const REPEATS: [TimeDelta; 4] = [
    TimeDelta::millis(250),
    TimeDelta::millis(500),
    TimeDelta::millis(900),
    TimeDelta::millis(1_400),
];
/// While a carrier is still setting its link up, Inits are lost, so they are repeated at this steady pace.
const STEADY_REPEAT: TimeDelta = TimeDelta::millis(250);
/// The most addresses that one attempt tries: the one that it was given, and those that the latest
/// punches came from.
const MAX_ROUTES: usize = 4;
/// How long a punch that matches no attempt is kept. It may have overtaken the tracker's response
/// that names its sender.
const EARLY_PUNCH_LIFE: TimeDelta = TimeDelta::secs(1);
const MAX_EARLY_PUNCHES: usize = 16;

/// One address at which an attempt looks for the parent.
struct Route {
    address: SocketAddr,
    token: Token,
    cookie: Option<Cookie>,
    /// How many more Inits may be sent here. A punch's source address may be forged, so each punch
    /// allows only [`INITS_PER_PUNCH`], which keeps within the limit on amplification.
    inits_left: u8,
}

impl Route {
    fn new(address: SocketAddr, inits_left: u8, secrets: &mut Secrets) -> Self {
        Self { address, token: secrets.draw(), cookie: None, inits_left }
    }

    fn send_init(&mut self, sealed: &SealedInit, egress: &mut Egress) {
        if self.inits_left > 0 {
            self.inits_left -= 1;
            let init = Init { token: self.token, cookie: self.cookie.unwrap_or_default(), sealed };
            Handshake::Init(init).send(self.address, egress);
        }
    }
}

struct Attempt<C: Cipher> {
    conn: ConnectionId,
    key: PeerKey,
    state: C::Attempt,
    init: SealedInit,
    started: Instant,
    due: Instant,
    link: LinkProfile,
    routes: Vec<Route>,
}

impl<C: Cipher> Attempt<C> {
    fn send_inits(&mut self, egress: &mut Egress) {
        self.routes.iter_mut().for_each(|route| route.send_init(&self.init, egress));
        let next = match self.link.setup_round_trips > 1 {
            true => Some(egress.now + STEADY_REPEAT),
            false => {
                REPEATS.map(|after| self.started + after).into_iter().find(|&due| due > egress.now)
            }
        };
        self.due = next.unwrap_or(Instant::NEVER).min(self.deadline());
    }

    fn deadline(&self) -> Instant {
        self.started + self.link.setup_limit
    }

    /// Lets more Inits go to the address that a punch came `from`, adding a route if there is none.
    /// Returns that route's index.
    fn allow_inits_to(&mut self, from: SocketAddr, secrets: &mut Secrets) -> usize {
        let index =
            self.routes.iter().position(|route| route.address == from).unwrap_or_else(|| {
                if self.routes.len() == MAX_ROUTES {
                    self.routes.remove(1);
                }
                self.routes.push(Route::new(from, 0, secrets));
                self.routes.len() - 1
            });
        let left = &mut self.routes[index].inits_left;
        *left = left.saturating_add(INITS_PER_PUNCH);
        index
    }
}

/// A handshake whose response has been authenticated.
pub(super) struct Completed<C: Cipher> {
    pub id: ConnectionId,
    pub connection: Connection<C>,
    /// The versions that the responder speaks.
    pub versions: Versions,
    /// Our address, as the responder saw it.
    pub reflexive_address: SocketAddr,
}

pub(super) struct Initiator<C: Cipher> {
    links: Links,
    pending: Vec<Attempt<C>>,
    /// Punches that matched no attempt, oldest first, each with its time of expiry.
    early_punches: Vec<(Instant, PeerAddress)>,
}

impl<C: Cipher> Initiator<C> {
    pub fn new(profile: Profile) -> Self {
        Self { links: Links::new(profile), pending: Vec::new(), early_punches: Vec::new() }
    }

    pub fn start(
        &mut self,
        conn: ConnectionId,
        PeerAddress { address, key }: PeerAddress,
        (state, init): (C::Attempt, SealedInit),
        secrets: &mut Secrets,
        egress: &mut Egress,
    ) {
        let now = egress.now;
        let routes = vec![Route::new(address, u8::MAX, secrets)];
        let link = self.links.to(address);
        let mut attempt = Attempt { conn, key, state, init, started: now, due: now, link, routes };
        for (lapses, punch) in self.early_punches.extract_if(.., |(_, punch)| punch.key == key) {
            if now < lapses {
                attempt.allow_inits_to(punch.address, secrets);
            }
        }
        attempt.send_inits(egress);
        self.pending.push(attempt);
    }

    /// Abandons the attempt for `conn`. Returns whether there was one.
    pub fn cancel(&mut self, conn: ConnectionId) -> bool {
        let index = self.pending.iter().position(|attempt| attempt.conn == conn);
        index.map(|index| self.remove(index)).is_some()
    }

    pub fn on_punch(&mut self, punch: PeerAddress, secrets: &mut Secrets, egress: &mut Egress) {
        if let Some(attempt) = self.pending.iter_mut().find(|attempt| attempt.key == punch.key) {
            let index = attempt.allow_inits_to(punch.address, secrets);
            attempt.routes[index].send_init(&attempt.init, egress);
            return;
        }
        self.early_punches.retain(|&(lapses, other)| egress.now < lapses && other != punch);
        if self.early_punches.len() == MAX_EARLY_PUNCHES {
            self.early_punches.remove(0);
        }
        self.early_punches.push((egress.now + EARLY_PUNCH_LIFE, punch));
    }

    pub fn on_retry(&mut self, token: Token, cookie: Cookie, egress: &mut Egress) {
        let Some((index, route)) = self.find(token) else { return };
        let attempt = &mut self.pending[index];
        let route = &mut attempt.routes[route];
        // Only the first Retry is answered at once, or Inits and Retries could alternate without
        // end. It echoed our token, so the address is real and needs no limit.
        if route.cookie.replace(cookie).is_none() {
            route.inits_left = u8::MAX;
            route.send_init(&attempt.init, egress);
        }
    }

    /// Completes a handshake, if the response is authentic. The connection's address is the one
    /// that the token was sent to, because the response's own source address could be forged.
    pub fn on_response(&mut self, token: Token, answer: &SealedResponse) -> Option<Completed<C>> {
        let (index, route) = self.find(token)?;
        let (session, payload) = C::finish(&mut self.pending[index].state, answer)?;
        let (remote, reflexive_address) = Parameters::from_response(payload);
        let attempt = self.remove(index);
        let connection = Connection::new(session, attempt.routes[route].address, remote.conn, true);
        Some(Completed {
            id: attempt.conn,
            connection,
            versions: remote.versions,
            reflexive_address,
        })
    }

    /// Forgets one attempt that has run out of time.
    pub fn pop_failed(&mut self, now: Instant) -> Option<ConnectionId> {
        let index = self.pending.iter().position(|attempt| now >= attempt.deadline())?;
        Some(self.remove(index).conn)
    }

    pub fn repeat_inits(&mut self, egress: &mut Egress) {
        let now = egress.now;
        for attempt in self.pending.iter_mut().filter(|attempt| attempt.due <= now) {
            attempt.send_inits(egress);
        }
    }

    pub fn next_timer(&self) -> Instant {
        self.pending.iter().map(|attempt| attempt.due).min().unwrap_or(Instant::NEVER)
    }

    /// The index of the attempt that has a route with this token, and the index of that route.
    fn find(&self, token: Token) -> Option<(usize, usize)> {
        self.pending.iter().enumerate().find_map(|(index, attempt)| {
            Some((index, attempt.routes.iter().position(|route| route.token == token)?))
        })
    }

    fn remove(&mut self, index: usize) -> Attempt<C> {
        let attempt = self.pending.remove(index);
        if self.pending.is_empty() {
            // A viewer connects in one burst as it joins, and seldom after.
            self.pending.shrink_to_fit();
        }
        attempt
    }
}
