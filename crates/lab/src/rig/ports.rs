//! How viewers who share a public IPv4 address divide its ports.
//!
//! The simulator deals the ports out in turn. The kernel's NAT can keep only to an unbroken range,
//! so in the rig each viewer has a block, as behind many carriers' NATs (RFC 7422).

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use crate::network::{HostId, World};

const FIRST_PORT: u16 = 1024;
const BLOCK_PORTS: u16 = 256;
/// How many blocks an address has.
pub(super) const MOST_PER_ADDRESS: u16 = (u16::MAX - FIRST_PORT) / BLOCK_PORTS + 1;

/// The ports that are a host's, if it shares its address.
pub(super) fn block_of(world: &World, host: HostId) -> Option<RangeInclusive<u16>> {
    world.group_of(host).filter(|group| group.per_address > 1)?;
    let ip = world.public_address(host);
    (FIRST_PORT..=u16::MAX)
        .step_by(BLOCK_PORTS.into())
        .find(|&first| world.host_at(as_simulated((ip, first).into())) == Some(host))
        .map(|first| first..=first + (BLOCK_PORTS - 1))
}

/// An address that leads, in the simulator's plan, to the host that has `real` in the rig.
pub(super) fn as_simulated(real: SocketAddr) -> SocketAddr {
    let block = real.port().saturating_sub(FIRST_PORT) / BLOCK_PORTS;
    (real.ip(), FIRST_PORT + block).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_port_of_a_viewers_block_leads_to_that_viewer() {
        let text = format!(
            "duration_s = 9\nstream.bitrate_kbps = 100\norigin = {{ cap_kbps = 900, region = 'a' }}\n\
             network = {{ loss = 0, regions = ['a'], rtt_ms = [[20]] }}\n\
             viewers = [{{ name = 'v', count = 300, join_s = [0, 0], upload_kbps = [9, 9], \
             nat = 'cone', per_address = {MOST_PER_ADDRESS} }}]"
        );
        let world = World::new(&text.parse().unwrap());
        assert_eq!(block_of(&world, HostId::ORIGIN), None);
        for host in (1..=300).map(HostId) {
            for port in block_of(&world, host).unwrap() {
                let real = (world.public_address(host), port).into();
                assert_eq!(world.host_at(as_simulated(real)), Some(host));
            }
        }
    }
}
