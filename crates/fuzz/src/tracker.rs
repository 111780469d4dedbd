//! The origin's tracker and its leases, past the cookie that keeps the `wire` target out.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::edge::{Server, head_start};
use swarmcast_proto::webrtc::{LanPolicy, Mailbox, Post, is_tab, tab_address, with_distance};
use swarmcast_proto::wire::{TrackerMessage, Versions};
use swarmcast_proto::{
    ConnectionId, Instant, MAX_MESSAGE, Net, Origin, PeerAddress, PeerKey, Rate, Role, TimeDelta,
};
use swarmcast_server::monitor::{ScreenFigures, ScreenTotals};

use crate::script::Script;

const EDGE_BUDGET: Rate = Rate::kbps(10_000);
const STEP: TimeDelta = TimeDelta::millis(100);
const WARM_UP_STEPS: u8 = 10;
/// Bounds on one input, which keep the search quick.
const MAX_DEEDS: usize = 256;
const MAX_TIME: TimeDelta = TimeDelta::secs(120);
/// Where a request has its versions, and its cookie.
const VERSIONS: std::ops::Range<usize> = 1..3;
const COOKIE: std::ops::Range<usize> = 11..19;

/// Callers by IPv4, by IPv6, from a tab and from a private network, with four to a prefix.
fn caller(number: u8) -> SocketAddr {
    let (prefix, port) = (number >> 4, 1 + u16::from(number & 3));
    match number >> 2 & 3 {
        0 => ([64, 0, prefix, 1], port).into(),
        1 => ([0x2001, 0xdb8, prefix.into(), 0, 0, 0, 0, 1], port).into(),
        2 => tab_address(&[number; 16], [64, 0, prefix, 1].into()),
        _ => ([10, 0, prefix, 1], port).into(),
    }
}

/// Nobody connects. Every reply must be one that a viewer can read.
#[derive(Default)]
struct Callers {
    cookies: BTreeMap<SocketAddr, u64>,
    sent: u64,
}

impl Net for Callers {
    fn key(&self) -> PeerKey {
        PeerKey([1; 32])
    }

    fn sent(&self) -> u64 {
        self.sent
    }

    fn connect(&mut self, _: PeerAddress) -> Option<ConnectionId> {
        None
    }

    fn punch(&mut self, _: SocketAddr) {}

    fn close(&mut self, _: ConnectionId) {}

    fn address(&self, _: ConnectionId) -> SocketAddr {
        unreachable!("there are no connections")
    }

    fn send_truncated(&mut self, _: ConnectionId, _: &[u8], _: usize) {}

    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        assert!(payload.len() <= MAX_MESSAGE);
        self.sent += payload.len() as u64;
        match TrackerMessage::parse(payload).unwrap() {
            TrackerMessage::Cookie { cookie, .. } => _ = self.cookies.insert(to, cookie),
            TrackerMessage::Introduction(it) if is_tab(to) => {
                // A page that has no core yet checks whatever its core would have allowed.
                let mut policy = LanPolicy { trackers: vec![to], ..LanPolicy::default() };
                policy.home.note(to);
                let mut addresses = it.theirs.candidates.iter().filter(|it| it.is_address());
                assert!(addresses.all(|candidate| policy.may_check(candidate, it.peer, to)));
            }
            _ => {}
        }
    }
}

struct Broadcast {
    origin: Origin,
    net: Callers,
    totals: ScreenTotals,
    now: Instant,
}

impl Broadcast {
    fn on_air() -> Self {
        let (now, (net, totals)) = (Instant::ZERO, Default::default());
        let mut broadcast = Self { origin: crate::origin(0, 100, now), net, totals, now };
        broadcast.origin.set_edge_budget(Some(EDGE_BUDGET));
        broadcast.run(WARM_UP_STEPS);
        broadcast
    }

    /// Two renditions go on, and all that the dashboard shows is worked out.
    fn run(&mut self, steps: u8) {
        let Self { origin, net, totals, now } = self;
        for _ in 0..steps {
            *now += STEP;
            origin.ingest_rendition(*now, 0, *now, &[0; 8 * 188], true);
            origin.ingest_rendition(*now, 1, *now, &[0; 4 * 188], true);
            while let Some(generation) = origin.poll_record() {
                origin.recorded(generation.id());
            }
            origin.on_timer(*now, net);
        }
        let sample = origin.poll_screens(*now);
        let _ = (ScreenFigures::of(&sample.respondents), totals.add(&sample), origin.audience());
        assert!(origin.edge_stats(Server::Edge).granted <= EDGE_BUDGET);
    }

    /// Says `request` with the right versions, and again if that brings a new cookie.
    fn ask(&mut self, from: SocketAddr, request: &[u8]) {
        let mut request = request.to_vec();
        request.resize(request.len().max(COOKIE.end), 0);
        request[VERSIONS].fill(Versions::SUPPORTED.newest);
        for _ in 0..2 {
            let cookie = self.net.cookies.get(&from).copied();
            request[COOKIE].copy_from_slice(&cookie.unwrap_or(0).to_be_bytes());
            with_distance([&[4], &request[..]].concat(), STEP);
            self.origin.on_unconnected(self.now, from, &request, &mut self.net);
            if self.net.cookies.get(&from).copied() == cookie {
                break;
            }
        }
    }
}

/// The input is a list of requests, each from one or many callers, and of waits. Whatever they
/// claim, the origin does not panic, nor lease more than the edge's budget.
pub fn tracker(input: &[u8]) {
    let _stand_ins = crate::QUICK.enter();
    let (mut broadcast, mut script) = (Broadcast::on_air(), Script(input));
    for _ in 0..MAX_DEEDS {
        if script.is_over() || broadcast.now - Instant::ZERO > MAX_TIME {
            break;
        }
        match script.byte() {
            steps @ ..64 => broadcast.run(steps),
            deed => {
                let (first, request) = (script.byte(), script.bytes());
                for nth in 0..=deed % 32 {
                    broadcast.ask(caller(first.wrapping_add(nth.wrapping_mul(7))), request);
                }
            }
        }
    }
    broadcast.run(1);
}

/// The input is a list of POSTs. Each follows the steps to wait, its caller's number and its length.
/// Whatever their cards say, the origin does not panic, nor aim a browser where it may not look.
pub fn post(input: &[u8]) {
    let _stand_ins = crate::QUICK.enter();
    let (mut broadcast, mut script) = (Broadcast::on_air(), Script(input));
    while !script.is_over() && broadcast.now - Instant::ZERO < MAX_TIME {
        broadcast.run(script.byte() % 16);
        let (ip, len) = (caller(script.byte() & !8).ip(), script.below(Post::MAX_LEN));
        let body = script.0.split_off(..len.min(script.0.len())).unwrap_or_default();
        let Some(post) = Post::parse(body) else { continue };
        let Broadcast { origin, net, now, .. } = &mut broadcast;
        let spelt_out = |part: &&[u8]| {
            let datagram = str::from_utf8(part).ok().and_then(head_start::datagram_for);
            with_distance(datagram.unwrap_or_else(|| part.to_vec()), STEP)
        };
        let datagrams = Vec::from_iter(post.parts.iter().map(spelt_out));
        let mut mailbox = Mailbox::default();
        mailbox.on_post(*now, post.hold, &datagrams);
        for datagram in &datagrams {
            if let Some(payload) = unconnected_payload(datagram) {
                origin.on_unconnected(*now, tab_address(&post.secret, ip), payload, net);
            }
            mailbox.on_handled();
        }
        assert!(mailbox.due() <= *now + Post::MAX_HOLD);
    }
}
