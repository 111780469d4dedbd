//! The UDP port as a browser or a stranger sees it: STUN, signalling, DTLS and SCTP.
//!
//! No input may cause a panic, or a packet to a private address. The targets for DTLS and SCTP
//! first do all that a browser does to reach that layer.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytecodec::EncodeExt;
use dimpl::{Dtls, DtlsCertificate, Output};
use stun_codec::rfc5389::attributes::{MessageIntegrity, Username};
use stun_codec::rfc5389::{Attribute, methods};
use stun_codec::{Message, MessageClass, MessageEncoder, TransactionId};
use swarmcast_node::{Socket, WebRtc};
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::webrtc::{Description, Signalling, Step, tab_address, with_distance};
use swarmcast_proto::{Instant, IpPrefix};

const NODE: ([u8; 4], u16) = ([64, 0, 1, 1], 1);
/// It is both the browser and the peer that passes the browser's offer on.
const STRANGER: ([u8; 4], u16) = ([64, 0, 0, 1], 1);
/// The client's flights in a DTLS handshake, and one more to read the server's last.
const HANDSHAKE_ROUNDS: u8 = 3;

static CLIENT_CONFIG: LazyLock<Arc<dimpl::Config>> = LazyLock::new(Arc::default);
static CERTIFICATE: LazyLock<DtlsCertificate> = LazyLock::new(|| {
    let rcgen::CertifiedKey { cert, signing_key } = rcgen::generate_simple_self_signed([]).unwrap();
    DtlsCertificate { certificate: cert.der().to_vec(), private_key: signing_key.serialize_der() }
});

#[derive(Default)]
struct FakeSocket {
    arriving: Vec<u8>,
    sent: Vec<Vec<u8>>,
}

impl Socket for FakeSocket {
    fn wait(&mut self, _: Duration) -> io::Result<()> {
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        deliver(STRANGER.into(), &mut self.arriving);
        Ok(())
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        for Transmit { to, datagram, .. } in datagrams {
            assert!(IpPrefix::of(to).is_some(), "a stranger had us send to {to}");
            self.sent.push(datagram.to_vec());
        }
    }
}

/// A node that has written to the stranger, and so takes signalling from it.
struct Port(WebRtc<FakeSocket>);

impl Port {
    fn new() -> Self {
        let mut node = WebRtc::new(FakeSocket::default(), 8, None).unwrap();
        node.send([Transmit::new(STRANGER.into(), &[4])].into_iter());
        node.beneath().sent.clear();
        Self(node)
    }

    /// Returns what the node sends on account of `datagram`.
    fn exchange(&mut self, datagram: &[u8]) -> Vec<Vec<u8>> {
        self.0.beneath().arriving = datagram.to_vec();
        self.0.receive(|_, _| {}).unwrap();
        self.0.send(std::iter::empty());
        std::mem::take(&mut self.0.beneath().sent)
    }

    /// A node that has answered an offer and a connectivity check, and so awaits DTLS.
    fn after_ice() -> Self {
        let (now, mut port, mut browser) = (Instant::ZERO, Self::new(), Signalling::new(1));
        let (node, stranger) = (SocketAddr::from(NODE), SocketAddr::from(STRANGER));
        browser.connect(now, node, &[6], Some(stranger));
        browser.poll();
        let (ufrag, password) = ("tab".into(), "secret".into());
        let ours = Description { ufrag, password, fingerprint: [0; 32], candidates: Vec::new() };
        browser.on_described(now, node, ours);
        let Some(Step::Send(_, offer)) = browser.poll() else { panic!("no offer") };
        let answer = port.exchange(&relayed(tab_address(&[1; 16], stranger.ip()), &offer));
        browser.on_signal(now, stranger, &relayed(node, &answer[0]), |_| false);
        let Some(Step::Answered(_, theirs)) = browser.poll() else { panic!("no answer") };
        assert_eq!(port.exchange(&connectivity_check(&theirs)).len(), 1);
        port
    }

    /// Carries datagrams both ways once. Returns whether the client's handshake finished.
    fn pump(&mut self, client: &mut Dtls) -> bool {
        let (mut buffer, mut replies, mut connected) = ([0; 4_096], Vec::new(), false);
        loop {
            match client.poll_output(&mut buffer) {
                Output::Packet(datagram) => replies.extend(self.exchange(datagram)),
                Output::Connected => connected = true,
                Output::Timeout(_) | Output::BufferTooSmall { .. } => break,
                _ => {}
            }
        }
        replies.iter().for_each(|reply| _ = client.handle_packet(reply));
        connected
    }

    fn handshake(&mut self, rounds: u8) -> Dtls {
        let now = std::time::Instant::now();
        let mut client = Dtls::new_12(CLIENT_CONFIG.clone(), CERTIFICATE.clone(), now);
        client.set_active(true);
        client.handle_timeout(now).unwrap();
        let connected = (0..rounds).any(|_| self.pump(&mut client));
        assert!(connected || rounds < HANDSHAKE_ROUNDS, "the handshake did not finish");
        client
    }
}

fn relayed(from: SocketAddr, signal: &[u8]) -> Vec<u8> {
    let mut tracker = Signalling::new(0);
    tracker.on_signal(Instant::ZERO, from, signal, |_| false);
    let Some(Step::Relay(_, signal)) = tracker.poll() else { panic!("not relayed") };
    signal
}

fn connectivity_check(Description { ufrag, password, .. }: &Description) -> Vec<u8> {
    let id = TransactionId::new([1; 12]);
    let mut check = Message::<Attribute>::new(MessageClass::Request, methods::BINDING, id);
    check.add_attribute(Username::new(format!("{ufrag}:tab")).unwrap());
    check.add_attribute(MessageIntegrity::new_short_term_credential(&check, password).unwrap());
    MessageEncoder::new().encode_into_bytes(check).unwrap()
}

/// Splits an input into packets, each behind its length in two bytes.
fn packets(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (len, rest) = input.split_first_chunk()?;
        let packet;
        (packet, input) = rest.split_at(usize::from(u16::from_be_bytes(*len)).min(rest.len()));
        Some(packet)
    })
}

/// One datagram from a stranger.
pub fn stun(input: &[u8]) {
    Port::new().exchange(input);
}

/// One datagram from a tab's WebSocket.
pub fn signal(input: &[u8]) {
    Port::new().exchange(&with_distance(input.to_vec(), swarmcast_proto::TimeDelta::millis(40)));
}

/// Datagrams on a checked path. The first byte says how much of a true handshake comes first.
pub fn dtls(input: &[u8]) {
    let Some((&rounds, input)) = input.split_first() else { return };
    let mut port = Port::after_ice();
    port.handshake(rounds.min(HANDSHAKE_ROUNDS));
    packets(input).for_each(|datagram| _ = port.exchange(datagram));
}

/// Packets inside an established DTLS connection.
pub fn sctp(input: &[u8]) {
    let mut port = Port::after_ice();
    let mut client = port.handshake(HANDSHAKE_ROUNDS);
    for packet in packets(input).filter(|packet| !packet.is_empty()) {
        if client.send_application_data(packet).is_ok() {
            port.pump(&mut client);
        }
    }
}
