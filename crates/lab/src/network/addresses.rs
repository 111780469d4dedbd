//! The address plan: which public addresses and ports each host has.
//!
//! The address of a host that shares nothing is computed in both directions, since the simulator
//! would miss a table in the cache for every packet. No real packet is ever sent to these addresses.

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
const ADDRESSES_PER_PREFIX: usize = 256;
/// Every LAN is numbered alike, from 10.0.0.2 on, so a private address means nothing elsewhere.
const LAN_BASE: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
const LAN_HOST_NUMBERS: Range<u32> = 2..252;

/// Maps hosts to addresses and back.
#[derive(Clone, Debug)]
pub struct AddressPlan {
    hosts: u32,
    host_order: Permutation,
    prefix_order: Permutation,
    /// The shared /24s, and the addresses in use in each.
    prefixes: Vec<Vec<Site>>,
    /// By host, as far as the last one in a shared prefix.
    places: Vec<Option<Place>>,
}

/// The hosts behind one public IPv4 address.
#[derive(Clone, Debug)]
struct Site {
    members: Vec<HostId>,
    /// How many ways its ports are divided, if that is more than it has members.
    per_address: u32,
    has_lan: bool,
}

/// Where a host is in [`AddressPlan::prefixes`].
#[derive(Clone, Copy, Debug)]
struct Place {
    prefix: u32,
    site: u8,
    member: u16,
}

impl Site {
    fn stride(&self) -> u16 {
        self.members.len().max(self.per_address as usize) as u16
    }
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
        let mut next_host = 1 + scenario.origin.trackers as u32;
        let mut prefixes: Vec<Vec<Site>> = Vec::new();
        // For each group, its prefixes and how many guests they have been given.
        let mut homes: Vec<(Range<usize>, usize)> = Vec::new();
        for (index, group) in scenario.groups.iter().enumerate() {
            let hosts: Vec<_> = (next_host..).take(group.count).map(HostId).collect();
            next_host += group.count as u32;
            let first_prefix = prefixes.len();
            let has_guests = scenario.groups.iter().any(|other| other.among == Some(index));
            if let Some((home, guests)) = group.among.map(|among| &mut homes[among]) {
                for guest in hosts {
                    let (round, turn) = (*guests / home.len(), *guests % home.len());
                    add_guest(&mut prefixes[home.start + turn], guest, round);
                    *guests += 1;
                }
            } else if group.per_prefix > 1 || has_guests {
                let site = |members: &[HostId]| Site {
                    members: members.to_vec(),
                    per_address: group.per_address,
                    has_lan: group.lan && group.per_address > 1,
                };
                for in_prefix in hosts.chunks(group.per_prefix as usize) {
                    prefixes.push(in_prefix.chunks(group.per_address as usize).map(site).collect());
                }
            }
            homes.push((first_prefix..prefixes.len(), 0));
        }
        Self {
            hosts: next_host
                + u32::from(scenario.edge.is_some())
                + u32::from(scenario.origin.standby),
            host_order: Permutation { key, bits: BLOCK_BITS },
            prefix_order: Permutation { key: key >> 8, bits: BLOCK_BITS - 8 },
            places: places_in(&prefixes),
            prefixes,
        }
    }

    #[inline]
    fn place_of(&self, host: HostId) -> Option<(Place, &Site)> {
        let place = (*self.places.get(host.index())?)?;
        Some((place, &self.prefixes[place.prefix as usize][usize::from(place.site)]))
    }

    /// A host's public IPv4 address, and its share of that address's ports.
    pub fn ipv4(&self, host: HostId) -> (Ipv4Addr, PortSet) {
        let Some((place, site)) = self.place_of(host) else {
            return ((UNSHARED_BASE + self.host_order.apply(host.0)).into(), PortSet::ALL);
        };
        let prefix = SHARED_BASE + (self.prefix_order.apply(place.prefix) << 8);
        let ports = PortSet { offset: place.member, stride: site.stride() };
        ((prefix + u32::from(place.site)).into(), ports)
    }

    /// A host's address on its LAN, if it is on one.
    pub fn lan_address(&self, host: HostId) -> Option<Ipv4Addr> {
        let (place, _) = self.place_of(host).filter(|(_, site)| site.has_lan)?;
        let (member, per_24) = (u32::from(place.member), LAN_HOST_NUMBERS.len() as u32);
        Some(
            (LAN_BASE + ((member / per_24) << 8) + LAN_HOST_NUMBERS.start + member % per_24).into(),
        )
    }

    /// Whoever has the private address `ip` on the LAN that `host` is on.
    #[inline]
    pub fn neighbour_at(&self, host: HostId, ip: IpAddr) -> Option<HostId> {
        let IpAddr::V4(ip) = ip else { return None };
        let [10, 0, subnet, number] = ip.octets().map(u32::from) else { return None };
        let (_, site) = self.place_of(host).filter(|(_, site)| site.has_lan)?;
        let member = LAN_HOST_NUMBERS
            .contains(&number)
            .then(|| subnet * LAN_HOST_NUMBERS.len() as u32 + number - LAN_HOST_NUMBERS.start)?;
        site.members.get(member as usize).copied()
    }

    /// The hosts on each LAN. The first of each is of the group that the LAN belongs to.
    pub fn lans(&self) -> impl Iterator<Item = &[HostId]> {
        self.prefixes.iter().flatten().filter(|site| site.has_lan).map(|site| &site.members[..])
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
        (host < self.hosts && self.place_of(HostId(host)).is_none()).then_some(host)
    }

    fn shared_host_at(&self, ip: Ipv4Addr, port: u16) -> Option<u32> {
        let offset = offset_in_block(ip, SHARED_BASE)?;
        let sites = self.prefixes.get(self.prefix_order.invert(offset >> 8) as usize)?;
        let site = sites.get(offset as usize % ADDRESSES_PER_PREFIX)?;
        let member = port.checked_sub(FIRST_PORT)? % site.stride();
        site.members.get(usize::from(member)).map(|host| host.0)
    }
}

/// Houses the prefix's `nth` guest as its own viewers are housed: behind an address with others, or
/// at one of its own while there are any left.
fn add_guest(sites: &mut Vec<Site>, guest: HostId, nth: usize) {
    if sites[0].per_address == 1 && sites.len() < ADDRESSES_PER_PREFIX {
        sites.push(Site { members: vec![guest], per_address: 1, has_lan: false });
    } else {
        let turn = nth % sites.len();
        sites[turn].members.push(guest);
    }
}

fn places_in(prefixes: &[Vec<Site>]) -> Vec<Option<Place>> {
    let mut places = Vec::new();
    for (sites, prefix) in prefixes.iter().zip(0..) {
        for (Site { members, .. }, site) in sites.iter().zip(0..=u8::MAX) {
            for (host, member) in members.iter().zip(0..) {
                places.resize(places.len().max(host.index() + 1), None);
                places[host.index()] = Some(Place { prefix, site, member });
            }
        }
    }
    places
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
        plan_with(keys, "")
    }

    /// The same, and then `more` groups.
    fn plan_with(keys: &str, more: &str) -> AddressPlan {
        let text = format!(
            "duration_s = 9\nstream.bitrate_kbps = 100\norigin = {{ cap_kbps = 900, region = 'a' }}\n\
             network = {{ loss = 0, regions = ['a'], rtt_ms = [[20]] }}\nviewers = [\
             {{ name = 'alone', count = 1000, join_s = [0, 0], upload_kbps = [9, 9] }},\
             {{ name = 'rest', count = 1010, join_s = [0, 0], upload_kbps = [9, 9], {keys} }},{more}]"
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

    #[test]
    fn guests_are_dealt_round_the_prefixes_of_their_hosts_and_share_addresses_if_those_do() {
        let guests = |among: &str| {
            format!(
                "{{ name = 'in_{among}', count = 12, join_s = [0, 0], upload_kbps = [9, 9], among = '{among}' }},"
            )
        };
        let plan =
            plan_with("per_address = 20, per_prefix = 200", &(guests("alone") + &guests("rest")));
        let (ip, slash_24) = (|host| plan.ipv4(host).0, |host| plan.ipv4(host).0.to_bits() >> 8);
        assert_eq!([distinct(2011..2023, slash_24), distinct(2023..2035, slash_24)], [12, 6]);
        assert_eq!(distinct(1..2035, slash_24), 1000 + 6);
        assert_eq!(distinct(1..2035, |host| plan.ipv6(host).to_bits() >> 80), 1000 + 6);
        assert_eq!(distinct(1..2035, ip), 1000 + 51 + 12);
        let mut rng = Rng::new(1, RngStream::Ports, 0);
        for host in (0..2035).map(HostId) {
            let (ip, ports) = plan.ipv4(host);
            assert_eq!(plan.host_at((ip, ports.draw(&mut rng)).into()), Some(host));
        }
    }

    #[test]
    fn a_private_address_leads_to_a_host_only_from_its_own_lan() {
        let plan = plan("per_address = 600, lan = true");
        let (first, second) = (HostId(1001), HostId(1601));
        for host in (1001..1601).map(HostId) {
            assert_eq!(
                plan.neighbour_at(first, plan.lan_address(host).unwrap().into()),
                Some(host)
            );
        }
        let address = plan.lan_address(first).unwrap().into();
        assert_eq!(plan.neighbour_at(HostId(1602), address), Some(second));
        assert_eq!(
            (plan.neighbour_at(HostId(1), address), plan.lan_address(HostId(1))),
            (None, None)
        );
    }
}
