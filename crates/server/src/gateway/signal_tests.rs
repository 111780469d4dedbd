//! Tabs that have no cards signal to each other by WebSocket, through a real tracker.

use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use swarmcast_proto::Instant;
use swarmcast_proto::webrtc::{Description, Signalling, Step, tab_address};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::{Message, WebSocket, client};

use super::post_tests::Server;

const PUBLIC: &str = "64.9.9.9:5000";
const PRIVATE: &str = "192.168.1.7:5000";

struct Browser {
    socket: WebSocket<TcpStream>,
    address: SocketAddr,
}

impl Browser {
    fn open(gateway: SocketAddr, secret: u8, ip: &str) -> Self {
        let stream = TcpStream::connect(gateway).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(25))).unwrap();
        let mut request = format!("ws://{gateway}/signal").into_client_request().unwrap();
        request.headers_mut().insert("x-forwarded-for", ip.parse().unwrap());
        let address = tab_address(&[secret; 16], ip.parse().unwrap());
        let mut browser = Self { socket: client(request, stream).unwrap().0, address };
        // It shares a segment with the next message.
        browser.socket.write(Message::binary(vec![secret; 16])).unwrap();
        browser.wait_until_read();
        browser
    }

    fn wait_until_read(&mut self) {
        self.socket.send(Message::Ping(vec![1].into())).unwrap();
        assert_eq!(self.socket.read().unwrap(), Message::Pong(vec![1].into()));
    }

    fn call(&mut self, to: SocketAddr, candidates: &[&str]) {
        self.socket.send(offer(to, candidates).into()).unwrap();
    }

    /// The next message must be what the driver's thread would have made of that offer.
    fn expect_call(&mut self, from: SocketAddr, candidates: &[&str]) {
        let mut tracker = Signalling::new(0);
        tracker.on_signal(Instant::ZERO, from, &offer(self.address, candidates), |_| false);
        let Some(Step::Relay(_, expected)) = tracker.poll() else { panic!("not passed on") };
        assert_eq!(self.socket.read().unwrap(), Message::binary(expected));
    }
}

fn offer(to: SocketAddr, candidates: &[&str]) -> Vec<u8> {
    let mut signalling = Signalling::new(1);
    signalling.connect(Instant::ZERO, to, &[6], Some(([64, 0, 0, 1], 1).into()));
    signalling.poll();
    let parse = |text: &&str| text.parse::<SocketAddr>().unwrap().into();
    let (ufrag, password, candidates) =
        ("tab".into(), "secret".into(), candidates.iter().map(parse).collect());
    signalling.on_described(
        Instant::ZERO,
        to,
        Description { ufrag, password, fingerprint: [0; 32], candidates },
    );
    let Some(Step::Send(_, offer)) = signalling.poll() else { panic!("no offer") };
    offer
}

#[test]
fn signals_pass_between_all_threads_and_private_addresses_only_within_a_home() {
    let server = Server::start();
    let gateway = server.address;
    let home = |number: u8| format!("64.0.1.{}", 1 + number / 2);
    let mut browsers = Vec::from_iter((0..8).map(|it| Browser::open(gateway, it, &home(it))));
    for (from, to) in (0..64).map(|it| (it / 8, it % 8)) {
        let (caller, callee) = (browsers[from].address, browsers[to].address);
        browsers[from].call(callee, &[PUBLIC, PRIVATE]);
        browsers[to]
            .expect_call(caller, if from / 2 == to / 2 { &[PUBLIC, PRIVATE] } else { &[PUBLIC] });
    }
}

#[test]
fn a_flood_of_offers_leaves_room_for_another_prefixs() {
    let server = Server::start();
    let gateway = server.address;
    let [mut parent, mut flooder, mut child] =
        [1, 2, 3].map(|it| Browser::open(gateway, it, &format!("64.0.{it}.1")));
    (0..500).for_each(|_| flooder.call(parent.address, &[]));
    flooder.wait_until_read();
    child.call(parent.address, &[PUBLIC]);
    let len = offer(parent.address, &[]).len();
    let flood =
        std::iter::repeat_with(|| parent.socket.read().unwrap()).take_while(|it| it.len() == len);
    assert!((48..200).contains(&flood.count()));
}

#[test]
fn a_browsers_new_socket_takes_the_place_of_its_old_one_and_a_close_is_answered() {
    let server = Server::start();
    let gateway = server.address;
    let [mut old, mut new, mut child] = [1, 1, 2].map(|it| Browser::open(gateway, it, "64.0.1.1"));
    let ending = old.socket.read().unwrap_err().to_string();
    assert!(ending.contains("reset"), "{ending}");
    child.call(new.address, &[PUBLIC]);
    new.expect_call(child.address, &[PUBLIC]);
    new.socket.close(None).unwrap();
    assert_eq!(new.socket.read().unwrap(), Message::Close(None));
}
