//! The dialler's side of the handshake: retries, cookies and hole punching.

use std::net::SocketAddr;

use super::cipher::{AnswerBox, Cipher, HelloBox};
use super::egress::Egress;
use super::packet::{self, Cookie, HELLOS_PER_PUNCH, Handshake, Hello, Token};
use super::secrets::Secrets;
use super::table::Link;
use crate::webrtc::is_tab;
use crate::{Contact, Instant, LinkId, LinkKey, Span};

/// When a dial repeats its hello. See `journal/02-links.md`.
const REPEATS: [Span; 4] =
    [Span::millis(250), Span::millis(500), Span::millis(900), Span::millis(1_400)];
const GIVE_UP: Span = Span::secs(2);
/// A dial through a data channel waits for that to open, so it goes on for longer, at a steady pace.
const CHANNEL_GIVE_UP: Span = Span::secs(4);
const CHANNEL_REPEAT: Span = Span::millis(250);
/// The contact's address, and those of the latest punches.
const MAX_ROUTES: usize = 4;
/// A punch can overtake the introduction that makes us dial, but not by long.
const EARLY_PUNCH_LIFE: Span = Span::secs(1);
const MAX_EARLY_PUNCHES: usize = 16;

/// One address at which a dial looks for the supplier.
struct Route {
    address: SocketAddr,
    token: Token,
    cookie: Option<Cookie>,
    /// A punch's source may be forged, so it gets only the hellos that it has paid for.
    hellos_left: u8,
}

impl Route {
    fn new(address: SocketAddr, hellos_left: u8, secrets: &mut Secrets) -> Self {
        Self { address, token: secrets.draw(), cookie: None, hellos_left }
    }

    fn greet(&mut self, boxed: &HelloBox, egress: &mut Egress) {
        if self.hellos_left > 0 {
            self.hellos_left -= 1;
            let hello = Hello { token: self.token, cookie: self.cookie.unwrap_or_default(), boxed };
            Handshake::Hello(hello).send(self.address, egress);
        }
    }
}

struct Dial<C: Cipher> {
    link: LinkId,
    key: LinkKey,
    state: C::Dial,
    hello: HelloBox,
    started: Instant,
    due: Instant,
    by_channel: bool,
    routes: Vec<Route>,
}

impl<C: Cipher> Dial<C> {
    fn greet_all(&mut self, egress: &mut Egress) {
        self.routes.iter_mut().for_each(|route| route.greet(&self.hello, egress));
        let next = match self.by_channel {
            true => Some(egress.now + CHANNEL_REPEAT),
            false => {
                REPEATS.map(|after| self.started + after).into_iter().find(|&it| it > egress.now)
            }
        };
        self.due = next.unwrap_or(Instant::NEVER).min(self.deadline());
    }

    fn deadline(&self) -> Instant {
        self.started + if self.by_channel { CHANNEL_GIVE_UP } else { GIVE_UP }
    }

    /// Credits a punch to the route it came by, and returns that route's place.
    fn credit(&mut self, from: SocketAddr, secrets: &mut Secrets) -> usize {
        let place =
            self.routes.iter().position(|route| route.address == from).unwrap_or_else(|| {
                if self.routes.len() == MAX_ROUTES {
                    self.routes.remove(1);
                }
                self.routes.push(Route::new(from, 0, secrets));
                self.routes.len() - 1
            });
        let left = &mut self.routes[place].hellos_left;
        *left = left.saturating_add(HELLOS_PER_PUNCH);
        place
    }
}

pub(super) struct Dials<C: Cipher> {
    pub in_tab: bool,
    pending: Vec<Dial<C>>,
    /// Punches that matched no dial, oldest first, with when they lapse.
    early_punches: Vec<(Instant, Contact)>,
}

impl<C: Cipher> Dials<C> {
    pub fn new() -> Self {
        Self { in_tab: false, pending: Vec::new(), early_punches: Vec::new() }
    }

    pub fn start(
        &mut self,
        link: LinkId,
        Contact { address, key }: Contact,
        (state, hello): (C::Dial, HelloBox),
        secrets: &mut Secrets,
        egress: &mut Egress,
    ) {
        let now = egress.now;
        let routes = vec![Route::new(address, u8::MAX, secrets)];
        let by_channel = self.in_tab || is_tab(address);
        let mut dial = Dial { link, key, state, hello, started: now, due: now, by_channel, routes };
        for (lapses, punch) in self.early_punches.extract_if(.., |(_, punch)| punch.key == key) {
            if now < lapses {
                dial.credit(punch.address, secrets);
            }
        }
        dial.greet_all(egress);
        self.pending.push(dial);
    }

    /// Says whether `link` was being dialled.
    pub fn cancel(&mut self, link: LinkId) -> bool {
        let place = self.pending.iter().position(|dial| dial.link == link);
        place.map(|place| self.remove(place)).is_some()
    }

    pub fn on_punch(&mut self, punch: Contact, secrets: &mut Secrets, egress: &mut Egress) {
        if let Some(dial) = self.pending.iter_mut().find(|dial| dial.key == punch.key) {
            let place = dial.credit(punch.address, secrets);
            dial.routes[place].greet(&dial.hello, egress);
            return;
        }
        self.early_punches.retain(|&(lapses, other)| egress.now < lapses && other != punch);
        if self.early_punches.len() == MAX_EARLY_PUNCHES {
            self.early_punches.remove(0);
        }
        self.early_punches.push((egress.now + EARLY_PUNCH_LIFE, punch));
    }

    pub fn on_retry(&mut self, token: Token, cookie: Cookie, egress: &mut Egress) {
        let Some((place, route)) = self.find(token) else { return };
        let dial = &mut self.pending[place];
        let route = &mut dial.routes[route];
        // Only the first is answered at once, or the two ends could chase each other.
        if route.cookie.replace(cookie).is_none() {
            route.hellos_left = u8::MAX;
            route.greet(&dial.hello, egress);
        }
    }

    /// The finished link and how the supplier saw us. The link's address is the one that the token
    /// was sent to, because the answer's own source could be forged.
    pub fn on_answer(
        &mut self,
        token: Token,
        answer: &AnswerBox,
    ) -> Option<(LinkId, Link<C>, SocketAddr)> {
        let (place, route) = self.find(token)?;
        let (session, text) = C::finish(&mut self.pending[place].state, answer)?;
        let (remote, seen_as) = packet::read_answer_text(text);
        let dial = self.remove(place);
        Some((dial.link, Link::new(session, dial.routes[route].address, remote, true), seen_as))
    }

    /// Forgets one dial that has run out of time.
    pub fn pop_failed(&mut self, now: Instant) -> Option<LinkId> {
        let place = self.pending.iter().position(|dial| now >= dial.deadline())?;
        Some(self.remove(place).link)
    }

    pub fn repeat_hellos(&mut self, egress: &mut Egress) {
        let now = egress.now;
        for dial in self.pending.iter_mut().filter(|dial| dial.due <= now) {
            dial.greet_all(egress);
        }
    }

    pub fn next_timer(&self) -> Instant {
        self.pending.iter().map(|dial| dial.due).min().unwrap_or(Instant::NEVER)
    }

    fn find(&self, token: Token) -> Option<(usize, usize)> {
        self.pending.iter().enumerate().find_map(|(place, dial)| {
            Some((place, dial.routes.iter().position(|route| route.token == token)?))
        })
    }

    fn remove(&mut self, place: usize) -> Dial<C> {
        let dial = self.pending.remove(place);
        if self.pending.is_empty() {
            // A viewer dials in one burst as it joins, and seldom after.
            self.pending.shrink_to_fit();
        }
        dial
    }
}
