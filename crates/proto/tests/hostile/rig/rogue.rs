//! Dishonest parties: a real role whose link messages are rewritten, and one that follows a script.

use std::net::SocketAddr;

use swarmcast_proto::{Contact, Instant, LinkId, LinkKey, Net, Role, Span};

/// Turns each link message that a role would send into those that are sent.
pub type Rewrite = Box<dyn FnMut(&[u8]) -> Vec<Vec<u8>>>;

pub struct Tapped<R> {
    pub role: R,
    pub rewrite: Option<Rewrite>,
}

struct Tap<'a, N>(&'a mut N, &'a mut Option<Rewrite>);

impl<N: Net> Net for Tap<'_, N> {
    fn key(&self) -> LinkKey {
        self.0.key()
    }
    fn sent(&self) -> u64 {
        self.0.sent()
    }
    fn dial(&mut self, contact: Contact) -> Option<LinkId> {
        self.0.dial(contact)
    }
    fn punch(&mut self, viewer: SocketAddr) {
        self.0.punch(viewer);
    }
    fn close(&mut self, link: LinkId) {
        self.0.close(link);
    }
    fn address(&self, link: LinkId) -> SocketAddr {
        self.0.address(link)
    }
    fn send(&mut self, link: LinkId, message: &[u8], omitted: usize) {
        match self.1 {
            Some(rewrite) => rewrite(message).iter().for_each(|it| self.0.send(link, it, omitted)),
            None => self.0.send(link, message, omitted),
        }
    }
    fn post(&mut self, to: SocketAddr, postcard: &[u8]) {
        self.0.post(to, postcard);
    }
}

impl<R: Role> Role for Tapped<R> {
    fn would_answer(&self, from: SocketAddr) -> bool {
        self.role.would_answer(from)
    }
    fn on_answered(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.role.on_answered(now, link, &mut Tap(net, &mut self.rewrite));
    }
    fn on_dialled(&mut self, now: Instant, link: LinkId, seen_as: SocketAddr, net: &mut impl Net) {
        self.role.on_dialled(now, link, seen_as, &mut Tap(net, &mut self.rewrite));
    }
    fn on_closed(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.role.on_closed(now, link, &mut Tap(net, &mut self.rewrite));
    }
    fn on_message(&mut self, now: Instant, link: LinkId, message: &[u8], net: &mut impl Net) {
        self.role.on_message(now, link, message, &mut Tap(net, &mut self.rewrite));
    }
    fn on_postcard(&mut self, now: Instant, from: SocketAddr, postcard: &[u8], net: &mut impl Net) {
        self.role.on_postcard(now, from, postcard, &mut Tap(net, &mut self.rewrite));
    }
    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.role.on_timer(now, &mut Tap(net, &mut self.rewrite));
    }
    fn next_timer(&self) -> Instant {
        self.role.next_timer()
    }
}

/// Holds `links` links to a supplier, dialling again when one closes, and sends `message` on each
/// of them every `period`.
pub struct Squatter {
    pub supplier: Contact,
    pub links: usize,
    pub message: Vec<u8>,
    pub period: Span,
    pub state: Squat,
}

#[derive(Default)]
pub struct Squat {
    dialling: usize,
    pub held: Vec<LinkId>,
    pub bytes_heard: usize,
    next: Instant,
}

impl Role for Squatter {
    fn would_answer(&self, _: SocketAddr) -> bool {
        false
    }
    fn on_answered(&mut self, _: Instant, _: LinkId, _: &mut impl Net) {}
    fn on_dialled(&mut self, _: Instant, link: LinkId, _: SocketAddr, net: &mut impl Net) {
        self.state.dialling -= 1;
        self.state.held.push(link);
        net.send(link, &self.message, 0);
    }
    fn on_closed(&mut self, _: Instant, link: LinkId, _: &mut impl Net) {
        match self.state.held.iter().position(|&it| it == link) {
            Some(index) => _ = self.state.held.remove(index),
            None => self.state.dialling -= 1,
        }
    }
    fn on_message(&mut self, _: Instant, _: LinkId, message: &[u8], _: &mut impl Net) {
        self.state.bytes_heard += message.len();
    }
    fn on_postcard(&mut self, _: Instant, _: SocketAddr, _: &[u8], _: &mut impl Net) {}
    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        let state = &mut self.state;
        if now < state.next {
            return;
        }
        state.next = now + self.period;
        state.held.iter().for_each(|&link| net.send(link, &self.message, 0));
        if state.held.len() + state.dialling < self.links {
            state.dialling += usize::from(net.dial(self.supplier).is_some());
        }
    }
    fn next_timer(&self) -> Instant {
        self.state.next
    }
}
