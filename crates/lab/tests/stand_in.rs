//! The stand-ins cost what the real cryptography costs, and refuse what it refuses.

use std::net::SocketAddr;

use swarmcast_lab::stand_in::{StandInCipher, StandInSignatures};
use swarmcast_proto::connection::{Cipher, Node, NodeConfig, Noise, Outbox};
use swarmcast_proto::simulation::Fidelity;
use swarmcast_proto::{
    ConnectionId, Instant, Net, PeerAddress, PeerKey, Role, SigningKey, StreamKey,
};

/// Dials on its timer. Each end answers a message with a shorter one, and closes on an empty one.
#[derive(Default)]
struct Countdown {
    connects: Option<PeerAddress>,
    heard: Vec<usize>,
}

impl Role for Countdown {
    fn should_accept(&self, _: SocketAddr) -> bool {
        true
    }

    fn on_accepted(&mut self, _: Instant, conn: ConnectionId, net: &mut impl Net) {
        net.punch(net.address(conn));
    }

    fn on_connected(
        &mut self,
        _: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        net: &mut impl Net,
    ) {
        assert_eq!(reflexive_address, address(0));
        net.send_truncated(conn, &[7; 3], 100);
    }

    fn on_closed(&mut self, _: Instant, conn: ConnectionId, net: &mut impl Net) {
        net.send_unconnected(net.address(conn), b"bye");
    }

    fn on_message(&mut self, _: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        self.heard.push(message.len());
        match message {
            [7, shorter @ ..] => net.send(conn, shorter),
            _ => net.close(conn),
        }
    }

    fn on_unconnected(&mut self, _: Instant, _: SocketAddr, _: &[u8], _: &mut impl Net) {}

    fn on_timer(&mut self, _: Instant, net: &mut impl Net) {
        self.connects.take().and_then(|contact| net.connect(contact));
    }

    fn next_timer(&self) -> Instant {
        Instant::NEVER
    }
}

fn address(node: usize) -> SocketAddr {
    ([192, 0, 2, 1], 7000 + node as u16).into()
}

/// What each datagram of a whole conversation is charged, and what each end heard.
fn converse<C: Cipher>() -> (Vec<usize>, [Vec<usize>; 2]) {
    let mut nodes = [1, 2].map(|seed| {
        let config = NodeConfig {
            stream: StreamKey([1; 32]),
            seed: [seed; 32],
            cap: None,
            max_connections: 8,
        };
        Node::<_, C>::new(Countdown::default(), config, Instant::ZERO)
    });
    nodes[0].role_mut().connects = Some(PeerAddress { address: address(1), key: nodes[1].key() });
    let (mut out, mut charges, mut sender) = (Outbox::default(), Vec::new(), 0);
    nodes[0].handle_timer(Instant::ZERO, &mut out);
    while !out.is_empty() {
        for transmit in std::mem::take(&mut out).iter() {
            charges.push(transmit.ip_len());
            let mut datagram = transmit.datagram.to_vec();
            nodes[1 - sender].handle_datagram(
                Instant::ZERO,
                address(sender),
                &mut datagram,
                &mut out,
            );
        }
        sender = 1 - sender;
    }
    assert_eq!(nodes[0].sent() + nodes[1].sent(), charges.iter().sum::<usize>() as u64);
    (charges, nodes.map(|node| node.role().heard.clone()))
}

#[test]
fn a_conversation_is_charged_the_same_with_either_cipher() {
    let expected = (vec![97, 107, 153, 74, 74, 52, 51, 50, 50, 32], [vec![2, 0], vec![3, 1]]);
    assert_eq!(converse::<Noise>(), expected);
    assert_eq!(converse::<StandInCipher>(), expected);
}

fn refuses_mix_ups<C: Cipher>() {
    let [viewer, parent] = [1, 2].map(|seed| C::new([seed; 32], StreamKey([1; 32])));
    let (_, for_another_key) = viewer.connect([3; 32], PeerKey([9; 32]), [0; 4]).unwrap();
    assert!(parent.answer([4; 32], &for_another_key, [0; 22]).is_none());

    let (mut connect, hello) = viewer.connect([3; 32], parent.key(), [1, 2, 3, 4]).unwrap();
    assert!(C::new([2; 32], StreamKey([9; 32])).answer([4; 32], &hello, [0; 22]).is_none());
    let (down, heard, answer) = parent.answer([4; 32], &hello, [5; 22]).unwrap();
    let (another_session, ..) = parent.answer([6; 32], &hello, [5; 22]).unwrap();
    let (mut another_dial, _) = viewer.connect([7; 32], parent.key(), [1, 2, 3, 4]).unwrap();
    assert!(C::finish(&mut another_dial, &answer).is_none());
    let (up, told) = C::finish(&mut connect, &answer).unwrap();
    assert_eq!((heard, told), ([1, 2, 3, 4], [5; 22]));

    let mut tag = vec![0; C::CARRIED_TAG_LEN];
    C::seal(&up, 8, b"", &mut [], &mut tag);
    let opens = |session, counter| C::open(session, counter, b"", &mut [], &tag);
    assert!(opens(&down, 8));
    assert!(!opens(&down, 9) && !opens(&up, 8) && !opens(&another_session, 8));
}

#[test]
fn both_ciphers_refuse_another_key_stream_dial_session_direction_or_counter() {
    refuses_mix_ups::<Noise>();
    refuses_mix_ups::<StandInCipher>();
}

#[test]
fn a_simulated_link_fits_in_a_cache_line() {
    assert_eq!(Node::<Countdown, StandInCipher>::BYTES_PER_CONNECTION, 64);
}

#[test]
fn both_schemes_refuse_a_signature_after_any_change() {
    let [key, other] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    for signatures in [None, Some(&StandInSignatures as _)] {
        let _scheme = Fidelity { signatures, ..Fidelity::REAL }.enter();
        let (message, stream) = ([0; 67], key.stream());
        let signature = key.sign(&message);
        assert!(stream.verify(&message, &signature));
        assert!(!other.stream().verify(&message, &signature));
        for place in 0..message.len() {
            let (mut changed, mut forged) = (message, signature);
            changed[place] ^= 0x80;
            forged[place % 64] ^= 1;
            assert!(!stream.verify(&changed, &signature));
            assert!(!stream.verify(&message[..place], &signature));
            assert!(!stream.verify(&message, &forged));
        }
    }
}
