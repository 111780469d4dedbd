//! Packets in flight, packed end to end in pages so that none costs an allocation.

use std::net::{Ipv4Addr, SocketAddrV4};

use bytemuck::{Pod, Zeroable};
use swarmcast_proto::Instant;

/// Small, so that the allocator hands back pages that are still in the cache.
const PAGE_BYTES: usize = 4096;
const LABEL_LEN: usize = size_of::<Label>();

/// What travels with a datagram.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Label {
    /// When it reaches the receiver's downlink or, once `downloaded`, its NAT.
    pub due_us: i64,
    pub from_ip: u32,
    pub from_port: u16,
    pub to_port: u16,
    /// The receiver's place in its shard.
    pub slot: u16,
    /// The bytes that are carried.
    pub len: u16,
    /// The bytes that are charged.
    pub ip_len: u16,
    /// 1 once it has been through the downlink's queue.
    pub downloaded: u16,
}

impl Label {
    #[inline]
    pub fn due(&self) -> Instant {
        Instant::from_micros(self.due_us)
    }

    #[inline]
    pub fn from(&self) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::from_bits(self.from_ip), self.from_port)
    }
}

/// Where a packet lies in a bag. Later packets have greater places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u32);

/// Packets, in the order in which they were put in.
#[derive(Debug, Default)]
pub struct Bag {
    /// The page being filled is kept apart, which saves a cache miss on every push.
    open: Vec<u8>,
    full: Vec<Vec<u8>>,
}

impl Bag {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.full.is_empty()
    }

    #[inline]
    pub fn push(&mut self, label: &Label, datagram: &[u8]) {
        if self.open.capacity() - self.open.len() < LABEL_LEN + datagram.len() {
            self.turn_page(Vec::with_capacity(PAGE_BYTES));
        }
        self.open.extend_from_slice(bytemuck::bytes_of(label));
        self.open.extend_from_slice(datagram);
    }

    /// Moves all of `other` behind what is here, without copying packets.
    pub fn append(&mut self, other: &mut Self) {
        for page in other.full.drain(..).chain([std::mem::take(&mut other.open)]) {
            self.turn_page(page);
        }
    }

    fn turn_page(&mut self, next: Vec<u8>) {
        let last = std::mem::replace(&mut self.open, next);
        if !last.is_empty() {
            self.full.push(last);
        }
    }

    /// Visits every packet in order.
    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(Place, Label, &[u8])) {
        for (number, page) in self.full.iter().chain([&self.open]).enumerate() {
            let mut offset = 0;
            while offset < page.len() {
                let label = label_at(page, offset);
                let end = offset + LABEL_LEN + usize::from(label.len);
                let place = Place((number * PAGE_BYTES + offset) as u32);
                visit(place, label, &page[offset + LABEL_LEN..end]);
                offset = end;
            }
        }
    }

    /// One packet, to be decrypted in place.
    #[inline]
    pub fn get(&mut self, place: Place) -> (Label, &mut [u8]) {
        let (number, offset) = (place.0 as usize / PAGE_BYTES, place.0 as usize % PAGE_BYTES);
        let page = self.full.get_mut(number).unwrap_or(&mut self.open);
        let label = label_at(page, offset);
        (label, &mut page[offset + LABEL_LEN..][..label.len.into()])
    }
}

#[inline]
fn label_at(page: &[u8], offset: usize) -> Label {
    bytemuck::pod_read_unaligned(&page[offset..][..LABEL_LEN])
}
