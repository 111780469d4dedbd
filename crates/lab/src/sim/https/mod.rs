//! A host's HTTPS connections, charged packet by packet at what they really cost.
//!
//! One takes two round trips and 5 kB to open, and then carries messages in order, both ways. Its
//! packets share the host's link with everything else, and are lost, acknowledged and resent.

mod bbr;
mod tcp;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use swarmcast_proto::{Instant, TimeDelta, UDP_OVERHEAD};

use self::tcp::{Segment, Tcp};

/// The headers of a browser's request, and of a terse server's response.
pub const REQUEST_HEADER_BYTES: usize = 450;
pub const RESPONSE_HEADER_BYTES: usize = 130;
/// IPv4, and TCP with timestamps.
const PACKET_HEADER_BYTES: usize = 52;
/// What TLS 1.3 adds to a record, less the four bytes that delimit a message here.
const RECORD_BYTES: usize = 22 - 4;
/// Each end's flights: the SYN, then a hello with a post-quantum key share, then the client's
/// Finished. With the server's certificates they come to 5 kB.
const CLIENT_FLIGHTS: [usize; 3] = [4, 1_800, 60];
const SERVER_FLIGHTS: [usize; 2] = [4, 3_140];
/// Closing takes TLS's alert with a FIN, and an acknowledgement of the other end's.
const CLOSE_BYTES: usize = 24 + PACKET_HEADER_BYTES;
/// How soon a host that was out of budget tries again.
const BUDGET_POLL: TimeDelta = TimeDelta::millis(2);

// A packet's first byte. No datagram of the protocol's, or of WebRTC's, starts like these.
const DATA: u8 = 0xf0;
const ACK: u8 = 0xf1;
const CLOSE: u8 = 0xf2;

/// Names a connection. The number stands for the client's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket {
    pub peer: SocketAddr,
    number: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Message(Socket, Vec<u8>),
    /// The other end has closed it, or has not been heard for too long.
    Closed(Socket),
}

/// As much of a packet as a kernel looks at.
pub enum PacketKind {
    Syn,
    BareAck,
    Other,
}

struct Connection {
    tcp: Tcp,
    /// Our flights of the handshake that are still to go, each in reply to one of the other end's.
    flights: &'static [usize],
    /// The other end's that are still to come.
    awaited: usize,
    /// What the client wrote before the handshake was over.
    early: Vec<(Vec<u8>, usize)>,
    /// Its entry in [`Https::timers`], or its place in [`Https::ready`].
    timer: Instant,
    is_ready: bool,
}

/// The client's end and the server's alike. Drain [`Self::poll`] and call [`Self::flush`] after using it.
#[derive(Default)]
pub struct Https {
    connections: FxHashMap<Socket, Connection>,
    /// Those that may have something to send, in turn, and since when.
    ready: VecDeque<(Socket, Instant)>,
    timers: BinaryHeap<Reverse<(Instant, Socket)>>,
    closing: Vec<Socket>,
    events: VecDeque<Event>,
    last_number: u32,
    /// How many it has sent and received.
    pub messages: u64,
}

impl Connection {
    fn new(flights: &'static [usize], awaited: usize) -> Self {
        let (tcp, early) = (Tcp::new(), Vec::new());
        Self { tcp, flights, awaited, early, timer: Instant::NEVER, is_ready: false }
    }

    fn send_flight(&mut self) {
        if let Some(&len) = self.flights.split_off_first() {
            self.tcp.write(&[], len - 4);
        }
        if self.flights.is_empty() {
            self.early.drain(..).for_each(|(message, extra)| self.tcp.write(&message, extra));
        }
    }
}

impl Https {
    /// Whether a packet is for [`Self::receive`].
    pub fn owns(packet: &[u8]) -> bool {
        matches!(packet.first(), Some(&(DATA | ACK | CLOSE)))
    }

    pub fn kind_of(packet: &[u8]) -> PacketKind {
        match parse(packet) {
            Some((ACK, ..)) => PacketKind::BareAck,
            Some((DATA, _, segment)) if segment.is_syn() => PacketKind::Syn,
            _ => PacketKind::Other,
        }
    }

    /// The packet that refuses the connection which `syn` would open.
    pub fn reset_for(syn: &[u8]) -> Vec<u8> {
        write(CLOSE, parse(syn).map_or(0, |(_, number, _)| number), &Segment::default())
    }

    pub fn open_connections(&self) -> usize {
        self.connections.len()
    }

    /// Starts to open a connection, which may be written to at once.
    pub fn connect(&mut self, now: Instant, peer: SocketAddr) -> Socket {
        // A restarted host must not take up its predecessor's connection.
        self.last_number = (self.last_number + 1).max(now.as_micros() as u32 >> 8);
        let socket = Socket { peer, number: self.last_number };
        let mut connection = Connection::new(&CLIENT_FLIGHTS, SERVER_FLIGHTS.len());
        connection.send_flight();
        self.connections.insert(socket, connection);
        self.wake(now, socket);
        socket
    }

    /// Sends a message in one TLS record. `extra` bytes more are charged, for headers or for a body
    /// that the simulator leaves out.
    pub fn send(&mut self, now: Instant, socket: Socket, message: &[u8], extra: usize) {
        let Some(connection) = self.connections.get_mut(&socket) else { return };
        self.messages += 1;
        match connection.flights {
            [] => connection.tcp.write(message, extra + RECORD_BYTES),
            _ => connection.early.push((message.to_vec(), extra + RECORD_BYTES)),
        }
        self.wake(now, socket);
    }

    /// Closes a connection at once, with whatever it has yet to deliver.
    pub fn close(&mut self, socket: Socket) {
        self.closing.extend(self.connections.remove(&socket).map(|_| socket));
    }

    /// The least round trip seen, as `TCP_INFO` gives it.
    pub fn min_rtt(&self, socket: Socket) -> Option<TimeDelta> {
        self.connections.get(&socket)?.tcp.bbr.min_rtt
    }

    /// How long the connection that is next in turn has been waiting for the host's budget.
    pub fn backlog(&self, now: Instant) -> TimeDelta {
        self.ready.front().map_or(TimeDelta::ZERO, |&(_, since)| now - since)
    }

    /// Takes in a packet. A new connection is accepted only if the host `listens`.
    pub fn receive(&mut self, now: Instant, peer: SocketAddr, packet: &[u8], listens: bool) {
        let Some((kind, number, segment)) = parse(packet) else { return };
        let (socket, is_syn) = (Socket { peer, number }, segment.is_syn());
        if kind == CLOSE {
            return self
                .events
                .extend(self.connections.remove(&socket).map(|_| Event::Closed(socket)));
        } else if is_syn && listens {
            let accept = || Connection::new(&SERVER_FLIGHTS, CLIENT_FLIGHTS.len());
            self.connections.entry(socket).or_insert_with(accept);
        }
        let Some(connection) = self.connections.get_mut(&socket) else {
            return self.closing.extend((kind == DATA && !is_syn).then_some(socket));
        };
        connection.tcp.receive(now, segment);
        while let Some(message) = connection.tcp.read() {
            if connection.awaited == 0 {
                self.messages += 1;
                self.events.push_back(Event::Message(socket, message));
            } else {
                connection.awaited -= 1;
                connection.send_flight();
            }
        }
        self.wake(now, socket);
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sends what is due, and says when to call it next. `send` takes a packet and the bytes to
    /// charge beyond those of a UDP datagram. If it refuses for lack of budget, the packet waits.
    pub fn flush(
        &mut self,
        now: Instant,
        mut send: impl FnMut(SocketAddr, &[u8], usize) -> bool,
    ) -> Instant {
        let mut send = |kind, socket: Socket, segment: &Segment| {
            let packet = write(kind, socket.number, segment);
            send(
                socket.peer,
                &packet,
                PACKET_HEADER_BYTES + segment.len - UDP_OVERHEAD - packet.len(),
            )
        };
        for socket in self.closing.drain(..) {
            send(CLOSE, socket, &Segment { len: CLOSE_BYTES, ..Segment::default() });
        }
        while let Some(&Reverse((due, socket))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if let Some(it) = self.connections.get_mut(&socket).filter(|it| it.timer == due) {
                it.timer = Instant::NEVER;
                self.wake(now, socket);
            }
        }
        while let Some(&(socket, _)) = self.ready.front() {
            if let Some(it) = self.connections.get_mut(&socket) {
                let kind = |segment: &Segment| if segment.seq.is_some() { DATA } else { ACK };
                if !it.tcp.flush(now, |segment| send(kind(segment), socket, segment)) {
                    return now + BUDGET_POLL;
                }
                it.is_ready = false;
                if it.tcp.has_failed() {
                    self.connections.remove(&socket);
                    self.events.push_back(Event::Closed(socket));
                } else if it.tcp.next_timer() < it.timer {
                    it.timer = it.tcp.next_timer().max(now);
                    self.timers.push(Reverse((it.timer, socket)));
                }
            }
            self.ready.pop_front();
        }
        self.timers.peek().map_or(Instant::NEVER, |it| it.0.0)
    }

    fn wake(&mut self, now: Instant, socket: Socket) {
        if let Some(it) = self.connections.get_mut(&socket).filter(|it| !it.is_ready) {
            it.is_ready = true;
            self.ready.push_back((socket, now));
        }
    }
}

fn write(kind: u8, number: u32, segment: &Segment) -> Vec<u8> {
    let words = [number, segment.seq.unwrap_or(0), segment.ack].map(u32::to_be_bytes);
    [&[kind][..], words.as_flattened(), &segment.sack.to_be_bytes(), &segment.carried].concat()
}

fn parse(packet: &[u8]) -> Option<(u8, u32, Segment)> {
    let (&kind, rest) = packet.split_first()?;
    let (words, rest) = rest.split_first_chunk::<12>()?;
    let (sack, carried) = rest.split_first_chunk()?;
    let word = |nth: usize| u32::from_be_bytes(words.as_chunks().0[nth]);
    let (seq, sack) = ((kind == DATA).then(|| word(1)), u64::from_be_bytes(*sack));
    Some((kind, word(0), Segment { seq, ack: word(2), sack, carried: carried.to_vec(), len: 0 }))
}
