//! Packets in flight, packed end to end in pages so that none costs an allocation.

use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddrV4};

use branches::{prefetch_read_data, prefetch_write_data};
use bytemuck::{Pod, Zeroable};
use swarmcast_proto::Instant;

const PAGE_BYTES: usize = 4096;
const LABEL_LEN: usize = size_of::<Label>();
pub const CACHE_LINE: usize = 64;
const MOST_SPARE_PAGES: usize = 4096;

thread_local! {
    /// Pages that this thread has read lately, and so still has in its cache.
    static SPARE_PAGES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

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
            self.turn_page(blank_page());
        }
        self.open.extend_from_slice(bytemuck::bytes_of(label));
        self.open.extend_from_slice(datagram);
        // Hundreds of bags are filled in turn, which is more than the processor can follow.
        prepare_for_writing(&self.open);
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
        let pages = || self.full.iter().chain([&self.open]);
        let mut upcoming = pages().skip(1);
        for (number, page) in pages().enumerate() {
            for line in upcoming.next().into_iter().flat_map(|next| next.chunks(CACHE_LINE)) {
                prefetch_read_data::<_, 1>(line.as_ptr());
            }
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

impl Drop for Bag {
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
            prepare_for_writing(&next[..0]);
        }
        page
    })
}

/// Fetches the lines that follow `written`, as many as a typical packet will fill.
#[inline]
fn prepare_for_writing(written: &[u8]) {
    for line in 0..3 {
        prefetch_write_data::<_, 0>(written.as_ptr_range().end.wrapping_add(line * CACHE_LINE));
    }
}

#[inline]
fn label_at(page: &[u8], offset: usize) -> Label {
    bytemuck::pod_read_unaligned(&page[offset..][..LABEL_LEN])
}
