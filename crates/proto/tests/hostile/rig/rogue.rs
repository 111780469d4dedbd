//! Dishonest nodes: a real role whose connection messages are rewritten, and one that follows a script.

use std::net::SocketAddr;

use swarmcast_proto::diagnostics::Diagnostic;
use swarmcast_proto::wire::Versions;
use swarmcast_proto::{ConnectionId, Instant, Net, PeerAddress, PeerKey, Role, TimeDelta};

/// Turns each connection message that a role would send into those that are sent.
pub type Rewrite = Box<dyn FnMut(&[u8]) -> Vec<Vec<u8>>>;

pub struct Tapped<R> {
    pub role: R,
    pub rewrite: Option<Rewrite>,
}

struct Tap<'a, N>(&'a mut N, &'a mut Option<Rewrite>);

impl<N: Net> Net for Tap<'_, N> {
    fn key(&self) -> PeerKey {
        self.0.key()
    }
    fn sent(&self) -> u64 {
        self.0.sent()
    }
    fn connect(&mut self, contact: PeerAddress) -> Option<ConnectionId> {
        self.0.connect(contact)
    }
    fn punch(&mut self, viewer: SocketAddr) {
        self.0.punch(viewer);
    }
    fn close(&mut self, conn: ConnectionId) {
        self.0.close(conn);
    }
    fn address(&self, conn: ConnectionId) -> SocketAddr {
        self.0.address(conn)
    }
    fn send_truncated(&mut self, conn: ConnectionId, message: &[u8], omitted: usize) {
        match self.1 {
            Some(rewrite) => {
                rewrite(message).iter().for_each(|it| self.0.send_truncated(conn, it, omitted))
            }
            None => self.0.send_truncated(conn, message, omitted),
        }
    }
    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        self.0.send_unconnected(to, payload);
    }
    fn log(&mut self, event: Diagnostic) {
        self.0.log(event);
    }
}

impl<R: Role> Role for Tapped<R> {
    fn on_time_lost(&mut self) {
        self.role.on_time_lost();
    }
    fn on_shut_down(&mut self, now: Instant, net: &mut impl Net) {
        self.role.on_shut_down(now, &mut Tap(net, &mut self.rewrite));
    }
    fn versions(&self) -> Versions {
        self.role.versions()
    }
    fn should_accept(&self, from: SocketAddr) -> bool {
        self.role.should_accept(from)
    }
    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.role.on_accepted(now, conn, &mut Tap(net, &mut self.rewrite));
    }
    fn on_connected(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        net: &mut impl Net,
    ) {
        self.role.on_connected(now, conn, reflexive_address, &mut Tap(net, &mut self.rewrite));
    }
    fn on_closed(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.role.on_closed(now, conn, &mut Tap(net, &mut self.rewrite));
    }
    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        self.role.on_message(now, conn, message, &mut Tap(net, &mut self.rewrite));
    }
    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        self.role.on_unconnected(now, from, payload, &mut Tap(net, &mut self.rewrite));
    }
    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.role.on_timer(now, &mut Tap(net, &mut self.rewrite));
    }
    fn next_timer(&self) -> Instant {
        self.role.next_timer()
    }
}

/// Holds `conns` connections to a parent, dialling again when one closes, and sends `message` on each
/// of them every `period`.
pub struct Squatter {
    pub parent: PeerAddress,
    pub conns: usize,
    pub message: Vec<u8>,
    pub period: TimeDelta,
    pub state: Squat,
}

#[derive(Default)]
pub struct Squat {
    connecting: usize,
    pub held: Vec<ConnectionId>,
    pub bytes_heard: usize,
    next: Instant,
}

impl Role for Squatter {
    fn should_accept(&self, _: SocketAddr) -> bool {
        false
    }
    fn on_accepted(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}
    fn on_connected(&mut self, _: Instant, conn: ConnectionId, _: SocketAddr, net: &mut impl Net) {
        self.state.connecting -= 1;
        self.state.held.push(conn);
        net.send(conn, &self.message);
    }
    fn on_closed(&mut self, _: Instant, conn: ConnectionId, _: &mut impl Net) {
        match self.state.held.iter().position(|&it| it == conn) {
            Some(index) => _ = self.state.held.remove(index),
            None => self.state.connecting -= 1,
        }
    }
    fn on_message(&mut self, _: Instant, _: ConnectionId, message: &[u8], _: &mut impl Net) {
        self.state.bytes_heard += message.len();
    }
    fn on_unconnected(&mut self, _: Instant, _: SocketAddr, _: &[u8], _: &mut impl Net) {}
    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        let state = &mut self.state;
        if now < state.next {
            return;
        }
        state.next = now + self.period;
        state.held.iter().for_each(|&conn| net.send(conn, &self.message));
        if state.held.len() + state.connecting < self.conns {
            state.connecting += usize::from(net.connect(self.parent).is_some());
        }
    }
    fn next_timer(&self) -> Instant {
        self.state.next
    }
}
