//! Who may watch a paid stream, and which nodes are the broadcaster's relays. See `docs/broadcaster/tickets.md`.
//!
//! A viewer's [`credentials`] takes its [`Ticket`] to its tracker's [`issuer`], and gets a pass that only
//! it can use. It shows the pass at each [`TrackerAuthorizer`] and each parent's [`PeerAuthorizer`].

mod check_budget;
mod credentials;
mod early_checks;
mod first_seen;
mod holder_key;
mod holders;
mod issuer;
mod keeper_link;
mod keepers;
mod network;
mod peer_authorizer;
mod seal;
mod sealed_proof;
mod sighting;
#[cfg(test)]
mod tests;
mod ticket_checker;
mod ticket_uses;
mod tracker_authorizer;
mod whereabouts;

pub(crate) use self::credentials::Credentials;
pub(crate) use self::holder_key::HolderKey;
pub(crate) use self::issuer::CredentialIssuer;
pub(crate) use self::keepers::KeeperGroup;
pub(crate) use self::peer_authorizer::PeerAuthorizer;
pub use self::sealed_proof::prove_ticket;
pub use self::sighting::TicketUse;
pub(crate) use self::ticket_checker::TicketChecker;
pub use self::ticket_uses::TicketUses;
pub(crate) use self::tracker_authorizer::{CheckedTicket, TrackerAuthorizer};
use crate::wire::{Challenge, Credential, CredentialProof, Denial, pass_fields};
use crate::{Claims, Instant, IssuerKey, PeerKey, StreamKey, Ticket};

/// What an origin asks of viewers. By default, nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TicketPolicy {
    /// Nobody gets data or addresses without a ticket.
    pub required: bool,
    /// The sellers whose tickets are accepted, besides those signed with the origin's own key.
    pub issuers: Vec<IssuerKey>,
    /// The keys of the groups that the stream is in. A ticket for one of those is good too.
    pub groups: Vec<crate::StreamKey>,
}

impl TicketPolicy {
    /// What `ticket` says, if it is good for `stream` at `unix_s`.
    pub fn check(
        &self,
        ticket: &Ticket,
        stream: &StreamKey,
        unix_s: u64,
    ) -> Result<Claims, Denial> {
        ticket.check_any(&[&[*stream], &self.groups[..]].concat(), &self.issuers, unix_s)
    }
}

fn ticket_id(ticket: &Ticket) -> [u8; 8] {
    *blake3::hash(ticket.as_str().as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Whether `shown` proves that the node with this connection `key` is a relay.
pub(crate) fn proves_relay(
    now: Instant,
    shown: &CredentialProof,
    key: PeerKey,
    verifier: CredentialVerifier,
) -> Result<(), Denial> {
    shown.pass.relay.then_some(()).ok_or(Denial::Invalid)?;
    verifier.inspect(now, shown, Challenge::Relay(key))
}

/// Checks passes, by a wall clock that is set now and then, and otherwise runs on with the monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CredentialVerifier {
    pub stream: StreamKey,
    /// A reading of the wall clock in Unix seconds, and the instant at which it was taken.
    pub wall_clock: (u64, Instant),
}

impl CredentialVerifier {
    pub fn unix_s(&self, now: Instant) -> u64 {
        let (unix_s, then) = self.wall_clock;
        unix_s.saturating_add_signed((now - then).as_millis() / 1_000)
    }

    fn is_genuine(&self, pass: &Credential) -> bool {
        let signed = pass.signed_bytes(&self.stream);
        let signer = match pass.extensions.value(pass_fields::DELEGATION) {
            None => self.stream,
            // A relay's word is believed, so only an origin can make one.
            Some(it) if pass.paid && !pass.relay && it.is_signed_by(&self.stream) => {
                StreamKey(it.key)
            }
            Some(_) => return false,
        };
        signer.verify(&signed, &pass.signature)
    }

    /// Whether a pass is the origin's or a tracker's, still good, and shown to us by its holder.
    fn inspect(
        &self,
        now: Instant,
        shown: &CredentialProof,
        challenge: Challenge,
    ) -> Result<(), Denial> {
        let CredentialProof { pass, proof } = shown;
        if pass.lapses_s() <= self.unix_s(now) {
            return Err(Denial::Expired);
        }
        let holder = StreamKey(pass.holder);
        let good = self.is_genuine(pass) && holder.verify(&challenge.signed_bytes(), proof);
        good.then_some(()).ok_or(Denial::Invalid)
    }
}
