//! From a watch link to a socket and a configuration, for a viewer or a relay.

use std::net::SocketAddr;

use anyhow::{Result, anyhow};
use swarmcast_node::{Udp, any_port_like, fresh_seed, local_ip_towards};
use swarmcast_proto::{Params, Profile, Rate, StreamUrl, TimeDelta, ViewerConfig};

use crate::address;
use crate::status::Status;

/// Finds the swarm and opens a socket to it.
pub fn prepare(
    link: &StreamUrl,
    listen: Option<SocketAddr>,
    max_upload: Option<Rate>,
    status: &Status,
) -> Result<(ViewerConfig, Udp)> {
    let origin = address::resolve(&link.origin, listen)?;
    let socket = address::listen(listen.unwrap_or(any_port_like(origin)))?;
    let mut local = socket.local_addr()?;
    if local.ip().is_unspecified() {
        local.set_ip(local_ip_towards(origin).map_err(|error| {
            anyhow!("there is no route to {origin}: {error}; check the link and the network")
        })?);
    }
    // No tracker is needed, so one that cannot be found is no reason to stay away.
    let trackers = link.trackers.iter().filter_map(|name| {
        let found = address::resolve(name, Some(origin));
        found.map_err(|error| status.note(format!("Doing without a tracker: {error}"))).ok()
    });
    let config = ViewerConfig {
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
    Ok((config, socket))
}
