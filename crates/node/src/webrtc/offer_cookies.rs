//! Proof that an offer which came by UDP is from where it seems to be. See journal 562.
//!
//! A browser sends many kilobytes of checks to whoever an offer is from, and trusts one from its own
//! prefix with its LAN. So a node passes an offer on only once its sender has returned a cookie.
//! An answer needs none, since only someone who has seen the offer can name its session.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;

use swarmcast_proto::cookies::{Cookie, Cookies};
use swarmcast_proto::webrtc::{CookieSignal, offer_to_pass_on};
use swarmcast_proto::{Instant, TimeDelta};

use crate::fresh_seed;

/// A cookie is good for one to two of these, and is shown for one.
const PERIOD: TimeDelta = TimeDelta::secs(30);
/// How many of our own offers are kept. A viewer calls up to twelve parents together.
const MAX_OFFERS: usize = 32;

struct SentOffer {
    via: SocketAddr,
    session: u64,
    signal: Vec<u8>,
    /// The cookie that it last went with, and when we were given that.
    cookie: Option<(Cookie, Instant)>,
}

/// What to do about a signal that has come by UDP.
pub(super) enum Verdict {
    /// Act on this signal.
    Accept(Vec<u8>),
    /// Send this back. Anyone can make us send it.
    Challenge(Vec<u8>),
    /// Send back this offer of ours, which now has the cookie that was asked for.
    Repeat(Vec<u8>),
    Ignore,
}

pub(super) struct OfferCookies {
    cookies: Cookies,
    /// Oldest first.
    sent: VecDeque<SentOffer>,
}

impl OfferCookies {
    pub fn new() -> io::Result<Self> {
        Ok(Self { cookies: Cookies::new(fresh_seed()?, PERIOD), sent: VecDeque::new() })
    }

    /// Notes a `signal` that goes `via` a node by UDP. Returns what to send in its place, if it is
    /// an offer and we have that node's cookie.
    pub fn on_send(&mut self, now: Instant, via: SocketAddr, signal: &[u8]) -> Option<Vec<u8>> {
        let session = offer_to_pass_on(signal)?;
        let given = self.sent.iter().filter(|it| it.via == via).filter_map(|it| it.cookie);
        let cookie = given.filter(|&(_, at)| now - at < PERIOD).max_by_key(|&(_, at)| at);
        self.sent.retain(|it| it.session != session);
        if self.sent.len() == MAX_OFFERS {
            self.sent.pop_front();
        }
        self.sent.push_back(SentOffer { via, session, signal: signal.into(), cookie });
        cookie.map(|(cookie, _)| CookieSignal::Shown(cookie, signal).write())
    }

    pub fn on_receive(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) -> Verdict {
        let (shown, signal) = match CookieSignal::parse(datagram) {
            Some(CookieSignal::Asked(cookie, session)) => {
                return self.repeat(now, from, cookie, session);
            }
            Some(CookieSignal::Shown(cookie, signal)) => (cookie, signal),
            None => (Cookie::default(), datagram),
        };
        let check = |session| (session, self.cookies.check(now, from, &[], shown));
        match offer_to_pass_on(signal).map(check) {
            Some((session, Err(cookie))) => {
                Verdict::Challenge(CookieSignal::Asked(cookie, session).write())
            }
            _ => Verdict::Accept(signal.into()),
        }
    }

    fn repeat(&mut self, now: Instant, from: SocketAddr, cookie: Cookie, session: u64) -> Verdict {
        let offer = self.sent.iter_mut().find(|it| (it.via, it.session) == (from, session));
        let Some(offer) = offer.filter(|it| it.cookie.is_none_or(|(shown, _)| shown != cookie))
        else {
            return Verdict::Ignore;
        };
        offer.cookie = Some((cookie, now));
        Verdict::Repeat(CookieSignal::Shown(cookie, &offer.signal).write())
    }
}
