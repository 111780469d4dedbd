//! Who may watch a paid stream, and which nodes are the broadcaster's relays. See `docs/tickets.md`.
//!
//! A viewer's [`wallet`] takes its [`Ticket`] to the origin's [`booth`], and gets a pass that only
//! it can use. It shows the pass at each tracker's [`gate`] and each supplier's [`door`].

mod booth;
mod door;
mod gate;
mod jwt;
#[cfg(test)]
mod tests;
mod wallet;

pub(crate) use self::booth::Booth;
pub(crate) use self::door::Door;
pub(crate) use self::gate::Gate;
pub use self::jwt::{Claims, MalformedTicket, Ticket};
pub(crate) use self::wallet::Wallet;
use crate::wire::{Challenge, Denial, Pass, Shown};
use crate::{Fidelity, Instant, LinkKey, StreamKey};

/// The Ed25519 public key of someone who sells tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuerKey(pub [u8; 32]);

/// What an origin asks of viewers. By default, nothing.
#[derive(Clone, Debug, Default)]
pub struct TicketPolicy {
    /// Nobody gets data or addresses without a ticket.
    pub required: bool,
    /// Whose viewers' tickets are good, besides those signed with the origin's own key.
    pub issuers: Vec<IssuerKey>,
}

/// Whether `shown` proves that the node with this link `key` is a relay. A viewer of a free stream
/// has no calendar, so one whose ticket has run out can still pass for a relay.
pub(crate) fn proves_relay(
    shown: &Shown,
    key: LinkKey,
    stream: StreamKey,
    fidelity: Fidelity,
) -> bool {
    let inspector = Inspector { stream, fidelity, calendar: (0, Instant::ZERO) };
    shown.pass.relay && inspector.inspect(Instant::ZERO, shown, Challenge::Relay(key)).is_ok()
}

/// Judges passes, by a calendar that was set once and runs on with the monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Inspector {
    pub stream: StreamKey,
    pub fidelity: Fidelity,
    /// These Unix seconds were the time at that instant.
    pub calendar: (u64, Instant),
}

impl Inspector {
    fn unix_s(&self, now: Instant) -> u64 {
        let (unix_s, then) = self.calendar;
        unix_s.saturating_add_signed((now - then).as_millis() / 1_000)
    }

    fn is_genuine(&self, pass: &Pass) -> bool {
        let signed = pass.signed_bytes(&self.stream);
        self.fidelity.signatures.verify(&self.stream, &signed, &pass.signature)
    }

    /// Whether a pass is the origin's, still good, and shown to us by its holder.
    fn inspect(&self, now: Instant, shown: &Shown, challenge: Challenge) -> Result<(), Denial> {
        let Shown { pass, proof } = shown;
        if pass.expires_s <= self.unix_s(now) {
            return Err(Denial::Expired);
        }
        let holder = StreamKey(pass.holder);
        let good = self.is_genuine(pass)
            && self.fidelity.signatures.verify(&holder, &challenge.signed_bytes(), proof);
        good.then_some(()).ok_or(Denial::Invalid)
    }
}
