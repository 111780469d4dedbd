//! Follows an origin that has moved to another machine, by looking its name up again.

use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};

use swarmcast_node::clock;
use swarmcast_proto::{Event, Instant, TimeDelta, Viewer};

use crate::address;
use crate::status::Status;

/// The name is looked up this often while no video comes.
const INTERVAL: TimeDelta = TimeDelta::secs(5);

pub struct Relocation {
    name: String,
    address: SocketAddr,
    next_lookup: Instant,
    /// A resolver may take many seconds, so it has a thread.
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
}

impl Relocation {
    pub fn new(name: &str, address: SocketAddr, now: Instant) -> Self {
        Self { name: name.into(), address, next_lookup: now + INTERVAL, lookup: None }
    }

    /// While video comes, the origin is where it was.
    pub fn observe(&mut self, event: &Event, now: Instant) {
        if let Event::Play { .. } = event {
            self.next_lookup = now + INTERVAL;
        }
    }

    /// Tells `viewer` if the origin has moved. It never blocks.
    pub fn follow(&mut self, viewer: &mut Viewer, status: &Status) {
        if let Some((origin, ipv6)) = self.poll(clock::now()) {
            viewer.set_origin(origin);
            ipv6.inspect(|&ipv6| viewer.set_ipv6_route(origin, ipv6));
            status.note(format!("The origin has moved to {origin}."));
        }
    }

    /// The origin's new address, and any second one, if its name no longer stands for the old one.
    fn poll(&mut self, now: Instant) -> Option<(SocketAddr, Option<SocketAddr>)> {
        if self.lookup.is_none() && now >= self.next_lookup {
            let name = self.name.clone();
            let look_up = move || name.to_socket_addrs().into_iter().flatten().collect();
            (self.lookup, self.next_lookup) = (Some(thread::spawn(look_up)), now + INTERVAL);
        }
        let found = self.lookup.take_if(|lookup| lookup.is_finished())?.join().ok()?;
        let usable = found.iter().find(|it| it.is_ipv4() == self.address.is_ipv4());
        self.address = *usable.filter(|_| !found.contains(&self.address))?;
        Some((self.address, address::second_route(self.address, &found)))
    }
}
