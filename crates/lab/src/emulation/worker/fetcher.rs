//! A packed viewer's HTTP client.
//!
//! Such a viewer has no address in any kernel, so its TCP is `smoltcp`'s. The packets are real ones,
//! and cross its emulated link to a real server.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::phy::{Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::socket::tcp::{Socket, SocketBuffer, State};
use smoltcp::wire::{HardwareAddress, IpCidr};
use swarmcast_proto::edge::{FETCH_TIMEOUT, Fetch, Response};
use swarmcast_proto::{Instant, TimeDelta};

use super::ip;
use super::socket::EmulatedSocket;
use crate::emulation::envelope::MTU;

/// As in the simulator.
const KEEP_ALIVE: TimeDelta = TimeDelta::secs(20);
/// It is the window, which allows 7 Mbit/s over a round trip of 300 ms.
const RECEIVE_BUFFER_BYTES: usize = 256 << 10;
/// Room for one request.
const SEND_BUFFER_BYTES: usize = 2 << 10;
const MOST_HEADERS: usize = 32;

/// A pool of connections that each carry one request at a time.
pub struct Fetcher {
    interface: Interface,
    packets: Packets,
    sockets: SocketSet<'static>,
    connections: Vec<Connection>,
    opened: i32,
}

struct Connection {
    handle: SocketHandle,
    server: SocketAddr,
    request: Option<Request>,
    /// When the request is given up or, if there is none, when the connection is closed.
    deadline: Instant,
}

struct Request {
    id: u32,
    unsent: Vec<u8>,
    received: Vec<u8>,
}

impl Fetcher {
    /// For the viewer whose public address is `address`.
    pub fn new(address: Ipv4Addr, now: Instant) -> Self {
        let (mut config, mut packets) = (Config::new(HardwareAddress::Ip), Packets::default());
        config.random_seed = now.as_micros() as u64;
        let mut interface = Interface::new(config, &mut packets, stack_time(now));
        // With no prefix, every other address is on the link.
        interface.update_ip_addrs(|all| all.extend([IpCidr::new(address.into(), 0)]));
        let sockets = SocketSet::new(Vec::new());
        Self { interface, packets, sockets, connections: Vec::new(), opened: 0 }
    }

    /// Begins one.
    pub fn fetch(&mut self, fetch: &Fetch, server: SocketAddr, socket: &EmulatedSocket) {
        let range = fetch.range_header().map(|it| format!("Range: {it}\r\n")).unwrap_or_default();
        let permit =
            fetch.permit.map(|it| format!("Accept: {}\r\n", it.header())).unwrap_or_default();
        let head = format!(
            "GET {} HTTP/1.1\r\nHost: {server}\r\nUser-Agent: swarmcast-lab\r\n{range}{permit}\r\n",
            fetch.name
        );
        let is_free = |it: &Connection| it.server == server && it.request.is_none();
        let index = self.connections.iter().rposition(is_free);
        let index = index.unwrap_or_else(|| self.connect(server, socket));
        let connection = &mut self.connections[index];
        connection.request = Some(Request { id: fetch.id, unsent: head.into(), received: vec![] });
        connection.deadline = socket.clock.now() + FETCH_TIMEOUT;
    }

    fn connect(&mut self, server: SocketAddr, socket: &EmulatedSocket) -> usize {
        let SocketAddr::V4(remote) = server else { unreachable!("a run refuses IPv6") };
        let buffer = |bytes| SocketBuffer::new(vec![0; bytes]);
        let mut tcp = Socket::new(buffer(RECEIVE_BUFFER_BYTES), buffer(SEND_BUFFER_BYTES));
        self.opened += 1;
        tcp.connect(self.interface.context(), remote, socket.link.tcp_port(self.opened))
            .expect("the socket is new, and both its ends have ports");
        let handle = self.sockets.add(tcp);
        self.connections.push(Connection {
            handle,
            server,
            request: None,
            deadline: Instant::NEVER,
        });
        self.connections.len() - 1
    }

    /// Exchanges packets with `socket`, and hands over each fetch that ends. Returns when to call again.
    pub fn poll(
        &mut self,
        socket: &mut EmulatedSocket,
        mut deliver: impl FnMut(u32, Response),
    ) -> Instant {
        if self.connections.is_empty() && socket.segments.is_empty() {
            return Instant::NEVER;
        }
        let now = socket.clock.now();
        self.packets.incoming.append(&mut socket.segments);
        self.interface.poll(stack_time(now), &mut self.packets, &mut self.sockets);
        for connection in &mut self.connections {
            if let Some((id, response)) = connection.advance(now, &mut self.sockets) {
                deliver(id, response);
            }
        }
        self.interface.poll(stack_time(now), &mut self.packets, &mut self.sockets);
        let is_closed = |it: &mut Connection| {
            it.request.is_none() && self.sockets.get::<Socket>(it.handle).state() == State::Closed
        };
        for closed in self.connections.extract_if(.., is_closed).collect::<Vec<_>>() {
            self.sockets.remove(closed.handle);
        }
        socket.send_packets(self.packets.outgoing.iter().filter_map(|packet| ip::parse(packet)));
        self.packets.outgoing.clear();
        let timer = self.interface.poll_at(stack_time(now), &self.sockets);
        let timer = timer.map_or(Instant::NEVER, |at| Instant::from_micros(at.total_micros()));
        self.connections.iter().map(|it| it.deadline).fold(timer, Instant::min)
    }
}

impl Connection {
    /// Returns the outcome of its request, if that has ended.
    fn advance(&mut self, now: Instant, sockets: &mut SocketSet) -> Option<(u32, Response)> {
        let tcp = sockets.get_mut::<Socket>(self.handle);
        let mut response = None;
        if let Some(Request { unsent, received, .. }) = &mut self.request {
            unsent.drain(..tcp.send_slice(unsent).unwrap_or(0));
            while tcp.can_recv() {
                let _ = tcp.recv(|bytes| (bytes.len(), received.extend(&*bytes)));
            }
            response = whole_response(received);
        }
        if response.is_some() {
            self.deadline = now + KEEP_ALIVE;
        }
        if now >= self.deadline || !matches!(tcp.state(), State::SynSent | State::Established) {
            tcp.abort();
            response.get_or_insert_default();
        }
        let response = response?;
        Some((self.request.take()?.id, response))
    }
}

/// Our servers state the length of every body.
fn whole_response(received: &[u8]) -> Option<Response> {
    let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_len) = head.parse(received).ok()? else { return None };
    let len = head.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"))?;
    let body = received[head_len..].get(..str::from_utf8(len.value).ok()?.parse().ok()?)?;
    Some(Response { status: head.code?, body: body.into() })
}

fn stack_time(now: Instant) -> smoltcp::time::Instant {
    smoltcp::time::Instant::from_micros(now.as_micros())
}

/// The IP packets between the stack and the emulated link.
#[derive(Default)]
struct Packets {
    incoming: VecDeque<Vec<u8>>,
    outgoing: Vec<Vec<u8>>,
}

struct Received(Vec<u8>);

struct Outbox<'a>(&'a mut Vec<Vec<u8>>);

impl Device for Packets {
    type RxToken<'a> = Received;
    type TxToken<'a> = Outbox<'a>;

    fn receive(&mut self, _: smoltcp::time::Instant) -> Option<(Received, Outbox<'_>)> {
        Some((Received(self.incoming.pop_front()?), Outbox(&mut self.outgoing)))
    }

    fn transmit(&mut self, _: smoltcp::time::Instant) -> Option<Outbox<'_>> {
        Some(Outbox(&mut self.outgoing))
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        (capabilities.medium, capabilities.max_transmission_unit) = (Medium::Ip, MTU);
        capabilities
    }
}

impl RxToken for Received {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read: F) -> R {
        read(&self.0)
    }
}

impl TxToken for Outbox<'_> {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, len: usize, write: F) -> R {
        let mut packet = vec![0; len];
        let outcome = write(&mut packet);
        self.0.push(packet);
        outcome
    }
}
