//! The parts of a storm in namespaces, and the address of each.
//!
//! The addresses look public, because servers ration by prefix only those that do.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::Result;
use ipnet::Ipv4Net;

use crate::storm::part::{Part, Server};
use crate::storm::plan::{Addresses, Load, Plan, Victim};

/// It has 262,144 prefixes of 24 bits.
pub const CROWD: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(16, 0, 0, 0), 6);
const EDGE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(11, 1, 0, 1), 8080);
const PORT: u16 = 7350;

/// A storm, and the servers that it is to have.
#[derive(clap::Args)]
pub struct Cast {
    #[command(flatten)]
    pub load: Load,
    /// How many separate trackers there are [default: 0, or 1 to kill]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=32))]
    trackers: Option<u8>,
    /// Have a standby, even if the origin is not to be killed
    #[arg(long)]
    standby: bool,
    /// Have an edge, even if no scripted browser lives on it
    #[arg(long)]
    edge: bool,
}

impl Cast {
    /// With the scripted browsers in so many `crowds`.
    pub fn addresses(&self, crowds: usize) -> Addresses {
        let has_standby = self.standby || self.load.kill.contains(&Victim::Origin);
        let kills_tracker = self.load.kill.contains(&Victim::Tracker);
        let trackers = self.trackers.unwrap_or(kills_tracker.into());
        let tracker = |index| server_address(Server::Tracker(index));
        let ranges = CROWD.subnets(CROWD.prefix_len() + crowds.next_power_of_two().ilog2() as u8);
        Addresses {
            origin: server_address(Server::Origin),
            standby: has_standby.then(|| server_address(Server::Standby)),
            trackers: (0..trackers.into()).map(tracker).collect(),
            added_tracker: kills_tracker.then(|| tracker(trackers.into())),
            edge: (self.edge || self.load.http_share > 0.0).then_some(EDGE),
            crowds: ranges.into_iter().flatten().take(crowds).map(|it| it.to_string()).collect(),
        }
    }
}

fn server_address(server: Server) -> SocketAddrV4 {
    let number = match server {
        Server::Origin => 0,
        Server::Standby => 1,
        Server::Tracker(index) => 2 + index as u8,
    };
    SocketAddrV4::new(Ipv4Addr::new(11, 0, number, 1), PORT)
}

/// A crowd's addresses, or any other part's one.
pub fn range_of(plan: &Plan, part: Part) -> Result<Ipv4Net> {
    Ok(match part {
        Part::Server(server) => (*server_address(server).ip()).into(),
        Part::Edge => (*EDGE.ip()).into(),
        Part::Watcher(kind, index) => Ipv4Addr::new(12, kind as u8, index as u8, 1).into(),
        Part::Crowd(index) => plan.addresses.crowd(index)?,
    })
}
