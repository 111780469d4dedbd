//! Many envelopes in one real datagram, each after its length. The kernel charges by the datagram.

use std::io;
use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use swarmcast_node::{Socket, Udp};
use swarmcast_proto::Instant;
use swarmcast_proto::connection::Transmit;

/// What loopback carries in one piece.
pub const LONGEST_LOCAL: usize = 60_000;
/// Bounds one reading of a socket, so that a flood cannot starve all else.
const MOST_BATCHES: usize = 64;

/// The next datagram for each real address.
pub struct Bundles {
    udp: Udp,
    /// What every datagram begins with.
    prefix: Vec<u8>,
    longest: usize,
    waiting: FxHashMap<SocketAddr, Bundle>,
}

struct Bundle {
    bytes: Vec<u8>,
    leaves: Instant,
}

impl Bundles {
    /// No datagram is over `longest` bytes, unless one envelope is.
    pub fn new(udp: Udp, prefix: Vec<u8>, longest: usize) -> Self {
        Self { udp, prefix, longest, waiting: FxHashMap::default() }
    }

    /// Between the processes of one machine.
    pub fn local(udp: Udp) -> Self {
        Self::new(udp, Vec::new(), LONGEST_LOCAL)
    }

    /// The socket that they leave by.
    pub fn udp(&mut self) -> &mut Udp {
        &mut self.udp
    }

    /// Adds an envelope that is made of `parts`, and that must leave by `leaves`.
    pub fn add(&mut self, to: SocketAddr, parts: &[&[u8]], leaves: Instant) {
        let blank = || Bundle { bytes: Vec::new(), leaves: Instant::NEVER };
        let bundle = self.waiting.entry(to).or_insert_with(blank);
        let len: usize = parts.iter().map(|part| part.len()).sum();
        if bundle.bytes.len() + size_of::<u16>() + len > self.longest {
            bundle.send(to, &mut self.udp);
        }
        if bundle.bytes.is_empty() {
            bundle.bytes.extend_from_slice(&self.prefix);
        }
        bundle.bytes.extend((len as u16).to_be_bytes());
        parts.iter().for_each(|part| bundle.bytes.extend_from_slice(part));
        bundle.leaves = bundle.leaves.min(leaves);
    }

    /// Sends those that must leave by `now`.
    pub fn send_due(&mut self, now: Instant) {
        let due = self.waiting.iter_mut().filter(|(_, bundle)| bundle.leaves <= now);
        due.for_each(|(&to, bundle)| bundle.send(to, &mut self.udp));
    }
}

impl Bundle {
    fn send(&mut self, to: SocketAddr, udp: &mut Udp) {
        if !self.bytes.is_empty() {
            udp.send([Transmit::new(to, &self.bytes)].into_iter());
        }
        self.bytes.clear();
        self.leaves = Instant::NEVER;
    }
}

/// Hands over the datagrams that have come.
pub fn read_dry(udp: &mut Udp, mut deliver: impl FnMut(&[u8])) -> io::Result<()> {
    for _ in 0..MOST_BATCHES {
        udp.receive(|_, datagram| deliver(datagram))?;
        if !udp.may_have_more() {
            break;
        }
    }
    Ok(())
}

/// The envelopes that follow a datagram's prefix.
pub fn unbundle(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (len, rest) = bytes.split_first_chunk()?;
        let envelope;
        (envelope, bytes) = rest.split_at_checked(u16::from_be_bytes(*len).into())?;
        Some(envelope)
    })
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, UdpSocket};

    use swarmcast_proto::TimeDelta;

    use super::*;

    #[test]
    fn a_bundle_leaves_when_it_is_full_or_its_most_urgent_envelope_is_due() {
        let far = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        far.set_nonblocking(true).unwrap();
        let (to, at) = (far.local_addr().unwrap(), |ms| Instant::ZERO + TimeDelta::millis(ms));
        let udp = Udp::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let mut bundles = Bundles::new(udp, b"tag".to_vec(), 15);
        let came = || {
            let mut buffer = [0; 99];
            let len = far.recv(&mut buffer).ok()?;
            let envelopes = unbundle(buffer[..len].strip_prefix(b"tag").unwrap());
            Some(envelopes.map(|it| String::from_utf8(it.into()).unwrap()).collect::<Vec<_>>())
        };
        bundles.add(to, &[b"on", b"e"], at(30));
        bundles.add(to, &[b"two"], at(20));
        bundles.send_due(at(19));
        assert_eq!(came(), None);
        bundles.send_due(at(20));
        assert_eq!(came().unwrap(), ["one", "two"]);
        ["three", "four"].iter().for_each(|it| bundles.add(to, &[it.as_bytes()], at(90)));
        assert_eq!(came().unwrap(), ["three"]);
    }
}
