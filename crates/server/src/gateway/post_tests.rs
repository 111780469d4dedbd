//! Browsers post to a real tracker, through a gateway of several threads.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use swarmcast_node::{Driver, Udp, WebRtc, clock};
use swarmcast_proto::connection::{NodeConfig, unconnected_datagram};
use swarmcast_proto::webrtc::{Post, parts, tab_address};
use swarmcast_proto::wire::{Announcement, Card, Deck, Description, RequestHeader, TrackerMessage};
use swarmcast_proto::{Params, PeerKey, Rate, StreamKey, TimeDelta, Tracker, TrackerConfig};

use super::{Callers, Gateway, GatewayConfig};

/// A tracker, which runs for as long as this is held.
pub(super) struct Server {
    pub address: SocketAddr,
    _alive: Arc<()>,
}

impl Server {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, budget) = (listener.local_addr().unwrap(), Rate::kbps(500_000));
        let udp = Udp::bind((address.ip(), 0).into()).unwrap();
        let mut socket = WebRtc::new(udp, 0, Some(budget)).unwrap();
        let callers = Callers { trusted_proxies: vec![address.ip().into()], ..Callers::default() };
        let (status, tls, page, objects) = Default::default();
        Gateway::open(&mut socket, GatewayConfig { listener, status, tls, page, objects, callers })
            .unwrap();
        let (stream, seed, params) = (StreamKey([1; 32]), [2; 32], &Params::DEFAULT);
        let config = TrackerConfig { stream, budget, paid: false, wall_clock: 0, seed, params };
        let alive = Arc::new(());
        let owner = Arc::downgrade(&alive);
        thread::spawn(move || {
            let node = NodeConfig { stream, seed, cap: None, max_connections: 0 };
            let mut driver = Driver::new(Tracker::new(config, clock::now()), node, socket);
            while owner.strong_count() > 0 {
                driver.turn(swarmcast_proto::Instant::NEVER, |_, _| {}).unwrap();
            }
        });
        Self { address, _alive: alive }
    }
}

/// One connection of the browser with this number.
struct Browser(u8, BufReader<TcpStream>);

impl Browser {
    fn connect(server: &Server, number: u8) -> Self {
        let stream = TcpStream::connect(server.address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        Self(number, BufReader::new(stream))
    }

    fn address(&self) -> SocketAddr {
        tab_address(&[self.0; 16], [64, 0, self.0, 1].into())
    }

    fn send(&mut self, body: &[u8]) -> &mut Self {
        let (number, len) = (self.0, body.len());
        let head = format!(
            "POST /signal HTTP/1.1\r\nx-forwarded-for: 64.0.{number}.1\r\ncontent-length: {len}\r\n\r\n"
        );
        self.1.get_mut().write_all(&[head.as_bytes(), body].concat()).unwrap();
        self
    }

    fn post(&mut self, hold: TimeDelta, messages: &[TrackerMessage]) -> &mut Self {
        let datagrams = Vec::from_iter(messages.iter().map(|it| unconnected_datagram(&it.write())));
        let parts = datagrams.iter().map(Vec::as_slice).collect();
        self.send(&Post { secret: [self.0; 16], hold, parts }.write())
    }

    fn response(&mut self) -> (u16, Vec<u8>) {
        let head = Vec::from_iter(
            (&mut self.1).lines().map(Result::unwrap).take_while(|it| !it.is_empty()),
        );
        assert!(head.iter().any(|it| it == "access-control-allow-origin: *"), "{head:?}");
        let len = head.iter().find_map(|it| it.strip_prefix("content-length: ")).unwrap();
        let mut body = vec![0; len.parse().unwrap()];
        self.1.read_exact(&mut body).unwrap();
        (head[0][9..12].parse().unwrap(), body)
    }

    fn reply(&mut self) -> Vec<TrackerMessage> {
        let (status, body) = self.response();
        assert_eq!(status, 200);
        parts(&body).unwrap().iter().map(|it| TrackerMessage::parse(&it[1..]).unwrap()).collect()
    }

    /// Shows a deck of one card, and then the request that goes with it.
    fn call(&mut self, is_for_children: bool) -> Vec<TrackerMessage> {
        let (ufrag, password) = (format!("tab{}", self.0), "secret".into());
        let description = Description { ufrag, password, fingerprint: [0; 32], candidates: vec![] };
        let cards = vec![Card { number: 0, description }];
        let deck = TrackerMessage::Deck(Deck { is_for_children, cards, ..Deck::default() }.into());
        let (token, upload_lanes) = (self.0.into(), Some(99));
        let header = RequestHeader { token, admitted: true, upload_lanes, ..Default::default() };
        let offer =
            Announcement { key: PeerKey([1; 32]), room: 9, defaulter: None, headcount: None };
        let request = match is_for_children {
            true => TrackerMessage::Announce(header, offer),
            false => TrackerMessage::PeerRequest(header, 12),
        };
        self.post(TimeDelta::ZERO, &[deck, request]).reply()
    }
}

fn introduced(reply: &[TrackerMessage]) -> Vec<(SocketAddr, &str)> {
    let introductions = reply.iter().filter_map(|message| match message {
        TrackerMessage::Introduction(it) => Some((it.peer, it.theirs.ufrag.as_str())),
        _ => None,
    });
    introductions.collect()
}

#[test]
fn a_child_has_its_parents_card_in_one_reply_and_the_parent_has_the_childs_listening_or_not() {
    for is_listening in [true, false] {
        let server = Server::start();
        let [mut parent, mut child] = [1, 2].map(|it| Browser::connect(&server, it));
        parent.call(true);
        if is_listening {
            parent.post(Post::MAX_HOLD, &[]);
        }
        let reply = child.call(false);
        assert_eq!(introduced(&reply), [(parent.address(), "tab1")]);
        assert!(matches!(reply.last(), Some(TrackerMessage::PeerResponse(_))));
        if !is_listening {
            // A proxy may take each request to the gateway on a new connection.
            parent = Browser::connect(&server, 1);
            parent.post(TimeDelta::ZERO, &[]);
        }
        assert_eq!(introduced(&parent.reply()), [(child.address(), "tab2")]);
    }
}

#[test]
fn a_newer_post_ends_one_that_is_held_and_one_that_hears_nothing_ends_with_its_hold() {
    let server = Server::start();
    let [mut old, mut new] = [1, 1].map(|it| Browser::connect(&server, it));
    old.post(Post::MAX_HOLD, &[]);
    let held = thread::spawn(move || old.reply());
    while !held.is_finished() {
        assert_eq!(new.post(TimeDelta::millis(50), &[]).reply(), []);
    }
    assert_eq!(held.join().unwrap(), []);
}

#[test]
fn a_bad_body_is_refused_with_a_reason_and_the_next_caller_is_served() {
    let server = Server::start();
    let body = |parts: &[&[u8]]| {
        Post { secret: [1; 16], hold: TimeDelta::ZERO, parts: parts.into() }.write()
    };
    let whole = body(&[b"start"]);
    let bad: [(&[u8], u16); 8] = [
        (&[], 400),
        (&whole[..17], 400),
        (&whole[..whole.len() - 1], 400),
        (&body(&[&[]]), 400),
        (&body(&[&[9, 0, 0]]), 400),
        (&body(&[&[4; Post::MAX_PART_LEN + 1]]), 400),
        (&body(&[&[4, 0][..]; Post::MAX_PARTS + 1]), 400),
        (&[0; Post::MAX_LEN + 1], 413),
    ];
    for (body, status) in bad {
        assert_eq!(Browser::connect(&server, 1).send(body).response().0, status, "{body:?}");
    }
    let nonsense = body(&[b"later", &[4, 45, 0xff], &[4, 46], &[15]]);
    assert_eq!(Browser::connect(&server, 1).send(&nonsense).reply(), []);
    assert!(!Browser::connect(&server, 1).call(false).is_empty());
}
