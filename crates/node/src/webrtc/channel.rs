//! One connection to a tab: ICE-lite, then DTLS as its server, then [SCTP](super::sctp) and [SRTP](super::srtp).

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use dimpl::crypto::{CryptoProvider, rust_crypto};
use dimpl::{Config, Dtls, DtlsCertificate, NamedGroup, Output};
use rcgen::{CertificateParams, DnType, KeyPair};
use ring::digest::{SHA256, digest};
use swarmcast_proto::Instant;
use swarmcast_proto::webrtc::{Candidate, Description, Fallback, Route};
use swarmcast_proto::wire::StandingCard;

use super::first_byte::RTP;
use super::sctp::{Association, Phase};
use super::send_queue::SendQueue;
use super::signing_key::RingKeys;
use super::srtp::Srtp;
use super::unproven::CheckedPaths;
use crate::egress::Upkeep;
use crate::{clock, fresh_seed};

/// Room for the longest datagram inside DTLS and SCTP, so that none is ever split.
const RECORD_LIMIT: usize = 1_400;
/// A handshake's flights are repeated this soon. The default of a second would be most of a join.
const FLIGHT_TIMEOUT: Duration = Duration::from_millis(200);
/// Records that may wait for an earlier one. Each takes over 4 kB, however short it was on the wire.
const WAITING_RECORDS: usize = 8;
/// The headers of IPv4, UDP and DTLS, which a control packet's length leaves out.
const CONTROL_OVERHEAD: usize = 65;
/// It ends with the length of the record's body.
const RECORD_HEADER_LEN: usize = 13;

/// Building it runs the cipher suites' self-tests, so that is done once.
static CONFIG: LazyLock<Arc<Config>> = LazyLock::new(|| {
    // A cookie would cost a round trip, so `CheckedPaths` stands in for it. The Noise handshake inside
    // proves whatever else matters. No browser needs P-384, which takes several times as long.
    let config = Config::builder()
        .with_crypto_provider(CryptoProvider {
            key_provider: &RingKeys,
            ..rust_crypto::default_provider()
        })
        .mtu(RECORD_LIMIT)
        .use_server_cookie(false)
        .kx_groups(&[NamedGroup::X25519, NamedGroup::Secp256r1])
        .max_queue_rx(WAITING_RECORDS)
        .require_client_certificate(false)
        .flight_start_rto(FLIGHT_TIMEOUT);
    config.build().expect("the settings are valid").into()
});

/// Queues a record either as the node's own traffic, or as the channel's.
pub(super) type SendFn = fn(&mut SendQueue, Instant, SocketAddr, &[u8]);

/// What all of a node's channels share.
pub(super) struct Identity {
    config: Arc<Config>,
    certificate: DtlsCertificate,
    pub standing: StandingCard,
    pub candidates: Vec<Candidate>,
    pub ufrag_prefix: String,
}

impl Identity {
    pub fn new() -> io::Result<Self> {
        let certificate = self_signed_certificate()?;
        let fingerprint = digest(&SHA256, &certificate.certificate)
            .as_ref()
            .try_into()
            .expect("SHA-256 has 32 bytes");
        let secret = *fresh_seed()?.first_chunk().expect("a seed has 32 bytes");
        Ok(Self {
            config: CONFIG.clone(),
            certificate,
            standing: StandingCard { fingerprint, secret },
            candidates: Vec::new(),
            ufrag_prefix: String::new(),
        })
    }
}

/// A new P-256 key and its certificate. The serial number follows from the key, so it is unique, as
/// Firefox requires.
pub(super) fn self_signed_certificate() -> io::Result<DtlsCertificate> {
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)?;
    let mut params = CertificateParams::default();
    // The name is sent twice, to an address that may have only three times its own hello.
    params.distinguished_name.push(DnType::CommonName, "s");
    let certificate = params.self_signed(&key).map_err(io::Error::other)?;
    Ok(DtlsCertificate {
        certificate: certificate.der().to_vec(),
        private_key: key.serialize_der(),
    })
}

pub(super) struct Channel {
    pub ours: Description,
    /// When it last carried a message of one of our connections, unless it counts as unused.
    pub used: Option<Instant>,
    upkeep: Upkeep,
    /// Where the tab's checks have come from. These could be forged.
    pub checked: CheckedPaths,
    /// Where its first DTLS record came from. The handshake proves this address, so it never moves.
    pub path: Option<SocketAddr>,
    /// Made only then, so that an offer alone costs little.
    dtls: Option<Box<Dtls>>,
    is_handshaking: bool,
    sctp: Association,
    /// Once DTLS has given the keys.
    srtp: Option<Box<Srtp>>,
    /// Once the tab has shown that it uses RTP. Its answer to our offer may come later, or never.
    fallback: Option<Fallback>,
}

/// Delivers the datagram in what has arrived, by RTP or not.
fn unframe(
    fallback: &mut Option<Fallback>,
    now: Instant,
    (mut arrived, is_by_rtp): (Vec<u8>, bool),
    deliver: &mut impl FnMut(&[u8]),
) {
    if Fallback::has_header(&arrived) {
        let datagram = fallback.get_or_insert_default().on_receive(now, &mut arrived, is_by_rtp);
        datagram.into_iter().for_each(|datagram| deliver(datagram));
    } else if !is_by_rtp {
        deliver(&arrived);
    }
}

/// The whole records in a datagram.
fn records(mut datagram: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let &[.., high, low] = datagram.first_chunk::<RECORD_HEADER_LEN>()?;
        datagram.split_off(..RECORD_HEADER_LEN + usize::from(u16::from_be_bytes([high, low])))
    })
}

impl Channel {
    pub fn new(identity: &Identity) -> io::Result<Self> {
        let seed = fresh_seed()?;
        let ours = Description {
            ufrag: identity.ufrag_prefix.clone() + &hex::encode(&seed[..4]),
            password: hex::encode(&seed[4..16]),
            fingerprint: identity.standing.fingerprint,
            candidates: identity.candidates.clone(),
        };
        let [tag, ssrc] =
            [16, 20].map(|at| u32::from_be_bytes(std::array::from_fn(|index| seed[at + index])));
        Ok(Self {
            ours: ours.with_rtp_streams(&[ssrc]),
            used: None,
            upkeep: Upkeep::new(clock::now()),
            checked: CheckedPaths::default(),
            path: None,
            dtls: None,
            is_handshaking: true,
            sctp: Association::new(tag),
            srtp: None,
            fallback: None,
        })
    }

    /// RTP can open it a round trip before SCTP does.
    pub fn phase(&self) -> Phase {
        match self.sctp.phase {
            Phase::Listening | Phase::InitReceived if self.fallback.is_some() => Phase::Open,
            phase => phase,
        }
    }

    /// Whether DTLS has yet to connect, and so to prove the tab's address.
    pub fn is_handshaking(&self) -> bool {
        self.is_handshaking
    }

    /// Takes in a DTLS or an RTP datagram.
    pub fn receive(
        &mut self,
        now: Instant,
        (from, datagram): (SocketAddr, &[u8]),
        identity: &Identity,
        queue: &mut SendQueue,
        deliver: &mut impl FnMut(&[u8]),
    ) {
        if datagram.first().is_some_and(|first| RTP.contains(first)) {
            let srtp = self.srtp.as_mut().filter(|_| self.path == Some(from));
            if let Some(payload) = srtp.and_then(|srtp| srtp.open(datagram)) {
                unframe(&mut self.fallback, now, (payload, true), deliver);
            }
            return;
        }
        // A handshake's signatures are the dearest work that a stranger can ask for.
        if self.sctp.phase == Phase::Listening && !queue.would_send_control(now, from) {
            return;
        }
        self.path.get_or_insert(from);
        self.checked.on_received(from, datagram.len());
        self.upkeep.on_received(datagram.len());
        let time = std::time::Instant::now();
        // One at a time, because the library bounds only the number of datagrams that wait.
        for record in records(datagram) {
            let dtls = self.dtls.get_or_insert_with(|| {
                Box::new(Dtls::new_12(identity.config.clone(), identity.certificate.clone(), time))
            });
            let outcome = dtls.handle_timeout(time).and_then(|()| dtls.handle_packet(record));
            self.drain(now, outcome.is_ok(), queue, SendQueue::send_control, deliver);
            if self.sctp.phase == Phase::Closed {
                break;
            }
        }
        self.acknowledge(now, queue);
    }

    pub fn send(&mut self, now: Instant, datagram: &[u8], queue: &mut SendQueue) {
        let Some(fallback) = &mut self.fallback else {
            return self.send_by_channel(now, datagram, queue);
        };
        let (header, route) = fallback.on_send(now, datagram.len(), self.srtp.is_some());
        if route != Route::Channel
            && let Some((srtp, path)) = self.srtp.as_mut().zip(self.path)
            && let Some(packet) = srtp.seal(&[header], datagram)
        {
            queue.send(now, path, packet.as_ref());
        }
        if route != Route::Rtp {
            self.send_by_channel(now, &[&[header], datagram].concat(), queue);
        }
    }

    fn send_by_channel(&mut self, now: Instant, message: &[u8], queue: &mut SendQueue) {
        if self.sctp.phase == Phase::Open {
            let packet = self.sctp.packet(Some(message));
            self.seal(now, &packet, queue, SendQueue::send);
        }
    }

    pub fn tick(&mut self, now: Instant, queue: &mut SendQueue) {
        if let Some(dtls) = self.dtls.as_mut().filter(|_| self.sctp.phase == Phase::Listening) {
            let outcome = dtls.handle_timeout(std::time::Instant::now());
            self.drain(now, outcome.is_ok(), queue, SendQueue::send_control, &mut |_| {});
        }
        if let Some((path, flight)) = self.is_handshaking.then(|| self.checked.poll()).flatten() {
            queue.send_control(now, path, &flight);
        }
        self.acknowledge(now, queue);
    }

    pub fn close(mut self, now: Instant, queue: &mut SendQueue) {
        let closing = self.dtls.as_mut().is_some_and(|dtls| dtls.close().is_ok());
        self.drain(now, closing, queue, SendQueue::send_control, &mut |_| {});
    }

    /// How to queue a control packet of `len`, which is counted.
    pub fn way_for_control(&mut self, now: Instant, len: usize) -> SendFn {
        let is_upkeep = self.used.is_some() && self.upkeep.take(now, len + CONTROL_OVERHEAD);
        if is_upkeep { SendQueue::send_upkeep } else { SendQueue::send_control }
    }

    fn acknowledge(&mut self, now: Instant, queue: &mut SendQueue) {
        for packet in self.sctp.poll(now) {
            let send = self.way_for_control(now, packet.len());
            self.seal(now, &packet, queue, send);
        }
    }

    fn seal(&mut self, now: Instant, packet: &[u8], queue: &mut SendQueue, send: SendFn) {
        let sealed = self.dtls.as_mut().is_some_and(|it| it.send_application_data(packet).is_ok());
        self.drain(now, sealed, queue, send, &mut |_| {});
    }

    /// Collects what the last call into DTLS produced. An error ends this channel, and no more.
    fn drain(
        &mut self,
        now: Instant,
        succeeded: bool,
        queue: &mut SendQueue,
        send: SendFn,
        deliver: &mut impl FnMut(&[u8]),
    ) {
        let mut buffer = [0; 2_048];
        while succeeded && let Some((dtls, path)) = self.dtls.as_mut().zip(self.path) {
            match dtls.poll_output(&mut buffer) {
                Output::Timeout(_) => return,
                Output::Packet(flight) if self.is_handshaking => {
                    if self.checked.take(path, flight.len()) {
                        send(queue, now, path, flight);
                    } else {
                        self.checked.withhold(path, flight);
                    }
                }
                Output::Packet(record) => send(queue, now, path, record),
                Output::ApplicationData(packet) => self.sctp.receive(now, packet, &mut |message| {
                    unframe(&mut self.fallback, now, (message.to_vec(), false), deliver);
                }),
                Output::KeyingMaterial(material, profile) => {
                    let ssrc = self.ours.rtp_streams()[0];
                    self.srtp = Srtp::new(&material, profile, ssrc).map(Box::new);
                }
                Output::Connected => {
                    self.is_handshaking = false;
                    self.sctp.expect_init(now);
                }
                Output::CloseNotify | Output::BufferTooSmall { .. } => break,
                _ => {}
            }
        }
        self.sctp.phase = Phase::Closed;
    }
}
