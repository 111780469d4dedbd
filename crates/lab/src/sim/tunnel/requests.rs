//! A browser's end of its POSTs: one at a time on each connection, and a new connection if none is idle.

use std::net::SocketAddr;

use swarmcast_proto::webrtc::{Post, TabSecret};
use swarmcast_proto::{Instant, TimeDelta};

use super::stand_in;
use crate::sim::https::{Event, Https, REQUEST_HEADER_BYTES, Socket};

/// A simulated tracker knows a tab by its address, so this only marks a message as a POST.
pub const SECRET: TabSecret = [0xaa; 16];

/// What stands for a reply's headers.
pub struct ReplyHead {
    pub closes: bool,
    /// A real tab's address is in each native parent's card. A simulated one does not fit there.
    pub seen_as: SocketAddr,
}

impl ReplyHead {
    pub fn write(&self) -> Vec<u8> {
        [&[self.closes.into()][..], &stand_in::to_bytes(self.seen_as)].concat()
    }

    fn split(message: &[u8]) -> Option<(Self, &[u8])> {
        let (&[closes, ref seen_as @ ..], body) = message.split_first_chunk::<7>()?;
        Some((Self { closes: closes == 1, seen_as: stand_in::from_bytes(*seen_as) }, body))
    }
}

struct Request {
    id: u32,
    socket: Socket,
    /// If its connection was not new, what to send again should the server have been closing that.
    body: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Requests {
    idle: Vec<Socket>,
    unanswered: Vec<Request>,
    /// See [`ReplyHead::seen_as`].
    pub seen_as: Option<SocketAddr>,
}

impl Requests {
    pub fn preconnect(&mut self, now: Instant, tracker: SocketAddr, https: &mut Https) {
        self.idle.push(https.connect(now, tracker));
    }

    pub fn post(
        &mut self,
        now: Instant,
        (id, tracker): (u32, SocketAddr),
        (hold, parts): (TimeDelta, &[u8]),
        https: &mut Https,
    ) {
        let head = Post { secret: SECRET, hold, parts: Vec::new() }.write();
        self.send(now, (id, tracker), [&head, parts].concat(), https);
    }

    fn send(
        &mut self,
        now: Instant,
        (id, to): (u32, SocketAddr),
        body: Vec<u8>,
        https: &mut Https,
    ) {
        let idle = self.idle.iter().rposition(|it| it.peer == to).map(|it| self.idle.remove(it));
        let socket = idle.unwrap_or_else(|| https.connect(now, to));
        https.send(now, socket, &body, REQUEST_HEADER_BYTES);
        self.unanswered.push(Request { id, socket, body: idle.map(|_| body) });
    }

    pub fn abort(&mut self, id: u32, https: &mut Https) {
        self.unanswered.extract_if(.., |it| it.id == id).for_each(|it| https.close(it.socket));
    }

    /// If the `event` ends a request, returns its id, and its reply's body unless it has failed.
    pub fn on_event(
        &mut self,
        now: Instant,
        event: Event,
        https: &mut Https,
    ) -> Option<(u32, Option<Vec<u8>>)> {
        let (Event::Message(socket, _) | Event::Closed(socket)) = event;
        self.idle.retain(|it| *it != socket);
        let index = self.unanswered.iter().position(|it| it.socket == socket)?;
        let Request { id, body, .. } = self.unanswered.remove(index);
        match (event, body) {
            (Event::Message(_, message), _) => {
                let (head, body) = ReplyHead::split(&message).expect("a tracker has written it");
                match head.closes {
                    true => https.close(socket),
                    false => self.idle.push(socket),
                }
                self.seen_as = Some(head.seen_as);
                Some((id, Some(body.to_vec())))
            }
            (Event::Closed(_), Some(body)) => {
                self.send(now, (id, socket.peer), body, https);
                None
            }
            (Event::Closed(_), None) => Some((id, None)),
        }
    }
}
