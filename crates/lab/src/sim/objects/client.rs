//! A pool of connections that each carry one request at a time.

use std::net::SocketAddr;

use swarmcast_proto::edge::Response;
use swarmcast_proto::{Instant, TimeDelta};

use super::message::{Request, parse_response};
use crate::sim::https::{Event, Https, REQUEST_HEADER_BYTES, Socket};

/// Shorter than a NAT remembers a connection.
const KEEP_ALIVE: TimeDelta = TimeDelta::secs(20);

struct Connection<T> {
    socket: Socket,
    /// The caller's name for the request that it carries.
    request: Option<T>,
    /// When that is aborted or, if there is none, when the connection is closed.
    deadline: Instant,
}

pub struct Client<T>(Vec<Connection<T>>);

impl<T> Default for Client<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Client<T> {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn owns(&self, socket: Socket) -> bool {
        self.0.iter().any(|it| it.socket == socket)
    }

    pub fn preconnect(&mut self, now: Instant, server: SocketAddr, https: &mut Https) -> usize {
        let socket = https.connect(now, server);
        self.0.push(Connection { socket, request: None, deadline: now + KEEP_ALIVE });
        self.0.len() - 1
    }

    pub fn get(
        &mut self,
        now: Instant,
        (server, deadline): (SocketAddr, Instant),
        request: &Request,
        name: T,
        https: &mut Https,
    ) {
        let free = self.0.iter().position(|it| it.socket.peer == server && it.request.is_none());
        let index = free.unwrap_or_else(|| self.preconnect(now, server, https));
        let connection = &mut self.0[index];
        (connection.request, connection.deadline) = (Some(name), deadline);
        https.send(now, connection.socket, request.write().as_bytes(), REQUEST_HEADER_BYTES);
    }

    /// The request that `event` ends, if any.
    pub fn on_event(&mut self, now: Instant, event: Event) -> Option<(T, Response)> {
        let (Event::Message(socket, _) | Event::Closed(socket)) = event;
        let index = self.0.iter().position(|it| it.socket == socket)?;
        let Event::Message(_, message) = event else {
            return Some((self.0.remove(index).request?, Response::default()));
        };
        self.0[index].deadline = now + KEEP_ALIVE;
        Some((self.0[index].request.take()?, parse_response(&message)))
    }

    /// Closes what is overdue, and returns the next request that this aborts.
    pub fn poll_timeout(&mut self, now: Instant, https: &mut Https) -> Option<(T, Response)> {
        loop {
            let overdue = self.0.remove(self.0.iter().position(|it| it.deadline <= now)?);
            https.close(overdue.socket);
            if let Some(request) = overdue.request {
                return Some((request, Response::default()));
            }
        }
    }

    pub fn next_timer(&self) -> Instant {
        self.0.iter().map(|it| it.deadline).fold(Instant::NEVER, Instant::min)
    }
}
