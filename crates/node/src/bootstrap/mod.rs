//! From a stream URL to a socket and a configuration, for a viewer or a relay.

mod dns_refresh;
mod dual_stack;
mod error;
mod resolve;
mod tracker_names;

use std::net::{Ipv6Addr, SocketAddr};

use swarmcast_proto::{Params, Profile, Rate, StreamUrl, TimeDelta, ViewerConfig, WallClock};

pub use self::dns_refresh::{DnsRefresh, OriginNames};
pub use self::dual_stack::Routes;
pub use self::error::BootstrapError;
use self::resolve::resolve_origins;
pub use self::resolve::{is_private, nowhere, resolve};
use crate::{Udp, any_port_like, clock, fresh_seed, local_ip_towards};

/// Finds the swarm and opens a socket to it.
pub fn prepare(
    link: &StreamUrl,
    listen: Option<SocketAddr>,
    max_upload: Option<Rate>,
) -> Result<(ViewerConfig, Udp, Routes), BootstrapError> {
    // Either origin is enough. The first that has been found settles the version of IP.
    let [primary, standby] = resolve_origins(link, listen)?;
    let addresses = if primary.is_empty() { &standby } else { &primary };
    let (origin, mut routes) = (addresses[0], Routes::default());
    // Every tracker must see us at the same address.
    let choose = |addresses: &[SocketAddr], routes: &mut Routes| {
        let chosen = *addresses.iter().find(|it| it.is_ipv4() == origin.is_ipv4())?;
        routes.add(chosen, addresses);
        Some(chosen)
    };
    let [primary, standby] =
        [&primary, &standby].map(|it| choose(it, &mut routes).unwrap_or(nowhere(origin)));
    // An IPv6 socket carries both versions.
    let any_port =
        if routes.is_empty() { any_port_like(origin) } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
    let address = listen.unwrap_or(any_port);
    let socket = Udp::bind(address).map_err(|source| BootstrapError::Listen { address, source })?;
    let bound = socket.local_addr()?;
    let mut local = bound;
    if local.ip().is_unspecified() {
        local.set_ip(
            local_ip_towards(origin)
                .map_err(|source| BootstrapError::NoRoute { origin, source })?,
        );
    }
    // No separate tracker is needed, so one that cannot be found is no reason to stay away.
    let find = |name: &String| {
        let found = resolve(name, Some(bound)).and_then(|addresses| {
            choose(&addresses, &mut routes).ok_or(BootstrapError::IpVersion { name: name.clone() })
        });
        let found = found.map_err(|error| tracing::info!("Doing without a server: {error}")).ok();
        found.inspect(|&address| routes.trackers.push((address, name.clone())))
    };
    let config = ViewerConfig {
        standby: link.standby.is_some().then_some(standby),
        profile: Profile::Native,
        stream: link.stream,
        origin: primary,
        trackers: link.trackers.iter().filter_map(find).collect(),
        local,
        player_buffer: TimeDelta::ZERO,
        wall_clock: Some(WallClock { unix_s: clock::wall().as_secs(), at: clock::now() }),
        max_upload,
        http: Default::default(),
        ticket: link.ticket.clone(),
        seed: fresh_seed()?,
        params: &Params::DEFAULT,
    };
    Ok((config, socket, routes))
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::SigningKey;

    use super::*;

    #[test]
    fn either_origins_name_is_enough() {
        let stream = SigningKey::from_bytes(&[1; 32]).stream();
        let find = |origin: &str, standby: &str| {
            let link = StreamUrl {
                stream,
                name: None,
                origin: origin.into(),
                standby: Some(standby.into()),
                trackers: Vec::new(),
                paid: false,
                tls: false,
                pin: None,
                edge: None,
                second_edge: None,
                ticket: None,
            };
            prepare(&link, None, None).ok().map(|(config, ..)| (config.origin, config.standby))
        };
        // With no port, a name fails without asking a resolver.
        let (there, gone) = ("127.0.0.1:7350", "gone.invalid");
        let found = there.parse().unwrap();
        assert_eq!(find(there, gone), Some((found, Some(nowhere(found)))));
        assert_eq!(find(gone, there), Some((nowhere(found), Some(found))));
        assert_eq!(find(gone, gone), None);
    }
}
