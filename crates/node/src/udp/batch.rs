//! Datagrams gathered so that they leave in few system calls.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;

use quinn_udp::{RecvMeta, UdpSocketState};
use swarmcast_proto::connection::Transmit;

/// Keeps a run of full datagrams within what one send may carry.
const MAX_RUN: usize = 48;
/// A batch this large saves all that there is to save, and still fits the processor's cache.
pub(super) const FULL_BYTES: usize = 128 << 10;

/// A socket, and what its kernel has been found able to do.
pub(super) struct Port {
    pub socket: UdpSocket,
    /// `None` on a network stack that refuses `quinn-udp`'s options, as Wine's does. Datagrams then go one by one.
    pub state: Option<UdpSocketState>,
}

impl Port {
    /// Fills some of `buffers`, and returns how many.
    pub fn receive(&self, buffers: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> io::Result<usize> {
        if let Some(state) = &self.state {
            return state.recv((&self.socket).into(), buffers, metas);
        }
        for (filled, (buffer, meta)) in buffers.iter_mut().zip(metas).enumerate() {
            match self.socket.recv_from(buffer) {
                Ok((len, from)) => (meta.addr, meta.len, meta.stride) = (from, len, len),
                Err(error) if filled == 0 => return Err(error),
                Err(_) => return Ok(filled),
            }
        }
        Ok(buffers.len())
    }
}

/// Reuse it, and it keeps its memory.
#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    runs: Vec<Run>,
    ip_bytes: usize,
}

/// Datagrams for one address, all as long as the first but perhaps the last. The kernel carries
/// them as one for most of their way.
struct Run {
    /// `None` leaves the source address to the kernel.
    from: Option<IpAddr>,
    to: SocketAddr,
    stride: usize,
    bytes: Range<usize>,
}

impl Run {
    fn can_take(&self, to: SocketAddr, len: usize, limit: usize) -> bool {
        to == self.to
            && (1..=self.stride).contains(&len)
            && self.bytes.len().is_multiple_of(self.stride)
            && self.bytes.len() < limit * self.stride
    }

    fn is_single(&self) -> bool {
        self.bytes.len() == self.stride
    }
}

impl Batch {
    pub fn ip_bytes(&self) -> usize {
        self.ip_bytes
    }

    pub fn push(&mut self, port: &Port, from: Option<IpAddr>, to: SocketAddr, datagram: &[u8]) {
        let (start, limit) = (
            self.bytes.len(),
            port.state.as_ref().map_or(1, |state| state.max_gso_segments().min(MAX_RUN)),
        );
        self.bytes.extend_from_slice(datagram);
        self.ip_bytes += Transmit::new(to, datagram).ip_len();
        let (stride, end) = (datagram.len(), self.bytes.len());
        match self.runs.last_mut().filter(|run| run.can_take(to, stride, limit)) {
            Some(run) => run.bytes.end = end,
            None => self.runs.push(Run { from, to, stride, bytes: start..end }),
        }
    }

    /// Sends it all, in order, and is empty again. A full buffer or a missing route is packet
    /// loss, which the protocol repairs.
    pub fn send(&mut self, port: &Port) {
        let is_plain = |run: &Run| run.is_single() && run.from.is_none();
        for runs in self.runs.chunk_by(|one, next| is_plain(one) && is_plain(next)) {
            match runs {
                [run] if !is_plain(run) => self.send_run(port, run),
                [single] => _ = port.socket.send_to(&self.bytes[single.bytes.clone()], single.to),
                singles => self.send_singles(port, singles),
            }
        }
        self.bytes.clear();
        self.runs.clear();
        self.ip_bytes = 0;
    }

    fn send_run(&self, port: &Port, run: &Run) {
        let transmit = quinn_udp::Transmit {
            destination: run.to,
            ecn: None,
            contents: &self.bytes[run.bytes.clone()],
            segment_size: (!run.is_single()).then_some(run.stride),
            src_ip: run.from,
        };
        let outcome = match &port.state {
            Some(state) => state.try_send((&port.socket).into(), &transmit),
            None => port.socket.send_to(transmit.contents, run.to).map(drop),
        };
        // The kernel refuses a run whose datagrams are too long for our own link, but fragments each by itself.
        if !run.is_single() && outcome.is_err_and(|it| it.kind() != io::ErrorKind::WouldBlock) {
            for start in run.bytes.clone().step_by(run.stride) {
                let bytes = start..run.bytes.end.min(start + run.stride);
                self.send_run(port, &Run { stride: bytes.len(), bytes, ..*run });
            }
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn send_singles(&self, port: &Port, singles: &[Run]) {
        singles.iter().for_each(|single| self.send_run(port, single));
    }

    #[cfg(target_os = "linux")]
    fn send_singles(&self, port: &Port, singles: &[Run]) {
        use std::io::IoSlice;

        use rustix::net::addr::SocketAddrArg;
        use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};

        let part = |run: &Run| {
            let contents = [IoSlice::new(&self.bytes[run.bytes.clone()])];
            (run.to.as_any(), contents, SendAncillaryBuffer::default())
        };
        let mut parts: Vec<_> = singles.iter().map(part).collect();
        let mut messages: Vec<_> = (parts.iter_mut())
            .map(|(to, contents, control)| MMsgHdr::new_with_addr(to, contents, control))
            .collect();
        let mut done = 0;
        while done < messages.len() {
            // A call stops at the first datagram that fails, which must not take the rest with it.
            done += sendmmsg(&port.socket, &mut messages[done..], SendFlags::empty()).unwrap_or(1);
        }
    }
}
