//! What all the browsers of one process share.

use std::net::{Ipv4Addr, SocketAddrV4};

use rand_pcg::Pcg64;
use swarmcast_proto::Epoch;
use tokio::sync::mpsc::UnboundedSender;

use super::https::{Client, Route};
use super::page::PageEvent;
use super::stun::Stun;
use super::websocket::SocketEvent;
use crate::storm::record::CrowdRecord;
use crate::storm::stage::Stage;

/// What a task has to tell a browser.
pub enum News {
    Page(PageEvent),
    Socket {
        server: usize,
        /// Tells the browser's current socket from those that it has closed.
        serial: u32,
        event: SocketEvent,
    },
}

pub struct Services {
    pub stage: Stage,
    /// In the order of the link.
    pub servers: Vec<SocketAddrV4>,
    pub client: Client,
    pub stun: Stun,
    /// Each piece with its browser's number.
    pub news: UnboundedSender<(u32, News)>,
    /// The one that the swarm is carrying.
    pub epoch: Epoch,
    pub record: CrowdRecord,
    pub rng: Pcg64,
}

impl Services {
    /// The place among the servers of the one at `address`.
    pub fn index_of(&self, address: std::net::SocketAddr) -> Option<u8> {
        self.servers.iter().position(|&it| address == it.into()).map(|it| it as u8)
    }

    pub fn route(&self, from: Ipv4Addr, server: usize) -> Route {
        Route {
            client: self.client.clone(),
            from,
            to: self.servers[server],
            handshakes: Default::default(),
        }
    }
}
