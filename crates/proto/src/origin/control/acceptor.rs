//! Which trackers an origin lets connect.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::greeting::{
    CONTROL_VERSION, Hello, TrackerRefusal, Welcome, body_of, needs_key_bytes, signed_bytes,
};
use super::key::{KeyClaims, TrackerKey, master_of};
use crate::token_bucket::TokenBucket;
use crate::wire::{TrackerHello, TrackerMessage};
use crate::{ConnectionId, Instant, Net, Signature, SigningKey, TimeDelta};

/// A tracker that has been welcomed has this long to connect, and as long again to introduce itself.
const PATIENCE: TimeDelta = TimeDelta::secs(3);
/// Bounds those who are doing either. The oldest gives way.
const MOST_PENDING: usize = 256;
/// Replies in a second to those who have shown no good key.
const STRANGERS_PER_SEC: f32 = 50.0;

/// Whom an origin takes for its trackers, besides the holders of its [`TrackerKey`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TrackerPolicy {
    /// The other origin's `HOST:PORT`. Trackers are told it, since their links may be older than the pair.
    pub other_origin: Option<String>,
    /// The trackers in the link, in its order, each with its addresses. On a free stream, whoever
    /// receives at one of those needs no key.
    pub named: Vec<(String, Vec<SocketAddr>)>,
    /// The [ids](TrackerKey::id) of keys that are no longer good.
    pub withdrawn: Vec<u32>,
    /// Others may have been withdrawn too, so no key is accepted.
    pub is_catching_up: bool,
}

pub(super) struct Acceptor {
    pub policy: TrackerPolicy,
    key: SigningKey,
    is_paid: bool,
    pub master: [u8; 32],
    /// Keys for named addresses are derived from this, so they end with the process.
    secret: [u8; 32],
    signature: Option<Signature>,
    strangers: TokenBucket,
    welcomed: VecDeque<(SocketAddr, Instant)>,
    /// Connections that have yet to introduce themselves.
    waiting: VecDeque<(ConnectionId, Instant)>,
}

impl Acceptor {
    pub fn new(key: &SigningKey, is_paid: bool, secret: [u8; 32], now: Instant) -> Self {
        Self {
            policy: TrackerPolicy::default(),
            key: key.clone(),
            is_paid,
            master: master_of(key),
            secret,
            signature: None,
            strangers: TokenBucket::new(STRANGERS_PER_SEC, now),
            welcomed: VecDeque::new(),
            waiting: VecDeque::new(),
        }
    }

    /// A key for a named address works only for the caller that it was made for.
    fn derive(&self, claims: KeyClaims, from: SocketAddr) -> TrackerKey {
        match claims.id {
            0 => {
                claims.key(blake3::keyed_hash(&self.secret, from.to_string().as_bytes()).as_bytes())
            }
            _ => claims.key(&self.master),
        }
    }

    /// Whether a genuine key is still good.
    pub fn check_claims(&self, claims: &KeyClaims, unix_s: u64) -> Result<(), TrackerRefusal> {
        let is_named = || self.policy.named.iter().any(|(name, _)| *name == claims.names);
        match claims.id {
            0 if is_named() => Ok(()),
            0 => Err(TrackerRefusal::Unknown),
            id if self.policy.withdrawn.contains(&id) => Err(TrackerRefusal::Withdrawn),
            _ if claims.expires_s <= unix_s => Err(TrackerRefusal::Expired),
            _ if self.policy.is_catching_up => Err(TrackerRefusal::CatchingUp),
            _ => Ok(()),
        }
    }

    /// Whether the holder of `key`, who calls `from` there, may be the tracker called `name`.
    pub fn check(
        &self,
        key: &TrackerKey,
        (name, from): (&str, SocketAddr),
        unix_s: u64,
    ) -> Result<(), TrackerRefusal> {
        if self.derive(key.claims.clone(), from).proof(0) != key.proof(0) {
            return Err(TrackerRefusal::WrongKey);
        }
        key.claims.allows(name).then_some(()).ok_or(TrackerRefusal::WrongName)?;
        self.check_claims(&key.claims, unix_s)
    }

    pub fn on_hello(
        &mut self,
        (now, unix_s): (Instant, u64),
        from: SocketAddr,
        hello: &TrackerHello,
        net: &mut impl Net,
    ) {
        let node_key = net.key();
        let mut send = |to, welcome: Welcome| {
            let reply = TrackerMessage::TrackerWelcome(hello.nonce, body_of(&welcome));
            net.send_unconnected(to, &reply.write());
        };
        let is_at = |addresses: &[SocketAddr]| addresses.contains(&from);
        let is_named = self.policy.named.iter().any(|(_, addresses)| is_at(addresses));
        let shown = postcard::from_bytes::<Hello>(&hello.body.0).ok();
        let outcome = match shown.filter(|_| hello.version == CONTROL_VERSION) {
            None => Err(TrackerRefusal::Release),
            Some(_) if hello.stream != self.key.stream().0 => Err(TrackerRefusal::WrongKey),
            Some(None) if self.is_paid => Err(TrackerRefusal::NeedsKey),
            Some(None) => Err(TrackerRefusal::Unknown),
            Some(Some((claims, proof))) => match self.derive(claims, from) {
                key if key.proof(hello.nonce) == proof => self.check_claims(&key.claims, unix_s),
                _ => Err(TrackerRefusal::WrongKey),
            },
        };
        let Err(why) = outcome else {
            self.welcomed.retain(|&(address, _)| address != from);
            self.welcomed.truncate(MOST_PENDING - 1);
            self.welcomed.push_front((from, now));
            let sign = || self.key.sign(&signed_bytes(node_key));
            return send(
                from,
                Welcome::Connect(node_key, *self.signature.get_or_insert_with(sign)),
            );
        };

        // Those at a named address may draw deeper, so a flood from elsewhere does not shut them out.
        let floor = if is_named { -STRANGERS_PER_SEC } else { 0.0 };
        if self.strangers.fill(now, STRANGERS_PER_SEC, STRANGERS_PER_SEC) < floor + 1.0 {
            return;
        }
        self.strangers.take(1.0);
        if why == TrackerRefusal::NeedsKey {
            send(from, Welcome::NeedsKey(self.key.sign(&needs_key_bytes(hello.nonce))));
        } else if why != TrackerRefusal::Unknown || !is_named {
            send(from, Welcome::Refused(why));
        }
        // A machine with several addresses may call from another than its named one.
        let named = self.policy.named.iter().filter(|_| why == TrackerRefusal::Unknown);
        for (name, addresses) in named {
            for &to in addresses.iter().filter(|&&it| it == from || !is_named) {
                self.strangers.take(1.0);
                let claims = KeyClaims { id: 0, expires_s: 0, names: name.clone() };
                send(to, Welcome::Named(self.derive(claims, from)));
            }
        }
    }

    /// Whether a connection from there is a tracker's.
    pub fn expects(&self, from: SocketAddr) -> bool {
        self.welcomed.iter().any(|&(address, _)| address == from)
    }

    pub fn on_accepted(&mut self, now: Instant, conn: ConnectionId) {
        self.waiting.push_back((conn, now));
    }

    pub fn is_waiting(&self, conn: ConnectionId) -> bool {
        self.waiting.iter().any(|&(waiting, _)| waiting == conn)
    }

    pub fn forget(&mut self, conn: ConnectionId) {
        self.waiting.retain(|&(waiting, _)| waiting != conn);
    }

    pub fn tick(&mut self, now: Instant, net: &mut impl Net) {
        self.welcomed.retain(|&(_, since)| now - since < PATIENCE);
        while let Some(&(conn, since)) = self.waiting.front()
            && (now - since >= PATIENCE || self.waiting.len() > MOST_PENDING)
        {
            self.waiting.pop_front();
            net.close(conn);
        }
    }
}
