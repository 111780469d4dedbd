//! Tickets that other threads have opened before the role is given their requests. See journal 1174.
//!
//! It only ever saves work: a request gets the same answer whether or not it was looked at early.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use super::TicketChecker;
use super::ticket_checker::Opened;
use crate::StreamKey;
use crate::connection::unconnected_payload;
use crate::wire::{SealedRequest, TrackerMessage};

/// A result that the role never asks for is kept until one to two times this many have followed.
const MOST: usize = 4_096;

/// Clones share the results.
#[derive(Clone, Default)]
pub(crate) struct EarlyChecks(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// What the role last checked a ticket by, and the time then.
    terms: Option<(Arc<TicketChecker>, StreamKey, u64)>,
    /// Good tickets, by the hashes of their requests: the recent ones, and those before.
    opened: [HashMap<blake3::Hash, Opened>; 2],
}

fn hash(sealed: &SealedRequest, cookie: u64) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&cookie.to_le_bytes()).update(&sealed.holder).update(&sealed.ticket.0).finalize()
}

impl EarlyChecks {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }

    /// Opens the ticket in a `datagram`. Returns whether there was one to try.
    pub fn prepare(&self, datagram: &[u8]) -> bool {
        let payload = unconnected_payload(datagram).filter(|it| !TrackerMessage::is_deck(it));
        let message = payload.and_then(TrackerMessage::parse);
        let Some(TrackerMessage::SealedRequest(header, sealed)) = message else { return false };
        self.open_early(&sealed, header.cookie);
        true
    }

    fn open_early(&self, sealed: &SealedRequest, cookie: u64) -> Option<()> {
        let (checker, stream, unix_s) = self.state().terms.clone()?;
        let opened =
            checker.open(sealed, cookie, (&stream, unix_s)).filter(|it| it.claims.is_ok())?;
        let (request, mut state) = (hash(sealed, cookie), self.state());
        state.terms.as_ref().filter(|(current, ..)| Arc::ptr_eq(current, &checker))?;
        if state.opened[0].len() == MOST {
            state.opened[1] = std::mem::take(&mut state.opened[0]);
        }
        state.opened[0].insert(request, opened);
        Some(())
    }

    /// What [`TicketChecker::open`] gives.
    pub(super) fn open(
        &self,
        checker: &TicketChecker,
        (sealed, cookie): (&SealedRequest, u64),
        (stream, unix_s): (&StreamKey, u64),
    ) -> Option<Opened> {
        let (request, mut state) = (hash(sealed, cookie), self.state());
        match &mut state.terms {
            Some((known, _, then))
                if known.key.stream() == checker.key.stream()
                    && known.policy == checker.policy
                    && *then <= unix_s =>
            {
                *then = unix_s;
            }
            _ => {
                *state = State {
                    terms: Some((checker.clone().into(), *stream, unix_s)),
                    ..State::default()
                }
            }
        }
        let early = state.opened.iter_mut().find_map(|it| it.remove(&request));
        drop(state);
        early
            .filter(|it| it.claims.as_ref().is_ok_and(|claims| claims.expires_s > unix_s))
            .or_else(|| checker.open(sealed, cookie, (stream, unix_s)))
    }
}

#[cfg(test)]
mod tests {
    use super::super::{TicketPolicy, seal};
    use super::*;
    use crate::wire::Denial;
    use crate::{Claims, IssuerKey, SigningKey, Ticket};

    /// The verdict on a seller's ticket that expires at 100 s and was opened early, at 50 s with cookie 7.
    fn verdict(
        change: fn(&mut TicketChecker),
        cookie: u64,
        unix_s: u64,
    ) -> Option<Result<(), Denial>> {
        let [key, seller, holder] = [1, 2, 3].map(|it| SigningKey::from_bytes(&[it; 32]));
        let (stream, claims) =
            (key.stream(), Claims { expires_s: 100, subject: None, relay: false });
        let sealed =
            seal::seal(&Ticket::mint(&claims, &stream, &seller).unwrap(), &holder, &stream, 7)
                .unwrap();
        let policy =
            TicketPolicy { issuers: vec![IssuerKey(seller.stream().0)], ..Default::default() };
        let (mut checker, early) =
            (TicketChecker { key, delegation: None, policy }, EarlyChecks::default());
        early.open(&checker, (&sealed, 0), (&stream, 50));
        assert_eq!(early.open_early(&sealed, 7), Some(()));
        change(&mut checker);
        let opened = early.open(&checker, (&sealed, cookie), (&stream, unix_s));
        assert_eq!(early.state().opened[0].is_empty(), cookie == 7);
        opened.map(|it| it.claims.map(drop))
    }

    #[test]
    fn a_ticket_that_was_opened_early_is_judged_by_the_terms_and_the_time_of_its_turn() {
        assert_eq!(verdict(|_| {}, 7, 99), Some(Ok(())));
        assert_eq!(verdict(|_| {}, 7, 100), Some(Err(Denial::Expired)));
        assert_eq!(verdict(|it| it.policy.issuers.clear(), 7, 99), Some(Err(Denial::Invalid)));
        assert_eq!(verdict(|it| it.key = SigningKey::from_bytes(&[4; 32]), 7, 99), None);
        assert_eq!(verdict(|_| {}, 8, 99), None);
    }
}
