//! A viewer's ticket, and then its pass and the key that makes the pass its own.

use super::{Door, Inspector, Ticket};
use crate::wire::{Challenge, Pass, Redemption, Shown};
use crate::{Fidelity, Instant, LinkKey, SigningKey, Span, StreamKey};

/// How often a relay tells its children what it is.
const RELAY_PROOF_INTERVAL: Span = Span::secs(1);

pub(crate) struct Wallet {
    ticket: Ticket,
    key: SigningKey,
    pass: Option<Pass>,
    /// Its calendar is set by the pass, so the viewer's own wall clock plays no part.
    inspector: Inspector,
    next_relay_proof: Instant,
}

impl Wallet {
    pub fn new(ticket: Ticket, stream: StreamKey, fidelity: Fidelity, secret: &[u8; 32]) -> Self {
        let inspector = Inspector { stream, fidelity, calendar: (0, Instant::ZERO) };
        let key = SigningKey::from_bytes(secret);
        Self { ticket, key, pass: None, inspector, next_relay_proof: Instant::LONG_AGO }
    }

    /// What to send to the origin, until it has sent a pass.
    pub fn redemption(&self) -> Option<Redemption> {
        let holder = self.key.stream().0;
        self.pass.is_none().then(|| Redemption { holder, ticket: self.ticket.clone() })
    }

    /// Keeps a pass, if it is the first and the origin made it for us.
    pub fn take(&mut self, now: Instant, pass: Pass) -> bool {
        let ours = self.pass.is_none()
            && pass.holder == self.key.stream().0
            && self.inspector.is_genuine(&pass);
        if ours {
            (self.inspector.calendar, self.pass) = ((pass.issued_s, now), Some(pass));
        }
        ours
    }

    /// The door to keep for our own children, if the stream is paid for.
    pub fn door(&self) -> Option<Door> {
        self.pass.filter(|pass| pass.paid).map(|_| Door::new(self.inspector, true))
    }

    /// Whether our time is up. A free stream can be watched on, whatever the pass says.
    pub fn has_expired(&self, now: Instant) -> bool {
        let needed = self.pass.filter(|pass| pass.paid || pass.relay);
        needed.is_some_and(|pass| pass.expires_s <= self.inspector.unix_s(now))
    }

    /// The pass, for the tracker that gave us `cookie`, if it has a reason to look.
    pub fn show_tracker(&self, cookie: u64) -> Option<Box<Shown>> {
        let pass = self.pass.filter(|pass| pass.paid || pass.relay)?;
        Some(self.show(pass, Challenge::Tracker(cookie)))
    }

    /// The pass, for the supplier with this key, if it has a reason to look. On a free stream the
    /// origin speaks whether it has seen a relay's pass or not, so the relay goes on showing it.
    pub fn show_supplier(
        &self,
        key: LinkKey,
        is_origin: bool,
        has_spoken: bool,
    ) -> Option<Box<Shown>> {
        let pass = self
            .pass
            .filter(|pass| if pass.paid { !has_spoken } else { pass.relay && is_origin })?;
        Some(self.show(pass, Challenge::Supplier(key)))
    }

    /// The pass, for all our children, if we are a relay with this link `key` and it is time to.
    pub fn show_children(&mut self, now: Instant, key: LinkKey) -> Option<Box<Shown>> {
        let pass = self.pass.filter(|pass| pass.relay && now >= self.next_relay_proof)?;
        self.next_relay_proof = now + RELAY_PROOF_INTERVAL;
        Some(self.show(pass, Challenge::Relay(key)))
    }

    fn show(&self, pass: Pass, challenge: Challenge) -> Box<Shown> {
        let proof = self.inspector.fidelity.signatures.sign(&self.key, &challenge.signed_bytes());
        Box::new(Shown { pass, proof })
    }
}
