//! Finds out whether a native viewer's NAT is a full cone. See `journal/78-reachability.md`.
//!
//! Each parent behind a NAT punches towards a newcomer. The newcomer calls one of its first parents
//! late, and if that one's punch gets in meanwhile, so would anyone's packet. It costs no message.

use std::net::SocketAddr;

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
    /// The same, but a punch has come before the answer that lists its sender. It is forgotten at the
    /// second tick, and the flag says that the first has passed.
    Overtaken(PeerAddress, bool),
    /// This parent is not to be called before then.
    Waiting(PeerAddress, Instant),
    /// We have since punched towards that parent ourselves, so its punch would show nothing.
    Spoilt(PeerAddress),
    Over,
}

impl FilterTest {
    /// We are about to call `parents`. Whether a punch from one of them has already shown a full cone.
    pub fn take_early_punch(&mut self, parents: &[PeerAddress]) -> bool {
        let Self::Overtaken(peer, _) = *self else { return false };
        *self = Self::Ready;
        parents.contains(&peer)
    }

    /// We are about to call `parents`. Returns those to call now.
    pub fn hold_one<'p>(&mut self, now: Instant, parents: &'p [PeerAddress]) -> &'p [PeerAddress] {
        let Some((&last, rest)) = parents.split_last() else { return parents };
        let is_stranger = is_public_ipv4(last.address)
            && rest.iter().all(|other| other.address.ip() != last.address.ip());
        match *self {
            Self::Ready if is_stranger && parents.len() >= LEAST_PARENTS => {
                *self = Self::Waiting(last, now + PATIENCE);
                return rest;
            }
            Self::Waiting(held, _) | Self::Spoilt(held) if !parents.contains(&held) => {}
            _ => *self = Self::Over,
        }
        parents
    }

    /// We have opened our NAT to `viewer`, which wants us for a parent.
    pub fn on_punching(&mut self, viewer: SocketAddr) {
        match *self {
            Self::Ready | Self::Overtaken(..) => *self = Self::Over,
            Self::Waiting(held, _) if held.address.ip() == viewer.ip() => {
                *self = Self::Spoilt(held)
            }
            _ => {}
        }
    }

    /// Whether a punch from `peer` shows a full cone. If so, that parent is due.
    pub fn on_punch(&mut self, peer: PeerAddress) -> bool {
        if matches!(self, Self::Ready | Self::Overtaken(..)) && is_public_ipv4(peer.address) {
            *self = Self::Overtaken(peer, false);
        }
        let Self::Waiting(held, due) = self else { return false };
        *due = if *held == peer { Instant::LONG_AGO } else { *due };
        *held == peer
    }

    /// The parent that was held back, once it is to be called. Call it every tick.
    pub fn take_due(&mut self, now: Instant) -> Option<PeerAddress> {
        let held = match *self {
            Self::Waiting(held, due) if now >= due => held,
            Self::Spoilt(held) => held,
            Self::Overtaken(peer, is_old) => {
                *self = if is_old { Self::Ready } else { Self::Overtaken(peer, true) };
                return None;
            }
            _ => return None,
        };
        *self = Self::Over;
        Some(held)
    }
}

fn is_public_ipv4(address: SocketAddr) -> bool {
    address.is_ipv4() && IpPrefix::of(address).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeerKey;

    const NOW: Instant = Instant::ZERO;

    fn parents() -> [PeerAddress; 3] {
        [1, 2, 3].map(|n| PeerAddress { address: ([11, n, 0, 2], 7).into(), key: PeerKey([n; 32]) })
    }

    #[test]
    fn a_punch_shows_a_full_cone_only_if_we_had_sent_that_peer_nothing() {
        let parents @ [other, _, held] = parents();
        let shows = |before: Option<PeerAddress>, meanwhile: Option<PeerAddress>| {
            let mut test = FilterTest::default();
            before.into_iter().for_each(|it| test.on_punching(it.address));
            let called = test.hold_one(NOW, &parents).len();
            meanwhile.into_iter().for_each(|it| test.on_punching(it.address));
            let shows = test.on_punch(held);
            assert_eq!(called + test.take_due(NOW).iter().len(), parents.len());
            shows
        };
        assert!(shows(None, None) && shows(None, Some(other)));
        assert!(!shows(Some(held), None) && !shows(None, Some(held)));
    }

    #[test]
    fn a_punch_that_has_just_overtaken_the_trackers_answer_shows_it_too() {
        let parents @ [_, _, held] = parents();
        let shows = |ticks, listed: &[PeerAddress]| {
            let mut test = FilterTest::default();
            test.on_punch(held);
            (0..ticks).for_each(|_| assert!(test.take_due(NOW).is_none()));
            test.take_early_punch(listed)
        };
        assert!(shows(0, &parents) && shows(1, &parents));
        assert!(!shows(2, &parents) && !shows(0, &parents[..2]));
    }
}
