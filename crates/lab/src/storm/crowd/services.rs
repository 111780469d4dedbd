//! What all the browsers of one process share.

use std::net::SocketAddrV4;
use std::sync::Arc;

use rand_pcg::Pcg64;
use swarmcast_proto::Epoch;
use tokio::sync::mpsc::UnboundedSender;

use super::https::Client;
use super::page::PageEvent;
use super::stun::Stun;
use crate::storm::record::CrowdRecord;
use crate::storm::stage::Stage;

/// What a task has to tell a browser.
pub enum News {
    Page(PageEvent),
    /// The POST with this id has brought a body, or has failed.
    Reply {
        id: u32,
        body: Option<Vec<u8>>,
    },
}

pub struct Services {
    pub stage: Stage,
    /// In the order of the link.
    pub servers: Vec<SocketAddrV4>,
    pub client: Arc<Client>,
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
}
