//! How packets get from the shard that sent them to the shard and window in which they arrive.

use std::collections::VecDeque;
use std::net::IpAddr;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use swarmcast_proto::connection::Transmit;

use super::bag::{Bag, Label};
use super::windows::Windows;
use crate::world::{Flight, HostId, Protocol};

/// Enough shards for threads to even out their work, since a window lasts as long as its last shard.
const SHARDS_PER_THREAD: usize = 8;
const LEAST_SHARDS_TO_SHARE: usize = 64;
/// Few enough hosts that one window's packets for a shard stay in a core's cache.
const MOST_HOSTS_PER_SHARD: usize = 512;

/// Deals hosts out to shards in turn, so that every shard has its share of every group.
#[derive(Clone, Copy, Debug)]
pub struct Sharding {
    bits: u32,
}

impl Sharding {
    pub fn new(hosts: usize, threads: usize) -> Self {
        let for_balance =
            if threads > 1 { (threads * SHARDS_PER_THREAD).max(LEAST_SHARDS_TO_SHARE) } else { 1 };
        let shards = for_balance.max(hosts.div_ceil(MOST_HOSTS_PER_SHARD));
        Self { bits: shards.next_power_of_two().ilog2() }
    }

    pub fn shards(self) -> usize {
        1 << self.bits
    }

    /// A host's shard, and its place there.
    #[inline]
    pub fn locate(self, host: HostId) -> (usize, usize) {
        (host.index() & (self.shards() - 1), host.index() >> self.bits)
    }
}

/// Where each shard finds what has been sent to it.
pub struct Inboxes(Vec<CachePadded<Mutex<Bag>>>);

impl Inboxes {
    pub fn new(sharding: Sharding) -> Self {
        Self((0..sharding.shards()).map(|_| CachePadded::default()).collect())
    }

    pub fn collect(&self, shard: usize) -> Bag {
        std::mem::take(&mut self.0[shard].lock())
    }
}

/// What one thread has sent in this window, by the receiver's shard.
pub struct Outgoing {
    sharding: Sharding,
    bags: Vec<Bag>,
    /// For each host, the IP bytes sent its way that `overrun` has yet to count.
    pub bytes_towards: Vec<u32>,
}

impl Outgoing {
    pub fn new(sharding: Sharding, hosts: usize) -> Self {
        let bags = (0..sharding.shards()).map(|_| Bag::default()).collect();
        Self { sharding, bags, bytes_towards: vec![0; hosts] }
    }

    #[inline]
    pub fn post(&mut self, flight: &Flight, transmit: &Transmit<'_>) {
        let (shard, slot) = self.sharding.locate(flight.to);
        let (from_ip, family) = match flight.from.ip() {
            IpAddr::V4(ip) => (ip.to_bits(), 0),
            IpAddr::V6(ip) => (ip.to_bits() as u32, Label::IPV6),
        };
        let label = Label {
            due_us: flight.arrives.as_micros(),
            from_ip,
            from_port: flight.from.port(),
            to_port: flight.port,
            slot: slot as u16,
            len: transmit.datagram.len() as u16,
            ip_len: transmit.ip_len() as u16,
            downloaded: 0,
            flags: family | if flight.protocol == Protocol::Tcp { Label::TCP } else { 0 },
        };
        self.bags[shard].push(&label, transmit.datagram);
    }

    pub fn deliver(&mut self, inboxes: &Inboxes) {
        for (bag, inbox) in self.bags.iter_mut().zip(&inboxes.0) {
            if !bag.is_empty() {
                inbox.lock().append(bag);
            }
        }
    }
}

/// One shard's packets, by the window in which they are due.
pub struct Calendar {
    windows: Windows,
    next_window: u64,
    bags: VecDeque<Bag>,
}

impl Calendar {
    pub fn new(windows: Windows) -> Self {
        Self { windows, next_window: 0, bags: VecDeque::new() }
    }

    #[inline]
    pub fn file(&mut self, label: &Label, datagram: &[u8]) {
        let ahead = self.windows.of(label.due()).checked_sub(self.next_window);
        let ahead = ahead.expect("no packet is quicker than a window is long") as usize;
        if ahead >= self.bags.len() {
            self.bags.resize_with(ahead + 1, Bag::default);
        }
        self.bags[ahead].push(label, datagram);
    }

    /// Takes the packets of the next window.
    pub fn turn(&mut self) -> Bag {
        self.next_window += 1;
        self.bags.pop_front().unwrap_or_default()
    }
}
