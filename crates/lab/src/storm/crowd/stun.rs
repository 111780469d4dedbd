//! The STUN requests of all a process's peer connections, timed as Chromium's are.
//!
//! Each connection asks each of its servers at once, and again ten seconds after every answer. A request
//! that goes unanswered is sent nine times in all, and then that server is asked no more.
//! Nor is it after a reply that has no address.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use swarmcast_proto::{Instant, TimeDelta};
use xxhash_rust::xxh3::xxh3_64;

use super::wheel::Wheel;
use crate::storm::record::{Count, CrowdRecord};

/// The waits between the sendings of one request.
const REPEATS_MS: [i64; 8] = [250, 500, 1_000, 2_000, 4_000, 8_000, 8_000, 8_000];
const KEEPALIVE: TimeDelta = TimeDelta::secs(10);
/// A binding request with no attributes, as far as its transaction id.
const REQUEST: [u8; 8] = [0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42];
const SUCCESS: [u8; 2] = [1, 1];
/// A shorter reply has no address.
const LEAST_ANSWER_BYTES: usize = 32;
const MOST_ANSWER_BYTES: usize = 128;

/// One peer connection's UDP port.
#[derive(Clone, Copy)]
pub struct PortId(u32);

/// What all of one browser's ports have in common.
#[derive(Clone, Copy)]
pub struct Owner {
    pub browser: u32,
    pub ip: Ipv4Addr,
    /// Indexes among the servers: its tracker's, and perhaps one other.
    pub servers: [Option<u8>; 2],
}

impl Owner {
    pub fn first_server(&self) -> usize {
        self.servers[0].map_or(0, usize::from)
    }
}

struct Port {
    owner: Owner,
    socket: u8,
    /// By server, how many requests have been answered. It tells the current one from earlier ones.
    answered: [u8; 2],
    is_open: bool,
}

/// One request to one server. Its transaction id holds all this.
#[derive(Clone, Copy)]
struct Request {
    port: PortId,
    server: u8,
    serial: u8,
}

/// A browser's nth port is the process's nth socket, with the browser's address as the source.
pub struct Stun {
    servers: Vec<SocketAddrV4>,
    sockets: Vec<(UdpSocket, UdpSocketState, u16)>,
    poll: Poll,
    events: Events,
    ports: Vec<Port>,
    /// Each with how often it has been sent.
    timers: Wheel<(Request, u8)>,
}

impl Stun {
    pub fn new(servers: Vec<SocketAddrV4>, start: Instant) -> io::Result<Self> {
        let poll = Poll::new()?;
        let bind = |index: u8| {
            let mut socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
            poll.registry().register(&mut socket, Token(index.into()), Interest::READABLE)?;
            let (state, port) =
                (UdpSocketState::new((&socket).into())?, socket.local_addr()?.port());
            Ok((socket, state, port))
        };
        let sockets = (0..=u8::MAX).map(bind).collect::<io::Result<Vec<_>>>()?;
        let events = Events::with_capacity(sockets.len());
        Ok(Self { servers, sockets, poll, events, ports: Vec::new(), timers: Wheel::new(start) })
    }

    /// Opens the `nth` port of a browser, which begins to gather `at` that time.
    pub fn open(&mut self, at: Instant, owner: Owner, nth: u8) -> PortId {
        let port = PortId(self.ports.len() as u32);
        self.ports.push(Port { owner, socket: nth, answered: [0; 2], is_open: true });
        for server in 0..owner.servers.iter().flatten().count() as u8 {
            self.timers.insert(at, (Request { port, server, serial: 0 }, 0));
        }
        port
    }

    pub fn close(&mut self, port: PortId) {
        self.ports[port.0 as usize].is_open = false;
    }

    pub fn opened(&self) -> usize {
        self.ports.len()
    }

    pub fn address(&self, port: PortId) -> SocketAddr {
        let port = &self.ports[port.0 as usize];
        (port.owner.ip, self.sockets[usize::from(port.socket)].2).into()
    }

    /// Whether a server has told it that address.
    pub fn is_answered(&self, port: PortId) -> bool {
        self.ports[port.0 as usize].answered != [0; 2]
    }

    /// The port, if it still awaits the answer to `request`.
    fn asker(ports: &mut [Port], request: Request) -> Option<&mut Port> {
        let port = ports.get_mut(request.port.0 as usize)?;
        let serial = *port.answered.get(usize::from(request.server))?;
        (port.is_open && serial == request.serial).then_some(port)
    }

    pub fn send_due(&mut self, now: Instant, record: &mut CrowdRecord) {
        let (mut sent, mut failed) = (0, 0);
        while let Some((_, timers)) = self.timers.pop(now) {
            for (request, times_sent) in timers {
                let Some(port) = Self::asker(&mut self.ports, request) else { continue };
                let Some(server) = port.owner.servers[usize::from(request.server)] else {
                    continue;
                };
                let (socket, state, _) = &self.sockets[usize::from(port.socket)];
                let transmit = Transmit {
                    destination: self.servers[usize::from(server)].into(),
                    ecn: None,
                    contents: &request.write(port.owner.ip),
                    segment_size: None,
                    src_ip: Some(port.owner.ip.into()),
                };
                sent += 1;
                failed += u64::from(state.try_send(socket.into(), &transmit).is_err());
                if let Some(&wait_ms) = REPEATS_MS.get(usize::from(times_sent)) {
                    self.timers.insert(now + TimeDelta::millis(wait_ms), (request, times_sent + 1));
                }
            }
        }
        record.count(Count::StunRequests, sent);
        record.count(Count::LocalErrors, failed);
    }

    /// Reads the answers that have come. Returns the browser of each port that has had its first.
    pub fn receive(&mut self, now: Instant, record: &mut CrowdRecord) -> io::Result<Vec<u32>> {
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        let (mut browsers, mut answers) = (Vec::new(), 0);
        let mut buffers = [[0; MOST_ANSWER_BYTES]; BATCH_SIZE];
        let mut details = [RecvMeta::default(); BATCH_SIZE];
        for event in &self.events {
            let (socket, state, _) = &self.sockets[event.token().0];
            let mut filled = BATCH_SIZE;
            while filled == BATCH_SIZE {
                let mut slices = buffers.each_mut().map(|it| IoSliceMut::new(it));
                filled = state.recv(socket.into(), &mut slices, &mut details).unwrap_or(0);
                for (buffer, RecvMeta { len, .. }) in buffers.iter().zip(details).take(filled) {
                    let Some(request) = Request::answered_by(&buffer[..len]) else { continue };
                    let Some(port) = Self::asker(&mut self.ports, request) else { continue };
                    if len < LEAST_ANSWER_BYTES {
                        port.owner.servers[usize::from(request.server)] = None;
                        continue;
                    }
                    browsers.extend((port.answered == [0; 2]).then_some(port.owner.browser));
                    let serial = request.serial.wrapping_add(1);
                    port.answered[usize::from(request.server)] = serial;
                    self.timers.insert(now + KEEPALIVE, (Request { serial, ..request }, 0));
                    answers += 1;
                }
            }
        }
        record.count(Count::StunAnswers, answers);
        Ok(browsers)
    }
}

impl Request {
    fn write(self, from: Ipv4Addr) -> [u8; 20] {
        let mut bytes = [0; 20];
        bytes[..8].copy_from_slice(&REQUEST);
        bytes[8..12].copy_from_slice(&self.port.0.to_le_bytes());
        bytes[12..14].copy_from_slice(&[self.server, self.serial]);
        // The rest makes it differ from other processes' ids.
        bytes[14..18].copy_from_slice(&from.octets());
        let hash = xxh3_64(&bytes).to_le_bytes();
        bytes[14..].copy_from_slice(&hash[..6]);
        bytes
    }

    fn answered_by(datagram: &[u8]) -> Option<Self> {
        let (port, rest) = datagram.get(8..20)?.split_first_chunk()?;
        let port = PortId(u32::from_le_bytes(*port));
        datagram.starts_with(&SUCCESS).then_some(Self { port, server: rest[0], serial: rest[1] })
    }
}
