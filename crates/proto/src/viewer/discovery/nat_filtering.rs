//! Finds out whether a native viewer's NAT is a full cone. See `journal/78-reachability.md`.
//!
//! Each parent behind a NAT punches towards a newcomer. The newcomer calls one of its first parents
//! late, and if that one's punch gets in meanwhile, so would anyone's packet. It costs no message.

use crate::prefix::IpPrefix;
use crate::{Instant, PeerAddress, TimeDelta};

/// A punch comes this soon after the tracker's answer, if it is going to.
const PATIENCE: TimeDelta = TimeDelta::millis(400);
/// With fewer parents than this, none can be spared for that long.
const LEAST_PARENTS: usize = 3;

#[derive(Clone, Copy, Default)]
pub(crate) enum FilterTest {
    /// We have sent nothing to any peer.
    #[default]
    Ready,
    /// This parent is not to be called before then.
    Waiting(PeerAddress, Instant),
    Over,
}

impl FilterTest {
    /// We are about to call `parents`. Returns those to call now.
    pub fn hold_one<'p>(&mut self, now: Instant, parents: &'p [PeerAddress]) -> &'p [PeerAddress] {
        let Some((&last, rest)) = parents.split_last() else { return parents };
        let is_stranger = last.address.is_ipv4()
            && IpPrefix::of(last.address).is_some()
            && rest.iter().all(|other| other.address.ip() != last.address.ip());
        match *self {
            Self::Ready if is_stranger && parents.len() >= LEAST_PARENTS => {
                *self = Self::Waiting(last, now + PATIENCE);
                return rest;
            }
            Self::Waiting(held, _) if !parents.contains(&held) => {}
            _ => *self = Self::Over,
        }
        parents
    }

    /// Whether a punch from `peer` shows a full cone. If so, that parent is due.
    pub fn on_punch(&mut self, peer: PeerAddress) -> bool {
        let Self::Waiting(held, due) = self else { return false };
        *due = if *held == peer { Instant::LONG_AGO } else { *due };
        *held == peer
    }

    /// The parent that was held back, once it is to be called.
    pub fn take_due(&mut self, now: Instant) -> Option<PeerAddress> {
        let Self::Waiting(held, due) = *self else { return None };
        (now >= due).then(|| *self = Self::Over).map(|()| held)
    }
}
