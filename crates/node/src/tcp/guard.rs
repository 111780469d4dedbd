//! The same care for the cap, for a listener that has an accept loop of its own and writes little.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};

use swarmcast_proto::IpPrefix;
use tokio::sync::Semaphore;

use super::{HEADER_BYTES, Shared, os, set_backlog};
use crate::egress::{Account, Class};
use crate::{Egress, clock};

/// The kernel sends a SYN-ACK, an acknowledgement, and a FIN or a reset.
const SEGMENTS_PER_CONNECTION: usize = 3;

/// Guards one listener.
pub struct ListenerGuard {
    shared: Shared,
    filter_index: usize,
}

impl ListenerGuard {
    /// Starts to guard `listener`, on the account of `egress`.
    pub fn new(listener: &TcpListener, egress: Egress) -> io::Result<Self> {
        set_backlog(&listener.into(), &egress)?;
        let filter_index = egress.filters().add(listener.into())?;
        let shared = Shared::new(egress, Semaphore::MAX_PERMITS);
        Ok(Self { shared, filter_index })
    }

    /// Pays for a new connection. A prefix that is over its share is filtered out at the next tick.
    pub fn on_accept(&self, stream: &TcpStream, peer: SocketAddr) {
        os::clear_filter(stream.into());
        self.charge(peer, SEGMENTS_PER_CONNECTION * HEADER_BYTES);
        if self.shared.is_over_share(clock::now(), IpPrefix::of(peer)) {
            self.shared.held.lock().offenders.push(peer.ip());
        }
    }

    /// Pays for IP bytes that go to `peer`.
    pub fn charge(&self, peer: SocketAddr, bytes: usize) {
        self.shared.egress.charge(clock::now(), Account::new(Class::Signalling, peer), bytes);
    }

    /// Call it after accepting, and several times a second.
    pub fn tick(&self) {
        self.shared.egress.filters().tick(clock::now(), self.filter_index, &self.shared);
    }
}
