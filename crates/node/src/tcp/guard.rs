//! The same care for the cap, for a listener that has an accept loop of its own and writes little.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use socket2::SockRef;
use swarmcast_proto::IpPrefix;
use tokio::sync::Semaphore;

use super::filter::ListenerFilter;
use super::info::TcpInfo;
use super::mute::Mute;
use super::options::set_backlog;
use super::os;
use super::shared::Shared;
use super::units::{HEADER_BYTES, LOOKUP_BYTES};
use crate::egress::{Account, Class};
use crate::{Egress, clock};

/// The kernel sends a SYN-ACK, an acknowledgement, and a reset.
const SEGMENTS_PER_CONNECTION: usize = 3;

/// Pays for what the kernel sends on one connection, which is mostly acknowledgements.
pub struct SentMeter {
    egress: Egress,
    peer: SocketAddr,
    paid: usize,
    mute: Mute,
}

impl SentMeter {
    /// For a connection that is about to be made to the input's server, which is treated as an
    /// encoder. It pays ahead for looking the server up, for a SYN that fails, and for closing.
    pub fn for_upstream(egress: Egress, peer: SocketAddr) -> Self {
        egress
            .charge_essential(clock::now(), LOOKUP_BYTES + SEGMENTS_PER_CONNECTION * HEADER_BYTES);
        Self { egress, peer, paid: 0, mute: Mute::default() }
    }

    /// From now on, what an encoder is sent is counted in this `earmark` too.
    pub fn earmark(&mut self, earmark: &crate::Earmark) {
        self.egress = self.egress.earmarked(earmark);
    }

    /// Call it before a read, which makes room for more to be acknowledged. It waits for 20 ms at
    /// most, so that no debt can stop the input.
    pub fn pause_while_in_debt(&self) {
        for _ in (0..20).take_while(|_| self.egress.is_ahead_of_cap(clock::now())) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Pays ahead for IP bytes that are about to be written to a stranger.
    pub fn prepay(&mut self, bytes: usize) {
        self.paid += bytes;
        self.egress.charge(clock::now(), Account::new(Class::Signalling, self.peer), bytes);
    }

    /// Pays for all that a stranger has been sent. Returns the total so far.
    pub fn settle_for_stranger(&mut self, stream: &TcpStream) -> usize {
        let Some(sent) = os::tcp_info(stream.into()) else { return self.paid };
        let (now, unpaid) = (clock::now(), self.unpaid(&sent));
        self.prepay(unpaid);
        let payer = (&self.egress, Account::new(Class::Signalling, self.peer));
        self.mute.heed_silence(now, stream.into(), payer);
        self.mute.update(now, stream.into(), payer, unpaid > 0, sent.bare_segments);
        self.paid
    }

    /// Pays for all that an encoder has been sent, outside the strangers' budget. It is never muted.
    pub fn settle_for_encoder(&mut self, stream: &TcpStream) {
        self.mute.set_muted(stream.into(), false);
        let unpaid = os::tcp_info(stream.into()).map_or(0, |sent| self.unpaid(&sent));
        self.paid += unpaid;
        self.egress.charge_essential(clock::now(), unpaid);
    }

    fn unpaid(&self, sent: &TcpInfo) -> usize {
        sent.ip_bytes_sent().saturating_sub(self.paid)
    }
}

/// Guards one listener.
pub struct ListenerGuard {
    shared: Shared,
    filter: ListenerFilter,
}

impl ListenerGuard {
    /// Starts to guard `listener`, on the account of `egress`.
    pub fn new(listener: &TcpListener, egress: Egress) -> io::Result<Self> {
        let backlog = set_backlog(&listener.into(), &egress)?;
        // A connection that is closed in the usual way lives on in the kernel, and goes on acknowledging.
        SockRef::from(listener).set_linger(Some(Duration::ZERO))?;
        let filter = ListenerFilter::new(listener.into(), backlog, &egress)?;
        let shared = Shared::new(egress, Semaphore::MAX_PERMITS);
        Ok(Self { shared, filter })
    }

    /// Pays for a new connection. A prefix that is over its share is filtered out at the next tick.
    pub fn on_accept(&self, stream: &TcpStream, peer: SocketAddr) -> SentMeter {
        os::clear_filter(stream.into());
        let mut meter =
            SentMeter { egress: self.shared.egress.clone(), peer, paid: 0, mute: Mute::default() };
        meter.prepay(SEGMENTS_PER_CONNECTION * HEADER_BYTES);
        // The kernel does not count the SYN-ACK for the connection, and the last segment comes after we look.
        meter.paid = HEADER_BYTES;
        meter.settle_for_stranger(stream);
        self.shared.held.lock().accepted += 1;
        if self.shared.is_over_share(clock::now(), IpPrefix::of(peer)) {
            self.shared.held.lock().offenders.push(peer.ip());
        }
        meter
    }

    /// Says that `peer` has proved the key, so that others' floods do not have it muted next time.
    pub fn on_encoder(&self, peer: SocketAddr) {
        self.shared.egress.note_encoder(peer);
    }

    /// Call it after accepting, and every 10 ms.
    pub fn tick(&self) {
        self.filter.tick(clock::now(), &self.shared);
    }
}
