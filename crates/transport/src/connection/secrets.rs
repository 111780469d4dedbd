//! A node's random bytes and address cookies, all derived from its seed.

use std::net::SocketAddr;

use super::packet::{Cookie, Token, address_bytes};
use crate::{ConnectionId, Instant, TimeDelta};

/// A cookie is good in the period that made it and the next.
const COOKIE_PERIOD: TimeDelta = TimeDelta::secs(4);

pub(super) struct Secrets {
    cookie_key: [u8; 32],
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

impl Secrets {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            cookie_key: blake3::derive_key("swarmcast link 1 cookies", seed),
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
        let period = now.as_micros().div_euclid(COOKIE_PERIOD.as_micros());
        let mut hasher = blake3::Hasher::new_keyed(&self.cookie_key);
        hasher.update(&period.to_be_bytes()).update(&address_bytes(address));
        // The purposes differ in length, so they cannot be confused.
        match purpose {
            Purpose::Init(token) => hasher.update(&token),
            Purpose::Move(conn) => hasher.update(&conn.0.to_be_bytes()),
        };
        prefix(hasher.finalize())
    }

    /// Whether `cookie` is one that we made lately for this address and purpose.
    pub fn proves(
        &self,
        now: Instant,
        address: SocketAddr,
        purpose: Purpose,
        cookie: Cookie,
    ) -> bool {
        [now, now - COOKIE_PERIOD].iter().any(|&at| self.cookie(at, address, purpose) == cookie)
    }
}

fn prefix<const N: usize>(hash: blake3::Hash) -> [u8; N] {
    const { assert!(N <= blake3::OUT_LEN) };
    std::array::from_fn(|index| hash.as_bytes()[index])
}
