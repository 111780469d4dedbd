//! Follows origins that have moved to other machines, by looking their names up again.

use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};

use swarmcast_proto::{Epoch, Event, Instant, StreamUrl, TimeDelta, Viewer, ViewerConfig};

use super::resolve::second_route;
use super::tracker_names::TrackerNames;
use crate::clock;

/// A name is looked up after this long without a sign of life...
const SILENCE: TimeDelta = TimeDelta::secs(2);
/// ...and then this often.
const INTERVAL: TimeDelta = TimeDelta::secs(5);
/// A new run may be on another machine, and its video may come before its name has changed.
const DOUBT_TIME: TimeDelta = TimeDelta::secs(300);

/// Looks up the name of a viewer's origin, and of its standby, while no video comes. It also
/// looks up the trackers that the origin lists.
pub struct OriginNames {
    origin: DnsRefresh,
    standby: Option<DnsRefresh>,
    trackers: TrackerNames,
    /// The run that was last played, and until when it may not be where the last one was.
    run: Option<(Epoch, Instant)>,
}

impl OriginNames {
    /// For a viewer that has just found the origins of `link` where `config` says.
    pub fn new(link: &StreamUrl, config: &ViewerConfig, now: Instant) -> Self {
        let standby = link.standby.as_ref().zip(config.standby);
        Self {
            origin: DnsRefresh::new(&link.origin, config.origin, now),
            standby: standby.map(|(name, address)| DnsRefresh::new(name, address, now)),
            trackers: TrackerNames::default(),
            run: None,
        }
    }

    /// The name and the address of the first origin that has been found.
    pub fn first_found(&self) -> (&str, SocketAddr) {
        let standby = self.standby.as_ref().filter(|_| self.origin.address.ip().is_unspecified());
        let found = standby.unwrap_or(&self.origin);
        (&found.name, found.address)
    }

    /// While video of a familiar run comes, the origins are taken to be where they were.
    pub fn observe(&mut self, event: &Event, now: Instant) {
        let Event::Play { generation, .. } = event else { return };
        let played = generation.id().epoch.run();
        let (run, doubt_ends) = self.run.get_or_insert((played, now));
        if std::mem::replace(run, played) != played {
            *doubt_ends = now + DOUBT_TIME;
        }
        if now >= *doubt_ends {
            self.origin.postpone(now);
            self.standby.iter_mut().for_each(|it| it.postpone(now));
        }
    }

    /// Tells `viewer` if an origin has moved, and returns its old and new addresses. It never blocks.
    pub fn follow(&mut self, viewer: &mut Viewer) -> Option<(SocketAddr, SocketAddr)> {
        self.trackers.follow(viewer, self.first_found().1);
        let mut follow = |dns: &mut DnsRefresh, set_address: fn(&mut Viewer, SocketAddr)| {
            let (old, (new, ipv6)) = (dns.address, dns.poll(clock::now())?);
            set_address(viewer, new);
            ipv6.inspect(|&ipv6| viewer.set_ipv6_route(new, ipv6));
            tracing::info!("The origin has moved to {new}. Its name is {}.", dns.name);
            Some((old, new))
        };
        follow(&mut self.origin, Viewer::set_origin)
            .or_else(|| follow(self.standby.as_mut()?, Viewer::set_standby))
    }
}

/// Looks up one origin's name while it is silent.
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
        Self { name: name.into(), address, next_lookup: now + SILENCE, lookup: None }
    }

    /// The origin has been heard from, so there is no need to look it up for now.
    pub fn postpone(&mut self, now: Instant) {
        self.next_lookup = now + SILENCE;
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
