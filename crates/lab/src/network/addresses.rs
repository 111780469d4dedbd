//! The address plan: which public addresses and ports each host has.
//!
//! Addresses are computed in both directions rather than kept in a table, which the simulator would
//! miss in the cache for every packet. No real packet is ever sent to them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;

use super::{HostId, Rng, RngStream};
use crate::scenario::Scenario;

/// Hosts that share nothing are scattered over 64.0.0.0/4, which has no reserved range in it.
const UNSHARED_BASE: u32 = Ipv4Addr::new(64, 0, 0, 0).to_bits();
/// Shared /24s are scattered over 80.0.0.0/4.
const SHARED_BASE: u32 = Ipv4Addr::new(80, 0, 0, 0).to_bits();
const BLOCK_BITS: u32 = 28;
const IPV6_BASE: u128 = 0x2a00 << 112;
const FIRST_PORT: u16 = 1024;

/// Maps hosts to addresses and back.
#[derive(Clone, Debug)]
pub struct AddressPlan {
    hosts: u32,
    host_order: Permutation,
    prefix_order: Permutation,
    sharing: Vec<SharingGroup>,
}

/// A group of viewers that share prefixes, and perhaps addresses.
#[derive(Clone, Debug)]
struct SharingGroup {
    hosts: Range<u32>,
    prefixes: Range<u32>,
    per_address: u32,
    per_prefix: u32,
}

/// The ports of a public IPv4 address that are one host's. Hosts that share an address take its
/// ports in turn, so that the port says whom a packet is for (as in RFC 7422).
#[derive(Clone, Copy, Debug)]
pub struct PortSet {
    offset: u16,
    stride: u16,
}

impl PortSet {
    /// Every port that programs and NATs choose from.
    pub const ALL: Self = Self { offset: 0, stride: 1 };

    /// One of them, at random.
    pub fn draw(self, rng: &mut Rng) -> u16 {
        self.nth(rng.below(self.len().into()) as u16)
    }

    /// The one that is `steps` on from `port`, going round.
    #[inline]
    pub fn step(self, port: u16, steps: i32) -> u16 {
        if steps == 0 {
            return port;
        }
        let index = i32::from(port.saturating_sub(FIRST_PORT) / self.stride) + steps;
        self.nth(index.rem_euclid(self.len().into()) as u16)
    }

    /// Whether other hosts have the rest.
    pub fn is_shared(self) -> bool {
        self.stride > 1
    }

    fn len(self) -> u16 {
        (u16::MAX - FIRST_PORT) / self.stride
    }

    fn nth(self, index: u16) -> u16 {
        FIRST_PORT + index * self.stride + self.offset
    }
}

impl AddressPlan {
    /// The plan that goes with a scenario and its seed.
    pub fn new(scenario: &Scenario) -> Self {
        let key = Rng::new(scenario.seed, RngStream::Addresses, 0).below(1 << BLOCK_BITS) as u32;
        let (mut next_host, mut next_prefix) = (1 + scenario.origin.trackers as u32, 0);
        let mut sharing = Vec::new();
        for group in &scenario.groups {
            let hosts = next_host..next_host + group.count as u32;
            next_host = hosts.end;
            if group.per_prefix > 1 {
                let (per_address, per_prefix) = (group.per_address, group.per_prefix);
                let prefixes = next_prefix..next_prefix + (group.count as u32).div_ceil(per_prefix);
                next_prefix = prefixes.end;
                sharing.push(SharingGroup { hosts, prefixes, per_address, per_prefix });
            }
        }
        Self {
            hosts: next_host
                + u32::from(scenario.edge.is_some())
                + u32::from(scenario.origin.standby),
            host_order: Permutation { key, bits: BLOCK_BITS },
            prefix_order: Permutation { key: key >> 8, bits: BLOCK_BITS - 8 },
            sharing,
        }
    }

    /// A host's public IPv4 address, and its share of that address's ports.
    pub fn ipv4(&self, HostId(host): HostId) -> (Ipv4Addr, PortSet) {
        let Some(group) = self.sharing.iter().find(|group| group.hosts.contains(&host)) else {
            return ((UNSHARED_BASE + self.host_order.apply(host)).into(), PortSet::ALL);
        };
        let nth = host - group.hosts.start;
        let prefix = self.prefix_order.apply(group.prefixes.start + nth / group.per_prefix);
        let in_prefix = nth % group.per_prefix;
        let address = SHARED_BASE + (prefix << 8) + in_prefix / group.per_address;
        let (offset, stride) = ((in_prefix % group.per_address) as u16, group.per_address as u16);
        (address.into(), PortSet { offset, stride })
    }

    /// The IPv6 address that a host has, if it has one. Its low 32 bits are the host's number.
    pub fn ipv6(&self, host: HostId) -> Ipv6Addr {
        let ipv4 = self.ipv4(host).0.to_bits();
        let site = if ipv4 >= SHARED_BASE { ipv4 & !0xff } else { ipv4 };
        let subnet = u128::from(host.0 as u16);
        (IPV6_BASE | u128::from(site) << 80 | subnet << 64 | u128::from(host.0)).into()
    }

    /// The host, if any, to which packets for this address are routed.
    #[inline]
    pub fn host_at(&self, address: SocketAddr) -> Option<HostId> {
        match address.ip() {
            IpAddr::V4(ip) => self
                .unshared_host_at(ip)
                .or_else(|| self.shared_host_at(ip, address.port()))
                .map(HostId),
            IpAddr::V6(ip) => Some(HostId(ip.to_bits() as u32))
                .filter(|&host| host.0 < self.hosts && self.ipv6(host) == ip),
        }
    }

    #[inline]
    fn unshared_host_at(&self, ip: Ipv4Addr) -> Option<u32> {
        let host = self.host_order.invert(offset_in_block(ip, UNSHARED_BASE)?);
        let shares = self.sharing.iter().any(|group| group.hosts.contains(&host));
        (host < self.hosts && !shares).then_some(host)
    }

    fn shared_host_at(&self, ip: Ipv4Addr, port: u16) -> Option<u32> {
        let offset = offset_in_block(ip, SHARED_BASE)?;
        let prefix = self.prefix_order.invert(offset >> 8);
        let group = self.sharing.iter().find(|group| group.prefixes.contains(&prefix))?;
        let at_address = u32::from(port.checked_sub(FIRST_PORT)?) % group.per_address;
        let in_prefix = (offset & 0xff) * group.per_address + at_address;
        let host =
            group.hosts.start + (prefix - group.prefixes.start) * group.per_prefix + in_prefix;
        (in_prefix < group.per_prefix && host < group.hosts.end).then_some(host)
    }
}

#[inline]
fn offset_in_block(ip: Ipv4Addr, base: u32) -> Option<u32> {
    Some(ip.to_bits().wrapping_sub(base)).filter(|offset| offset >> BLOCK_BITS == 0)
}

/// A keyed permutation of the numbers of so many bits, so that an address says nothing of its host.
#[derive(Clone, Copy, Debug)]
struct Permutation {
    key: u32,
    bits: u32,
}

impl Permutation {
    /// Odd, so that multiplying by them can be undone.
    const FACTORS: [u32; 2] = [0x7feb_352d, 0x846c_a68b];
    const INVERSES: [u32; 2] = [inverse(Self::FACTORS[1]), inverse(Self::FACTORS[0])];

    #[inline]
    fn apply(self, value: u32) -> u32 {
        self.mix(value ^ self.key, Self::FACTORS)
    }

    #[inline]
    fn invert(self, value: u32) -> u32 {
        self.mix(value, Self::INVERSES) ^ self.key
    }

    #[inline]
    fn mix(self, value: u32, factors: [u32; 2]) -> u32 {
        // Folding the high half onto the low half is its own inverse.
        let fold = |value: u32| value ^ (value >> (self.bits / 2));
        let mask = (1 << self.bits) - 1;
        factors.iter().fold(fold(value), |value, factor| fold(value.wrapping_mul(*factor) & mask))
    }
}

/// The inverse of an odd number modulo 2³², by Newton's method.
const fn inverse(odd: u32) -> u32 {
    let mut guess = odd;
    while odd.wrapping_mul(guess) != 1 {
        guess = guess.wrapping_mul(2u32.wrapping_sub(odd.wrapping_mul(guess)));
    }
    guess
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// 1,000 viewers that share nothing, and then 1,010 with these keys.
    fn plan(keys: &str) -> AddressPlan {
        let text = format!(
            "duration_s = 9\nstream.bitrate_kbps = 100\norigin = {{ cap_kbps = 900, region = 'a' }}\n\
             network = {{ loss = 0, regions = ['a'], rtt_ms = [[20]] }}\nviewers = [\
             {{ name = 'alone', count = 1000, join_s = [0, 0], upload_kbps = [9, 9] }},\
             {{ name = 'rest', count = 1010, join_s = [0, 0], upload_kbps = [9, 9], {keys} }}]"
        );
        AddressPlan::new(&text.parse().unwrap())
    }

    fn distinct<T: Ord>(hosts: Range<u32>, key: impl Fn(HostId) -> T) -> usize {
        hosts.map(HostId).map(key).collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn every_address_and_port_leads_back_to_its_host() {
        let plan = plan("per_address = 20, per_prefix = 50");
        let mut rng = Rng::new(1, RngStream::Ports, 0);
        for host in (0..2011).map(HostId) {
            let (ip, ports) = plan.ipv4(host);
            assert_eq!(plan.host_at((ip, ports.draw(&mut rng)).into()), Some(host));
            assert_eq!(plan.host_at((plan.ipv6(host), 9).into()), Some(host));
        }
        assert_eq!(plan.host_at(([192, 168, 1, 2], 5000).into()), None);
    }

    #[test]
    fn viewers_share_addresses_and_prefixes_only_as_their_group_says() {
        let plan = plan("per_address = 20, per_prefix = 200");
        let slash_24 = |host| plan.ipv4(host).0.to_bits() >> 8;
        assert!(distinct(1..1001, slash_24) >= 995);
        assert_eq!(distinct(1001..2011, |host| plan.ipv4(host).0), 51);
        assert_eq!(distinct(1001..2011, slash_24), 6);
        assert_eq!(distinct(1001..2011, |host| plan.ipv6(host).to_bits() >> 80), 6);
        assert_eq!(distinct(1001..2011, |host| plan.ipv6(host)), 1010);
    }
}
