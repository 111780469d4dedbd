//! The HTTP server from which a player on the same device takes the stream.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::thread;
use std::time::{Duration, Instant};

use swarmcast_node::player::{Access, HttpServer};

use crate::{Error, PlayerCommand, Rendition};

pub(crate) struct LocalServer {
    server: HttpServer,
    bound: SocketAddr,
}

impl LocalServer {
    pub fn start(address: SocketAddr) -> Result<Self, Error> {
        let failed = |source| Error::Serve { address, source };
        let listener = TcpListener::bind(address).map_err(failed)?;
        let bound = listener.local_addr().map_err(failed)?;
        let access = Access { admits: |_| true, origins: Vec::new() };
        Ok(Self { server: HttpServer::start(listener, access, |_, _| {}), bound })
    }

    /// Where a player on this device finds it.
    pub fn address(&self) -> SocketAddr {
        let ip = self.bound.ip();
        (if ip.is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { ip }, self.bound.port())
            .into()
    }

    /// iOS takes the sockets of a suspended app. The port can be bound again only if that has happened.
    pub fn reopen_if_lost(&mut self) {
        if let Ok(reopened) = Self::start(self.bound) {
            *self = reopened;
        }
    }

    pub fn push(&self, command: &PlayerCommand) {
        self.server.push(command);
    }

    /// Tells players that the stream has ended. They can still fetch what it holds.
    pub fn offer_renditions(&self, renditions: &[Rendition]) -> Option<u8> {
        self.server.offer_renditions(renditions)
    }

    pub fn end(&self) {
        self.server.close();
    }

    /// Serves on while a player is fetching, for at most `limit`, and longer if its segments are long.
    pub fn linger(self, limit: Duration) {
        let give_up = Instant::now() + limit + self.server.extra_lag();
        while self.server.is_busy() && Instant::now() < give_up {
            thread::sleep(Duration::from_millis(10));
        }
    }
}
