//! Follows an origin that has moved to another machine, by looking its name up again.

use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};

use swarmcast_proto::{Event, Instant, TimeDelta, Viewer};

use super::resolve::second_route;
use crate::clock;

/// The name is looked up this often while no video comes.
const INTERVAL: TimeDelta = TimeDelta::secs(5);

/// Looks up the origin's name while no video comes.
pub struct DnsRefresh {
    name: String,
    address: SocketAddr,
    next_lookup: Instant,
    /// A resolver may take many seconds, so it has a thread.
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
}

impl DnsRefresh {
    /// For an origin whose `name` has just been found at `address`.
    pub fn new(name: &str, address: SocketAddr, now: Instant) -> Self {
        Self { name: name.into(), address, next_lookup: now + INTERVAL, lookup: None }
    }

    /// Where the origin is now.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// While video comes, the origin is where it was.
    pub fn observe(&mut self, event: &Event, now: Instant) {
        if let Event::Play { .. } = event {
            self.postpone(now);
        }
    }

    /// The origin has been heard from, so there is no need to look it up for now.
    pub fn postpone(&mut self, now: Instant) {
        self.next_lookup = now + INTERVAL;
    }

    /// Tells `viewer` if the origin has moved. It never blocks.
    pub fn follow(&mut self, viewer: &mut Viewer) {
        if let Some((origin, ipv6)) = self.poll(clock::now()) {
            viewer.set_origin(origin);
            ipv6.inspect(|&ipv6| viewer.set_ipv6_route(origin, ipv6));
            tracing::info!("The origin has moved to {origin}.");
        }
    }

    /// The origin's new address, and any second one, if its name no longer stands for the old one.
    pub fn poll(&mut self, now: Instant) -> Option<(SocketAddr, Option<SocketAddr>)> {
        if self.lookup.is_none() && now >= self.next_lookup {
            let name = self.name.clone();
            let look_up = move || name.to_socket_addrs().into_iter().flatten().collect();
            (self.lookup, self.next_lookup) = (Some(thread::spawn(look_up)), now + INTERVAL);
        }
        let found = self.lookup.take_if(|lookup| lookup.is_finished())?.join().ok()?;
        let is_usable = |it: &&SocketAddr| {
            it.is_ipv4() == self.address.is_ipv4() || self.address.ip() == Ipv6Addr::UNSPECIFIED
        };
        let usable = found.iter().find(is_usable);
        self.address = *usable.filter(|_| !found.contains(&self.address))?;
        Some((self.address, second_route(self.address, &found)))
    }
}
