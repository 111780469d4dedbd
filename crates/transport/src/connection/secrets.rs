//! A node's random bytes and address cookies, all derived from its seed.

use std::net::SocketAddr;

use super::packet::Token;
use crate::cookies::{Cookie, Cookies};
use crate::{ConnectionId, Instant, TimeDelta};

/// A cookie is good in the period that made it and the next.
const COOKIE_PERIOD: TimeDelta = TimeDelta::secs(4);

pub(super) struct Secrets {
    cookies: Cookies,
    draw_key: [u8; 32],
    draws: u64,
}

/// What a cookie is for: one handshake, or one connection's move to a new address. It is valid for
/// nothing else.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Init(Token),
    Move(ConnectionId),
}

impl Purpose {
    /// The purposes differ in length, so they cannot be confused.
    fn with_bytes<T>(self, call: impl FnOnce(&[u8]) -> T) -> T {
        match self {
            Self::Init(token) => call(&token),
            Self::Move(conn) => call(&conn.0.to_be_bytes()),
        }
    }
}

impl Secrets {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            cookies: Cookies::new(
                blake3::derive_key("swarmcast link 1 cookies", seed),
                COOKIE_PERIOD,
            ),
            draw_key: blake3::derive_key("swarmcast link 1 draws", seed),
            draws: 0,
        }
    }

    /// Up to 32 fresh random bytes.
    pub fn draw<const N: usize>(&mut self) -> [u8; N] {
        self.draws += 1;
        prefix(blake3::keyed_hash(&self.draw_key, &self.draws.to_be_bytes()))
    }

    pub fn cookie(&self, now: Instant, address: SocketAddr, purpose: Purpose) -> Cookie {
        purpose.with_bytes(|purpose| self.cookies.make(now, address, purpose))
    }

    /// Whether `cookie` is one that we made lately for this address and purpose.
    pub fn proves(
        &self,
        now: Instant,
        address: SocketAddr,
        purpose: Purpose,
        cookie: Cookie,
    ) -> bool {
        purpose.with_bytes(|purpose| self.cookies.check(now, address, purpose, cookie).is_ok())
    }
}

fn prefix<const N: usize>(hash: blake3::Hash) -> [u8; N] {
    const { assert!(N <= blake3::OUT_LEN) };
    std::array::from_fn(|index| hash.as_bytes()[index])
}
