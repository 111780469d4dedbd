//! One attacker on a real socket, against a broadcast that is already running. The audit uses it.

use std::error::Error;
use std::net::SocketAddr;

use serde::Deserialize;
use serde::de::value::{self, StrDeserializer};
use swarmcast_node::{Driver, Udp, WebRtc, clock, fresh_seed};
use swarmcast_proto::connection::{NodeConfig, VIEWER_CONNECTIONS};
use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::{Params, Profile, StreamUrl, TimeDelta, ViewerConfig};

use super::Actor;
use crate::scenario::Behaviour;

/// What to do, to whom, and for how long.
#[derive(Clone, clap::Args)]
pub struct Options {
    /// A `behaviour`, as in a scenario
    #[arg(value_parser = parse_behaviour)]
    behaviour: Behaviour,
    /// The broadcast's link, which must name its origin by address
    link: StreamUrl,
    /// The address to send from
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Stop after this long
    #[arg(long)]
    seconds: u16,
    /// Makes its choices. With an even one `lie_capacity` starves, and with an odd one it boasts
    #[arg(long, default_value_t = 0)]
    seed: u8,
}

fn parse_behaviour(name: &str) -> Result<Behaviour, value::Error> {
    Behaviour::deserialize(StrDeserializer::new(name))
}

/// Returns when the time is up. All of the attacker's identities share the one socket.
pub fn run(options: Options) -> Result<(), Box<dyn Error>> {
    let Options { behaviour, link, listen, seconds, seed } = options;
    let socket = Udp::bind(listen)?;
    let viewer = ViewerConfig {
        standby: None,
        stream: link.stream,
        origin: link.origin.parse()?,
        trackers: Vec::new(),
        local: socket.local_addr()?,
        player_buffer: TimeDelta::ZERO,
        wall_clock: None,
        max_upload: None,
        http: HttpSources::None,
        ticket: link.ticket,
        seed: [seed; 32],
        params: &Params::DEFAULT,
        profile: Profile::Native,
    };
    let node = NodeConfig {
        stream: link.stream,
        seed: fresh_seed()?,
        cap: None,
        max_connections: VIEWER_CONNECTIONS,
    };
    // Browsers can then be its victims too.
    let socket = WebRtc::new(socket, VIEWER_CONNECTIONS, None)?;
    let mut driver = Driver::new(Actor::new(behaviour, viewer, clock::now()), node, socket);
    let ends = clock::now() + TimeDelta::secs(seconds.into());
    while clock::now() < ends {
        driver.turn(ends, |actor, _| while actor.poll_event().is_some() {})?;
    }
    Ok(())
}
