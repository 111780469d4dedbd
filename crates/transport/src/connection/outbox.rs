//! Datagrams on their way from a node to its driver.

use std::net::SocketAddr;
use std::ops::Range;

use crate::UDP_OVERHEAD;
use crate::diagnostics::Diagnostic;

/// How much longer IPv6's header is than IPv4's.
const IPV6_EXTRA: usize = 20;

/// A list of datagrams in one flat buffer. Reuse it, and sending allocates nothing.
#[derive(Debug, Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    diagnostics: Vec<Diagnostic>,
}

#[derive(Debug)]
struct Entry {
    to: SocketAddr,
    bytes: Range<usize>,
    omitted: usize,
}

/// One datagram to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit<'a> {
    /// Its destination.
    pub to: SocketAddr,
    /// The UDP payload.
    pub datagram: &'a [u8],
    /// Bytes that a simulator must charge for as well. Always zero on a real network.
    #[doc(hidden)]
    pub omitted: usize,
}

impl<'a> Transmit<'a> {
    /// A datagram that is carried whole.
    #[inline]
    pub fn new(to: SocketAddr, datagram: &'a [u8]) -> Self {
        Self { to, datagram, omitted: 0 }
    }

    /// What it costs, with its IP and UDP headers.
    #[inline]
    pub fn ip_len(&self) -> usize {
        ip_len(self.to, self.datagram.len() + self.omitted)
    }
}

/// The length of a UDP datagram to `to`, with its UDP and IP headers.
#[inline]
pub fn ip_len(to: SocketAddr, payload_len: usize) -> usize {
    let extra = if to.ip().to_canonical().is_ipv6() { IPV6_EXTRA } else { 0 };
    UDP_OVERHEAD + extra + payload_len
}

impl Outbox {
    /// Forgets the datagrams and diagnostics, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.entries.clear();
        self.diagnostics.clear();
    }

    /// Takes what the node has logged, oldest first.
    #[inline]
    pub fn drain_diagnostics(&mut self) -> impl Iterator<Item = Diagnostic> {
        self.diagnostics.drain(..)
    }

    #[cold]
    pub(super) fn log(&mut self, event: Diagnostic) {
        self.diagnostics.push(event);
    }

    /// Whether there is nothing to send.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The datagrams, oldest first.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Transmit<'_>> {
        self.entries.iter().map(|entry| Transmit {
            to: entry.to,
            datagram: &self.bytes[entry.bytes.clone()],
            omitted: entry.omitted,
        })
    }

    /// Joins `parts` into a datagram, and returns it to be sealed in place.
    #[inline]
    pub(super) fn push<const N: usize>(
        &mut self,
        to: SocketAddr,
        parts: [&[u8]; N],
        omitted: usize,
    ) -> &mut [u8] {
        let start = self.bytes.len();
        for part in parts {
            self.bytes.extend_from_slice(part);
        }
        self.entries.push(Entry { to, bytes: start..self.bytes.len(), omitted });
        &mut self.bytes[start..]
    }
}
