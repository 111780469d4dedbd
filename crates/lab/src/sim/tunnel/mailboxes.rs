//! A tracker's end of tabs' POSTs. The shipped [`Mailbox`] says when each is answered.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use swarmcast_proto::webrtc::{Mailbox, Post, Reply, with_distance};
use swarmcast_proto::{Instant, TimeDelta};

use super::requests::ReplyHead;
use super::stand_in;
use crate::sim::https::{Https, RESPONSE_HEADER_BYTES, Socket};

/// A connection that has been told to close is given this long to deliver that.
const CLOSING_TIME: TimeDelta = TimeDelta::secs(4);

#[derive(Default)]
struct Tab {
    mailbox: Mailbox,
    /// The connection of the POST that has yet to be answered.
    reader: Option<Socket>,
    /// With none, it is forgotten then.
    expires: Instant,
}

impl Tab {
    fn due(&self) -> Instant {
        self.reader.map_or(self.expires, |_| self.mailbox.due())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Tab(SocketAddr),
    Idle(Socket),
}

#[derive(Default)]
pub struct Mailboxes {
    /// By the address that the node knows.
    tabs: FxHashMap<SocketAddr, Tab>,
    /// When each connection that has no request is closed.
    idle: FxHashMap<Socket, Instant>,
    timers: BinaryHeap<Reverse<(Instant, Timer)>>,
    inbox: VecDeque<(SocketAddr, Vec<u8>)>,
    /// Whose datagram the node was last given.
    in_turn: Option<SocketAddr>,
}

impl Mailboxes {
    pub fn on_post(&mut self, now: Instant, socket: Socket, post: &Post, https: &mut Https) {
        let (name, rtt) = (stand_in::of_socket(socket.peer), https.min_rtt(socket));
        let datagrams =
            post.parts.iter().map(|it| rtt.into_iter().fold(it.to_vec(), with_distance));
        let datagrams = Vec::from_iter(datagrams);
        self.idle.remove(&socket);
        self.tabs.entry(name).or_default();
        let mut replaced = None;
        self.update(name, |tab| {
            tab.mailbox.on_post(now, post.hold, &datagrams);
            replaced = tab.reader.replace(socket);
        });
        if let Some(socket) = replaced {
            self.reply(now, socket, &Reply::OVERTAKEN, https);
        }
        self.inbox.extend(datagrams.into_iter().map(|it| (name, it)));
    }

    pub fn on_closed(&mut self, socket: Socket) {
        self.idle.remove(&socket);
        self.update(stand_in::of_socket(socket.peer), |tab| {
            _ = tab.reader.take_if(|it| *it == socket)
        });
    }

    fn update(&mut self, name: SocketAddr, change: impl FnOnce(&mut Tab)) {
        let Some(tab) = self.tabs.get_mut(&name) else { return };
        let before = (tab.due(), tab.reader);
        change(tab);
        if (tab.due(), tab.reader) != before {
            self.timers.push(Reverse((tab.due(), Timer::Tab(name))));
        }
    }

    /// The next datagram for the node, which has by now said all that it had to of the last.
    pub fn poll(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        if let Some(name) = self.in_turn.take() {
            self.update(name, |tab| tab.mailbox.on_handled());
        }
        self.inbox.pop_front().inspect(|(name, _)| self.in_turn = Some(*name))
    }

    /// Whether the tab at `name` can be reached so. One that `has_channel` can only while it is waiting.
    pub fn reaches(&self, name: SocketAddr, has_channel: impl FnOnce() -> bool) -> bool {
        self.tabs.get(&name).is_some_and(|it| it.reader.is_some() || !has_channel())
    }

    pub fn push(&mut self, now: Instant, name: SocketAddr, datagram: &[u8]) {
        self.update(name, |tab| tab.mailbox.push(now, datagram));
    }

    /// Answers the POSTs that are due, and says when to call it next.
    #[inline]
    pub fn flush(&mut self, now: Instant, https: &mut Https) -> Instant {
        while let Some(&Reverse((due, timer))) = self.timers.peek() {
            if now < due {
                return due;
            }
            self.timers.pop();
            self.on_timer(now, timer, https);
        }
        Instant::NEVER
    }

    fn on_timer(&mut self, now: Instant, timer: Timer, https: &mut Https) {
        match timer {
            Timer::Idle(socket) if self.idle.get(&socket).is_some_and(|&ends| ends <= now) => {
                self.idle.remove(&socket);
                https.close(socket);
            }
            Timer::Idle(_) => {}
            Timer::Tab(name) => {
                let Some(tab) = self.tabs.get_mut(&name).filter(|it| it.due() <= now) else {
                    return;
                };
                let Some(socket) = tab.reader.take() else {
                    self.tabs.remove(&name);
                    return;
                };
                let reply = tab.mailbox.take(now);
                tab.expires = tab.expires.max(reply.keep.map_or(now, |_| now + Mailbox::LINGER));
                self.timers.push(Reverse((tab.expires, timer)));
                self.reply(now, socket, &reply, https);
            }
        }
    }

    fn reply(&mut self, now: Instant, socket: Socket, reply: &Reply, https: &mut Https) {
        let mut body =
            ReplyHead { closes: reply.keep.is_none(), seen_as: stand_in::of_socket(socket.peer) }
                .write();
        let extra = RESPONSE_HEADER_BYTES - body.len();
        body.extend(&reply.body);
        https.send(now, socket, &body, extra);
        let ends = now + reply.keep.unwrap_or(CLOSING_TIME);
        self.idle.insert(socket, ends);
        self.timers.push(Reverse((ends, Timer::Idle(socket))));
    }
}
