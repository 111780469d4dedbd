//! The one real socket of a process, which all its hosts share.

use std::io;

use swarmcast_node::Udp;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use crate::emulation::bundles::{Bundles, read_dry, unbundle};
use crate::emulation::envelope::{self, Route};
use crate::network::{Flight, HostId};

pub struct Port {
    route: Route,
    bundles: Bundles,
}

impl Port {
    /// For the process that has `host`.
    pub fn open(route: Route, host: HostId) -> io::Result<Self> {
        Ok(Self { bundles: Bundles::local(Udp::bind(route.local_address(host))?), route })
    }

    /// How long the socket can go unread, while packets come at this `rate`.
    pub fn time_to_fill(&mut self, rate: Rate) -> io::Result<TimeDelta> {
        let bytes = rustix::net::sockopt::socket_recv_buffer_size(&*self.bundles.udp())?;
        Ok(TimeDelta::from_secs_f64(bytes as f64 / rate.as_bytes_per_sec() as f64))
    }

    /// The packet leaves at the next [`Self::exchange`], even if it is for this process.
    pub fn post(&mut self, flight: &Flight, packet: &[u8]) {
        let parts = [&envelope::header(flight)[..], packet];
        self.bundles.add(self.route.next_hop(flight.to), &parts, Instant::ZERO);
    }

    /// Sends what has been posted, and hands over what has come.
    pub fn exchange(&mut self, mut deliver: impl FnMut(Flight, &[u8])) -> io::Result<()> {
        self.bundles.send_due(Instant::ZERO);
        read_dry(self.bundles.udp(), |datagram| {
            let packets = unbundle(datagram).filter_map(envelope::unwrap);
            packets.for_each(|(flight, packet)| deliver(flight, packet));
        })
    }
}
