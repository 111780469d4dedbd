//! Packets in flight, packed end to end in pages so that none costs an allocation.

use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddr};

use bytemuck::{Pod, Zeroable};
use swarmcast_proto::Instant;

use crate::network::{HostId, Protocol, World};
use crate::prefetch;

const PAGE_BYTES: usize = 4096;
const META_LEN: usize = size_of::<PacketMeta>();
/// A header and a coded packet with a stand-in payload, and a little to spare.
const USUAL_PACKET_BYTES: usize = 128;
const MOST_SPARE_PAGES: usize = 4096;

thread_local! {
    /// Pages that this thread has read lately, and so still has in its cache.
    static SPARE_PAGES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// What travels with a datagram.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct PacketMeta {
    /// When it reaches the receiver's downlink or, once `downloaded`, its NAT.
    pub due_us: i64,
    /// The source address, or the low bits of an IPv6 one, which name its host.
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
    pub downloaded: u8,
    /// [`Self::IPV6`], [`Self::TCP`] and [`Self::LAN`].
    pub flags: u8,
}

impl PacketMeta {
    pub const IPV6: u8 = 1;
    pub const TCP: u8 = 2;
    pub const LAN: u8 = 4;

    #[inline]
    pub fn due(&self) -> Instant {
        Instant::from_micros(self.due_us)
    }

    #[inline]
    pub fn from(&self, world: &World) -> SocketAddr {
        if self.flags & Self::IPV6 == 0 {
            return (Ipv4Addr::from_bits(self.from_ip), self.from_port).into();
        }
        (world.ipv6_of(HostId(self.from_ip)).expect("it sent by IPv6"), self.from_port).into()
    }

    #[inline]
    pub fn protocol(&self) -> Protocol {
        if self.flags & Self::TCP == 0 { Protocol::Udp } else { Protocol::Tcp }
    }
}

/// Where a packet lies in a batch. Later packets have greater offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchOffset(u32);

impl BatchOffset {
    fn page(self) -> usize {
        self.0 as usize / PAGE_BYTES
    }

    fn offset(self) -> usize {
        self.0 as usize % PAGE_BYTES
    }
}

/// Packets, in the order in which they were put in.
#[derive(Debug, Default)]
pub struct PacketBatch {
    /// The page being filled is kept apart, which saves a cache miss on every push.
    open: Vec<u8>,
    full: Vec<Vec<u8>>,
}

impl PacketBatch {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.full.is_empty()
    }

    #[inline]
    pub fn push(&mut self, meta: &PacketMeta, datagram: &[u8]) {
        if self.open.capacity() - self.open.len() < META_LEN + datagram.len() {
            self.turn_page(blank_page());
        }
        self.open.extend_from_slice(bytemuck::bytes_of(meta));
        self.open.extend_from_slice(datagram);
        // Hundreds of batches are filled in turn, which is more than the processor can follow.
        prefetch::for_writing(self.open.as_ptr_range().end, USUAL_PACKET_BYTES);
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
    pub fn for_each(&self, mut visit: impl FnMut(BatchOffset, PacketMeta, &[u8])) {
        let pages = || self.full.iter().chain([&self.open]);
        let mut upcoming = pages().skip(1);
        for (number, page) in pages().enumerate() {
            if let Some(next) = upcoming.next() {
                prefetch::for_reading(next.as_ptr(), next.len());
            }
            let mut offset = 0;
            while offset < page.len() {
                let meta = meta_at(page, offset);
                let end = offset + META_LEN + usize::from(meta.len);
                let at = BatchOffset((number * PAGE_BYTES + offset) as u32);
                visit(at, meta, &page[offset + META_LEN..end]);
                offset = end;
            }
        }
    }

    /// Starts fetching a packet from memory.
    #[inline]
    pub fn prefetch(&self, at: BatchOffset) {
        let page = self.full.get(at.page()).unwrap_or(&self.open);
        prefetch::for_reading(page.as_ptr().wrapping_add(at.offset()), USUAL_PACKET_BYTES);
    }

    /// One packet, to be decrypted in place.
    #[inline]
    pub fn get(&mut self, at: BatchOffset) -> (PacketMeta, &mut [u8]) {
        let (page, offset) = (self.full.get_mut(at.page()).unwrap_or(&mut self.open), at.offset());
        let meta = meta_at(page, offset);
        (meta, &mut page[offset + META_LEN..][..meta.len.into()])
    }
}

impl Drop for PacketBatch {
    fn drop(&mut self) {
        self.turn_page(Vec::new());
        SPARE_PAGES.with_borrow_mut(|spare| {
            spare.extend(self.full.drain(..).take(MOST_SPARE_PAGES - spare.len()));
        });
    }
}

fn blank_page() -> Vec<u8> {
    SPARE_PAGES.with_borrow_mut(|spare| {
        let mut page = spare.pop().unwrap_or_else(|| Vec::with_capacity(PAGE_BYTES));
        page.clear();
        if let Some(next) = spare.last() {
            prefetch::for_writing(next.as_ptr(), USUAL_PACKET_BYTES);
        }
        page
    })
}

#[inline]
fn meta_at(page: &[u8], offset: usize) -> PacketMeta {
    bytemuck::pod_read_unaligned(&page[offset..][..META_LEN])
}
