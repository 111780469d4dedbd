//! How packets get from the shard that sent them to the shard and window in which they arrive.

use std::collections::VecDeque;
use std::net::IpAddr;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use swarmcast_proto::connection::Transmit;

use super::batch::{PacketBatch, PacketMeta};
use super::windows::Windows;
use crate::network::{Flight, HostId, Protocol};

/// Enough shards for threads to even out their work, since a window lasts as long as its last shard.
const SHARDS_PER_THREAD: usize = 8;
const LEAST_SHARDS_TO_SHARE: usize = 64;
/// Few enough hosts that one window's packets for a shard stay in a core's cache.
const MOST_HOSTS_PER_SHARD: usize = 512;

/// Assigns hosts to shards round-robin, so that every shard has its share of every group.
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
pub struct Inboxes(Vec<CachePadded<Mutex<PacketBatch>>>);

impl Inboxes {
    pub fn new(sharding: Sharding) -> Self {
        Self((0..sharding.shards()).map(|_| CachePadded::default()).collect())
    }

    pub fn collect(&self, shard: usize) -> PacketBatch {
        std::mem::take(&mut self.0[shard].lock())
    }
}

/// What one thread has sent in this window, by the receiver's shard.
pub struct Outgoing {
    sharding: Sharding,
    batches: Vec<PacketBatch>,
    /// For each host, the IP bytes sent its way that `overrun` has yet to count.
    pub bytes_towards: Vec<u32>,
}

impl Outgoing {
    pub fn new(sharding: Sharding, hosts: usize) -> Self {
        let batches = (0..sharding.shards()).map(|_| PacketBatch::default()).collect();
        Self { sharding, batches, bytes_towards: vec![0; hosts] }
    }

    #[inline]
    pub fn post(&mut self, flight: &Flight, transmit: &Transmit<'_>) {
        let (shard, slot) = self.sharding.locate(flight.to);
        let (from_ip, family) = match flight.from.ip() {
            IpAddr::V4(ip) => (ip.to_bits(), 0),
            IpAddr::V6(ip) => (ip.to_bits() as u32, PacketMeta::IPV6),
        };
        let meta = PacketMeta {
            due_us: flight.arrives.as_micros(),
            from_ip,
            from_port: flight.from.port(),
            to_port: flight.port,
            slot: slot as u16,
            len: transmit.datagram.len() as u16,
            ip_len: transmit.ip_len() as u16,
            downloaded: 0,
            flags: family
                | if flight.protocol == Protocol::Tcp { PacketMeta::TCP } else { 0 }
                | if flight.is_on_lan() { PacketMeta::LAN } else { 0 },
        };
        self.batches[shard].push(&meta, transmit.datagram);
    }

    pub fn deliver(&mut self, inboxes: &Inboxes) {
        for (batch, inbox) in self.batches.iter_mut().zip(&inboxes.0) {
            if !batch.is_empty() {
                inbox.lock().append(batch);
            }
        }
    }
}

/// One shard's packets, by the window in which they are due.
pub struct CalendarQueue {
    windows: Windows,
    next_window: u64,
    batches: VecDeque<PacketBatch>,
}

impl CalendarQueue {
    pub fn new(windows: Windows) -> Self {
        Self { windows, next_window: 0, batches: VecDeque::new() }
    }

    #[inline]
    pub fn file(&mut self, meta: &PacketMeta, datagram: &[u8]) {
        let ahead = self.windows.of(meta.due()).checked_sub(self.next_window);
        let ahead = ahead.expect("no packet is quicker than a window is long") as usize;
        if ahead >= self.batches.len() {
            self.batches.resize_with(ahead + 1, PacketBatch::default);
        }
        self.batches[ahead].push(meta, datagram);
    }

    /// Takes the packets of the next window.
    pub fn turn(&mut self) -> PacketBatch {
        self.next_window += 1;
        self.batches.pop_front().unwrap_or_default()
    }
}
