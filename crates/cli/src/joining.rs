//! From a watch link to a socket and a configuration, for a viewer or a relay.

use std::net::{Ipv6Addr, SocketAddr};

use anyhow::{Result, anyhow};
use swarmcast_node::{Udp, any_port_like, fresh_seed, local_ip_towards};
use swarmcast_proto::{Params, Profile, Rate, StreamUrl, TimeDelta, ViewerConfig};

use crate::address;
use crate::dual_stack::Ipv6Routes;
use crate::status::Status;

/// Finds the swarm and opens a socket to it.
pub fn prepare(
    link: &StreamUrl,
    listen: Option<SocketAddr>,
    max_upload: Option<Rate>,
    status: &Status,
) -> Result<(ViewerConfig, Udp, Ipv6Routes)> {
    let addresses = address::resolve(&link.origin, listen)?;
    let (origin, mut routes) = (addresses[0], Ipv6Routes::default());
    routes.add(origin, &addresses);
    // An IPv6 socket carries both versions.
    let any_port =
        if routes.is_empty() { any_port_like(origin) } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
    let socket = address::listen(listen.unwrap_or(any_port))?;
    let bound = socket.local_addr()?;
    let mut local = bound;
    if local.ip().is_unspecified() {
        local.set_ip(local_ip_towards(origin).map_err(|error| {
            anyhow!("there is no route to {origin}: {error}; check the link and the network")
        })?);
    }
    // No tracker is needed, so one that cannot be found is no reason to stay away.
    let trackers = link.trackers.iter().filter_map(|name| {
        let found = address::resolve(name, Some(bound)).and_then(|addresses| {
            // Every tracker must see us at the same address.
            let alike = addresses.iter().find(|it| it.is_ipv4() == origin.is_ipv4());
            let tracker = *alike.ok_or_else(|| anyhow!("{name} uses another version of IP"))?;
            routes.add(tracker, &addresses);
            Ok(tracker)
        });
        found.map_err(|error| status.note(format!("Doing without a tracker: {error}"))).ok()
    });
    let config = ViewerConfig {
        http: Default::default(),
        profile: Profile::Native,
        stream: link.stream,
        origin,
        trackers: trackers.collect(),
        local,
        player_buffer: TimeDelta::ZERO,
        max_upload,
        ticket: link.ticket.clone(),
        seed: fresh_seed()?,
        params: &Params::DEFAULT,
    };
    Ok((config, socket, routes))
}
