//! A signal between two browsers that both have a socket to the same tracker. Passing it on needs
//! none of the tracker's state, so any thread may do it.

use std::net::{IpAddr, SocketAddr};

use super::lan::drop_private_candidates;
use super::signal::{Leg, Signal, SignalKind};

/// A signal that asks to be passed on.
pub struct PassingSignal {
    /// Whom it is for.
    pub to: SocketAddr,
    signal: Signal,
}

impl PassingSignal {
    /// `None` for any other datagram.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let signal = Signal::parse(datagram)?;
        let Leg::To(to) = signal.leg else { return None };
        Some(Self { to, signal })
    }

    /// Which half of a call it is.
    pub fn kind(&self) -> SignalKind {
        self.signal.kind()
    }

    /// What to send on, if it came `from` that tab, and the two `ends` are really at those addresses.
    pub fn pass_on(mut self, from: SocketAddr, ends: [IpAddr; 2]) -> Vec<u8> {
        self.signal.leg = Leg::From(from);
        drop_private_candidates(&mut self.signal.description, ends);
        self.signal.write()
    }
}
