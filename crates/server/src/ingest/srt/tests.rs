//! A scripted caller against the listener, on virtual time. Real libsrt meets it in the tests of the command.

use std::iter;

use aes_kw::{KeyInit, KwAes128};
use ring::pbkdf2;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::keys::Keys;
use super::listener::Refusal;
use super::packet::{self, Control, Handshake, Kind, Packet, SEQ_MASK, extension, words};
use super::*;

const PASSPHRASE: &str = "the-passphrase";
const CAP: Rate = Rate::kbps(12_000);
/// Sequence numbers wrap in every test.
const FIRST_SEQ: u32 = SEQ_MASK - 1;

fn host(number: u8) -> SocketAddr {
    ([64, 0, number, 1], 5_000).into()
}

/// A key material message. Each `draw` has a salt and a key of its own.
fn key_message(passphrase: &str, draw: u8, parity: u8) -> Vec<u8> {
    let (salt, mut wrapping_key, mut wrapped) = ([draw; 16], [0; 16], [0; 24]);
    let (algorithm, iterations) = (pbkdf2::PBKDF2_HMAC_SHA1, 2_048.try_into().unwrap());
    pbkdf2::derive(algorithm, iterations, &salt[8..], passphrase.as_bytes(), &mut wrapping_key);
    KwAes128::new(&wrapping_key.into()).wrap_key(&[!draw; 16], &mut wrapped).unwrap();
    [&[0x12, 0x20, 0x29, parity, 0, 0, 0, 0, 2, 0, 2, 0, 0, 0, 4, 4][..], &salt, &wrapped].concat()
}

fn extensions(key_message: &[u8]) -> Vec<u8> {
    [live_options(), extension(packet::KMREQ, key_message)].concat()
}

fn live_options() -> Vec<u8> {
    extension(packet::HSREQ, &words(&[0x01_05_01, 0xbf, 120 << 16]))
}

fn handshake(version: u32, handshake_type: u32, cookie: u32, extensions: &[u8]) -> Vec<u8> {
    let request = Handshake {
        version,
        extension_field: 3,
        first_seq: FIRST_SEQ,
        mtu: 1_500,
        window: 8_192,
        handshake_type,
        socket_id: 77,
        cookie,
        peer_address: [0; 4],
        extensions,
    };
    request.control().encode(0, 0)
}

fn handshake_in(event: &Event) -> Option<Handshake<'_>> {
    let Event::Send(_, datagram) = event else { return None };
    Handshake::parse(Packet::parse(datagram)?.body)
}

struct Rig {
    listener: Listener,
    now: Instant,
}

struct Encoder {
    address: SocketAddr,
    listener_id: u32,
    keys: Keys,
}

impl Encoder {
    /// Its packet number `nth`, which holds that number. In counter mode, decrypting is encrypting.
    fn data(&self, nth: u8, key: u8) -> Vec<u8> {
        let seq = (FIRST_SEQ + u32::from(nth)) & SEQ_MASK;
        let header = words(&[seq, 0xc000_0001 | u32::from(key) << 27, 0, self.listener_id]);
        [header, self.keys.decrypt(seq, key, &[nth; 4]).unwrap_or(vec![nth; 4])].concat()
    }
}

impl Rig {
    fn new() -> Self {
        let listener = Listener::new(
            PASSPHRASE.into(),
            UsedHandshakes::default(),
            [1; 32],
            Egress::new(Some(CAP)),
        );
        Self { listener, now: clock::now() + TimeDelta::secs(1) }
    }

    fn send(&mut self, from: SocketAddr, datagram: &[u8]) -> Vec<Event> {
        self.listener.handle_datagram(self.now, self.now, from, datagram);
        iter::from_fn(|| self.listener.poll_event()).collect()
    }

    fn wait(&mut self, ms: i64) -> Vec<Event> {
        for _ in 0..ms / 10 {
            self.now += TimeDelta::millis(10);
            self.listener.handle_idle(self.now);
        }
        iter::from_fn(|| self.listener.poll_event()).collect()
    }

    fn cookie(&mut self, from: SocketAddr) -> u32 {
        let replies = self.send(from, &handshake(4, packet::INDUCTION, 0, &[]));
        replies.iter().find_map(handshake_in).expect("an induction is answered").cookie
    }

    fn call(&mut self, from: SocketAddr, version: u32, extensions: &[u8]) -> Vec<Event> {
        let cookie = self.cookie(from);
        self.send(from, &handshake(version, packet::CONCLUSION, cookie, extensions))
    }

    fn connect(&mut self, address: SocketAddr, draw: u8) -> Encoder {
        let message = key_message(PASSPHRASE, draw, 1);
        let events = self.call(address, 5, &extensions(&message));
        assert!(events.contains(&Event::Connected(address)), "{events:?}");
        let listener_id = events.iter().find_map(handshake_in).unwrap().socket_id;
        Encoder { address, listener_id, keys: Keys::unwrap(&message, PASSPHRASE).unwrap() }
    }

    /// Sends these packets, and returns the numbers of those that come out.
    fn publish(&mut self, encoder: &Encoder, numbers: &[u8]) -> Vec<u8> {
        let send = |&nth| self.send(encoder.address, &encoder.data(nth, 1));
        payloads(&numbers.iter().flat_map(send).collect::<Vec<_>>())
    }
}

fn payloads(events: &[Event]) -> Vec<u8> {
    let number = |event: &Event| match event {
        Event::Payload(_, (_, bytes)) => Some(bytes[0]),
        _ => None,
    };
    events.iter().filter_map(number).collect()
}

fn bodies_sent(events: &[Event], wanted: u32) -> Vec<&[u8]> {
    let packets = events.iter().filter_map(|event| match event {
        Event::Send(_, datagram) => Packet::parse(datagram),
        _ => None,
    });
    let is_wanted =
        |kind| matches!(kind, Kind::Control { control_type, .. } if control_type == wanted);
    packets.filter(|it| is_wanted(it.kind)).map(|it| it.body).collect()
}

#[test]
fn no_handshake_without_fresh_proof_of_the_passphrase_displaces_the_encoder() {
    let mut rig = Rig::new();
    let encoder = rig.connect(host(1), 1);
    let recorded = key_message(PASSPHRASE, 1, 1);
    let mut resalted = recorded.clone();
    resalted[16] ^= 1;
    let attempts = [
        (4, Vec::new(), Refusal::OldVersion),
        (4, extensions(&key_message(PASSPHRASE, 2, 1)), Refusal::OldVersion),
        (5, live_options(), Refusal::NoPassphrase),
        (5, extensions(&[]), Refusal::WrongPassphrase),
        (5, extensions(&key_message("another-passphrase", 2, 1)), Refusal::WrongPassphrase),
        (5, extensions(&recorded), Refusal::Replay),
        (5, extensions(&resalted), Refusal::Replay),
    ];
    for (nth, (version, extensions, why)) in (0..).zip(attempts) {
        rig.wait(100);
        assert!(rig.call(host(2), version, &extensions).contains(&Event::Refused(host(2), why)));
        assert_eq!(rig.publish(&encoder, &[nth]), [nth], "{why}");
    }
}

#[test]
fn a_cookie_is_good_only_for_the_address_that_was_sent_it() {
    let mut rig = Rig::new();
    let (cookie, proof) = (rig.cookie(host(1)), extensions(&key_message(PASSPHRASE, 1, 1)));
    let conclusion = handshake(5, packet::CONCLUSION, cookie, &proof);
    assert_eq!(rig.send(host(2), &conclusion), []);
    let accepted = rig.send(host(1), &conclusion);
    assert!(accepted.contains(&Event::Connected(host(1))));
    assert_eq!(rig.send(host(1), &conclusion)[..], accepted[..1], "a lost reply is sent again");
}

#[test]
fn only_an_encoders_own_encrypted_packets_are_published_as_its_stream() {
    let mut rig = Rig::new();
    let (old, new) = (rig.connect(host(1), 1), rig.connect(host(2), 2));
    let mut misaddressed = new.data(0, 1);
    misaddressed[15] ^= 1;
    let forged = [
        (new.address, old.data(0, 1)),
        (old.address, new.data(0, 1)),
        (new.address, new.data(0, 0)),
        (new.address, new.data(0, 2)),
        (new.address, misaddressed),
    ];
    for (from, datagram) in forged {
        assert_eq!(payloads(&rig.send(from, &datagram)), [0_u8; 0]);
    }
    for encoder in [old, new] {
        let events = rig.send(encoder.address, &encoder.data(0, 1));
        assert_eq!(payloads(&events), [0]);
        assert!(events.contains(&Event::Payload(encoder.address, (rig.now, vec![0; 4]))));
    }
}

#[test]
#[should_panic = "known issue"]
fn a_packet_that_was_altered_on_its_way_is_not_published() {
    let mut rig = Rig::new();
    let encoder = rig.connect(host(1), 1);
    assert_eq!(rig.publish(&encoder, &[0]), [0]);
    // In counter mode, flipping bits of the ciphertext flips the same bits of the video.
    let mut altered = encoder.data(1, 1);
    altered[16] ^= 0x40;
    let published = payloads(&rig.send(encoder.address, &altered));
    assert_eq!(published, [0_u8; 0], "known issue: SRT does not authenticate packets");
}

#[test]
#[should_panic = "known issue"]
fn a_recorded_handshake_is_refused_by_an_origin_that_has_lost_its_disk() {
    Rig::new().connect(host(1), 1);
    let recorded = extensions(&key_message(PASSPHRASE, 1, 1));
    let is_accepted = Rig::new().call(host(2), 5, &recorded).contains(&Event::Connected(host(2)));
    assert!(!is_accepted, "known issue: the handshake has no challenge");
}

#[test]
fn new_keys_are_taken_only_under_the_passphrase() {
    let mut rig = Rig::new();
    let mut encoder = rig.connect(host(1), 1);
    for (passphrase, is_taken) in [("another-passphrase", false), (PASSPHRASE, true)] {
        let message = key_message(passphrase, 2, 2);
        encoder.keys = Keys::unwrap(&message, passphrase).unwrap();
        let request = Control::new(packet::KEY_REQUEST, message).encode(0, encoder.listener_id);
        let replies = rig.send(encoder.address, &request);
        assert_eq!(bodies_sent(&replies, packet::KEY_RESPONSE).len(), usize::from(is_taken));
        assert_eq!(payloads(&rig.send(encoder.address, &encoder.data(0, 2))) == [0], is_taken);
    }
}

#[test]
fn the_keys_of_an_earlier_connection_are_not_taken_as_new_keys() {
    let mut rig = Rig::new();
    let (_, encoder) = (rig.connect(host(1), 1), rig.connect(host(2), 2));
    for (draw, is_taken) in [(1, false), (2, true)] {
        let request = Control::new(packet::KEY_REQUEST, key_message(PASSPHRASE, draw, 1));
        let replies = rig.send(encoder.address, &request.encode(0, encoder.listener_id));
        assert_eq!(bodies_sent(&replies, packet::KEY_RESPONSE).len(), usize::from(is_taken));
        assert_eq!(rig.publish(&encoder, &[draw - 1]), [draw - 1]);
    }
}

#[test]
fn lost_packets_are_asked_for_and_skipped_only_after_the_latency() {
    let mut rig = Rig::new();
    let encoder = rig.connect(host(1), 1);
    assert_eq!(rig.publish(&encoder, &[0, 3, 5]), [0]);
    let events = rig.wait(400);
    let reports = bodies_sent(&events, packet::NAK);
    assert!(reports.len() > 1 && reports.iter().all(|it| *it == words(&[u32::MAX, 0, 2])));
    assert_eq!(rig.publish(&encoder, &[2, 1, 0, 1]), [1, 2, 3]);
    assert_eq!(payloads(&rig.wait(90)), [0_u8; 0]);
    let events = rig.wait(100);
    assert_eq!(payloads(&events), [5]);
    assert!(bodies_sent(&events, packet::ACK).last().unwrap().starts_with(&words(&[4])));
    assert!(rig.wait(5_000).contains(&Event::Disconnected(host(1))));
}

#[test]
fn an_encoder_is_told_to_keep_its_packets_for_four_seconds() {
    let events = Rig::new().call(host(1), 5, &extensions(&key_message(PASSPHRASE, 1, 1)));
    let options = events.iter().find_map(handshake_in).unwrap().extension(packet::HSRSP);
    assert!(options.unwrap().ends_with(&words(&[4_000 << 16 | 4_000])));
}

#[test]
fn a_packet_that_was_sent_again_while_the_origin_stood_still_is_not_given_up() {
    let mut rig = Rig::new();
    let encoder = rig.connect(host(1), 1);
    assert_eq!(rig.publish(&encoder, &[0, 2]), [0]);
    rig.now += TimeDelta::secs(2);
    assert_eq!(rig.publish(&encoder, &[3, 1]), [1, 2, 3]);
}

#[test]
fn nor_is_one_that_the_encoder_could_not_send_again_while_it_stood_still() {
    let mut rig = Rig::new();
    let encoder = rig.connect(host(1), 1);
    assert_eq!(rig.publish(&encoder, &[0, 2]), [0]);
    let answer = Control { control_type: packet::ACKACK, argument: 1, body: Vec::new() };
    rig.send(encoder.address, &answer.encode(0, encoder.listener_id));
    assert_eq!(payloads(&rig.wait(3_000)), [0_u8; 0]);
    assert_eq!(rig.publish(&encoder, &[1]), [1, 2]);
}

#[test]
fn a_loss_is_blamed_on_the_encoder_only_if_it_says_that_it_threw_packets_away() {
    use super::listener::Loss;
    let mut rig = Rig::new();
    let encoder = rig.connect(host(1), 1);
    rig.publish(&encoder, &[0, 2]);
    assert!(rig.wait(600).contains(&Event::Lost(host(1), Loss::OnTheWay)));
    rig.publish(&encoder, &[4]);
    let notice = Control::new(packet::DROP_REQUEST, words(&[1, 1]));
    rig.send(encoder.address, &notice.encode(0, encoder.listener_id));
    assert!(rig.wait(600).contains(&Event::Lost(host(1), Loss::Discarded)));
}

#[test]
fn a_flood_of_handshakes_is_answered_within_the_budget_and_an_encoder_still_connects() {
    let (mut rig, mut sent, mut checked) = (Rig::new(), 0, 0);
    let guess = extensions(&key_message("another-passphrase", 9, 1));
    let conclusion = handshake(5, packet::CONCLUSION, rig.cookie(host(2)), &guess);
    let flood = [handshake(4, packet::INDUCTION, 0, &[]), conclusion];
    for datagram in flood.iter().cycle().take(3 * 50_000) {
        rig.now += TimeDelta::micros(20);
        for event in rig.send(host(2), datagram) {
            match event {
                Event::Send(_, reply) => sent += reply.len() as u64 + 28,
                _ => checked += 1,
            }
        }
    }
    assert!((1..CAP.bytes_in(TimeDelta::secs(3)) / 2).contains(&sent), "{sent}");
    assert!((1..300).contains(&checked), "{checked}");
    rig.connect(host(1), 1);
}

#[test]
fn packets_that_wait_behind_a_lost_one_are_passed_on_when_the_encoder_leaves() {
    let mut rig = Rig::new();
    let encoder = rig.connect(host(1), 1);
    assert_eq!(rig.publish(&encoder, &[0, 2, 3]), [0]);
    let shutdown = Control::new(packet::SHUTDOWN, words(&[0])).encode(0, encoder.listener_id);
    let events = rig.send(encoder.address, &shutdown);
    assert_eq!(
        (payloads(&events), events.last()),
        (vec![2, 3], Some(&Event::Disconnected(host(1))))
    );
}

/// An encoder with AES-GCM, at a listener that takes nothing else.
mod gcm {
    use ring::aead::Aad;

    use super::*;

    const VERSION: u32 = 0x01_05_04;

    fn rig(secret: u8) -> Rig {
        let (used, egress) = (UsedHandshakes::default(), Egress::new(Some(CAP)));
        let mut listener = Listener::new(PASSPHRASE.into(), used, [secret; 32], egress);
        listener.cipher = Cipher::Gcm;
        Rig { listener, ..Rig::new() }
    }

    fn offer(version: u32, cipher: Cipher) -> Vec<u8> {
        let mut message = key_message(PASSPHRASE, 1, 1);
        message[8] = cipher as u8;
        let options = extension(packet::HSREQ, &words(&[version, 0xbf, 120 << 16]));
        [options, extension(packet::KMREQ, &message)].concat()
    }

    fn connect(rig: &mut Rig) -> Encoder {
        let events = rig.call(host(1), 5, &offer(VERSION, Cipher::Gcm));
        assert!(events.contains(&Event::Connected(host(1))), "{events:?}");
        let listener_id = events.iter().find_map(handshake_in).unwrap().socket_id;
        let keys = Keys::unwrap(&key_message(PASSPHRASE, 1, 1), PASSPHRASE).unwrap();
        Encoder { address: host(1), listener_id, keys }
    }

    fn sealed(encoder: &Encoder, nth: u8) -> Vec<u8> {
        let (header, mut body) = (encoder.data(nth, 1)[..16].to_vec(), vec![nth; 4]);
        let (key, nonce) = encoder.keys.gcm((FIRST_SEQ + u32::from(nth)) & SEQ_MASK, 1).unwrap();
        key.seal_in_place_append_tag(nonce, Aad::from(&header), &mut body).unwrap();
        [header, body].concat()
    }

    fn published(rig: &mut Rig, datagram: &[u8]) -> Vec<u8> {
        payloads(
            &[rig.send(host(1), datagram), rig.wait(600)].into_iter().flatten().collect::<Vec<_>>(),
        )
    }

    #[test]
    fn no_packet_with_an_altered_bit_is_published() {
        let mut rig = rig(1);
        let encoder = connect(&mut rig);
        assert_eq!(published(&mut rig, &sealed(&encoder, 0)), [0]);
        let (mut real, retransmitted_bit) = (sealed(&encoder, 1), 4 * 8 + 2);
        for bit in (0..8 * real.len()).filter(|&it| it != retransmitted_bit) {
            let mut altered = real.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(payloads(&rig.send(host(1), &altered)), [0_u8; 0]);
        }
        assert_eq!(published(&mut rig, &encoder.data(1, 1)), [0_u8; 0]);
        real[retransmitted_bit / 8] ^= 1 << (retransmitted_bit % 8);
        assert_eq!(published(&mut rig, &real), [1]);
    }

    #[test]
    fn a_handshake_cannot_be_altered_to_a_weaker_cipher() {
        for weaker in [offer(VERSION, Cipher::Ctr), offer(VERSION - 1, Cipher::Gcm)] {
            let refusal = Event::Refused(host(1), Refusal::NotGcm);
            assert!(rig(1).call(host(1), 5, &weaker).contains(&refusal));
        }
        let events = Rig::new().call(host(1), 5, &offer(VERSION, Cipher::Gcm));
        assert!(events.contains(&Event::Refused(host(1), Refusal::UnexpectedGcm)));
    }

    #[test]
    fn a_number_that_repeated_nonces_let_others_forge_counts_only_as_the_stream_passes_it() {
        let mut rig = rig(1);
        let encoder = connect(&mut rig);
        let numbers = [2, 0, 1, 2].map(|nth| published(&mut rig, &sealed(&encoder, nth)));
        assert_eq!(numbers, [vec![], vec![0], vec![1], vec![2]]);
    }

    /// Under one nonce a tag is linear in its packet, so four whose headers cancel give a change that fits any other.
    #[test]
    #[should_panic = "known issue"]
    fn an_encoder_that_was_made_to_repeat_a_nonce_cannot_have_its_packets_altered() {
        let mut rig = rig(1);
        let encoder = connect(&mut rig);
        let mut altered = sealed(&encoder, 0);
        for (seq, byte) in (1 << 16..).zip([1, 2, 4, 8]) {
            let (key, nonce) = encoder.keys.gcm(seq >> 16, 1).unwrap();
            let mut withheld = vec![byte; 4];
            key.seal_in_place_append_tag(nonce, Aad::from(words(&[seq, 0, 0, 0])), &mut withheld)
                .unwrap();
            altered[16..].iter_mut().zip(withheld).for_each(|(ours, theirs)| *ours ^= theirs);
        }
        assert!(published(&mut rig, &altered).is_empty(), "known issue: its tag is good");
    }

    #[test]
    fn a_recording_is_not_published_by_an_origin_that_has_lost_its_disk() {
        let (mut before, mut after) = (rig(1), rig(2));
        let mut recorded = sealed(&connect(&mut before), 0);
        assert_eq!(published(&mut before, &recorded), [0]);
        let listener_id = connect(&mut after).listener_id;
        assert_eq!(published(&mut after, &recorded), [0_u8; 0]);
        recorded[12..16].copy_from_slice(&listener_id.to_be_bytes());
        assert_eq!(published(&mut after, &recorded), [0_u8; 0]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_port_on_every_address_answers_from_the_one_that_was_called() {
    let streams = EncoderDirectory::of_one(PASSPHRASE, Default::default(), Default::default());
    let (any, keys) = (([0, 0, 0, 0], 0).into(), ("", Rig::new().listener.cipher));
    let bound = listen(any, keys, UsedHandshakes::default(), Egress::new(None), streams).unwrap();
    let called = SocketAddr::from(([127, 0, 0, 2], bound.port()));
    let caller = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    caller.set_read_timeout(Some(std::time::Duration::from_millis(250))).unwrap();
    let reply = (0..120).find_map(|_| {
        caller.send_to(&handshake(4, packet::INDUCTION, 0, &[]), called).unwrap();
        caller.recv_from(&mut [0; 1_500]).ok()
    });
    assert_eq!(reply.map(|(_, from)| from), Some(called));
}
