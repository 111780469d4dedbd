//! The edge: a cache that knows nothing of what it holds. It fetches each object once, however many
//! ask meanwhile, and keeps no error.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::edge::{ObjectName, Response};
use swarmcast_proto::{Instant, TimeDelta};

use super::client::Client;
use super::message::Request;
use crate::sim::https::{Event, Https, Socket};

const UPSTREAM_TIMEOUT: TimeDelta = TimeDelta::secs(3);
const MAX_AGE: TimeDelta = TimeDelta::secs(60);
const BAD_GATEWAY: u16 = 502;

pub struct Cache {
    /// Where it fills the origin's objects from, and the standby's.
    origins: [SocketAddr; 2],
    upstream: Client<ObjectName>,
    /// With when each came.
    objects: BTreeMap<ObjectName, (Vec<u8>, Instant)>,
    /// Who waits for each object that is being fetched.
    waiting: BTreeMap<ObjectName, Vec<(Socket, Request)>>,
}

impl Cache {
    pub fn new(origins: [SocketAddr; 2]) -> Self {
        let (upstream, objects, waiting) = Default::default();
        Self { origins, upstream, objects, waiting }
    }

    pub fn next_timer(&self) -> Instant {
        self.upstream.next_timer()
    }

    /// Returns how many requests there were.
    pub fn serve(&mut self, now: Instant, https: &mut Https) -> u64 {
        let mut requests = 0;
        while let Some(event) = https.poll() {
            match event {
                Event::Message(socket, message) if !self.upstream.owns(socket) => {
                    requests += 1;
                    if let Some(request) = Request::parse(&message) {
                        self.on_request(now, socket, request, https);
                    }
                }
                event => {
                    if let Some(ended) = self.upstream.on_event(now, event) {
                        self.on_filled(now, ended, https);
                    }
                }
            }
        }
        while let Some(ended) = self.upstream.poll_timeout(now, https) {
            self.on_filled(now, ended, https);
        }
        requests
    }

    fn on_request(&mut self, now: Instant, socket: Socket, request: Request, https: &mut Https) {
        let name = request.name;
        if let Some((object, _)) = self.objects.get(&name) {
            return request.answer(now, socket, Ok(object), https);
        }
        let waiting = self.waiting.entry(name).or_default();
        if waiting.is_empty() {
            let to = (self.origins[usize::from(name.epoch.is_standby())], now + UPSTREAM_TIMEOUT);
            self.upstream.get(now, to, &Request { name, range: None }, name, https);
        }
        waiting.push((socket, request));
    }

    fn on_filled(
        &mut self,
        now: Instant,
        (name, Response { status, body }): (ObjectName, Response),
        https: &mut Https,
    ) {
        let object = match status {
            200 => Ok(&body[..]),
            0 => Err(BAD_GATEWAY),
            _ => Err(status),
        };
        for (socket, request) in self.waiting.remove(&name).unwrap_or_default() {
            request.answer(now, socket, object, https);
        }
        if object.is_ok() {
            self.objects.retain(|_, (_, came)| now - *came < MAX_AGE);
            self.objects.insert(name, (body, now));
        }
    }
}
