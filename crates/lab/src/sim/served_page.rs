//! A page that the origin serves itself, in a scenario with `origin.page_kb`.
//!
//! Every packet is simulated, and comes out of the origin's cap. A visit is admitted whole, at its
//! first request, or told when to come back.

use std::net::SocketAddr;

use swarmcast_node::ServerPolicy;
use swarmcast_proto::{Instant, TimeDelta};

use super::https::{Event, Https, REQUEST_HEADER_BYTES, RESPONSE_HEADER_BYTES};
use super::page_load::{HTML_BYTES, PageLoad};

/// The first byte of these packets. No other kind starts with it.
const MARK: u8 = 0xf9;
// Requests, and the responses that grant them. Any other response is a wait in milliseconds.
const HTML: &[u8] = &[0];
const FILES: &[u8] = &[1];
/// Chromium reloads a page that has failed after so many seconds, and then after the last again.
const RELOADS_S: [i64; 3] = [1, 5, 30];

/// The origin's end, or a browser's.
pub struct ServedPage {
    pub https: Https,
    visit: Option<Visit>,
}

struct Visit {
    origin: SocketAddr,
    next_try: Instant,
    failures: usize,
}

impl ServedPage {
    pub fn owns(packet: &[u8]) -> bool {
        packet.first() == Some(&MARK)
    }

    pub fn at_origin() -> Self {
        Self { https: Https::default(), visit: None }
    }

    pub fn in_browser(now: Instant, origin: SocketAddr) -> Self {
        Self { https: Https::default(), visit: Some(Visit { origin, next_try: now, failures: 0 }) }
    }

    pub fn receive(&mut self, now: Instant, from: SocketAddr, packet: &[u8]) {
        self.https.receive(now, from, &packet[1..], self.visit.is_none());
    }

    /// Answers what the origin has been asked for a page of so many `bytes`.
    pub fn serve(&mut self, now: Instant, bytes: usize, policy: &ServerPolicy) {
        while let Some(event) = self.https.poll() {
            let Event::Message(socket, request) = event else { continue };
            let (response, body) = match &request[..] {
                HTML => match policy.admit_visit(now, socket.peer.ip(), bytes) {
                    Ok(()) => (request, HTML_BYTES),
                    Err(wait) => (wait.as_millis().to_be_bytes().to_vec(), 0),
                },
                _ => (request, bytes.saturating_sub(HTML_BYTES)),
            };
            self.https.send(now, socket, &response, RESPONSE_HEADER_BYTES + body);
        }
    }

    /// Takes a browser's visit further. Says which part of the page has come `now`, if any has.
    pub fn visit(&mut self, now: Instant) -> Option<PageLoad> {
        let (https, visit) = (&mut self.https, self.visit.as_mut()?);
        if now >= visit.next_try {
            visit.next_try = Instant::NEVER;
            let socket = https.connect(now, visit.origin);
            https.send(now, socket, HTML, REQUEST_HEADER_BYTES);
        }
        let Event::Message(socket, response) = https.poll()? else {
            let reload_s = RELOADS_S[visit.failures.min(RELOADS_S.len() - 1)];
            (visit.next_try, visit.failures) =
                (now + TimeDelta::secs(reload_s), visit.failures + 1);
            return None;
        };
        if response == HTML {
            https.send(now, socket, FILES, REQUEST_HEADER_BYTES);
            return Some(PageLoad { html: now, core: Instant::NEVER });
        }
        https.close(socket);
        let Ok(wait_ms) = response.try_into().map(i64::from_be_bytes) else {
            return Some(PageLoad { html: Instant::NEVER, core: now });
        };
        visit.next_try = now + TimeDelta::millis(wait_ms);
        None
    }

    /// Sends what is due, as [`Https::flush`] does, and says when to call it next.
    pub fn flush(
        &mut self,
        now: Instant,
        mut send: impl FnMut(SocketAddr, &[u8], usize) -> bool,
    ) -> Instant {
        let marked = |to, packet: &[u8], extra| send(to, &[&[MARK], packet].concat(), extra - 1);
        let due = self.https.flush(now, marked);
        self.visit.as_ref().map_or(due, |visit| due.min(visit.next_try))
    }
}
