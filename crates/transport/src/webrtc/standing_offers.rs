//! Offers that a busy parent has left with its tracker, so that a call needs no answer from it. See journal 1155.
//!
//! The tracker gives one to a child as the answer, and gives the child's offer to the parent as the same.

use std::collections::VecDeque;

use super::signal::{Description, Leg, Pairing, Signal};
use crate::{Instant, TimeDelta};

/// Its maker closes it a few seconds after this.
pub(super) const LIFETIME: TimeDelta = TimeDelta::secs(4);
const MOST: usize = 16;

/// One parent's, as a tracker keeps them.
#[derive(Default)]
pub struct StandingOffers(VecDeque<(Instant, Description)>);

impl StandingOffers {
    /// Keeps `datagram`, if it is a standing offer. Returns whether it is.
    pub fn keep(&mut self, now: Instant, datagram: &[u8]) -> bool {
        let signal = Signal::parse(datagram).filter(|it| it.pairing == Pairing::Standing);
        signal.map(|it| self.push(now, it.description)).is_some()
    }

    pub(super) fn push(&mut self, now: Instant, offer: Description) {
        if self.0.len() == MOST {
            self.0.pop_front();
        }
        self.0.push_back((now + LIFETIME, offer));
    }

    pub(super) fn have_expired(&self, now: Instant) -> bool {
        self.0.back().is_none_or(|&(expires, _)| now >= expires)
    }

    /// The answer to a child's `offer`, if one is at hand. The offer is then marked for the parent.
    pub(super) fn answer(&mut self, now: Instant, offer: &mut Signal) -> Option<Signal> {
        if offer.pairing != Pairing::Allowed || offer.is_answer {
            // Only a tracker may say that a pairing is done.
            offer.pairing = Pairing::None;
            return None;
        }
        self.0.retain(|&(expires, _)| now < expires);
        let (_, standing) = self.0.pop_front()?;
        let session = std::mem::replace(&mut offer.session, standing.id());
        offer.pairing = Pairing::Done;
        Some(Signal::new(Leg::Direct, true, session, standing))
    }
}
