//! What a scripted viewer asks of its driver.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::connection::unconnected_datagram;
use crate::{ConnectionId, Net, PeerAddress, PeerKey};

/// What the driver of a [`ScriptedViewer`](super::ScriptedViewer) is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScriptedAction {
    /// Send a datagram to a server.
    Send(SocketAddr, Vec<u8>),
    /// Offer a connection to a parent.
    Call {
        /// Whom to call.
        parent: SocketAddr,
        /// The server that named it.
        via: SocketAddr,
    },
}

/// A network that carries only tracker messages.
pub(super) struct Actions {
    pub key: PeerKey,
    pub queue: VecDeque<ScriptedAction>,
}

impl Net for Actions {
    fn key(&self) -> PeerKey {
        self.key
    }

    fn sent(&self) -> u64 {
        0
    }

    fn connect(&mut self, _: PeerAddress) -> Option<ConnectionId> {
        None
    }

    fn punch(&mut self, _: SocketAddr) {}

    fn close(&mut self, _: ConnectionId) {}

    fn address(&self, _: ConnectionId) -> SocketAddr {
        unreachable!("it makes no connections")
    }

    fn send_truncated(&mut self, _: ConnectionId, _: &[u8], _: usize) {}

    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        self.queue.push_back(ScriptedAction::Send(to, unconnected_datagram(payload)));
    }
}
